#include "fleet/allocator.h"

#include <numeric>

#include "config/host_check.h"

namespace ftnat::fleet {

std::size_t get_shard_capacity(const std::map<std::string, std::size_t>& free_slots_by_domain) {
  std::vector<std::size_t> counts(kGroupSize);
  for (const auto& [domain, count] : free_slots_by_domain) counts.push_back(count);
  std::ranges::partial_sort(counts, counts.begin() + kGroupSize, std::greater());
  // A shard has at most k members in the k largest domains, so the other domains hold its other 3 - k.
  std::size_t slot_count = std::reduce(counts.begin(), counts.end());
  std::size_t capacity = slot_count;
  for (std::size_t k = 0; k < kGroupSize; ++k) {
    capacity = std::min(capacity, slot_count / (kGroupSize - k));
    slot_count -= counts[k];
  }
  return capacity;
}

std::size_t estimate_excess_table_bytes(const config::Config& config, const MemberReport* report) {
  if (!report || report->table_capacity <= config.layout.max_connections) return 0;
  config::Config running = config;
  running.layout.max_connections = running.nat.max_connections = report->table_capacity;
  const std::size_t file_bytes = config::estimate_memory_bytes(config);
  return std::max(config::estimate_memory_bytes(running), file_bytes) - file_bytes;
}

std::map<std::string, std::uint64_t> get_usable_memory_bytes(const Fleet& fleet, const FleetState& state) {
  std::map<std::string, std::uint64_t> memory_bytes = state.memory_bytes;
  for (const auto& [name, placement] : state.placement.shards) {
    const auto shard = fleet.shards.find(name);
    if (shard == fleet.shards.end()) continue;
    const std::vector<MemberPlacement> members = placement.list_slot_owners();
    std::size_t max_excess_bytes = 0;
    for (const MemberPlacement& member : members) {
      max_excess_bytes =
          std::max(max_excess_bytes,
                   estimate_excess_table_bytes(shard->second.config, find_report(state, name, member)));
    }
    for (const MemberPlacement& member : members) {
      const auto memory = memory_bytes.find(member.machine);
      if (memory == memory_bytes.end()) continue;
      const MemberReport* report = find_report(state, name, member);
      const bool is_voter = report && (report->role == "primary" || report->role == "replica");
      memory->second -=
          std::min(memory->second,
                   is_voter ? estimate_excess_table_bytes(shard->second.config, report) : max_excess_bytes);
    }
  }
  return memory_bytes;
}

SlotAllocator::SlotAllocator(const Fleet& fleet, Placement& placement,
                             const std::set<std::string>& available_machines,
                             const std::map<std::string, std::uint64_t>& memory_bytes)
    : fleet_(fleet),
      placement_(placement),
      available_machines_(available_machines),
      memory_bytes_(memory_bytes) {
  for (const auto& [name, machine] : fleet.machines) used_slots_[name] = {};
  for (const auto& [name, shard] : placement.shards) {
    for (const MemberPlacement& member : shard.list_slot_owners())
      used_slots_[member.machine][member.slot] = name;
  }
}

void SlotAllocator::add_shards(std::span<const std::string> shards) {
  for (std::size_t position = 0; position < shards.size(); ++position) {
    const std::size_t count =
        std::min(shards.size() - position, get_shard_capacity(get_free_slots_by_domain()));
    if (count == 0) return;
    const std::string& shard = shards[position];
    const std::vector<std::string> machines = choose_machines(shard, count - 1);
    if (machines.size() < kGroupSize) continue;
    for (NodeIndex index = 0; index < kGroupSize; ++index) replace_member(shard, index, machines[index]);
    placement_.shards.at(shard).awaits_bootstrap = true;
  }
}

// Fewer than three if the machines with free slots lack the memory. Only such a lack leaves too few slots for
// later_count more shards.
std::vector<std::string> SlotAllocator::choose_machines(const std::string& shard,
                                                        std::size_t later_count) const {
  std::vector<std::string> machines;
  while (machines.size() < kGroupSize) {
    const std::vector<std::string> candidates = rank_machines(shard, machines);
    if (candidates.empty()) break;
    machines.emplace_back();
    const bool is_found = std::ranges::any_of(candidates, [&](const std::string& candidate) {
      machines.back() = candidate;
      return leaves_capacity(machines, later_count);
    });
    if (!is_found) machines.back() = candidates.front();
  }
  return machines;
}

std::size_t SlotAllocator::estimate_member_bytes(const std::string& shard) const {
  const auto [entry, is_new] = member_bytes_.try_emplace(shard);
  if (is_new) entry->second = config::estimate_memory_bytes(fleet_.shards.at(shard).config);
  return entry->second;
}

bool SlotAllocator::has_memory_for(const std::string& machine, const std::string& shard) const {
  const auto memory = memory_bytes_.find(machine);
  if (memory == memory_bytes_.end()) return true;
  std::size_t required_bytes = config::kLoadBufferBytes + estimate_member_bytes(shard);
  for (const auto& [slot, other] : used_slots_.at(machine)) required_bytes += estimate_member_bytes(other);
  return required_bytes <= memory->second;
}

std::vector<std::string> SlotAllocator::find_replacements(const std::string& shard, NodeIndex index) const {
  const auto& members = placement_.shards.at(shard).members;
  std::vector<std::string> machines = rank_machines(
      shard, {members[(index + 1) % kGroupSize].machine, members[(index + 2) % kGroupSize].machine});
  std::erase(machines, members[index].machine);
  return machines;
}

void SlotAllocator::replace_member(const std::string& shard, NodeIndex index, const std::string& machine) {
  MemberPlacement& member = placement_.shards[shard].members[index];
  if (member.id != 0) used_slots_.at(member.machine).erase(member.slot);
  member = allocate_member(shard, machine);
}

void SlotAllocator::propose_move(const std::string& shard, NodeIndex index, const std::string& machine) {
  ShardPlacement& placement = placement_.shards.at(shard);
  placement.move = {MovePhase::kProposed, index, placement.members[index], allocate_member(shard, machine)};
  placement.poll_id = ++placement_.last_poll_id;
}

MemberPlacement SlotAllocator::allocate_member(const std::string& shard, const std::string& machine) {
  std::uint32_t slot = 0;
  while (!used_slots_.at(machine).try_emplace(slot, shard).second) ++slot;
  return {.id = ++placement_.last_member_id, .machine = machine, .slot = slot};
}

std::size_t SlotAllocator::get_member_count(const std::string& machine) const {
  return used_slots_.at(machine).size();
}

// The machines with a free slot and memory for `shard`, outside the failure domains of peer_machines, best
// first.
std::vector<std::string> SlotAllocator::rank_machines(const std::string& shard,
                                                      const std::vector<std::string>& peer_machines) const {
  std::set<std::string> used_domains;
  std::map<std::string, std::size_t> shared_shard_counts;
  for (const std::string& peer : peer_machines) {
    used_domains.insert(fleet_.machines.at(peer).failure_domain);
    for (const auto& [slot, other] : used_slots_.at(peer)) {
      for (const auto& member : placement_.shards.at(other).members) ++shared_shard_counts[member.machine];
    }
  }
  std::vector<std::tuple<double, std::size_t, std::string_view>> ranks;
  for (const std::string& name : available_machines_) {
    const Machine& machine = fleet_.machines.at(name);
    const double load = static_cast<double>(get_member_count(name)) / machine.slot_count;
    if (load < 1 && !used_domains.contains(machine.failure_domain) && has_memory_for(name, shard)) {
      ranks.emplace_back(load, shared_shard_counts[name], name);
    }
  }
  std::ranges::sort(ranks);
  std::vector<std::string> machines;
  machines.reserve(ranks.size());
  for (const auto& [load, shared_shard_count, name] : ranks) machines.emplace_back(name);
  return machines;
}

std::map<std::string, std::size_t> SlotAllocator::get_free_slots_by_domain() const {
  std::map<std::string, std::size_t> free_slots;
  for (const std::string& name : available_machines_) {
    const Machine& machine = fleet_.machines.at(name);
    free_slots[machine.failure_domain] += machine.slot_count - get_member_count(name);
  }
  return free_slots;
}

// Whether a shard whose first members are on `machines` can be completed so that shard_count more still fit.
// The best completion takes the domains with the most free slots.
bool SlotAllocator::leaves_capacity(const std::vector<std::string>& machines, std::size_t shard_count) const {
  std::map<std::string, std::size_t> unused = get_free_slots_by_domain();
  std::map<std::string, std::size_t> used;
  for (const std::string& name : machines)
    used.insert(unused.extract(fleet_.machines.at(name).failure_domain));
  while (used.size() < kGroupSize) {
    const auto largest = std::ranges::max_element(unused, {}, [](const auto& entry) { return entry.second; });
    used.insert(unused.extract(largest));
  }
  for (const auto& [domain, count] : used) unused[domain] = count - 1;
  return get_shard_capacity(unused) >= shard_count;
}

}  // namespace ftnat::fleet
