// The [nat] and [firewall] configuration, validated. docs/configuration.md describes each key.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "nat/policy/format_level.h"
#include "nat/policy/nat64_settings.h"
#include "packet/flow.h"

namespace ftnat::nat {

constexpr std::uint32_t kMaxSubscriberCount = 1U << 26;       // Addresses in inside_prefixes.
constexpr std::uint32_t kMaxExternalAddressCount = 1U << 18;  // Addresses in external_prefixes.
constexpr std::uint32_t kMaxConnectionCount = 1U << 30;
constexpr std::uint32_t kMaxConnectionsPerSubscriber = 500'000;
constexpr std::uint32_t kMaxFirewallRuleCount = 1U << 15;
constexpr std::uint32_t kMaxFirewallElementCount = 1U << 22;  // Prefixes and port ranges, in all rules.
constexpr std::uint32_t kMaxStaticMappingCount = 1U << 16;    // With static addresses and port forwards.
constexpr std::uint32_t kMaxStaticPortCount = 1U << 20;       // In all of their port ranges.
constexpr std::uint32_t kMaxPoolCount = 256;                  // With the default one.
constexpr std::uint32_t kMaxClassCount = 256;                 // Likewise.
// Of the pool and the class that the keys of [nat] define.
constexpr std::string_view kDefaultName = "default";
constexpr std::uint32_t kFirstDynamicPort = 1024;
constexpr std::uint32_t kDynamicPortCount = 65536 - kFirstDynamicPort;

enum class Filtering : std::uint8_t { kAddressAndPortDependent, kAddressDependent, kEndpointIndependent };

struct Timeouts {
  std::uint32_t tcp_established_ms = 7'440'000;
  std::uint32_t tcp_transitory_ms = 240'000;  // During a handshake, or after an inbound RST.
  std::uint32_t tcp_closed_ms = 120'000;      // After a FIN from each side, or the subscriber's RST.
  std::uint32_t udp_ms = 300'000;
  std::uint32_t dns_ms = 30'000;  // UDP to remote port 53.
  std::uint32_t icmp_ms = 60'000;
  std::uint32_t port_block_quarantine_ms = 120'000;
  bool operator==(const Timeouts&) const = default;
};

// Whether a subscriber whose address is full takes its next port block from another one (RFC 6888 REQ-2).
enum class Pairing : std::uint8_t { kStrict, kPreferred };

// See assignment.h.
enum class Allocation : std::uint8_t { kDynamic, kDeterministic };

struct Quota {
  std::uint32_t max_ports = 0;
  std::uint32_t max_connections = 0;
  bool operator==(const Quota&) const = default;
};

// By to_quota_index(). In the settings, 0 is a key's default.
using ProtocolQuotas = std::array<Quota, 3>;
// A protocol without ports counts as UDP.
constexpr unsigned to_quota_index(packet::Protocol protocol) {
  return 2 - 2 * unsigned{protocol == packet::Protocol::kTcp} - unsigned{protocol == packet::Protocol::kIcmp};
}
static_assert(to_quota_index(packet::Protocol::kTcp) == 0 && to_quota_index(packet::Protocol::kIcmp) == 1 &&
              to_quota_index(packet::Protocol::kUdp) == 2);

// The members after `prefixes` mean what those of NatSettings mean for the default pool.
struct AddressPool {
  std::string name;
  std::vector<Ipv4Prefix> prefixes;  // Each is also an element of external_prefixes.
  std::vector<Ipv4Prefix> excluded_addresses;
  std::uint32_t port_block_size = 64;
  Pairing pairing = Pairing::kStrict;
  Allocation allocation =
      Allocation::kDynamic;  // With kDeterministic, each subscriber is assigned one block.
  bool operator==(const AddressPool&) const = default;
};

// The members after `pool` mean what those of NatSettings mean for the default class.
struct SubscriberClass {
  std::string name;
  std::vector<Ipv4Prefix> subscribers;  // The longest prefix of all classes decides.
  std::string pool{kDefaultName};
  Filtering filtering = Filtering::kAddressAndPortDependent;
  std::uint32_t max_ports_per_subscriber = 4096;
  std::uint32_t max_connections_per_subscriber = 16384;
  std::uint32_t max_connection_rate_per_subscriber = 0;
  ProtocolQuotas protocol_quotas{};
  Timeouts timeouts;                         // A block's quarantine is always that of NatSettings.
  std::vector<Ipv6Prefix> ipv6_subscribers;  // Like `subscribers`.
  bool log_connections = false;
  bool pcp = false;
  bool operator==(const SubscriberClass&) const = default;
};

// Consecutive TCP or UDP ports, or with Protocol::kNone a static address: every port of every protocol. The
// external address is in external_prefixes and the inside address in inside_prefixes.
struct StaticMapping {
  packet::Protocol protocol = packet::Protocol::kTcp;
  Endpoint inside;  // These two have the first port.
  Endpoint external;
  std::uint16_t extra_port_count = 0;  // The ports after the first.

