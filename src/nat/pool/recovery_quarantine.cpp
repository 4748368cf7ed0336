#include "nat/pool/recovery_quarantine.h"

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
  const Tick early_end_tick =
      std::max(previous.get_early_end_tick(), compute_end_tick(now, short_timeout_ms));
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

bool is_remote_host_quarantined(const NatState& state, const Connection& row, GroupTimeMs now) {
  const Policy& policy = state.get_policy();
  if (row.kind != ConnectionKind::kSharedPortless || policy.get_recovery().may_end_early(now)) return false;
  if (!row.has_flag(Connection::kTerminated)) return true;
  // A termination after the recovery ends the lost flow too, and no row of a draining address opens again.
  return get_current_tick(GroupTimeMs{row.deadline_ms}) <= policy.get_data().recovery_tick &&
         !policy.is_draining_mapping(row, row.get_local_endpoint(Side::kOutside).address,
                                     state.find_class(row.subscriber));
}

std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, GroupTimeMs now) {
  const RecoveryQuarantine& recovery = state.get_policy().get_recovery();
  if (!recovery.is_active(now)) return 0;
  const PortPool& pool = state.pool;
  const BlockRow row = pool.blocks.load(pool.get_block(group)).row;
  if (row.owner == 0) return 0;
  const std::uint64_t recorded_ports = pool.quarantined_ports.load(group).row.bits;
  if (row.generation == recovery.generation) return recorded_ports;
  return (recovery.has_previous_ended ? 0 : recorded_ports) | pool.get_bound_ports(group) |
         state.load_reservations(row.owner - 1).row.get_ports(group);
}

bool has_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  const PortPool& pool = state.pool;
  for (std::uint32_t group = pool.get_first_group(block); group < pool.get_first_group(block + 1); ++group) {
    if (get_quarantined_ports(state, group, now) != 0) return true;
  }
  return false;
}

bool predates_recovery(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  return state.pool.blocks.load(block).row.generation != state.get_policy().get_recovery().generation ||
         has_quarantined_ports(state, block, now);
}

bool has_obsolete_quarantine(const NatState& state, std::uint32_t block) {
  const RecoveryQuarantine& recovery = state.get_policy().get_recovery();
  const PortPool& pool = state.pool;
  if (!recovery.has_previous_ended || pool.blocks.load(block).row.generation == recovery.generation)
    return false;
  for (std::uint32_t group = pool.get_first_group(block); group < pool.get_first_group(block + 1); ++group) {
    if ((pool.quarantined_ports.load(group).row.bits & pool.get_unbound_ports(group)) != 0) return true;
  }
  return false;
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

}  // namespace ftnat::nat
