#include "nat/pool/recovery_quarantine.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kGenerationCount = 1U << RecoveryQuarantine::kGenerationBitCount;

// The next of the generations that the fewest owned blocks have, and whether any has it.
std::pair<std::uint32_t, bool> choose_generation(const PortPool& pool, std::uint32_t previous) {
  std::array<std::uint32_t, kGenerationCount> block_counts{};
  for (std::uint32_t block = 0; block < pool.get_block_count(); ++block) {
    if (const BlockRow row = pool.blocks.load(block).row; row.owner != 0) ++block_counts[row.generation];
  }
  std::uint32_t chosen = (previous + 1) % kGenerationCount;
  for (std::uint32_t step = 2; step < kGenerationCount; ++step) {
    const std::uint32_t generation = (previous + step) % kGenerationCount;
    if (block_counts[generation] < block_counts[chosen]) chosen = generation;
  }
  return {chosen, block_counts[chosen] != 0};
}

// No lost connection with this timeout would have lasted longer without a packet.
Tick compute_end_tick(GroupTimeMs now, std::uint64_t timeout_ms) {
  return get_tick_after(
      now + GroupTimeMs{std::max<std::uint64_t>(timeout_ms + timeout_ms / 8, kRecoveryOverlapMs)});
}

template <class Predicate>
bool has_group(const PortPool& pool, std::uint32_t block, Predicate predicate) {
  for (std::uint32_t group = pool.get_first_group(block); group < pool.get_first_group(block + 1); ++group) {
    if (predicate(group)) return true;
  }
  return false;
}

// The first port of the block that `mapping` has and that is in `scope`, or 0.
std::uint16_t find_quarantined_port(const NatState& state, std::uint32_t block, const StaticMapping& mapping,
                                    QuarantineScope scope) {
  const PortPool& pool = state.pool;
  std::unique_lock<SpinLock> guard;
  if (const std::uint32_t owner = pool.get_owner(block); owner != kNoIndex)
    guard = std::unique_lock(state.subscribers.get_derived(owner).lock);
  for (std::uint32_t group = pool.get_first_group(block); group < pool.get_first_group(block + 1); ++group) {
    for (std::uint64_t bits = get_quarantined_ports(state, group, scope); bits != 0; bits &= bits - 1) {
      const std::uint16_t port = pool.get_port(group, std::countr_zero(bits));
      if (port >= mapping.external.port && port <= mapping.get_last_port(Side::kOutside)) return port;
    }
  }
  return 0;
}

}  // namespace

RecoveryQuarantine start_recovery_quarantine(const NatState& state, GroupTimeMs now, bool has_unknown_ports) {
  const auto policy = state.share_policy();
  const RecoveryQuarantine& previous = policy->get_recovery();
  std::uint32_t short_timeout_ms = 0;
  std::uint32_t established_timeout_ms = 0;
  const auto add_timeouts = [&](const Timeouts& timeouts) {
    short_timeout_ms = std::max({short_timeout_ms, timeouts.tcp_transitory_ms, timeouts.tcp_closed_ms,
                                 timeouts.udp_ms, timeouts.dns_ms, timeouts.icmp_ms});
    established_timeout_ms = std::max(established_timeout_ms, timeouts.tcp_established_ms);
  };
  add_timeouts(policy->get_settings().timeouts);
  for (const SubscriberClass& keys : policy->get_settings().classes) add_timeouts(keys.timeouts);
  // A lost mapping's port rests between two subscribers, although its block may not (RFC 6888 REQ-8).
  const std::uint32_t rest_ms =
      has_ownerless_masks(*policy) ? policy->get_settings().timeouts.port_block_quarantine_ms : 0;
  const Tick early_end_tick =
      std::max({previous.get_early_end_tick(), compute_end_tick(now, short_timeout_ms),
                get_tick_after(now + GroupTimeMs{rest_ms})});
  const Tick end_tick =
      std::max({previous.end_tick, early_end_tick, compute_end_tick(now, established_timeout_ms)});
  const auto [generation, is_used] = choose_generation(state.pool, previous.generation);
  return {.generation = generation,
          .has_previous_ended = !previous.is_active(now),
          .optional_tick_count = end_tick - early_end_tick,
          .has_unknown_ports = has_unknown_ports || previous.prefers_upper_half(now),
          .reuses_generation = is_used,
          .end_tick = end_tick};
}

