#include "fleet/agent.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging/service_logger.h"
#include "base/stop_signal.h"
#include "config/host_check.h"
#include "fleet/controller.h"
#include "fleet/desired_state.h"
#include "fleet/fleet_file.h"
#include "fleet/member_runner.h"
#include "fleet/other_fleet_archive.h"
#include "fleet/pending_withdrawals.h"
#include "fleet/removed_shard_exporter.h"
#include "fleet/shard_catalog.h"

namespace ftnat::fleet {
namespace {

// A crash during a move stops its shard until the agents have rolled the move back, in about eight polls.
constexpr std::uint32_t kMovePollIntervalMs = 10;
constexpr MonotonicNs kMovePollExtensionNs = 2 * kSecondNs;  // The last steps follow the move's end in etcd.

// What the etcd thread hands to the main thread.
struct Instructions {
  std::shared_ptr<const DesiredState> desired;
  std::string ledger_digest;  // Empty while the copy on disk is older than `desired`.
  bool is_current = false;
  bool has_members_of_other_fleet = false;
  bool was_in_other_fleet = false;
  MonotonicNs fast_poll_end_ns = 0;

  [[nodiscard]] std::uint32_t get_poll_interval_ms(const LocalSettings& local) const {
    return get_monotonic_ns() < fast_poll_end_ns ? kMovePollIntervalMs : local.poll_interval_ms;
  }
};

// By shard name, the node index of each member on `machine`, the extra members of moves included.
std::map<std::string, NodeIndex> find_local_members(const DesiredState& desired, const std::string& machine) {
  std::map<std::string, NodeIndex> members;
  for (const auto& [name, shard] : desired.placement.shards) {
    const auto* member = std::ranges::find(shard.members, machine, &MemberPlacement::machine);
    const MemberPlacement* extra = shard.move.find_extra_member();
    if (!desired.is_placed(name)) continue;
    if (member != shard.members.end()) members[name] = member - shard.members.begin();
    if (extra && extra->machine == machine) members[name] = shard.move.index;
  }
  return members;
}

// `placement`, with the member on `machine` among its three members.
ShardPlacement get_local_placement(ShardPlacement placement, const std::string& machine) {
  const MemberPlacement* extra = placement.move.find_extra_member();
  if (extra && extra->machine == machine) placement.members[placement.move.index] = *extra;
  return placement;
}

// The agent's exchange with etcd. It blocks while etcd is down, so it runs on its own thread.
class EtcdSession {
 public:
  EtcdSession(const Fleet& local_fleet, std::string machine, const std::filesystem::path& cache_path)
      : local_fleet_(local_fleet),
        machine_(std::move(machine)),
        cache_path_(cache_path),
        store_(local_fleet) {
    instructions_.desired = std::make_shared<DesiredState>(load_desired_state(cache_path, local_fleet.path));
    instructions_.ledger_digest = instructions_.desired->ledger.compute_digest();
  }

  void run_step(const AgentReport& report) {
    instructions_.is_current = step_.run([&] {
      if (!has_joined_) return join_fleet();
      publish_report(report);
      if (store_.refresh()) is_adopted_ = false;
      if (!is_adopted_) adopt_desired_state();
      if (is_adopted_) run_round(report);
    }) && is_adopted_;
    // Only the moves of external addresses wait for the disk, through the digest.
    if (!instructions_.ledger_digest.empty() || !instructions_.desired->fleet) return;
    save_step_.run([&] {
      save_task_.run_operation(desired_version_, [path = cache_path_, desired = instructions_.desired] {
        save_desired_state(path, *desired);
      });
      instructions_.ledger_digest = instructions_.desired->ledger.compute_digest();
    });
  }

  // Once the members have stopped, since the previous report would outlast them by machine_timeout_s.
  void write_last_report() {
    if (instructions_.is_current)
      step_.run([&] { publish_report({.ledger_digest = instructions_.ledger_digest}); });
  }

  [[nodiscard]] const Instructions& get_instructions() const { return instructions_; }

 private:
  // A round reads every machine's report, so only a failing move gets more than one in poll_interval_ms.
  void run_round(const AgentReport& report) {
    const MonotonicNs now_ns = get_monotonic_ns();
    bool is_move_failing = false;
    for (const auto& [name, shard] : instructions_.desired->placement.shards) {
      if (shard.move.phase == MovePhase::kNone || !report.members.contains(name)) continue;
      instructions_.fast_poll_end_ns = now_ns + kMovePollExtensionNs;
      is_move_failing |=
          shard.move.phase == MovePhase::kCancelling || report.members.at(name).failed_move_id != 0;
    }
    if (!is_move_failing && now_ns < next_round_ns_) return;
    next_round_ns_ = now_ns + convert_ms_to_ns(local_fleet_.local.poll_interval_ms);
    term_ ? run_controller_round(store_, *term_, timers_) : advance_local_moves(store_, machine_);
  }

