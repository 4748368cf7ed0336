// The failure model proper: one machine fails at a time, and the group is protected again before the next.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr int kFaultCount = 5;
// The running append and sync, and the packet's own, either of which may close a file and create another.
constexpr MonotonicNs kSyncWaitNs = 8 * kMaxDiskWriteNs;
// A replica passes a batch to its disk within 10 ms. Its commit and its sync each wait for a heartbeat.
constexpr MonotonicNs kReservationWaitNs = 10 * kMillisecondNs + kSyncWaitNs + kLeaseNs / 2;
// "dispatch" and "port-control" sleep for 10 ms between their steps.
constexpr MonotonicNs kPollerStallTimeoutNs = kWorkerStallTimeoutNs + 10 * kMillisecondNs;
constexpr MonotonicNs kPromotionTimeoutNs = 500 * kMillisecondNs;
constexpr MonotonicNs kLongStallNs = 1500 * kMillisecondNs;

// The primary, a replica that then becomes a switchover's target, or that target once it has won.
enum class StalledRole : std::uint8_t { kPrimary, kTarget, kWinner };
constexpr std::uint64_t kStalledRoleCount = 3;

// What a fault may cost.
struct Allowance {
  MonotonicNs detection_ns = 0;  // From the fault until an election can start.
  std::uint32_t takeover_count = 0;
  bool allows_loss = false;
};

class SingleFaults {
 public:
  SingleFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {}

  Allowance inject_random_fault() {
    constexpr std::array kFaults = {
        &SingleFaults::crash_node,      &SingleFaults::pause_node,    &SingleFaults::cut_links,
        &SingleFaults::slow_links,      &SingleFaults::stall_task,    &SingleFaults::restart_node,
        &SingleFaults::replace_machine, &SingleFaults::switch_over,   &SingleFaults::add_scheduling_gaps,
        &SingleFaults::cut_one_link,    &SingleFaults::restart_group, &SingleFaults::impair_links,
        &SingleFaults::drop_carrier,    &SingleFaults::impair_disk,   &SingleFaults::reload_settings,
        &SingleFaults::stall_task};
    const std::size_t fault_index = scheduler_.draw_below(kFaults.size());
    world_.trace("fault {} on node {} for {} us", fault_index, node_, duration_ns_ / kMicrosecondNs);
    return (this->*kFaults.at(fault_index))();
  }

  // Consecutive seeds of this schedule stall each task in each StalledRole, for longer than every timeout.
  Allowance inject_long_stall() {
    std::vector<std::string> names = get_process().get_runner().get_task_names();
    names.erase(std::unique(names.begin(), names.end()), names.end());
    const std::uint64_t index = world_.seed / kScheduleCount;
    const std::string name = names[index % names.size()];
    const auto role = static_cast<StalledRole>(index / names.size() % kStalledRoleCount);
    duration_ns_ = kLongStallNs;
    node_ = role == StalledRole::kPrimary ? primary_ : (primary_ + 1 + scheduler_.draw_below(2)) % kGroupSize;
    world_.trace("{} of node {} stalls in role {}", name, node_, static_cast<int>(role));
    if (role == StalledRole::kWinner) {
      world_.handle_transition = [&process = get_process(), name,
                                  is_stalled = false](NodeIndex node) mutable {
        if (node == process.get_node() && !std::exchange(is_stalled, true))
          process.stall_tasks(name, kLongStallNs);
      };
    } else {
      get_process().stall_tasks_at_any_step(name, duration_ns_);
      // An idle task reaches few fault points.
      scheduler_.schedule(kLongStallNs / 4, [&process = get_process(), name] {
        process.stall_tasks(name, kLongStallNs * 3 / 4);
      });
    }
    Allowance allowance = allow_for_stalled_primary(name);
    if (role != StalledRole::kPrimary) {
      scheduler_.run_for(scheduler_.draw_between(0, 4 * kLeaseNs));
      world_.machines[primary_].process->request_switchover(node_);  // It may be refused or abandoned.
      if (name == "port-control") allowance = allow_takeover(165, kPollerStallTimeoutNs);
      if (name == "follower") allowance = {kPromotionTimeoutNs + kLeaseNs, 1, true};
      allowance.detection_ns += 12 * world_.settings.delay_ns + kDrainNs + kReservationWaitNs;
      ++allowance.takeover_count;
    }
    scheduler_.run_for(duration_ns_ / 2);
    // The other worker's packets would hide this from the outage limit.
    if (name.starts_with("worker") && world_.find_primary() == &get_process())
      throw Violation("P5: a primary with a stalled worker keeps its lease");
    scheduler_.run_for(duration_ns_ / 2 + 2 * kLeaseNs);
    world_.handle_transition = [](NodeIndex) {};
    return allowance;
  }

