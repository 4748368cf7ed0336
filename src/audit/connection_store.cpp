#include "audit/connection_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "audit/audit_timeline.h"
#include "audit/retired_records.h"
#include "base/errors.h"
#include "base/files.h"

namespace ftnat::audit {
namespace {

constexpr std::uint32_t kConnectionWriteIntervalMs = 100;
constexpr WallTimeMs kEmptyBlockIntervalMs = 300;
constexpr MonotonicNs kConnectionSyncIntervalNs = kSecondNs;
// An operator may archive or restore files.
constexpr MonotonicNs kConnectionListingIntervalNs = 60 * kSecondNs;
constexpr std::uint64_t kMaxConnectionFileBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMinFilesPerBudget = 16;
// The state and the audit trail keep a tenth of the disk, up to this much.
constexpr std::uint64_t kMaxKeptFreeBytes = std::uint64_t{16} << 30;
// Other files may take that space for a moment only, so the records return it over this many minutes.
constexpr std::uint64_t kSpaceReturnMinuteCount = 64;
// The open file is finished once no class has been logged for this long.
constexpr WallTimeMs kMaxUnloggedOpenMs = 1000;
constexpr std::size_t kMaxQueuedBlockCount = 4096;
constexpr std::size_t kMaxSpareBufferCount = 4;
constexpr std::size_t kMaxRemovedFileCount = 1024;

std::uint64_t get_kept_free_bytes(const std::filesystem::space_info& space) {
  return std::min<std::uint64_t>(space.capacity / 10, kMaxKeptFreeBytes);
}

LogPosition get_stored_position(const log::BatchHeader& header, bool is_committed) {
  const std::uint64_t branch_id = header.get_branch_id();
  if (is_committed) return {branch_id != 0 ? Epoch{branch_id} : header.position.epoch, header.position.batch};
  const std::uint64_t hash = XXH3_64bits_withSeed(&header.position.epoch, sizeof(Epoch), branch_id);
  return {Epoch{kMinUnconfirmedBranchId + hash % kMinUnconfirmedBranchId}, header.position.batch};
}

}  // namespace

ConnectionStore::~ConnectionStore() {
  if (!thread_.joinable()) return;
  thread_ = {};
  try {
    if (!queued_blocks_.empty() || file_.is_open()) write_blocks(/*is_final=*/true);
  } catch (const std::system_error& error) {
    log_error("the last connection records are only on the peers: {}", error.what());
  }
}

void ConnectionStore::start_thread() {
  thread_ =
      start_background_loop(kConnectionWriteIntervalMs,
                            [this, retried = std::make_shared<RetriedStep>("writing connection records")] {
                              configure_thread("conn-records", {});
                              retried->run([this] {
                                write_blocks();
                                const std::shared_ptr<void> time_guard = start_timed_operation();
                                remove_old_files();
                              });
                            });
}

WallTimeMs ConnectionStore::get_unlogged_start(BatchIndex batch) const {
  return batch == last_skipped_batch_ + 1 ? unlogged_start_ms_ : 0;
}

ClockError ConnectionStore::advance_clocks(const log::BatchHeader& header) {
  group_time_ms_.set(header.wall_time_ms);
  group_clock_ms_.set(header.group_time_ms);
  const AuditTime time{header.wall_time_ms, static_cast<std::int64_t>(header.group_time_ms.get_value())};
  const bool begins_epoch = std::exchange(last_epoch_, header.position.epoch) != header.position.epoch;
  const AuditSpan span{last_span_.last,
                       get_stored_position(header, /*is_committed=*/true),
                       time,
                       time,
                       begins_epoch || header.follows_outage() ? AuditSpan::kFollowsDowntime : 0,
                       std::min(header.clock_error, ClockError::kUnbounded)};
  const AuditSpan previous = std::exchange(last_span_, span);
  if (previous.last.batch == 0 || previous.last.batch + 1 != span.last.batch) return ClockError::kUnmeasured;
  const WallTimeMs step_ms = get_unexplained_step_ms(previous, span);
  return step_ms == 0 ? ClockError::kUnmeasured : encode_clock_error(std::max(step_ms, -step_ms));
}

void ConnectionStore::set_unlogged_ranges(UnloggedRanges ranges) {
  if (unlogged_ranges_ && *unlogged_ranges_ == ranges) return;
  unlogged_ranges_ = ranges.empty() ? nullptr : std::make_shared<const UnloggedRanges>(std::move(ranges));
}

void ConnectionStore::skip_batch(const log::BatchHeader& header) {
  const bool has_stepped = advance_clocks(header) != ClockError::kUnmeasured;
  if (get_unlogged_start(header.position.batch) == 0 || header.follows_recovery() || has_stepped)
    unlogged_start_ms_ = header.wall_time_ms + get_max_error_ms(last_span_.clock_error);
  last_skipped_batch_ = header.position.batch;
}

void ConnectionStore::add_batch(const log::BatchHeader& header, std::span<const nat::ConnectionEvent> events,
                                bool is_committed) {
  if (!is_committed && events.empty()) return;
  const LogPosition position = get_stored_position(header, is_committed);
  const ClockError clock_step = advance_clocks(header);
  reported_time_ms_.set(header.wall_time_ms);
  const std::lock_guard guard(mutex_);
  if (queued_count_ + events.size() > options_.max_queued_count ||
      queued_blocks_.size() == kMaxQueuedBlockCount) {
    statistics_.dropped_count += events.size();
    return;
  }
  queued_count_ += events.size();
  if (!queued_blocks_.empty() && clock_step == ClockError::kUnmeasured) {
    ConnectionBlock& last = queued_blocks_.back();
    if (last.unlogged_ranges == unlogged_ranges_ && last.add_batch(position, header.wall_time_ms, events)) {
      last.context.clock_error = std::max(last.context.clock_error, last_span_.clock_error);
      return;
    }
  }
  ConnectionBlock& block = queued_blocks_.emplace_back();
  if (!spare_buffers_.empty()) {
    block.records = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  block.add_batch(position, header.wall_time_ms, events);
  block.context = {.unlogged_start_ms = header.follows_recovery() ? 0 : get_unlogged_start(position.batch),
                   .group_time_ms = header.group_time_ms,
                   .clock_error = last_span_.clock_error,
                   .clock_step = clock_step};
  block.unlogged_ranges = unlogged_ranges_;
}

void ConnectionStore::write_blocks(bool is_final) {
  const std::shared_ptr<void> time_guard = start_timed_operation();
  if (struct stat status{}; file_.is_open() && fstat(file_.get(), &status) == 0 && status.st_nlink == 0) {
    file_ = {};
    next_listing_ns_ = 0;
  }
  if (const std::uint64_t added_bytes = unlisted_bytes_;
      added_bytes != 0 || options_.clock->get_monotonic_ns() >= next_listing_ns_) {
    list_files();
    unlisted_bytes_ -= added_bytes;
  }
  const bool has_logging_ended = group_time_ms_.get() - reported_time_ms_.get() > kMaxUnloggedOpenMs;
  is_final |= has_logging_ended;
  const std::uint64_t ticket = requested_sync_count_;
  const bool serves_ticket =
      ticket != completed_sync_count_ && options_.clock->get_monotonic_ns() >= next_sync_ns_;
  std::unique_lock lock(mutex_);
  for (std::size_t count = queued_blocks_.size(); count > 0; --count) {
    if (const ConnectionBlock& next = queued_blocks_.front();
        !is_final && !serves_ticket && queued_blocks_.size() == 1 && next.records.empty() &&
        next.header.time.last_ms - next.header.time.first_ms < kEmptyBlockIntervalMs)
      break;
    ConnectionBlock block = std::move(queued_blocks_.front());
    queued_blocks_.pop_front();
    queued_count_ -= block.records.size();
    taken_batches_ = BatchSet(block.header.batches);
    lock.unlock();
    try {
      write_block(block);
    } catch (const std::system_error&) {
      statistics_.dropped_count += block.records.size();
      ++statistics_.write_error_count;
      file_ = {};
      next_listing_ns_ = 0;
      lock.lock();
      taken_batches_ = {};
      throw;
    }
    lock.lock();
    taken_batches_ = {};
    written_time_ms_ = block.header.time.last_ms;
    block.records.clear();
    if (spare_buffers_.size() < kMaxSpareBufferCount) spare_buffers_.push_back(std::move(block.records));
  }
  lock.unlock();
  if (is_final) close_file();
  const MonotonicNs now_ns = options_.clock->get_monotonic_ns();
  if (file_.is_open() && (serves_ticket || (has_unsynced_records_ && now_ns >= next_sync_ns_)))
    sync_file(now_ns);
  if (serves_ticket) completed_sync_count_ = ticket;
}

void ConnectionStore::sync_file(MonotonicNs now_ns) {
  next_sync_ns_ = now_ns + kConnectionSyncIntervalNs;
  has_unsynced_records_ = false;
  if (fdatasync(file_.get()) == 0) return;
  ++statistics_.write_error_count;
  throw std::system_error(errno, std::generic_category(), "fdatasync");
}

void ConnectionStore::write_block(ConnectionBlock& block) {
  const ConnectionBlockHeader& header = block.header;
  // A start reports the log on disk again.
  const BatchSet missing_batches = BatchSet(header.batches) - written_batches_;
  if (missing_batches.is_empty()) return;
  block.remove_batches_before(missing_batches.list_ranges().front().first);
  if (file_.is_open()) {
    const ConnectionFileName& name = files_.back().name;
    if (header.batches.get_first() != LogPosition{name.batches.branch_id, name.batches.last + 1} ||
        header.time.first_ms < name.start_ms || block.context.clock_step != ClockError::kUnmeasured ||
        header.time.last_ms >= name.start_ms + kConnectionFileDurationMs ||
        files_.back().size_bytes >=
            std::min(kMaxConnectionFileBytes,
                     std::min(options_.max_bytes, space_limit_bytes_) / kMinFilesPerBudget))
      close_file();
  }
  if (!file_.is_open()) std::filesystem::create_directories(options_.directory);
  remove_old_files();
  if (statistics_.size_bytes.get() > space_limit_bytes_)
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), options_.directory.string());
  const bool is_new_file = !file_.is_open();
  ConnectionFileName name =
      is_new_file ? ConnectionFileName{header.time.first_ms, header.batches, true} : files_.back().name;
  const std::filesystem::path path = options_.directory / name.format();
  if (is_new_file) {
    file_ = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0640);
    listed_ranges_ = nullptr;
    check_system_call(fsync(open_file(options_.directory, O_RDONLY | O_DIRECTORY).get()), "fsync");
  }
  if (block.unlogged_ranges && std::exchange(listed_ranges_, block.unlogged_ranges) != block.unlogged_ranges)
    block.append_unlogged_ranges();
  encoded_block_.clear();
  block.encode(encoded_block_);
  write_all(file_, encoded_block_, path);
  has_unsynced_records_ |= !block.records.empty();
  statistics_.written_count += block.records.size();
  statistics_.size_bytes.add(encoded_block_.size());
  const std::lock_guard guard(mutex_);
  if (is_new_file) files_.push_back({name});
  files_.back().name.batches.last = header.batches.last;
  files_.back().size_bytes += encoded_block_.size();
  written_batches_.add_range(header.batches);
}

