// Nodes start from rolled-back or copied disks of any earlier time, of peers and of other groups, between
// runs without replication, new groups, and recoveries that a cut or a power loss disturbs.
//
// Each run of the group confirms a reload, and the number of ports that it denies serves as the version of
// the state. One property must hold: the last confirmed version survives if any node that takes part has it.
// Epochs repeat between the histories, so the other checkers are off, and there is no traffic.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

class HistoryFaults {
 public:
  HistoryFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {}

  void run() {
    world_.settings.are_hosts_observed = false;
    world_.settings.has_true_wall_clocks = true;
    world_.settings.max_replay_ns = std::min(world_.settings.max_replay_ns, kMillisecondNs);
    world_.is_traffic_paused = true;
    start_new_group();
    for (int round = 0; round < kRoundCount; ++round) {
      confirm_version();
      has_replaced_disk_ = false;
      if (scheduler_.draw_percent(25)) {
        restart_cleanly();
      } else {
        disturb_running_group();
        restart_after_faults();
      }
      for (const NodeIndex node : draw_order()) start_node(node);
      expect_protection();
    }
  }

 private:
  static constexpr int kRoundCount = 4;

  [[nodiscard]] Process* find_process(NodeIndex node) const { return world_.machines[node].process.get(); }

  static int get_version(Process& process) {
    const auto policy = process.get_components().state.share_policy();
    if (!policy || policy->get_settings().firewall_rules.empty()) return 0;
    return policy->get_settings().firewall_rules[0].destination_ports[0].last + 1 - kFirstDeniedPort;
  }

  std::array<NodeIndex, kGroupSize> draw_order() {
    const NodeIndex first = scheduler_.draw_below(kGroupSize);
    const NodeIndex second = (first + 1 + scheduler_.draw_below(2)) % kGroupSize;
    return {first, second, kGroupSize - first - second};
  }

  void expect(bool condition, std::string_view violation) const {
    if (!condition) throw Violation(std::string(violation) + ":" + world_.describe_nodes());
  }

  bool wait_for_primary(MonotonicNs timeout_ns) {
    return world_.run_until([&] { return world_.find_primary() != nullptr; }, timeout_ns);
  }

  // Every node must then have the state of the primary.
  void expect_protection() {
    const auto has_one_state = [&] {
      return world_.is_protected() && get_version(*find_process(0)) == get_version(*find_process(1)) &&
             get_version(*find_process(1)) == get_version(*find_process(2));
    };
    expect(world_.run_until(has_one_state, 3 * kSecondNs), "P5: the group does not become protected");
  }

  // Returns once every running node has synced the reload.
  void confirm_version() {
    std::optional<Process::Refusal> outcome;
    ++version_;
    for (int attempt = 0; !outcome || *outcome; ++attempt) {
      expect(attempt < 5 && wait_for_primary(3 * kSecondNs), "P5: no reload succeeds");
      outcome.reset();
      world_.find_primary()->change_settings(
          create_nat_settings(version_, world_.settings.filtering, world_.settings.has_ipv6),
          [&](const Process::Refusal& refusal) { outcome = refusal; });
      expect(world_.run_until([&] { return outcome.has_value(); }, 60 * kSecondNs),
             "P5: a reload does not end");
    }
    expect(wait_for_primary(3 * kSecondNs), "P5: service stops");
    version_epoch_ = world_.far_end.fence_epoch;
    is_loss_accepted_ = false;
    world_.trace("version {} is confirmed", version_);
  }

  void stop_nodes(std::span<const NodeIndex> nodes, std::uint64_t clean_percent) {
    const bool is_simultaneous = scheduler_.draw_percent(40);
    for (const NodeIndex node : nodes) {
      Process* const process = find_process(node);
      if (process == nullptr) continue;
      if (scheduler_.draw_percent(clean_percent)) {
        world_.trace("node {} is asked to stop", node);
        process->stop_cleanly();
      } else {
        process->crash();
      }
      if (!is_simultaneous) wait_for_stop(node);
    }
    for (const NodeIndex node : nodes) wait_for_stop(node);
    for (const NodeIndex node : nodes) backups_[node].push_back(world_.machines[node].disk);
  }

  void wait_for_stop(NodeIndex node) {
    expect(world_.run_until([&] { return find_process(node) == nullptr; }, 25 * kSecondNs),
           "a node does not stop");
  }

  void start_node(NodeIndex node) {
    if (find_process(node) != nullptr) return;
    world_.start_process(node);
    world_.trace("node {} has version {}", node, get_version(*find_process(node)));
  }

