// The failure model proper: one machine fails at a time, and the group is protected again before the next.
#include "group/messages.h"
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/service_checker.h"

namespace ftnat::simulation {
namespace {

constexpr int kFaultCount = 5;
constexpr MonotonicNs kLongStallNs = 1500 * kMillisecondNs;
// A pause or a cut up to this long loses no packet, and causes no snapshot fetch.
constexpr MonotonicNs kMaxFalseAlarmNs = 200 * kMillisecondNs;

constexpr MonotonicNs kDefaultElectionTimeoutNs = 3 * kMillisecondNs;

// The primary, a replica that then becomes a switchover's target, or that target once it has won.
enum class StalledRole : std::uint8_t { kPrimary, kTarget, kWinner };
constexpr std::uint64_t kStalledRoleCount = 3;

class SingleFaults {
 public:
  // Returns nothing if the fault has no limit on its cost.
  using Fault = std::optional<Allowance> (SingleFaults::*)();

  SingleFaults(World& world, RunResult& result)
      : world_(world), scheduler_(world.scheduler), result_(result) {}

  std::optional<Allowance> inject_random_fault() {
#define FTNAT_FAULT(name) std::pair(#name, &SingleFaults::name)
    constexpr std::array kFaults = {FTNAT_FAULT(crash_node),
                                    FTNAT_FAULT(pause_node),
                                    FTNAT_FAULT(cut_links),
                                    FTNAT_FAULT(slow_links),
                                    FTNAT_FAULT(stall_task),
                                    FTNAT_FAULT(restart_node),
                                    FTNAT_FAULT(replace_machine),
                                    FTNAT_FAULT(switch_over),
                                    FTNAT_FAULT(add_scheduling_gaps),
                                    FTNAT_FAULT(cut_one_link),
                                    FTNAT_FAULT(impair_links),
                                    FTNAT_FAULT(drop_carrier),
                                    FTNAT_FAULT(impair_disk),
                                    FTNAT_FAULT(run_operation),
                                    FTNAT_FAULT(stall_task),
                                    FTNAT_FAULT(force_elections),
                                    FTNAT_FAULT(cut_and_impair_links),
                                    FTNAT_FAULT(pause_repeatedly),
                                    FTNAT_FAULT(reset_connection),
                                    FTNAT_FAULT(switch_over_with_slow_disks)};
#undef FTNAT_FAULT
    if (scheduler_.draw_percent(5)) return restart_group();
    const auto [name, inject_fault] = kFaults.at(scheduler_.draw_below(kFaults.size()));
    world_.trace("fault {} on node {} for {} us, with the primary {}", name, node_,
                 duration_ns_ / kMicrosecondNs, primary_);
    fault_name_ = name;
    return (this->*inject_fault)();
  }