void ConnectionStore::close_file() {
  if (!file_.is_open()) return;
  const FileDescriptor file = std::exchange(file_, {});
  const MonotonicNs listing_ns = std::exchange(next_listing_ns_, {});  // A listing repairs a failure.
  if (fdatasync(file.get()) != 0) {
    ++statistics_.write_error_count;
    throw std::system_error(errno, std::generic_category(), "fdatasync");
  }
  ConnectionFileName name = files_.back().name;
  name.is_open = false;
  std::filesystem::rename(options_.directory / files_.back().name.format(),
                          options_.directory / name.format());
  next_listing_ns_ = listing_ns;
  const std::lock_guard guard(mutex_);
  files_.back().name = name;
}

std::optional<ConnectionFileName> ConnectionStore::repair_file(ConnectionFileName name) {
  const std::filesystem::path path = options_.directory / name.format();
  const ConnectionFileReader reader(options_.directory, name);
  std::uint64_t size_bytes = 0;
  ConnectionBlock block;
  for (const auto& [offset, header] : reader.list_blocks()) {
    if (!reader.read_block(offset, header, block)) break;
    name.batches.last = header.batches.last;
    size_bytes = offset + header.get_block_bytes();
  }
  if (const std::uint64_t cut_bytes = std::filesystem::file_size(path) - size_bytes; cut_bytes != 0) {
    log_warning("removing {} bytes of torn or damaged connection records from {}", cut_bytes, path.string());
    ++statistics_.read_error_count;
  }
  if (size_bytes == 0) {
    std::filesystem::remove(path);
    return std::nullopt;
  }
  std::filesystem::resize_file(path, size_bytes);
  check_system_call(fdatasync(open_file(path, O_WRONLY).get()), "fdatasync");
  name.is_open = false;
  std::filesystem::rename(path, options_.directory / name.format());
  return name;
}

