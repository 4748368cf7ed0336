// A fleet reduced to who uses which external address. It runs the real controller, merge and pool functions
// against an etcd that can be restored, wiped or read at any earlier state.
#pragma once

#include <random>

#include "fleet/desired_state.h"

namespace ftnat::fleet {

class AddressModel {
 public:
  explicit AddressModel(std::uint64_t seed);

  // One event of the operator, etcd or a machine.
  void inject_event();
  // Steps of the controller, the agents and the groups. Unless is_reliable, some are skipped or read stale
  // data.
  void run_round(bool is_reliable);
  void reconnect_machines() { partitioned_machines_.clear(); }
  // Gives the shards addresses from first_address on, at random.
  void apply_random_file(std::uint32_t first_address);

  // Describes the first address that two groups had at once. Empty if there was none.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  // The times that an address became active in another group than before.
  [[nodiscard]] std::size_t get_handover_count() const { return handover_count_; }
  // Whether each shard of etcd's file has a group, and that group's pool is the file's.
  [[nodiscard]] bool has_converged() const;
  // False if a lost placement has left a shard without three members.
  [[nodiscard]] bool are_groups_complete() const;

 private:
  struct Group {
    std::string shard;
    std::array<MemberPlacement, kGroupSize> members;  // Those that the group has admitted.
    Epoch epoch = 0;                                  // 0 until it has bootstrapped.
    AddressSet active;
    AddressSet draining;
  };
  struct Report {
    MachineReport members;
    std::string ledger_digest;
  };

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  [[nodiscard]] bool is_running(GroupId id, NodeIndex index) const;
  [[nodiscard]] std::size_t count_running_members(GroupId id) const;
  void write_etcd(const DesiredState& desired);
  void run_controller(bool is_reliable);
  void adopt_state(const std::string& machine, bool is_read_stale);
  void run_members(const std::string& machine);
  MemberReport run_member(const DesiredState& known, const std::string& shard, NodeIndex index);
  void advance_group(GroupId id, bool is_reliable);
  void activate_addresses(GroupId id, const AddressSet& addresses);

  std::mt19937_64 random_;
  DesiredState etcd_;
  DesiredState backup_;  // From the start of the current partition.
  std::vector<DesiredState> etcd_history_;
  std::map<std::string, DesiredState> disks_;  // By machine name.
  std::map<std::string, std::vector<Report>> report_histories_;
  std::set<std::string> partitioned_machines_;  // From etcd. Their members go on.
  std::map<GroupId, Group> groups_;
  std::set<std::tuple<GroupId, MemberId, std::string>> retired_members_;
  std::map<std::uint32_t, GroupId> last_owners_;  // By address.
  std::int64_t wall_time_ms_ = 0;
  std::size_t handover_count_ = 0;
  std::string violation_;
};

}  // namespace ftnat::fleet
