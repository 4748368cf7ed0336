// NatState::compute_digest() as it was when the fixtures of versions 2 to 4 were written.
#pragma once

#include <xxhash.h>

#include "nat/state/state.h"

namespace ftnat {

inline std::uint64_t compute_version4_digest(const nat::NatState& state) {
  const auto hash_values = [](const auto&... values) {
    std::uint64_t hash = 0;
    ((hash = XXH3_64bits_withSeed(&values, sizeof values, hash)), ...);
    return hash;
  };
  const nat::PortPool& pool = state.pool;
  nat::PolicyData data = state.get_policy().get_data();  // Without what the Policy has filled in.
  data.subscriber_ranges = {};
  data.block_ranges = {};
  data.settings.inside_prefixes = {};
  data.settings.port_block_size = nat::NatSettings().port_block_size;
  data.settings.filtering = {};
  const auto policy = nat::encode_policy(data);
  std::uint64_t digest = XXH3_64bits(policy.data(), policy.size());
  for (std::uint32_t slot = 1; slot < state.get_connection_end_slot(); ++slot) {
    const nat::Connection row = state.connections.load(slot).row;
    if (row.protocol != packet::Protocol::kNone) digest += XXH3_64bits(&row, 48);
  }
  for (std::uint32_t index = 0; index < state.subscribers.get_slot_count(); ++index) {
    if (state.subscribers.get_batch(index) == 0) continue;
    nat::SubscriberUsage& usage = state.subscribers.get_derived(index);
    const std::uint32_t first_open_block =
        nat::BlockTree(pool.blocks, usage)
            .find_block(0, nat::kNoIndex, nat::BlockUsage::kOpen | nat::BlockUsage::kSpare);
    const nat::SubscriberRow row = state.subscribers.load(index).row;
    const nat::RateArrivals arrivals_us = state.subscriber_details.load(index).row.rate_arrivals_us;
    const std::array old_row{std::uint64_t{row.paired_address} << 32 | row.sequence, arrivals_us[0],
                             arrivals_us[1]};
    digest += hash_values(index, old_row, state.load_reservations(index).row.copy_without_batches(),
                          usage.connection_count.get(), usage.count_unverified(), usage.port_count.get(),
                          nat::BlockTree(pool.blocks, usage).count_blocks(), first_open_block);
  }
  for (std::uint32_t index = 0; index < pool.get_address_count(); ++index) {
    digest += hash_values(index, pool.addresses.load(index).row,
                          pool.addresses.get_derived(index).owned_block_count.get());
  }
  for (std::uint32_t block = 0; block < pool.get_block_count(); ++block) {
    if (pool.get_owner(block) == nat::kNoIndex) continue;
    digest += hash_values(block, pool.blocks.load(block).row,
                          static_cast<std::uint16_t>(pool.count_bound_ports(block)));
  }
  for (std::uint32_t group = 0; group < pool.get_quarantined_group_count(); ++group) {
    if (const nat::QuarantineRow row = pool.quarantined_ports.load(group).row; row.bits != 0)
      digest += hash_values(group, row);
  }
  return digest;
}

}  // namespace ftnat
