#include "audit/audit_trail.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "audit/audit_cursor.h"
#include "audit/wall_time.h"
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

// Writes to a removed file, or to one under a new mount, succeed. `path` may then name a copy.
void check_journal_identity(const FileDescriptor& journal, const std::filesystem::path& path) {
  struct stat opened {};
  struct stat named {};
  check_system_call(fstat(journal.get(), &opened), "fstat");
  if (stat(path.c_str(), &named) != 0 || named.st_dev != opened.st_dev || named.st_ino != opened.st_ino ||
      named.st_size != lseek(journal.get(), 0, SEEK_CUR))
    throw std::runtime_error(path.string() + " is gone, or was replaced");
}

}  // namespace

AuditTrail::AuditTrail(AuditOptions options)
    : options_(std::move(options)),
      serving_semaphore_(kMaxServedChannelCount),
      start_wall_ms_(options_.clock->get_wall_time_ms()) {
  if (!options_.has_threads) return;
  writer_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
  maintenance_thread_ =
      std::jthread([this](const std::stop_token& stop_token) { run_maintenance(stop_token); });
}

AuditTrail::~AuditTrail() { writer_thread_.request_stop(); }

void AuditTrail::append(const log::BatchHeader& header, std::span<const nat::NatEvent> events) {
  const LogPosition position = get_trail_position(header.position, header.get_branch_id());
  if (position.batch <= cursor_.batch) return;
  const AuditTime time{header.wall_time_ms, static_cast<std::int64_t>(header.group_time_ms.get_value())};
  AuditSpan span{cursor_, position, time, time, 0, std::min(header.clock_error, ClockError::kUnbounded)};
  const bool begins_epoch = std::exchange(last_epoch_, header.position.epoch) != header.position.epoch;
  if (header.follows_outage() ||
      (begins_epoch && (header.clock_error != ClockError::kUnmeasured || is_after_downtime(time))))
    span.flags = AuditSpan::kFollowsDowntime;
  if (header.follows_recovery()) span.flags |= AuditSpan::kFollowsRecovery;
  cursor_ = position;
  last_wall_ms_ = time.wall_ms;
  last_append_ns_ = get_monotonic_ns();

  const std::scoped_lock lock(mutex_);
  if (position.epoch != backfill_limit_.epoch) backfill_limit_ = position;
  if (group_ && time.wall_ms >= start_wall_ms_) running_group_id_ = group_->id;
  // Lookups in the lost tail need this batch on disk, and a peer may have more of that tail.
  if (header.follows_recovery()) {
    request_backfill(position);
    is_backfill_urgent_ = true;
    ++requested_flush_count_;
    wakeup_.notify_all();
  }
  if (header.kind == log::BatchKind::kPolicy && group_) add_static_ports(events);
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
  for (const nat::NatEvent& event : events) {
    if (event.protocol == packet::Protocol::kNone) continue;
    group.static_ports.insert({{event.external_address, event.first_port},
                               event.protocol,
                               static_cast<std::uint16_t>(event.last_port - event.first_port)});
  }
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
  last_epoch_ = 0;
  const std::scoped_lock lock(mutex_);
  for (; !queue_.empty() && !queue_.back().group; queue_.pop_back())
    queued_record_count_ -= queue_.back().block.records.size();
  group_ = nullptr;
  request_backfill(position);
}

void AuditTrail::set_predecessor_branch(Epoch branch_id) { cursor_.epoch = branch_id; }

void AuditTrail::set_group(AuditGroup group, bool is_from_disk) {
  const std::scoped_lock lock(mutex_);
  if (is_from_disk && !owner_id_) owner_id_ = group.id;
  if (!is_from_disk) running_group_id_ = group.id;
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
  is_backfill_pending_.set(true);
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
  if (!options_.has_threads) {
    write_queue();
    return is_flushed(ticket);
  }
  std::unique_lock lock(mutex_);
  return wakeup_.wait_for(lock, writer_thread_.get_stop_token(), kFlushTimeout,
                          [&] { return completed_flush_count_ >= ticket; });
}

void AuditTrail::serve_backfill(peer::BlockingChannel& channel, Bytes request) {
  if (request[0] != options_.channel_tag) return serve_no_records(channel);
  if (!serving_semaphore_.try_acquire())
    throw std::runtime_error("earlier audit transfers wait for the disk");
  const auto release = [](auto* semaphore) { semaphore->release(); };
  const std::unique_ptr<decltype(serving_semaphore_), decltype(release)> guard(&serving_semaphore_);
  serve_audit_records(channel, store_, request, /*has_unwritten_records=*/!flush());
}

