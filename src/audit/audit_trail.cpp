#include "audit/audit_trail.h"

#include <fcntl.h>

#include <algorithm>

#include "audit/audit_retention.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"

namespace ftnat::audit {
namespace {

constexpr WallTimeMs kMaxRotationAgeMs = 3'600'000;
constexpr std::size_t kMaxQueuedBlockCount = 1U << 16;
constexpr std::size_t kMaxBlockRecordCount = 1U << 16;
// Skipped batches may be on one disk only, and a peer has them only once they are committed.
constexpr std::uint32_t kFirstBackfillDelayMs = 10;
constexpr std::uint32_t kMaxPendingBackfillDelayMs = 2000;
constexpr std::chrono::milliseconds kFlushTimeout(500);
// A disk that hangs must not use up the channels that snapshots need too.
constexpr std::ptrdiff_t kMaxServedChannelCount = 4;

// Calls `function` and logs its exception. Returns whether there was none.
template <class Function>
bool try_operation(std::string_view description, Function function) {
  try {
    function();
    return true;
  } catch (const std::exception& error) {
    log_warning("audit trail: {} failed: {}", description, error.what());
    return false;
  }
}

}  // namespace

AuditTrail::AuditTrail(AuditOptions options)
    : options_(std::move(options)),
      serving_semaphore_(kMaxServedChannelCount),
      start_wall_ms_(options_.clock->get_wall_time_ms()) {
  writer_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
  maintenance_thread_ =
      std::jthread([this](const std::stop_token& stop_token) { run_maintenance(stop_token); });
}

AuditTrail::~AuditTrail() { writer_thread_.request_stop(); }

void AuditTrail::append(const log::BatchHeader& header, std::span<const nat::NatEvent> events) {
  const LogPosition position = header.position;
  if (position <= cursor_) return;
  const AuditTime time{header.wall_time_ms, static_cast<std::int64_t>(header.group_time_ms.get_value())};
  AuditSpan span{{cursor_.epoch, std::min(cursor_.batch, position.batch - 1)}, position, time, time, 0,
                 std::min(header.clock_error, ClockError::kUnbounded)};
  if (header.clock_error == ClockError::kUnmeasured && position.epoch != cursor_.epoch &&
      is_after_downtime(time))
    span.flags = AuditSpan::kFollowsDowntime;
  if ((header.flags & log::BatchHeader::kFollowsRecovery) != 0) span.flags |= AuditSpan::kFollowsRecovery;
  cursor_ = position;
  last_wall_ms_ = time.wall_ms;
  last_append_ns_ = get_monotonic_ns();

  const std::scoped_lock lock(mutex_);
  if (header.kind == log::BatchKind::kBarrier && group_) add_static_ports(events);
  if (queued_record_count_ + events.size() > options_.max_queued_record_count ||
      queue_.size() >= kMaxQueuedBlockCount) {
    statistics_.dropped_record_count.add(events.size());
    request_backfill(position);
    return;
  }
  const bool can_extend = !queue_.empty() && queue_.back().group == group_ &&
                          queue_.back().block.spans[0].last == span.predecessor &&
                          queue_.back().block.records.size() < kMaxBlockRecordCount;
  if (!can_extend || !try_merge_spans(queue_.back().block.spans[0], span))
    queue_.push_back({{.spans = {span}}, group_});
  for (const nat::NatEvent& event : events) {
    if (!nat::is_port_event(event.kind)) continue;
    queue_.back().block.records.push_back({position.batch, event});
    ++queued_record_count_;
  }
}

// The caller holds mutex_.
void AuditTrail::add_static_ports(std::span<const nat::NatEvent> events) {
  AuditGroup group = *group_;
  for (const nat::NatEvent& event : events)
    group.static_ports.insert({{event.external_address, event.first_port}, event.protocol});
  group_ = std::make_shared<AuditGroup>(std::move(group));
}

// Whether a node without peers can confirm that the wall time since the previous batch has passed: either it
// waited that long, or it started since then and its own clock agrees with the batch.
bool AuditTrail::is_after_downtime(const AuditTime& time) const {
  if (last_wall_ms_ < start_wall_ms_)
    return std::abs((time.wall_ms - options_.clock->get_wall_time_ms()).get_value()) < kClockToleranceMs;
  return time.wall_ms - last_wall_ms_ <
         convert_to_whole_ms(get_monotonic_ns() - last_append_ns_) + kClockToleranceMs;
}

void AuditTrail::skip_to(LogPosition position) {
  cursor_ = position;
  const std::scoped_lock lock(mutex_);
  for (; !queue_.empty() && !queue_.back().group; queue_.pop_back())
    queued_record_count_ -= queue_.back().block.records.size();
  group_ = nullptr;
  request_backfill(position);
}

void AuditTrail::set_group(AuditGroup group, bool is_from_disk) {
  const std::scoped_lock lock(mutex_);
  if (is_from_disk && !owner_id_) owner_id_ = group.id;
  group_ = std::make_shared<AuditGroup>(std::move(group));
  for (QueuedBlock& queued : queue_) {
    if (!queued.group) queued.group = group_;
  }
  is_backfill_urgent_ = true;
  ++requested_flush_count_;
  wakeup_.notify_all();
}

// The caller holds mutex_.
void AuditTrail::request_backfill(LogPosition limit) {
  backfill_limit_ = limit;
  is_backfill_pending_.set(limit != LogPosition());
}

bool AuditTrail::lacks_records() const {
  const MonotonicNs start_ns = round_start_ns_.get();
  return is_backfill_pending_.get() || has_write_error_.get() ||
         (start_ns != 0 && convert_to_whole_ms(get_monotonic_ns() - start_ns) > options_.write_timeout_ms);
}

std::uint64_t AuditTrail::request_flush() {
  const std::lock_guard guard(mutex_);
  wakeup_.notify_all();
  return ++requested_flush_count_;
}

bool AuditTrail::is_flushed(std::uint64_t ticket) const {
  const std::lock_guard guard(mutex_);
  return completed_flush_count_ >= ticket;
}

bool AuditTrail::flush() {
  const std::uint64_t ticket = request_flush();
  std::unique_lock lock(mutex_);
  return wakeup_.wait_for(lock, kFlushTimeout, [&] { return completed_flush_count_ >= ticket; });
}

void AuditTrail::serve_backfill(peer::BlockingChannel& channel, Bytes request) {
  if (!serving_semaphore_.try_acquire())
    throw std::runtime_error("earlier audit transfers wait for the disk");
  const auto release = [](auto* semaphore) { semaphore->release(); };
  const std::unique_ptr<decltype(serving_semaphore_), decltype(release)> guard(&serving_semaphore_);
  flush();
  serve_audit_records(channel, store_, request);
}

void AuditTrail::run_writer(const std::stop_token& stop_token) {
  configure_thread("audit-writer", {});
  // Without the directory, a lookup before the first write would take the trail for disabled.
  try_operation("creating the directory", [&] { std::filesystem::create_directories(options_.directory); });
  std::uint64_t flush_count = 0;
  std::unique_lock lock(mutex_);
  for (bool is_stopping = false; !is_stopping;) {
    wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(options_.flush_interval_ms),
                     [&] { return requested_flush_count_ != flush_count; });
    flush_count = requested_flush_count_;
    is_stopping = stop_token.stop_requested();
    // While the disk fails, new batches stay in queue_, where they merge into few blocks.
    if (unwritten_blocks_.empty() || is_stopping) {
      for (; !queue_.empty() && queue_.front().group; queue_.pop_front())
        unwritten_blocks_.push_back(std::move(queue_.front()));
    }
    const bool completes_flush = queue_.empty() && completed_flush_count_ != flush_count;
    const GroupPointer group = queue_.empty() ? group_ : nullptr;
    lock.unlock();
    const bool had_error = has_write_error_.get();
    const bool has_succeeded = run_write_round(group, completes_flush);
    lock.lock();
    if (!has_succeeded) continue;
    // A disk that returns may have lost files.
    if (had_error) request_backfill(std::max(backfill_limit_, journal_span_.last));
    has_write_error_.set(false);
    // The retry left new batches in queue_, so a pending flush needs another round.
    if (had_error && !completes_flush) ++requested_flush_count_;
    if (!completes_flush) continue;
    completed_flush_count_ = flush_count;
    wakeup_.notify_all();
  }
  lock.unlock();
  close_journal();
}