  void inject_and_check_fault(Allowance (SingleFaults::*inject_fault)()) {
    PacketChecker& checker = world_.packet_checker;
    scheduler_.run_for(scheduler_.draw_between(kLeaseNs, 3 * kLeaseNs));
    const Process* primary = world_.find_primary();
    if (primary == nullptr)
      throw Violation("P5: no primary, although no fault is active:" + world_.describe_nodes());
    primary_ = primary->get_node();
    node_ = scheduler_.draw_percent(40) ? primary_ : scheduler_.draw_below(kGroupSize);
    duration_ns_ = scheduler_.draw_scale(2 * kMillisecondNs, 300 * kMillisecondNs);
    checker.take_longest_outage_ns();
    checker.take_longest_disk_wait_ns();
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    const std::uint64_t first_packet_id = checker.get_next_packet_id();

    const Allowance allowance = (this->*inject_fault)();
    world_.links = {};
    wait_for_protection(world_);
    const std::uint64_t end_packet_id = checker.get_next_packet_id();
    scheduler_.run_for(2 * kLeaseNs);
    wait_for_protection(world_);

    const MonotonicNs limit_ns = get_limit_ns(allowance);
    if (const MonotonicNs outage_ns = checker.take_longest_outage_ns(); outage_ns > limit_ns) {
      throw Violation(fmt::format("P5: an outage of {} us exceeds {} us", outage_ns / kMicrosecondNs,
                                  limit_ns / kMicrosecondNs));
    }
    if (const MonotonicNs wait_ns = checker.take_longest_disk_wait_ns();
        wait_ns > limit_ns + kReservationWaitNs) {
      throw Violation(fmt::format("P5: a wait of {} us for a port reservation exceeds {} us",
                                  wait_ns / kMicrosecondNs,
                                  (limit_ns + kReservationWaitNs) / kMicrosecondNs));
    }
    if (world_.log_checker.get_epoch_count() > epoch_count + allowance.takeover_count) {
      throw Violation("a takeover has no cause");
    }
    if (!allowance.allows_loss && checker.count_lost_packets(first_packet_id, end_packet_id) > 0) {
      throw Violation("a packet was lost, although the primary did not fail");
    }
  }

 private:
  [[nodiscard]] Process& get_process() const { return *world_.machines[node_].process; }

  // An election and the first commit take about four round trips. After a loss, the next packet must arrive.
  [[nodiscard]] MonotonicNs get_limit_ns(const Allowance& allowance) const {
    const WorldSettings& settings = world_.settings;
    return allowance.detection_ns + allowance.takeover_count * settings.max_replay_ns +
           16 * settings.delay_ns + kMillisecondNs + (settings.waits_for_disk ? kSyncWaitNs : 0) +
           (allowance.allows_loss ? 2 * settings.packet_interval_ns : 0);
  }

  // The failure of the primary costs timeout_ns, lease_percent of a lease, and drift.
  static Allowance allow_takeover(std::int64_t lease_percent, MonotonicNs timeout_ns = 0) {
    return {timeout_ns + kLeaseNs * (lease_percent + 3) / 100, 1, true};
  }

  // The failure of a replica costs nothing.
  [[nodiscard]] Allowance allow_if_primary(std::int64_t lease_percent) const {
    return node_ == primary_ ? allow_takeover(lease_percent) : Allowance();
  }

  // Only the tasks that packets or the lease wait for may cost anything.
  [[nodiscard]] Allowance allow_for_stalled_primary(std::string_view task_name) const {
    // The link task samples a task's progress at its first step after 5 ms, and steps at each heartbeat. One
    // such interval of 0.325 leases passes before the timeout starts, and another after it ends.
    if (task_name.starts_with("worker")) return allow_takeover(165, kWorkerStallTimeoutNs);
    if (task_name == "dispatch") return allow_takeover(165, kPollerStallTimeoutNs);
    if (task_name == "link") return allow_takeover(250);
    if (task_name.starts_with("disk") && world_.settings.waits_for_disk)
      return {duration_ns_ + kLeaseNs, 1, true};
    return {};
  }

