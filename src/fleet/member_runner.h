// Keeps one member's `ftnat run` process running with the current configuration. It has its own loop, so
// that a node or a hook that hangs delays no other member.
#pragma once

#include "fleet/agent_environment.h"
#include "fleet/member_config.h"
#include "fleet/member_pool.h"
#include "fleet/move_participant.h"
#include "fleet/route_hook.h"
#include "nat/state/foreign_addresses.h"

namespace ftnat::fleet {

struct MemberAssignment {
  std::shared_ptr<const Fleet> fleet;
  std::shared_ptr<const AddressLedger> ledger;
  std::int64_t file_version = 0;
  ShardPlacement placement;
  MemberPool pool;
  std::string ledger_digest;  // Of the ledger that `pool` follows from. Empty if that is not on disk.
  std::uint32_t poll_interval_ms = 0;
  nat::FormatLevel format_level = 0;  // Of the fleet.
  bool may_bootstrap = false;
  bool is_current = false;  // The agent's last exchange with etcd succeeded.
};

class MemberRunner {
 public:
  // `environment` and `local` outlive the runner.
  MemberRunner(AgentEnvironment& environment, const LocalSettings& local, const peer::KeyRing& fleet_key,
               const std::string& shard, NodeIndex index, const MemberAssignment& assignment);
  // Waits for the node to stop cleanly.
  ~MemberRunner();

  // The member's own element of assignment.placement must not change.
  void set_assignment(MemberAssignment assignment) { assignment_.set(std::move(assignment)); }
  [[nodiscard]] MemberReport get_report() const { return shared_report_.get(); }
  // This host's wall clock minus the shard's time, at the node's last status.
  [[nodiscard]] WallTimeMs get_clock_offset_ms() const { return clock_offset_ms_.get(); }
  // Sends SIGTERM without waiting. No process is started afterwards.
  void request_stop();
  // The shard is removed. Its group now logs the release of every holding, and no assignment counts any more.
  void begin_removal() { is_removed_ = true; }
  [[nodiscard]] bool is_removed() const { return is_removed_; }
  // Whether those releases are committed, or waiting for them is useless.
  [[nodiscard]] bool has_finished_removal() const { return has_finished_removal_; }
  [[nodiscard]] std::uint32_t get_slot() const { return assignment_.get().placement.members[index_].slot; }
  // Stops the node for good, and moves its data directory to retired/. The result's last run may have failed.
  // After begin_removal(), the RemovedShardExporter gets the directory first.
  const RouteHook& retire();

 private:
  [[nodiscard]] MonotonicNs get_now_ns() const { return environment_.get_monotonic_ns(); }
  // Returns the milliseconds until the next step.
  std::uint32_t run_step();
  void derive_config(const MemberAssignment& assignment);
  void write_config();
  void derive_foreign_addresses(const MemberAssignment& assignment);
  void send_foreign_addresses();
  // The request carries the configuration, so that a full disk delays no change.
  nlohmann::json send_config(const char* command, const AddressSet& removed = {});
  [[nodiscard]] bool is_policy_outdated(const MemberAssignment& assignment) const;
  void start_node(const MemberAssignment& assignment);
  [[nodiscard]] bool must_restart(const MemberAssignment& assignment) const;
  void raise_format_level(const MemberAssignment& assignment);
  std::optional<metrics::NodeStatus> read_status();
  void report_table_capacity();
  void report_export_errors(const metrics::NodeStatus& status);
  void update_routes(const MemberAssignment& assignment, Epoch epoch);
  void reload_peers();
  void read_pool(const MemberAssignment& assignment);
  void read_synced_policy(const MemberAssignment& assignment);
  void reload_settings(const MemberAssignment& assignment);
  void release_foreign_addresses(const MemberAssignment& assignment);
  // Returns whether none of their blocks remains.
  bool release_addresses(const AddressSet& addresses, const MemberAssignment& assignment);
  // Returns the new value of has_finished_removal().
  bool advance_removal(const MemberAssignment& assignment);
  void report_disk_space(const ShardPlacement& placement, const std::optional<metrics::NodeStatus>& status);
  // Sends SIGTERM, and SIGKILL after timeout_ms.
  void end_process(std::uint32_t timeout_ms);
  void stop_node(std::uint32_t timeout_ms);