// A file that fails costs only its own records, and the next listing tries it again.
void ConnectionStore::list_files() {
  const auto try_reading = [this](const std::function<void()>& read) {
    try {
      read();
    } catch (const std::system_error& error) {
      log_error("skipping connection records: {}", error.what());
      ++statistics_.read_error_count;
    }
  };
  if (!has_listed_files_ && !options_.shard_directory.empty())
    try_reading([&] { adopt_retired_records(options_.shard_directory, options_.directory); });
  std::vector<ConnectionFileName> names;
  try_reading([&] { names = list_connection_files(options_.directory); });
  std::deque<StoredFile> files;
  BatchSet batches;
  for (const ConnectionFileName& listed : names) {
    if (file_.is_open() && listed.format() == files_.back().name.format()) continue;
    std::optional<ConnectionFileName> name = listed;
    if (listed.is_open) try_reading([&] { name = repair_file(listed); });
    if (!name) continue;
    try_reading([&] {
      files.push_back({*name, std::filesystem::file_size(options_.directory / name->format())});
      if (!name->is_open) batches.add_range(name->batches);
    });
  }
  if (file_.is_open()) {
    files.push_back(files_.back());
    batches.add_range(files.back().name.batches);
  }
  std::uint64_t size_bytes = 0;
  for (const StoredFile& file : files) size_bytes += file.size_bytes;
  statistics_.size_bytes.set(size_bytes);
  next_listing_ns_ = options_.clock->get_monotonic_ns() + kConnectionListingIntervalNs;
  const std::lock_guard guard(mutex_);
  files_.swap(files);
  written_batches_ = std::move(batches);
  unreadable_batches_ = {};
  has_listed_files_ = true;
}