  Allowance crash_node() {
    get_process().crash_at_any_step();
    wait_for_exit(world_, node_);
    scheduler_.run_for(duration_ns_);
    change_disk(world_, node_, backups_[node_]);
    world_.start_process(node_);
    return allow_if_primary(100);
  }

  // A primary that wakes just in time renews its lease, and one that wakes just too late is deposed.
  Allowance pause_node() {
    get_process().pause_at_any_step(duration_ns_);
    scheduler_.run_for(duration_ns_ + kLeaseNs);
    return allow_if_primary(100);
  }

  // A primary that cannot receive asks for three quarters of a lease more before it notices.
  Allowance cut_links() {
    const std::uint64_t directions = 1 + scheduler_.draw_below(3);
    world_.change_links(node_, (directions & 1) != 0, (directions & 2) != 0,
                        [](Link& link) { link.is_cut = true; });
    scheduler_.run_for(duration_ns_);
    return allow_if_primary(duration_ns_ < 2 * kLeaseNs ? 330 : 175);
  }

  Allowance cut_one_link() {
    world_.links[node_][(node_ + 1 + scheduler_.draw_below(2)) % kGroupSize].is_cut = true;
    scheduler_.run_for(duration_ns_);
    return {};
  }

  Allowance slow_links() {
    const MonotonicNs delay_ns = scheduler_.draw_scale(kMillisecondNs, 2 * kLeaseNs);
    world_.change_links(node_, true, true, [&](Link& link) { link.extra_delay_ns = delay_ns; });
    scheduler_.run_for(duration_ns_);
    return allow_if_primary(330 + 200 * delay_ns / kLeaseNs);
  }

  // A lag is detected within two timeouts of four leases, and then the lease must end.
  Allowance impair_links() {
    const Link impaired =
        create_half_working_link(static_cast<LinkFault>(scheduler_.draw_below(kLinkFaultCount)));
    const std::uint64_t directions = 1 + scheduler_.draw_below(3);
    world_.change_links(node_, (directions & 1) != 0, (directions & 2) != 0,
                        [&](Link& link) { link = impaired; });
    const Allowance allowance = allow_if_primary(1000);
    const MonotonicNs delay_ns = measure_commit_delay(world_, 3 * duration_ns_);
    if (delay_ns > get_limit_ns(allowance))
      throw Violation(fmt::format("P5: the log did not commit for {} us", delay_ns / kMicrosecondNs));
    return allowance;
  }

  Allowance stall_task() {
    const std::string name = draw_task_name(scheduler_, get_process());
    world_.trace("{} stalls", name);
    get_process().stall_tasks_at_any_step(name, duration_ns_);
    scheduler_.run_for(duration_ns_);
    return node_ == primary_ ? allow_for_stalled_primary(name) : Allowance();
  }

  Allowance drop_carrier() {
    get_process().get_port().drop_carrier(duration_ns_);
    scheduler_.run_for(duration_ns_);
    return allow_if_primary(130);
  }

  Allowance impair_disk() {
    inject_disk_fault(world_, get_process(), duration_ns_);
    scheduler_.run_for(duration_ns_);
    // The group counts as protected with one failed disk, and the next fault must not be a second one.
    node::NodeComponents& components = get_process().get_components();
    const auto is_repaired = [&] {
      return components.disk_writer.get_error().empty() &&
             components.disk_writer.get_log().is_current(components.follower.state.get_identity().log_id);
    };
    if (!world_.run_until(is_repaired, kSecondNs)) throw Violation("a disk that works again is not repaired");
    return node_ == primary_ ? allow_for_stalled_primary("disk") : Allowance();
  }

  Allowance reload_settings() {
    const std::uint64_t reload_count = result_.reload_count;
    start_reload(world_, *world_.machines[primary_].process, result_);
    if (!world_.run_until([&] { return result_.reload_count > reload_count; }, kLeaseNs))
      throw Violation("a reload fails");
    return {};
  }

