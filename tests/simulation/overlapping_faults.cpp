// Beyond the failure model: faults overlap on any nodes. Service may stop, but no promise about emitted
// packets may break, and the group must resume once the faults end: by itself unless nodes have lost their
// memory.
#include "node/supersession_marker.h"
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kFaultPeriodNs = 1200 * kMillisecondNs;
constexpr MonotonicNs kMaxFaultNs = 300 * kMillisecondNs;

class OverlappingFaults {
 public:
  OverlappingFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {
    // Each run uses a random subset of the faults, which reaches deeper states than using all at once.
    for (const Fault fault :
         {&OverlappingFaults::cut_node, &OverlappingFaults::cut_link, &OverlappingFaults::degrade_link,
          &OverlappingFaults::stall_stream, &OverlappingFaults::pause_node, &OverlappingFaults::stall_task,
          &OverlappingFaults::drop_carrier, &OverlappingFaults::impair_disk,
          &OverlappingFaults::reload_settings, &OverlappingFaults::reset_connection,
          &OverlappingFaults::switch_over, &OverlappingFaults::crash_node, &OverlappingFaults::restart_node,
          &OverlappingFaults::replace_machine, &OverlappingFaults::impair_links,
          &OverlappingFaults::depose_primary, &OverlappingFaults::end_connection}) {
      if (scheduler_.draw_percent(55)) faults_.push_back(fault);
    }
    if (faults_.empty() || scheduler_.draw_percent(50)) faults_.push_back(&OverlappingFaults::cut_node);
    if (scheduler_.draw_percent(15)) faults_.push_back(&OverlappingFaults::recover_group);
  }

  ~OverlappingFaults() {
    world_.handle_transition = [](NodeIndex) {};
  }

  void run() {
    if (scheduler_.draw_percent(90)) bootstrap_group(world_);
    world_.handle_transition = [this](NodeIndex node) {
      if (!scheduler_.draw_percent(30)) return;
      scheduler_.schedule(scheduler_.draw_scale(kMicrosecondNs, 4 * kMillisecondNs),
                          [this, node] { inject_fault(node); });
    };
    end_ns_ = scheduler_.get_time_ns() + kFaultPeriodNs;
    const MonotonicNs mean_gap_ns = scheduler_.draw_scale(15 * kMillisecondNs, 120 * kMillisecondNs);
    start_processes();
    while (scheduler_.get_time_ns() < end_ns_) {
      const Process* primary = world_.find_primary();
      inject_fault(primary != nullptr && scheduler_.draw_percent(30) ? primary->get_node()
                                                                     : scheduler_.draw_below(kGroupSize));
      scheduler_.run_for(scheduler_.draw_between(0, 2 * mean_gap_ns));
    }
    scheduler_.run_for(kMaxFaultNs + kRoundNs);
    for (Machine& machine : world_.machines) {
      if (machine.replaced) machine.replaced->crash();
    }
    wait_for_clean_stops(world_);  // The fault of restart_node() ends only after the node's drain.
    restore_service(world_, result_, has_lost_memory_ || result_.recovery_count > 0);
  }

 private:
  using Fault = void (OverlappingFaults::*)(NodeIndex, Process&, MonotonicNs);

  void inject_fault(NodeIndex node) {
    const std::shared_ptr<Process> process = world_.machines[node].process;
    if (!process || scheduler_.get_time_ns() >= end_ns_) return;
    ++result_.fault_count;
    (this->*faults_[scheduler_.draw_below(faults_.size())])(
        node, *process, scheduler_.draw_scale(4 * kMillisecondNs, kMaxFaultNs));
  }