  auto operator<=>(const StaticMapping&) const = default;
  [[nodiscard]] bool is_static_address() const { return protocol == packet::Protocol::kNone; }
  [[nodiscard]] Endpoint get_endpoint(Side side) const { return side == Side::kInside ? inside : external; }
  [[nodiscard]] std::uint16_t get_last_port(Side side) const {
    return get_endpoint(side).port + extra_port_count;
  }
  [[nodiscard]] bool contains(Side side, packet::Protocol packet_protocol, Endpoint endpoint) const {
    const Endpoint first = get_endpoint(side);
    return (is_static_address() || protocol == packet_protocol) && endpoint.address == first.address &&
           endpoint.port >= first.port && endpoint.port <= get_last_port(side);
  }
  // The mapping of its one port that is `port` on `side`.
  [[nodiscard]] StaticMapping select_port(Side side, std::uint16_t port) const {
    StaticMapping selected{protocol, inside, external};
    selected.inside.port += port - get_endpoint(side).port;
    selected.external.port += port - get_endpoint(side).port;
    return selected;
  }
};

constexpr StaticMapping make_static_address(Ipv4Address inside, Ipv4Address external) {
  return {packet::Protocol::kNone, {inside, 0}, {external, 0}, UINT16_MAX};
}

struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = UINT16_MAX;
  bool operator==(const PortRange&) const = default;
};

enum class RuleDirection : std::uint8_t { kBoth, kOutbound, kInbound };

// Matches a connection's first packet. The subscriber's end is always its inside endpoint, so an inbound
// rule matches the destination after translation. An empty list matches everything.
struct FirewallRule {
  bool is_allowed = false;
  RuleDirection direction = RuleDirection::kBoth;
  packet::Protocol protocol = packet::Protocol::kNone;  // kNone matches every protocol.
  std::vector<Ipv4Prefix> sources;
  std::vector<Ipv4Prefix> destinations;
  std::vector<PortRange> source_ports;
  std::vector<PortRange> destination_ports;
  bool notifies_sender = false;  // Of a packet that is not allowed, by a RST or an ICMP error.
  std::string name;              // Optional. Unique, and not a number.
  std::string class_name;        // Of the subscriber. Empty matches every class.
  bool operator==(const FirewallRule&) const = default;
};

inline std::size_t count_rule_elements(std::span<const FirewallRule> rules) {
  std::size_t count = 0;
  for (const FirewallRule& rule : rules) {
    count += rule.sources.size() + rule.destinations.size() + rule.source_ports.size() +
             rule.destination_ports.size();
  }
  return count;
}

// The settings that a state before format version 5 does not store. Its migration takes them from the file.
struct UnloggedSettings {
  std::vector<Ipv4Prefix> inside_prefixes;
  std::uint32_t port_block_size = 64;
  Filtering filtering = Filtering::kAddressAndPortDependent;
  bool operator==(const UnloggedSettings&) const = default;
};

// What is local to a node, and fixed at its start.
struct NatLayout {
  std::uint32_t max_connections = 1'000'000;  // This node's capacity, which may differ from its peers'.
  // Sorted. The initial value of NatState::own_addresses, so a restart may change them.
  std::vector<Ipv4Address> own_addresses;
  FormatLevel format_level = get_release_format_level();  // The newest that this node supports.
  std::optional<UnloggedSettings> unlogged_settings;      // Only in a migration.
  bool operator==(const NatLayout&) const = default;
};

