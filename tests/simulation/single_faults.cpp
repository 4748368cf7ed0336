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

// What a fault may cost.
struct Allowance {
  MonotonicNs detection_ns = 0;  // From the fault until an election can start.
  bool allows_takeover = false;
  bool allows_loss = false;
};

class SingleFaults {
 public:
  SingleFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {}

  void inject_and_check_fault() {
    PacketChecker& checker = world_.packet_checker;
    scheduler_.run_for(scheduler_.draw_between(kLeaseNs, 3 * kLeaseNs));
    const Process* primary = world_.find_primary();
    if (primary == nullptr)
      throw Violation("P5: no primary, although no fault is active:" + world_.describe_nodes());
    primary_ = primary->get_node();
    node_ = scheduler_.draw_percent(40) ? primary_ : scheduler_.draw_below(kGroupSize);
    duration_ns_ = scheduler_.draw_scale(2 * kMillisecondNs, 300 * kMillisecondNs);
    checker.take_longest_outage_ns();
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    const std::uint64_t first_packet_id = checker.get_next_packet_id();

    constexpr std::array kFaults = {
        &SingleFaults::crash_node,      &SingleFaults::pause_node,    &SingleFaults::cut_links,
        &SingleFaults::slow_links,      &SingleFaults::stall_task,    &SingleFaults::restart_node,
        &SingleFaults::replace_machine, &SingleFaults::switch_over,   &SingleFaults::add_scheduling_gaps,
        &SingleFaults::cut_one_link,    &SingleFaults::restart_group, &SingleFaults::impair_links,
        &SingleFaults::drop_carrier,    &SingleFaults::impair_disk,   &SingleFaults::reload_settings,
        &SingleFaults::stall_task};
    const std::size_t fault_index = scheduler_.draw_below(kFaults.size());
    world_.trace("fault {} on node {} for {} us", fault_index, node_, duration_ns_ / kMicrosecondNs);
    const Allowance allowance = (this->*kFaults.at(fault_index))();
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
    if (world_.log_checker.get_epoch_count() > epoch_count + (allowance.allows_takeover ? 1 : 0)) {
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
    return allowance.detection_ns + (allowance.allows_takeover ? settings.max_replay_ns : 0) +
           16 * settings.delay_ns + kMillisecondNs + (settings.waits_for_disk ? kSyncWaitNs : 0) +
           (allowance.allows_loss ? 2 * settings.packet_interval_ns : 0);
  }

  // The failure of a replica costs nothing. That of the primary costs lease_percent of a lease, and drift.
  [[nodiscard]] Allowance allow_if_primary(std::int64_t lease_percent) const {
    if (node_ != primary_) return {};
    return {kLeaseNs * (lease_percent + 3) / 100, true, true};
  }

  // A disk costs nothing, unless packets wait for it.
  [[nodiscard]] Allowance allow_for_disk() const {
    if (!world_.settings.waits_for_disk || node_ != primary_) return {};
    return {duration_ns_ + kLeaseNs, true, true};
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

  // Only the tasks that packets or the lease wait for may cost anything.
  Allowance stall_task() {
    const std::string name = draw_task_name(scheduler_, get_process());
    world_.trace("{} stalls", name);
    get_process().stall_tasks_at_any_step(name, duration_ns_);
    scheduler_.run_for(duration_ns_);
    // The link task samples the workers' progress at its first step after 5 ms, which adds two such
    // intervals.
    if (name.starts_with("worker")) return allow_if_primary(165 + 100 * kWorkerStallTimeoutNs / kLeaseNs);
    if (name == "link") return allow_if_primary(250);
    if (name == "dispatch") return allow_if_primary(130 + 200 * kWorkerStallTimeoutNs / kLeaseNs);
    return name.starts_with("disk") ? allow_for_disk() : Allowance();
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
    return allow_for_disk();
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
    return {12 * world_.settings.delay_ns + drain_ns, true, false};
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
    return {duration_ns_ + 4 * kMaxGapNs, false, true};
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
    return {scheduler_.get_time_ns() - start_ns + kLeaseNs, true, true};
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
  for (; result.fault_count < kFaultCount; ++result.fault_count) faults.inject_and_check_fault();
  check_traffic_counts(world);
}

}  // namespace ftnat::simulation
