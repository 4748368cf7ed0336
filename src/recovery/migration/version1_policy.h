// The policy of format version 1. The members' names are the keys of its JSON encoding.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/address.h"
#include "recovery/migration/version1_format.h"

namespace ftnat::recovery::version1 {

struct Endpoint {
  std::uint32_t address;
  std::uint16_t port;
  auto operator<=>(const Endpoint&) const = default;
};

struct Prefix : Ipv4Prefix {};

struct PortRange {
  std::uint16_t first;
  std::uint16_t last;
};

struct StaticMapping {
  std::uint8_t protocol;
  Endpoint inside;
  Endpoint external;
};

// An empty list matches everything.
struct FirewallRule {
  bool is_allowed;
  std::uint8_t direction;  // 0: both; 1: outbound; 2: inbound.
  std::uint8_t protocol;   // 0: any.
  std::vector<Prefix> sources;
  std::vector<Prefix> destinations;
  std::vector<PortRange> source_ports;
  std::vector<PortRange> destination_ports;
};

struct Timeouts {
  std::uint32_t tcp_established_ms;
  std::uint32_t tcp_transitory_ms;
  std::uint32_t tcp_closed_ms;
  std::uint32_t udp_ms;
  std::uint32_t dns_ms;
  std::uint32_t icmp_ms;
  std::uint32_t port_block_quarantine_ms;
};

struct Settings {
  std::vector<Prefix> external_prefixes;
  std::vector<Prefix> exempt_destinations;
  std::uint32_t max_ports_per_subscriber;
  std::uint32_t max_connections_per_subscriber;
  std::uint32_t max_connection_rate_per_subscriber;
  std::uint16_t inside_mtu;
  std::uint16_t outside_mtu;
  Timeouts timeouts;
  std::vector<StaticMapping> static_mappings;
  std::vector<FirewallRule> firewall_rules;
};

struct PoolRange {
  static constexpr std::uint8_t kActive = 0, kDraining = 1, kRetired = 2;
  std::uint32_t first;
  std::uint32_t count;
  std::uint8_t state;
};

struct RecoveryQuarantine {
  bool is_enabled;
  std::uint32_t generation;
  std::uint32_t end_tick;
};

struct PolicyData {
  std::array<std::uint8_t, 16> hash_key;
  Settings settings;
  std::vector<PoolRange> address_ranges;  // In index order.
  RecoveryQuarantine recovery;
  bool resets_rule_counters;
  std::vector<StaticMapping> added_mappings;
  std::vector<StaticMapping> removed_mappings;
};

// Functions throw DataError for an address or a port that is not in the pool.
class Policy {
 public:
  // `bytes` starts with a 32-bit length and that much JSON. Throws DataError.
  Policy(Bytes bytes, std::uint32_t block_size);

  [[nodiscard]] const PolicyData& get_data() const { return data_; }
  [[nodiscard]] std::uint32_t get_block_size() const { return block_size_; }
  [[nodiscard]] std::uint32_t get_blocks_per_address() const { return (65536 - kFirstPort) / block_size_; }
  [[nodiscard]] const std::vector<std::uint32_t>& get_addresses() const { return addresses_; }
  [[nodiscard]] std::uint32_t get_address_index(std::uint32_t address) const;
  [[nodiscard]] std::uint32_t get_block(Endpoint external) const;
  [[nodiscard]] bool is_external(std::uint32_t address) const;
  [[nodiscard]] bool is_exempt(std::uint32_t address) const;
  [[nodiscard]] bool is_in_recovery(std::uint64_t time_ms) const {
    return time_ms / kTickMs < data_.recovery.end_tick;
  }
  // The other end of the static mapping whose endpoint on `side` is `endpoint`.
  [[nodiscard]] std::optional<Endpoint> find_static_endpoint(std::uint8_t side, std::uint8_t protocol,
                                                             Endpoint endpoint) const;

 private:
  [[nodiscard]] std::optional<std::uint32_t> find_address_index(std::uint32_t address) const;

  PolicyData data_;
  std::uint32_t block_size_;
  std::vector<std::uint32_t> addresses_;
  std::vector<std::uint8_t> address_states_;
  std::map<std::uint32_t, std::uint32_t> last_indexes_;  // By the last address of each range.
  std::map<std::tuple<std::uint8_t, std::uint8_t, Endpoint>, Endpoint> static_endpoints_;
};

}  // namespace ftnat::recovery::version1