  // Precedes the first write to etcd.
  void join_fleet() {
    store_.refresh();
    if (is_from_other_fleet(*instructions_.desired, store_.get_desired_state(), local_fleet_)) {
      instructions_.has_members_of_other_fleet =
          !find_local_members(*instructions_.desired, machine_).empty();
      if (instructions_.has_members_of_other_fleet) return;
      // Once the copy is replaced, nothing could tell whose trails and catalog these are.
      archive_task_.run_operation(0,
                                  [directory = cache_path_.parent_path(), desired = instructions_.desired] {
                                    archive_other_fleet(directory, *desired);
                                  });
      instructions_ = {.desired = std::make_shared<DesiredState>(), .was_in_other_fleet = true};
    }
    // A machine that was removed from a fleet looks like one of its spares, until the file has a shard.
    if (find_local_members(*instructions_.desired, machine_).empty() &&
        may_begin_new_fleet(*instructions_.desired, store_.get_desired_state(), local_fleet_)) {
      if (!store_.get_desired_state().fleet)
        store_.write_file(parse_fleet(local_fleet_.text, local_fleet_.path), 0);
      throw std::runtime_error(
          fmt::format("{} may be from another fleet; waiting for a file with a shard", cache_path_.string()));
    }
    has_joined_ = true;
  }

  void publish_report(const AgentReport& report) {
    const bool is_renewal_due = get_monotonic_ns() >= next_renewal_ns_;
    if (is_renewal_due) renew_lease();
    try {
      if (report != written_report_) store_.write_report(machine_, report);
    } catch (const EtcdError&) {
      // A full etcd renews leases and refuses writes. The outdated report must then expire.
      if (is_renewal_due && std::exchange(has_refused_write_, true)) store_.abandon_lease();
      written_report_.reset();  // The write may have taken effect.
      throw;
    }
    has_refused_write_ = false;
    written_report_ = report;
  }

  void renew_lease() {
    const MonotonicNs start_ns = get_monotonic_ns();
    if (!store_.renew_lease() || (written_report_ && !store_.has_report(machine_, *written_report_))) {
      written_report_.reset();
    }
    const std::optional<ControllerTerm> term = store_.campaign(machine_);
    if (term && (!term_ || term_->revision != term->revision)) {
      log_info("machine {} is the controller", machine_);
      timers_ = {};
    }
    term_ = term;
    next_renewal_ns_ = start_ns + get_renewal_interval_ns(local_fleet_.local);
  }

  void adopt_desired_state() {
    const DesiredState& known = *instructions_.desired;
    const DesiredState& stored = store_.get_desired_state();
    if (const std::optional<DesiredState> repaired = repair_desired_state(known, stored)) {
      if (store_.restore_desired_state(*repaired)) log_warning("etcd had lost changes; wrote them back");
      return;
    }
    if (!stored.fleet) return void(store_.write_file(parse_fleet(local_fleet_.text, local_fleet_.path), 0));
    ++desired_version_;
    instructions_.desired = std::make_shared<DesiredState>(stored);
    instructions_.ledger_digest.clear();
    is_adopted_ = true;
  }

  const Fleet& local_fleet_;
  const std::string machine_;
  const std::filesystem::path cache_path_;
  FleetStore store_;
  RetriedStep step_{"exchange with etcd"};
  RetriedStep save_step_{"copy of the desired state"};
  DiskTask save_task_;
  DiskTask archive_task_;
  std::uint64_t desired_version_ = 0;  // Counts the changes of instructions_.desired.
  Instructions instructions_;
  bool has_joined_ = false;
  bool has_refused_write_ =
      false;  // A report's write has failed directly after a renewal, and none has succeeded since.
  bool is_adopted_ = false;  // instructions_ has the store's desired state.
  MonotonicNs next_renewal_ns_ = 0;
  MonotonicNs next_round_ns_ = 0;
  std::optional<AgentReport> written_report_;
  std::optional<ControllerTerm> term_;
  ControllerTimers timers_;
};

// Starts and retires the machine's members.
class Supervisor {
 public:
  Supervisor(const LocalSettings& local, std::string machine)
      : local_(local),
        machine_(std::move(machine)),
        key_(peer::load_shared_key(local.key_file)),
        withdrawals_(local, machine_) {}
  ~Supervisor() { stop_members(); }

  // The nodes stop in parallel.
  void stop_members() {
    for (auto& [shard, runner] : runners_) runner.request_stop();
    runners_.clear();
  }

