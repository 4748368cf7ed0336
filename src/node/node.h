// One running node of a group: its NodeComponents, with threads, sockets, files and the system clock.
#pragma once

#include "admin/node_control.h"
#include "audit/audit_trail.h"
#include "audit/backfill_server.h"
#include "audit/connection_backfill.h"
#include "audit/event_exporter.h"
#include "config/host_check.h"
#include "group/loading_announcer.h"
#include "node/directory_lock.h"
#include "node/node_threads.h"
#include "node/run_node.h"
#include "node/run_record_file.h"
#include "recovery/memory_overlay.h"

namespace ftnat::node {

// Any thread may call its functions.
class Node final : public admin::NodeControl {
 public:
  // Commits all memory and loads the state from disk.
  Node(const config::Config& config, NodeIndex self, const NodeOptions& options);
  // Starts the threads. It precedes every other call except stop().
  void join_group(bool bootstrap);
  // Hands over if this node is the primary, leaves the group and saves the state for a clean restart.
  void stop();

  // Only for what any thread may call. read_state() gives the rows.
  [[nodiscard]] const nat::NatState& get_state() const { return components_.state; }
  [[nodiscard]] const port::TrafficPort& get_port() const override { return port_; }
  void check_group_requirements(group::Role role);
  // One thread calls it repeatedly, with the member's current role.
  void start_backfill_if_due(group::Role role);
  MonotonicNs take_longest_link_iteration_ns() { return components_.link_task->take_longest_iteration_ns(); }

  [[nodiscard]] const config::Config& get_config() const override { return components_.config; }
  [[nodiscard]] NodeIndex get_index() const override { return components_.self; }
  [[nodiscard]] group::MemberStatus get_member_status() override;
  [[nodiscard]] admin::NodeStatistics get_statistics() const override;
  [[nodiscard]] GroupTimeMs get_group_time() const override;
  [[nodiscard]] WallTimeMs get_last_wall_time_ms() const override {
    return components_.recorder.get_last_wall_time_ms();
  }
  [[nodiscard]] BatchIndex get_synced_batch() override;
  [[nodiscard]] bool is_disk_hanging() const { return files_->is_hanging(); }
  void run_on_link_task(const std::function<void(group::Member&)>& function) override;
  [[nodiscard]] group::PeerNetwork& get_network() const override { return *network_; }
  void set_own_addresses(std::vector<Ipv4Address> addresses) override {
    components_.state.own_addresses.set_addresses(std::move(addresses));
  }
  void set_foreign_addresses(nat::ForeignAddresses addresses) override {
    components_.state.foreign_addresses.set_addresses(std::move(addresses));
  }
  void set_admin_channel_handler(transfer::BulkServer::Handler handler) override;
  void read_state(
      const std::function<void(const nat::NatState&, const nat::Policy&)>& function) const override;
  [[nodiscard]] std::shared_ptr<const nat::Policy> wait_for_current_policy() const override;
  [[nodiscard]] std::shared_ptr<const nat::Policy> share_policy() const override {
    return components_.state.share_policy();
  }
  [[nodiscard]] BatchIndex get_last_policy_batch() const override {
    return components_.recorder.get_last_policy_batch();
  }
  void switch_over(std::optional<NodeIndex> target) override;
  group::MemberStatus recover(std::optional<NodeIndex> source) override;
  [[nodiscard]] const audit::ConnectionStore& get_connection_store() const override {
    return *connection_store_;
  }
  void request_record_copy(NodeIndex peer) override { connection_backfill_->request_copy(peer); }
  [[nodiscard]] datapath::Diagnostics& get_diagnostics() override {
    return components_.workers.get_diagnostics();
  }
  [[nodiscard]] primary::OperatorTask& get_operator_task() override { return components_.operator_task; }
  void save_minimum_level(nat::FormatLevel level) override { components_.save_minimum_level(level); }
  [[nodiscard]] nat::FormatLevel get_minimum_level() const override {
    return components_.get_minimum_level();
  }
  void wait_for_read_barrier() const override;
  void wait_for_counts() const override;
  [[nodiscard]] BatchIndex get_applied_batch() const override {
    return components_.follower.state.get_applied_batch();
  }
  replica::SlotVersion read_committed_state(
      const std::function<BatchIndex(const nat::NatState&, const nat::Policy&)>& function) const override;

 private:
  NodeEnvironment prepare_environment(const config::Config& config, NodeIndex self,
                                      const NodeOptions& options);
  void dispatch_bulk_request(std::unique_ptr<group::BulkChannel> channel, Bytes request);
  group::MemberStatus wait_for_loading_peers(std::optional<NodeIndex> source, MonotonicNs deadline_ns);
  group::OperationStatus run_operation(
      const std::function<std::optional<std::string>(group::Member&)>& request);

  const bool is_fleet_member_;
  const config::NodeLimits limits_;  // At the start.
  const DirectoryLock directory_lock_;
  const RunRecordFile run_record_file_;
  const std::unique_ptr<peer::ClockExchange> network_;
  group::LoadingAnnouncer loading_announcer_;
  std::jthread loading_thread_;  // Runs loading_announcer_ until join_group().
  const std::unique_ptr<recovery::MemoryOverlay> files_;
  const port::TrafficPort port_;
  const std::unique_ptr<audit::ConnectionStore> connection_store_;
  const std::unique_ptr<audit::ConnectionBackfill> connection_backfill_;
  const std::unique_ptr<audit::EventExporter> event_exporter_;  // The trail calls it.
  const std::unique_ptr<audit::AuditTrail> audit_trail_;
  audit::BackfillServer backfill_server_{audit_trail_.get(), event_exporter_.get(), connection_store_.get()};
  std::mutex admin_channel_mutex_;
  transfer::BulkServer::Handler admin_channel_handler_ GUARDED_BY(admin_channel_mutex_);
  ThreadCpuClock replay_cpu_clock_;
  ThreadCpuClock operator_cpu_clock_;
  NodeComponents components_;
  std::optional<NodeThreads> threads_;
};

}  // namespace ftnat::node