  // Consecutive seeds of this schedule stall each task in each StalledRole, for longer than every timeout.
  std::optional<Allowance> inject_long_stall() {
    std::vector<std::string> names = get_process().get_runner().get_task_names();
    names.erase(std::unique(names.begin(), names.end()), names.end());
    const std::uint64_t index = world_.seed / kScheduleCount;
    const std::string name = names[index % names.size()];
    const auto role = static_cast<StalledRole>(index / names.size() % kStalledRoleCount);
    duration_ns_ = kLongStallNs;
    node_ = role == StalledRole::kPrimary ? primary_ : draw_peer(primary_);
    fault_name_ = fmt::format("a long stall of {} in role {}", name, static_cast<int>(role));
    world_.trace("fault: {} on node {}", fault_name_, node_);

    if (role == StalledRole::kWinner) {
      world_.handle_transition = [&process = get_process(), name,
                                  is_stalled = false](NodeIndex node) mutable {
        if (node == process.get_node() && !std::exchange(is_stalled, true))
          process.stall_tasks(name, kLongStallNs);
      };
    } else {
      get_process().stall_tasks_at_any_step(name, duration_ns_);
      // An idle task reaches few fault points.
      scheduler_.schedule(
          scheduler_.draw_percent(30) ? 0 : kLongStallNs / 4,
          [&process = get_process(), name] { process.stall_tasks(name, kLongStallNs * 3 / 4); });
    }
    // An idle `reset-scan` thread would never stall within a scan.
    for (int count = 0; count < 50 && name == "reset-scan" && role == StalledRole::kPrimary; ++count) {
      scheduler_.schedule(count * kMillisecondNs, [&process = get_process()] {
        process.get_components().reset_demoter.request_scan(1, {});
      });
    }
    Allowance allowance = allow_for_stalled_task(name, true);
    if (role != StalledRole::kPrimary) {
      scheduler_.run_for(scheduler_.draw_between(0, 4 * kRoundNs));
      world_.machines[primary_].process->request_switchover(node_);  // It may be refused or abandoned.
      allowance.delay_ns += allow_switchover().delay_ns;
      // The frames that the node holds during the switchover are lost with it.
      if (allowance.steering_ns > 0) allowance.steering_ns += allow_switchover().delay_ns;
      ++allowance.takeover_count;
    }
    scheduler_.run_for(duration_ns_ / 2);
    if (name.starts_with("worker") && world_.find_primary() == &get_process())
      throw Violation("P5: a node with a stalled worker stays the primary");
    const bool is_scan_stalled = run_and_detect_stalled_burst(duration_ns_ / 2) && name == "reset-scan";
    scheduler_.run_for(2 * kRoundNs);
    world_.handle_transition = [](NodeIndex) {};
    return add_blocked_log(name, is_scan_stalled ? add_stalled_scan(allowance) : allowance);
  }

  void inject_and_check_fault(Fault inject_fault) try {
    // A node that was degraded a moment ago is not trusted yet, so a fault now would be a second one.
    world_.run_until([&] { return !has_node_with(Health::kRecovering); }, kSecondNs, kRoundNs);
    scheduler_.run_for(scheduler_.draw_between(kRoundNs, 3 * kRoundNs));
    const Process* primary = world_.find_primary();
    if (primary == nullptr)
      throw Violation("P5: no primary, although no fault is active:" + world_.describe_nodes());
    primary_ = primary->get_node();
    node_ = scheduler_.draw_percent(40) ? primary_ : scheduler_.draw_below(kGroupSize);
    duration_ns_ =
        scheduler_.draw_scale(2 * kMillisecondNs, scheduler_.draw_percent(70) ? kMaxFalseAlarmNs : kSecondNs);
    election_timeout_ns_ = 0;
    for (const Machine& machine : world_.machines)
      election_timeout_ns_ =
          std::max(election_timeout_ns_, machine.process->get_status().election_timeout_ns);
    world_.count_loss_ns = world_.max_log_blocked_ns = 0;

    ServiceChecker checker(world_);
    const std::optional<Allowance> allowance = (this->*inject_fault)();
    world_.links = {};
    if (allowance) checker.check_cost(node_, *allowance);
  } catch (const Violation& violation) {
    throw Violation(fmt::format("{}, after {}", violation.what(), fault_name_));
  }

 private:
  [[nodiscard]] Process& get_process() const { return *world_.machines[node_].process; }
  NodeIndex draw_peer(NodeIndex node) { return (node + 1 + scheduler_.draw_below(2)) % kGroupSize; }

  // Runs for duration_ns. Returns whether a burst of the faulty node's WorkerGate has outlasted a round.
  bool run_and_detect_stalled_burst(MonotonicNs duration_ns) {
    bool is_stalled = false;
    for (; duration_ns >= kRoundNs; duration_ns -= kRoundNs) {
      const std::shared_ptr<Process> process = world_.machines[node_].process;
      const log::RunningBursts bursts(process->get_components().state.worker_gate);
      scheduler_.run_for(kRoundNs);
      is_stalled |= !bursts.have_ended();
    }
    scheduler_.run_for(duration_ns);
    return is_stalled;
  }

