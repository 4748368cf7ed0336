#include "replica/disk_writer.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/clock.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat::replica {
namespace {

constexpr std::chrono::milliseconds kPollInterval(10);
// After a disk error the thread waits a multiple of the failed attempt's duration, within these limits.
constexpr MonotonicNs kRetryDelayFactor = 4;
constexpr MonotonicNs kMinRetryDelayNs = 200'000'000;
constexpr MonotonicNs kMaxRetryDelayNs = 5'000'000'000;
constexpr MonotonicNs kHangingWriteNs = 5'000'000'000;
constexpr MonotonicNs kAuditFlushTimeoutNs = 30'000'000'000;
// Given up on a full disk, so that the audit trail can store the records of the log that is then removed.
constexpr std::size_t kReservedDiskBytes = std::size_t{16} << 20;

void check_stop(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw recovery::SnapshotError("the node is stopping");
}

}  // namespace

DiskWriter::DiskWriter(recovery::DiskStore& store, SnapshotSource& source, LogFollower& follower,
                       NodeIndex self, const config::ReplicationConfig& config, group::PeerNetwork& network,
                       audit::AuditTrail* audit_trail)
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
                   .on_error = std::bind_front(&DiskWriter::handle_error, this),
                   .keeps_counts = config.output_commit == config::OutputCommit::kAll}),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void DiskWriter::run(const std::stop_token& stop_token) {
  configure_thread("disk", {});
  lower_thread_priority();
  for (MonotonicNs retry_time_ns = 0; !stop_token.stop_requested();
       std::this_thread::sleep_for(kPollInterval)) {
    const MonotonicNs start_ns = get_monotonic_ns();
    if (start_ns < retry_time_ns) continue;
    try {
      if (log_.is_paused()) {
        retry_time_ns = start_ns + kMinRetryDelayNs;
        resume_log(stop_token);
      }
      if (is_snapshot_due()) write_snapshot(stop_token);
    } catch (const recovery::SnapshotError& error) {
      spdlog::debug("snapshot abandoned: {}", error.what());
    } catch (const std::system_error& error) {
      handle_error(error);
      const MonotonicNs now_ns = get_monotonic_ns();
      retry_time_ns =
          now_ns + std::clamp(kRetryDelayFactor * (now_ns - start_ns), kMinRetryDelayNs, kMaxRetryDelayNs);
    }
  }
}

void DiskWriter::handle_error(const std::system_error& error) {
  if (get_error() != error.what()) spdlog::error("{}", error.what());
  set_error(error.what());
  if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) is_disk_full_ = true;
  log_.set_paused(true);
}

void DiskWriter::resume_log(const std::stop_token& stop_token) {
  free_disk_space(stop_token);
  store_.probe_disk();
  flush_audit_trail(stop_token);
  snapshot_log_id_ = 0;
  log_.set_paused(false);
  discarded_batch_.set(follower_.get_delivered_batch());
}

void DiskWriter::free_disk_space(const std::stop_token& stop_token) {
  if (!is_disk_full_) return;
  store_.reserve_space(0);
  flush_audit_trail(stop_token);
  store_.remove_log();
  is_disk_full_ = false;
}

// The delivered batch is lower only in another log ID, in which nothing was discarded.
BatchIndex DiskWriter::get_required_batch() const {
  return std::min(std::max(discarded_batch_.get(), store_.get_gap_end_batch()),
                  follower_.get_delivered_batch());
}

bool DiskWriter::is_snapshot_due() const {
  if (follower_.get_status() != group::StateStatus::kReady || follower_.get_committed_batch() == 0 ||
      follower_.get_applied_batch() == 0)
    return false;
  const bool needs_repair = store_.has_log_gap() || snapshot_log_id_ != follower_.get_identity().log_id;
  return (needs_repair && follower_.get_applied_batch() >= get_required_batch()) ||
         get_monotonic_ns() - get_last_snapshot_ns() >= snapshot_interval_ns_;
}

