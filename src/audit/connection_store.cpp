#include "audit/connection_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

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
constexpr std::size_t kMaxQueuedBlockCount = 4096;
constexpr std::size_t kMaxSpareBufferCount = 4;
constexpr std::size_t kMaxRemovedFileCount = 1024;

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
                                remove_old_files();
                              });
                            });
}

WallTimeMs ConnectionStore::get_unlogged_start(BatchIndex batch) const {
  return batch == last_skipped_batch_ + 1 ? unlogged_start_ms_ : 0;
}

void ConnectionStore::skip_batch(const log::BatchHeader& header) {
  group_time_ms_.set(header.wall_time_ms);
  if (get_unlogged_start(header.position.batch) == 0 || header.follows_recovery())
    unlogged_start_ms_ = header.wall_time_ms;
  last_skipped_batch_ = header.position.batch;
}

void ConnectionStore::add_batch(const log::BatchHeader& header, std::span<const nat::ConnectionEvent> events,
                                bool is_committed) {
  if (!is_committed && events.empty()) return;
  const LogPosition position = get_stored_position(header, is_committed);
  group_time_ms_.set(header.wall_time_ms);
  reported_time_ms_.set(header.wall_time_ms);
  const std::lock_guard guard(mutex_);
  if (queued_count_ + events.size() > options_.max_queued_count ||
      queued_blocks_.size() == kMaxQueuedBlockCount) {
    statistics_.dropped_count += events.size();
    return;
  }
  queued_count_ += events.size();
  if (!queued_blocks_.empty() && queued_blocks_.back().add_batch(position, header.wall_time_ms, events))
    return;
  ConnectionBlock& block = queued_blocks_.emplace_back();
  if (!spare_buffers_.empty()) {
    block.records = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  block.add_batch(position, header.wall_time_ms, events);
  if (!header.follows_recovery()) block.header.unlogged_start_ms = get_unlogged_start(position.batch);
}

void ConnectionStore::write_blocks(bool is_final) {
  if (struct stat status{}; file_.is_open() && fstat(file_.get(), &status) == 0 && status.st_nlink == 0) {
    file_ = {};
    next_listing_ns_ = 0;
  }
  if (options_.clock->get_monotonic_ns() >= next_listing_ns_) list_files();
  std::unique_lock lock(mutex_);
  for (std::size_t count = queued_blocks_.size(); count > 0; --count) {
    if (const ConnectionBlock& next = queued_blocks_.front();
        !is_final && queued_blocks_.size() == 1 && next.records.empty() &&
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
  if (!file_.is_open() || !has_unsynced_records_ || now_ns < next_sync_ns_) return;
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
    const auto& [name, size_bytes] = files_.back();
    if (header.batches.get_first() != LogPosition{name.batches.branch_id, name.batches.last + 1} ||
        header.time.first_ms < name.start_ms ||
        header.time.last_ms >= name.start_ms + kConnectionFileDurationMs ||
        size_bytes >= std::min(kMaxConnectionFileBytes, options_.max_bytes / kMinFilesPerBudget))
      close_file();
  }
  if (!file_.is_open()) std::filesystem::create_directories(options_.directory);
  remove_old_files();
  if (!has_disk_space())
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), options_.directory.string());
  const bool is_new_file = !file_.is_open();
  ConnectionFileName name =
      is_new_file ? ConnectionFileName{header.time.first_ms, header.batches, true} : files_.back().name;
  const std::filesystem::path path = options_.directory / name.format();
  if (is_new_file) {
    file_ = open_file(path, O_WRONLY | O_CREAT | O_TRUNC, 0640);
    check_system_call(fsync(open_file(options_.directory, O_RDONLY | O_DIRECTORY).get()), "fsync");
  }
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
  check_system_call(fdatasync(file.get()), "fdatasync");
  ConnectionFileName name = files_.back().name;
  name.is_open = false;
  std::filesystem::rename(options_.directory / files_.back().name.format(),
                          options_.directory / name.format());
  next_listing_ns_ = listing_ns;
  const std::lock_guard guard(mutex_);
  files_.back().name = name;
}