  [[nodiscard]] bool has_node_with(Health health) const {
    return std::ranges::any_of(world_.machines, [&](const Machine& machine) {
      return machine.process && machine.process->get_status().health == health;
    });
  }

  // A fault that is detected within detection_ns. Only that of the primary delays the other nodes' packets.
  [[nodiscard]] Allowance allow_detection(MonotonicNs detection_ns, bool is_primary) const {
    const WorldSettings& settings = world_.settings;
    // Until a cold standby has replayed its log, no other node can take the traffic.
    const MonotonicNs cold_ns = settings.is_cold() ? settings.max_replay_ns + get_base_delay_ns(settings) : 0;
    const bool is_false_alarm = duration_ns_ <= kMaxFalseAlarmNs && !settings.is_cold();
    return {.delay_ns = is_primary ? detection_ns + settings.max_replay_ns : 0,
            .takeover_count = is_primary ? 1U : 0U,
            .steering_ns = detection_ns + cold_ns,
            .allows_loss = !is_false_alarm,
            .allows_fetch = !is_false_alarm,
            // After a read lease, the router tries both cold standbys instead of the silent primary.
            .may_use_withdrawn_nodes = is_primary && detection_ns + cold_ns > settings.limits.read_lease_ns};
  }

  // The node's heartbeats stop. A timeout starts at the last answer, and clocks drift.
  [[nodiscard]] Allowance allow_silence() const {
    return allow_detection(election_timeout_ns_ * 103 / 100, node_ == primary_);
  }

  // The heartbeats still pass. kMaxOutageNs holds with the default election timeout on a fast network.
  // The commit timeout has three election timeouts.
  [[nodiscard]] Allowance allow_outage(bool is_primary) const {
    const MonotonicNs excess_ns = std::max<MonotonicNs>(election_timeout_ns_ - kDefaultElectionTimeoutNs, 0);
    Allowance allowance = allow_detection(kMaxOutageNs - get_base_delay_ns({}) + 4 * excess_ns, is_primary);
    allowance.steering_ns += get_base_delay_ns(world_.settings);
    return allowance;
  }

  [[nodiscard]] Allowance allow_lost_memory() const {
    Allowance allowance = allow_silence();
    allowance.allows_loss = allowance.allows_fetch = true;
    return allowance;
  }

  [[nodiscard]] Allowance allow_switchover() const {
    return {.delay_ns = 12 * world_.settings.delay_ns, .takeover_count = 1};
  }

  // Only the tasks that packets or commands wait for may cost anything.
  [[nodiscard]] Allowance allow_for_stalled_task(std::string_view name, bool is_primary) const {
    if (name == "link") return allow_detection(allow_silence().steering_ns, is_primary);
    if (name.starts_with("worker") || name == "replay") return allow_outage(is_primary);
    const bool delays_syncs =
        is_primary && world_.settings.waits_for_disk && (name.starts_with("disk") || name == "dispatch");
    // An idle operator task may have slept for a second before its stall.
    const bool hands_over =
        name == "dispatch" || (name == "operator" && duration_ns_ > kWorkerStallTimeoutNs) ||
        (name == "reset-scan" &&
         duration_ns_ > kWorkerStallTimeoutNs + kSecondNs - primary::ResetDemoter::kMaxStepIntervalNs) ||
        (name == "bulk" &&
         duration_ns_ > kWorkerStallTimeoutNs + kSecondNs - transfer::SnapshotSender::kMaxStepIntervalNs);
    Allowance allowance = is_primary && hands_over ? allow_switchover() : Allowance();
    if (delays_syncs) allowance = {.delay_ns = allow_outage(true).delay_ns, .takeover_count = 1};
    // The node withdraws before its log is full.
    allowance.allows_loss = allowance.allows_fetch =
        name == "dispatch" && duration_ns_ > kWorkerStallTimeoutNs;
    return allowance;
  }