  // A primary that stops releases its lease, so nobody waits for it.
  Allowance restart_node() {
    get_process().stop_cleanly();
    wait_for_exit(world_, node_);
    scheduler_.run_for(duration_ns_);
    const DiskImage backup = std::exchange(backups_[node_], world_.machines[node_].disk);
    change_disk(world_, node_, backup);
    world_.start_process(node_);
    return allow_if_primary(0);
  }

  // The old machine wakes after its replacement has joined, and must be told to stop.
  Allowance replace_machine() {
    Machine& machine = world_.machines[node_];
    const MonotonicNs pause_ns = duration_ns_ + 4 * kLeaseNs;
    machine.replaced = std::exchange(machine.process, nullptr);
    machine.replaced->pause(pause_ns);
    machine.disk.clear();
    world_.start_process(node_);
    if (!world_.run_until([&] { return !machine.replaced; }, pause_ns + 4 * kLeaseNs)) {
      throw Violation("P6: a replaced incarnation keeps running: " + machine.replaced->describe());
    }
    return allow_if_primary(100);
  }

  Allowance switch_over() {
    Process& primary = *world_.machines[primary_].process;
    const std::uint64_t disk_wait_count = world_.packet_checker.get_disk_wait_count();
    if (const auto refusal =
            primary.request_switchover(node_ == primary_ ? std::nullopt : std::optional(node_))) {
      throw Violation("a switchover is refused: " + *refusal);
    }
    world_.run_until(
        [&] { return primary.get_status().operation.state != group::OperationStatus::State::kRunning; },
        2 * kLeaseNs);
    if (primary.get_status().operation.state != group::OperationStatus::State::kSucceeded) {
      throw Violation("a switchover fails: " + primary.get_status().operation.error);
    }
    // The drain also emits the packets that wait for a port reservation, and then starts again.
    const bool has_waited = world_.packet_checker.get_disk_wait_count() > disk_wait_count;
    const MonotonicNs drain_ns = kDrainNs + (has_waited ? kReservationWaitNs : 0);
    return {12 * world_.settings.delay_ns + drain_ns, 1, false};
  }

  // Gaps of up to 5 ms on any node, or of any length on all three at once, as on one busy host.
  Allowance add_scheduling_gaps() {
    constexpr MonotonicNs kMaxGapNs = 5 * kMillisecondNs;
    for (int round = 0; round < 10; ++round) {
      for (Machine& machine : world_.machines) machine.process->pause(scheduler_.draw_between(0, kMaxGapNs));
      scheduler_.run_for(kMaxGapNs + scheduler_.draw_between(100 * kMicrosecondNs, kMaxGapNs));
    }
    scheduler_.run_for(kLeaseNs);
    for (Machine& machine : world_.machines) machine.process->pause(duration_ns_);
    scheduler_.run_for(duration_ns_);
    return {duration_ns_ + 4 * kMaxGapNs, 0, true};
  }

  // Resumes without an operator, and the checker sees that every connection is kept.
  Allowance restart_group() {
    const MonotonicNs start_ns = scheduler_.get_time_ns();
    for (Machine& machine : world_.machines) machine.process->stop_cleanly();
    for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world_, node);
    if (scheduler_.draw_percent(50)) change_disk(world_, node_, backups_[node_]);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      scheduler_.run_for(scheduler_.draw_between(0, kLeaseNs));
      world_.start_process(node);
    }
    wait_for_protection(world_);
    return {scheduler_.get_time_ns() - start_ns + kLeaseNs, 1, true};
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  std::array<DiskImage, kGroupSize> backups_;  // Taken after clean stops.
  NodeIndex primary_ = 0;
  NodeIndex node_ = 0;
  MonotonicNs duration_ns_ = 0;
};

}  // namespace

void run_single_faults(World& world, RunResult& result) {
  bootstrap_group(world);
  SingleFaults faults(world, result);
  for (; result.fault_count < kFaultCount; ++result.fault_count)
    faults.inject_and_check_fault(&SingleFaults::inject_random_fault);
  faults.inject_and_check_fault(&SingleFaults::inject_long_stall);
  ++result.fault_count;
  check_traffic_counts(world);
}

}  // namespace ftnat::simulation