  void start_new_group() {
    world_.trace("a new group starts");
    for (Machine& machine : world_.machines) machine.disk.clear();
    for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node, true);
    expect_protection();
  }

  void restart_fence() {
    if (!scheduler_.draw_percent(50)) return;
    world_.trace("the fence restarts");
    world_.far_end.fence_epoch = 0;
  }

  void replace_disk(NodeIndex node) {
    ++result_.fault_count;
    has_replaced_disk_ = true;
    const NodeIndex owner = scheduler_.draw_percent(70) ? node : scheduler_.draw_below(kGroupSize);
    if (backups_[owner].empty() || scheduler_.draw_percent(20)) return change_disk(world_, node, {});
    const std::size_t index = scheduler_.draw_below(backups_[owner].size());
    const bool is_copy = scheduler_.draw_percent(50);
    world_.trace("node {} gets {} {} of {} of node {}", node, is_copy ? "backup" : "volume snapshot",
                 index + 1, backups_[owner].size(), owner);
    world_.machines[node].disk = is_copy ? copy_files(backups_[owner][index]) : backups_[owner][index];
  }

  // A group that ran later gives one node its disk: the original if it had another key, and otherwise a copy.
  void insert_foreign_disk(NodeIndex node) {
    ++result_.fault_count;
    const std::array own_disks = {world_.machines[0].disk, world_.machines[1].disk, world_.machines[2].disk};
    const Epoch fence_epoch = world_.far_end.fence_epoch;
    const bool is_copy = scheduler_.draw_percent(50);
    const char* const key_id =
        std::exchange(world_.settings.key_id, is_copy ? world_.settings.key_id : "other");
    const auto own_backups = backups_;
    start_new_group();
    stop_nodes(draw_order(), 70);
    const DiskImage disk = world_.machines[scheduler_.draw_below(kGroupSize)].disk;
    for (NodeIndex index = 0; index < kGroupSize; ++index) world_.machines[index].disk = own_disks[index];
    world_.trace("node {} gets {} disk of that group", node, is_copy ? "a copied" : "an original");
    world_.machines[node].disk = is_copy ? copy_files(disk) : disk;
    world_.far_end.fence_epoch = fence_epoch;
    world_.settings.key_id = key_id;
    backups_ = own_backups;
  }

  void interrupt_starts() {
    for (int count = 0; count < 8; ++count) {
      const NodeIndex node = scheduler_.draw_below(kGroupSize);
      if (Process* const process = find_process(node)) {
        world_.trace("node {} is asked to stop", node);
        process->stop_cleanly();
      } else {
        start_node(node);
      }
      scheduler_.run_for(scheduler_.draw_scale(10 * kMicrosecondNs, 150 * kMillisecondNs));
    }
    stop_nodes(draw_order(), 100);
  }

  // After a clean stop, one disk of any kind needs no operator.
  void restart_cleanly() {
    stop_nodes(draw_order(), 100);
    restart_fence();
    if (scheduler_.draw_percent(20)) {
      insert_foreign_disk(scheduler_.draw_below(kGroupSize));
    } else if (scheduler_.draw_percent(70)) {
      replace_disk(scheduler_.draw_below(kGroupSize));
    } else {
      interrupt_starts();
    }
    for (const NodeIndex node : draw_order()) {
      start_node(node);
      scheduler_.run_for(scheduler_.draw_scale(10 * kMicrosecondNs, 200 * kMillisecondNs));
    }
    expect_protection();
    expect(get_version(*world_.find_primary()) == version_, "P2: a clean restart loses a confirmed reload");
  }

  // Leaves backups of single nodes, and disks that lack the last version.
  void disturb_running_group() {
    const auto [first, second, third] = draw_order();
    if (scheduler_.draw_percent(50)) return;
    stop_nodes(std::array{first}, 70);
    scheduler_.run_for(4 * kRoundNs);
    if (scheduler_.draw_percent(50)) {
      stop_nodes(std::array{second}, 100);
      start_node(second);
    }
    confirm_version();
  }

  void run_alone(NodeIndex node) {
    world_.settings.is_replicated = false;
    start_node(node);
    confirm_version();
    stop_nodes(std::array{node}, 70);
    world_.settings.is_replicated = true;
  }

  void restart_after_faults() {
    const std::array order = draw_order();
    const bool keeps_memory = scheduler_.draw_percent(25);
    stop_nodes(std::span(order).first(keeps_memory ? 2 : 3),
               std::array{0, 50, 100}[scheduler_.draw_below(3)]);
    if (!keeps_memory) {
      restart_fence();
      if (const std::uint64_t choice = scheduler_.draw_below(5); choice == 0) {
        run_alone(scheduler_.draw_below(kGroupSize));
      } else if (choice == 1) {
        start_new_group();
        confirm_version();
        stop_nodes(draw_order(), 70);
      }
      restart_fence();
    }
    for (const NodeIndex node : std::span(order).first(scheduler_.draw_below(3))) replace_disk(node);
    while (!resume_service()) {
      stop_nodes(draw_order(), 0);
      restart_fence();
    }
  }

  // Starts two or three nodes, and acts as an operator who follows the messages. Returns false if the power
  // is to fail during the recovery.
  bool resume_service() {
    const std::array order = draw_order();
    for (const NodeIndex node : std::span(order).first(scheduler_.draw_percent(75) ? 3 : 2)) start_node(node);
    const auto is_empty = [&](NodeIndex node) {
      return find_process(node) == nullptr || find_process(node)->get_status().position.batch == 0;
    };
    if (std::ranges::all_of(order, is_empty)) start_node(order[2]);
    std::optional<NodeIndex> holder;
    Epoch known_epoch = 0;
    int copy_count = 0;
    for (const NodeIndex node : order) {
      if (find_process(node) == nullptr) continue;
      if (get_version(*find_process(node)) == version_) holder = node;
      known_epoch = std::max(known_epoch, find_process(node)->get_status().position.epoch);
      // A node whose run record has the epoch of that recovery may complete it without the operator.
      if (is_loss_accepted_)
        known_epoch = std::max(known_epoch, find_process(node)->get_status().adopted_epoch);
      // A node that kept running has caught up since it loaded its copy.
      if (find_process(node)->get_status().incarnation == 0 &&
          find_process(node)->get_components().disk_store.is_copy())
        ++copy_count;
    }
    const bool has_later_fence = version_epoch_ > known_epoch && world_.far_end.fence_epoch >= version_epoch_;
    scheduler_.run_for(4 * kRoundNs);  // A primary notices that it has lost its quorum.
    wait_for_automatic_recovery(world_);
    const bool needs_recovery = !wait_for_primary(500 * kMillisecondNs);
    expect(needs_recovery || !has_later_fence,
           "P2: the group resumes before an epoch that the fence has seen");
    expect(needs_recovery || copy_count < 2, "P2: the group resumes by itself from a copy");
    if (needs_recovery) {
      // Two nodes alone cannot tell which of them has a foreign disk.
      if (holder && !has_replaced_disk_ && scheduler_.draw_percent(40)) cut_link(order[1], order[2]);
      recover_group(order);
      if (scheduler_.draw_percent(25)) {
        scheduler_.run_for(scheduler_.draw_scale(kMillisecondNs, 100 * kMillisecondNs));
        world_.links = {};
        if (!holder) ++version_;  // The operator has accepted the loss.
        is_loss_accepted_ |= !holder;
        return false;
      }
      if (!wait_for_primary(3 * kSecondNs)) {
        // An accepted request can end with the demand for --from too.
        const std::string error = find_process(order[0])->get_status().operation.error;
        expect(
            demands_source(error) && !recover_from_newest_version(order) && wait_for_primary(3 * kSecondNs),
            "P5: a recovery fails: " + error);
      }
      world_.links = {};
    }
    expect(!holder || get_version(*world_.find_primary()) == version_,
           "P2: a reload that a node has is lost");
    if (!holder && !needs_recovery) forget_lost_history();
    return true;
  }

  void cut_link(NodeIndex first, NodeIndex second) {
    world_.trace("nodes {} and {} are cut from each other", first, second);
    world_.links[first][second].is_cut = world_.links[second][first].is_cut = true;
    scheduler_.run_for(4 * kRoundNs);
  }

  void recover_group(const std::array<NodeIndex, kGroupSize>& order) {
    ++result_.recovery_count;
    Process& process = *find_process(order[0]);
    Process::Refusal refusal = process.request_recover();
    world_.trace("recover on node {}: {}", order[0], refusal.value_or("accepted"));
    if (refusal && demands_source(*refusal)) refusal = recover_from_newest_version(order);
    expect(!refusal, "P5: a recovery is refused: " + refusal.value_or(""));
  }

  static bool demands_source(const std::string& error) { return error.find("--from") != std::string::npos; }

  Process::Refusal recover_from_newest_version(const std::array<NodeIndex, kGroupSize>& order) {
    const auto get_node_version = [&](NodeIndex node) {
      return find_process(node) == nullptr ? -1 : get_version(*find_process(node));
    };
    const NodeIndex source = std::ranges::max(order, {}, get_node_version);
    return find_process(order[0])->call_member(
        [source](group::Member& member) { return member.request_recover(source); });
  }

  // Neither a node nor the fence had a trace of the last version, so nothing marks it as superseded.
  void forget_lost_history() {
    backups_ = {};
    for (Machine& machine : world_.machines) {
      if (!machine.process) machine.disk.clear();
    }
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  std::uint16_t version_ = 0;
  Epoch version_epoch_ = 0;
  bool is_loss_accepted_ = false;   // Of the version of version_epoch_, in a recovery that was interrupted.
  bool has_replaced_disk_ = false;  // In this round.
  std::array<std::vector<DiskImage>, kGroupSize> backups_;
};

}  // namespace

void run_history_faults(World& world, RunResult& result) { HistoryFaults(world, result).run(); }

}  // namespace ftnat::simulation
