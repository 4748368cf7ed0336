// The controller's changes to the address ledger, as a pure function of the fleet file and the contents of
// etcd. Each step is safe even if the file, the placement or any report is outdated.
#pragma once

#include <functional>

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// The next ledger. generate_id returns a value that it has never returned on any machine.
AddressLedger plan_addresses(const Fleet& fleet, const FleetState& state,
                             const std::function<LedgerEntryId()>& generate_id,
                             const std::set<LedgerEntryId>& rested_claims = {});
// Of a resting claim: the longest port_block_quarantine of any shard, or the default if there is none.
MonotonicNs get_rest_duration_ns(const Fleet& fleet);

// The shards without a placement that must not get one yet, because their group could not start.
std::set<std::string> find_blocked_shards(const Fleet& fleet, const FleetState& state);

// By shard name, why some of its external addresses are not granted yet. Omits shards that have them all.
std::map<std::string, std::string> explain_missing_addresses(const Fleet& fleet, const FleetState& state);

}  // namespace ftnat::fleet
