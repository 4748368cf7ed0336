// One node of a group: owns the state, the log and every thread, and wires them together.
//
//   workers --records--> LogWriter --batches--> BatchLog <--> LinkThread (Member) <--> peers
//                                                  |
//                                             LogFollower --> replay, counters, audit trail, DiskWriter
#pragma once

#include "audit/audit_trail.h"
#include "audit/backfill_server.h"
#include "audit/ipfix_exporter.h"
#include "base/file_descriptor.h"
#include "base/thread_cpu_clock.h"
#include "node/link_thread.h"
#include "node/run_node.h"
#include "node/task_thread.h"
#include "replica/bulk_server.h"
#include "replica/disk_writer.h"
#include "replica/operator_task.h"
#include "replica/writer_cuts.h"

namespace ftnat::node {

struct NodeStatistics {
  datapath::PacketStatistics packets;
  bool is_fenced = false;  // The port's far end has accepted this node's last epoch.
  std::uint64_t table_entry_count = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t replay_debt_bytes = 0;
  std::uint64_t replayed_record_count = 0;
  std::optional<double> snapshot_age_s;  // Of the last snapshot written to disk.
  std::string disk_error;
};

// Any thread may call its functions.
class Node final {
 public:
  // Commits all memory, loads the state from disk and joins the group.
  Node(const config::Config& config, NodeIndex self, const NodeOptions& options);
  // Hands over if this node is the primary, leaves the group and saves the state for a clean restart.
  void stop();

  [[nodiscard]] const config::Config& get_config() const { return config_; }
  [[nodiscard]] NodeIndex get_index() const { return self_; }
  [[nodiscard]] peer::ClockExchange& get_network() const { return *network_; }
  // Only for what any thread may call. read_state() gives the rows.
  [[nodiscard]] const nat::NatState& get_state() const { return state_; }
  [[nodiscard]] const replica::LogWriter& get_log_writer() const { return writer_; }
  [[nodiscard]] replica::OperatorTask& get_operator_task() { return operator_task_; }
  [[nodiscard]] const replica::LogFollower& get_log_follower() const { return follower_; }
  // These two are null if disabled.
  [[nodiscard]] const audit::AuditTrail* get_audit_trail() const { return audit_trail_.get(); }
  [[nodiscard]] const audit::IpfixExporter* get_ipfix_exporter() const { return ipfix_exporter_.get(); }
  [[nodiscard]] group::MemberStatus get_member_status();
  [[nodiscard]] NodeStatistics get_statistics() const;
  MonotonicNs take_longest_link_iteration_ns() { return link_.take_longest_iteration_ns(); }
  // The group clock. Meaningful on the primary.
  [[nodiscard]] GroupTimeMs get_group_time() const;

  // When the last committed batch that this node has seen was sealed, or 0.
  [[nodiscard]] std::int64_t get_last_wall_time_ms() const { return recorder_.get_last_wall_time_ms(); }

  // These two return once the operation has ended. They throw std::runtime_error with the reason if it
  // failed.
  void switch_over(std::optional<NodeIndex> target);
  void recover();

  // Calls function(state, policy), which may read rows and counts but takes no lock, and must be brief: a
  // snapshot load waits for it. Throws std::runtime_error if the node has no state.
  void read_state(const std::function<void(const nat::NatState&, const nat::Policy&)>& function) const;
  // On a replica: the policy of the last barrier in its log, which a cold one installs only with its next
  // snapshot. Null if that takes too long.
  [[nodiscard]] std::shared_ptr<const nat::Policy> wait_for_current_policy() const;

 private:
  std::shared_ptr<nat::Policy> prepare_memory();
  std::unique_ptr<audit::AuditTrail> create_audit_trail(const Clock& clock);
  recovery::StatePosition load_state();
  group::MemberOptions create_member_options(bool bootstrap);
  void run_operation(const std::function<std::optional<std::string>(group::Member&)>& request);

  const config::Config config_;
  const NodeIndex self_;
  const config::NodeConfig& node_config_;
  FileDescriptor directory_lock_;
  std::unique_ptr<peer::ClockExchange> network_;
  port::TrafficPort port_;
  nat::NatState state_;
  log::BatchLog log_;
  log::Sequencer sequencer_;
  const SystemClock clock_;
  datapath::EmitController emit_controller_{config_.replication};
  datapath::GroupClock group_clock_;
  const datapath::WorkerEnvironment environment_{
      config_,     state_, sequencer_,           *port_.queues,
      *network_,   clock_, generate_random_word, emit_controller_.get_permission(),
      group_clock_};
  std::unique_ptr<audit::AuditTrail> audit_trail_;  // Null if disabled.
  std::unique_ptr<audit::IpfixExporter> ipfix_exporter_ = audit::create_ipfix_exporter(config_.telemetry);
  std::unique_ptr<recovery::FileSystem> files_;
  replica::EventRecorder recorder_;
  std::shared_ptr<nat::Policy> initial_policy_;
  recovery::DiskStore disk_store_;
  datapath::WorkerPool workers_{environment_};
  std::vector<std::jthread> worker_threads_ = start_worker_threads(workers_, node_config_.worker_cpus);
  const recovery::StatePosition loaded_position_ = load_state();
  ThreadCpuClock replay_cpu_clock_;
  replica::LogFollower follower_;
  replica::LogWriter writer_;
  replica::OperatorTask operator_task_{state_, follower_.state, writer_, workers_};
  replica::WriterCuts cuts_{writer_, workers_};
  replica::SnapshotSource snapshot_source_{state_, follower_, cuts_};
  replica::DiskWriter disk_writer_;
  replica::SnapshotFetcher fetcher_;
  attach::PortController port_controller_{*port_.steering, *port_.fence, emit_controller_};
  std::jthread port_thread_ = start_task_thread(port_controller_, "port-control");
  replica::Host host_;
  audit::BackfillServer backfill_server_{audit_trail_.get()};
  replica::BulkServer bulk_server_;
  // Taken last, so that a start that is refused or interrupted leaves the stop a clean one.
  const std::vector<std::uint8_t> saved_clean_stop_ = disk_store_.take_clean_stop();
  LinkThread link_;
  std::jthread replay_thread_ = start_task_thread(follower_.replay, "follower", {},
                                                  [this] { replay_cpu_clock_.bind_calling_thread(); });
  std::jthread dispatch_thread_ = start_task_thread(follower_.dispatcher, "dispatch");
  std::jthread operator_thread_ = start_task_thread(operator_task_, "operator");
  std::jthread disk_log_thread_ = start_task_thread(disk_writer_.get_log(), "disk-log");
  std::jthread disk_thread_ = start_task_thread(disk_writer_, "disk", {}, lower_thread_priority);
  std::array<std::jthread, 4> transfer_threads_{start_task_thread(fetcher_, "fetch"),
                                                start_task_thread(bulk_server_, "bulk"),
                                                start_task_thread(bulk_server_.get_senders()[0], "bulk"),
                                                start_task_thread(bulk_server_.get_senders()[1], "bulk")};
};

}  // namespace ftnat::node