bool ConnectionStore::has_space_for(std::uint64_t size_bytes, WallTimeMs start_ms,
                                    bool ignores_retired_records) const {
  std::filesystem::space_info space = options_.read_disk_space(options_.directory.parent_path());
  if (ignores_retired_records && !options_.shard_directory.empty())
    space.available += count_machine_retired_record_bytes(options_.shard_directory.parent_path());
  const auto fits = [&](std::uint64_t kept_bytes, std::uint64_t removed_bytes) {
    return kept_bytes + size_bytes <= options_.max_bytes &&
           get_kept_free_bytes(space) + size_bytes <= space.available + removed_bytes;
  };
  if (size_bytes == 0 || fits(unlisted_bytes_ + statistics_.size_bytes.get(), 0)) return true;
  std::uint64_t older_bytes = 0;
  std::uint64_t newer_bytes = 0;
  for (const ConnectionFileName& name : list_connection_files(options_.directory)) {
    std::error_code error;  // The writer may have renamed or removed it.
    const std::uint64_t file_bytes = std::filesystem::file_size(options_.directory / name.format(), error);
    (name.start_ms < start_ms ? older_bytes : newer_bytes) += error ? 0 : file_bytes;
  }
  // The older files go only afterwards, and the log needs space meanwhile.
  return fits(newer_bytes, older_bytes) && size_bytes <= space.available / 2;
}

