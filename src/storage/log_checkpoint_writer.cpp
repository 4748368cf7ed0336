#include "storage/log_checkpoint_writer.h"

#include "base/logging.h"

namespace ftnat::storage {
namespace {

constexpr MonotonicNs kCheckpointIntervalNs = 100 * kMillisecondNs;
constexpr MonotonicNs kCheckpointPollIntervalNs = 10 * kMillisecondNs;
constexpr std::size_t kMaxCheckpointEntryCount = 4096;  // Then the file is replaced.

}  // namespace

MonotonicNs LogCheckpointWriter::step(MonotonicNs now_ns) {
  if (!pending_) {
    pending_ = store_.find_log_checkpoint();
    tickets_.reset();
    if (pending_ && !is_due(*pending_)) pending_.reset();
    if (!pending_) return now_ns + kCheckpointIntervalNs;
  }
  if (!tickets_ && recorder_.get_last_reported_batch() >= pending_->header.position.batch)
    tickets_ = request_syncs();
  const bool is_synced = tickets_ && are_records_synced(*tickets_);
  // Read last. A reset of the log discards the records that wait for a commit or for their group.
  const bool is_current = options_.get_log_id() == pending_->log_id;
  if (is_current && !is_synced) return now_ns + kCheckpointPollIntervalNs;
  last_attempt_ = *pending_;
  pending_.reset();
  if (is_current && !may_lack_records(last_attempt_)) append_entry(last_attempt_);
  return now_ns + kCheckpointIntervalNs;
}

bool LogCheckpointWriter::is_due(const recovery::LogCheckpoint& checkpoint) const {
  const bool is_same_file = checkpoint.file_sequence == last_attempt_.file_sequence;
  return checkpoint.file_offset >=
         (is_same_file ? last_attempt_.file_offset : 0) + options_.min_interval_bytes;
}

LogCheckpointWriter::Tickets LogCheckpointWriter::request_syncs() const {
  return {options_.audit_sink != nullptr ? options_.audit_sink->request_flush() : 0,
          options_.connection_store != nullptr ? options_.connection_store->request_sync() : 0};
}

bool LogCheckpointWriter::are_records_synced(const Tickets& tickets) const {
  return (options_.audit_sink == nullptr || options_.audit_sink->is_flushed(tickets.audit)) &&
         (options_.connection_store == nullptr || options_.connection_store->is_synced(tickets.connections));
}

// The audit trail copies what it has dropped from the peers. Connection records have only the log.
bool LogCheckpointWriter::may_lack_records(const recovery::LogCheckpoint& checkpoint) {
  if (options_.connection_store != nullptr) {
    const audit::ConnectionStatistics& statistics = options_.connection_store->get_statistics();
    const std::uint64_t count = statistics.dropped_count + statistics.write_error_count;
    if (std::exchange(lost_record_count_, count) != count) {
      loss_log_id_ = checkpoint.log_id;
      loss_batch_ = recorder_.get_last_reported_batch() + 1;  // It may be reporting the next one.
    }
  }
  return (checkpoint.log_id == loss_log_id_ && checkpoint.snapshot_batch < loss_batch_) ||
         (options_.audit_sink != nullptr && options_.audit_sink->lacks_records());
}

// The writers of the log and of the snapshots report a failing disk.
void LogCheckpointWriter::append_entry(const recovery::LogCheckpoint& checkpoint) try {
  if (!file_ || entry_count_ == kMaxCheckpointEntryCount) {
    file_ = files_.create_file(recovery::kLogCheckpointName);
    entry_count_ = 0;
  }
  file_->append(recovery::encode_log_checkpoint(checkpoint));
  ++entry_count_;
} catch (const std::system_error& error) {
  log_debug("cannot write {}: {}", recovery::kLogCheckpointName, error.what());
  file_.reset();  // Its last entry may be torn.
}

}  // namespace ftnat::storage
