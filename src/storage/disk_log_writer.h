// The task that writes and syncs a node's committed log as it arrives. While the disk is slow or fails, the
// batches wait in memory, and the log then continues without a gap. If they exceed their limit, or their
// write fails a second time, the log on disk gets a gap, which the next snapshot repairs.
#pragma once

#include "base/clock.h"
#include "base/task.h"
#include "nat/record_index.h"
#include "recovery/disk_store.h"

namespace ftnat::storage {

// Consecutive batches as a disk stores them.
struct StoredBatches {
  struct Part {
    std::vector<std::uint8_t> bytes;
    BatchIndex last_batch = 0;
  };

  std::uint64_t log_id = 0;
  std::vector<Part> parts;
};

class DiskLogWriter final : public Task {
 public:
  static constexpr std::size_t kDefaultMaxQueuedBytes = std::size_t{96} << 20;

  // For Options::max_queued_bytes: about 5 s of the log at the load that fills the table. An overflow costs a
  // snapshot of eight times as many bytes.
  static constexpr std::size_t choose_max_queued_bytes(std::size_t max_connections) {
    return std::max(kDefaultMaxQueuedBytes, 8 * max_connections);
  }

  struct Options {
    // The least time between the starts of two syncs, unless a packet waits for a queued batch or one
    // starts an epoch. A longer one saves I/O, and a power loss loses more.
    MonotonicNs sync_interval_ns = 0;
    // step() calls on_sync after each sync, and on_error if the write or the sync fails.
    std::function<void()> on_sync;
    std::function<void(const std::system_error&)> on_error;
    // Otherwise the traffic counts, which can be most of the log, are left out while the disk is behind or
    // short of space. Those reach the disk with the next snapshot.
    bool keeps_counts = false;
    // If the disk is further behind, the queued batches are discarded.
    std::size_t max_queued_bytes = kDefaultMaxQueuedBytes;
    // A backlog is synced in parts of about this size, so that its first batches do not wait for its last.
    std::size_t max_write_bytes = std::size_t{16} << 20;
  };

  DiskLogWriter(recovery::DiskStore& store, const Clock& clock, Options options);

  // Writes and syncs the queued batches if a sync is due.
  MonotonicNs step(MonotonicNs now_ns) override;

  // Any thread calls the remaining functions, and none of them waits for the disk.
  // Queues the state records of `batches`, and adds those to `index` unless it is null.
  void queue_batches(std::span<const log::BatchView> batches, std::uint64_t log_id,
                     nat::RecordIndex* index = nullptr);
  // Precedes queue_batches() for the batches that follow, and is written with the first of those.
  void queue_stored_batches(StoredBatches batches);
  // While it is paused it writes nothing. If on_error pauses it, the failed write is repeated afterwards.
  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    wake();
  }
  void set_short_of_space(bool is_short_of_space) { is_short_of_space_.set(is_short_of_space); }
  // While it is set, each queued batch counts as one that a packet waits for.
  void set_syncs_awaited(bool are_awaited) { are_syncs_awaited_.set(are_awaited); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // `log_id` is the node's current one.
  [[nodiscard]] BatchIndex get_synced_batch(std::uint64_t log_id) const {
    return store_.get_synced_batch(log_id);
  }
  [[nodiscard]] bool has_older_chain() const { return store_.has_older_chain(); }
  // The size of all batches that it has written.
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_.get(); }
  // How long the running write and sync have taken so far, or 0.
  [[nodiscard]] MonotonicNs get_write_duration_ns() const;
  // Whether a batch that is queued now would soon be durable: the disk has a snapshot of `log_id` and the
  // log since, and responds.
  [[nodiscard]] bool is_current(std::uint64_t log_id) const;

 private:
  // Writes and syncs every part of `batches` but the last, which it returns.
  Bytes write_backlog(std::uint64_t log_id, Bytes batches);
  // Puts `stored` and written_bytes_, which are of log_id, back in front of the queue.
  void requeue_failed_write(std::uint64_t log_id, StoredBatches stored);

  recovery::DiskStore& store_;
  const Clock& clock_;
  const Options options_;

  std::mutex mutex_;
  std::vector<std::uint8_t> queued_bytes_ GUARDED_BY(mutex_);
  StoredBatches stored_batches_ GUARDED_BY(mutex_);
  std::uint64_t queued_log_id_ GUARDED_BY(mutex_) = 0;
  LogPosition queued_last_position_ GUARDED_BY(mutex_);
  bool is_awaited_ GUARDED_BY(mutex_) = false;  // A packet waits for a queued batch, or one starts an epoch.
  // Batches were discarded since the last write, so a paused writer need not keep the later ones.
  bool has_discarded_batches_ GUARDED_BY(mutex_) = false;

  std::vector<std::uint8_t> written_bytes_;
  bool has_failed_ = false;  // The last write did.
  MonotonicNs next_sync_ns_ = 0;
  // Sequentially consistent: see DiskWriter::resume_log().
  std::atomic<bool> is_paused_{false};
  Relaxed<bool> is_short_of_space_;
  Relaxed<bool> are_syncs_awaited_;
  Counter total_bytes_;
  Relaxed<MonotonicNs> write_start_ns_;  // 0 between writes.
};

}  // namespace ftnat::storage
