// One running node of a group: its NodeComponents, with threads, sockets, files and the system clock.
#pragma once

#include "audit/audit_trail.h"
#include "audit/backfill_server.h"
#include "audit/ipfix_exporter.h"
#include "base/file_descriptor.h"
#include "node/node_threads.h"
#include "node/run_node.h"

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

  [[nodiscard]] const config::Config& get_config() const { return components_.config; }
  [[nodiscard]] NodeIndex get_index() const { return components_.self; }
  [[nodiscard]] peer::ClockExchange& get_network() const { return *network_; }
  // Only for what any thread may call. read_state() gives the rows.
  [[nodiscard]] const nat::NatState& get_state() const { return components_.state; }
  [[nodiscard]] const replica::LogWriter& get_log_writer() const { return components_.writer; }
  [[nodiscard]] replica::OperatorTask& get_operator_task() { return components_.operator_task; }
  [[nodiscard]] const replica::LogFollower& get_log_follower() const { return components_.follower; }
  // These two are null if disabled.
  [[nodiscard]] const audit::AuditTrail* get_audit_trail() const { return audit_trail_.get(); }
  [[nodiscard]] const audit::IpfixExporter* get_ipfix_exporter() const { return ipfix_exporter_.get(); }
  [[nodiscard]] group::MemberStatus get_member_status();
  [[nodiscard]] NodeStatistics get_statistics() const;
  MonotonicNs take_longest_link_iteration_ns() { return components_.link_task->take_longest_iteration_ns(); }
  // The group clock. Meaningful on the primary.
  [[nodiscard]] GroupTimeMs get_group_time() const;

  // When the last committed batch that this node has seen was sealed, or 0.
  [[nodiscard]] std::int64_t get_last_wall_time_ms() const {
    return components_.recorder.get_last_wall_time_ms();
  }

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
  NodeEnvironment prepare_environment(const config::Config& config, NodeIndex self);
  void run_operation(const std::function<std::optional<std::string>(group::Member&)>& request);

  const FileDescriptor directory_lock_;
  const std::unique_ptr<peer::ClockExchange> network_;
  const port::TrafficPort port_;
  const std::unique_ptr<audit::AuditTrail> audit_trail_;
  const std::unique_ptr<audit::IpfixExporter> ipfix_exporter_;
  audit::BackfillServer backfill_server_{audit_trail_.get()};
  const std::unique_ptr<recovery::FileSystem> files_;
  ThreadCpuClock replay_cpu_clock_;
  NodeComponents components_;
  std::optional<NodeThreads> threads_;
};

}  // namespace ftnat::node
