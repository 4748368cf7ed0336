#include "recovery/disk_store.h"

#include "base/copy_bytes.h"
#include "base/errors.h"
#include "base/logging.h"
#include "recovery/retained_state.h"

namespace ftnat::recovery {
namespace {

constexpr std::uint64_t kMaxLogFileBytes = std::uint64_t{128} << 20;
constexpr std::size_t kMaxIncrementCount = 16;
constexpr std::size_t kProbeBytes = 4096;
constexpr const char* kUnfinishedSnapshotName = "snapshot.tmp";
constexpr const char* kMinimumLevelName = "minimum-level";

void write_chunk_file(FileSystem& files, const std::string& name, Bytes contents) {
  std::vector<std::uint8_t> chunk(sizeof(ChunkHeader) + contents.size());
  copy_bytes(contents, chunk.data() + sizeof(ChunkHeader));
  finish_chunk(ChunkKind::kEnd, 0, chunk);
  const auto file = files.create_file(name);
  file->append(chunk);
  file->sync();
}

// Empty if the file is corrupt or unreadable.
std::vector<std::uint8_t> read_chunk_file(FileSystem& files, const std::string& name) {
  std::vector<std::uint8_t> contents;
  try {
    files.read_file(name, [&](Bytes bytes) {
      if (const auto chunk = parse_chunk(bytes))
        contents.assign(chunk->payload.begin(), chunk->payload.end());
    });
  } catch (const std::system_error& error) {
    log_warning("ignoring {}: {}", name, error.what());
  }
  return contents;
}

// One file with a corrupt or immutable inode must not keep the others. Erases such files from `names`, and
// returns the first error. Throws an error of the whole disk.
std::exception_ptr remove_removable_files(FileSystem& files, std::vector<std::string>& names) try {
  files.remove_files(names);
  return nullptr;
} catch (const std::system_error& error) {
  if (const int number = error.code().value(); number == EIO || number == EROFS || number == ENOSPC) throw;
  std::erase_if(names, [&](const std::string& name) {
    try {
      files.remove_files({&name, 1});
      return false;
    } catch (const std::system_error&) {
      return true;
    }
  });
  return std::current_exception();
}

}  // namespace

DiskStore::DiskStore(FileSystem& files, OwnerSource describe_owner)
    : files_(files), describe_owner_(std::move(describe_owner)), saved_owner_(read_state_owner(files)) {
  for (StateFile& file : list_state_files(files_)) stored_files_.push_back({std::move(file)});
  if (!stored_files_.empty()) next_sequence_ = stored_files_.back().sequence + 1;
  first_own_sequence_ = next_sequence_;
  is_copy_ = saved_owner_.has_file && !saved_owner_.is_original;
  if (saved_owner_.owner) saved_group_id_ = saved_owner_.owner->group_id;
}

// Fair, so that a log that is synced back to back cannot starve a snapshot.
std::unique_lock<std::mutex> DiskStore::acquire_lock() const {
  const std::lock_guard guard(fairness_mutex_);
  return std::unique_lock(mutex_);
}

DiskStore::StoredFile DiskStore::create_name(std::uint64_t log_id, bool is_log) {
  return {StateFile::create(next_sequence_++, log_id, is_log)};
}

StatePosition DiskStore::load(nat::NatState& state, const ReplayOptions& options,
                              const BatchVisitor& visit_batch, std::uint16_t format_version, LoadScope scope,
                              const CheckpointVisitor& visit_checkpoint) {
  std::optional<log::BatchHeader> last_header;
  const auto visit_loaded_batch = [&](LogPosition predecessor, log::BatchView batch,
                                      const nat::NatState& rows) {
    last_header = batch.get_header();
    if (visit_batch) visit_batch(predecessor, batch, rows);
  };
  // A copy's checkpoint says nothing of the audit trail beside it.
  const LoadResult result = load_state(files_, state, options, visit_loaded_batch, format_version, scope,
                                       is_original_ ? visit_checkpoint : CheckpointVisitor());
  loaded_header_ = last_header && last_header->position == result.end.position ? last_header : std::nullopt;
  const auto lock = acquire_lock();
  chain_log_id_ = result.log_id;
  chain_end_ = result.last_snapshot;
  read_error_ = result.read_error;
  has_skipped_rows_ = result.lacks_rows;
  is_damaged_ = result.may_lack_synced_batches;
  if (const auto policy = state.share_policy()) {
    is_copy_ |= !saved_owner_.has_file && format_version >= kFirstVersionWithOwner;
    saved_group_id_ = policy->get_data().history.group_id;
    log_end_ = {.log_id = result.log_id, .snapshot_batch = policy->get_batch()};
  }
  loaded_committed_position_ = result.get_committed_position();
  synced_batch_ = result.end.position.batch;
  return result.end;
}

std::vector<std::string> DiskStore::list_log_names() const {
  const auto lock = acquire_lock();
  std::vector<std::string> names;
  for (const StoredFile& file : stored_files_) {
    if (file.is_log && file.log_id == chain_log_id_) names.push_back(file.name);
  }
  return names;
}

void DiskStore::adopt_older_files() {
  is_original_ = false;
  const auto lock = acquire_lock();
  has_older_chain_ = true;
  stored_files_.clear();
  for (StateFile& file : list_state_files(files_)) {
    next_sequence_ = std::max(next_sequence_, file.sequence + 1);
    stored_files_.push_back({std::move(file)});
  }
}

std::uint64_t DiskStore::choose_log_id(const RandomSource& random) const {
  return chain_log_id_ != 0 ? chain_log_id_.load() : random();
}

DiskStore::StoredFile& DiskStore::get_last_log() {
  return *std::find_if(stored_files_.rbegin(), stored_files_.rend(), std::mem_fn(&StoredFile::is_log));
}

void DiskStore::append_log(std::uint64_t log_id, Bytes batches, BatchIndex last_batch) {
  const auto lock = acquire_lock();
  // Owned here until the write has succeeded, so that nothing is appended behind a torn batch.
  std::unique_ptr<OutputFile> file = std::move(log_file_);
  LogRange range = std::exchange(log_range_, {});
  const BatchIndex base_batch = log::BatchView(batches.data()).get_header().position.batch - 1;
  FTNAT_ASSERT(base_batch < last_batch);
  if (range.log_id != log_id || range.last_batch != base_batch) range = {log_id, base_batch};
  if (!file || log_bytes_ >= kMaxLogFileBytes || get_last_log().log_id != log_id) {
    if (file) file->sync();
    const StoredFile stored = create_name(log_id, true);
    file = files_.create_file(stored.name);
    stored_files_.push_back(stored);
    log_bytes_ = 0;
  }
  get_last_log().last_batch = last_batch;
  const Bytes stored_batches = log_packer_.pack_batches(batches);
  file->append(stored_batches);
  advance_log_end(batches, stored_batches.size());
  log_bytes_ += batches.size();
  log_file_ = std::move(file);
  range.last_batch = last_batch;
  log_range_ = range;
  update_synced_batch();
}

// The caller holds mutex_, and has appended `batches` to the last log in stored_bytes.
void DiskStore::advance_log_end(Bytes batches, std::size_t stored_bytes) {
  const StoredFile& file = get_last_log();
  if (std::exchange(log_end_.log_id, file.log_id) != file.log_id) log_end_.snapshot_batch = 0;
  const bool is_same_file = std::exchange(log_end_.file_sequence, file.sequence) == file.sequence;
  const std::uint64_t start_offset = is_same_file ? log_end_.file_offset + log_end_.header.size_bytes : 0;
  for (; !batches.empty(); batches = batches.subspan(log_end_.header.size_bytes)) {
    log_end_.header = log::BatchView(batches.data()).get_header();
    if (log_end_.header.kind == log::BatchKind::kPolicy)
      log_end_.snapshot_batch = log_end_.header.position.batch;
  }
  log_end_.file_offset = start_offset + stored_bytes - log_end_.header.size_bytes;
}

// The caller holds mutex_.
void DiskStore::publish_log_checkpoint() {
  LogCheckpoint checkpoint = log_end_;
  const BatchIndex policy_batch = std::exchange(checkpoint.snapshot_batch, chain_end_.position.batch);
  const BatchIndex batch = checkpoint.header.position.batch;
  const bool is_valid = policy_batch <= checkpoint.snapshot_batch && checkpoint.snapshot_batch < batch &&
                        batch <= get_synced_batch(checkpoint.log_id);
  log_checkpoint_.set(is_valid ? std::optional(checkpoint) : std::nullopt);
}

void DiskStore::sync_log() {
  const auto lock = acquire_lock();
  sync_log_file();
}

// A failed sync may have discarded the dirty pages, so a later one that succeeds would prove nothing.
void DiskStore::sync_log_file() {
  if (!log_file_) return;
  try {
    log_file_->sync();
  } catch (const std::system_error&) {
    log_file_.reset();
    log_range_ = {};
    throw;
  }
  // At once, since packets may wait for this sync. forget_missing_files() does the rest.
  if (files_.is_file_replaced(get_last_log().name)) chain_log_id_ = 0;
  log_range_.synced_batch = log_range_.last_batch;
  update_synced_batch();
  publish_log_checkpoint();
}

// The caller holds mutex_.
void DiskStore::update_synced_batch() {
  FTNAT_ASSERT(log_range_.synced_batch <= log_range_.last_batch);
  const bool extends_chain =
      !has_older_chain_ && log_range_.log_id == chain_log_id_ && log_range_.base_batch <= synced_batch_;
  if (extends_chain) synced_batch_ = std::max(synced_batch_.load(), log_range_.synced_batch);
  gap_end_batch_ =
      extends_chain || log_range_.last_batch == 0 ? 0 : std::max<BatchIndex>(log_range_.base_batch, 1);
}

BatchIndex DiskStore::get_synced_batch(std::uint64_t log_id) const {
  if (chain_log_id_ != log_id) return 0;
  const BatchIndex batch = synced_batch_;
  return chain_log_id_ == log_id ? batch : 0;
}

void DiskStore::probe_disk() {
  begin_snapshot();
  append_snapshot_chunk(std::array<std::uint8_t, kProbeBytes>{});
  snapshot_file_->sync();
  abandon_snapshot();
}

BatchIndex DiskStore::get_snapshot_base(std::uint64_t log_id, std::uint64_t slot_layout_id) const {
  const bool extends_chain = can_extend_chain_ && log_id == chain_log_id_ &&
                             slot_layout_id == chain_end_.slot_layout_id && increment_bytes_ < full_bytes_ &&
                             increment_count_ < kMaxIncrementCount;
  return extends_chain ? chain_end_.position.batch : 0;
}

// A disk that was replaced comes back empty, or with a copy of any age.
void DiskStore::forget_missing_files() {
  auto lock = acquire_lock();
  const std::vector<StoredFile> expected_files = stored_files_;
  lock.unlock();
  const std::vector<std::string> names = files_.list_files();
  const auto is_lost = [&](const StoredFile& file) {
    return !file.is_abandoned &&
           (std::ranges::count(names, file.name) == 0 || files_.is_file_replaced(file.name));
  };
  if (std::ranges::none_of(expected_files, is_lost)) return;
  is_original_ = false;
  lock = acquire_lock();
  std::vector<StateFile> present_files = list_state_files(files_);
  const std::vector<StoredFile> known_files = std::exchange(stored_files_, {});
  for (StateFile& file : present_files) {
    next_sequence_ = std::max(next_sequence_, file.sequence + 1);
    const auto known = std::ranges::find(known_files, file.name, &StoredFile::name);
    const BatchIndex last_batch = known == known_files.end() ? 0 : known->last_batch;
    stored_files_.push_back({std::move(file), last_batch, /*is_abandoned=*/true});
  }
  chain_log_id_ = 0;
  log_file_.reset();
  log_range_ = {};
  update_synced_batch();
}

void DiskStore::set_foreign_files_aside() {
  if (!describe_owner_ || saved_group_id_ == 0) return;
  const std::uint64_t group_id = describe_owner_().group_id;
  if (group_id == 0 || group_id == saved_group_id_) return;
  const std::string directory = fmt::format("foreign-{:016x}", saved_group_id_);
  const auto is_foreign = [this](const StateFile& file) { return file.sequence < first_own_sequence_; };
  std::vector<std::string> names = list_retention_markers();
  for (const StateFile& file : list_state_files(files_)) {
    if (is_foreign(file)) names.push_back(file.name);
  }
  const std::vector<std::string> present_names = files_.list_files();
  for (const char* name : {kAuditCursorName, kOwnerFileName}) {
    if (std::ranges::count(present_names, name) != 0) names.emplace_back(name);
  }
  for (const std::string& name : names) files_.rename_file(name, fmt::format("{}/{}", directory, name));
  saved_group_id_ = 0;
  is_original_ = false;
  log_warning("moved the files of another group to state/{}", directory);
  const auto lock = acquire_lock();
  std::erase_if(stored_files_, is_foreign);
}

void DiskStore::begin_snapshot() {
  set_foreign_files_aside();
  snapshot_file_ = files_.create_file(kUnfinishedSnapshotName);
  snapshot_bytes_ = 0;
  forget_missing_files();
  const auto lock = acquire_lock();
  snapshot_start_sequence_ = next_sequence_;
}

void DiskStore::append_snapshot_chunk(Bytes chunk) {
  FTNAT_ASSERT(snapshot_file_ != nullptr);
  snapshot_file_->append(chunk);
  snapshot_bytes_ += chunk.size();
}

void DiskStore::sync_snapshot() { snapshot_file_->sync(); }

void DiskStore::abandon_snapshot() {
  snapshot_file_.reset();
  files_.remove_files(std::array{std::string(kUnfinishedSnapshotName)});
}

void DiskStore::finish_snapshot(std::uint64_t log_id, const SnapshotInfo& info, bool awaits_increment) {
  FTNAT_ASSERT(snapshot_file_ != nullptr && info.base_batch <= info.position.batch);
  std::exchange(snapshot_file_, nullptr)->sync();
  const bool retains_files = has_retained_state();
  auto lock = acquire_lock();
  const StoredFile snapshot = create_name(log_id, false);
  // A rename that fails may have happened, and load() would not get past that file to another increment.
  stored_files_.push_back(snapshot);
  can_extend_chain_ = false;
  lock.unlock();
  files_.rename_file(kUnfinishedSnapshotName, snapshot.name);
  // After the rename, or a crash would leave a copy's files as an original.
  const bool was_original = is_original_;
  if (!was_original) write_owner();
  lock = acquire_lock();
  can_extend_chain_ = true;
  has_older_chain_ = false;
  const bool is_full = info.base_batch == 0;
  if (chain_log_id_ != log_id) {
    chain_log_id_ = 0;
    synced_batch_ = 0;
  }
  if (!awaits_increment) synced_batch_ = std::max(synced_batch_.load(), info.position.batch);
  chain_log_id_ = log_id;
  update_synced_batch();
  chain_end_ = info;
  if (is_full) full_bytes_ = snapshot_bytes_;
  largest_snapshot_bytes_ = std::max(is_full ? 0 : largest_snapshot_bytes_, snapshot_bytes_);
  increment_bytes_ = is_full ? 0 : increment_bytes_ + snapshot_bytes_;
  increment_count_ = is_full ? 0 : increment_count_ + 1;
  sync_log_file();
  log_file_.reset();
  const auto is_superseded = [&](const StoredFile& file) {
    if (!file.is_log) return is_full && file.sequence < snapshot.sequence;
    // A log of another log ID that began during the snapshot is the newer of the two.
    return file.log_id == log_id ? file.last_batch <= info.position.batch
                                 : file.sequence < snapshot_start_sequence_;
  };
  if (!retains_files) remove_files_if(lock, is_superseded);
  lock.unlock();
  if (was_original) write_owner();  // Last, since packets may wait for the snapshot.
}

void DiskStore::write_owner() {
  if (!describe_owner_) return;
  write_state_owner(files_, describe_owner_());
  is_original_ = true;
}

void DiskStore::remove_files_if(std::unique_lock<std::mutex>& lock,
                                const std::function<bool(const StoredFile&)>& is_obsolete) {
  std::vector<std::string> names;
  for (const StoredFile& file : stored_files_) {
    if (is_obsolete(file)) names.push_back(file.name);
  }
  lock.unlock();
  const std::exception_ptr error = remove_removable_files(files_, names);
  lock = acquire_lock();
  std::erase_if(stored_files_,
                [&](const StoredFile& file) { return std::ranges::count(names, file.name) != 0; });
  if (error) std::rethrow_exception(error);
}

std::vector<std::string> DiskStore::list_retention_markers() const {
  std::vector<std::string> names = files_.list_files();
  std::erase_if(names, [](const std::string& name) { return !parse_retention_marker(name); });
  std::ranges::sort(names, {}, parse_retention_marker);
  return names;
}

void DiskStore::retain_state() {
  auto lock = acquire_lock();
  const std::string name = fmt::format("{}{}", kRetentionMarkerPrefix, next_sequence_);
  lock.unlock();
  // After a snapshot that failed, the cursor may already be that snapshot's.
  if (std::ranges::count(files_.list_files(), name) == 0) write_chunk_file(files_, name, load_audit_cursor());
}

void DiskStore::release_retained_states() {
  if (const auto names = list_retention_markers(); !names.empty()) files_.remove_files(names);
}

void DiskStore::visit_retained_states(const std::function<void(DiskStore&)>& visit) {
  for (const std::string& name : list_retention_markers()) {
    RetainedStateView view(files_, name, parse_retention_marker(name).value_or(0));
    DiskStore store(view);
    visit(store);
  }
}

bool DiskStore::has_clean_stop() const {
  return std::ranges::count(files_.list_files(), kCleanStopName) != 0;
}

void DiskStore::save_clean_stop(Bytes contents) { write_chunk_file(files_, kCleanStopName, contents); }

std::vector<std::uint8_t> DiskStore::take_clean_stop() {
  if (!has_clean_stop()) return {};
  std::vector<std::uint8_t> contents = read_chunk_file(files_, kCleanStopName);
  try {
    files_.remove_files(std::array{std::string(kCleanStopName)});
  } catch (const std::system_error& error) {
    // A later start would find the file again, so it must not admit this one.
    log_warning("starting as after a crash: {}", error.what());
    return {};
  }
  return is_copy_ ? std::vector<std::uint8_t>() : contents;
}

void DiskStore::renew_owner() try {
  if (!is_copy_) write_owner();
} catch (const std::system_error& error) {
  log_warning("cannot replace {}: {}", kOwnerFileName, error.what());
}

void DiskStore::save_audit_cursor(Bytes contents) {
  const std::string temporary_name = std::string(kAuditCursorName) + ".tmp";
  write_chunk_file(files_, temporary_name, contents);
  files_.rename_file(temporary_name, kAuditCursorName);
}

std::vector<std::uint8_t> DiskStore::load_audit_cursor() {
  if (std::ranges::count(files_.list_files(), kAuditCursorName) == 0) return {};
  return read_chunk_file(files_, kAuditCursorName);
}

void DiskStore::save_minimum_level(nat::FormatLevel level) {
  const std::string temporary_name = std::string(kMinimumLevelName) + ".tmp";
  write_chunk_file(files_, temporary_name, get_object_bytes(level));
  files_.rename_file(temporary_name, kMinimumLevelName);
}

nat::FormatLevel DiskStore::load_minimum_level() {
  if (std::ranges::count(files_.list_files(), kMinimumLevelName) == 0) return 0;
  const std::vector<std::uint8_t> bytes = read_chunk_file(files_, kMinimumLevelName);
  return bytes.size() == sizeof(nat::FormatLevel) ? load_unaligned<nat::FormatLevel>(bytes.data()) : 0;
}

}  // namespace ftnat::recovery