// A block whose mappings a recovery may have lost rests like one whose last mapping has expired (RFC 6888
// REQ-8). And a lookup attributes the last packets of a lost tail to the owner of their block, also of a
// spare one.
Tick get_pin_end_tick(const Policy& policy) {
  const Tick end_tick = policy.get_recovery().end_tick;
  if (!has_ownerless_masks(policy)) return end_tick;
  const std::uint32_t rest_ms =
      std::max(policy.get_settings().timeouts.port_block_quarantine_ms, kRecoveryOverlapMs);
  return std::min(end_tick, policy.get_data().recovery_tick + get_tick_after(kTickMs + rest_ms));
}

GroupTimeMs get_remote_host_rest_end(const Policy& policy, const Connection& row) {
  const GroupTimeMs deadline_ms{row.deadline_ms};
  const GroupTimeMs end_ms =
      deadline_ms + GroupTimeMs{policy.get_settings().timeouts.port_block_quarantine_ms};
  // A termination after the recovery ends the lost flow too.
  if (row.has_flag(Connection::kTerminated) &&
      get_current_tick(deadline_ms) > policy.get_data().recovery_tick)
    return end_ms;
  return std::max(end_ms, kTickMs * policy.get_recovery().get_early_end_tick());
}

bool may_rest_in_own_row(const NatState& state, const Connection& row, GroupTimeMs now) {
  const Policy& policy = state.get_policy();
  const bool is_terminated = row.has_flag(Connection::kTerminated);
  // Such a row would keep its subscriber's next tunnel from the new address. Only a recovery keeps it, and
  // only if it can open again.
  const bool is_draining = policy.is_draining_mapping(row, row.get_local_endpoint(Side::kOutside).address,
                                                      state.find_class(row.subscriber));
  if (is_terminated && is_draining) return false;
  if (!policy.get_recovery().may_end_early(now) &&
      (!is_terminated || get_current_tick(GroupTimeMs{row.deadline_ms}) <= policy.get_data().recovery_tick))
    return true;
  // A policy change waits for the rows of a closed mapping. No new row can have an exempt remote host.
  return !is_draining && !state.closed_mappings.has_mapping_of(row) && !policy.is_exempt(row.remote_address);
}

bool has_ownerless_quarantine(const NatState& state, const Policy& policy, std::uint32_t address_index,
                              GroupTimeMs now) {
  const QuarantineScope scope = get_quarantine_scope(policy, now);
  if (scope == QuarantineScope::kNone || !has_ownerless_masks(policy)) return false;
  const BlockLayout& layout = policy.get_blocks();
  const std::uint32_t end_group = layout.get_first_group(layout.get_first_block(address_index + 1));
  // A release stores the block's rows under this lock.
  const std::lock_guard guard(state.pool.addresses.get_derived(address_index).lock);
  for (std::uint32_t group = layout.get_first_group(layout.get_first_block(address_index)); group < end_group;
       ++group) {
    if (state.pool.get_recorded_masks(policy, group).get_ports(scope) != 0) return true;
  }
  return false;
}

// No port becomes quarantined within an epoch, so the result holds until the policy's batch.
void check_quarantined_mappings(const NatState& state, const Policy& policy, GroupTimeMs now) {
  const RecoveryQuarantine& recovery = state.get_policy().get_recovery();
  for (const StaticMapping& mapping : policy.get_data().added_mappings) {
    const packet::Protocol protocol = mapping.is_static_address() ? packet::Protocol::kTcp : mapping.protocol;
    const QuarantineScope scope = get_quarantine_scope(state.get_policy(), now, protocol);
    if (scope == QuarantineScope::kNone) continue;
    for (auto [block, end] = policy.find_blocks(mapping); block < std::min(end, state.pool.get_block_count());
         ++block) {
      const std::uint16_t port = find_quarantined_port(state, block, mapping, scope);
      if (port == 0) continue;
      const bool is_short = protocol != packet::Protocol::kTcp && has_ownerless_masks(state.get_policy());
      const GroupTimeMs end_ms = (is_short ? recovery.get_early_end_tick() : recovery.end_tick) * kTickMs;
      throw InputError(fmt::format(
          "{}: a connection that the last recovery lost may have {}; choose another {}, or wait up to {} s",
          describe_mapping(mapping), to_string(Endpoint{mapping.external.address, port}),
          mapping.is_static_address() ? "address" : "port", (end_ms - now).get_value() / 1000 + 1));
    }
  }
}

