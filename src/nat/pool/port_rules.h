// The rules for binding and freeing one port that a PortTransaction and a RecordGroup share. The caller holds
// the subscriber's lock.
#pragma once

#include "nat/pool/recovery_quarantine.h"

namespace ftnat::nat {

// The ports of `group` that a new mapping of any protocol may take at `now`.
inline std::uint64_t get_free_ports(const NatState& state, std::uint32_t group, GroupTimeMs now) {
  const std::uint64_t ports = state.pool.get_unbound_ports(group);
  return state.pool.get_quarantined_group_count() == 0 ? ports
                                                       : ports & ~get_quarantined_ports(state, group, now);
}

// Whether a change of the block's bound or reserved ports needs plan_quarantined_ports().
inline bool is_stale_block(const NatState& state, std::uint32_t block) {
  return state.pool.blocks.load(block).row.generation != state.get_policy().get_recovery().generation;
}

inline bool is_oversized_for_idle_subscriber(const PortPool& pool, ReservedPorts set) {
  return set.bits != 0 &&
         std::cmp_greater(std::popcount(set.bits),
                          Reservations::get_set_size(0, pool.get_group_block_size(set.group)));
}

// The subscriber has a bound port. address_index may be kNoIndex.
inline bool has_mapping_on_address(const PortPool& pool, SubscriberUsage& usage,
                                   std::uint32_t address_index) {
  if (address_index == kNoIndex) return false;
  const std::uint32_t root = usage.root_block.get();  // Prefetched, unlike the other blocks.
  if (pool.get_address_index(root) == address_index && !pool.has_no_bound_port(root)) return true;
  return BlockTree(pool.blocks, usage)
             .find_block(pool.get_first_block(address_index), pool.get_first_block(address_index + 1),
                         BlockUsage::kMapped) != kNoIndex;
}

// False only if a subscriber without a mapping stays paired with address_index.
inline bool may_prefer_other_address(const NatState& state, Ipv4Address inside_address,
                                     std::uint32_t address_index) {
  if (const std::uint32_t block = state.get_policy().find_assigned_block(inside_address); block != kNoIndex)
    return state.pool.get_address_index(block) != address_index;
  return state.pool.is_overloaded(address_index) ||
         state.get_policy().find_static_address_index(inside_address).value_or(address_index) !=
             address_index;
}

// Whether a new mapping may take any port of the first set of `row`, without a pool access. The set is not
// empty.
inline bool is_first_set_ready(const NatState& state, std::uint32_t subscriber, const SubscriberRow& row,
                               GroupTimeMs now) {
  const PortPool& pool = state.pool;
  const std::uint32_t block = pool.get_block(row.first_set.group);
  return pool.get_address_index(block) == row.get_paired_index() && pool.get_owner(block) == subscriber &&
         pool.is_allocated(block) &&
         (row.first_set.bits & ~get_free_ports(state, row.first_set.group, now)) == 0;
}

// What the removal of a connection with a dynamic mapping does to its block.
struct Unbinding {
  std::uint32_t block;
  Tick quarantine_end_tick = kNoTick;  // The block's new one, or kNoTick unless its last port is freed.
  bool needs_reservation = false;      // One should follow the record.
};

// A block whose last port is freed stays with its subscriber for the quarantine (RFC 6888 REQ-8).
inline Unbinding plan_unbinding(const NatState& state, const SubscriberRow& subscriber,
                                const Connection& connection, GroupTimeMs now) {
  const PortPool& pool = state.pool;
  Unbinding unbinding{state.get_policy().find_block(connection.get_local_endpoint(Side::kOutside))};
  // The port may be the only free one, which the next mapping takes.
  if (pool.is_full(unbinding.block)) {
    const std::uint32_t reserved_block = pool.get_block(subscriber.first_set.group);
    unbinding.needs_reservation = subscriber.first_set.bits == 0 ||
                                  pool.get_address_index(reserved_block) != subscriber.get_paired_index() ||
                                  !pool.is_allocated(reserved_block);
  }
  if (pool.has_one_bound_port(unbinding.block) &&
      state.mappings.count_references(get_mapping_key(connection)) == 1) {
    const GroupTimeMs quarantine_ms{state.get_policy().get_settings().timeouts.port_block_quarantine_ms};
    unbinding.quarantine_end_tick = std::max(pool.blocks.load(unbinding.block).row.quarantine_end_tick,
                                             get_tick_after(now + quarantine_ms));
  }
  return unbinding;
}

}  // namespace ftnat::nat