  // After a handover, the former primary can neither undo nor replay while `reset-scan` may write a row, so
  // its own packets fare like those of a replica with a stalled worker. The other nodes' bound stays.
  [[nodiscard]] Allowance add_stalled_scan(Allowance allowance) const {
    world_.trace("the scan was stalled within its burst");
    if (allowance.takeover_count == 0) return allowance;
    allowance.steering_ns = allow_outage(false).steering_ns;
    allowance.allows_loss = allowance.allows_fetch = true;
    return allowance;
  }

  // A cold group's primary arms a snapshot's cut on its bulk thread, within the lock that sealing needs. This
  // applies only if the stall has been seen to hit that lock.
  [[nodiscard]] Allowance add_blocked_log(std::string_view name, const Allowance& allowance) const {
    const MonotonicNs blocked_ns = world_.max_log_blocked_ns;
    if (name != "bulk" || !world_.settings.is_cold() || blocked_ns < kMillisecondNs) return allowance;
    Allowance blocked =
        allow_detection(std::min(blocked_ns, kWorkerStallTimeoutNs) + allow_outage(true).delay_ns, true);
    blocked.takeover_count = std::max(blocked.takeover_count, allowance.takeover_count);
    // The packets only wait, unless the node gives up its role.
    blocked.allows_loss = blocked.allows_fetch =
        blocked_ns >= kWorkerStallTimeoutNs || world_.find_primary() != &get_process();
    return blocked;
  }

  Allowance crash_node() {
    world_.count_loss_ns = 2 * kMillisecondNs + 4 * world_.settings.delay_ns;
    get_process().crash_at_any_step();
    const MonotonicNs start_ns = scheduler_.get_time_ns();
    wait_for_exit(world_, node_);
    Allowance allowance = allow_lost_memory();
    allowance.steering_ns += scheduler_.get_time_ns() - start_ns;  // The packets that it held are lost too.
    // The router would prefer the dead node. The requests that waited for a takeover may be late after it.
    std::optional<MonotonicNs> takeover_ns;
    const auto has_degraded_survivor = [&] {
      const MonotonicNs now_ns = scheduler_.get_time_ns();
      if (node_ == primary_ && !takeover_ns && world_.find_primary() != nullptr) takeover_ns = now_ns;
      return has_node_with(Health::kDegraded) && !world_.settings.is_cold() &&
             (!takeover_ns || now_ns - *takeover_ns > get_base_delay_ns(world_.settings));
    };
    if (world_.run_until(has_degraded_survivor, duration_ns_))
      throw Violation("P5: a surviving node is degraded");
    change_disk(world_, node_, backups_[node_]);
    world_.start_process(node_);
    return allowance;
  }

  Allowance pause_node() {
    get_process().pause_at_any_step(duration_ns_);
    const MonotonicNs start_ns = scheduler_.get_time_ns();
    world_.run_until([&] { return get_process().is_paused(); }, kRoundNs, kMillisecondNs / 2);
    Allowance allowance = allow_silence();
    allowance.steering_ns += scheduler_.get_time_ns() - start_ns;
    scheduler_.run_for(duration_ns_);
    return allowance;
  }

  // The node runs for 2 ms of every 17.
  Allowance pause_repeatedly() {
    for (MonotonicNs elapsed_ns = 0; elapsed_ns < 3 * duration_ns_; elapsed_ns += 17 * kMillisecondNs) {
      get_process().pause(15 * kMillisecondNs);
      scheduler_.run_for(17 * kMillisecondNs);
    }
    Allowance allowance = allow_slow_node();
    allowance.allows_loss = allowance.allows_fetch = world_.settings.is_cold();
    return allowance;
  }