std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, QuarantineScope scope) {
  if (scope == QuarantineScope::kNone) return 0;
  const PortPool& pool = state.pool;
  PortMasks masks = pool.get_recorded_masks(state.get_policy(), group);
  const BlockRow row = pool.blocks.load(pool.get_block(group)).row;
  if (row.owner != 0 && row.generation != state.get_policy().get_recovery().generation)
    masks.add_ports(pool.get_used_masks(group, state.load_reservations(row.owner - 1).row.get_ports(group)));
  return masks.get_ports(scope);
}

bool has_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  return has_group(state.pool, block,
                   [&](std::uint32_t group) { return get_quarantined_ports(state, group, now) != 0; });
}

bool has_unquarantined_port(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  return has_group(state.pool, block, [&](std::uint32_t group) {
    return (state.pool.get_unbound_ports(group) & ~get_quarantined_ports(state, group, now)) != 0;
  });
}

bool predates_recovery(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  return state.pool.blocks.load(block).row.generation != state.get_policy().get_recovery().generation ||
         (state.get_policy().get_recovery().is_active(now) &&
          has_group(state.pool, block, [&](std::uint32_t group) {
            return get_quarantined_ports(state, group, QuarantineScope::kAllPorts) != 0;
          }));
}

bool has_obsolete_quarantine(const NatState& state, std::uint32_t block) {
  const PortPool& pool = state.pool;
  const BlockRow row = pool.blocks.load(block).row;
  if (row.owner == 0 || row.generation == state.get_policy().get_recovery().generation) return false;
  return has_group(pool, block, [&](std::uint32_t group) {
    const PortMasks stored = pool.get_stored_masks(group);
    const PortMasks recorded = pool.get_recorded_masks(state.get_policy(), group);
    return ((stored.all_bits ^ recorded.all_bits) & pool.get_unbound_ports(group)) != 0;
  });
}

// The block's quarantine rows become what get_quarantined_ports() returns now.
void plan_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now,
                            RowChanges& changes) {
  const RecoveryQuarantine& recovery = state.get_policy().get_recovery();
  const BlockRow row = state.pool.blocks.load(block).row;
  if (row.generation == recovery.generation) return;
  BlockChange& change = changes.edit_block(state.pool, block);
  change.row.generation = recovery.generation;
  change.clears_quarantine = !recovery.is_active(now) || recovery.has_previous_ended;
  change.quarantines_used_ports = recovery.is_active(now);
}

// A free block has no used port, so recording its ports only drops those of ended quarantines.
void plan_block_taking(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes) {
  const PortPool& pool = state.pool;
  const RecoveryQuarantine& recovery = state.get_policy().get_recovery();
  BlockChange& change = changes.edit_block(pool, block);
  change.row = {.owner = changes.subscriber_index + 1, .generation = recovery.generation};
  if (pool.get_quarantine_detail_count() == 0 || !has_group(pool, block, [&](std::uint32_t group) {
        return pool.get_stored_masks(group).all_bits != 0;
      }))
    return;
  change.clears_quarantine = !recovery.is_active(now);
  change.quarantines_used_ports = recovery.is_active(now);
}

void plan_block_release(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes) {
  const PortPool& pool = state.pool;
  const Policy& policy = state.get_policy();
  BlockChange& change = changes.edit_block(pool, block);
  if (!has_ownerless_masks(policy) || !policy.get_recovery().is_active(now)) {
    change = {.block = block, .clears_quarantine = pool.get_quarantined_group_count() != 0};
    return;
  }
  plan_quarantined_ports(state, block, now, changes);
  // A row of level 0 gets its details, without which it would end with the owner.
  change.quarantines_used_ports |= has_group(pool, block, [&](std::uint32_t group) {
    return pool.quarantined_ports.load(group).row.bits != 0 &&
           pool.quarantine_details.load(group).row.end_tick == kNoTick;
  });
  change.row = {};
}

}  // namespace ftnat::nat
