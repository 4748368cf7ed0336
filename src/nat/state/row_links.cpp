#include "nat/state/row_links.h"

namespace ftnat::nat {
namespace {

// Returns false if the block is reserved for a static mapping.
bool call_with_block_locks(NatState& state, std::uint32_t block, std::uint32_t subscriber,
                           void (PortPool::*function)(SubscriberUsage&, std::uint32_t)) {
  SubscriberUsage& usage = state.subscribers.get_derived(subscriber);
  const std::lock_guard subscriber_guard(usage.lock);
  const std::lock_guard address_guard(
      state.pool.addresses.get_derived(state.pool.get_address_index(block)).lock);
  if (state.pool.blocks.get_derived(block).is_reserved) return false;
  (state.pool.*function)(usage, block);
  return true;
}

// Follows a change of the group's quarantine rows.
bool update_group(NatState& state, std::uint32_t group) {
  const std::uint32_t block = state.pool.get_block(group);
  const std::uint32_t owner = state.pool.get_owner(block);
  if (owner != kNoIndex) return call_with_block_locks(state, block, owner, &PortPool::update_block);
  state.pool.forget_exhaustion(state.pool.get_address_index(block));
  return true;
}

}  // namespace

bool unlink_row(NatState& state, std::uint32_t slot, const BlockRow& before, const BlockRow& after) {
  if (before.owner == 0 || before.owner == after.owner) return true;
  if (state.pool.count_bound_ports(slot) != 0) return false;
  return call_with_block_locks(state, slot, before.owner - 1, &PortPool::unlink_block);
}

bool link_row(NatState& state, std::uint32_t slot, const BlockRow& before, const BlockRow& after) {
  if (after.owner == 0) return true;
  if (after.owner > state.get_numbering().get_count() ||
      !state.get_policy().may_own_block(after.owner - 1, slot))
    return false;
  state.pool.quarantines.schedule(slot, std::max<Tick>(after.quarantine_end_tick, 1));
  return call_with_block_locks(state, slot, after.owner - 1,
                               before.owner == after.owner ? &PortPool::update_block : &PortPool::link_block);
}

bool link_row(NatState& state, std::uint32_t slot, const QuarantineRow& before, const QuarantineRow& after) {
  return before.bits == after.bits || update_group(state, slot);
}

bool link_row(NatState& state, std::uint32_t slot, const QuarantineDetailRow& before,
              const QuarantineDetailRow& after) {
  return before == after || update_group(state, slot);
}

void add_row_prefetches(const NatState& state, const BlockRow& row, const BlockRow& other,
                        PrefetchList& list) {
  if (row.owner != other.owner && row.owner - 1U < state.subscribers.get_slot_count())
    list.add_write(state.subscribers.locate(row.owner - 1));
}

bool is_valid_row(const PrefixRow& row) {
  return row.length >= kMinSubscriberPrefixLength && row.length <= kMaxSubscriberPrefixLength &&
         row.get_prefix().contains(row.get_prefix().address);
}

bool unlink_row(NatState& state, std::uint32_t slot, const PrefixRow& before, const PrefixRow& /*after*/) {
  if (before.is_used()) state.bindings.unlink_prefix(slot, before);
  return true;
}

bool link_row(NatState& state, std::uint32_t slot, const PrefixRow& /*before*/, const PrefixRow& after) {
  if (!after.is_used()) return true;
  if (slot == kNoSlot || slot >= state.get_policy().get_prefix_end_slot() || !is_valid_row(after))
    return false;
  state.bindings.link_prefix(slot, after);
  return true;
}

bool is_in_own_prefix(const NatState& state, const HostRow& row) {
  if (row.owner > state.get_numbering().get_count()) return false;
  const std::optional<Ipv6Prefix> prefix = state.find_prefix(state.get_policy(), row.owner - 1);
  return prefix && prefix->contains(row.address);
}

bool unlink_row(NatState& state, std::uint32_t slot, const HostRow& before, const HostRow& /*after*/) {
  if (!before.is_used()) return true;
  const std::lock_guard guard(state.subscribers.get_derived(before.owner - 1).lock);
  state.bindings.unlink_host(slot, before, state.get_policy().find_prefix_slot(before.owner - 1));
  return true;
}

bool link_row(NatState& state, std::uint32_t slot, const HostRow& /*before*/, const HostRow& after) {
  if (!after.is_used()) return true;
  if (slot == kNoSlot || slot >= state.get_policy().get_host_end_slot() || !is_in_own_prefix(state, after))
    return false;
  const std::lock_guard guard(state.subscribers.get_derived(after.owner - 1).lock);
  state.bindings.link_host(slot, after, state.get_policy().find_prefix_slot(after.owner - 1));
  return true;
}

void add_row_prefetches(const NatState& state, const HostRow& row, const HostRow& /*other*/,
                        PrefetchList& list) {
  if (row.owner - 1U >= state.subscribers.get_slot_count()) return;
  list.add_write(state.subscribers.locate(row.owner - 1));
  list.add_write(state.bindings.get_host_index().locate(state.bindings.compute_hash(row.address)));
}

bool is_valid_shared_portless(const NatState& state, const Connection& connection) {
  const packet::FlowKey outside_key = connection.get_key(Side::kOutside);
  // No lock orders the rests of two subscribers, so a reader may have both for a moment.
  if (connection.kind == ConnectionKind::kRemoteHostRest) {
    return has_rest_rows(state.get_policy()) && packet::is_shareable_protocol(connection.protocol) &&
           outside_key == make_rest_key(outside_key, outside_key.local_address) &&
           state.get_policy().is_external(outside_key.local_address);
  }
  return packet::is_shareable_protocol(connection.protocol) && packet::has_valid_protocol(outside_key) &&
         packet::has_valid_protocol(connection.get_key(Side::kInside)) &&
         !connection.has_flag(Connection::kStatic | Connection::kExempt | Connection::kExtended) &&
         state.get_policy().is_external(outside_key.local_address) &&
         state.find_connection(outside_key).slot == kNoSlot;
}

bool unlink_row(NatState& state, std::uint32_t slot, const Connection& before, const Connection& after) {
  if (before.protocol == packet::Protocol::kNone || is_same_flow(before, after)) return true;
  const std::lock_guard guard(state.subscribers.get_derived(before.subscriber).lock);
  state.unlink_connection(slot, before);
  if (!before.get_links().binds_port) return true;
  const std::uint32_t block = state.get_policy().find_block(before.get_local_endpoint(Side::kOutside));
  state.pool.update_block(state.subscribers.get_derived(before.subscriber), block);  // It may be spare again.
  // The sweeper forgets a block while it is in use.
  if (const Tick end_tick = state.pool.blocks.load(block).row.quarantine_end_tick;
      end_tick != kNoTick && state.pool.count_bound_ports(block) == 0)
    state.pool.quarantines.schedule(block, end_tick);
  return true;
}

bool link_row(NatState& state, std::uint32_t slot, const Connection& before, const Connection& after) {
  if (after.protocol == packet::Protocol::kNone) return true;
  if (!is_supported_row(after)) return false;
  state.expiries.mark_incomplete(slot);
  if (is_same_flow(before, after)) {
    if (before.flags == after.flags && before.filtering == after.filtering) return true;
    const std::lock_guard guard(state.subscribers.get_derived(after.subscriber).lock);
    state.update_flag_state(before, after);
    return true;
  }
  if (!is_valid_in_slot(state, slot, after)) return false;
  const std::lock_guard guard(state.subscribers.get_derived(after.subscriber).lock);
  if (!can_link_connection(state, after)) return false;
  state.link_connection(slot, after);
  return true;
}

void add_row_prefetches(const NatState& state, const Connection& row, const Connection& other,
                        PrefetchList& list) {
  if (row.protocol != packet::Protocol::kNone && row.subscriber < state.subscribers.get_slot_count() &&
      !is_same_flow(row, other)) {
    state.add_link_prefetches(row, list);
  }
}

}  // namespace ftnat::nat