void AuditTrail::run_writer(const std::stop_token& stop_token) {
  configure_thread("audit-writer", {});
  lower_thread_priority();  // Sealing a file takes a second of CPU time.
  // Without the directory, a lookup before the first write would take the trail for disabled.
  try_operation("creating the directory", [&] { std::filesystem::create_directories(options_.directory); });
  try_operation("reserving space", [this] { reserve_.maintain_file(); });
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(options_.flush_interval_ms),
                     [&] { return requested_flush_count_ != started_flush_count_; });
    lock.unlock();
    write_queue();
  }
  finish();
}

// The caller holds mutex_.
void AuditTrail::take_queued_blocks() {
  for (; !queue_.empty() && queue_.front().group; queue_.pop_front())
    unwritten_blocks_.push_back(std::move(queue_.front()));
}

void AuditTrail::write_queue() {
  std::unique_lock lock(mutex_);
  is_flush_new_ = std::exchange(started_flush_count_, requested_flush_count_) != requested_flush_count_;
  // While the disk fails, new batches stay in queue_, where they merge into few blocks.
  if (unwritten_blocks_.empty()) take_queued_blocks();
  const bool completes_flush = queue_.empty() && completed_flush_count_ != started_flush_count_;
  const GroupPointer group = queue_.empty() ? group_ : nullptr;
  lock.unlock();
  const bool had_error = has_write_error_.get();
  if (!run_write_round(group, completes_flush)) {
    save_waiting_records();
    lock.lock();
    // The error ends the wait for a flush, so it is left to the next round if that has a newer request.
    if (requested_flush_count_ == started_flush_count_) statistics_.write_error_count.add();
    return;
  }
  is_reserve_full_ = false;
  lock.lock();
  if (had_error) {  // A disk that returns may have lost files.
    is_backfill_pending_.set(true);
    is_backfill_urgent_ = true;
    wakeup_.notify_all();
  }
  has_write_error_.set(false);
  // The retry left new batches in queue_, so a pending flush needs another round.
  if (had_error && !completes_flush) ++requested_flush_count_;
  if (!completes_flush) return;
  completed_flush_count_ = started_flush_count_;
  wakeup_.notify_all();
}

void AuditTrail::finish() {
  {
    const std::scoped_lock lock(mutex_);
    take_queued_blocks();
  }
  write_queue();
  close_journal();
  discard_blocks_in_reserve();
  if (!unwritten_blocks_.empty()) write_into_reserve();
  discard_blocks_in_reserve();
  if (unwritten_blocks_.empty()) return;
  log_error("audit trail: cannot write the records from {} to {}; they are lost unless a peer has them",
            format_wall_time(unwritten_blocks_.front().block.spans[0].first_time.wall_ms),
            format_wall_time(unwritten_blocks_.back().block.spans[0].last_time.wall_ms));
}

std::vector<const AuditBlock*> AuditTrail::list_unwritten_blocks() const {
  std::vector<const AuditBlock*> blocks;
  for (const QueuedBlock& queued : unwritten_blocks_) blocks.push_back(&queued.block);
  return blocks;
}

void AuditTrail::discard_blocks_in_reserve() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(unwritten_blocks_, [this](const QueuedBlock& queued) {
    if (!queued.is_in_reserve) return false;
    statistics_.written_record_count.add(queued.block.records.size());
    queued_record_count_ -= queued.block.records.size();
    return true;
  });
}

// After a failed round. On a full disk, a snapshot may replace the log from which a restart would restore
// them.
void AuditTrail::save_waiting_records() {
  if (options_.reserve_bytes == 0 || is_reserve_full_) return;
  // The blocks of the last call stay until now, so that each round has something to try the disk with.
  std::size_t saved_record_count = 0;
  for (const QueuedBlock& queued : unwritten_blocks_)
    saved_record_count += queued.is_in_reserve ? queued.block.records.size() : 0;
  {
    const std::scoped_lock lock(mutex_);
    if (queued_record_count_ == saved_record_count && !is_flush_new_) return;
    take_queued_blocks();
  }
  if (std::ranges::all_of(unwritten_blocks_, &QueuedBlock::is_in_reserve)) return;
  discard_blocks_in_reserve();
  try_operation("writing into the reserve", [this] {
    if (reserve_.has_room_for(list_unwritten_blocks())) write_into_reserve();
  });
  is_reserve_full_ = !std::ranges::all_of(unwritten_blocks_, &QueuedBlock::is_in_reserve);
  if (is_reserve_full_) log_error("audit trail: the reserve takes no more records, so they wait in memory");
}

