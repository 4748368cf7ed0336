#include "recovery/migration/version1_policy.h"

#include <nlohmann/json.hpp>

namespace ftnat::recovery::version1 {

// NOLINTBEGIN(readability-identifier-naming)
void to_json(nlohmann::json& json, const Prefix& prefix) { json = to_string(prefix); }
void from_json(const nlohmann::json& json, Prefix& prefix) {
  prefix = {parse_prefix(json.get<std::string>()).value()};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortRange, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PoolRange, first, count, state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StaticMapping, protocol, inside, external)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FirewallRule, is_allowed, direction, protocol, sources, destinations,
                                   source_ports, destination_ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeouts, tcp_established_ms, tcp_transitory_ms, tcp_closed_ms, udp_ms,
                                   dns_ms, icmp_ms, port_block_quarantine_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, external_prefixes, exempt_destinations, max_ports_per_subscriber,
                                   max_connections_per_subscriber, max_connection_rate_per_subscriber,
                                   inside_mtu, outside_mtu, timeouts, static_mappings, firewall_rules)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryQuarantine, is_enabled, generation, end_tick)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PolicyData, hash_key, settings, address_ranges, recovery,
                                   resets_rule_counters, added_mappings, removed_mappings)
// NOLINTEND(readability-identifier-naming)

namespace {

constexpr std::uint32_t kMaxAddressCount = 1U << 18;
constexpr std::uint32_t kMaxBlockCount = 1U << 28;

PolicyData decode_policy(Bytes bytes) try {
  check_data(bytes.size() >= sizeof(std::uint32_t), "truncated");
  const auto length = load_unaligned<std::uint32_t>(bytes.data());
  bytes = bytes.subspan(sizeof length);
  check_data(length <= bytes.size(), "truncated");
  auto json = nlohmann::json::parse(bytes.data(), bytes.data() + length);
  json.emplace("recovery", RecoveryQuarantine{});  // The key is optional.
  return json.get<PolicyData>();
} catch (const std::exception& error) {
  throw DataError(std::string("invalid policy: ") + error.what());
}

}  // namespace

Policy::Policy(Bytes bytes, std::uint32_t block_size) : data_(decode_policy(bytes)), block_size_(block_size) {
  const std::uint32_t max_address_count =
      std::min(kMaxAddressCount, kMaxBlockCount / get_blocks_per_address());
  for (const PoolRange& range : data_.address_ranges) {
    check_data(range.count != 0 && addresses_.size() + range.count <= max_address_count &&
                   range.count - 1 <= UINT32_MAX - range.first,
               "invalid policy: an address range is empty or too large");
    for (std::uint32_t offset = 0; offset < range.count; ++offset) addresses_.push_back(range.first + offset);
    address_states_.resize(addresses_.size(), range.state);
    last_indexes_[addresses_.back()] = addresses_.size() - 1;
  }
  for (const auto& [protocol, inside, external] : data_.settings.static_mappings) {
    static_endpoints_[{kInside, protocol, inside}] = external;
    static_endpoints_[{kOutside, protocol, external}] = inside;
  }
}

std::optional<std::uint32_t> Policy::find_address_index(std::uint32_t address) const {
  const auto range = last_indexes_.lower_bound(address);
  if (range == last_indexes_.end()) return std::nullopt;
  const std::uint32_t index = range->second - (range->first - address);
  return index < addresses_.size() && addresses_[index] == address ? std::optional(index) : std::nullopt;
}

std::uint32_t Policy::get_address_index(std::uint32_t address) const {
  const auto index = find_address_index(address);
  if (!index) throw DataError("an external address is not in the pool");
  return *index;
}

std::uint32_t Policy::get_block(Endpoint external) const {
  const std::uint32_t offset = (external.port - kFirstPort) / block_size_;
  check_data(external.port >= kFirstPort && offset < get_blocks_per_address(), "a port is in no block");
  return get_address_index(external.address) * get_blocks_per_address() + offset;
}

bool Policy::is_external(std::uint32_t address) const {
  const auto index = find_address_index(address);
  return index && address_states_[*index] != PoolRange::kRetired;
}

bool Policy::is_exempt(std::uint32_t address) const {
  return std::ranges::any_of(data_.settings.exempt_destinations,
                             [&](const Prefix& prefix) { return prefix.contains({address}); }) &&
         !is_external(address);
}

std::optional<Endpoint> Policy::find_static_endpoint(std::uint8_t side, std::uint8_t protocol,
                                                     Endpoint endpoint) const {
  const auto found = static_endpoints_.find({side, protocol, endpoint});
  return found == static_endpoints_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace ftnat::recovery::version1
