// Links every row of a loaded connection table into the derived state (journal/fast-start.md).
//
// In the order of the slots, each row would touch eight random cache lines in gigabytes of memory. So one
// pass sorts the fields that linking reads by external address, into the memory of the flow index, which is
// still empty. The next links the rows of a few addresses at a time, whose port blocks and subscribers then
// stay in the cache of one CPU. The flow index is filled last, by a FlowIndexBuilder.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Every other table is linked. Returns the count of the connections, or nothing if the rows contradict each
// other.
std::optional<std::uint32_t> link_all_connections(NatState& state, std::size_t thread_count,
                                                  std::span<const int> cpus);

}  // namespace ftnat::nat