// Sets is_in_reserve of the blocks that it stores. None has it before.
void AuditTrail::write_into_reserve() {
  const std::vector<const AuditBlock*> blocks = list_unwritten_blocks();
  // A label that lacks only static ports will do, since a new one needs free space.
  const auto select_directory = [this](std::size_t index) {
    const GroupPointer& group = unwritten_blocks_[index].group;
    const std::optional<AuditGroup> label = read_group_label(options_.directory);
    if (!label || label->id != group->id) select_group(group);
    return group->id;
  };
  std::vector<bool> is_stored(blocks.size());
  try_operation("writing into the reserve",
                [&] { reserve_.store_blocks(blocks, select_directory, is_stored); });
  for (std::size_t index = 0; index < blocks.size(); ++index)
    unwritten_blocks_[index].is_in_reserve = is_stored[index];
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
      options_.on_write(queued.block.spans[0].last);
      statistics_.written_record_count.add(queued.block.records.size());
      const std::scoped_lock lock(mutex_);
      queued_record_count_ -= queued.block.records.size();
    }
    if (group) select_group(group);
    update_owner_file();
    // write_block() does not sync a block without records.
    if (is_flushing && journal_.is_open()) check_system_call(fdatasync(journal_.get()), "fdatasync");
  } catch (const std::runtime_error& error) {
    if (!has_write_error_.get()) log_warning("audit trail: writing failed: {}", error.what());
    has_write_error_.set(true);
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

// Records do not wait for it, so a failure is repeated only with the next journal.
void AuditTrail::update_owner_file() {
  std::unique_lock lock(mutex_);
  const bool is_group_running = selected_group_ && selected_group_->id == running_group_id_;
  lock.unlock();
  if (options_.owner && is_group_running && !std::exchange(is_owner_file_current_, true))
    try_operation("writing the owner file",
                  [this] { write_trail_owner(options_.directory, *options_.owner); });
}

void AuditTrail::write_block(const AuditBlock& block) {
  const AuditSpan& span = block.spans[0];
  const std::int64_t age_ms = span.last_time.group_ms - journal_span_.first_time.group_ms;
  if (span.last.epoch != journal_span_.last.epoch || span.get_first() <= journal_span_.last ||
      journal_record_count_ >= options_.rotation_record_count || is_journal_damaged_.get() ||
      age_ms > std::min(kMaxRotationAgeMs, options_.retention_ms / 4)) {
    close_journal();
  }
  if (!journal_.is_open()) {
    // Restores the label if the directory was lost.
    store_.select_group(*selected_group_, true, options_.clock->get_wall_time_ms());
    const std::filesystem::path path = make_audit_path(options_.directory, span, selected_group_->id);
    is_owner_file_current_ = false;
    {
      const std::scoped_lock lock(mutex_);
      journal_path_ = path;
    }
    journal_ = open_file(journal_path_, O_WRONLY | O_CREAT | O_EXCL, 0640);
    check_system_call(fsync(open_file(options_.directory, O_RDONLY).get()), "fsync of the directory");
    journal_span_ = span;
    journal_record_count_ = 0;
    is_journal_damaged_.set(false);
  }
  std::vector<std::uint8_t> bytes;
  encode_audit_block(block, bytes);
  check_journal_identity(journal_, journal_path_);  // The write would hide a truncation.
  write_all(journal_, bytes, journal_path_);
  if (!block.records.empty()) check_system_call(fdatasync(journal_.get()), "fdatasync");
  check_journal_identity(journal_, journal_path_);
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
  lower_thread_priority();
  LogPosition limit;
  std::uint32_t delay_ms = options_.flush_interval_ms;
  std::uint32_t waited_ms = 0;
  while (!stop_token.stop_requested()) {
    const std::uint32_t interval_ms = std::min(delay_ms, options_.flush_interval_ms);
    {
      std::unique_lock lock(mutex_);
      wakeup_.wait_for(lock, stop_token, std::chrono::milliseconds(interval_ms),
                       [&] { return is_backfill_urgent_; });
      if (std::exchange(limit, backfill_limit_) != backfill_limit_) delay_ms = options_.flush_interval_ms;
      if (std::exchange(is_backfill_urgent_, false)) delay_ms = std::min(interval_ms, kFirstBackfillDelayMs);
    }
    waited_ms += interval_ms;
    if (waited_ms < delay_ms || stop_token.stop_requested()) continue;
    waited_ms = 0;
    const bool is_complete = run_maintenance_pass(stop_token);
    delay_ms = std::min({is_complete ? UINT32_MAX : 2 * delay_ms, options_.maintenance_interval_ms,
                         is_backfill_pending_.get() ? kMaxPendingBackfillDelayMs : UINT32_MAX});
  }
}

bool AuditTrail::run_maintenance_pass(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const LogPosition limit = backfill_limit_;
  // Set if the writer has selected the current group.
  const GroupPointer group = group_ && owner_id_ == group_->id && !has_write_error_.get() ? group_ : nullptr;
  lock.unlock();
  bool is_complete = false;
  is_backfilled_ = false;
  if (group) {
    flush();  // The batches up to `limit` that are only queued are no gap.
    try_operation("backfill", [&] {
      is_complete = backfill_from_peers({.group_id = group->id,
                                         .limit = limit,
                                         .retention_ms = options_.retention_ms,
                                         .now_wall_ms = options_.clock->get_wall_time_ms(),
                                         .stop_token = stop_token,
                                         .channel_tag = options_.channel_tag});
    });
  }
  // Before the export sees the files, and before retention folds the branch without its fork.
  try_operation("writing the baseline of a fork", [&] {
    store_.run_on_groups([&](const std::vector<GroupFiles>& groups) {
      write_fork_baseline(groups, limit.epoch, options_.retention_hooks, stop_token);
    });
  });
  try_operation("maintenance", [&] {
    store_.run_on_groups([&](const std::vector<GroupFiles>& groups) { maintain_files(groups); });
    apply_retention(limit.epoch, stop_token);
  });
  if (group) try_operation("reserving space", [this] { reserve_.maintain_file(); });
  return is_complete;
}

// Seals the journals of earlier runs, and verifies one sealed file and one damaged file of each group.
void AuditTrail::maintain_files(const std::vector<GroupFiles>& groups) {
  std::unique_lock lock(mutex_);
  const std::filesystem::path journal_path = journal_path_;
  const std::optional<GroupId> group_id = owner_id_;
  lock.unlock();
  // The next journal restores a label that a backup has replaced.
  if (group_id && groups.front().id != group_id) is_journal_damaged_.set(true);
  for (const GroupFiles& group : groups) {
    for (std::size_t index = 0; index < group.files.size(); ++index) {
      const AuditFile& file = group.files[index];
      if (file.path == journal_path && (file.defect == FileDefect::kDamaged || file.has_media_error))
        is_journal_damaged_.set(true);
      if ((!file.is_sealed || index == pass_index_ % group.files.size()) && file.path != journal_path)
        try_operation("checking a file", [&] {
          file.is_sealed ? repair_audit_file(file.path) : reserve_.seal_journal(file.path);
        });
    }
    if (const auto paths = list_damaged_files(group.directory); !paths.empty())
      try_operation("checking a file", [&] { restore_intact_file(paths[pass_index_ % paths.size()]); });
  }
  ++pass_index_;
  if (options_.on_files_listed) options_.on_files_listed(groups, is_backfilled_);
  reserve_.adapt_to_trail(groups.front().files);
}

void AuditTrail::apply_retention(Epoch branch_id, const std::stop_token& stop_token) {
  bool has_folded = false;
  const auto fold_files = [&](const std::vector<GroupFiles>& groups) {
    has_folded = apply_audit_retention(groups, branch_id, options_.retention_ms,
                                       options_.clock->get_wall_time_ms(), options_.retention_hooks);
  };
  do {
    store_.run_on_groups(fold_files);
  } while (has_folded && !stop_token.stop_requested() && !is_backfill_pending_.get());
}

// Asks the peers even without a gap: after `ftnat recover` they may hold batches that the log has lost.
// Returns whether the next attempt can wait for the maintenance interval.
bool AuditTrail::backfill_from_peers(BackfillOptions options) {
  // A pass that copies files proves nothing: meanwhile, others may have moved from the second peer to the
  // first.
  bool has_all_peer_files = true;
  bool has_copied_files = false;
  for (const auto copy_files : {copy_current_group, copy_earlier_groups}) {
    for (const NodeIndex peer : options_.peers) {
      if (options.stop_token.stop_requested()) return false;
      try {
        options.open_channel = [&] { return options_.open_channel(peer); };
        const std::size_t count = copy_files(store_, options);
        if (count == 0) continue;
        has_copied_files = true;
        log_info("audit trail: copied {} files from node[{}]", count, peer);
      } catch (const std::runtime_error& error) {
        log_debug("audit trail: incomplete backfill from node[{}]: {}", peer, error.what());
      }
      has_all_peer_files = false;
    }
  }
  is_backfilled_ = !has_copied_files;
  const AuditCoverage coverage = store_.list_groups().front().coverage;
  // A trail that reaches the limit shows that it is committed, so the peers have all that they will have.
  const bool has_reached_limit = coverage.get_end(options.limit.epoch) >= options.limit;
  const std::size_t gap_count = coverage.count_gaps() + (has_reached_limit ? 0 : 1);
  statistics_.gap_count.set(gap_count);
  if (!has_all_peer_files || !has_reached_limit || options.limit.batch == 0) return false;
  const std::scoped_lock lock(mutex_);
  if (options.limit == backfill_limit_) is_backfill_pending_.set(false);
  return gap_count == 0;
}

}  // namespace ftnat::audit
