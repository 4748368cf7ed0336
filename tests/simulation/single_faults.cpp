// The failure model proper: one machine fails at a time, and the group is protected again before the next.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr int kFaultCount = 5;

// What a fault may cost.
struct Allowance {
  MonotonicNs detection_ns = 0;  // From the fault until an election can start.
  bool allows_takeover = false;
  bool allows_loss = false;
};

class SingleFaults {
 public:
  explicit SingleFaults(World& world) : world_(world), scheduler_(world.scheduler) {}

  void inject_and_check_fault() {
    Checker& checker = world_.checker;
    scheduler_.run_for(scheduler_.draw_between(kLeaseNs, 3 * kLeaseNs));
    const Process* primary = world_.find_primary();
    if (primary == nullptr)
      throw Violation("P5: no primary, although no fault is active:" + world_.describe_nodes());
    primary_ = primary->get_node();
    node_ = scheduler_.draw_percent(40) ? primary_ : scheduler_.draw_below(kGroupSize);
    duration_ns_ = scheduler_.draw_scale(2 * group::kMillisecondNs, 300 * group::kMillisecondNs);
    checker.take_longest_outage_ns();
    const std::size_t epoch_count = checker.get_epoch_count();
    const std::uint64_t first_packet_id = checker.get_next_packet_id();

    constexpr std::array kFaults = {
        &SingleFaults::crash_node,      &SingleFaults::pause_node,    &SingleFaults::cut_links,
        &SingleFaults::slow_links,      &SingleFaults::stall_worker,  &SingleFaults::restart_node,
        &SingleFaults::replace_machine, &SingleFaults::switch_over,   &SingleFaults::add_scheduling_gaps,
        &SingleFaults::cut_one_link,    &SingleFaults::restart_group, &SingleFaults::impair_links};
    const std::size_t fault_index = scheduler_.draw_below(kFaults.size());
    world_.trace("fault {} on node {} for {} us", fault_index, node_, duration_ns_ / group::kMicrosecondNs);
    const Allowance allowance = (this->*kFaults.at(fault_index))();
    world_.links = {};
    wait_for_protection(world_);
    const std::uint64_t end_packet_id = checker.get_next_packet_id();
    scheduler_.run_for(2 * kLeaseNs);
    wait_for_protection(world_);

    const MonotonicNs limit_ns = get_limit_ns(allowance);
    if (const MonotonicNs outage_ns = checker.take_longest_outage_ns(); outage_ns > limit_ns) {
      throw Violation(fmt::format("P5: an outage of {} us exceeds {} us", outage_ns / group::kMicrosecondNs,
                                  limit_ns / group::kMicrosecondNs));
    }
    if (checker.get_epoch_count() > epoch_count + (allowance.allows_takeover ? 1 : 0)) {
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
           16 * settings.delay_ns + group::kMillisecondNs +
           (allowance.allows_loss ? 2 * settings.packet_interval_ns : 0);
  }

  // The failure of a replica costs nothing. That of the primary costs lease_percent of a lease, and drift.
  [[nodiscard]] Allowance allow_if_primary(MonotonicNs lease_percent) const {
    if (node_ != primary_) return {};
    return {kLeaseNs * (lease_percent + 3) / 100, true, true};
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
    const MonotonicNs delay_ns = scheduler_.draw_scale(group::kMillisecondNs, 2 * kLeaseNs);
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
      throw Violation(fmt::format("P5: the log did not commit for {} us", delay_ns / group::kMicrosecondNs));
    return allowance;
  }

  Allowance stall_worker() {
    get_process().get_host().stall_worker(duration_ns_);
    scheduler_.run_for(duration_ns_);
    return allow_if_primary(130);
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
    group::Member& member = primary.get_member();
    if (const auto refusal =
            member.request_switchover(node_ == primary_ ? std::nullopt : std::optional(node_))) {
      throw Violation("a switchover is refused: " + *refusal);
    }
    primary.wake();
    world_.run_until(
        [&] { return member.get_status().operation.state != group::OperationStatus::State::kRunning; },
        2 * kLeaseNs);
    if (member.get_status().operation.state != group::OperationStatus::State::kSucceeded) {
      throw Violation("a switchover fails: " + member.get_status().operation.error);
    }
    return {12 * world_.settings.delay_ns + 2 * group::kMillisecondNs, true, false};
  }

  // Gaps of up to 5 ms on any node, or of any length on all three at once, as on one busy host.
  Allowance add_scheduling_gaps() {
    constexpr MonotonicNs kMaxGapNs = 5 * group::kMillisecondNs;
    for (int round = 0; round < 10; ++round) {
      for (Machine& machine : world_.machines) machine.process->pause(scheduler_.draw_between(0, kMaxGapNs));
      scheduler_.run_for(kMaxGapNs + scheduler_.draw_between(100 * group::kMicrosecondNs, kMaxGapNs));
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
  std::array<DiskImage, kGroupSize> backups_;  // Taken after clean stops.
  NodeIndex primary_ = 0;
  NodeIndex node_ = 0;
  MonotonicNs duration_ns_ = 0;
};

}  // namespace

void run_single_faults(World& world, RunResult& result) {
  bootstrap_group(world);
  SingleFaults faults(world);
  for (; result.fault_count < kFaultCount; ++result.fault_count) faults.inject_and_check_fault();
}

}  // namespace ftnat::simulation