  Allowance force_elections() {
    constexpr std::uint32_t kElectionCount = 4;
    for (std::uint32_t count = 0; count < kElectionCount; ++count) {
      const NodeIndex primary = world_.find_primary()->get_node();
      force_election(world_, primary);
      scheduler_.run_for(kMaxOutageNs);
      wait_for_protection(world_);
      if (world_.find_primary()->get_node() == primary)
        throw Violation("P5: no replica takes over:" + world_.describe_nodes());
      if (world_.settings.is_cold()) break;
    }
    node_ = primary_;
    return world_.settings.is_cold()
               ? allow_silence()
               : Allowance{.delay_ns = election_timeout_ns_, .takeover_count = kElectionCount};
  }

  void change_drawn_links(const Link& changed) {
    const std::uint64_t directions = 1 + scheduler_.draw_below(3);
    world_.trace("directions {}", directions);
    world_.change_links(node_, (directions & 1) != 0, (directions & 2) != 0,
                        [&](Link& link) { link = changed; });
  }

  // The router still hears the node, until the node finds itself degraded.
  Allowance cut_links() {
    change_drawn_links({.is_cut = true});
    scheduler_.run_for(duration_ns_);
    return allow_outage(node_ == primary_);
  }

  // Of a link to the primary, the replica's end suffers.
  Allowance cut_one_link() {
    const NodeIndex peer = draw_peer(node_);
    world_.links[node_][peer].is_cut = true;
    scheduler_.run_for(duration_ns_);
    if (node_ != primary_ && peer != primary_) return {};
    if (node_ == primary_) node_ = peer;
    return allow_outage(false);
  }

  // The requests in flight are repeated, and run once.
  Allowance reset_connection() {
    if (node_ == primary_) node_ = draw_peer(primary_);
    get_process().get_network().reset_connection(primary_);
    return {.faulty_delay_ns = kMaxReconnectNs + 2 * group::kMaxHeartbeatIntervalNs};
  }

  // The primary is cut from one replica, and its link to the other passes no large message, or no message.
  Allowance cut_and_impair_links() {
    node_ = primary_;
    const Link impaired = scheduler_.draw_percent(50) ? create_half_working_link(LinkFault::kSmallMtu)
                                                      : Link{.is_stream_stalled = true};
    world_.change_links(node_, true, true, [&](Link& link) { link = impaired; });
    const NodeIndex peer = draw_peer(node_);
    world_.links[node_][peer].is_cut = world_.links[peer][node_].is_cut = true;
    scheduler_.run_for(duration_ns_);
    return allow_outage(true);
  }

  Allowance slow_links() {
    const MonotonicNs delay_ns = scheduler_.draw_scale(kMillisecondNs, 2 * kRoundNs);
    world_.trace("delay {} us", delay_ns / kMicrosecondNs);
    world_.change_links(node_, true, true, [&](Link& link) { link.extra_delay_ns = delay_ns; });
    scheduler_.run_for(duration_ns_);
    return allow_slow_node();
  }

  // The router may keep using a node whose packets are late by less than an outage.
  [[nodiscard]] Allowance allow_slow_node() const {
    Allowance allowance = allow_outage(node_ == primary_);
    allowance.faulty_delay_ns = allow_outage(true).delay_ns;
    return allowance;
  }

  Allowance impair_links() {
    const std::uint64_t fault_index = scheduler_.draw_below(kLinkFaultCount);
    fault_name_ += fmt::format(" {}", fault_index);
    change_drawn_links(create_half_working_link(static_cast<LinkFault>(fault_index)));
    duration_ns_ = std::min(3 * duration_ns_, kSecondNs);
    Allowance allowance = allow_slow_node();
    allowance.may_use_withdrawn_nodes = false;
    const MonotonicNs delay_ns = measure_commit_delay(world_, duration_ns_);
    if (delay_ns > allowance.delay_ns + get_base_delay_ns(world_.settings))
      throw Violation(fmt::format("P5: the log did not commit for {} us", delay_ns / kMicrosecondNs));
    // A replica cannot tell the primary's lossy link from its own while the other replica commits.
    if (node_ == primary_ && static_cast<LinkFault>(fault_index) == LinkFault::kLoss)
      allowance.peer_delay_ns = 10 * kMillisecondNs + 3 * election_timeout_ns_;
    return allowance;
  }

