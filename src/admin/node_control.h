// What the admin commands need from a running node.
#pragma once

#include "audit/audit_trail.h"
#include "audit/event_exporter.h"
#include "config/config.h"
#include "datapath/worker_pool.h"
#include "group/member.h"
#include "port/traffic_port.h"
#include "primary/operator_task.h"
#include "transfer/bulk_server.h"

namespace ftnat::admin {

struct NodeStatistics {
  datapath::PacketStatistics packets;
  std::uint64_t table_entry_count = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t replay_lag_bytes = 0;
  MonotonicNs recent_replay_lag_ns = 0;
  std::uint64_t replayed_record_count = 0;
  std::uint64_t divergence_count = 0;
  std::uint64_t row_check_count = 0;
  std::uint64_t differing_row_count = 0;
  std::uint64_t snapshot_fetch_count = 0;
  bool is_snapshot_running = false;
  std::optional<double> snapshot_age_s;  // Of the last snapshot written to disk.
  std::string disk_error;
  std::int64_t wall_clock_offset_ms = 0;
  const audit::AuditStatistics* audit = nullptr;                    // Null if the audit trail is disabled.
  const audit::ConnectionStatistics* connection_records = nullptr;  // Null unless a class is or was logged.
  const audit::ExportStatistics* ipfix = nullptr;                   // These two are null without a collector.
  const audit::ExportStatistics* syslog = nullptr;
  std::vector<std::string> pending_record_sources;  // See metrics::NodeStatus.
};

// Any thread may call its functions.
class NodeControl {
 public:
  virtual ~NodeControl() = default;

  [[nodiscard]] virtual const config::Config& get_config() const = 0;
  [[nodiscard]] virtual NodeIndex get_index() const = 0;
  [[nodiscard]] virtual const port::TrafficPort& get_port() const = 0;
  [[nodiscard]] virtual group::MemberStatus get_member_status() = 0;
  [[nodiscard]] virtual NodeStatistics get_statistics() const = 0;
  // The group clock. Meaningful on the primary, and on a node with a read lease.
  [[nodiscard]] virtual GroupTimeMs get_group_time() const = 0;
  // When the last committed batch that this node has seen was sealed, or 0.
  [[nodiscard]] virtual WallTimeMs get_last_wall_time_ms() const = 0;
  // The last batch that this node would load from its disk, or 0.
  [[nodiscard]] virtual BatchIndex get_synced_batch() = 0;
  // Returns once the link task has called `function`.
  virtual void run_on_link_task(const std::function<void(group::Member&)>& function) = 0;
  // Only for get_refusal(), set_peer_address() and open_bulk_channel().
  [[nodiscard]] virtual group::PeerNetwork& get_network() const = 0;
  // Replaces NatLayout::own_addresses.
  virtual void set_own_addresses(std::vector<Ipv4Address> addresses) = 0;
  virtual void set_foreign_addresses(nat::ForeignAddresses addresses) = 0;
  // `handler` gets the bulk channels that start with kAdminChannelTag. If it is empty, they are closed.
  virtual void set_admin_channel_handler(transfer::BulkServer::Handler handler) = 0;

  // Calls function(state, policy), which may read rows and counts but takes no lock, and must be brief: a
  // snapshot load waits for it. Throws std::runtime_error if the node has no state.
  virtual void read_state(
      const std::function<void(const nat::NatState&, const nat::Policy&)>& function) const = 0;
  // Returns once the rows have every change that was committed before the call. Throws NotPrimaryError if the
  // node has no read lease, or loses it first.
  virtual void wait_for_read_barrier() const = 0;
  // Returns once the traffic counters have every batch that the rows had at the call. Throws
  // std::runtime_error after a timeout.
  virtual void wait_for_counts() const = 0;
  // Neither the rows nor the counters have a later one.
  [[nodiscard]] virtual BatchIndex get_applied_batch() const = 0;
  // Like read_state(), but needs a read lease in every role. `function` returns the newest batch that
  // it has seen, and is repeated if that does not commit. Returns the rows' slot version. Throws
  // NotPrimaryError if they do not follow the log, and std::runtime_error if nothing commits.
  virtual replica::SlotVersion read_committed_state(
      const std::function<BatchIndex(const nat::NatState&, const nat::Policy&)>& function) const = 0;
  // That of the rows, committed or not, or null. It waits for nothing.
  [[nodiscard]] virtual std::shared_ptr<const nat::Policy> share_policy() const = 0;
  // The last committed policy batch in this node's log, or 0. A cold replica's rows may not have it yet.
  [[nodiscard]] virtual BatchIndex get_last_policy_batch() const = 0;
  // On a replica: the policy of the last barrier in its log, which a cold one installs only with its next
  // snapshot. Null if that takes too long.
  [[nodiscard]] virtual std::shared_ptr<const nat::Policy> wait_for_current_policy() const = 0;

  // These two return once the operation has ended, and throw std::runtime_error if it failed.
  virtual void switch_over(std::optional<NodeIndex> target) = 0;
  // See group::Member::request_recover(). Returns the status just before the recovery, with its outcome in
  // `operation`. Throws NotPrimaryError if this node must first start again, to load its disk.
  virtual group::MemberStatus recover(std::optional<NodeIndex> source) = 0;

  [[nodiscard]] virtual const audit::ConnectionStore& get_connection_store() const = 0;
  // See audit::ConnectionBackfill::request_copy().
  virtual void request_record_copy(NodeIndex peer) = 0;
  [[nodiscard]] virtual datapath::Diagnostics& get_diagnostics() = 0;
  [[nodiscard]] virtual primary::OperatorTask& get_operator_task() = 0;

  // See primary/upgrade.h. One thread at a time may save.
  virtual void save_minimum_level(nat::FormatLevel level) = 0;
  [[nodiscard]] virtual nat::FormatLevel get_minimum_level() const = 0;
};

// That of the node's rows, committed or not. Null if it has no state.
inline std::shared_ptr<const nat::Policy> find_policy(const NodeControl& node) try {
  std::shared_ptr<const nat::Policy> policy;
  node.read_state(
      [&](const nat::NatState& state, const nat::Policy& /*policy*/) { policy = state.share_policy(); });
  return policy;
} catch (const std::runtime_error&) {
  return nullptr;
}

// Throws as NodeControl::read_committed_state() does.
inline std::shared_ptr<const nat::Policy> read_committed_policy(const NodeControl& node) {
  node.wait_for_read_barrier();
  std::shared_ptr<const nat::Policy> policy;
  node.read_committed_state([&](const nat::NatState& state, const nat::Policy& /*policy*/) {
    policy = state.share_policy();
    return policy->get_batch();
  });
  return policy;
}

}  // namespace ftnat::admin