// Writes unwritten_blocks_, and then selects `group` unless it is null. Returns whether that succeeded.
bool AuditTrail::run_write_round(const GroupPointer& group, bool is_flushing) {
  round_start_ns_.set(get_monotonic_ns());
  bool has_succeeded = true;
  try {
    for (; !unwritten_blocks_.empty(); unwritten_blocks_.pop_front()) {
      const QueuedBlock& queued = unwritten_blocks_.front();
      select_group(queued.group);
      write_block(queued.block);
      statistics_.written_record_count.add(queued.block.records.size());
      const std::scoped_lock lock(mutex_);
      queued_record_count_ -= queued.block.records.size();
    }
    if (group) select_group(group);
    // write_block() does not sync a block without records.
    if (is_flushing && journal_.is_open()) check_system_call(fdatasync(journal_.get()), "fdatasync");
  } catch (const std::runtime_error& error) {
    if (!has_write_error_.get()) log_warning("audit trail: writing failed: {}", error.what());
    has_write_error_.set(true);
    statistics_.write_error_count.add();
    close_journal();  // Its end may be torn, so the retry starts a new file.
    selected_group_ = nullptr;
    has_succeeded = false;
  }
  round_start_ns_.set(0);
  return has_succeeded;
}

void AuditTrail::select_group(const GroupPointer& group) {
  if (group == selected_group_) return;
  std::unique_lock lock(mutex_);
  const bool is_owner = owner_id_ == group->id;
  lock.unlock();
  if (!is_owner) close_journal();
  store_.select_group(*group, is_owner, options_.clock->get_wall_time_ms());
  selected_group_ = group;
  lock.lock();
  owner_id_ = group->id;
}