  Allowance stall_task() {
    const std::string name = draw_task_name(scheduler_, get_process());
    fault_name_ += " " + name;
    get_process().stall_tasks_at_any_step(name, duration_ns_);
    const bool is_scan_stalled = run_and_detect_stalled_burst(duration_ns_) && name == "reset-scan";
    const Allowance allowance = allow_for_stalled_task(name, node_ == primary_);
    return add_blocked_log(name, is_scan_stalled ? add_stalled_scan(allowance) : allowance);
  }

  Allowance drop_carrier() {
    get_process().get_port().drop_carrier(duration_ns_);
    scheduler_.run_for(duration_ns_);
    Allowance allowance = allow_silence();
    allowance.allows_loss = true;
    allowance.allows_fetch = false;
    return allowance;
  }

  Allowance impair_disk() {
    inject_disk_fault(world_, get_process(), duration_ns_);
    scheduler_.run_for(duration_ns_);
    // The next fault must not be a second one.
    node::NodeComponents& components = get_process().get_components();
    const auto is_repaired = [&] {
      return components.disk_writer.get_error().empty() &&
             components.disk_writer.get_log().is_current(components.follower.state.get_identity().log_id);
    };
    if (!world_.run_until(is_repaired, kSecondNs)) throw Violation("a disk that works again is not repaired");
    return allow_for_stalled_task("disk", node_ == primary_);
  }

  Allowance run_operation() {
    const std::uint64_t operation_count = result_.operation_count;
    (scheduler_.draw_percent(50) ? start_reload : start_termination)(
        world_, *world_.machines[primary_].process, result_);
    if (!world_.run_until([&] { return result_.operation_count > operation_count; },
                          world_.settings.limits.read_lease_ns + kRoundNs))
      throw Violation("a reload or a termination fails");
    return {};
  }

  // A node that stops hands over its traffic, its counts and its role. Only stray packets find it absent.
  Allowance restart_node() {
    get_process().stop_cleanly();
    wait_for_exit(world_, node_);
    scheduler_.run_for(duration_ns_);
    const DiskImage backup = std::exchange(backups_[node_], world_.machines[node_].disk);
    change_disk(world_, node_, backup);
    world_.start_process(node_);
    Allowance allowance = node_ == primary_ ? allow_switchover() : Allowance();
    allowance.allows_loss = allowance.allows_fetch = true;
    return allowance;
  }

  // The old machine wakes after its replacement has joined, and must be told to stop.
  Allowance replace_machine() {
    world_.count_loss_ns = kNeverNs;
    Machine& machine = world_.machines[node_];
    const MonotonicNs pause_ns = duration_ns_ + 4 * kRoundNs;
    machine.replaced = std::exchange(machine.process, nullptr);
    machine.replaced->pause(pause_ns);
    machine.disk.clear();
    world_.start_process(node_);
    if (!world_.run_until([&] { return !machine.replaced; }, pause_ns + 4 * kRoundNs)) {
      throw Violation("P6: a replaced incarnation keeps running: " + machine.replaced->describe());
    }
    return allow_lost_memory();
  }

  Allowance switch_over() {
    Process& primary = *world_.machines[primary_].process;
    if (const auto refusal =
            primary.request_switchover(node_ == primary_ ? std::nullopt : std::optional(node_))) {
      throw Violation("a switchover is refused: " + *refusal);
    }
    world_.run_until(
        [&] { return primary.get_status().operation.state != group::OperationStatus::State::kRunning; },
        2 * kRoundNs + world_.settings.max_replay_ns);
    if (primary.get_status().operation.state != group::OperationStatus::State::kSucceeded) {
      throw Violation("a switchover fails: " + primary.get_status().operation.error);
    }
    return allow_switchover();
  }

