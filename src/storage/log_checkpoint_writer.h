// The task that writes log checkpoints (recovery/log_checkpoint.h). Each takes the end of the synced log,
// waits until the recorder has reported that batch and its records are durable, and appends one entry.
#pragma once

#include "base/task.h"
#include "recovery/disk_store.h"
#include "replica/event_recorder.h"

namespace ftnat::storage {

class LogCheckpointWriter final : public Task {
 public:
  static constexpr std::uint64_t kDefaultIntervalBytes = std::uint64_t{8} << 20;

  struct Options {
    audit::AuditSink* audit_sink = nullptr;              // Null if disabled.
    audit::ConnectionStore* connection_store = nullptr;  // Likewise.
    std::function<std::uint64_t()> get_log_id;           // Of the batches that the recorder gets now.
    // A checkpoint costs a sync of the audit trail, so it follows at least this many bytes of one log file.
    std::uint64_t min_interval_bytes = kDefaultIntervalBytes;
  };

  LogCheckpointWriter(recovery::FileSystem& files, const recovery::DiskStore& store,
                      const replica::EventRecorder& recorder, Options options)
      : files_(files), store_(store), recorder_(recorder), options_(std::move(options)) {}

  MonotonicNs step(MonotonicNs now_ns) override;

 private:
  struct Tickets {
    std::uint64_t audit = 0;
    std::uint64_t connections = 0;
  };

  [[nodiscard]] bool is_due(const recovery::LogCheckpoint& checkpoint) const;
  [[nodiscard]] Tickets request_syncs() const;
  [[nodiscard]] bool are_records_synced(const Tickets& tickets) const;
  // Whether a start could restore a record from the log between the snapshot and `checkpoint`.
  bool may_lack_records(const recovery::LogCheckpoint& checkpoint);
  void append_entry(const recovery::LogCheckpoint& checkpoint);

  recovery::FileSystem& files_;
  const recovery::DiskStore& store_;
  const replica::EventRecorder& recorder_;
  const Options options_;
  std::optional<recovery::LogCheckpoint> pending_;
  std::optional<Tickets> tickets_;  // Of pending_, once the recorder has reported its batch.
  recovery::LogCheckpoint last_attempt_;
  std::uint64_t lost_record_count_ = 0;  // The connection store's drops and errors, when last read.
  std::uint64_t loss_log_id_ = 0;        // Of the last of them.
  BatchIndex loss_batch_ = 0;            // Not before its batch.
  std::unique_ptr<recovery::OutputFile> file_;
  std::size_t entry_count_ = 0;  // Of file_.
};

}  // namespace ftnat::storage
