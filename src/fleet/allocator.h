// Chooses slots for members. The three members of a shard are always in three failure domains.
#pragma once

#include <set>
#include <span>

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// How many shards fit into failure domains with these numbers of free slots.
std::size_t get_shard_capacity(const std::map<std::string, std::size_t>& free_slots_by_domain);

// Whether `count` items on `machine` fill a smaller share of its slots than `other_count` on `other`.
inline bool is_less_loaded(std::size_t count, const Machine& machine, std::size_t other_count,
                           const Machine& other) {
  return count * other.slot_count < other_count * machine.slot_count;
}

// How much more memory than `config` needs a member has, since its table does not shrink with
// nat.max_connections. `report` may be null.
std::size_t estimate_excess_table_bytes(const config::Config& config, const MemberReport* report);
// state.memory_bytes, less that excess of each machine's members. Only a voter's capacity is known, so any
// other member counts with the largest table of its shard.
std::map<std::string, std::uint64_t> get_usable_memory_bytes(const Fleet& fleet, const FleetState& state);

class SlotAllocator {
 public:
  // Changes `placement`, and assigns members only to available_machines, within their memory_bytes if
  // that is known. All four outlive the allocator.
  SlotAllocator(const Fleet& fleet, Placement& placement, const std::set<std::string>& available_machines,
                const std::map<std::string, std::uint64_t>& memory_bytes);

  // Places as many of `shards` as fit, in order.
  void add_shards(std::span<const std::string> shards);
  // The machines that could take over member `index` of `shard`, best first: the least loaded, and among
  // those the one that shares the fewest shards with the other members' machines.
  [[nodiscard]] std::vector<std::string> find_replacements(const std::string& shard, NodeIndex index) const;
  // `machine` is a result of find_replacements().
  void replace_member(const std::string& shard, NodeIndex index, const std::string& machine);
  // The same, but only takes a slot for the new member, and begins a move in MovePhase::kProposed.
  void propose_move(const std::string& shard, NodeIndex index, const std::string& machine);
  [[nodiscard]] std::size_t get_member_count(const std::string& machine) const;

 private:
  MemberPlacement allocate_member(const std::string& shard, const std::string& machine);
  [[nodiscard]] std::vector<std::string> choose_machines(const std::string& shard,
                                                         std::size_t later_count) const;
  [[nodiscard]] bool has_memory_for(const std::string& machine, const std::string& shard) const;
  [[nodiscard]] std::size_t estimate_member_bytes(const std::string& shard) const;
  [[nodiscard]] std::vector<std::string> rank_machines(const std::string& shard,
                                                       const std::vector<std::string>& peer_machines) const;
  [[nodiscard]] std::map<std::string, std::size_t> get_free_slots_by_domain() const;
  [[nodiscard]] bool leaves_capacity(const std::vector<std::string>& machines, std::size_t shard_count) const;

  const Fleet& fleet_;
  Placement& placement_;
  const std::set<std::string>& available_machines_;
  const std::map<std::string, std::uint64_t>& memory_bytes_;
  mutable std::map<std::string, std::size_t> member_bytes_;                 // By shard name, once estimated.
  std::map<std::string, std::map<std::uint32_t, std::string>> used_slots_;  // Machine, slot, shard.
};

}  // namespace ftnat::fleet
