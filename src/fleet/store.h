// The fleet's keys in etcd, under /ftnat/<fleet name>/v1/:
//
//   desired/file            The text of the fleet file.
//   desired/file_version    The version and the digest of that text, as JSON.
//   desired/placement       Placement, as JSON.
//   desired/ledger          AddressLedger, as JSON.
//   desired/write-<random>  Empty. Replaced by each write above, since a restored etcd reuses revisions.
//   live/machines/<name>    MachineReport, as JSON. Owned by the agent's lease.
//   live/ledgers/<name>     The digest of the ledger on the machine's disk. Written with its report.
//   live/releases/<name>    AgentRelease, as JSON. Likewise.
//   live/memory/<name>      The machine's memory in bytes. Likewise.
//   live/stranded_records/<name>   AgentReport::stranded_record_shards, as JSON. Likewise.
//   live/gateways/<shard>/<index>  The last ShardPlacement::poll_id that this gateway has read.
//   live/drains/<name>      "safe" or "forced".
//   drain_writes/<name>     Empty. Written with each change of that drain.
//   live/controller         The name of the machine whose agent is the controller. Owned by its lease.
//
// All fleets in one etcd share the *reference lease*, which has no key and which no agent renews. So its age
// is the time since etcd's leader renewed every lease, and only a younger lease has been renewed by its
// agent.
#pragma once

#include "fleet/desired_state.h"
#include "fleet/etcd.h"

namespace ftnat::fleet {

// Of an agent's lease.
MonotonicNs get_renewal_interval_ns(const LocalSettings& local);
std::int64_t get_silence_timeout_s(const LocalSettings& local);

struct ControllerTerm {
  std::string machine;  // Empty if there is no controller.
  EtcdRevision revision = 0;
};

// What an agent publishes. It has stopped the members that it does not list.
struct AgentReport {
  MachineReport members;
  std::string ledger_digest;
  std::uint64_t memory_bytes = 0;                // Of the machine. 0 if unknown.
  std::set<std::string> stranded_record_shards;  // See StrandedRecordFinder.
  bool operator==(const AgentReport&) const = default;
};

// Not thread-safe. Every call may throw EtcdError.
class FleetStore {
 public:
  // Uses the [fleet] table and the path of local_fleet.
  explicit FleetStore(const Fleet& local_fleet);
  FleetStore(const Fleet& local_fleet, std::unique_ptr<Etcd> etcd);

  // Reads the desired state again if it has changed, and returns whether it did.
  bool refresh();
  [[nodiscard]] const DesiredState& get_desired_state() const { return desired_; }
  // Throws InputError if no file is stored.
  [[nodiscard]] const Fleet& get_fleet() const;
  // The placement and the ledger of the last refresh(), with the current reports and drains.
  FleetState read_state();
  // The machines that report a member, but have missed a renewal of its lease. Returns nothing while a
  // lease is too young to tell, which lasts for a few seconds after etcd has elected a leader.
  std::optional<std::set<std::string>> find_silent_machines();
  ControllerTerm read_controller();

  // These four return false, having changed nothing, if the desired state has changed since the last
  // refresh(), or if `term` has ended.
  bool write_file(const Fleet& fleet, std::int64_t version);
  bool write_plan(const Placement& placement, const AddressLedger& ledger, const ControllerTerm& term);
  bool write_placement(const Placement& placement);
  // Also makes each forced drain a safe one, since its machine may have returned after etcd's backup.
  bool restore_desired_state(const DesiredState& desired);

  void answer_gateway_poll(const std::string& shard, NodeIndex gateway_index);
  // Whether as many have answered as the shard's protection needs: two, or the only one.
  bool have_gateways_answered_poll(const std::string& shard);

  void set_drain(const std::string& machine, std::optional<Drain> drain);

  // An agent's lease. Returns false if it had to grant a new one: the report must be written again.
  bool renew_lease();
  // Lets the lease expire, with its keys.
  void abandon_lease() { lease_ = 0; }
  void write_report(const std::string& machine, const AgentReport& report);
  // False if etcd has lost `report`, as after a restore from a backup that has the same lease.
  bool has_report(const std::string& machine, const AgentReport& report);
  // Makes `machine` the controller if there is none. Returns the term if this store's lease holds it.
  std::optional<ControllerTerm> campaign(const std::string& machine);

 private:
  void add_file(EtcdTransaction& transaction, const Fleet& fleet, std::int64_t version) const;
  void add_plan(EtcdTransaction& transaction, const Placement& placement, const AddressLedger& ledger) const;
  bool commit_desired_state(EtcdTransaction transaction);
  void create_reference_lease();
  EtcdEntry read_entry(const std::string& key);
  EtcdEntry create_entry(const std::string& key, const std::string& value, EtcdLease lease);

  const std::filesystem::path path_;
  const std::string prefix_;
  const std::uint32_t lease_timeout_s_;
  const std::unique_ptr<Etcd> etcd_;
  DesiredState desired_;
  std::map<std::string, EtcdRevision> revisions_;  // Of the keys under desired/ at the last refresh().
  EtcdLease lease_ = 0;
};

}  // namespace ftnat::fleet