void AuditTrail::write_block(const AuditBlock& block) {
  const AuditSpan& span = block.spans[0];
  const std::int64_t age_ms = span.last_time.group_ms - journal_span_.first_time.group_ms;
  if (span.last.epoch != journal_span_.last.epoch || span.get_first() <= journal_span_.last ||
      journal_record_count_ >= options_.rotation_record_count ||
      age_ms > std::min(kMaxRotationAgeMs, options_.retention_ms / 4)) {
    close_journal();
  }
  if (!journal_.is_open()) {
    // Restores the label if the directory was lost.
    store_.select_group(*selected_group_, true, options_.clock->get_wall_time_ms());
    const std::filesystem::path path = make_audit_path(options_.directory, span);
    {
      const std::scoped_lock lock(mutex_);
      journal_path_ = path;
    }
    journal_ = open_file(journal_path_, O_WRONLY | O_CREAT | O_EXCL, 0640);
    check_system_call(fsync(open_file(options_.directory, O_RDONLY).get()), "fsync of the directory");
    journal_span_ = span;
    journal_record_count_ = 0;
  }
  std::vector<std::uint8_t> bytes;
  encode_audit_block(block, bytes);
  write_all(journal_, bytes, journal_path_);
  if (!block.records.empty()) check_system_call(fdatasync(journal_.get()), "fdatasync");
  // Writes to a removed file, or to one under a new mount, succeed.
  if (!std::filesystem::exists(journal_path_)) throw std::runtime_error(journal_path_.string() + " is gone");
  journal_span_.last = span.last;
  journal_record_count_ += block.records.size();
}

// A journal that cannot be sealed stays readable, and maintain_files() tries again.
void AuditTrail::close_journal() {
  if (std::exchange(journal_, {}).is_open())
    try_operation("sealing", [&] { repair_audit_file(journal_path_); });
  const std::scoped_lock lock(mutex_);
  journal_path_.clear();
}

