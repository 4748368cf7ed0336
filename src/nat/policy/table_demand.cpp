#include "nat/policy/table_demand.h"

#include "nat/policy/numbering.h"

namespace ftnat::nat {

TableDemand measure_table_demand(const Policy* previous, const NatSettings& settings) {
  const NumberedAddresses addresses =
      number_addresses(previous, settings, [](std::uint32_t /*index*/) { return false; });
  const std::vector<PoolRange> subscriber_ranges = number_subscribers(
      previous, settings, [](std::uint32_t /*first_index*/, std::uint32_t /*count*/) { return false; });
  check_ranges(subscriber_ranges, addresses.ranges);
  const BlockLayout blocks(addresses.block_ranges);
  TableDemand demand{.has_permissions = has_permissions(settings)};
  // The rows and counters of retired subscribers stay in memory.
  for (const PoolRange& range : subscriber_ranges) {
    demand.subscriber_count += range.count;
    if (range.state == AddressState::kPrefixIds) demand.prefix_count += range.count;
  }
  demand.host_count =
      std::max(settings.nat64.get_max_hosts(), previous != nullptr ? previous->get_data().host_count : 0);
  std::uint32_t index = 0;
  for (const PoolRange& range : addresses.ranges) {
    for (const std::uint32_t end = index + range.count; index < end; ++index) {
      if (range.state == AddressState::kRetired) continue;
      const BlockLayout::Range& sizes = blocks.find_address_range(index);
      demand.block_count += sizes.blocks_per_address;
      if (sizes.groups_per_block > 1)
        demand.large_group_count += std::uint64_t{sizes.blocks_per_address} * sizes.groups_per_block;
    }
  }
  return demand;
}

}  // namespace ftnat::nat
