#include "bench/group/group_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"

namespace ftnat::bench {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
// A node that stops answering may go on refusing for this long, unobserved.
constexpr MonotonicNs kMaxUnobservedNs = kSecondNs;
// The drop reasons of a quota or the pool.
constexpr std::array kRefusalReasons = {"port_quota", "connection_quota", "connection_rate",
                                        "address_exhausted", "pool_exhausted"};

}  // namespace

GroupMonitor::GroupMonitor(NodeIndex node_count, const StatusSource& source) : nodes_(node_count) {
  for (NodeIndex index = 0; index < node_count; ++index) {
    threads_.emplace_back([this, index, source](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const MonotonicNs requested_at = get_monotonic_ns();
        if (const auto status = source(index)) {
          const std::scoped_lock lock(mutex_);
          record_status(nodes_[index], *status, requested_at);
        } else {
          invalidate_status(index);
        }
        std::this_thread::sleep_for(kPollInterval);
      }
    });
  }
}

void GroupMonitor::record_status(Node& node, const ProcessStatus& status, MonotonicNs requested_at) {
  const bool is_same_process = node.status && node.status->pid == status.pid;
  const ProcessStatus previous = is_same_process ? *node.status : ProcessStatus();
  const auto get_increase = [&](auto counter) {
    return std::max(status.*counter, previous.*counter) - previous.*counter;
  };
  epoch_start_times_.insert(epoch_start_times_.end(), get_increase(&ProcessStatus::takeover_count),
                            get_monotonic_ns());
  if (is_same_process && node.is_valid()) {
    const double interval_s = convert_to_s(requested_at - node.requested_at);
    Rate& cpu_s = status.is_primary() ? primary_cpu_s_ : replica_cpu_s_;
    cpu_s = {cpu_s.amount + get_increase(&ProcessStatus::cpu_time_s), cpu_s.duration_s + interval_s};
    node.log_bytes = {node.log_bytes.amount + get_increase(&ProcessStatus::log_bytes),
                      node.log_bytes.duration_s + interval_s};
    const bool has_run_snapshot = previous.is_snapshot_running || status.is_snapshot_running;
    usage_.burst_durations[has_run_snapshot].merge_increase(previous.burst_durations, status.burst_durations);
  }
  total_cpu_s_ += get_increase(&ProcessStatus::cpu_time_s);
  usage_.served_requests += get_increase(&ProcessStatus::served_requests);
  record_drops(previous, status, node.requested_at);
  const std::uint64_t fetch_count = get_increase(&ProcessStatus::snapshot_fetches);
  usage_.snapshot_fetches += fetch_count;
  history_.snapshot_fetch_times.insert(history_.snapshot_fetch_times.end(), fetch_count, get_monotonic_ns());
  usage_.created_connections += get_increase(&ProcessStatus::created_connections);
  usage_.disk_waits += get_increase(&ProcessStatus::disk_waits);
  history_.divergence_count += get_increase(&ProcessStatus::state_divergences);
  usage_.table_entries = std::max(usage_.table_entries, status.table_entries);
  usage_.resident_bytes = std::max(usage_.resident_bytes, status.resident_bytes);
  node.status = status;
  node.requested_at = requested_at;
  record_replay_lag();
}

void GroupMonitor::record_replay_lag() {
  std::optional<double> lag_ms;
  for (const Node& node : nodes_) {
    // A node that replays nothing, as a primary or a replica without a state, reports 0.
    const double node_lag_ms = node.is_valid() ? node.status.value().recent_replay_lag_ms : 0;
    if (node_lag_ms > 0) lag_ms = std::min(lag_ms.value_or(node_lag_ms), node_lag_ms);
  }
  usage_.max_replay_lag_ms = std::max(usage_.max_replay_lag_ms, lag_ms.value_or(0));
}

void GroupMonitor::record_drops(const ProcessStatus& previous, const ProcessStatus& status,
                                MonotonicNs since) {
  std::uint64_t refusal_count = 0;
  for (const auto& [reason, count] : status.drops) {
    const std::uint64_t previous_count = previous.drops.contains(reason) ? previous.drops.at(reason) : 0;
    if (count <= previous_count) continue;
    const std::uint64_t increase = count - previous_count;
    usage_.drops[reason] += increase;
    if (std::ranges::count(kRefusalReasons, reason) != 0) refusal_count += increase;
  }
  if (refusal_count > 0) history_.refusals.push_back({since, get_monotonic_ns(), refusal_count});
}

std::optional<ProcessStatus> GroupMonitor::get_status(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return nodes_[node].is_valid() ? nodes_[node].status : std::nullopt;
}

void GroupMonitor::invalidate_status(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  const MonotonicNs requested_at = nodes_[node].requested_at;
  if (nodes_[node].is_valid()) history_.refusals.push_back({requested_at, requested_at + kMaxUnobservedNs});
  nodes_[node].invalidated_at = get_monotonic_ns();
}

bool GroupMonitor::is_protected(MonotonicNs since) const {
  const std::scoped_lock lock(mutex_);
  const auto is_serving_primary = [](const Node& node) {
    return node.status && node.status->is_primary() && node.status->is_serving;
  };
  if (std::ranges::none_of(nodes_, is_serving_primary)) return false;
  return std::ranges::all_of(nodes_, [&](const Node& node) {
    // A node that runs alone never reports protection.
    return node.is_valid() && node.requested_at > since &&
           (nodes_.size() == 1 || node.status.value().is_protected);
  });
}

std::string GroupMonitor::describe_nodes() const {
  std::string text;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    const auto status = get_status(index);
    text += status ? fmt::format("\n  node {}: {} {}", status->node, group::get_role_name(status->role),
                                 status->reason)
                   : fmt::format("\n  node {} of {}: no answer", index + 1, nodes_.size());
  }
  return text;
}

std::vector<MonotonicNs> GroupMonitor::get_takeover_times() const {
  const std::scoped_lock lock(mutex_);
  if (epoch_start_times_.empty()) return {};
  return {epoch_start_times_.begin() + 1, epoch_start_times_.end()};
}

GroupHistory GroupMonitor::get_history() const {
  const MonotonicNs start = get_monotonic_ns();
  const auto is_current = [start](const Node& node) { return !node.is_valid() || node.requested_at > start; };
  for (;; std::this_thread::sleep_for(kPollInterval / 10)) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::all_of(nodes_, is_current)) return history_;
  }
}

void GroupMonitor::reset_usage() {
  const std::scoped_lock lock(mutex_);
  primary_cpu_s_ = replica_cpu_s_ = {};
  usage_ = {};
  total_cpu_s_ = 0;
  usage_start_ns_ = get_monotonic_ns();
  for (Node& node : nodes_) node.log_bytes = {};
}

GroupUsage GroupMonitor::get_usage() const {
  const std::scoped_lock lock(mutex_);
  GroupUsage usage = usage_;
  usage.total_cores = total_cpu_s_ / convert_to_s(get_monotonic_ns() - usage_start_ns_);
  usage.primary_cores = primary_cpu_s_.get_per_second();
  usage.replica_cores = replica_cpu_s_.get_per_second();
  for (const Node& node : nodes_) {
    usage.log_bytes_per_second = std::max(usage.log_bytes_per_second, node.log_bytes.get_per_second());
  }
  return usage;
}

}  // namespace ftnat::bench