void DiskWriter::check_snapshot(const std::stop_token& stop_token, std::uint64_t log_id) const {
  check_stop(stop_token);
  if (follower_.get_identity().log_id != log_id) throw recovery::SnapshotError("the state was replaced");
}

// A scan that waits for a slow disk is outrun by the writers, and would be so every time. The next one goes
// to memory first.
SnapshotSource::Result DiskWriter::write_chunks(const std::stop_token& stop_token) {
  const std::uint64_t log_id = follower_.get_identity().log_id;
  std::deque<std::vector<std::uint8_t>> chunks;
  const auto get_base = [this](const StateIdentity& identity) {
    return store_.get_snapshot_base(identity.log_id, identity.slot_layout_id);
  };
  const auto consume = [&](Bytes chunk) {
    check_stop(stop_token);
    if (buffers_chunks_) {
      chunks.emplace_back(chunk.begin(), chunk.end());
    } else {
      store_.append_snapshot_chunk(chunk);
    }
  };
  store_.begin_snapshot();
  std::optional<SnapshotSource::Result> result;
  try {
    result = source_.take_snapshot({self_, get_base, consume});
  } catch (const recovery::SnapshotError&) {
    buffers_chunks_ = follower_.get_identity().log_id == log_id;
    throw;
  }
  if (!result) throw recovery::SnapshotError("the node has no state yet");
  buffers_chunks_ = false;
  for (; !chunks.empty(); chunks.pop_front()) {
    check_snapshot(stop_token, result->identity.log_id);
    store_.append_snapshot_chunk(chunks.front());
  }
  return *result;
}

void DiskWriter::write_snapshot(const std::stop_token& stop_token) try {
  const auto [info, identity] = write_chunks(stop_token);
  // The log ID is read second: a commit index that it confirms is of the snapshot's log.
  for (bool is_committed = false; !is_committed; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    is_committed =
        std::min(follower_.get_committed_batch(), follower_.get_delivered_batch()) >= info.position.batch;
    check_snapshot(stop_token, identity.log_id);
  }
  flush_audit_trail(stop_token);
  store_.finish_snapshot(identity.log_id, info);
  snapshot_log_id_ = identity.log_id;
  last_snapshot_ns_.set(get_monotonic_ns());
  if (!log_.is_paused() && info.position.batch >= get_required_batch()) set_error({});
  store_.reserve_space(kReservedDiskBytes);
} catch (const std::runtime_error&) {
  store_.abandon_snapshot();
  throw;
}

void DiskWriter::flush_audit_trail(const std::stop_token& stop_token) {
  if (audit_trail_ == nullptr) return;
  const Counter& error_count = audit_trail_->get_statistics().write_error_count;
  const std::uint64_t start_error_count = error_count.get();
  const MonotonicNs deadline_ns = get_monotonic_ns() + kAuditFlushTimeoutNs;
  while (!audit_trail_->flush()) {
    check_stop(stop_token);
    if (error_count.get() != start_error_count || get_monotonic_ns() >= deadline_ns)
      throw std::system_error(std::make_error_code(std::errc::io_error), "cannot write the audit trail");
    std::this_thread::sleep_for(kPollInterval);
  }
}

// A failing audit trail must not cost the connections too: the peers have its records.
void DiskWriter::write_final_snapshot() {
  thread_ = {};
  log_.stop_thread();
  try {
    free_disk_space({});
    flush_audit_trail({});
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
  const auto [info, identity] = write_chunks({});
  store_.finish_snapshot(identity.log_id, info);
}

void DiskWriter::set_error(std::string error) {
  const std::lock_guard guard(error_mutex_);
  error_ = std::move(error);
}

std::string DiskWriter::get_error() const {
  if (log_.get_write_duration_ns() >= kHangingWriteNs)
    return fmt::format("a write of the log has not returned for {} s or more",
                       kHangingWriteNs / 1'000'000'000);
  const std::lock_guard guard(error_mutex_);
  return error_;
}

}  // namespace ftnat::replica
