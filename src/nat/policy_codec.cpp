// The stored form of PolicyData: a 32-bit length, then JSON with the members' names as keys. It is part of
// the log and snapshot formats, so renaming a member is a format change.
#include <nlohmann/json.hpp>

#include "nat/policy.h"

namespace ftnat {

// NOLINTBEGIN(readability-identifier-naming)
void to_json(nlohmann::json& json, const Ipv4Address& address) { json = address.value; }
void from_json(const nlohmann::json& json, Ipv4Address& address) { json.get_to(address.value); }
void to_json(nlohmann::json& json, const Ipv4Prefix& prefix) { json = to_string(prefix); }
void from_json(const nlohmann::json& json, Ipv4Prefix& prefix) {
  prefix = parse_prefix(json.get<std::string>()).value();
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortRange, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PoolRange, first, count, state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StaticMapping, protocol, inside, external)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FirewallRule, is_allowed, direction, protocol, sources, destinations,
                                   source_ports, destination_ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeouts, tcp_established_ms, tcp_transitory_ms, tcp_closed_ms, udp_ms,
                                   dns_ms, icmp_ms, port_block_quarantine_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NatSettings, external_prefixes, exempt_destinations,
                                   max_ports_per_subscriber, max_connections_per_subscriber,
                                   max_connection_rate_per_subscriber, inside_mtu, outside_mtu, timeouts,
                                   static_mappings, firewall_rules)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryQuarantine, generation, end_tick)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyData, hash_key, settings, address_ranges, recovery,
                                   resets_rule_counters, added_mappings, removed_mappings)
// NOLINTEND(readability-identifier-naming)

std::vector<std::uint8_t> encode_policy(const PolicyData& data) {
  const std::string text = nlohmann::json(data).dump();
  const auto length = static_cast<std::uint32_t>(text.size());
  std::vector<std::uint8_t> bytes(sizeof length + length);
  std::ranges::copy(text, std::ranges::copy(get_object_bytes(length), bytes.begin()).out);
  return bytes;
}

std::optional<PolicyData> decode_policy(Bytes bytes) {
  if (bytes.size() < sizeof(std::uint32_t)) return std::nullopt;
  const auto length = load_unaligned<std::uint32_t>(bytes.data());
  bytes = bytes.subspan(sizeof length);
  if (length > bytes.size()) return std::nullopt;
  try {
    auto json = nlohmann::json::parse(bytes.data(), bytes.data() + length);
    auto data = json.get<PolicyData>();
    if (data.recovery.generation >> RecoveryQuarantine::kGenerationBitCount != 0 ||
        data.settings.firewall_rules.size() > kMaxFirewallRuleCount ||
        data.settings.max_connections_per_subscriber > kMaxConnectionsPerSubscriber) {
      return std::nullopt;
    }
    return data;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace ftnat
