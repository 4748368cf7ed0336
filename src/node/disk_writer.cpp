#include "node/disk_writer.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{96} << 20;
constexpr std::chrono::milliseconds kPollInterval(50);
constexpr MonotonicNs kSyncIntervalNs = 200'000'000;
constexpr MonotonicNs kRetryIntervalNs = 5'000'000'000;

}  // namespace

DiskWriter::DiskWriter(DiskStore& store, SnapshotSource& source, LogFollower& follower, NodeIndex self,
                       std::uint32_t snapshot_interval_s)
    : store_(store),
      source_(source),
      follower_(follower),
      self_(self),
      snapshot_interval_ns_(MonotonicNs{snapshot_interval_s} * 1'000'000'000) {
  queued_bytes_.reserve(kMaxQueuedBytes);
  written_bytes_.reserve(kMaxQueuedBytes);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

void DiskWriter::queue_batches(std::span<const BatchView> batches, std::uint64_t history) {
  const std::lock_guard guard(mutex_);
  if (std::exchange(queued_history_, history) != history) queued_bytes_.clear();
  for (const BatchView batch : batches) {
    if (queued_bytes_.size() + batch.get_bytes().size() > kMaxQueuedBytes) {
      has_log_gap_ = true;
      return;
    }
    append_state_records(batch, queued_bytes_);
    queued_last_batch_ = batch.get_header().position.batch;
  }
}

void DiskWriter::run(const std::stop_token& stop_token) {
  configure_thread("disk", {});
  lower_thread_priority();
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    try {
      write_queued_batches();
      if (get_monotonic_ns() - last_sync_ns_ >= kSyncIntervalNs) {
        store_.sync_log();
        last_sync_ns_ = get_monotonic_ns();
      }
      if (is_snapshot_due()) write_snapshot(stop_token, true);
    } catch (const SnapshotError& error) {
      spdlog::debug("snapshot abandoned: {}", error.what());
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
      set_error(error.what());
      has_log_gap_ = true;
      is_disk_full_ = error.code() == std::errc::no_space_on_device;
    }
    is_snapshot_running_ = false;
  }
}

// After a gap the log on disk is useless until the next snapshot, so it is not written.
void DiskWriter::write_queued_batches() {
  written_bytes_.clear();
  std::unique_lock lock(mutex_);
  written_bytes_.swap(queued_bytes_);
  const std::uint64_t history = queued_history_;
  const BatchIndex last_batch = queued_last_batch_;
  lock.unlock();
  if (!written_bytes_.empty() && !has_log_gap_) store_.append_log(history, written_bytes_, last_batch);
}

bool DiskWriter::is_snapshot_due() const {
  const MonotonicNs now_ns = get_monotonic_ns();
  return follower_.get_status() == StateStatus::kReady && follower_.get_committed_batch() > 0 &&
         now_ns >= retry_time_ns_ &&
         (has_log_gap_ || snapshot_history_ != follower_.get_identity().history ||
          now_ns - get_last_snapshot_ns() >= snapshot_interval_ns_);
}

void DiskWriter::write_snapshot(const std::stop_token& stop_token, bool waits_for_commit) {
  is_snapshot_running_ = true;
  retry_time_ns_ = get_monotonic_ns() + std::min(kRetryIntervalNs, snapshot_interval_ns_);
  if (std::exchange(is_disk_full_, false)) store_.remove_log();
  const bool had_log_gap = has_log_gap_.exchange(false);
  const auto check_stop = [&] {
    if (stop_token.stop_requested()) throw SnapshotError("the node is stopping");
  };
  const auto get_base = [this](const StateIdentity& identity) {
    return store_.get_snapshot_base(identity.history, identity.lineage);
  };
  std::size_t chunk_count = 0;
  const auto consume = [&](Bytes chunk) {
    check_stop();
    store_.append_snapshot_chunk(chunk);
    if (++chunk_count % 16 == 0) write_queued_batches();
  };
  try {
    store_.begin_snapshot();
    const auto result = source_.take_snapshot({self_, get_base, consume});
    if (!result) {
      retry_time_ns_ = get_monotonic_ns() + kSyncIntervalNs;
      throw SnapshotError("the node has no state yet");
    }
    // The history is read second: a commit index that it confirms is of the snapshot's log.
    for (bool is_committed = !waits_for_commit; !is_committed;
         std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      check_stop();
      is_committed = follower_.get_committed_batch() >= result->info.position.batch;
      if (follower_.get_identity().history != result->identity.history)
        throw SnapshotError("its cut was not committed");
    }
    store_.finish_snapshot(result->identity.history, result->info);
    snapshot_history_ = result->identity.history;
  } catch (const std::runtime_error&) {
    if (had_log_gap) has_log_gap_ = true;
    store_.abandon_snapshot();
    throw;
  }
  last_snapshot_ns_.set(get_monotonic_ns());
  set_error({});
}

void DiskWriter::write_final_snapshot() {
  thread_ = {};
  write_snapshot({}, false);
}

void DiskWriter::set_error(std::string error) {
  const std::lock_guard guard(mutex_);
  error_ = std::move(error);
}

std::string DiskWriter::get_error() const {
  const std::lock_guard guard(mutex_);
  return error_;
}

}  // namespace ftnat