std::optional<ConnectionFileName> ConnectionStore::repair_file(ConnectionFileName name) const {
  const std::filesystem::path path = options_.directory / name.format();
  const ConnectionFileReader reader(options_.directory, name);
  std::uint64_t size_bytes = 0;
  ConnectionBlock block;
  for (const auto& [offset, header] : reader.list_blocks()) {
    if (!reader.read_block(offset, header, block)) break;
    name.batches.last = header.batches.last;
    size_bytes = offset + header.get_block_bytes();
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

void ConnectionStore::list_files() {
  std::deque<StoredFile> files;
  for (const ConnectionFileName& listed : list_connection_files(options_.directory)) {
    if (file_.is_open() && listed.format() == files_.back().name.format()) continue;
    if (const auto name = listed.is_open ? repair_file(listed) : listed)
      files.push_back({*name, std::filesystem::file_size(options_.directory / name->format())});
  }
  if (file_.is_open()) files.push_back(files_.back());
  BatchSet batches;
  std::uint64_t size_bytes = 0;
  for (const StoredFile& file : files) {
    batches.add_range(file.name.batches);
    size_bytes += file.size_bytes;
  }
  statistics_.size_bytes.set(size_bytes);
  next_listing_ns_ = options_.clock->get_monotonic_ns() + kConnectionListingIntervalNs;
  const std::lock_guard guard(mutex_);
  files_.swap(files);
  written_batches_ = std::move(batches);
}

bool ConnectionStore::has_disk_space() const {
  const std::filesystem::space_info space = std::filesystem::space(options_.directory);
  return space.available >= std::min<std::uint64_t>(space.capacity / 10, kMaxKeptFreeBytes);
}

// Age counts from the newest batch, whose time the group has agreed on, so a wrong clock removes nothing.
void ConnectionStore::remove_old_files() {
  while (files_.size() > (file_.is_open() ? 1 : 0)) {
    const WallTimeMs newest_ms = std::min(group_time_ms_.get(), options_.clock->get_wall_time_ms());
    if (newest_ms - files_.front().name.start_ms - kConnectionFileDurationMs <= options_.retention_ms) {
      const bool is_over_budget = statistics_.size_bytes.get() > options_.max_bytes;
      if (!is_over_budget && has_disk_space()) return;
      if (!std::exchange(has_warned_of_space_, true)) {
        log_warning(
            "removing connection records before their retention ends: {}",
            is_over_budget ? "they exceed telemetry.max_connection_records_mb" : "the disk is nearly full");
      }
    }
    remove_oldest_file();
  }
}

void ConnectionStore::remove_oldest_file() {
  const auto [name, size_bytes] = files_.front();
  RemovedFile removed{name.batches};
  try {
    for (const auto& [offset, header] : ConnectionFileReader(options_.directory, name).list_blocks())
      removed.record_count += header.record_count;
  } catch (const std::system_error& error) {
    log_warning("removing unreadable connection records: {}", error.what());
  }
  std::filesystem::remove(options_.directory / name.format());
  statistics_.size_bytes.subtract(size_bytes);
  const std::lock_guard guard(mutex_);
  files_.pop_front();
  written_batches_.remove_range(name.batches);
  if (removed_files_.size() == kMaxRemovedFileCount) removed_files_.pop_front();
  removed_files_.push_back(removed);
  ++removed_file_count_;
}

BatchSet ConnectionStore::list_written_batches() const {
  const std::lock_guard guard(mutex_);
  return written_batches_;
}

BatchSet ConnectionStore::list_accepted_batches() const {
  const std::lock_guard guard(mutex_);
  BatchSet batches = written_batches_ | taken_batches_;
  for (const ConnectionBlock& block : queued_blocks_) batches.add_range(block.header.batches);
  return batches;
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
