// Keeps the ports that a lost log tail may have used from every other inside endpoint.
//
// The tail can have bound only reserved ports, and refreshed only mappings that the recovered state has. So
// after a recovery, no new mapping takes a port that was reserved or bound then, until the *short quarantine*
// has outlasted every timeout but tcp_established. No TCP mapping takes one that was reserved or bound to TCP
// until the whole quarantine has outlasted that too. Reservations serve every protocol, so they avoid the
// same ports as TCP. A mapping that finds no other port is refused.
//
// The recovery itself only changes the policy's generation, which makes every owned block stale. The ports of
// a stale block are still as the recovery found them, and they are recorded (port_masks.h) just before the
// block next changes. The rows outlive the block's owner, who keeps it for port_block_quarantine.
//
// Format level 0 records no protocol, and no row of a free block. There the whole quarantine applies to every
// mapping and pins its blocks, so an address that would refuse a mapping ends it after the short one
// (block_reclaimer.h).
//
// A recovery from one node's state has unknown ports: those that the other two reserved without it. An
// address that is under 40% full has them all in its lower half or in blocks that were already owned, which
// new mappings then avoid (port_transaction.h).
#pragma once

#include "nat/state/row_changes.h"

namespace ftnat::nat {

// The quarantine that a recovery starts at `now`. No writer may be running.
RecoveryQuarantine start_recovery_quarantine(const NatState& state, GroupTimeMs now, bool has_unknown_ports);

// For a new mapping of `protocol` at `now`. That of TCP includes every other.
inline QuarantineScope get_quarantine_scope(const Policy& policy, GroupTimeMs now,
                                            packet::Protocol protocol = packet::Protocol::kTcp) {
  const RecoveryQuarantine& recovery = policy.get_recovery();
  if (!recovery.is_active(now)) return QuarantineScope::kNone;
  if (!recovery.may_end_early(now) || !has_ownerless_masks(policy)) return QuarantineScope::kAllPorts;
  return protocol == packet::Protocol::kTcp ? QuarantineScope::kTcpPorts : QuarantineScope::kNone;
}
// Whether a mapping of `protocol` may take ports that a TCP mapping may not.
inline bool may_take_tcp_quarantined_ports(const Policy& policy, GroupTimeMs now, packet::Protocol protocol) {
  return get_quarantine_scope(policy, now, protocol) != get_quarantine_scope(policy, now);
}

// Until then, a block with a quarantined port stays with its owner.
Tick get_pin_end_tick(const Policy& policy);

// Until then, the remote host of an expired ConnectionKind::kSharedPortless passes to no other subscriber.
// That covers port_block_quarantine, and a lost tail that has refreshed the row or opened it again.
GroupTimeMs get_remote_host_rest_end(const Policy& policy, const Connection& row);
// At format level 0 only the expired row itself can do that. False if it would obstruct its own subscriber.
bool may_rest_in_own_row(const NatState& state, const Connection& row, GroupTimeMs now);

// Whether a port of the address is quarantined, if none of its blocks has an owner. For any thread.
bool has_ownerless_quarantine(const NatState& state, const Policy& policy, std::uint32_t address_index,
                              GroupTimeMs now);
// Throws InputError if a static mapping that `policy` adds has a quarantined port. The caller holds no lock.
void check_quarantined_mappings(const NatState& state, const Policy& policy, GroupTimeMs now);

// The caller of the rest holds the lock of the block's owner, or takes the result as a hint.

std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, QuarantineScope scope);
// The rest have the scope of TCP at `now`.
inline std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, GroupTimeMs now) {
  return get_quarantined_ports(state, group, get_quarantine_scope(state.get_policy(), now));
}
bool has_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now);
bool has_unquarantined_port(const NatState& state, std::uint32_t block, GroupTimeMs now);
inline bool is_pinned(const NatState& state, std::uint32_t block, GroupTimeMs now) {
  return get_current_tick(now) < get_pin_end_tick(state.get_policy()) &&
         has_quarantined_ports(state, block, now);
}
// Whether the block had an owner at the recovery, so that unknown ports are likely to be in it.
bool predates_recovery(const NatState& state, std::uint32_t block, GroupTimeMs now);
// Whether the rows of an ended quarantine still have a free port of the stale block. That can keep the block
// from having BlockUsage::kOpenInQuarantine or BlockUsage::kOpenForTcp.
bool has_obsolete_quarantine(const NatState& state, std::uint32_t block);
// Adds the recording of a stale block's ports to `changes`. Call it if its bound or reserved ports may
// change.
void plan_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes);
// These two add the taking of a free block and the release of an owned one to `changes`.
void plan_block_taking(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes);
void plan_block_release(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes);

}  // namespace ftnat::nat