  // As a service manager would.
  void start_processes() {
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (world_.machines[node].process || scheduler_.get_time_ns() < restart_ns_[node]) continue;
      // The old machine has displaced this one. The operator lets it start once the old one is off.
      if (world_.machines[node].replaced &&
          world_.machines[node].disk.contains(node::kSupersessionMarkerName))
        continue;
      for (DiskImage* image : {&world_.machines[node].disk, &world_.machines[node].last_disk})
        image->erase(node::kSupersessionMarkerName);
      // Stale clean disks on two nodes cannot be told from current ones, so only one node has backups.
      const DiskImage disk = world_.machines[node].disk;
      if (std::exchange(is_disk_damaged_[node], false))
        change_disk(world_, node, node == 0 ? backup_ : DiskImage());
      if (node == 0 && scheduler_.draw_percent(50)) backup_ = disk;
      world_.start_process(node, world_.log_checker.get_epoch_count() == 0);
    }
    scheduler_.schedule(scheduler_.draw_between(0, 4 * kMillisecondNs), [this] { start_processes(); });
  }

  void change_link(NodeIndex sender, NodeIndex receiver, MonotonicNs duration_ns, const Link& link) {
    world_.trace("link {} to {} for {} us: cut {}, stalled {}, loss {}%, delay {} us", sender, receiver,
                 duration_ns / kMicrosecondNs, link.is_cut, link.is_stream_stalled, link.loss_percent,
                 (link.extra_delay_ns + link.jitter_ns) / kMicrosecondNs);
    world_.links[sender][receiver] = link;
    scheduler_.schedule(duration_ns, [this, sender, receiver] { world_.links[sender][receiver] = {}; });
  }

  NodeIndex draw_peer(NodeIndex node) { return (node + 1 + scheduler_.draw_below(2)) % kGroupSize; }

  void cut_node(NodeIndex node, Process&, MonotonicNs duration_ns) {
    const std::uint64_t directions = std::min<std::uint64_t>(1 + scheduler_.draw_below(5), 3);
    for (const NodeIndex peer : {(node + 1) % kGroupSize, (node + 2) % kGroupSize}) {
      const MonotonicNs link_ns =
          scheduler_.draw_percent(50) ? duration_ns : scheduler_.draw_between(duration_ns, kMaxFaultNs);
      if ((directions & 1) != 0) change_link(node, peer, link_ns, {.is_cut = true});
      if ((directions & 2) != 0) change_link(peer, node, link_ns, {.is_cut = true});
    }
  }

  void cut_link(NodeIndex node, Process&, MonotonicNs duration_ns) {
    const NodeIndex peer = draw_peer(node);
    change_link(node, peer, duration_ns, {.is_cut = true});
    if (scheduler_.draw_percent(50)) change_link(peer, node, duration_ns, {.is_cut = true});
  }

  void degrade_link(NodeIndex node, Process&, MonotonicNs duration_ns) {
    change_link(node, draw_peer(node), duration_ns,
                {.loss_percent = static_cast<std::uint32_t>(scheduler_.draw_below(60)),
                 .duplicate_percent = static_cast<std::uint32_t>(scheduler_.draw_below(100)),
                 .extra_delay_ns = scheduler_.draw_scale(10 * kMicrosecondNs, 2 * kRoundNs),
                 .jitter_ns = scheduler_.draw_scale(10 * kMicrosecondNs, 2 * kRoundNs)});
  }

  void impair_links(NodeIndex node, Process&, MonotonicNs duration_ns) {
    const Link link =
        create_half_working_link(static_cast<LinkFault>(scheduler_.draw_below(kLinkFaultCount)));
    for (const NodeIndex peer : {(node + 1) % kGroupSize, (node + 2) % kGroupSize}) {
      change_link(node, peer, duration_ns, link);
      if (scheduler_.draw_percent(50)) change_link(peer, node, duration_ns, link);
    }
  }

  void stall_stream(NodeIndex node, Process&, MonotonicNs duration_ns) {
    for (const NodeIndex peer : {draw_peer(node), draw_peer(node)})
      change_link(node, peer, duration_ns, {.is_stream_stalled = true});
  }

  void pause_node(NodeIndex node, Process& process, MonotonicNs duration_ns) {
    world_.trace("node {} pauses for {} us", node, duration_ns / kMicrosecondNs);
    process.pause_at_any_step(duration_ns);
  }

  void stall_task(NodeIndex node, Process& process, MonotonicNs duration_ns) {
    const std::string name = draw_task_name(scheduler_, process);
    world_.trace("node {} stalls {} for {} us", node, name, duration_ns / kMicrosecondNs);
    process.stall_tasks_at_any_step(name, duration_ns);
  }

  void drop_carrier(NodeIndex node, Process& process, MonotonicNs duration_ns) {
    world_.trace("node {} has no carrier for {} us", node, duration_ns / kMicrosecondNs);
    process.get_port().drop_carrier(duration_ns);
  }

  void impair_disk(NodeIndex, Process& process, MonotonicNs duration_ns) {
    inject_disk_fault(world_, process, duration_ns);
  }

  void reload_settings(NodeIndex node, Process&, MonotonicNs) {
    if (Process* primary = world_.find_primary()) start_reload(world_, *primary, result_);
    world_.handle_transition(node);
  }

  void end_connection(NodeIndex node, Process&, MonotonicNs) {
    if (Process* primary = world_.find_primary()) start_termination(world_, *primary, result_);
    world_.handle_transition(node);
  }

  // The node may be a candidate, or a winner whose first batch is not committed.
  void depose_primary(NodeIndex node, Process&, MonotonicNs) {
    const Process* primary = world_.find_primary();
    force_election(world_, primary != nullptr ? primary->get_node() : node);
  }

  void reset_connection(NodeIndex node, Process& process, MonotonicNs) {
    process.get_network().reset_connection(draw_peer(node));
  }

  void switch_over(NodeIndex node, Process& process, MonotonicNs) {
    process.post_to_member([&world = world_, node, target = draw_peer(node)](group::Member& member) {
      if (member.request_switchover(target)) return;
      world.trace("node {} starts a switchover", node);
      world.handle_transition(world.scheduler.draw_below(kGroupSize));
    });
  }

  void schedule_restart(NodeIndex node, bool is_disk_damaged) {
    has_lost_memory_ = true;
    restart_ns_[node] =
        scheduler_.get_time_ns() + scheduler_.draw_scale(100 * kMicrosecondNs, 100 * kMillisecondNs);
    is_disk_damaged_[node] = is_disk_damaged;
  }

  // Most runs keep one node's memory, or they would spend their time waiting for a recovery.
  [[nodiscard]] bool may_lose_memory(NodeIndex node) const {
    for (NodeIndex other = 0; other < kGroupSize && !allows_double_loss_; ++other) {
      const auto& process = world_.machines[other].process;
      if (other != node && !(process && process->get_host().has_committed_state())) return false;
    }
    return true;
  }

  void crash_node(NodeIndex node, Process& process, MonotonicNs) {
    if (!may_lose_memory(node)) return;
    process.crash_at_any_step();
    schedule_restart(node, true);
  }

  void restart_node(NodeIndex node, Process& process, MonotonicNs) {
    if (process.is_paused()) return;
    world_.trace("node {} is asked to stop", node);
    process.stop_cleanly();
    schedule_restart(node, may_lose_memory(node) && scheduler_.draw_percent(50));
  }

  void replace_machine(NodeIndex node, Process& process, MonotonicNs duration_ns) {
    Machine& machine = world_.machines[node];
    // Three old machines would be a second group on the same addresses.
    const auto replaced_count = std::ranges::count_if(
        world_.machines, [](const Machine& other) { return other.replaced != nullptr; });
    if (machine.replaced || replaced_count == 2 || !may_lose_memory(node)) return;
    world_.trace("node {} is replaced", node);
    if (scheduler_.draw_percent(70)) process.pause(duration_ns);
    machine.replaced = std::exchange(machine.process, nullptr);
    machine.disk.clear();
    schedule_restart(node, false);
  }

  void recover_group(NodeIndex, Process& process, MonotonicNs) {
    process.post_to_member([&world = world_, &result = result_](group::Member& member) {
      start_recovery(world, member, result, Loss::kEverything);
    });
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  std::vector<Fault> faults_;
  bool allows_double_loss_ = scheduler_.draw_percent(30);
  bool has_lost_memory_ = false;
  MonotonicNs end_ns_ = 0;
  std::array<MonotonicNs, kGroupSize> restart_ns_{};
  std::array<bool, kGroupSize> is_disk_damaged_{};
  DiskImage backup_;
};

}  // namespace

void run_overlapping_faults(World& world, RunResult& result) { OverlappingFaults(world, result).run(); }

}  // namespace ftnat::simulation
