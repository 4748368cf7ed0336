// A coarse schedule that reaches the protocol's deep states often: each round sets every link for
// 25 to 75 ms, and may make one node lose its memory or its state.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint64_t kRoundCount = 14;

class PartitionRounds {
 public:
  explicit PartitionRounds(World& world) : world_(world), scheduler_(world.scheduler) {}

  void run_round() {
    const Process* primary = world_.find_primary();
    const NodeIndex node = primary != nullptr && scheduler_.draw_percent(35)
                               ? primary->get_node()
                               : scheduler_.draw_below(kGroupSize);
    const std::uint64_t choice = scheduler_.draw_below(8);
    if (choice < 4 && do_others_have_state(node)) restart_node(node, choice < 2);
    if (choice == 4 && do_others_have_state(node)) world_.machines[node].process->get_host().lose_state();
    for (NodeIndex first = 0; first < kGroupSize; ++first) {
      if (scheduler_.draw_percent(65)) change_link(first, (first + 1) % kGroupSize);
    }
    if (primary = world_.find_primary(); primary != nullptr && scheduler_.draw_percent(15)) {
      world_.machines[primary->get_node()].process->stall_tasks("worker", 4 * kRoundNs);
    }
    start_processes();
    scheduler_.run_for(scheduler_.draw_between(kRoundNs, 3 * kRoundNs));
    start_processes();
  }

  void start_processes() {
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (!world_.machines[node].process) world_.start_process(node);
    }
  }

 private:
  [[nodiscard]] bool do_others_have_state(NodeIndex node) const {
    return std::ranges::all_of(world_.machines, [&](const Machine& machine) {
      return machine.process &&
             (machine.process->get_node() == node || machine.process->get_host().has_committed_state());
    });
  }

  void change_link(NodeIndex first, NodeIndex second) {
    const std::uint64_t choice = scheduler_.draw_below(10);
    const Link link{
        .is_cut = choice < 4, .is_stream_stalled = choice < 6, .duplicate_percent = duplicate_percent_};
    world_.trace("link {} and {}: cut {}, stalled {}", first, second, link.is_cut, link.is_stream_stalled);
    world_.links[first][second] = world_.links[second][first] = link;
  }

  void restart_node(NodeIndex node, bool is_clean) {
    Machine& machine = world_.machines[node];
    if (is_clean) {
      machine.process->stop_cleanly();
    } else {
      machine.process->crash();
    }
    if (!world_.run_until([&] { return !machine.process; }, 4 * kRoundNs)) machine.process->crash();
    const DiskImage backup = is_clean ? std::exchange(backups_[node], machine.disk) : backups_[node];
    if (!is_clean || !backup.empty()) change_disk(world_, node, backup);
  }

  World& world_;
  Scheduler& scheduler_;
  std::uint32_t duplicate_percent_ = scheduler_.draw_percent(50) ? 0 : 30;
  std::array<DiskImage, kGroupSize> backups_;  // Taken after clean stops.
};

}  // namespace

void run_partition_rounds(World& world, RunResult& result) {
  bootstrap_group(world);
  PartitionRounds rounds(world);
  for (; result.fault_count < kRoundCount; ++result.fault_count) rounds.run_round();
  world.links = {};
  // A node that has started from a restored disk exits now, if the other peer knows of a later run.
  world.scheduler.run_for(kRoundNs);
  rounds.start_processes();
  restore_service(world, result, true);
}

}  // namespace ftnat::simulation
