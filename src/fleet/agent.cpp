#include "fleet/agent.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/stop_signal.h"
#include "fleet/controller.h"
#include "fleet/desired_state.h"
#include "fleet/fleet_file.h"
#include "fleet/member_runner.h"
#include "telemetry/service_logger.h"

namespace ftnat {
namespace {

// What the etcd thread hands to the main thread.
struct Instructions {
  std::shared_ptr<const DesiredState> desired;
  std::set<MemberId> bootstrap_members;
  bool is_current = false;
};

// By shard name, the node index of each member on `machine`.
std::map<std::string, NodeIndex> find_local_members(const DesiredState& desired, const std::string& machine) {
  std::map<std::string, NodeIndex> members;
  for (const auto& [name, shard] : desired.placement.shards) {
    const auto* member = std::ranges::find(shard.members, machine, &MemberPlacement::machine);
    if (member != shard.members.end() && desired.is_placed(name)) {
      members[name] = member - shard.members.begin();
    }
  }
  return members;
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
  }

  void run_step(const MachineReport& report) {
    instructions_.is_current = step_.run([&] {
      if (get_monotonic_ns() >= next_renewal_ns_) renew_lease();
      if (report != written_report_) store_.write_report(machine_, report);
      written_report_ = report;
      if (store_.refresh()) is_adopted_ = false;
      if (!is_adopted_) adopt_desired_state();
      if (term_ && is_adopted_) run_controller_round(store_, *term_, timers_);
    }) && is_adopted_;
  }

  [[nodiscard]] const Instructions& get_instructions() const { return instructions_; }

 private:
  void renew_lease() {
    const MonotonicNs start_ns = get_monotonic_ns();
    if (!store_.renew_lease()) written_report_.reset();
    const std::optional<ControllerTerm> term = store_.campaign(machine_);
    if (term && (!term_ || term_->revision != term->revision)) {
      spdlog::info("machine {} is the controller", machine_);
      timers_ = {};
    }
    term_ = term;
    next_renewal_ns_ = start_ns + local_fleet_.local.machine_timeout_s * MonotonicNs{1'000'000'000} / 5;
  }

  // Stores the desired state on disk before any node acts on it. After a restart without etcd, a node then
  // never uses the address of a peer whose replacement it has already admitted.
  void adopt_desired_state() {
    const DesiredState& known = *instructions_.desired;
    const DesiredState& stored = store_.get_desired_state();
    if (stored.placement.last_member_id < known.placement.last_member_id) {
      if (store_.restore_desired_state(known)) spdlog::warn("etcd had lost the placement; restored it");
      return;
    }
    if (!stored.fleet) return void(store_.write_file(local_fleet_));
    for (const auto& [shard, index] : find_local_members(stored, machine_)) {
      const MemberPlacement& member = stored.placement.shards.at(shard).members[index];
      if (member.may_bootstrap && member.id > known.placement.last_member_id &&
          store_.claim_bootstrap(member.id)) {
        instructions_.bootstrap_members.insert(member.id);
      }
    }
    save_desired_state(cache_path_, stored);
    instructions_.desired = std::make_shared<DesiredState>(stored);
    is_adopted_ = true;
  }

  const Fleet& local_fleet_;
  const std::string machine_;
  const std::filesystem::path cache_path_;
  FleetStore store_;
  RetriedStep step_{"exchange with etcd"};
  Instructions instructions_;
  bool is_adopted_ = false;  // instructions_ has the store's desired state.
  MonotonicNs next_renewal_ns_ = 0;
  std::optional<MachineReport> written_report_;
  std::optional<ControllerTerm> term_;
  ControllerTimers timers_;
};

// Starts and retires the machine's members.
class Supervisor {
 public:
  Supervisor(const LocalSettings& local, std::string machine)
      : local_(local), machine_(std::move(machine)), key_(load_shared_key(local.key_file)) {}
  // The nodes stop in parallel.
  ~Supervisor() {
    for (auto& [shard, runner] : runners_) runner.request_stop();
  }

  MachineReport follow_instructions(const Instructions& instructions) {
    const DesiredState& desired = *instructions.desired;
    const std::map<std::string, NodeIndex> members = find_local_members(desired, machine_);
    // Retiring comes first, because a new member may have the same slot.
    for (auto entry = runners_.begin(); entry != runners_.end();) {
      auto& [shard, runner] = *entry;
      const MemberId id = runner.get_report().id;
      if (members.contains(shard) && desired.placement.shards.at(shard).members[members.at(shard)].id == id) {
        ++entry;
        continue;
      }
      spdlog::info("retiring member {} of shard {}: it is no longer placed here", id, shard);
      runner.retire();
      entry = runners_.erase(entry);
    }
    MachineReport report;
    for (const auto& [shard, index] : members) {
      const MemberAssignment assignment{desired.fleet, desired.placement.shards.at(shard),
                                        instructions.is_current};
      const bool should_bootstrap =
          instructions.bootstrap_members.contains(assignment.placement.members[index].id);
      MemberRunner& runner =
          runners_.try_emplace(shard, local_, key_, shard, index, assignment, should_bootstrap).first->second;
      runner.set_assignment(assignment);
      report[shard] = runner.get_report();
    }
    return report;
  }

 private:
  const LocalSettings& local_;
  const std::string machine_;
  const SharedKey key_;
  std::map<std::string, MemberRunner> runners_;
};

}  // namespace

void run_agent(const Fleet& local_fleet, const std::string& machine) {
  block_stop_signals();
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

  // No shard name starts with a dot.
  EtcdSession session(local_fleet, machine, directory / ".desired.json");
  SharedValue<Instructions> instructions(session.get_instructions());
  SharedValue<MachineReport> report(supervisor.follow_instructions(instructions.get()));
  const std::jthread etcd_thread = start_background_loop(local.poll_interval_ms, [&] {
    session.run_step(report.get());
    instructions.set(session.get_instructions());
  });
  while (!wait_for_stop_signal(local.poll_interval_ms / 2)) {
    report.set(supervisor.follow_instructions(instructions.get()));
  }
}

}  // namespace ftnat
