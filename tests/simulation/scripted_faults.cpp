// Sequences of faults that each lose records, or let a stale node emit, unless one particular rule holds.
// Random schedules reach them in only a few runs of a thousand. The seed still chooses the nodes and the
// timing.
#include "group/messages.h"
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

class ScriptedFaults {
 public:
  ScriptedFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {
    assign_roles();
  }

  // The primary is cut off and never hears of its successor. Then a node of the new epoch restarts and meets
  // it.
  void restart_beside_old_primary() {
    world_.links[first_][second_].duplicate_percent = world_.links[second_][first_].duplicate_percent = 100;
    run_rounds(1);
    world_.links = {};
    const NodeIndex old_primary = primary_;
    isolate_node(old_primary);
    wait_for_takeover();
    const NodeIndex voter = first_ == old_primary ? second_ : first_;
    const NodeIndex restarted = scheduler_.draw_percent(50) ? primary_ : voter;
    if (restarted == voter) set_links(voter, primary_, {.is_cut = true});
    get_process(restarted).crash();
    run_rounds(1);
    set_links(restarted, old_primary, {});
    world_.start_process(restarted);
  }

  // Only one replica has the committed batches. It loses them, and the primary is cut off before it has them
  // again.
  void lose_acknowledged_batches() {
    restart_cleanly(first_);
    const DiskImage backup = world_.machines[first_].disk;
    wait_for_protection(world_);
    world_.links[primary_][second_].is_stream_stalled = true;
    run_rounds(1);
    world_.links[primary_][first_].is_stream_stalled = true;
    if (scheduler_.draw_percent(50)) {
      get_process(first_).get_host().lose_state();
    } else {
      restart_cleanly(first_, &backup);
    }
    run_rounds(1);
    isolate_node(primary_);
    run_rounds(3);  // A fetch that is no longer needed backs off before the next one.
  }

  // A lagging replica hears of the new epoch but gets none of its log. Then it meets the old primary.
  void take_over_with_lagging_replica() {
    world_.links[primary_][second_].is_stream_stalled = true;
    world_.links[first_][second_].is_stream_stalled = true;
    run_rounds(1);
    isolate_node(primary_);
    run_rounds(3);
    isolate_node(first_);
    set_links(primary_, second_, {});
  }

