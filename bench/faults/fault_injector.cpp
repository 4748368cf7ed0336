#include "bench/faults/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/errors.h"
#include "bench/faults/fault_plan.h"
#include "bench/faults/impaired_disk.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPollInterval(1);
constexpr MonotonicNs kProtectionTimeoutNs = 60 * kSecondNs;
constexpr MonotonicNs kMinFinalIntervalNs = kSecondNs;  // Shows that service has resumed.
constexpr std::uint32_t kSwitchoverTimeoutMs = 30'000;

fs::path get_stale_directory(const config::NodeConfig& node) {
  return node.data_directory.string() + ".stale";
}

// The node may be running, so a file can vanish, or be copied half written, as in a backup.
void copy_regular_files(const fs::path& source, const fs::path& destination) {
  fs::create_directories(destination);
  std::error_code ignored_error;
  for (const auto& entry : fs::directory_iterator(source, ignored_error)) {
    const fs::path copy = destination / entry.path().filename();
    if (entry.is_directory(ignored_error)) copy_regular_files(entry, copy);
    if (entry.is_regular_file(ignored_error)) fs::copy_file(entry, copy, ignored_error);
  }
}

bool is_finished(const std::future<void>& task) {
  return task.valid() && task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

void prepare_group(const std::vector<Fault>& faults, LocalGroup& group) {
  for (const Fault& fault : faults) {
    if (fault.target == FaultTarget::kGateway &&
        group.get_config().datapath.port != config::PortKind::kTunnel) {
      throw InputError("the workload's fault on the gateway needs --port tunnel");
    }
    const bool needs_replica = fault.target == FaultTarget::kReplica ||
                               fault.during == FaultPhase::kCatchUp || fault.during == FaultPhase::kTakeover;
    if (needs_replica && group.get_node_count() == 1) {
      throw InputError(
          fmt::format("the workload's fault \"{}\" needs a replica, but replication.enabled is false",
                      get_name(fault.action)));
    }
    if (fault.action != FaultAction::kSlowDisk && fault.during != FaultPhase::kSnapshot) continue;
    for (NodeIndex node = 0; node < group.get_node_count(); ++node) {
      group.get_control(node).intercepts_disk = true;
    }
  }
}

FaultInjector::FaultInjector(const Workload& workload, LocalGroup& group, FaultCallback report_fault)
    : workload_(workload),
      group_(group),
      report_fault_(std::move(report_fault)),
      has_sequence_(!list_sequential_faults(workload).empty()) {
  if (std::ranges::count(list_all_faults(workload), FaultDisk::kStale, &Fault::disk) == 0) return;
  for (const config::NodeConfig& node : group.get_config().nodes) {
    copy_regular_files(node.data_directory, get_stale_directory(node));
  }
}

void FaultInjector::start(MonotonicNs period_start) {
  std::mt19937_64 seeds(workload_.seed);
  for (const Fault& fault : workload_.faults) {
    launch(scheduled_tasks_.emplace_back(), [this, &fault, period_start, seed = seeds()] {
      std::mt19937_64 random(seed);
      sleep_until(period_start + convert_s_to_ns(fault.at_s));
      run_fault(fault, random);
    });
  }
  if (!has_sequence_) return;
  launch(sequence_task_, [this, seed = workload_.random_faults.seed.value_or(seeds())] {
    std::mt19937_64 random(seed);
    const MonotonicNs interval_ns = convert_s_to_ns(workload_.fault_interval_s);
    for (const Fault& fault : list_sequential_faults(workload_)) {
      sleep_until(get_monotonic_ns() + interval_ns);
      wait_until_protected("before the next fault");
      run_fault(fault, random);
    }
    sleep_until(get_monotonic_ns() + std::max(interval_ns, kMinFinalIntervalNs));
  });
}

bool FaultInjector::has_pending_sequence() {
  for (std::future<void>& task : scheduled_tasks_) {
    if (is_finished(task)) task.get();
  }
  if (is_finished(sequence_task_)) sequence_task_.get();
  return sequence_task_.valid();
}

std::vector<FaultRecord> FaultInjector::finish() {
  is_cancelled_ = true;
  scheduled_tasks_.push_back(std::move(sequence_task_));
  for (std::future<void>& task : scheduled_tasks_) {
    if (task.valid()) task.get();
  }
  return records_;
}

void FaultInjector::launch(std::future<void>& task, std::function<void()> function) {
  task = std::async(std::launch::async, [function = std::move(function)] {
    try {
      function();
    } catch (const Cancelled&) {
      return;
    }
  });
}

void FaultInjector::wait_until(const std::function<bool()>& condition) const {
  while (!is_cancelled_) {
    if (condition()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
  throw Cancelled();
}

void FaultInjector::sleep_until(MonotonicNs time) const {
  wait_until([time] { return get_monotonic_ns() >= time; });
}

void FaultInjector::wait_until_protected(const std::string& context) const {
  const MonotonicNs start = get_monotonic_ns();
  wait_until([&] {
    if (!context.empty() && get_monotonic_ns() > start + kProtectionTimeoutNs) {
      throw std::runtime_error(fmt::format("the group was not protected within {} s {}{}",
                                           kProtectionTimeoutNs / kSecondNs, context,
                                           group_.get_monitor().describe_nodes()));
    }
    return group_.get_monitor().is_protected(start);
  });
}

void FaultInjector::run_fault(const Fault& fault, std::mt19937_64& random) {
  Nodes nodes = fault.target == FaultTarget::kGateway ? Nodes() : choose_nodes(fault.target, random);
  const Nodes log_nodes =
      fault.during == FaultPhase::kBlockedLog ? choose_nodes(FaultTarget::kAll, random) : Nodes();
  set_log_blocked(log_nodes, true);
  const std::size_t index = inject(fault, nodes, random);
  if (fault.action != FaultAction::kSwitchover) {
    if (!fault.duration_s) return;
    sleep_until(get_monotonic_ns() + convert_s_to_ns(*fault.duration_s));
    heal(fault, nodes, random);
    set_log_blocked(log_nodes, false);
  }
  update_record(index, [](FaultRecord& record) { record.healed_at = get_monotonic_ns(); });
  // A scheduled fault may overlap one that never heals, so only the period's end limits its wait.
  wait_until_protected(has_sequence_ ? "after " + get_name(fault.action) : "");
  update_record(index, [](FaultRecord& record) { record.protected_at = get_monotonic_ns(); });
}

FaultInjector::Nodes FaultInjector::choose_nodes(FaultTarget target, std::mt19937_64& random) const {
  Nodes nodes;
  wait_until([&] {
    const std::optional<NodeIndex> primary = group_.get_monitor().find_primary();
    Nodes other_nodes;  // Running, but neither the primary nor a replica yet.
    for (NodeIndex node = 0; node < group_.get_node_count(); ++node) {
      const auto status = group_.get_monitor().get_status(node);
      if (target == FaultTarget::kAll || (target == FaultTarget::kPrimary && node == primary)) {
        nodes.push_back(node);
      } else if (target == FaultTarget::kReplica && status && node != primary) {
        (status->role == group::Role::kReplica ? nodes : other_nodes).push_back(node);
      }
    }
    if (nodes.empty()) nodes = other_nodes;
    return !nodes.empty();
  });
  return target == FaultTarget::kAll ? nodes : Nodes{nodes[random() % nodes.size()]};
}

std::size_t FaultInjector::record_start(const Fault& fault, const Nodes& nodes, MonotonicNs time) {
  std::vector<std::string> names;
  for (const NodeIndex node : nodes) names.push_back(group_.get_config().nodes[node].name);
  const std::scoped_lock lock(mutex_);
  const bool is_only_fault = std::ranges::all_of(
      records_, [](const FaultRecord& record) { return record.protected_at.has_value(); });
  records_.push_back({.fault = fault,
                      .node = fmt::to_string(fmt::join(names, ",")),
                      .started_at = time,
                      .can_cause_takeover = fault.target != FaultTarget::kReplica ||
                                            fault.action == FaultAction::kSwitchover || !is_only_fault});
  report_fault_(records_.back());
  return records_.size() - 1;
}

void FaultInjector::update_record(std::size_t index, const std::function<void(FaultRecord&)>& update) {
  const std::scoped_lock lock(mutex_);
  update(records_[index]);
}

std::size_t FaultInjector::inject(const Fault& fault, Nodes& nodes, std::mt19937_64& random) {
  if (fault.target == FaultTarget::kGateway) {
    const std::size_t index = record_start(fault, nodes, get_monotonic_ns());
    group_.get_gateway().kill_process();
    return index;
  }
  const NodeIndex first_node = nodes.front();
  if (fault.during == FaultPhase::kTransmit || fault.during == FaultPhase::kSnapshot) {
    const bool is_transmit = fault.during == FaultPhase::kTransmit;
    wait_for_stop(nodes, is_transmit ? StopPoint::kBeforeTransmit : StopPoint::kSnapshot, [] {});
    return record_start(fault, nodes, group_.get_control(first_node).stopped_at_ns);
  }
  const MonotonicNs start = get_monotonic_ns();
  const bool is_immediate = fault.during != FaultPhase::kTakeover;
  for (const NodeIndex node : nodes) {
    if (fault.action == FaultAction::kPause && is_immediate) group_.suspend_node(node);
    set_impairment(fault, node, true, random);
  }
  const std::size_t index = fault.action == FaultAction::kKill && is_immediate
                                ? crash_nodes(fault, nodes)
                                : record_start(fault, nodes, start);
  if (fault.action == FaultAction::kStop) group_.stop_nodes(nodes);
  if (fault.action == FaultAction::kSwitchover) request_switchover(fault, first_node, index);
  if (fault.during == FaultPhase::kCatchUp) {
    group_.kill_node(first_node);
    wait_for_stop(nodes, StopPoint::kCatchUp, [&] { replace_process(first_node, fault.disk, random); });
  } else if (fault.during == FaultPhase::kTakeover) {
    // The primary is only paused, so that a majority keeps its memory when the successor fails.
    const Nodes replicas = {(first_node + 1) % kGroupSize, (first_node + 2) % kGroupSize};
    nodes = {wait_for_stop(replicas, StopPoint::kAfterFence, [&] { group_.suspend_node(first_node); })};
    group_.resume_node(first_node);
  }
  return index;
}

std::size_t FaultInjector::crash_nodes(const Fault& fault, const Nodes& nodes) {
  const MonotonicNs start = get_monotonic_ns();
  std::array<bool, kGroupSize> was_cut{};
  for (const NodeIndex node : nodes) was_cut[node] = group_.get_control(node).is_send_cut.exchange(true);
  const std::size_t index = record_start(fault, nodes, start);
  std::this_thread::sleep_for(
      std::chrono::nanoseconds((start + kCrashWindowNs - get_monotonic_ns()).get_value()));
  for (const NodeIndex node : nodes) group_.suspend_node(node);
  for (const NodeIndex node : nodes) {
    group_.wait_until_suspended(node);
    if (!was_cut[node]) group_.get_control(node).is_send_cut = false;
  }
  return index;
}

NodeIndex FaultInjector::wait_for_stop(const Nodes& nodes, StopPoint point,
                                       const std::function<void()>& trigger) {
  // Also disarms if the period ends first.
  const std::shared_ptr<void> disarm_guard(nullptr, [&](void*) {
    for (const NodeIndex node : nodes) group_.get_control(node).stop_point = StopPoint::kNone;
  });
  for (const NodeIndex node : nodes) {
    group_.get_control(node).stopped_at_ns = 0;
    group_.get_control(node).stop_point = point;
  }
  trigger();
  const MonotonicNs deadline = get_monotonic_ns() + kProtectionTimeoutNs;
  auto stopped_node = nodes.end();
  wait_until([&] {
    if (get_monotonic_ns() > deadline)
      throw std::runtime_error("no node reached the point that `during` names" +
                               group_.get_monitor().describe_nodes());
    stopped_node = std::ranges::find_if(
        nodes, [&](NodeIndex node) { return group_.get_control(node).stopped_at_ns != 0; });
    return stopped_node != nodes.end();
  });
  group_.wait_until_suspended(*stopped_node);
  return *stopped_node;
}

void FaultInjector::set_log_blocked(const Nodes& nodes, bool is_blocked) {
  constexpr MonotonicNs kTimeoutNs = 200 * kMillisecondNs;
  const MonotonicNs deadline = get_monotonic_ns() + kTimeoutNs;
  for (const NodeIndex node : nodes) group_.get_control(node).is_log_blocked = is_blocked;
  for (const NodeIndex node : nodes) {
    while (group_.get_control(node).has_blocked_log != is_blocked && get_monotonic_ns() < deadline)
      std::this_thread::sleep_for(kPollInterval);
  }
}

void FaultInjector::request_switchover(const Fault& fault, NodeIndex node, std::size_t record_index) {
  const std::vector<config::NodeConfig>& nodes = group_.get_config().nodes;
  nlohmann::json request = {{"command", "switchover"}};
  if (fault.target == FaultTarget::kReplica) request["target"] = nodes[node].name;
  try {
    const NodeIndex primary = group_.get_monitor().find_primary().value_or(node);
    admin::send_admin_request(nodes[primary].admin_socket, request, kSwitchoverTimeoutMs);
  } catch (const std::runtime_error& error) {
    update_record(record_index, [&](FaultRecord& record) { record.error = error.what(); });
  }
}

void FaultInjector::set_impairment(const Fault& fault, NodeIndex node, bool is_active,
                                   std::mt19937_64& random) {
  using enum FaultAction;
  FaultControl& control = group_.get_control(node);
  const FaultAction action = fault.action;
  const MonotonicNs delay_ns = is_active ? convert_s_to_ns(fault.delay_ms / 1000) : 0;
  if (action == kPartition || action == kPartitionOneWay) control.is_send_cut = is_active;
  if (action == kPartition || action == kPartitionInbound) control.is_receive_cut = is_active;
  if (action == kSlowLink) control.link_delay_ns = delay_ns;
  if (action == kLossyLink) control.loss_percent = is_active ? fault.loss_percent : 0;
  if (action == kSmallMtu) control.mtu_bytes = is_active ? fault.mtu_bytes : 0;
  if (action == kThrottledLink) control.link_bits_per_second = is_active ? fault.rate_mbit_s * 1e6 : 0;
  if (action == kLossyLink || action == kSmallMtu || action == kThrottledLink) ++control.link_fault_count;
  if (action == kBlockedLog) set_log_blocked({node}, is_active);
  if (action == kSlowWorkers) control.frame_delay_ns = delay_ns;
  if (action == kSlowDisk) control.disk_delay_ns = delay_ns;
  if (action == kClockJump)
    control.wall_clock_offset_ms = is_active ? std::llround(fault.offset_s * 1000) : 0;
  if (const pid_t pid = group_.get_pid(node); action == kFullDisk && pid != 0) set_disk_full(pid, is_active);
  if (action == kStallWorker) {
    const std::uint64_t worker_index = random() % group_.get_config().datapath.worker_count;
    control.stalled_worker_mask = is_active ? std::uint64_t{1} << worker_index : 0;
  }
}

void FaultInjector::heal(const Fault& fault, const Nodes& nodes, std::mt19937_64& random) {
  if (fault.target == FaultTarget::kGateway) return group_.get_gateway().start_process();
  if (fault.action == FaultAction::kKill || fault.action == FaultAction::kStop) {
    for (const NodeIndex node : nodes) group_.kill_node(node);
    for (const NodeIndex node : nodes) replace_process(node, fault.disk, random);
    return;
  }
  for (const NodeIndex node : nodes) {
    if (fault.action == FaultAction::kPause) group_.resume_node(node);
    set_impairment(fault, node, false, random);
  }
}

void FaultInjector::replace_process(NodeIndex node, FaultDisk disk, std::mt19937_64& random) {
  const config::NodeConfig& config = group_.get_config().nodes[node];
  if (disk == FaultDisk::kEmpty || disk == FaultDisk::kStale) fs::remove_all(config.data_directory);
  if (disk == FaultDisk::kStale) copy_regular_files(get_stale_directory(config), config.data_directory);
  if (disk == FaultDisk::kCorrupt) corrupt_files(config.data_directory, random);
  group_.start_node(node);
}

}  // namespace ftnat::bench
