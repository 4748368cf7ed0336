// Takes blocks back from reservations, so that mappings can have them. Like the Sweeper it only creates
// inputs: it reads without locks, and each transaction checks its own block. The caller holds no lock.
#pragma once

#include "nat/translate/executor.h"

namespace ftnat::nat {

// Returns one spare block of the address to the pool: of a sample, the one whose subscriber has been idle for
// longest, and since before active_tick. The result is whether it did.
bool release_spare_block(Executor& executor, std::uint32_t address_index, GroupTimeMs now,
                         Tick active_tick = UINT32_MAX);

// Releases a block without mappings of an address that is not active, before the end of its quarantines:
// another group has the address, or this one is ending. Returns whether it did.
bool revoke_block(Executor& executor, std::uint32_t block, GroupTimeMs now);

// Whether reclaim_blocks() may succeed. It is cheap enough for every refused packet.
bool may_reclaim_blocks(const NatState& state, std::uint32_t address_index, GroupTimeMs now,
                        std::uint32_t subscriber);
// For an address that is about to refuse a mapping of `subscriber`: releases a block without mappings, or
// clears the rows of an ended recovery quarantine, or else at format level 0 ends the present one early, but
// not in a block that is assigned to another subscriber. Returns whether it changed the state.
bool reclaim_blocks(Executor& executor, std::uint32_t address_index, GroupTimeMs now,
                    std::uint32_t subscriber);

}  // namespace ftnat::nat
