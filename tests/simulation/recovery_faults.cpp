// The faults after which a group recovers by itself: power losses, and crashes during a rolling restart,
// among cuts, reboots and one stale disk. The RecoveryChecker judges each recovery, and in the end the group
// must serve without an operator unless its status names one of the documented obstacles.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

class RecoveryFaults {
 public:
  RecoveryFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {}

  void run() {
    world_.settings.recovers_automatically = true;
    world_.settings.has_true_wall_clocks = true;
    world_.settings.max_replay_ns = std::min(world_.settings.max_replay_ns, 20 * kMillisecondNs);
    bootstrap_group(world_);
    for (int round = 0; round < kRoundCount; ++round) {
      has_changed_disk_ = false;
      const NodeIndex first = scheduler_.draw_below(kGroupSize);
      const NodeIndex second = (first + 1 + scheduler_.draw_below(2)) % kGroupSize;
      const std::uint64_t choice = scheduler_.draw_below(4);
      if (choice == 0) lose_power();
      if (choice == 1) inject_random_faults();
      if (choice >= 2) disturb_rolling_restart(first, second, kGroupSize - first - second);
      world_.links = {};
      for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node);
      expect_service();
    }
  }

 private:
  static constexpr int kRoundCount = 2;
  static constexpr MonotonicNs kLongestPauseNs = 700 * kMillisecondNs;

  void run_briefly() { scheduler_.run_for(scheduler_.draw_scale(100 * kMicrosecondNs, kLongestPauseNs)); }
  // Long enough for an admission, a fetch or a first recovery.
  void run_until_settled() { scheduler_.run_for(scheduler_.draw_between(8 * kRoundNs, 2 * kLongestPauseNs)); }

  void set_link_cut(NodeIndex node, NodeIndex peer, bool is_cut) {
    world_.trace("link {} and {}: cut {}", node, peer, is_cut);
    world_.links[node][peer].is_cut = world_.links[peer][node].is_cut = is_cut;
  }

  void isolate_node(NodeIndex node) {
    world_.links = {};
    for (const NodeIndex offset : {1, 2}) set_link_cut(node, (node + offset) % kGroupSize, true);
  }

  void end_process(NodeIndex node, bool is_clean) {
    Machine& machine = world_.machines[node];
    if (!machine.process) return;
    ++result_.fault_count;
    if (is_clean) {
      world_.trace("node {} is asked to stop", node);
      machine.process->stop_cleanly();
      world_.run_until([&] { return !machine.process; }, kSecondNs);
    }
    if (machine.process) machine.process->crash();
    if (is_clean && scheduler_.draw_percent(30)) world_.reboot_machine(node);
    backups_[node].push_back(machine.disk);
  }

  void start_node(NodeIndex node, std::uint64_t disk_fault_percent = 15) {
    if (world_.machines[node].process) return;
    const std::vector<DiskImage>& backups = backups_[node];
    if (!has_changed_disk_ && !backups.empty() && scheduler_.draw_percent(disk_fault_percent)) {
      has_changed_disk_ = true;
      if (scheduler_.draw_percent(50)) {
        change_disk(world_, node, backups[scheduler_.draw_below(backups.size())]);
      } else {
        world_.trace("the volume of node {} is rolled back by one run", node);
        world_.machines[node].disk = backups[backups.size() - std::min<std::size_t>(backups.size(), 2)];
      }
    }
    world_.start_process(node);
  }

  // One node may keep its memory, and may have been cut off. The power may fail again during the recovery.
  void lose_power() {
    do {
      const NodeIndex first = scheduler_.draw_below(kGroupSize);
      if (scheduler_.draw_percent(40)) {
        isolate_node(first);
        run_briefly();
      }
      for (NodeIndex offset = scheduler_.draw_percent(30) ? 1 : 0; offset < kGroupSize; ++offset) {
        end_process((first + offset) % kGroupSize, false);
        scheduler_.run_for(scheduler_.draw_scale(kMicrosecondNs, 30 * kMillisecondNs));
      }
      if (scheduler_.draw_percent(60)) world_.links = {};
      for (NodeIndex offset = 0; offset < kGroupSize; ++offset) {
        start_node((first + kGroupSize - offset) % kGroupSize);
        if (scheduler_.draw_percent(30)) run_briefly();
      }
      scheduler_.run_for(scheduler_.draw_between(7 * kRoundNs, 10 * kRoundNs));
    } while (scheduler_.draw_percent(30));
  }

  void inject_random_faults() {
    for (std::uint64_t count = 4 + scheduler_.draw_below(10); count > 0; --count) {
      const NodeIndex node = scheduler_.draw_below(kGroupSize);
      const std::shared_ptr<Process> process = world_.machines[node].process;
      const std::uint64_t choice = scheduler_.draw_below(8);
      if (!process) {
        start_node(node);
      } else if (choice < 4) {
        end_process(node, choice == 0);
        if (scheduler_.draw_percent(60)) start_node(node);
      } else if (choice == 4) {
        process->pause_at_any_step(scheduler_.draw_scale(kMillisecondNs, kLongestPauseNs));
      } else if (choice == 5) {
        set_link_cut(node, (node + 1) % kGroupSize, true);
      } else {
        world_.links = {};
      }
      run_briefly();
    }
  }

  // `witness` may miss a part of the log before the stop, or a whole run after it.
  void disturb_rolling_restart(NodeIndex stopped, NodeIndex crashed, NodeIndex witness) {
    if (scheduler_.draw_percent(25)) {
      world_.links[crashed][witness].is_stream_stalled = world_.links[stopped][witness].is_stream_stalled =
          true;
      run_briefly();
    }
    if (scheduler_.draw_percent(85)) {
      end_process(stopped, true);
    } else {
      isolate_node(witness);
    }
    if (scheduler_.draw_percent(50)) {
      isolate_node(witness);
      start_node(stopped, 0);
      run_until_settled();
      if (scheduler_.draw_percent(50)) end_process(stopped, scheduler_.draw_percent(50));
    }
    end_process(crashed, false);
    if (world_.machines[stopped].process) {
      isolate_node(stopped);
    } else {
      world_.links = {};
    }
    const bool restarts_crashed_node_first = scheduler_.draw_percent(60);
    start_node(restarts_crashed_node_first ? crashed : stopped, restarts_crashed_node_first ? 15 : 70);
    if (scheduler_.draw_percent(70)) run_until_settled();
    start_node(restarts_crashed_node_first ? stopped : crashed, 70);
  }

  void expect_service() {
    scheduler_.run_for(kLongestPauseNs);
    for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node, 0);
    wait_for_automatic_recovery(world_);
    wait_for_protection(world_);
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  bool has_changed_disk_ = false;  // In this round.
  std::array<std::vector<DiskImage>, kGroupSize> backups_;
};

}  // namespace

void run_recovery_faults(World& world, RunResult& result) { RecoveryFaults(world, result).run(); }

}  // namespace ftnat::simulation
