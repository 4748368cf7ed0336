// Power losses after which the disks end at different batches and have different counts, with further faults
// while the replicas take their tails.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

class TailFaults {
 public:
  TailFaults(World& world, RunResult& result) : world_(world), scheduler_(world.scheduler), result_(result) {}
  ~TailFaults() {
    world_.handle_transition = [](NodeIndex) {};
  }

  void run() {
    world_.settings.recovers_automatically = true;
    world_.settings.has_true_wall_clocks = true;
    world_.settings.max_replay_ns = std::min(world_.settings.max_replay_ns, 20 * kMillisecondNs);
    bootstrap_group(world_);
    world_.handle_transition = [this](NodeIndex node) {
      if (remaining_fault_count_ == 0 || !scheduler_.draw_percent(50)) return;
      --remaining_fault_count_;
      scheduler_.schedule(scheduler_.draw_scale(kMicrosecondNs, 15 * kMillisecondNs),
                          [this, node] { inject_fault(node); });
    };
    for (int round = 0; round < kRoundCount; ++round) {
      scheduler_.run_for(scheduler_.draw_scale(kMillisecondNs, kSecondNs));
      make_disks_differ();
      remaining_fault_count_ = scheduler_.draw_below(3);
      for (NodeIndex node = 0; node < kGroupSize; ++node) restart_node(node);
      wait_for_service();
      remaining_fault_count_ = 0;
      scheduler_.run_for(kMaxFaultNs + kRoundNs);
      wait_for_service();
      wait_for_protection(world_);
      check_equal_counters(world_);
    }
  }

 private:
  static constexpr int kRoundCount = 2;
  static constexpr MonotonicNs kMaxFaultNs = 300 * kMillisecondNs;

  // A full disk leaves out the counts.
  void make_disks_differ() {
    for (Machine& machine : world_.machines) {
      if (scheduler_.draw_percent(30)) machine.process->get_disk().fill_disk(1 << 20);
    }
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      Process* primary = world_.find_primary();
      if (primary != nullptr && scheduler_.draw_percent(5)) start_reload(world_, *primary, result_);
      if (primary != nullptr && scheduler_.draw_percent(10)) force_election(world_, primary->get_node());
      if (scheduler_.draw_percent(60)) world_.machines[node].process->stall_disk(2 * kSecondNs);
      scheduler_.run_for(scheduler_.draw_scale(kMillisecondNs, 200 * kMillisecondNs));
    }
  }

  void restart_node(NodeIndex node) {
    if (world_.machines[node].process) world_.machines[node].process->crash();
    scheduler_.schedule(scheduler_.draw_scale(10 * kMicrosecondNs, kRoundNs), [&world = world_, node] {
      if (!world.machines[node].process) world.start_process(node);
    });
  }

  void wait_for_service() {
    scheduler_.run_for(4 * kRoundNs);
    wait_for_automatic_recovery(world_);
  }

  void inject_fault(NodeIndex node) {
    if (scheduler_.draw_percent(40)) node = scheduler_.draw_below(kGroupSize);
    const std::shared_ptr<Process> process = world_.machines[node].process;
    if (!process) return;
    ++result_.fault_count;
    const MonotonicNs duration_ns = scheduler_.draw_scale(kMillisecondNs, kMaxFaultNs);
    const std::uint64_t choice = scheduler_.draw_below(8);
    world_.trace("node {} gets fault {} for {} us", node, choice, duration_ns / kMicrosecondNs);
    if (choice == 0) restart_node(node);
    for (NodeIndex other = 0; choice == 1 && other < kGroupSize; ++other) restart_node(other);
    if (choice == 2) process->pause_at_any_step(duration_ns);
    if (choice == 3) process->stall_tasks_at_any_step("tail", duration_ns);
    if (choice == 4) process->stall_disk(duration_ns);
    if (choice < 5) return;
    const auto field =
        std::array{&Link::is_cut, &Link::is_stream_stalled, &Link::is_bulk_stalled}[choice - 5];
    world_.change_links(node, true, true, [field](Link& link) { link.*field = true; });
    scheduler_.schedule(duration_ns, [&world = world_, node, field] {
      world.change_links(node, true, true, [field](Link& link) { link.*field = false; });
    });
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  std::uint64_t remaining_fault_count_ = 0;  // In this round.
};

}  // namespace

void run_tail_faults(World& world, RunResult& result) { TailFaults(world, result).run(); }

}  // namespace ftnat::simulation
