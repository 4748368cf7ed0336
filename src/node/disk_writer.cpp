#include "node/disk_writer.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat {
namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
constexpr MonotonicNs kNoStateRetryIntervalNs = 200'000'000;
constexpr MonotonicNs kRetryIntervalNs = 5'000'000'000;

}  // namespace

DiskWriter::DiskWriter(DiskStore& store, SnapshotSource& source, LogFollower& follower, NodeIndex self,
                       const ReplicationConfig& config, PeerNetwork& network, AuditTrail* audit_trail)
    : store_(store),
      source_(source),
      follower_(follower),
      audit_trail_(audit_trail),
      self_(self),
      snapshot_interval_ns_(MonotonicNs{config.disk_snapshot_interval_s} * 1'000'000'000),
      log_(store, {.sync_interval =
                       std::chrono::milliseconds(config.wait_for_disk ? 0 : config.disk_sync_interval_ms),
                   .on_sync =
                       [&config, &network] {
                         if (config.wait_for_disk) network.wake();
                       },
                   .on_error = std::bind_front(&DiskWriter::handle_error, this)}),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void DiskWriter::run(const std::stop_token& stop_token) {
  configure_thread("disk", {});
  lower_thread_priority();
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    try {
      if (is_snapshot_due()) write_snapshot(stop_token, true);
    } catch (const SnapshotError& error) {
      spdlog::debug("snapshot abandoned: {}", error.what());
    } catch (const std::system_error& error) {
      handle_error(error);
    }
    is_snapshot_running_ = false;
  }
}

void DiskWriter::handle_error(const std::system_error& error) {
  spdlog::error("{}", error.what());
  set_error(error.what());
  is_disk_full_ = error.code() == std::errc::no_space_on_device;
  log_.set_paused(true);
}

bool DiskWriter::is_snapshot_due() const {
  const MonotonicNs now_ns = get_monotonic_ns();
  return follower_.get_status() == StateStatus::kReady && follower_.get_committed_batch() > 0 &&
         now_ns >= retry_time_ns_ &&
         (log_.is_paused() || store_.has_log_gap() || snapshot_history_ != follower_.get_identity().history ||
          now_ns - get_last_snapshot_ns() >= snapshot_interval_ns_);
}

void DiskWriter::write_snapshot(const std::stop_token& stop_token, bool waits_for_commit) {
  is_snapshot_running_ = true;
  retry_time_ns_ = get_monotonic_ns() + std::min(kRetryIntervalNs, snapshot_interval_ns_);
  if (is_disk_full_.exchange(false)) store_.remove_log();
  const bool was_paused = log_.set_paused(false);
  const auto check_stop = [&] {
    if (stop_token.stop_requested()) throw SnapshotError("the node is stopping");
  };
  const auto get_base = [this](const StateIdentity& identity) {
    return store_.get_snapshot_base(identity.history, identity.lineage);
  };
  const auto consume = [&](Bytes chunk) {
    check_stop();
    store_.append_snapshot_chunk(chunk);
  };
  try {
    store_.begin_snapshot();
    const auto result = source_.take_snapshot({self_, get_base, consume});
    if (!result) {
      retry_time_ns_ = get_monotonic_ns() + kNoStateRetryIntervalNs;
      throw SnapshotError("the node has no state yet");
    }
    // The history is read second: a commit index that it confirms is of the snapshot's log.
    for (bool is_committed = !waits_for_commit; !is_committed;
         std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      check_stop();
      is_committed = std::min(follower_.get_committed_batch(), follower_.get_delivered_batch()) >=
                     result->info.position.batch;
      if (follower_.get_identity().history != result->identity.history)
        throw SnapshotError("its cut was not committed");
    }
    // The snapshot replaces the log from which a restart would restore the audit records.
    if (audit_trail_ != nullptr) audit_trail_->flush();
    store_.finish_snapshot(result->identity.history, result->info);
    snapshot_history_ = result->identity.history;
  } catch (const std::runtime_error&) {
    if (was_paused) log_.set_paused(true);
    store_.abandon_snapshot();
    throw;
  }
  last_snapshot_ns_.set(get_monotonic_ns());
  if (!log_.is_paused()) set_error({});
}

void DiskWriter::write_final_snapshot() {
  thread_ = {};
  log_.stop_thread();
  write_snapshot({}, false);
}

void DiskWriter::set_error(std::string error) {
  const std::lock_guard guard(error_mutex_);
  error_ = std::move(error);
}

std::string DiskWriter::get_error() const {
  const std::lock_guard guard(error_mutex_);
  return error_;
}

}  // namespace ftnat