  AgentEnvironment& environment_;
  const LocalSettings& local_;
  const peer::KeyRing key_;
  const std::string shard_;
  const NodeIndex index_;
  SharedValue<MemberAssignment> assignment_;
  SharedValue<MemberReport> shared_report_;
  SharedValue<WallTimeMs> clock_offset_ms_;
  std::atomic<bool> is_removed_ = false;
  std::atomic<bool> has_finished_removal_ = false;

  // The rest belongs to loop_ until that has ended.
  bool has_started_ = false;
  bool has_bootstrap_option_ = false;  // Of process_.
  bool may_be_abandoned_ = false;      // process_ has --successor, and has not been seen as a voter.
  bool has_seen_epoch_ = false;        // The group has run, so no process gets --bootstrap.
  MemberReport report_;
  config::Config config_;
  MemberAssignment config_source_;      // What config_ follows from.
  std::uint64_t config_version_ = 0;    // Counts the changes of config_.
  std::uint64_t request_sequence_ = 0;  // See admin::RequestOrder.
  nat::ForeignAddresses foreign_addresses_;
  std::shared_ptr<const AddressLedger> foreign_address_source_;
  bool are_foreign_addresses_outdated_ = false;  // They have changed since the node got them.
  DiskTask config_task_ = environment_.create_disk_task();
  DiskTask query_task_ = environment_.create_disk_task();
  AddressSet last_pool_;  // The last one that was read, in last_pool_epoch_.
  Epoch last_pool_epoch_ = 0;
  StopKeys started_stop_keys_;  // Of process_.
  std::uint32_t started_capacity_ = 0;
  bool has_read_capacity_ = false;   // Since the node became a voter.
  bool is_group_protected_ = false;  // In the last status.
  MonotonicNs next_raise_ns_ = 0;
  config::TelemetryConfig started_telemetry_;
  bool is_file_outdated_ = false;
  bool are_peers_outdated_ = false;  // config_ has changed since the node got its peer addresses.
  Epoch served_epoch_ = 0;           // Not 0 while the node is the primary and has served in its epoch.
  Epoch reloaded_epoch_ = 0;         // In which the node applied config_. 0 if it has not.
  Epoch pool_epoch_ = 0;             // In which report_.pool was read. 0 if it must be read again.
  std::unique_ptr<NodeProcess> process_;
  MonotonicNs next_start_ns_ = 0;
  MonotonicNs next_reload_ns_ = 0;
  MonotonicNs next_pool_read_ns_ = 0;
  MonotonicNs next_switchover_ns_ = 0;
  MonotonicNs next_termination_ns_ = 0;
  MonotonicNs withdrawal_ns_ = 0;  // A former primary that still forwards keeps its routes until then.
  MonotonicNs status_read_ns_ = 0;
  MonotonicNs last_quorum_ns_ = 0;  // Of the last status in which the node served, or followed a primary.
  std::optional<MonotonicNs> removal_start_ns_;
  std::uint64_t export_error_count_ = 0;
  MonotonicNs export_failure_end_ns_ = 0;
  MoveParticipant move_participant_{environment_};
  RouteHook route_hook_;
  RetriedStep file_step_;
  RetriedStep start_step_;
  RetriedStep peer_step_;
  RetriedStep foreign_address_step_;
  RetriedStep pool_step_;
  RetriedStep reload_step_;
  RetriedStep upgrade_step_{"format level of shard " + shard_};
  RetriedStep capacity_step_{"table capacity of shard " + shard_};
  RetriedStep switchover_step_;
  RetriedStep move_step_;
  RetriedStep termination_step_;
  RetriedStep removal_step_;
  std::unique_ptr<StepLoop> loop_;
};

}  // namespace ftnat::fleet
