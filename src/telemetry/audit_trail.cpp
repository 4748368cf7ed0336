#include "telemetry/audit_trail.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "telemetry/audit_retention.h"

namespace ftnat {
namespace {

constexpr std::int64_t kMaxRotationAgeMs = 3'600'000;
constexpr std::size_t kMaxQueuedBlockCount = 1U << 16;
constexpr std::size_t kMaxBlockRecordCount = 1U << 16;
// Skipped batches may be on one disk only, and a peer has them only once they are committed.
constexpr std::uint32_t kFirstBackfillDelayMs = 10;
constexpr std::uint32_t kMaxPendingBackfillDelayMs = 2000;
constexpr std::chrono::milliseconds kFlushTimeout(500);

// Calls `function` and logs its exception. Returns whether there was none.
template <class Function>
bool try_operation(std::string_view description, Function function) {
  try {
    function();
    return true;
  } catch (const std::exception& error) {
    spdlog::warn("audit trail: {} failed: {}", description, error.what());
    return false;
  }
}

void seal_file(const std::filesystem::path& path) {
  if (read_audit_file(path, kNoAddresses).is_sealed) return;
  AuditFile file = read_audit_file(path, kAllAddresses);
  if (!file.spans.empty()) write_sealed_audit_file(std::move(file));
}

// Renames a damaged sealed file, which leaves a gap for the backfill.
void verify_file(const std::filesystem::path& path) {
  const AuditFile file = read_audit_file(path, kAllAddresses);
  if (!file.is_sealed || !file.spans.empty()) return;
  spdlog::error("audit trail: {} is damaged", path.string());
  std::filesystem::rename(path, path.string() + ".damaged");
}

}  // namespace

AuditTrail::AuditTrail(AuditOptions options)
    : options_(std::move(options)), start_wall_ms_(get_wall_time_ms()) {
  writer_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
  maintenance_thread_ =
      std::jthread([this](const std::stop_token& stop_token) { run_maintenance(stop_token); });
}

AuditTrail::~AuditTrail() { writer_thread_.request_stop(); }

void AuditTrail::append(const BatchHeader& header, std::span<const NatEvent> events) {
  const LogPosition position = header.position;
  if (position <= cursor_) return;
  const AuditTime time{header.wall_time_ms, static_cast<std::int64_t>(header.group_time_ms)};
  AuditSpan span{{cursor_.epoch, std::min(cursor_.batch, position.batch - 1)}, position, time, time};
  if (position.epoch != cursor_.epoch && is_after_downtime(time)) span.flags = AuditSpan::kFollowsDowntime;
  cursor_ = position;
  last_wall_ms_ = time.wall_ms;
  last_append_ns_ = get_monotonic_ns();

  const std::scoped_lock lock(mutex_);
  if (queued_record_count_ + events.size() > options_.max_queued_record_count ||
      queue_.size() >= kMaxQueuedBlockCount) {
    statistics_.dropped_record_count.add(events.size());
    request_backfill(position);
    return;
  }
  const bool can_extend = !queue_.empty() && queue_.back().spans[0].last == span.predecessor &&
                          queue_.back().records.size() < kMaxBlockRecordCount;
  if (!can_extend || !try_merge_spans(queue_.back().spans[0], span)) queue_.push_back({.spans = {span}});
  for (const NatEvent& event : events) {
    if (event.kind != NatEventKind::kPortsAllocated && event.kind != NatEventKind::kPortsReleased) continue;
    queue_.back().records.push_back({position.batch, event});
    ++queued_record_count_;
  }
}

// Whether this node can confirm that the wall time since the previous batch has really passed: either it
// waited that long, or it started since then and its own clock agrees with the batch.
bool AuditTrail::is_after_downtime(const AuditTime& time) const {
  if (last_wall_ms_ < start_wall_ms_) return std::abs(time.wall_ms - get_wall_time_ms()) < kClockToleranceMs;
  return time.wall_ms - last_wall_ms_ <
         (get_monotonic_ns() - last_append_ns_) / 1'000'000 + kClockToleranceMs;
}

void AuditTrail::skip_to(LogPosition position) {
  cursor_ = position;
  const std::scoped_lock lock(mutex_);
  request_backfill(position);
  has_skipped_ = true;
  wakeup_.notify_all();
}

// The caller holds mutex_.
void AuditTrail::request_backfill(LogPosition limit) {
  backfill_limit_ = limit;
  is_backfill_pending_.set(limit != LogPosition());
}

void AuditTrail::flush() {
  std::unique_lock lock(mutex_);
  const std::uint64_t flush_count = ++requested_flush_count_;
  wakeup_.notify_all();
  wakeup_.wait_for(lock, kFlushTimeout, [&] { return completed_flush_count_ >= flush_count; });
}

void AuditTrail::serve_backfill(BulkChannel& channel, Bytes request) {
  flush();
  serve_audit_records(channel, options_.directory, request);
}

void AuditTrail::run_writer(const std::stop_token& stop_token) {
  configure_thread("audit-writer", {});
  // Without the directory, a lookup before the first write would take the trail for disabled.
  try_operation("creating the directory", [&] { std::filesystem::create_directories(options_.directory); });
  try_operation("sealing", [&] { std::ranges::for_each(list_audit_files(options_.directory), seal_file); });
  std::uint64_t flush_count = 0;
  for (bool is_stopping = false; !is_stopping;) {
    bool is_flushing = false;
    {
      std::unique_lock lock(mutex_);
      if (std::exchange(completed_flush_count_, flush_count) != flush_count) wakeup_.notify_all();
      wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(options_.flush_interval_ms),
                       [&] { return requested_flush_count_ != flush_count; });
      is_flushing = std::exchange(flush_count, requested_flush_count_) != requested_flush_count_;
      is_stopping = stop_token.stop_requested();
      if (unwritten_blocks_.empty() || is_stopping) {
        std::ranges::move(std::exchange(queue_, {}), std::back_inserter(unwritten_blocks_));
      }
    }
    if (!try_operation("writing", [&] { write_queued_blocks(is_flushing); })) {
      statistics_.write_error_count.add();
      journal_ = FileDescriptor();  // Its end may be torn, so the retry starts a new file.
      try_operation("cleanup", [&] {
        if (std::filesystem::exists(journal_path_) &&
            read_audit_file(journal_path_, kNoAddresses).spans.empty()) {
          std::filesystem::remove(journal_path_);
        }
      });
    }
  }
}

