#include "nat/policy/port_forwards.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "nat/pool/recovery_quarantine.h"

namespace ftnat::nat {
namespace {

void check_forward_addresses(std::span<const StaticMapping> forwards, Side side,
                             const std::vector<Ipv4Prefix>& prefixes) {
  const AddressNumbering addresses(prefixes);
  for (const StaticMapping& forward : forwards) {
    const Ipv4Address address = forward.get_endpoint(side).address;
    if (addresses.find_index(address)) continue;
    throw InputError(fmt::format("the port forward {} needs {} in {}; see `ftnat mapping list`",
                                 describe_mapping(forward), to_string(address),
                                 side == Side::kInside ? "nat.inside_prefixes" : "a pool"));
  }
}

Ipv4Address choose_forward_address(const NatState& state, Ipv4Address inside_address) {
  const Policy& policy = state.get_policy();
  const auto subscriber = policy.get_numbering().find_index(inside_address);
  if (!subscriber || policy.find_class(*subscriber).is_removed())
    throw InputError(fmt::format("{} is not in nat.inside_prefixes", to_string(inside_address)));
  const ClassPolicy& subscriber_class = policy.find_class(*subscriber);
  const std::uint64_t hash = policy.compute_keyed_hash(inside_address.value, 0);
  if (const std::uint32_t block = policy.find_assigned_block(inside_address); block != kNoIndex)
    return policy.get_address(policy.get_blocks().get_address_index(block));
  for (const std::uint32_t index : {policy.find_static_address_index(inside_address).value_or(kNoIndex),
                                    state.subscribers.load(*subscriber).row.get_paired_index(),
                                    state.pool.choose_active_address(subscriber_class.pool, hash)}) {
    if (policy.is_usable(index, subscriber_class)) return policy.get_address(index);
  }
  throw InputError(fmt::format("the pool of {} has no usable address", to_string(inside_address)));
}

// A lookup without a protocol names one subscriber only if TCP and UDP belong to the same one.
bool is_free_for_forward(const NatState& state, Endpoint external, GroupTimeMs now) {
  const Policy& policy = state.get_policy();
  const std::uint32_t block = policy.find_block(external);
  if (block == kNoIndex || policy.is_assigned_block(block)) return false;
  const Endpoint first_port{external.address, policy.get_blocks().get_first_port(block)};
  const std::uint64_t quarantined_bits =
      get_quarantined_ports(state, state.pool.get_port_group(block, external.port), now);
  return (state.pool.get_owner(block) == kNoIndex ||
          (state.pool.is_spare(block) && !is_pinned(state, block, now))) &&
         (quarantined_bits >> (external.port - first_port.port) % kGroupPortCount & 1) == 0 &&
         !policy.find_static_mapping(Side::kOutside, packet::Protocol::kTcp, external) &&
         !policy.find_static_mapping(Side::kOutside, packet::Protocol::kUdp, external) &&
         !std::ranges::binary_search(policy.get_data().quarantined_blocks, first_port, {},
                                     &QuarantinedBlock::first_port);
}

// The top, unless a recovery lacks ports: its lost forwards are there, and its lost blocks in the lower half.
// The start is then in the second highest eighth of the unassigned ports, and differs for each such recovery.
std::uint16_t choose_start_port(const Policy& policy, Ipv4Address address, GroupTimeMs now) {
  if (!policy.get_recovery().prefers_upper_half(now)) return UINT16_MAX;
  const std::uint32_t index = policy.find_address_index(address).value();
  const BlockLayout::Range& range = policy.get_blocks().find_address_range(index);
  const std::uint32_t port_count =
      (range.blocks_per_address - policy.count_assigned_blocks(index)) * range.block_size;
  const std::uint32_t last_port = kFirstDynamicPort + range.blocks_per_address * range.block_size - 1;
  const std::uint64_t hash = policy.compute_keyed_hash(address.value, policy.get_recovery().end_tick);
  return last_port - port_count / 8 - hash % (port_count / 8 + 1);
}

}  // namespace

std::vector<StaticMapping> fit_port_forwards(const NatSettings& settings,
                                             std::vector<StaticMapping> forwards) {
  if (forwards.empty()) return {};
  forwards = subtract_mappings(std::move(forwards), settings.static_mappings);
  check_forward_addresses(forwards, Side::kInside, settings.inside_prefixes);
  check_forward_addresses(forwards, Side::kOutside, settings.external_prefixes);
  const StaticMappingIndex index(list_static_mappings(settings, forwards));
  const std::vector<StaticMapping>& mappings = index.get_mappings();
  if (mappings.size() > kMaxStaticMappingCount || count_mapped_ports(mappings) > kMaxStaticPortCount) {
    throw InputError(fmt::format(
        "a group can have {} static mappings and port forwards with {} ports, and these are {} with {}",
        kMaxStaticMappingCount, kMaxStaticPortCount, mappings.size(), count_mapped_ports(mappings)));
  }
  if (const auto overlap = index.find_overlap()) {
    throw InputError(
        fmt::format("the port forward {} has an {} port in common with {}; see `ftnat mapping list`",
                    describe_mapping(mappings[overlap->second_index]),
                    overlap->side == Side::kInside ? "inside" : "external",
                    describe_mapping(mappings[overlap->first_index])));
  }
  return forwards;
}

// From the top, so that the forwards of an address share few port blocks.
StaticMapping choose_external_endpoint(const NatState& state, StaticMapping forward, GroupTimeMs now) {
  Endpoint& external = forward.external;
  if (external.address == Ipv4Address{})
    external.address = choose_forward_address(state, forward.inside.address);
  if (external.port != 0) return forward;
  if (!state.get_policy().is_external(external.address))
    throw InputError(fmt::format("{} is not in a pool", to_string(external.address)));
  for (const std::uint16_t start_port :
       {choose_start_port(state.get_policy(), external.address, now), std::uint16_t{UINT16_MAX}}) {
    std::uint32_t free_count = 0;
    for (external.port = start_port; external.port >= kFirstDynamicPort; --external.port) {
      free_count = is_free_for_forward(state, external, now) ? free_count + 1 : 0;
      if (free_count > forward.extra_port_count) return forward;
    }
  }
  throw InputError(fmt::format("{} has no {} consecutive free ports; name another external address",
                               to_string(external.address), forward.extra_port_count + 1));
}

}  // namespace ftnat::nat