// The settings that travel through the log, and that a reload can change.
struct NatSettings {
  std::vector<Ipv4Prefix> inside_prefixes;  // Disjoint and sorted.
  // Those of the default pool, and then those of `pools`. Disjoint, and disjoint from inside_prefixes.
  std::vector<Ipv4Prefix> external_prefixes;
  std::vector<Ipv4Prefix> excluded_addresses;  // Of any pool. They get no new port block.
  std::vector<Ipv4Prefix> exempt_destinations;
  std::uint32_t port_block_size =
      64;  // 1 to kDynamicPortCount. An address keeps the size that it was added with.
  Pairing pairing = Pairing::kStrict;
  Filtering filtering = Filtering::kAddressAndPortDependent;
  std::uint32_t max_ports_per_subscriber = 4096;
  std::uint32_t max_connections_per_subscriber = 16384;
  std::uint32_t max_connection_rate_per_subscriber = 0;  // Each second, with a one-second burst; 0: no limit.
  ProtocolQuotas protocol_quotas{};
  std::uint16_t inside_mtu = 1500;
  std::uint16_t outside_mtu = 1500;
  std::uint16_t max_tcp_mss = 0;  // See get_max_tcp_mss().
  Timeouts timeouts;
  std::vector<AddressPool> pools;
  std::vector<SubscriberClass> classes;
  // No inside or external endpoint twice for one protocol. The static addresses are last.
  std::vector<StaticMapping> static_mappings;
  std::vector<FirewallRule> firewall_rules;  // The first match decides. No match allows.
  // The limit of the table. It exceeds no node's capacity. 0: unchanged, or before format version 5 unknown.
  std::uint32_t max_connections = 0;
  Nat64Settings nat64;
  bool log_connections = false;  // Each new connection gets a record (nat/connection_events.h).
  bool pcp = false;              // The subscribers may ask for mappings (nat/translate/pcp_server.h).
  Ipv4Address pcp_address = {0xC0000009};  // 192.0.0.9, PCP's anycast address (RFC 7723).
  bool operator==(const NatSettings&) const = default;
};

// Those of the file, and then the port forwards.
inline std::vector<StaticMapping> list_static_mappings(const NatSettings& settings,
                                                       const std::vector<StaticMapping>& port_forwards) {
  std::vector<StaticMapping> mappings = settings.static_mappings;
  mappings.insert(mappings.end(), port_forwards.begin(), port_forwards.end());
  return mappings;
}

// Whether the filtering of any class admits packets that belong to no connection.
inline bool has_permissions(const NatSettings& settings) {
  const auto is_permissive = [](const auto& keys) {
    return keys.filtering != Filtering::kAddressAndPortDependent;
  };
  return is_permissive(settings) || std::ranges::any_of(settings.classes, is_permissive);
}

inline bool has_logged_class(const NatSettings& settings) {
  return settings.log_connections || std::ranges::any_of(settings.classes, &SubscriberClass::log_connections);
}

constexpr std::uint16_t kUnlimitedTcpMss = UINT16_MAX;

// What the MSS option of a SYN is lowered to.
inline std::uint16_t get_max_tcp_mss(const NatSettings& settings) {
  constexpr std::uint16_t kHeaderBytes = 40;  // IP and TCP, without options (RFC 6691).
  if (settings.max_tcp_mss == kUnlimitedTcpMss) return kUnlimitedTcpMss;
  const std::uint16_t fitting_mss = std::min(settings.inside_mtu, settings.outside_mtu) - kHeaderBytes;
  return settings.max_tcp_mss == 0 ? fitting_mss : std::min(fitting_mss, settings.max_tcp_mss);
}

// The first of external_prefixes, which no named pool has.
inline std::vector<Ipv4Prefix> list_default_prefixes(const NatSettings& settings) {
  std::vector<Ipv4Prefix> prefixes = settings.external_prefixes;
  for (const AddressPool& pool : settings.pools)
    prefixes.resize(prefixes.size() - std::min(prefixes.size(), pool.prefixes.size()));
  return prefixes;
}

// Follows a change of the pools.
inline void set_external_prefixes(NatSettings& settings, std::vector<Ipv4Prefix> default_prefixes) {
  settings.external_prefixes = std::move(default_prefixes);
  for (const AddressPool& pool : settings.pools)
    settings.external_prefixes.insert(settings.external_prefixes.end(), pool.prefixes.begin(),
                                      pool.prefixes.end());
}

// A class with the keys of the default one.
inline SubscriberClass make_class(const NatSettings& settings) {
  SubscriberClass result{.filtering = settings.filtering,
                         .max_ports_per_subscriber = settings.max_ports_per_subscriber,
                         .max_connections_per_subscriber = settings.max_connections_per_subscriber,
                         .max_connection_rate_per_subscriber = settings.max_connection_rate_per_subscriber,
                         .protocol_quotas = settings.protocol_quotas,
                         .timeouts = settings.timeouts,
                         .log_connections = settings.log_connections,
                         .pcp = settings.pcp};
  result.timeouts.port_block_quarantine_ms = Timeouts().port_block_quarantine_ms;  // No key of a class.
  return result;
}

inline UnloggedSettings get_unlogged_settings(const NatSettings& settings) {
  return {settings.inside_prefixes, settings.port_block_size, settings.filtering};
}

}  // namespace ftnat::nat