  AgentReport follow_instructions(const Instructions& instructions) {
    const DesiredState& desired = *instructions.desired;
    const std::map<std::string, NodeIndex> members = find_local_members(desired, machine_);
    // Retiring comes first, because a new member may have the same slot.
    for (auto entry = runners_.begin(); entry != runners_.end();) {
      auto& [shard, runner] = *entry;
      const MemberReport member = runner.get_report();
      const bool is_group_removed =
          !desired.is_placed(shard) || desired.placement.shards.at(shard).group_id != member.group_id;
      if (members.contains(shard) && !is_group_removed &&
          get_local_placement(desired.placement.shards.at(shard), machine_).members[members.at(shard)].id ==
              member.id) {
        ++entry;
        continue;
      }
      log_info("retiring member {} of shard {}: it is no longer placed here", member.id, shard);
      if (const RouteHook& hook = runner.retire(is_group_removed); !hook.get_error().empty())
        withdrawals_.add_withdrawal(shard, hook.get_last_arguments());
      entry = runners_.erase(entry);
    }
    withdrawals_.remove_obsolete_withdrawals(members);
    AgentReport report{.ledger_digest = instructions.ledger_digest};
    for (const auto& [shard, index] : members) {
      const ShardPlacement placement = get_local_placement(desired.placement.shards.at(shard), machine_);
      const MemberAssignment assignment{
          .fleet = desired.fleet,
          .ledger = {instructions.desired, &desired.ledger},
          .file_version = desired.file_version,
          .placement = placement,
          .pool = get_member_pool(desired, shard, index),
          .ledger_digest = instructions.ledger_digest,
          .poll_interval_ms = instructions.get_poll_interval_ms(local_),
          .may_bootstrap = instructions.is_current && placement.awaits_bootstrap,
          .is_current = instructions.is_current};
      MemberRunner& runner =
          runners_.try_emplace(shard, local_, key_, shard, index, assignment).first->second;
      runner.set_assignment(assignment);
      report.members[shard] = runner.get_report();
      report.members[shard].silence_timeout_s = get_silence_timeout_s(local_);
      report.members[shard].memory_bytes = memory_bytes_;
    }
    return report;
  }

  // How far this host's wall clock is ahead of the time in its members' audit trails, or 0.
  [[nodiscard]] WallTimeMs get_clock_lead_ms() const {
    WallTimeMs lead_ms = 0;
    for (const auto& [shard, runner] : runners_) lead_ms = std::max(lead_ms, runner.get_clock_offset_ms());
    return lead_ms;
  }

 private:
  const LocalSettings& local_;
  const std::string machine_;
  const peer::SharedKey key_;
  // Read once, since a balloon driver changes it, and each change would be a write to etcd.
  const std::size_t memory_bytes_ = config::read_memory_bytes();
  std::map<std::string, MemberRunner> runners_;
  PendingWithdrawals withdrawals_;
};

}  // namespace

void run_agent(const Fleet& local_fleet, const std::string& machine) {
  block_stop_signals();
  block_hangup_signal();
  install_service_logger("agent");
  get_machine(local_fleet, machine);
  const LocalSettings& local = local_fleet.local;
  Supervisor supervisor(local, machine);
  const std::filesystem::path directory = local.data_directory / machine;
  std::filesystem::create_directories(directory);
  const FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another agent is running in {}", directory.string()));
  }

  const RemovedShardExportThread export_thread(directory);
  // No shard name starts with a dot.
  EtcdSession session(local_fleet, machine, directory / kDesiredStateName);
  SharedValue<Instructions> instructions(session.get_instructions());
  SharedValue<AgentReport> report(supervisor.follow_instructions(instructions.get()));
  std::jthread etcd_thread = start_background_loop([&] {
    session.run_step(report.get());
    instructions.set(session.get_instructions());
    return session.get_instructions().get_poll_interval_ms(local);
  });
  SharedValue<WallTimeMs> clock_lead_ms;
  const std::jthread catalog_thread = start_shard_catalog(
      local_fleet, directory, [&] { return instructions.get().is_current; },
      [&] { return instructions.get().was_in_other_fleet; }, [&] { return clock_lead_ms.get(); });
  while (!wait_for_stop_signal(instructions.get().get_poll_interval_ms(local) / 2)) {
    const Instructions current = instructions.get();
    if (current.has_members_of_other_fleet) {
      throw InputError(
          fmt::format("{} has members of another fleet than the one in etcd; correct fleet.etcd_endpoints "
                      "and fleet.name, or move that directory away to join this fleet",
                      directory.string()));
    }
    report.set(supervisor.follow_instructions(current));
    clock_lead_ms.set(supervisor.get_clock_lead_ms());
  }
  etcd_thread.request_stop();
  supervisor.stop_members();
  etcd_thread.join();
  session.write_last_report();
}

}  // namespace ftnat::fleet
