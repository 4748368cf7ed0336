#include "nat/pool/block_reclaimer.h"

#include "nat/pool/recovery_quarantine.h"

namespace ftnat::nat {
namespace {

constexpr std::uint64_t kSampleSize = 16;
constexpr GroupTimeMs kScanIntervalMs = 1000;

// Calls change(block) for the address's blocks, and returns whether any call returned true. After one has, it
// stops if the stream is a quarter full, so that it causes no packet to be dropped as overload.
template <class Change>
bool change_blocks(Executor& executor, std::uint32_t address_index, Change change) {
  const PortPool& pool = executor.get_state().pool;
  log::Stream& stream = executor.get_stream();
  bool has_changed = false;
  for (std::uint32_t block = pool.get_first_block(address_index);
       block < pool.get_first_block(address_index + 1); ++block) {
    has_changed |= change(block);
    if (has_changed && !stream.has_space(stream.get_capacity_bytes() / 4 * 3)) break;
  }
  return has_changed;
}

// The subscriber's assigned block, if it is on the address and its quarantine may end early, or kNoIndex.
std::uint32_t find_endable_assigned_block(const NatState& state, std::uint32_t address_index, GroupTimeMs now,
                                          std::uint32_t subscriber) {
  const Policy& policy = state.get_policy();
  if (has_ownerless_masks(policy) || !policy.get_recovery().may_end_early(now)) return kNoIndex;
  const std::uint32_t block = policy.find_assigned_block(state.get_numbering().get_address(subscriber));
  return block != kNoIndex && state.pool.get_address_index(block) == address_index &&
                 has_quarantined_ports(state, block, now)
             ? block
             : kNoIndex;
}

// release_spare_block(), of the blocks for which predicate(block) is true.
template <class Predicate>
bool release_spare_block_if(Executor& executor, std::uint32_t address_index, GroupTimeMs now,
                            Tick active_tick, Predicate predicate) {
  const NatState& state = executor.get_state();
  std::uint32_t chosen_block = kNoIndex;
  for (std::uint64_t index = 0; index < kSampleSize && active_tick != kNoTick; ++index) {
    // The stream's length stands in for a random number.
    const std::uint32_t block = state.pool.find_spare_block(
        address_index, (executor.get_stream().get_appended_bytes() + index) * 0x9E3779B97F4A7C15ULL);
    if (block == kNoIndex) break;
    const std::uint32_t owner = state.pool.get_owner(block);
    if (owner == kNoIndex) continue;
    if (const Tick tick = state.load_reservations(owner).row.active_tick;
        tick < active_tick && !is_pinned(state, block, now) && predicate(block)) {
      active_tick = tick;
      chosen_block = block;
    }
  }
  return chosen_block != kNoIndex && executor.release_block(chosen_block, now);
}

// Whether any spare block would do for the mapping that the address is about to refuse, or else for the next
// one of another protocol than TCP.
bool needs_any_block(const NatState& state, std::uint32_t address_index, GroupTimeMs now) {
  const QuarantineScope scope = get_quarantine_scope(state.get_policy(), now);
  return state.pool.count_spare_blocks(address_index) != 0 &&
         (scope == QuarantineScope::kNone ||
          (scope == QuarantineScope::kTcpPorts && !state.pool.is_available(address_index)));
}

// These two return whether they released a block with a port that is not quarantined.
bool release_usable_block(Executor& executor, std::uint32_t address_index, GroupTimeMs now) {
  const NatState& state = executor.get_state();
  const PortPool& pool = state.pool;
  const auto is_usable = [&](std::uint32_t block) { return has_unquarantined_port(state, block, now); };
  if (release_spare_block_if(executor, address_index, now, UINT32_MAX, is_usable)) return true;
  const std::uint32_t assigned_count = state.get_policy().count_assigned_blocks(address_index);
  const std::uint32_t block_count = pool.get_blocks_per_address(address_index) - assigned_count;
  // From a varying offset, so that successive searches do not pass the same blocks.
  const std::uint64_t start = executor.get_stream().get_appended_bytes() * 0x9E3779B97F4A7C15ULL >> 32;
  for (std::uint32_t step = 0; step < block_count; ++step) {
    const std::uint32_t block =
        pool.get_first_block(address_index) + assigned_count + (start + step) % block_count;
    if (pool.get_owner(block) != kNoIndex && pool.has_no_bound_port(block) &&
        pool.blocks.load(block).row.quarantine_end_tick <= get_current_tick(now) && is_usable(block) &&
        executor.release_block(block, now))
      return true;
  }
  return false;
}

bool release_unpinned_blocks(Executor& executor, std::uint32_t address_index, GroupTimeMs now) {
  const NatState& state = executor.get_state();
  return change_blocks(executor, address_index, [&](std::uint32_t block) {
    return !state.get_policy().is_assigned_block(block) && state.pool.count_bound_ports(block) == 0 &&
           !has_quarantined_ports(state, block, now) && executor.release_block(block, now);
  });
}

}  // namespace

bool release_spare_block(Executor& executor, std::uint32_t address_index, GroupTimeMs now, Tick active_tick) {
  return release_spare_block_if(executor, address_index, now, active_tick,
                                [](std::uint32_t) { return true; });
}

bool revoke_block(Executor& executor, std::uint32_t block, GroupTimeMs now) {
  const NatState& state = executor.get_state();
  const std::uint32_t owner = state.pool.get_owner(block);
  if (owner == kNoIndex || state.pool.count_bound_ports(block) != 0) return false;
  const PoolAccess access{
      .external_address = state.get_policy().get_address(state.pool.get_address_index(block)),
      .first_port = state.pool.get_first_port(block)};
  return executor.execute({.type = RecordType::kBlockRelease,
                           .has_pool_access = true,
                           .subscriber = owner,
                           .time_ms = now,
                           .pool = access}) != 0;
}

bool may_reclaim_blocks(const NatState& state, std::uint32_t address_index, GroupTimeMs now,
                        std::uint32_t subscriber) {
  if (needs_any_block(state, address_index, now)) return true;
  return state.get_policy().get_recovery().is_active(now) &&
         (state.pool.addresses.get_derived(address_index).next_scan_tick.get() <= get_current_tick(now) ||
          find_endable_assigned_block(state, address_index, now, subscriber) != kNoIndex);
}

bool reclaim_blocks(Executor& executor, std::uint32_t address_index, GroupTimeMs now,
                    std::uint32_t subscriber) {
  const NatState& state = executor.get_state();
  const Policy& policy = state.get_policy();
  const RecoveryQuarantine& recovery = policy.get_recovery();
  if (needs_any_block(state, address_index, now)) return release_spare_block(executor, address_index, now);
  if (!recovery.is_active(now)) return false;
  const auto end_quarantine = [&](std::uint32_t block) {
    return executor.execute_for_block(RecordType::kQuarantineEnd, block, now);
  };
  const auto clear_if_obsolete = [&](std::uint32_t block) {
    return has_obsolete_quarantine(state, block) && end_quarantine(block);
  };
  const auto end_if_unassigned = [&](std::uint32_t block) {
    return !policy.is_assigned_block(block) && end_quarantine(block);
  };
  if ((has_ownerless_masks(policy) ? release_usable_block(executor, address_index, now)
                                   : release_unpinned_blocks(executor, address_index, now)) ||
      change_blocks(executor, address_index, clear_if_obsolete))
    return true;
  if (!has_ownerless_masks(policy) && recovery.may_end_early(now)) {
    const std::uint32_t assigned_block = find_endable_assigned_block(state, address_index, now, subscriber);
    if ((assigned_block != kNoIndex && end_quarantine(assigned_block)) ||
        change_blocks(executor, address_index, end_if_unassigned))
      return true;
  }
  Tick next_tick = get_tick_after(now + kScanIntervalMs);
  for (const Tick tick : {get_pin_end_tick(policy), recovery.get_early_end_tick()}) {
    if (tick > get_current_tick(now)) next_tick = std::min(next_tick, tick);
  }
  state.pool.addresses.get_derived(address_index).next_scan_tick.set(next_tick);
  return false;
}

}  // namespace ftnat::nat
