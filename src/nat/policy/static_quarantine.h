// The quarantine of removed static mappings. No port passes to another subscriber's dynamic mapping within
// port_block_quarantine of its last use. A dynamic port's block stays with its owner for that long. A static
// port's block has no owner, so the policy lists it, and its address is not drained meanwhile.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// PolicyData::quarantined_blocks, sorted, for the policy that follows `previous` at `now`.
std::vector<QuarantinedBlock> list_quarantined_blocks(const NatState& state, const Policy& previous,
                                                      const std::vector<StaticMapping>& removed_mappings,
                                                      const Timeouts& timeouts, GroupTimeMs now);
// Whether deriving `policy` again at `now` would end a quarantine.
bool has_ended_quarantine(const NatState& state, const Policy& policy, GroupTimeMs now);
bool has_quarantined_block(const Policy& policy, Ipv4Address address);

}  // namespace ftnat::nat