void AuditTrail::run_maintenance(const std::stop_token& stop_token) {
  configure_thread("audit-backfill", {});
  LogPosition limit;
  std::uint32_t delay_ms = options_.flush_interval_ms;
  std::uint32_t waited_ms = 0;
  std::size_t pass_index = 0;
  while (!stop_token.stop_requested()) {
    const std::uint32_t interval_ms = std::min(delay_ms, options_.flush_interval_ms);
    std::optional<GroupId> group_id;  // Set if the writer has selected the current group.
    {
      std::unique_lock lock(mutex_);
      wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(interval_ms),
                       [&] { return is_backfill_urgent_; });
      if (std::exchange(limit, backfill_limit_) != backfill_limit_) delay_ms = options_.flush_interval_ms;
      if (std::exchange(is_backfill_urgent_, false)) delay_ms = std::min(interval_ms, kFirstBackfillDelayMs);
      if (group_ && owner_id_ == group_->id && !has_write_error_.get()) group_id = owner_id_;
    }
    waited_ms += interval_ms;
    if (waited_ms < delay_ms || stop_token.stop_requested()) continue;
    waited_ms = 0;
    bool is_complete = false;
    if (group_id) {
      try_operation("backfill", [&] {
        is_complete = backfill_from_peers({.group_id = *group_id,
                                           .limit = limit,
                                           .retention_ms = options_.retention_ms,
                                           .now_wall_ms = options_.clock->get_wall_time_ms(),
                                           .stop_token = stop_token});
      });
    }
    try_operation("maintenance", [&] {
      store_.run_on_groups(
          [&](const std::vector<GroupFiles>& groups) { maintain_files(groups, pass_index++); });
    });
    delay_ms = std::min({is_complete ? UINT32_MAX : 2 * delay_ms, options_.maintenance_interval_ms,
                         is_backfill_pending_.get() ? kMaxPendingBackfillDelayMs : UINT32_MAX});
  }
}

// Seals the journals of earlier runs, verifies one sealed file of each group, and applies the retention.
void AuditTrail::maintain_files(const std::vector<GroupFiles>& groups, std::size_t pass_index) {
  std::unique_lock lock(mutex_);
  const std::filesystem::path journal_path = journal_path_;
  lock.unlock();
  for (const GroupFiles& group : groups) {
    for (std::size_t index = 0; index < group.files.size(); ++index) {
      const AuditFile& file = group.files[index];
      if ((!file.is_sealed || index == pass_index % group.files.size()) && file.path != journal_path)
        try_operation("checking a file", [&] { repair_audit_file(file.path); });
    }
  }
  apply_audit_retention(groups, options_.retention_ms, options_.clock->get_wall_time_ms());
}

// Asks the peers even without a gap: after `ftnat recover` they may hold batches that the log has lost.
// Returns whether the next attempt can wait for the maintenance interval.
bool AuditTrail::backfill_from_peers(BackfillOptions options) {
  // Returns the count of peers that answered.
  const auto copy_from_peers = [&](auto copy_files) {
    std::size_t answer_count = 0;
    for (const NodeIndex peer : options_.peers) {
      try {
        if (options.stop_token.stop_requested()) break;
        options.open_channel = [&] { return options_.open_channel(peer); };
        const std::size_t count = copy_files(store_, options);
        if (count != 0) log_info("audit trail: copied {} files from node[{}]", count, peer);
        ++answer_count;
      } catch (const std::runtime_error& error) {
        log_debug("audit trail: no backfill from node[{}]: {}", peer, error.what());
      }
    }
    return answer_count;
  };
  const bool have_peers_answered = copy_from_peers(copy_current_group) == options_.peers.size();
  const AuditCoverage coverage = store_.list_groups().front().coverage;
  const bool has_reached_limit = coverage.get_end() >= options.limit;
  statistics_.gap_count.set(coverage.find_gaps().size() + (has_reached_limit ? 0 : 1));
  const bool is_complete = statistics_.gap_count.get() == 0;
  {
    // A trail that reaches the limit shows that it is committed, so the peers have sent all that they will
    // have.
    const std::scoped_lock lock(mutex_);
    if (options.limit == backfill_limit_ && (is_complete || (have_peers_answered && has_reached_limit)))
      is_backfill_pending_.set(false);
  }
  return copy_from_peers(copy_earlier_groups) == options_.peers.size() && is_complete;
}

}  // namespace ftnat::audit
