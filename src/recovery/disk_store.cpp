#include "recovery/disk_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "base/errors.h"
#include "recovery/counter_folder.h"
#include "recovery/row_loader.h"
#include "recovery/snapshot_loader.h"
#include "recovery/state_copy.h"

namespace ftnat::recovery {
namespace {

constexpr std::uint64_t kMaxLogFileBytes = std::uint64_t{128} << 20;
constexpr std::size_t kMaxIncrementCount = 16;
constexpr std::size_t kProbeBytes = 4096;
constexpr const char* kUnfinishedSnapshotName = "snapshot.tmp";
constexpr const char* kCleanStopName = "clean-stop";

}  // namespace

DiskStore::DiskStore(FileSystem& files) : files_(files) {
  static const std::regex name_pattern(R"((\d{1,18})-([0-9a-f]{16})\.(log|snapshot))");
  for (const std::string& name : files_.list_files()) {
    std::smatch match;
    if (!std::regex_match(name, match, name_pattern)) continue;
    stored_files_.push_back(
        {name, std::stoull(match[1]), std::stoull(match[2], nullptr, 16), match[3] == "log"});
    next_sequence_ = std::max(next_sequence_, stored_files_.back().sequence + 1);
  }
  std::ranges::sort(stored_files_, {}, &StoredFile::sequence);
}

// Fair, so that a log that is synced back to back cannot starve a snapshot.
std::unique_lock<std::mutex> DiskStore::acquire_lock() const {
  const std::lock_guard guard(fairness_mutex_);
  return std::unique_lock(mutex_);
}

DiskStore::StoredFile DiskStore::create_name(std::uint64_t log_id, bool is_log) {
  const std::uint64_t sequence = next_sequence_++;
  return {fmt::format("{:010}-{:016x}.{}", sequence, log_id, is_log ? "log" : "snapshot"), sequence, log_id,
          is_log};
}

std::vector<std::pair<DiskStore::StoredFile, SnapshotInfo>> DiskStore::find_snapshot_chain() {
  std::vector<std::pair<StoredFile, SnapshotInfo>> chain;
  for (const StoredFile& file : stored_files_) {
    if (file.is_log) continue;
    std::optional<SnapshotInfo> info;
    try {
      files_.read_file(file.name, [&](Bytes bytes) { info = parse_snapshot_info(bytes); });
    } catch (const std::system_error& error) {
      report_damage(error.what());
    }
    if (!info) {
      report_damage(fmt::format("ignoring {}: it is corrupt or of another format version", file.name));
      continue;
    }
    if (info->base_batch == 0) chain.clear();
    if (info->base_batch == 0 || (!chain.empty() && chain.back().first.log_id == file.log_id &&
                                  chain.back().second.slot_layout_id == info->slot_layout_id &&
                                  chain.back().second.position.batch == info->base_batch)) {
      chain.emplace_back(file, *info);
    }
  }
  return chain;
}

StatePosition DiskStore::load(nat::NatState& state, const ReplayOptions& options,
                              const BatchVisitor& visit_batch) {
  auto chain = find_snapshot_chain();
  if (!chain.empty() && chain[0].second.layout_hash != compute_layout_hash(state.layout)) {
    throw InputError(fmt::format(
        "the saved state {} has other nat.inside_prefixes or nat.port_block_size; restore those keys, "
        "or remove the directory \"state\" in the data directory to start without its connections",
        chain[0].first.name));
  }
  if (!chain.empty() && chain[0].second.max_connections > state.layout.max_connections)
    return load_from_larger_table(chain[0].second.max_connections, state, options, visit_batch);
  // After a failure the state is unusable, so each attempt starts again, with less.
  for (bool uses_log = true; !chain.empty();) {
    std::size_t index = 0;
    try {
      for (; index < chain.size(); ++index) {
        files_.read_file(chain[index].first.name, [&](Bytes bytes) {
          SnapshotLoader(state).load_snapshot(bytes, options.thread_count, options.cpus);
        });
      }
      --index;
      if (!state.rebuild_derived_state(options.thread_count, options.cpus))
        throw SnapshotError("its rows contradict each other");
    } catch (const std::runtime_error& error) {
      report_damage(fmt::format("ignoring {}: {}", chain[index].first.name, error.what()));
      chain.resize(index);
      continue;
    }
    StatePosition end{chain.back().second.position, chain.back().second.group_time_ms};
    if (!uses_log || replay_log(state, chain.back().first.log_id, options, visit_batch, end)) {
      // Another load might get further in damaged files, and would then join two different logs.
      if (!has_damage_) chain_log_id_ = chain.back().first.log_id;
      chain_end_ = chain.back().second;
      durable_batch_ = end.position.batch;
      return end;
    }
    report_damage(
        fmt::format("ignoring the log on disk: it does not replay after {}", chain.back().first.name));
    uses_log = false;
  }
  state.clear();
  return {};
}

// Increments refer to slots, and the log may need the room, so both are applied at the saved size.
StatePosition DiskStore::load_from_larger_table(std::uint32_t max_connections, nat::NatState& state,
                                                const ReplayOptions& options,
                                                const BatchVisitor& visit_batch) {
  nat::NatLayout layout = state.layout;
  layout.max_connections = max_connections;
  nat::NatState saved(layout, state.get_writer_count());
  const StatePosition end = load(saved, options, visit_batch);
  try {
    copy_state(saved, state, options);
  } catch (const TableTooSmallError&) {
    chain_log_id_ = 0;  // What this process logs does not follow the saved state.
    throw;
  }
  return end;
}

void DiskStore::report_damage(const std::string& message) {
  spdlog::warn("{}", message);
  has_damage_ = true;
}

std::uint64_t DiskStore::choose_log_id() const {
  return chain_log_id_ != 0 ? chain_log_id_.load() : generate_random_word();
}

bool DiskStore::replay_log(nat::NatState& state, std::uint64_t log_id, const ReplayOptions& options,
                           const BatchVisitor& visit_batch, StatePosition& end) {
  LogApplier applier(state, load_row_record);
  bool is_consistent = true;
  const auto replay_file = [&](Bytes bytes) {
    LogPosition predecessor = end.position;
    std::vector<log::BatchView> batches;
    // A file ends at its first torn or corrupt batch. Batches after a gap never follow `end`.
    for (auto batch = log::BatchView::parse(bytes); batch; batch = log::BatchView::parse(bytes)) {
      const log::BatchHeader header = batch->get_header();
      bytes = bytes.subspan(header.size_bytes);
      if (header.position.batch != end.position.batch + 1 || header.position.epoch < end.position.epoch)
        continue;
      batches.push_back(*batch);
      end = {header.position, header.group_time_ms};
    }
    is_consistent = applier.apply_batches(batches, options);
    if (!is_consistent) return;
    fold_counters(state.counters, batches);
    if (!visit_batch) return;
    for (const log::BatchView batch : batches)
      visit_batch(std::exchange(predecessor, batch.get_header().position), batch);
  };
  for (const StoredFile& file : stored_files_) {
    try {
      if (is_consistent && file.is_log && file.log_id == log_id) files_.read_file(file.name, replay_file);
    } catch (const std::system_error& error) {
      report_damage(error.what());
    }
  }
  return is_consistent;
}

void DiskStore::append_log(std::uint64_t log_id, Bytes batches, BatchIndex last_batch) {
  const auto find_last_log = [this] {
    return std::find_if(stored_files_.rbegin(), stored_files_.rend(), std::mem_fn(&StoredFile::is_log));
  };
  const auto lock = acquire_lock();
  // Owned here until the write has succeeded, so that nothing is appended behind a torn batch.
  std::unique_ptr<OutputFile> file = std::move(log_file_);
  LogRange range = std::exchange(log_range_, {});
  const BatchIndex base_batch = log::BatchView(batches.data()).get_header().position.batch - 1;
  if (range.log_id != log_id || range.last_batch != base_batch) range = {log_id, base_batch};
  if (!file || log_bytes_ >= kMaxLogFileBytes || find_last_log()->log_id != log_id) {
    if (file) file->sync();
    const StoredFile stored = create_name(log_id, true);
    file = files_.create_file(stored.name);
    stored_files_.push_back(stored);
    log_bytes_ = 0;
  }
  find_last_log()->last_batch = last_batch;
  file->append(batches);
  log_bytes_ += batches.size();
  log_file_ = std::move(file);
  range.last_batch = last_batch;
  log_range_ = range;
  update_durable_batch();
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
  log_range_.synced_batch = log_range_.last_batch;
  update_durable_batch();
}

// The caller holds mutex_.
void DiskStore::update_durable_batch() {
  const bool extends_chain = log_range_.log_id == chain_log_id_ && log_range_.base_batch <= durable_batch_;
  if (extends_chain) durable_batch_ = std::max(durable_batch_.load(), log_range_.synced_batch);
  gap_end_batch_ =
      extends_chain || log_range_.last_batch == 0 ? 0 : std::max<BatchIndex>(log_range_.base_batch, 1);
}

BatchIndex DiskStore::get_durable_batch(std::uint64_t log_id) const {
  if (chain_log_id_ != log_id) return 0;
  const BatchIndex batch = durable_batch_;
  return chain_log_id_ == log_id ? batch : 0;
}

void DiskStore::probe_disk() {
  begin_snapshot();
  append_snapshot_chunk(std::array<std::uint8_t, kProbeBytes>{});
  snapshot_file_->sync();
  abandon_snapshot();
}

void DiskStore::remove_log() {
  auto lock = acquire_lock();
  log_file_.reset();
  log_range_ = {};
  durable_batch_ = chain_end_.position.batch;
  update_durable_batch();
  remove_files_if(lock, [](const StoredFile& file) { return file.is_log; });
}

BatchIndex DiskStore::get_snapshot_base(std::uint64_t log_id, std::uint64_t slot_layout_id) const {
  const bool extends_chain = can_extend_chain_ && log_id == chain_log_id_ &&
                             slot_layout_id == chain_end_.slot_layout_id && increment_bytes_ < full_bytes_ &&
                             increment_count_ < kMaxIncrementCount;
  return extends_chain ? chain_end_.position.batch : 0;
}

// A disk that was replaced comes back empty.
void DiskStore::forget_missing_files() {
  auto lock = acquire_lock();
  const std::uint64_t end_sequence = next_sequence_;
  lock.unlock();
  const std::vector<std::string> names = files_.list_files();
  lock = acquire_lock();
  const auto is_missing = [&](const StoredFile& file) {
    return file.sequence < end_sequence && std::ranges::count(names, file.name) == 0;
  };
  if (std::erase_if(stored_files_, is_missing) == 0) return;
  chain_log_id_ = 0;
  log_file_.reset();
  log_range_ = {};
  update_durable_batch();
}

void DiskStore::begin_snapshot() {
  snapshot_file_ = files_.create_file(kUnfinishedSnapshotName);
  snapshot_bytes_ = 0;
  forget_missing_files();
  const auto lock = acquire_lock();
  snapshot_start_sequence_ = next_sequence_;
}

void DiskStore::append_snapshot_chunk(Bytes chunk) {
  snapshot_file_->append(chunk);
  snapshot_bytes_ += chunk.size();
}

void DiskStore::abandon_snapshot() {
  snapshot_file_.reset();
  files_.remove_files(std::array{std::string(kUnfinishedSnapshotName)});
}

void DiskStore::finish_snapshot(std::uint64_t log_id, const SnapshotInfo& info) {
  std::exchange(snapshot_file_, nullptr)->sync();
  auto lock = acquire_lock();
  const StoredFile snapshot = create_name(log_id, false);
  // A rename that fails may have happened, and load() would not get past that file to another increment.
  stored_files_.push_back(snapshot);
  can_extend_chain_ = false;
  lock.unlock();
  files_.rename_file(kUnfinishedSnapshotName, snapshot.name);
  lock = acquire_lock();
  can_extend_chain_ = true;
  const bool is_full = info.base_batch == 0;
  if (chain_log_id_ != log_id) {
    chain_log_id_ = 0;
    durable_batch_ = 0;
  }
  durable_batch_ = std::max(durable_batch_.load(), info.position.batch);
  chain_log_id_ = log_id;
  update_durable_batch();
  chain_end_ = info;
  if (is_full) full_bytes_ = snapshot_bytes_;
  increment_bytes_ = is_full ? 0 : increment_bytes_ + snapshot_bytes_;
  increment_count_ = is_full ? 0 : increment_count_ + 1;
  sync_log_file();
  log_file_.reset();
  remove_files_if(lock, [&](const StoredFile& file) {
    if (!file.is_log) return is_full && file.sequence < snapshot.sequence;
    // A log of another log ID that began during the snapshot is the newer of the two.
    return file.log_id == log_id ? file.last_batch <= info.position.batch
                                 : file.sequence < snapshot_start_sequence_;
  });
}

void DiskStore::remove_files_if(std::unique_lock<std::mutex>& lock,
                                const std::function<bool(const StoredFile&)>& is_obsolete) {
  std::vector<std::string> names;
  for (const StoredFile& file : stored_files_) {
    if (is_obsolete(file)) names.push_back(file.name);
  }
  lock.unlock();
  files_.remove_files(names);
  lock = acquire_lock();
  std::erase_if(stored_files_,
                [&](const StoredFile& file) { return std::ranges::count(names, file.name) != 0; });
}

void DiskStore::save_clean_stop(Bytes contents) {
  std::vector<std::uint8_t> chunk(sizeof(ChunkHeader) + contents.size());
  std::ranges::copy(contents, chunk.begin() + sizeof(ChunkHeader));
  finish_chunk(ChunkKind::kEnd, 0, chunk);
  const auto file = files_.create_file(kCleanStopName);
  file->append(chunk);
  file->sync();
}

std::vector<std::uint8_t> DiskStore::take_clean_stop() {
  std::vector<std::uint8_t> contents;
  if (std::ranges::count(files_.list_files(), kCleanStopName) == 0) return contents;
  files_.read_file(kCleanStopName, [&](Bytes bytes) {
    if (const auto chunk = parse_chunk(bytes)) contents.assign(chunk->payload.begin(), chunk->payload.end());
  });
  files_.remove_files(std::array{std::string(kCleanStopName)});
  return contents;
}

}  // namespace ftnat::recovery
