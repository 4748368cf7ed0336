// Which group may use which external addresses. The fleet file only says which shard should have them.
//
// Moving 192.0.2.0/24 from north to south:
//
//   1. The file drops it from north. The controller removes it from `usable` of north's claim, and it drains.
//   2. North's members have all stored that, and the primary has retired it. It leaves `held`.
//   3. The file has it in south. The controller adds a claim, and a majority of the machines store it.
//   4. The controller grants the claim. South's agents add the prefix to the pool.
//
// A removed shard releases its ports at once. So its claim gives way to a *resting* one, of no shard, which
// holds the addresses for a port block's quarantine.
//
// A ledger only grows in one direction, so any two can be merged, and each agent merges what etcd holds into
// its copy on disk. Two majorities share a machine, so a second claim cannot be granted without the first in
// the same ledger, whatever etcd has forgotten.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/address_set.h"

template <>
struct nlohmann::adl_serializer<ftnat::AddressSet> {
  static void to_json(json& value, const ftnat::AddressSet& addresses) {
    value = ftnat::to_string(addresses);
  }
  static void from_json(const json& value, ftnat::AddressSet& addresses);
};

namespace ftnat::fleet {

// Numbers every assignment of a member to a slot. Never reused within a fleet.
using MemberId = std::uint64_t;
// Random. Tells a shard's group from an earlier one of the same name. 0 if it was placed before the fleet had
// a ledger.
using GroupId = std::uint64_t;
// Random. Names a claim or a voter set.
using LedgerEntryId = std::uint64_t;

struct AddressClaim {
  std::string shard;
  GroupId group_id = 0;
  // Only members up to this one may add the addresses to the pool. A later one might never have stored the
  // ledger in which they stopped being usable.
  MemberId generation = 0;
  bool is_granted = false;  // Never becomes false again.
  AddressSet held;          // No other group is granted these. Only shrinks.
  AddressSet usable;        // The part of `held` that may be active once granted. Only shrinks.

  [[nodiscard]] bool is_resting() const { return shard.empty(); }
  [[nodiscard]] bool is_of_group(const std::string& name, GroupId id) const {
    return shard == name && group_id == id;
  }
  bool operator==(const AddressClaim&) const = default;
};

struct AddressLedger {
  std::map<LedgerEntryId, AddressClaim> claims;
  // Machine names. A grant needs a majority of each set. There are several while machines are added or
  // removed.
  std::map<LedgerEntryId, std::set<std::string>> voter_sets;
  std::set<LedgerEntryId> closed_ids;  // Of entries that a merge must not bring back.
  bool is_complete = false;            // The addresses of every group with id 0 have been recorded.

  void close_entry(LedgerEntryId id);
  // Commutative, associative and idempotent.
  void merge_with(const AddressLedger& other);
  // What an agent reports to show which ledger it has stored.
  [[nodiscard]] std::string compute_digest() const;
  bool operator==(const AddressLedger&) const = default;
};

// A collision-resistant hash of `text`, in hexadecimal.
std::string compute_text_digest(std::string_view text);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AddressClaim, shard, group_id, generation, is_granted, held, usable)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AddressLedger, claims, voter_sets, closed_ids, is_complete)

}  // namespace ftnat::fleet