// The records grow only into the space beyond the kept part. If other files take that part, the limit falls
// gradually, and only if the records can make up for it.
void ConnectionStore::update_space_limit() {
  const std::filesystem::space_info space = options_.read_disk_space(options_.directory);
  const std::uint64_t kept_bytes = get_kept_free_bytes(space);
  const std::uint64_t minute_bytes = kept_bytes / kSpaceReturnMinuteCount;
  const std::uint64_t size_bytes = statistics_.size_bytes.get();
  const MonotonicNs now_ns = options_.clock->get_monotonic_ns();
  const auto elapsed_ms = static_cast<std::uint64_t>(convert_to_whole_ms(now_ns - space_check_ns_));
  const std::uint64_t return_bytes = space_check_ns_ == 0 ? 0 : minute_bytes * elapsed_ms / 60'000;
  if (space_check_ns_ == 0 || return_bytes != 0) space_check_ns_ = now_ns;
  const bool was_short = std::exchange(is_disk_space_short_, space.available < kept_bytes);
  if (is_disk_space_short_ && !was_short)
    space_limit_bytes_ = std::min(space_limit_bytes_, size_bytes + minute_bytes);
  if (size_bytes + space.available < kept_bytes) return;
  const std::uint64_t target_bytes = size_bytes + space.available - kept_bytes;
  space_limit_bytes_ =
      is_disk_space_short_
          ? std::max(target_bytes, space_limit_bytes_ - std::min(space_limit_bytes_, return_bytes))
          : target_bytes;
}

// A file that is ahead of the group clock is of an earlier group, and so older than this one. One without a
// group time counts from the group's start.
bool ConnectionStore::has_expired_by_group_clock(StoredFile& file) const {
  if (!file.group_time_ms) {
    file.group_time_ms = GroupTimeMs{0};
    try {
      const ConnectionFileReader reader(options_.directory, file.name);
      std::optional<ConnectionBlockHeader> header = reader.read_header(0);
      if (header && header->get_context().unlogged_start_ms != 0)
        header = reader.read_header(header->get_block_bytes());
      if (header) file.group_time_ms = header->get_context().group_time_ms;
    } catch (const std::system_error& error) {
      log_debug("cannot read the group time of connection records: {}", error.what());
    }
  }
  const auto now_ms = static_cast<std::int64_t>(group_clock_ms_.get().get_value());
  const auto start_ms = static_cast<std::int64_t>(file.group_time_ms->get_value());
  return WallTimeMs{start_ms <= now_ms ? now_ms - start_ms : now_ms} > options_.retention_ms;
}

// A file expires by both the wall clock and the group clock, so a wrong clock removes nothing.
void ConnectionStore::remove_old_files() {
  const WallTimeMs newest_ms = std::min(group_time_ms_.get(), options_.clock->get_wall_time_ms());
  for (std::size_t index = 0;
       index < count_closed_files() &&
       newest_ms - files_[index].name.start_ms - kConnectionFileDurationMs > options_.retention_ms;) {
    if (has_expired_by_group_clock(files_[index])) {
      remove_file(index);
    } else {
      ++index;
    }
  }
  if (!files_.empty()) update_space_limit();
  while (count_closed_files() != 0 &&
         statistics_.size_bytes.get() > std::min(options_.max_bytes, space_limit_bytes_)) {
    if (!std::exchange(has_warned_of_space_, true)) {
      log_warning("removing connection records before their retention ends: {}",
                  statistics_.size_bytes.get() > options_.max_bytes
                      ? "they exceed telemetry.max_connection_records_mb"
                      : "the disk is nearly full");
    }
    // Within a branch, the order of the log decides, since a name may have a wrong time.
    std::size_t oldest_index = 0;
    for (std::size_t index = 1; index < count_closed_files(); ++index) {
      const BatchRange& batches = files_[index].name.batches;
      const BatchRange& oldest = files_[oldest_index].name.batches;
      if (batches.branch_id == oldest.branch_id && batches.first < oldest.first) oldest_index = index;
    }
    statistics_.removed_early_count += remove_file(oldest_index);
  }
  statistics_.start_time_ms.set(files_.empty() ? 0 : files_.front().name.start_ms);
}

