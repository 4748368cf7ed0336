#pragma once

#include "nat/state/state.h"

namespace ftnat::recovery {

// Of a full snapshot of `rows`, without the policy. Writers may be running.
inline std::uint64_t estimate_snapshot_bytes(const nat::NatState& rows) {
  // The entries of docs/internals/disk-format.md. A subscriber has its row, its reserved ports and two
  // counters.
  constexpr std::uint64_t kConnectionBytes = 61;
  constexpr std::uint64_t kBlockBytes = 13;
  constexpr std::uint64_t kSubscriberBytes = 124;
  std::uint64_t block_count = 0;
  for (std::uint32_t index = 0; index < rows.pool.get_address_count(); ++index)
    block_count += rows.pool.addresses.get_derived(index).owned_block_count.get();
  return rows.slots.get_used_count() * kConnectionBytes + block_count * kBlockBytes +
         std::min<std::uint64_t>(block_count, rows.subscribers.get_slot_count()) * kSubscriberBytes;
}

}  // namespace ftnat::recovery