void AuditTrail::write_queued_blocks(bool is_flushing) {
  for (; !unwritten_blocks_.empty(); unwritten_blocks_.pop_front()) {
    write_block(unwritten_blocks_.front());
    const std::size_t record_count = unwritten_blocks_.front().records.size();
    statistics_.written_record_count.add(record_count);
    const std::scoped_lock lock(mutex_);
    queued_record_count_ -= record_count;
  }
  // write_block() does not sync a block without records.
  if (is_flushing && journal_.is_open()) check_system_call(fdatasync(journal_.get()), "fdatasync");
}

void AuditTrail::write_block(const AuditBlock& block) {
  const AuditSpan& span = block.spans[0];
  const std::int64_t age_ms = span.last_time.group_ms - journal_span_.first_time.group_ms;
  if (span.last.epoch != journal_span_.last.epoch || span.get_first() <= journal_span_.last ||
      journal_record_count_ >= options_.rotation_record_count ||
      age_ms > std::min(kMaxRotationAgeMs, options_.retention_ms / 4)) {
    journal_ = FileDescriptor();
  }
  if (!journal_.is_open()) {
    seal_journal();
    journal_path_ = make_audit_path(options_.directory, span);
    journal_ = open_file(journal_path_, O_WRONLY | O_CREAT | O_EXCL, 0640);
    check_system_call(fsync(open_file(options_.directory, O_RDONLY).get()), "fsync of the directory");
    journal_span_ = span;
    journal_record_count_ = 0;
  }
  std::vector<std::uint8_t> bytes;
  encode_audit_block(block, bytes);
  write_all(journal_, bytes, journal_path_);
  if (!block.records.empty()) check_system_call(fdatasync(journal_.get()), "fdatasync");
  journal_span_.last = span.last;
  journal_record_count_ += block.records.size();
}

// A journal that cannot be sealed stays readable, and the next start tries again.
void AuditTrail::seal_journal() {
  if (!journal_path_.empty()) try_operation("sealing", [&] { seal_file(std::exchange(journal_path_, {})); });
}

void AuditTrail::run_maintenance(const std::stop_token& stop_token) {
  configure_thread("audit-backfill", {});
  LogPosition limit;
  std::uint32_t delay_ms = options_.flush_interval_ms;
  std::uint32_t waited_ms = 0;
  std::size_t verified_count = 0;
  while (!stop_token.stop_requested()) {
    const std::uint32_t interval_ms = std::min(delay_ms, options_.flush_interval_ms);
    {
      std::unique_lock lock(mutex_);
      wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(interval_ms),
                       [&] { return has_skipped_; });
      if (std::exchange(limit, backfill_limit_) != backfill_limit_) delay_ms = options_.flush_interval_ms;
      if (std::exchange(has_skipped_, false)) delay_ms = std::min(interval_ms, kFirstBackfillDelayMs);
    }
    waited_ms += interval_ms;
    if (waited_ms < delay_ms || stop_token.stop_requested()) continue;
    waited_ms = 0;
    bool is_complete = false;
    try_operation("maintenance", [&] {
      const std::vector<std::filesystem::path> paths = list_audit_files(options_.directory);
      if (!paths.empty()) verify_file(paths[verified_count++ % paths.size()]);
      apply_audit_retention(options_.directory, options_.retention_ms, get_wall_time_ms());
      is_complete = backfill_from_peers(limit, stop_token);
    });
    delay_ms = std::min({is_complete ? UINT32_MAX : 2 * delay_ms, options_.maintenance_interval_ms,
                         is_backfill_pending() ? kMaxPendingBackfillDelayMs : UINT32_MAX});
  }
}

// Asks the peers even without a gap: after `ftnat recover` they may hold batches that the log has lost.
bool AuditTrail::backfill_from_peers(LogPosition limit, const std::stop_token& stop_token) {
  bool have_peers_answered = true;
  for (const NodeIndex peer : options_.peers) {
    try {
      if (stop_token.stop_requested()) break;
      const auto count =
          fetch_audit_records(*options_.open_channel(peer), options_.directory, limit, stop_token);
      if (count != 0) spdlog::info("audit trail: copied {} files from node[{}]", count, peer);
    } catch (const std::runtime_error& error) {
      have_peers_answered = false;
      spdlog::debug("audit trail: no backfill from node[{}]: {}", peer, error.what());
    }
  }
  const AuditCoverage coverage = compute_coverage(read_audit_directory(options_.directory, kNoAddresses));
  statistics_.gap_count.set(coverage.find_gaps().size() + (coverage.get_end() < limit ? 1 : 0));
  const bool is_complete = statistics_.gap_count.get() == 0;
  // A trail that reaches `limit` shows that it is committed, so the peers have sent all that they will have.
  const std::scoped_lock lock(mutex_);
  if (limit == backfill_limit_ && (is_complete || (have_peers_answered && coverage.get_end() >= limit)))
    is_backfill_pending_.set(false);
  return is_complete;
}

}  // namespace ftnat
