// Keeps the ports that a lost log tail may have used from every other inside endpoint.
//
// The tail can have bound only reserved ports, and refreshed only mappings that the recovered state has. So
// after `ftnat recover`, no new mapping takes a port that was reserved or bound then, until the quarantine
// ends. The recovery itself only changes the policy's generation, which makes every block stale. The ports of
// a stale block are still as the recovery found them, and they are recorded just before the block next
// changes.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// The quarantine that a recovery starts at `now`. No writer may be running.
RecoveryQuarantine start_recovery_quarantine(const NatState& state, GroupTimeMs now);

// The caller of the rest holds the lock of the block's owner.

// The ports of `group` that no new mapping may take at `now`.
std::uint64_t get_quarantined_ports(const NatState& state, std::uint32_t group, GroupTimeMs now);
bool has_quarantined_ports(const NatState& state, std::uint32_t block, GroupTimeMs now);
// Call it before the bound or the reserved ports of `block` change.
void record_quarantined_ports(NatState& state, std::uint32_t block, GroupTimeMs now, BatchIndex batch,
                              std::size_t writer);
// Call it when `block` returns to the pool.
void clear_quarantined_ports(NatState& state, std::uint32_t block, BatchIndex batch, std::size_t writer);

}  // namespace ftnat::nat
