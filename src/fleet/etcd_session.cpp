#include "fleet/etcd_session.h"

#include "fleet/fleet_file.h"
#include "fleet/other_fleet_archive.h"

namespace ftnat::fleet {
namespace {

constexpr MonotonicNs kMovePollExtensionNs = 2 * kSecondNs;  // The last steps follow the move's end in etcd.

}  // namespace

EtcdSession::EtcdSession(AgentEnvironment& environment, const Fleet& local_fleet, std::string machine,
                         const std::filesystem::path& cache_path)
    : environment_(environment),
      local_fleet_(local_fleet),
      machine_(std::move(machine)),
      cache_path_(cache_path),
      store_(local_fleet, environment.connect_to_etcd(local_fleet.local)) {
  instructions_.desired = std::make_shared<DesiredState>(load_desired_state(cache_path, local_fleet.path));
  instructions_.ledger_digest = instructions_.desired->ledger.compute_digest();
}

void EtcdSession::run_step(const AgentReport& report) {
  instructions_.is_current = step_.run([&] {
    if (!has_joined_) return join_fleet();
    // A machine that has missed a renewal may have been replaced meanwhile.
    const bool was_absent =
        environment_.get_monotonic_ns() >= next_renewal_ns_ + get_renewal_interval_ns(local_fleet_.local);
    if (!instructions_.replacement_error.empty() || (was_absent && !refresh_store())) return;
    publish_report(report);
    if (!refresh_store()) return;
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

bool EtcdSession::read_desired_state() try {
  return store_.refresh();
} catch (const nat::FormatLevelError& error) {
  instructions_.replacement_error = error.what();
  throw;
}

bool EtcdSession::refresh_store() {
  if (read_desired_state()) is_adopted_ = false;
  // An etcd that was restored from a backup may have an earlier host.
  if (const DesiredState& stored = store_.get_desired_state();
      stored.fleet && stored.file_version >= instructions_.desired->file_version)
    instructions_.replacement_error = owner_.check_host(*stored.fleet);
  return instructions_.replacement_error.empty();
}

void EtcdSession::write_last_report() {
  if (instructions_.is_current)
    step_.run([&] {
      publish_report({.ledger_digest = instructions_.ledger_digest,
                      .memory_bytes = written_report_ ? written_report_->memory_bytes : 0});
    });
}

void EtcdSession::run_round(const AgentReport& report) {
  const MonotonicNs now_ns = environment_.get_monotonic_ns();
  bool is_move_failing = false;
  for (const auto& [name, shard] : instructions_.desired->placement.shards) {
    if (shard.move.phase == MovePhase::kNone || !report.members.contains(name)) continue;
    instructions_.fast_poll_end_ns = now_ns + kMovePollExtensionNs;
    is_move_failing |=
        shard.move.phase == MovePhase::kCancelling || report.members.at(name).failed_move_id != 0;
  }
  if (!is_move_failing && now_ns < next_round_ns_) return;
  next_round_ns_ = now_ns + convert_ms_to_ns(local_fleet_.local.poll_interval_ms);
  term_ ? run_controller_round(store_, *term_, timers_, now_ns) : advance_local_moves(store_, machine_);
}

void EtcdSession::join_fleet() {
  read_desired_state();
  const bool has_members = !find_local_members(*instructions_.desired, machine_).empty();
  const CopyOrigin origin =
      find_copy_origin(*instructions_.desired, store_.get_desired_state(), local_fleet_, has_members);
  if (origin == CopyOrigin::kUnknown) {
    throw std::runtime_error(fmt::format(
        "{} has other hosts or external addresses than {}, and etcd has no confirmed file; waiting "
        "for another agent's copy, or for `ftnat fleet apply`",
        cache_path_.string(),
        store_.get_desired_state().fleet ? "the file in etcd" : local_fleet_.path.string()));
  }
  if (origin == CopyOrigin::kOtherFleet) {
    instructions_.has_members_of_other_fleet = has_members;
    if (has_members) return;
    // Once the copy is replaced, nothing could tell whose trails and catalog these are.
    archive_task_.run_operation(0, [directory = cache_path_.parent_path(), desired = instructions_.desired] {
      archive_other_fleet(directory, *desired);
    });
    instructions_ = {.desired = std::make_shared<DesiredState>(), .was_in_other_fleet = true};
  }
  // A machine that was removed from a fleet looks like one of its spares, until the file has a shard.
  if (!has_members && may_begin_new_fleet(*instructions_.desired, store_.get_desired_state(), local_fleet_)) {
    if (!store_.get_desired_state().fleet)
      store_.write_file(parse_fleet(local_fleet_.text, local_fleet_.path), 0);
    throw std::runtime_error(
        fmt::format("{} may be from another fleet; waiting for a file with a shard", cache_path_.string()));
  }
  has_joined_ = true;
}

void EtcdSession::publish_report(const AgentReport& report) {
  const bool is_renewal_due = environment_.get_monotonic_ns() >= next_renewal_ns_;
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

void EtcdSession::renew_lease() {
  const MonotonicNs start_ns = environment_.get_monotonic_ns();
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

void EtcdSession::adopt_desired_state() {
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

}  // namespace ftnat::fleet
