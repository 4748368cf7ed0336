// Keeps the ports that a lost log tail may have used from every other inside endpoint.
//
// The tail can have bound only reserved ports, and refreshed only mappings that the recovered state has. So
// after `ftnat recover`, no new mapping takes a port that was reserved or bound then, until the quarantine
// ends. The recovery itself only changes the policy's generation, which makes every block stale. The ports of
// a stale block are still as the recovery found them, and they are recorded just before the block next
// changes.
//
// The quarantine outlasts every timeout. An address that would refuse a mapping ends its own early, once it
// has outlasted every timeout but tcp_established (block_reclaimer.h). A TCP connection of the tail has been
// broken for minutes by then.
//
// A recovery from one node's state has unknown ports: those that the other two reserved without it. An
// address that is under 40% full has them all in its lower half or in blocks that were already owned, which
// new mappings then avoid (port_transaction.h).
#pragma once

#include "nat/state/row_changes.h"

namespace ftnat::nat {

// The quarantine that a recovery starts at `now`. No writer may be running.
RecoveryQuarantine start_recovery_quarantine(const NatState& state, GroupTimeMs now, bool has_unknown_ports);

// Whether an expired row is one of GRE or ESP that a lost tail may have refreshed or opened again. It must
// stay, so that its remote host passes to no other subscriber.
bool is_remote_host_quarantined(const NatState& state, const Connection& row, GroupTimeMs now);

// The caller of the rest holds the lock of the block's owner, or takes the result as a hint.

// The ports of `group` that no new mapping may take at `now`.
std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, GroupTimeMs now);
bool has_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now);
// Whether the block's owner had it before the recovery, so that unknown ports are likely to be in it.
bool predates_recovery(const NatState& state, std::uint32_t block, GroupTimeMs now);
// Whether the rows of an ended quarantine still have a free port of the stale block. That can keep the block
// from having BlockUsage::kOpenInQuarantine.
bool has_obsolete_quarantine(const NatState& state, std::uint32_t block);
// Adds the recording of a stale block's ports to `changes`. Call it if its bound or reserved ports may
// change.
void plan_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now, RowChanges& changes);

}  // namespace ftnat::nat
