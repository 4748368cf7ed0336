// The [nat] and [firewall] configuration, validated. docs/configuration.md describes each key.
#pragma once

#include <vector>

#include "base/address.h"
#include "nat/policy/format_level.h"
#include "packet/flow.h"

namespace ftnat::nat {

constexpr std::uint32_t kMaxSubscriberCount = 1U << 26;       // Addresses in inside_prefixes.
constexpr std::uint32_t kMaxExternalAddressCount = 1U << 18;  // Addresses in external_prefixes.
constexpr std::uint32_t kMaxConnectionCount = 1U << 30;
constexpr std::uint32_t kMaxConnectionsPerSubscriber = 500'000;
constexpr std::uint32_t kMaxFirewallRuleCount = 1U << 15;
constexpr std::uint32_t kMaxFirewallElementCount = 1U << 22;  // Prefixes and port ranges, in all rules.
constexpr std::uint32_t kMaxStaticMappingCount = 1U << 16;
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

// TCP or UDP. The external address is in external_prefixes and the inside address in inside_prefixes.
struct StaticMapping {
  packet::Protocol protocol = packet::Protocol::kTcp;
  Endpoint inside;
  Endpoint external;
  bool operator==(const StaticMapping&) const = default;
};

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

// The settings that size and shape the tables. Equal on all nodes; a reload cannot change them.
struct NatLayout {
  std::vector<Ipv4Prefix> inside_prefixes;    // Disjoint and sorted.
  std::uint32_t port_block_size = 64;         // 1 to kDynamicPortCount.
  std::uint32_t max_connections = 1'000'000;  // This node's capacity, which may differ from its peers'.
  Filtering filtering = Filtering::kAddressAndPortDependent;
  // Sorted. The initial value of NatState::own_addresses, so a restart may change them.
  std::vector<Ipv4Address> own_addresses;
  FormatLevel format_level = get_release_format_level();  // The newest that this node supports.
  bool operator==(const NatLayout&) const = default;
};

// The settings that travel through the log, and that a reload can change.
struct NatSettings {
  std::vector<Ipv4Prefix> external_prefixes;  // Disjoint, and disjoint from inside_prefixes.
  std::vector<Ipv4Prefix> exempt_destinations;
  std::uint32_t max_ports_per_subscriber = 4096;
  std::uint32_t max_connections_per_subscriber = 16384;
  std::uint32_t max_connection_rate_per_subscriber = 0;  // Each second, with a one-second burst; 0: no limit.
  std::uint16_t inside_mtu = 1500;
  std::uint16_t outside_mtu = 1500;
  Timeouts timeouts;
  std::vector<StaticMapping> static_mappings;  // No inside or external endpoint twice for one protocol.
  std::vector<FirewallRule> firewall_rules;    // The first match decides. No match allows.
  // The limit of the table. It exceeds no node's capacity. 0: unchanged, or before format version 5 unknown.
  std::uint32_t max_connections = 0;
  bool operator==(const NatSettings&) const = default;
};

}  // namespace ftnat::nat
