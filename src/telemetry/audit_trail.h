// Writes a node's port audit trail from the committed log, and keeps it complete. See docs/audit.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/file_descriptor.h"
#include "base/threads.h"
#include "log/batch.h"
#include "telemetry/audit_backfill.h"

namespace ftnat {

struct AuditOptions {
  std::filesystem::path directory;
  std::int64_t retention_ms = 0;
  // The other nodes. open_channel throws std::runtime_error if the peer is unreachable.
  std::vector<NodeIndex> peers;
  std::function<std::unique_ptr<BulkChannel>(NodeIndex)> open_channel;
  std::size_t max_queued_record_count = std::size_t{1} << 22;
  std::size_t rotation_record_count = std::size_t{1} << 21;
  std::uint32_t flush_interval_ms = 200;
  std::uint32_t maintenance_interval_ms = 60'000;  // Of backfill, retention and verification, without a gap.
};

struct AuditStatistics {
  Counter written_record_count;
  Counter dropped_record_count;  // The queue was full.
  Counter write_error_count;
  Counter gap_count;
};

class AuditTrail {
 public:
  // Starts two threads, which inherit the caller's CPU affinity.
  explicit AuditTrail(AuditOptions options);
  // Writes what is queued.
  ~AuditTrail();

  // One thread calls these two. They never wait for the disk.
  // Reports the next committed batch. Batches without events may be left out, though the trail then ends
  // earlier. Batches that were reported before, by this process or an earlier one, do no harm.
  void append(const BatchHeader& header, std::span<const NatEvent> events);
  // The next batch follows `position`, as after loading a snapshot. It may be behind the last batch reported.
  void skip_to(LogPosition position);

  // Any thread. Waits up to 500 ms until the appended batches are durable.
  void flush();
  // Any thread. `request` is the channel's first message, which starts with kAuditChannelTag.
  void serve_backfill(BulkChannel& channel, Bytes request);
  // Whether the peers may have records that were skipped or dropped here. False for a gap that they share.
  [[nodiscard]] bool is_backfill_pending() const { return is_backfill_pending_.get(); }
  [[nodiscard]] const AuditStatistics& get_statistics() const { return statistics_; }

 private:
  [[nodiscard]] bool is_after_downtime(const AuditTime& time) const;
  void request_backfill(LogPosition limit);
  void run_writer(const std::stop_token& stop_token);
  void write_queued_blocks(bool is_flushing);
  void write_block(const AuditBlock& block);
  void seal_journal();
  void run_maintenance(const std::stop_token& stop_token);
  bool backfill_from_peers(LogPosition limit, const std::stop_token& stop_token);

  const AuditOptions options_;
  AuditStatistics statistics_;

  // Owned by the caller of append().
  const std::int64_t start_wall_ms_;
  LogPosition cursor_;
  std::int64_t last_wall_ms_ = 0;
  MonotonicNs last_append_ns_ = 0;

  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::deque<AuditBlock> queue_;  // Each block has one span.
  std::size_t queued_record_count_ = 0;
  LogPosition backfill_limit_;         // The end of the last range that append() was not given or dropped.
  Relaxed<bool> is_backfill_pending_;  // Written under mutex_.
  bool has_skipped_ = false;
  std::uint64_t requested_flush_count_ = 0;
  std::uint64_t completed_flush_count_ = 0;

  // Owned by the writer thread.
  std::deque<AuditBlock> unwritten_blocks_;
  FileDescriptor journal_;
  std::filesystem::path journal_path_;
  AuditSpan journal_span_;
  std::size_t journal_record_count_ = 0;

  std::jthread writer_thread_;
  std::jthread maintenance_thread_;
};

}  // namespace ftnat
