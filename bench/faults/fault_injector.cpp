#include "bench/faults/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/errors.h"
#include "bench/faults/fault_plan.h"
#include "bench/faults/impairments.h"
#include "bench/group/group_config.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

constexpr MonotonicNs kProtectionTimeoutNs = 60 * kSecondNs;
constexpr MonotonicNs kMinFinalIntervalNs = kSecondNs;  // Shows that service has resumed.
constexpr std::uint32_t kSwitchoverTimeoutMs = 30'000;
constexpr MonotonicNs kForcedElectionTimeoutNs = 5 * kSecondNs;
constexpr MonotonicNs kElectionPollIntervalNs = 50 * kMicrosecondNs;
// After a pause that outlasts its lease, a node hears no peer for this long, and so may emit nothing.
constexpr MonotonicNs kLeaseProbeNs = 30 * kMillisecondNs;

bool is_pause_beyond_lease(const Fault& fault) {
  constexpr MonotonicNs kFenceResolutionNs = 10 * kMillisecondNs;
  return fault.action == FaultAction::kPause &&
         fault.duration_s.value_or(INFINITY) >
             convert_to_s(ForwardingLimits().read_lease_ns + kFenceResolutionNs);
}

bool is_finished(const std::future<void>& task) {
  return task.valid() && task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

void prepare_group(const std::vector<Fault>& faults, LocalGroup& group) {
  for (const Fault& fault : faults) {
    RollingChange::check_fault(fault, group.get_config());
    if (fault.target == FaultTarget::kGateway &&
        group.get_config().datapath.port != config::PortKind::kTunnel) {
      throw InputError("the workload's fault on the gateway needs --port tunnel");
    }
    const bool needs_replica = fault.target == FaultTarget::kReplica || fault.target == FaultTarget::kOther ||
                               fault.action == FaultAction::kForceElection || fault.cuts_one_peer ||
                               fault.during == FaultPhase::kCatchUp || fault.during == FaultPhase::kTakeover;
    if (needs_replica && group.get_node_count() == 1) {
      throw InputError(
          fmt::format("the workload's fault \"{}\" needs a replica, but replication.enabled is false",
                      get_name(fault.action)));
    }
    if (fault.during == FaultPhase::kTransmit && fault.target != FaultTarget::kPrimary &&
        count_forwarding_nodes(group.get_config()) == 1) {
      throw InputError(R"(a fault on a replica with during = "transmit" needs datapath.steering = "spread")");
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
  for (const config::NodeConfig& node : group.get_config().nodes) save_stale_disk(node);
}

void FaultInjector::start(MonotonicNs period_start) {
  std::mt19937_64 seeds(workload_.seed);
  for (const Fault& fault : workload_.faults) {
    launch(scheduled_tasks_.emplace_back(), [this, &fault, period_start, seed = seeds()] {
      std::mt19937_64 random(seed);
      sleep_until(period_start + convert_s_to_ns(fault.at_s));
      record_protection({run_fault(fault, random)});
    });
  }
  if (!has_sequence_) return;
  launch(sequence_task_, [this, seed = workload_.random_faults.seed.value_or(seeds())] {
    std::mt19937_64 random(seed);
    run_sequence(random);
  });
}

void FaultInjector::run_sequence(std::mt19937_64& random) {
  const std::vector<Fault> faults = list_sequential_faults(workload_);
  std::vector<std::size_t> healed_indexes;
  for (auto fault = faults.begin(); fault != faults.end(); ++fault) {
    sleep_until(get_monotonic_ns() + convert_s_to_ns(fault->after_s.value_or(workload_.fault_interval_s)));
    if (!fault->after_s) wait_until_protected();
    healed_indexes.push_back(run_fault(*fault, random));
    if (fault + 1 == faults.end() || !fault[1].after_s) record_protection(std::exchange(healed_indexes, {}));
  }
  sleep_until(get_monotonic_ns() +
              std::max(convert_s_to_ns(workload_.fault_interval_s), kMinFinalIntervalNs));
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

void FaultInjector::wait_until(const std::function<bool()>& condition, MonotonicNs interval_ns) const {
  while (!is_cancelled_) {
    if (condition()) return;
    std::this_thread::sleep_for(std::chrono::nanoseconds(interval_ns.get_value()));
  }
  throw Cancelled();
}

void FaultInjector::sleep_until(MonotonicNs time) const {
  wait_until([time] { return get_monotonic_ns() >= time - 2 * kMillisecondNs; });
  std::this_thread::sleep_for(std::chrono::nanoseconds((time - get_monotonic_ns()).get_value()));
}

// A timeout ends the sequence but not the run, whose report shows what the earlier faults have cost.
void FaultInjector::wait_until_protected() {
  const MonotonicNs start = get_monotonic_ns();
  wait_until([&] {
    // A scheduled fault may overlap one that never heals, so only the period's end limits its wait.
    if (has_sequence_ && get_monotonic_ns() > start + kProtectionTimeoutNs) {
      const std::string error =
          fmt::format("the group was not protected within {} s{}", kProtectionTimeoutNs / kSecondNs,
                      group_.get_monitor().describe_nodes());
      const std::scoped_lock lock(mutex_);
      if (records_.empty()) throw std::runtime_error(error);
      records_.back().error = error;
      throw Cancelled();
    }
    return group_.get_monitor().is_protected(start) && rolling_change_.is_in_force();
  });
}

void FaultInjector::record_protection(const std::vector<std::size_t>& record_indexes) {
  wait_until_protected();
  for (const std::size_t index : record_indexes)
    update_record(index, [](FaultRecord& record) { record.protected_at = get_monotonic_ns(); });
}

std::size_t FaultInjector::run_fault(const Fault& fault, std::mt19937_64& random) {
  const Nodes log_nodes =
      fault.during == FaultPhase::kBlockedLog ? list_candidates(FaultTarget::kAll) : Nodes();
  set_log_blocked(group_, log_nodes, true);
  ActiveFault active{fault, random};
  inject_fault(active);
  declare_silence(active);
  if (fault.action == FaultAction::kSwitchover) request_switchover(active);
  if (fault.action == FaultAction::kFinalize || fault.action == FaultAction::kReload) run_command(active);
  if (fault.action == FaultAction::kForceElection) wait_for_successor(active);
  if (has_duration(fault.action)) {
    wait_for_duration(active, convert_s_to_ns(fault.duration_s.value_or(2 * kMaxWorkloadDurationS)));
  }
  heal_fault(active);
  set_log_blocked(group_, log_nodes, false);
  update_record(active.record_index, [](FaultRecord& record) { record.healed_at = get_monotonic_ns(); });
  return active.record_index;
}

FaultInjector::Nodes FaultInjector::list_candidates(FaultTarget target) const {
  Nodes nodes(group_.get_node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  if (target == FaultTarget::kAll) return nodes;
  Nodes protected_nodes;
  std::erase_if(nodes, [&](NodeIndex node) {
    const auto status = group_.get_monitor().get_status(node);
    if (!status || (target == FaultTarget::kOther && node == last_node_)) return true;
    if (status->is_protected) protected_nodes.push_back(node);
    return false;
  });
  // The statuses are up to 50 ms old, so the primary is read last.
  const std::optional<NodeIndex> primary = group_.find_primary();
  if (target == FaultTarget::kPrimary || (target == FaultTarget::kOther && primary != last_node_.load()))
    return primary ? Nodes{*primary} : Nodes();
  std::erase(nodes, primary);
  std::erase(protected_nodes, primary);
  return protected_nodes.empty() ? nodes : protected_nodes;
}

void FaultInjector::choose_nodes(ActiveFault& active) {
  Nodes& nodes = active.nodes;
  if (active.fault.action == FaultAction::kStop && active.fault.change != FaultChange::kNone) {
    return wait_until([&] {
      if (const auto node = rolling_change_.take_node(active.fault)) nodes = {*node};
      return !nodes.empty();
    });
  }
  wait_until([&] { return !(nodes = list_candidates(active.fault.target)).empty(); });
  if (active.fault.target != FaultTarget::kAll) nodes = {nodes[active.random() % nodes.size()]};
}

void FaultInjector::record_start(ActiveFault& active, MonotonicNs time) {
  const Fault& fault = active.fault;
  FaultRecord record{.fault = fault, .started_at = time};
  for (const NodeIndex node : active.nodes) {
    record.node += (record.node.empty() ? "" : ",") + group_.get_config().nodes[node].name;
    record.node_mask.set(node);
    last_node_ = node;
  }
  const std::scoped_lock lock(mutex_);
  const bool is_only_fault =
      std::ranges::all_of(records_, [](const FaultRecord& other) { return other.protected_at.has_value(); });
  record.can_cause_takeover =
      fault.target != FaultTarget::kReplica || fault.action == FaultAction::kSwitchover || !is_only_fault;
  active.record_index = records_.size();
  report_fault_(records_.emplace_back(std::move(record)));
}

void FaultInjector::update_record(std::size_t index, const std::function<void(FaultRecord&)>& update) {
  const std::scoped_lock lock(mutex_);
  update(records_[index]);
}

void FaultInjector::inject_fault(ActiveFault& active) {
  const Fault& fault = active.fault;
  Nodes& nodes = active.nodes;
  if (fault.target == FaultTarget::kGateway) {
    record_start(active, get_monotonic_ns());
    return group_.get_gateway().kill_process();
  }
  choose_nodes(active);
  if (fault.during == FaultPhase::kTransmit || fault.during == FaultPhase::kSnapshot) {
    const StopPoint point =
        fault.during == FaultPhase::kTransmit ? StopPoint::kBeforeTransmit : StopPoint::kSnapshot;
    const auto has_target_role = [&] {
      return std::ranges::count(list_candidates(fault.target), nodes.front()) != 0;
    };
    while (!wait_for_stop(
        nodes, point, [] {}, has_target_role))
      choose_nodes(active);
    return record_start(active, group_.get_control(nodes.front()).stopped_at_ns);
  }
  const MonotonicNs start = get_monotonic_ns();
  const NodeIndex first_node = nodes.front();
  const bool is_immediate = fault.during != FaultPhase::kTakeover;
  const bool suspends =
      is_immediate && (fault.action == FaultAction::kPause || fault.action == FaultAction::kCrash ||
                       fault.action == FaultAction::kIntermittentPause);
  for (const NodeIndex node : nodes) {
    if (suspends) group_.suspend_node(node);
    set_impairment(group_, fault, node, true, active.random);
  }
  if (fault.action == FaultAction::kKill && is_immediate) {
    cut_and_suspend(active);
  } else {
    record_start(active, start);
  }
  for (const NodeIndex node : suspends ? nodes : Nodes()) group_.wait_until_suspended(node);
  if (fault.action == FaultAction::kStop) group_.stop_nodes(nodes);
  if (fault.during == FaultPhase::kCatchUp) {
    group_.kill_node(first_node);
    wait_for_stop(nodes, StopPoint::kCatchUp, [&] { restart_node(active, first_node); });
  } else if (fault.during == FaultPhase::kTakeover) {
    // The primary is only paused, so that a majority keeps its memory when the successor fails.
    const Nodes replicas = {(first_node + 1) % kGroupSize, (first_node + 2) % kGroupSize};
    nodes = {
        wait_for_stop(replicas, StopPoint::kAfterElection, [&] { group_.suspend_node(first_node); }).value()};
    group_.resume_node(first_node);
    update_record(active.record_index, [&](FaultRecord& record) { record.node_mask.set(nodes.front()); });
  }
}

void FaultInjector::cut_and_suspend(ActiveFault& active) {
  const MonotonicNs start = get_monotonic_ns();
  std::array<bool, kGroupSize> was_cut{};
  for (const NodeIndex node : active.nodes)
    was_cut[node] = group_.get_control(node).is_send_cut.exchange(true);
  record_start(active, start);
  sleep_until(start + kCrashWindowNs);
  for (const NodeIndex node : active.nodes) group_.suspend_node(node);
  for (const NodeIndex node : active.nodes) {
    group_.wait_until_suspended(node);
    if (!was_cut[node]) group_.get_control(node).is_send_cut = false;
  }
}

std::optional<NodeIndex> FaultInjector::wait_for_stop(const Nodes& nodes, StopPoint point,
                                                      const std::function<void()>& trigger,
                                                      const std::function<bool()>& should_continue) {
  // Also disarms if the period ends first.
  const std::shared_ptr<void> disarm_guard(nullptr, [&](void*) {
    for (const NodeIndex node : nodes) group_.get_control(node).stop_point = StopPoint::kNone;
  });
  for (const NodeIndex node : nodes) group_.get_control(node).stop_point = point;
  trigger();
  const MonotonicNs deadline = get_monotonic_ns() + kProtectionTimeoutNs;
  wait_until([&] {
    if (get_monotonic_ns() > deadline)
      throw std::runtime_error("no node reached the point that `during` names" +
                               group_.get_monitor().describe_nodes());
    const auto has_reached_point = [&](NodeIndex node) {
      return group_.get_control(node).stop_point != point;
    };
    return std::ranges::any_of(nodes, has_reached_point) || !should_continue();
  });
  std::optional<NodeIndex> stopped_node;
  for (const NodeIndex node : nodes) {
    if (group_.get_control(node).stop_point.exchange(StopPoint::kNone) == point) continue;
    group_.wait_until_suspended(node);
    stopped_node = node;
  }
  return stopped_node;
}

void FaultInjector::request_switchover(const ActiveFault& active) try {
  const config::NodeConfig& node = group_.get_config().nodes[active.nodes.front()];
  nlohmann::json request = {{"command", "switchover"}, {"should_forward", true}};
  if (active.fault.target == FaultTarget::kReplica) request["target"] = node.name;
  admin::send_admin_request(node.admin_socket, request, kSwitchoverTimeoutMs);
} catch (const std::runtime_error& error) {
  update_record(active.record_index, [&](FaultRecord& record) { record.error = error.what(); });
}

void FaultInjector::run_command(const ActiveFault& active) try {
  if (active.fault.action == FaultAction::kReload)
    return rolling_change_.reload_change(active.fault.change, active.nodes.front());
  rolling_change_.finalize_upgrade(active.nodes.front());
} catch (const std::runtime_error& error) {
  update_record(active.record_index, [&](FaultRecord& record) { record.error = error.what(); });
}

void FaultInjector::wait_for_successor(const ActiveFault& active) {
  const NodeIndex node = active.nodes.front();
  const MonotonicNs deadline = get_monotonic_ns() + kForcedElectionTimeoutNs;
  bool has_successor = false;
  wait_until(
      [&] {
        has_successor = group_.find_primary().value_or(node) != node;
        return has_successor || get_monotonic_ns() > deadline;
      },
      kElectionPollIntervalNs);
  if (has_successor) return;
  update_record(active.record_index, [](FaultRecord& record) {
    record.error =
        fmt::format("no other node became the primary in {} s", kForcedElectionTimeoutNs / kSecondNs);
  });
}

void FaultInjector::declare_silence(const ActiveFault& active) {
  using enum FaultAction;
  if (group_.get_node_count() == 1) return;  // It needs no lease.
  const FaultAction action = active.fault.action;
  for (const NodeIndex node : active.nodes) {
    FaultControl& control = group_.get_control(node);
    if (is_crash(action) || action == kStop || is_pause_beyond_lease(active.fault)) {
      control.silence_start_ns = get_monotonic_ns();
    } else if (action == kPartition || action == kPartitionOneWay || action == kPartitionInbound) {
      control.silence_start_ns = get_monotonic_ns() + ForwardingLimits().read_lease_ns;
    }
  }
}

void FaultInjector::wait_for_duration(const ActiveFault& active, MonotonicNs duration_ns) {
  const Fault& fault = active.fault;
  const MonotonicNs end = get_monotonic_ns() + duration_ns;
  while (fault.action == FaultAction::kIntermittentPause && get_monotonic_ns() < end) {
    sleep_until(std::min(end, get_monotonic_ns() + convert_s_to_ns(fault.pause_ms / 1000)));
    for (const NodeIndex node : active.nodes) group_.resume_node(node);
    sleep_until(get_monotonic_ns() + convert_s_to_ns((fault.period_ms - fault.pause_ms) / 1000));
    for (const NodeIndex node : active.nodes) group_.suspend_node(node);
  }
  sleep_until(end);
}

void FaultInjector::heal_fault(const ActiveFault& active) {
  const Fault& fault = active.fault;
  if (fault.target == FaultTarget::kGateway) return group_.get_gateway().start_process();
  if (is_crash(fault.action) || fault.action == FaultAction::kStop) {
    for (const NodeIndex node : active.nodes) group_.kill_node(node);
    for (const NodeIndex node : active.nodes) restart_node(active, node);
    return;
  }
  Nodes probed_nodes;
  for (const NodeIndex node : active.nodes) {
    if (is_pause_beyond_lease(fault) && !group_.get_control(node).is_receive_cut.exchange(true))
      probed_nodes.push_back(node);
    if (fault.action == FaultAction::kPause || fault.action == FaultAction::kIntermittentPause)
      group_.resume_node(node);
    set_impairment(group_, fault, node, false, active.random);
  }
  if (!probed_nodes.empty()) std::this_thread::sleep_for(std::chrono::nanoseconds(kLeaseProbeNs.get_value()));
  for (const NodeIndex node : probed_nodes) group_.get_control(node).is_receive_cut = false;
}

void FaultInjector::restart_node(const ActiveFault& active, NodeIndex node) {
  replace_disk(group_.get_config().nodes[node], active.fault.disk, active.random);
  group_.start_node(node);
}

}  // namespace ftnat::bench