std::uint64_t ConnectionStore::remove_file(std::size_t index) {
  const StoredFile file = files_[index];
  RemovedFile removed{file.name.batches};
  try {
    for (const auto& [offset, header] : ConnectionFileReader(options_.directory, file.name).list_blocks())
      removed.record_count += header.record_count;
  } catch (const std::system_error& error) {
    log_warning("removing unreadable connection records: {}", error.what());
    ++statistics_.read_error_count;
  }
  std::error_code error;
  std::filesystem::remove(options_.directory / file.name.format(), error);
  if (error) {  // The next listing finds it again.
    log_error("cannot remove the connection records in {}: {}", file.name.format(), error.message());
    ++statistics_.write_error_count;
    removed.record_count = 0;
  }
  statistics_.size_bytes.subtract(file.size_bytes);
  const std::lock_guard guard(mutex_);
  files_.erase(files_.begin() + static_cast<std::ptrdiff_t>(index));
  written_batches_.remove_range(file.name.batches);
  if (removed_files_.size() == kMaxRemovedFileCount) removed_files_.pop_front();
  removed_files_.push_back(removed);
  ++removed_file_count_;
  return removed.record_count;
}

void ConnectionStore::report_unreadable_batches(const BatchRange& range) {
  ++statistics_.read_error_count;
  const std::lock_guard guard(mutex_);
  unreadable_batches_.add_range(range);
}

BatchSet ConnectionStore::list_written_batches() const {
  const std::lock_guard guard(mutex_);
  return written_batches_ - unreadable_batches_;
}

BatchSet ConnectionStore::list_accepted_batches() const {
  const std::lock_guard guard(mutex_);
  BatchSet batches = (written_batches_ - unreadable_batches_) | taken_batches_;
  for (const ConnectionBlock& block : queued_blocks_) batches.add_range(block.header.batches);
  return batches;
}

std::shared_ptr<void> ConnectionStore::start_timed_operation() {
  operation_start_ns_.set(options_.clock->get_monotonic_ns());
  return {nullptr, [this](void* /*unused*/) { operation_start_ns_.set(0); }};
}

bool ConnectionStore::is_stalled() const {
  const MonotonicNs start_ns = operation_start_ns_.get();
  return start_ns != 0 && options_.clock->get_monotonic_ns() - start_ns >= kStallTimeoutNs;
}

std::optional<ConnectionFileName> ConnectionStore::find_file(LogPosition position) const {
  const std::lock_guard guard(mutex_);
  const auto file = std::find_if(files_.rbegin(), files_.rend(), [&](const StoredFile& candidate) {
    return candidate.name.batches.get_first() <= position && position <= candidate.name.batches.get_last();
  });
  return file == files_.rend() ? std::nullopt : std::optional(file->name);
}

bool ConnectionStore::is_behind(WallTimeMs time_ms) const {
  const std::lock_guard guard(mutex_);
  return reported_time_ms_.get() == group_time_ms_.get() && written_time_ms_ <= time_ms;
}

std::vector<ConnectionStore::RemovedFile> ConnectionStore::list_removed_files(std::uint64_t& count) const {
  const std::lock_guard guard(mutex_);
  const std::uint64_t new_count = removed_file_count_ - std::exchange(count, removed_file_count_);
  return {removed_files_.end() - static_cast<std::ptrdiff_t>(std::min(new_count, removed_files_.size())),
          removed_files_.end()};
}

}  // namespace ftnat::audit