  // Only a packet that needs a sync may wait for one: the running one, its own, and its own again in the new
  // epoch.
  Allowance switch_over_with_slow_disks() {
    constexpr MonotonicNs kSyncNs = 100 * kMillisecondNs;
    if (world_.settings.waits_for_disk) return switch_over();
    world_.sync_delay_ns = kSyncNs;
    scheduler_.run_for(scheduler_.draw_between(0, 2 * kSyncNs));
    Allowance allowance = switch_over();
    scheduler_.run_for(kSyncNs);
    world_.sync_delay_ns = 0;
    allowance.disk_delay_ns = 3 * kSyncNs;
    return allowance;
  }

  // Gaps of up to 5 ms on any node, or of any length on all three at once, as on one busy host.
  Allowance add_scheduling_gaps() {
    constexpr MonotonicNs kMaxGapNs = 5 * kMillisecondNs;
    constexpr std::uint32_t kGapCount = 10;
    for (std::uint32_t round = 0; round < kGapCount; ++round) {
      for (Machine& machine : world_.machines) machine.process->pause(scheduler_.draw_between(0, kMaxGapNs));
      scheduler_.run_for(kMaxGapNs + scheduler_.draw_between(100 * kMicrosecondNs, kMaxGapNs));
    }
    scheduler_.run_for(kRoundNs);
    duration_ns_ = std::min(duration_ns_, 300 * kMillisecondNs);
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    for (Machine& machine : world_.machines) machine.process->pause(duration_ns_);
    scheduler_.run_for(duration_ns_ + kRoundNs);
    if (world_.log_checker.get_epoch_count() != epoch_count)
      throw Violation("P5: a pause of all nodes causes a takeover");
    return {.delay_ns = duration_ns_ + 4 * kMaxGapNs,
            .takeover_count = world_.settings.is_cold() ? 0 : kGapCount};
  }

  // Resumes without an operator, and the checker sees that every connection is kept.
  std::nullopt_t restart_group() {
    world_.trace("fault {}", fault_name_ = "restart_group");

    for (Machine& machine : world_.machines) machine.process->stop_cleanly();
    for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world_, node);
    const std::size_t epoch_count = world_.log_checker.get_epoch_count();
    if (scheduler_.draw_percent(50)) change_disk(world_, node_, backups_[node_]);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      scheduler_.run_for(scheduler_.draw_between(0, kRoundNs));
      world_.start_process(node);
    }
    wait_for_protection(world_);
    check_traffic_counts(world_);
    if (world_.log_checker.get_epoch_count() > epoch_count + 1)
      throw Violation("P5: a takeover has no cause");
    return std::nullopt;
  }

  World& world_;
  Scheduler& scheduler_;
  RunResult& result_;
  std::array<DiskImage, kGroupSize> backups_;  // Taken after clean stops.

  // Of the current fault.
  std::string fault_name_;
  NodeIndex primary_ = 0;
  NodeIndex node_ = 0;
  MonotonicNs duration_ns_ = 0;
  MonotonicNs election_timeout_ns_ = 0;  // The longest of any node, before the fault.
};

}  // namespace

void run_single_faults(World& world, RunResult& result) {
  world.recovery_checker.forbid_recoveries();
  bootstrap_group(world);
  SingleFaults faults(world, result);
  for (; result.fault_count < kFaultCount; ++result.fault_count)
    faults.inject_and_check_fault(&SingleFaults::inject_random_fault);
  faults.inject_and_check_fault(&SingleFaults::inject_long_stall);
  ++result.fault_count;
}

}  // namespace ftnat::simulation
