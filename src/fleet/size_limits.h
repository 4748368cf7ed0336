// The limits that etcd and the kernel put on a fleet's size. The whole desired state must fit into one
// request, since an agent writes it back to an empty etcd atomically.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// etcd's default --max-request-bytes, less room for the keys and for running moves.
constexpr std::size_t kMaxStoredBytes = std::size_t{1504} << 10;

std::size_t get_plan_bytes(const Placement& placement, const AddressLedger& ledger);
// An upper bound on what a new claim adds to get_plan_bytes().
std::size_t get_claim_bytes(const std::string& shard, const AddressSet& addresses);

// Throws InputError unless `fleet` stays within the limits while the addresses of `ledger` are still held.
void check_size_limits(const Fleet& fleet, const AddressLedger& ledger);

}  // namespace ftnat::fleet