  // The primary is elected again with batches that no replica has, and still cannot send them.
  void reelect_primary_with_unsent_batches() {
    set_links(first_, second_, {.is_cut = true});
    world_.change_links(primary_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    run_rounds(1);
    restart_cleanly(primary_);
  }

  // Figure 8 of the Raft paper. The primary is elected again, and sends its old batches to one replica. The
  // other has the first batch of an epoch in between, and so replaces them.
  void replace_resent_batches() {
    world_.change_links(primary_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    scheduler_.run_for(kRoundNs / 3);
    set_links(first_, second_, {.is_stream_stalled = true});
    isolate_node(primary_);
    wait_for_new_epoch();
    if (get_process(second_).get_status().role == group::Role::kPrimary) std::swap(first_, second_);
    isolate_node(first_);
    world_.handle_transition = [&primary = get_process(primary_)](NodeIndex) {
      primary.stall_tasks("replay", 24 * kRoundNs);
    };
    set_links(primary_, second_, {});
    world_.run_until(
        [&] {
          return get_process(second_).get_status().position == get_process(primary_).get_status().position;
        },
        5 * kRoundNs);
    scheduler_.run_for(kRoundNs / 2);
    world_.handle_transition = [](NodeIndex) {};
    if (scheduler_.draw_percent(50)) {
      // That replica first wins an epoch, and so replays the batches.
      world_.links[second_][primary_].is_stream_stalled = true;
      wait_for_new_epoch();
      std::swap(primary_, second_);
    }
    isolate_node(primary_);
    set_links(first_, second_, {});
  }

  // Batches of the old epoch reach a replica just after its vote.
  void deliver_batches_after_vote() {
    world_.change_links(primary_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    world_.handle_transition = [&world = world_, old_primary = primary_](NodeIndex winner) {
      if (winner == old_primary) return;
      const NodeIndex voter = kGroupSize - winner - old_primary;
      world.links[winner][voter].is_cut = true;
      world.links[old_primary][voter] = {};
    };
    run_rounds(4);
    world_.handle_transition = [](NodeIndex) {};
  }

  // A replaced replica wakes and offers a lease to a primary that is cut off from the others.
  void wake_replaced_replica() {
    Machine& machine = world_.machines[first_];
    machine.replaced = std::exchange(machine.process, nullptr);
    machine.replaced_peer = kGroupSize;
    world_.start_process(first_);
    wait_for_protection(world_);
    isolate_node(primary_);
    machine.replaced_peer = primary_;
  }

  // A node gets packets while it learns nothing for longer than a lease and a hold limit, and the operator
  // removes permissions.
  void outlast_read_lease() {
    world_.settings.stray_percent = 100;
    const ForwardingLimits& limits = world_.settings.limits;
    const MonotonicNs duration_ns = limits.read_lease_ns + limits.hold_limit_ns;
    const NodeIndex node = scheduler_.draw_percent(30) ? primary_ : first_;
    const std::uint64_t choice = node == primary_ ? 0 : scheduler_.draw_below(3);
    if (scheduler_.draw_percent(30)) get_process(node).get_port().token_delay_ns = limits.read_lease_ns / 4;
    if (choice == 0) isolate_node(node);
    if (choice == 1) world_.links[primary_][node].is_stream_stalled = true;
    if (choice == 2) get_process(node).stall_tasks("replay", duration_ns);
    if (node == primary_) wait_for_takeover();
    (scheduler_.draw_percent(50) ? start_reload : start_termination)(world_, get_process(primary_), result_);
    scheduler_.run_for(duration_ns);
    get_process(node).get_port().token_delay_ns = 0;
    scheduler_.run_for(limits.read_lease_ns / 4);
  }

  // A node pauses for about a lease, between a worker's check and its transmit .
  void pause_before_transmit() {
    Process& process = get_process(world_.settings.is_cold() ? primary_ : scheduler_.draw_below(kGroupSize));
    world_.settings.stray_percent = 100;
    const MonotonicNs duration_ns =
        world_.settings.limits.read_lease_ns * (80 + scheduler_.draw_below(60)) / 100;
    process.get_port().before_transmit = [&process, duration_ns, is_paused = false]() mutable {
      if (std::exchange(is_paused, true)) return;
      process.pause(duration_ns);
      process.get_runner().sleep_for(0);
    };
    scheduler_.run_for(duration_ns);
  }

  // Primaries are deposed with batches that only they, or one replica, have. No node loses its memory, so no
  // count may be lost.
  void depose_primaries_with_tails() {
    for (int count = 0; count < 12; ++count) {
      const Process* primary = world_.find_primary();
      const NodeIndex node = primary != nullptr ? primary->get_node() : scheduler_.draw_below(kGroupSize);
      for (auto& links : world_.links) {
        for (Link& link : links) link.is_stream_stalled = scheduler_.draw_percent(40);
      }
      Process& process = get_process(scheduler_.draw_below(kGroupSize));
      process.stall_tasks_at_any_step(draw_task_name(scheduler_, process),
                                      scheduler_.draw_between(0, 2 * kRoundNs));
      force_election(world_, node);
      scheduler_.run_for(scheduler_.draw_between(0, 2 * kRoundNs));
    }
  }

  // One replica stores batches, and emits by them, but its Acks are lost. It takes over and tells the old
  // primary to truncate its log, and then none of its batches arrives.
  void truncate_beside_unknown_commits() {
    world_.settings.stray_percent = 100;
    world_.links[primary_][second_].is_stream_stalled = true;
    world_.change_links(first_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    scheduler_.run_for(kRoundNs / 3);
    world_.links[primary_][first_].is_stream_stalled = true;
    wait_for_new_epoch();
    world_.links[primary_][first_] = {};
    run_rounds(1);
    isolate_node(first_);
  }

  // The primary is cut off while it takes a snapshot. It returns with a lease, and may be unable to undo its
  // tail at once.
  void delay_undo() {
    scheduler_.run_for(kSecondNs / 2 - 2 * kRoundNs);
    world_.is_traffic_paused = true;  // The flows expire, so that only the lost tail has them.
    scheduler_.run_for(kSecondNs / 2);
    world_.is_traffic_paused = false;
    world_.stray_node = primary_;
    const MonotonicNs interval_ns = std::exchange(world_.settings.packet_interval_ns, kMillisecondNs / 5);
    isolate_node(primary_);
    run_rounds(2);
    world_.links = {};
    if (scheduler_.draw_percent(50)) {
      get_process(primary_).stall_tasks("replay", 8 * kRoundNs);
      for (const NodeIndex peer : {first_, second_})
        get_process(primary_).get_network().reset_connection(peer);
      // Its requests would repeat the lost changes.
      world_.change_links(primary_, true, false,
                          [](Link& link) { link.max_message_bytes = sizeof(group::Ack); });
    }
    run_rounds(12);
    world_.stray_node.reset();
    world_.settings.packet_interval_ns = interval_ns;
    get_process(primary_).crash();
    world_.start_process(primary_);
  }

  // A replica repeats requests that the primary has run.
  void lose_answers() {
    world_.settings.stray_percent = 100;
    world_.links[primary_][first_].is_stream_stalled = true;
    run_rounds(1);
    get_process(first_).get_network().reset_connection(primary_);
  }

  // Packets arrive while a worker holds an old reading of its clock, and no new barrier corrects it.
  void stall_workers() {
    world_.settings.stray_percent = 100;
    for (int count = 0; count < 8; ++count) {
      for (const NodeIndex node : {first_, second_}) {
        get_process(node).stall_tasks_at_any_step("worker", 4 * kRoundNs);
        get_process(node).stall_tasks("replay", 4 * kRoundNs + kMillisecondNs);
      }
      run_rounds(5);
    }
  }

  // The ports of connections that have expired, or that the operator has ended, are freed.
  void free_ports() {
    for (int count = 0; count < 12; ++count) {
      start_termination(world_, get_process(primary_), result_);
      run_rounds(10);
    }
  }

  // Grants are slow to reach the primary, and then nothing reaches it, or nothing leaves it.
  void cut_primary_one_way() {
    const MonotonicNs delay_ns = scheduler_.draw_percent(50) ? 0 : kRoundNs / 4;
    world_.change_links(primary_, false, true, [&](Link& link) { link.extra_delay_ns = delay_ns; });
    run_rounds(1);
    const bool is_outgoing = scheduler_.draw_percent(50);
    world_.change_links(primary_, is_outgoing, !is_outgoing, [](Link& link) { link.is_cut = true; });
    wait_for_takeover();
  }

  // Heartbeats pass, and the log does not.
  void stall_primary_log() {
    world_.change_links(primary_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    run_rounds(5);
    wait_for_takeover();
  }

  // The replica that wins the election cannot replay, and the other one needs its vote.
  void stall_promotion() {
    world_.handle_transition = [&world = world_](NodeIndex winner) {
      world.machines[winner].process->stall_tasks("replay", 60 * kRoundNs);
      world.scheduler.schedule(0, [&world] { world.handle_transition = [](NodeIndex) {}; });
    };
    isolate_node(primary_);
    run_rounds(20);
    wait_for_takeover();
  }

  // A replica restarts and commits batches while the other is cut off. Then its disk is replaced by the one
  // from before that run, and only the node that never heard of the run remembers anything.
  void restore_disk_from_before_unseen_run() {
    isolate_node(second_);
    run_rounds(1);
    restart_cleanly(first_);
    const DiskImage backup = world_.machines[first_].disk;
    const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
    run_rounds(10);
    scheduler_.run_for(world_.settings.max_replay_ns);
    if (world_.packet_checker.get_emitted_count() == emitted_count)
      throw Violation("P5: two nodes do not resume after a clean restart:" + world_.describe_nodes());
    restart_cleanly(first_, &backup);
    world_.links = {};
    const bool loses_memory = scheduler_.draw_percent(50);
    if (loses_memory) {
      get_process(primary_).crash();
      // Otherwise its disk shows that the log went on.
      if (scheduler_.draw_percent(50)) world_.machines[primary_].disk.clear();
      world_.start_process(primary_);
    } else {
      isolate_node(primary_);
    }
    run_rounds(8);
    world_.links = {};
    restore_service(world_, result_, loses_memory);
  }

  // Nothing frees the primary's log, or writes it to its disk.
  void stall_primary_dispatcher() {
    Process& primary = get_process(primary_);
    // A small log would fill up during a long replay.
    world_.settings.max_replay_ns = std::min(world_.settings.max_replay_ns, kRoundNs);
    primary.stall_tasks("dispatch", 1500 * kMillisecondNs);
    scheduler_.run_for(kWorkerStallTimeoutNs);
    wait_for_takeover();
    scheduler_.run_for(kSecondNs);
  }

  // Nothing commits, and nobody can take over. The primary is asked for a reload and takes a snapshot, and
  // then it crashes.
  void crash_with_uncommitted_changes() {
    set_links(first_, second_, {.is_cut = true});
    scheduler_.run_for(kSecondNs - 4 * kRoundNs);  // Until shortly before the next snapshot.
    Process& primary = get_process(primary_);
    start_reload(world_, primary, result_);
    scheduler_.run_for(scheduler_.draw_between(0, 4 * world_.settings.delay_ns));
    world_.change_links(primary_, true, false, [](Link& link) { link.is_stream_stalled = true; });
    scheduler_.run_for(world_.settings.limits.read_lease_ns + 4 * kRoundNs);
    primary.crash();
    world_.start_process(primary_);
  }

  void fill_replica_log() {
    Process& replica = get_process(first_);
    const MonotonicNs stall_ns = 1500 * kMillisecondNs;
    replica.stall_tasks("replay", stall_ns);
    scheduler_.run_for(stall_ns);
  }

 private:
  void assign_roles() {
    primary_ = world_.find_primary()->get_node();
    first_ = (primary_ + 1 + scheduler_.draw_below(2)) % kGroupSize;
    second_ = kGroupSize - primary_ - first_;
  }
  Process& get_process(NodeIndex node) { return *world_.machines[node].process; }
  void run_rounds(std::int64_t count) {
    scheduler_.run_for(count * kRoundNs + scheduler_.draw_between(0, kRoundNs / 4));
  }
  void set_links(NodeIndex node, NodeIndex peer, const Link& link) {
    world_.links[node][peer] = world_.links[peer][node] = link;
  }
  void isolate_node(NodeIndex node) {
    world_.change_links(node, true, true, [](Link& link) { link.is_cut = true; });
  }

  void wait_for_new_epoch() {
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    world_.run_until([&] { return world_.log_checker.get_epoch_count() > epoch_count; }, kSecondNs);
  }

  void wait_for_takeover() {
    const auto has_new_primary = [&] {
      return world_.find_primary() != nullptr && world_.find_primary()->get_node() != primary_;
    };
    if (!world_.run_until(has_new_primary, 3 * kRoundNs + world_.settings.max_replay_ns)) {
      throw Violation("P5: no replica takes over:" + world_.describe_nodes());
    }
    assign_roles();
  }

  void restart_cleanly(NodeIndex node, const DiskImage* disk = nullptr) {
    get_process(node).stop_cleanly();
    wait_for_clean_stops(world_);
    if (disk != nullptr) world_.machines[node].disk = *disk;
    world_.start_process(node);
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  NodeIndex primary_ = 0;
  NodeIndex first_ = 0;  // The replicas.
  NodeIndex second_ = 0;
};

struct Script {
  std::string_view name;
  void (ScriptedFaults::*run)();
};

#define FTNAT_SCRIPT(name) (Script{#name, &ScriptedFaults::name})
constexpr std::array kScripts = {FTNAT_SCRIPT(restart_beside_old_primary),
                                 FTNAT_SCRIPT(lose_acknowledged_batches),
                                 FTNAT_SCRIPT(take_over_with_lagging_replica),
                                 FTNAT_SCRIPT(deliver_batches_after_vote),
                                 FTNAT_SCRIPT(wake_replaced_replica),
                                 FTNAT_SCRIPT(outlast_read_lease),
                                 FTNAT_SCRIPT(pause_before_transmit),
                                 FTNAT_SCRIPT(depose_primaries_with_tails),
                                 FTNAT_SCRIPT(free_ports),
                                 FTNAT_SCRIPT(cut_primary_one_way),
                                 FTNAT_SCRIPT(fill_replica_log),
                                 FTNAT_SCRIPT(reelect_primary_with_unsent_batches),
                                 FTNAT_SCRIPT(stall_primary_log),
                                 FTNAT_SCRIPT(stall_promotion),
                                 FTNAT_SCRIPT(replace_resent_batches),
                                 FTNAT_SCRIPT(stall_primary_dispatcher),
                                 FTNAT_SCRIPT(crash_with_uncommitted_changes),
                                 FTNAT_SCRIPT(restore_disk_from_before_unseen_run),
                                 FTNAT_SCRIPT(truncate_beside_unknown_commits),
                                 FTNAT_SCRIPT(delay_undo),
                                 FTNAT_SCRIPT(lose_answers),
                                 FTNAT_SCRIPT(stall_workers)};
#undef FTNAT_SCRIPT

}  // namespace

SeedSequence get_script_seeds(std::string_view name) {
  const std::uint64_t index = std::ranges::find(kScripts, name, &Script::name) - kScripts.begin();
  if (index == kScripts.size()) throw std::invalid_argument(fmt::format("there is no script {}", name));
  return {get_schedule_seeds(Schedule::kScriptedFaults).get_seed(index), kScheduleCount * kScripts.size()};
}

void run_scripted_faults(World& world, RunResult& result) {
  bootstrap_group(world);
  const Script& script = kScripts.at(world.seed / kScheduleCount % kScripts.size());
  world.trace("script {}", script.name);
  ScriptedFaults faults(world, result);
  (faults.*script.run)();
  ++result.fault_count;
  world.scheduler.run_for(5 * kRoundNs);
  world.links = {};
  restore_service(world, result, false);
  world.scheduler.run_for(4 * kRoundNs);
}

}  // namespace ftnat::simulation
