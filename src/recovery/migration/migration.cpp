#include "recovery/migration/migration.h"

#include <malloc.h>
#include <xxhash.h>

#include "base/errors.h"
#include "base/logging.h"
#include "recovery/disk_store.h"
#include "recovery/migration/conversion.h"
#include "recovery/migration/version2_tcp.h"
#include "recovery/migration/version4_rows.h"
#include "recovery/slot_numbering.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat::recovery {
namespace {

constexpr const char* kUnfinishedCleanStopName = "clean-stop.tmp";

// The payload of the clean-stop file since version 4. Version 1 ends before witness_mask, and 2 and 3 end
// after it.
struct CleanStopPayload {
  Epoch adopted_epoch = 0;
  LogPosition position;
  std::array<std::uint64_t, std::size_t{2} * kGroupSize> incarnations{};
  std::uint64_t witness_mask = 0;
  Epoch recovery_epoch = 0;
  std::uint64_t node_mask = 0;
};

struct VersionedFile : StateFile {
  std::uint16_t version = 0;  // 0: unreadable or corrupt.
};

// Every format version starts with the same checksum, size and version. The version counts only under a valid
// checksum, or one corrupt byte would keep a node from starting.
std::uint16_t parse_version(Bytes bytes) {
  const auto header = version1::parse_unit(bytes);
  return header ? header->version : 0;
}

// Throws InputError for a later version.
std::uint16_t read_version(FileSystem& files, const std::string& name) {
  const std::uint16_t current_version =
      name.ends_with(".log") ? log::kLogFormatVersion : kSnapshotFormatVersion;
  std::uint16_t version = 0;
  try {
    read_first_unit(files, name, [&](Bytes bytes) { version = parse_version(bytes); });
  } catch (const std::system_error& error) {
    log_warning("{}", error.what());
  }
  if (version > current_version) {
    throw InputError(fmt::format(
        "the saved state {} has format version {}, and this release reads versions up to {}; start "
        "the release that wrote it, or restore the data directory from before the upgrade",
        name, version, current_version));
  }
  return version;
}

std::vector<VersionedFile> list_versioned_files(FileSystem& files) {
  std::vector<VersionedFile> state_files;
  for (const StateFile& file : list_state_files(files))
    state_files.push_back({file, read_version(files, file.name)});
  return state_files;
}

bool is_old(std::uint16_t version) { return version != 0 && version < kSnapshotFormatVersion; }

// Version 4 has the present payload.
bool is_old_clean_stop(std::uint16_t version) { return version != 0 && version < version4::kVersion; }

bool has_clean_stop(FileSystem& files) { return std::ranges::count(files.list_files(), kCleanStopName) != 0; }

std::optional<CleanStopPayload> read_clean_stop(FileSystem& files) {
  if (!has_clean_stop(files) || read_version(files, kCleanStopName) == 0) return std::nullopt;
  std::vector<std::uint8_t> payload;
  files.read_file(kCleanStopName, [&](Bytes bytes) {
    if (const auto old_chunk = parse_chunk(bytes)) {
      payload.assign(old_chunk->payload.begin(), old_chunk->payload.end());
    } else if (const auto old_payload = version1::parse_chunk(bytes, version1::ChunkHeader::kEnd, 0)) {
      payload.assign(old_payload->begin(), old_payload->end());
    }
  });
  if (payload.empty()) return std::nullopt;
  payload.resize(sizeof(CleanStopPayload));
  return load_unaligned<CleanStopPayload>(payload.data());
}

// Every node of a group derives the same group ID, since the bootstrap chose the hash key at random. A run
// without replication has left the peers' history, at an unknown position.
void assign_history(nat::NatState& state, bool has_stopped_alone, WallTimeMs branch_start_ms) {
  const auto previous = state.share_policy();
  log::History history{.group_id = previous->compute_keyed_hash(UINT64_MAX, UINT64_MAX) | 1,
                       .bootstrap_time_ms = branch_start_ms};
  if (has_stopped_alone)
    history.add_recovery({.id = generate_random_word() | 1}, 0, 0, /*has_one_state=*/true);
  const auto policy = previous->replace_history(state.layout, history);
  policy->set_batch(previous->get_batch());
  state.install_policy(policy);
}

// For versions before 4, which have no history and no committed position. Returns the latter.
LogPosition infer_history(FileSystem& files, nat::NatState& state, LogPosition end,
                          const MigrationOptions& options) {
  const std::optional<CleanStopPayload> stop = read_clean_stop(files);
  // Such a node is the first one, and has no incarnation number.
  const bool has_stopped_alone = stop && stop->incarnations[0] == 0 && stop->incarnations[1] != 0;
  assign_history(state, has_stopped_alone, options.get_branch_start_ms());
  // Only a clean stop saves uncommitted batches, and those formats do not say how many.
  return has_clean_stop(files) && !has_stopped_alone ? LogPosition() : end;
}

// The upper 48 bits of a version 4 node_mask have a 16-bit hash of each node's name, by index. The owner file
// gets the configured nodes in that order, or none if the names differ.
DirectoryOwner infer_owner(FileSystem& files, std::uint64_t group_id, std::span<const NodeName> nodes) {
  constexpr int kNameHashBits = 16;
  const std::uint64_t node_mask = read_clean_stop(files).value_or(CleanStopPayload()).node_mask;
  DirectoryOwner owner{.group_id = group_id};
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const auto has_hash = [&](const NodeName& node) {
      return static_cast<std::uint16_t>(XXH3_64bits(node.name.data(), node.name.size())) ==
             static_cast<std::uint16_t>(node_mask >> (index + 1) * kNameHashBits);
    };
    if (std::ranges::count_if(nodes, has_hash) != 1) return {.group_id = group_id};
    owner.nodes.push_back(*std::ranges::find_if(nodes, has_hash));
    if ((node_mask >> index & 1) != 0) owner.self = index;
  }
  return owner;
}

// A full snapshot of a new log ID supersedes every other snapshot and log, so the store removes them.
void write_migrated_snapshot(FileSystem& files, nat::NatState& state, const LoadResult& loaded,
                             std::uint16_t old_version, const MigrationOptions& options) {
  options.flush_events(old_version);
  const StatePosition end = loaded.end;
  SnapshotInfo info{.position = end.position,
                    .group_time_ms = end.group_time_ms,
                    .slot_layout_id = generate_random_word(),
                    .commit_time_ms = options.estimate_commit_time()};
  if (old_version < version4::kVersion) {
    info.committed_position = infer_history(files, state, end.position, options);
  } else {
    info.committed_position = loaded.get_committed_position();
    info.commit_time_ms = std::max(info.commit_time_ms, loaded.last_snapshot.commit_time_ms);
    info.is_from_damaged_files = loaded.may_lack_synced_batches ? 1 : 0;
  }
  // The older formats count as originals, and the current one only with an owner file.
  if (!read_state_owner(files).has_file)
    write_state_owner(files,
                      infer_owner(files, state.get_policy().get_data().history.group_id, options.nodes));
  renumber_slots(state, end.position, {.thread_count = options.thread_count});
  DiskStore store(files);
  store.release_retained_states();  // Their events have been flushed too.
  state.counters.prefault_copy(0);
  SnapshotScanner scanner(state, 0, info);
  try {
    store.begin_snapshot();
    for (Bytes chunk = scanner.scan_chunk(); !chunk.empty(); chunk = scanner.scan_chunk())
      store.append_snapshot_chunk(chunk);
    store.finish_snapshot(generate_random_word(), scanner.get_info());
  } catch (const std::system_error&) {
    store.abandon_snapshot();
    throw;
  }
  log_info("migrated {} connections at batch {} of epoch {} from format version {}",
           state.slots.get_used_count(), end.position.batch, end.position.epoch, old_version);
}

// For version 2 and later, whose logs have rows.
void migrate_rows(FileSystem& files, std::uint16_t version, const nat::NatLayout& layout,
                  const MigrationOptions& options) {
  nat::NatState state(layout, options.thread_count);
  // On huge pages. Otherwise page faults take most of the time.
  state.connections.prefault(nat::get_nominal_slot_count(layout.max_connections));
  if (std::ranges::any_of(list_state_files(files), &StateFile::is_log)) {
    state.flow_index.prefault();
    state.mappings.prefault();
  }
  std::vector<nat::NatEvent> events;
  const auto append_events = [&](LogPosition predecessor, log::BatchView batch, const nat::NatState& rows) {
    events.clear();
    nat::extract_events(batch, events);
    options.append_events(predecessor, batch.get_header(), events, rows.share_policy()->get_data().hash_key);
  };
  const LoadResult loaded =
      version > version2::kVersion && options.load_with_audit_cursor
          ? options.load_with_audit_cursor(state, version)
          : load_state(files, state, {.thread_count = options.thread_count}, append_events, version);
  if (loaded.end.position.batch == 0) return;
  if (version == version2::kVersion) version2::convert_connections(state);
  write_migrated_snapshot(files, state, loaded, version, options);
}

class Version1Migration {
 public:
  Version1Migration(FileSystem& files, std::vector<VersionedFile> state_files, const nat::NatLayout& layout,
                    const MigrationOptions& options)
      : files_(files), state_files_(std::move(state_files)), layout_(layout), options_(options) {}

  // After a failure the state is unusable, so each attempt starts again, with less.
  void migrate_files() {
    find_snapshot_chain();
    while (!chain_.empty()) {
      nat::NatState state(layout_, 1);
      StatePosition end;
      if (const auto rows = load_rows()) {
        check_capacity(*rows, state);
        convert_rows(*rows, state);
        end.position = {Epoch{rows->info.epoch}, BatchIndex{rows->info.batch}};
        end.group_time_ms = GroupTimeMs{rows->info.group_time_ms};
      } else {
        continue;
      }
      malloc_trim(0);  // Or the old rows, which are small allocations, would stay resident.
      if (state.rebuild_derived_state(options_.thread_count))
        return write_migrated_snapshot(files_, state, {end}, version1::kVersion, options_);
      log_warning("ignoring {}: its rows contradict each other", chain_.back().name);
      chain_.pop_back();
    }
  }

 private:
  [[nodiscard]] version1::Layout get_old_layout() const {
    return {layout_.unlogged_settings->inside_prefixes, layout_.unlogged_settings->port_block_size};
  }

  // The newest full snapshot and its consecutive increments.
  void find_snapshot_chain() {
    version1::SnapshotInfo last{};
    for (const VersionedFile& file : state_files_) {
      if (file.is_log) continue;
      std::optional<version1::SnapshotInfo> info;
      if (file.version == version1::kVersion)
        files_.read_file(file.name, [&](Bytes bytes) { info = version1::parse_snapshot_info(bytes); });
      if (!info) {
        log_warning("ignoring {}: it is corrupt or of another format version", file.name);
        continue;
      }
      if (info->base_batch == 0) chain_.clear();
      if (info->base_batch == 0 || (!chain_.empty() && chain_.back().log_id == file.log_id &&
                                    last.lineage == info->lineage && last.batch == info->base_batch)) {
        chain_.push_back(file);
        last = *info;
      }
    }
    if (!chain_.empty() && last.layout_hash != get_old_layout().compute_hash())
      throw describe_layout_error("other nat.inside_prefixes or nat.port_block_size");
  }

  [[nodiscard]] InputError describe_layout_error(const std::string& difference) const {
    return InputError(
        fmt::format("the saved state {} has {}; restore those keys, or remove the directory \"state\" in the "
                    "data directory to start without its connections",
                    chain_[0].name, difference));
  }

  // A table may be slightly above its own limit, in slots that a replica had taken for replay.
  void check_capacity(const version1::Rows& rows, const nat::NatState& state) const {
    std::size_t count = 0;
    for (const version1::Subscriber& subscriber : rows.subscribers) count += subscriber.connections.size();
    const bool is_smaller = layout_.max_connections < rows.info.max_connections;
    if (count > (is_smaller ? layout_.max_connections : state.connections.get_slot_count() - 1))
      throw describe_layout_error(fmt::format("{} connections, more than nat.max_connections", count));
  }

  // Empty if a file is corrupt, which the next attempt leaves out.
  std::optional<version1::Rows> load_rows() {
    version1::State state(get_old_layout(), options_.thread_count);
    std::size_t index = 0;
    try {
      for (; index < chain_.size(); ++index)
        files_.read_file(chain_[index].name, [&](Bytes bytes) { state.load_snapshot(bytes); });
      --index;
      state.finish_snapshots();
    } catch (const version1::DataError& error) {
      log_warning("ignoring {}: {}", chain_[index].name, error.what());
      chain_.resize(index);
      return std::nullopt;
    }
    try {
      if (uses_log_) replay_log(state);
      return state.take_rows();
    } catch (const version1::DataError& error) {
      log_warning("ignoring the log on disk: it does not replay after {}: {}", chain_.back().name,
                  error.what());
      uses_log_ = false;
      return std::nullopt;
    }
  }

  void replay_log(version1::State& state) {
    const auto append_events = [&](const version1::Batch& batch) {
      options_.append_events({Epoch{batch.predecessor_epoch}, BatchIndex{batch.header.batch - 1}},
                             convert_batch_header(batch), convert_batch_events(batch), state.get_hash_key());
    };
    for (const VersionedFile& file : state_files_) {
      if (!file.is_log || file.log_id != chain_.back().log_id || file.version != version1::kVersion) continue;
      files_.read_file(file.name, [&](Bytes bytes) { state.replay_log(bytes, append_events); });
      options_.flush_events(version1::kVersion);  // After each file, which bounds the events in memory.
    }
  }

  FileSystem& files_;
  std::vector<VersionedFile> state_files_;
  const nat::NatLayout& layout_;
  const MigrationOptions& options_;
  std::vector<VersionedFile> chain_;
  bool uses_log_ = true;
};

void migrate_clean_stop(FileSystem& files) {
  // Before version 4, the only trace of a recovery that has logged nothing is that it skipped these epochs.
  constexpr Epoch kRecoveryEpochGap = 1000;
  const std::optional<CleanStopPayload> saved = read_clean_stop(files);
  if (!saved) return;
  CleanStopPayload stop = *saved;
  if (stop.adopted_epoch >= stop.position.epoch + kRecoveryEpochGap) stop.recovery_epoch = stop.adopted_epoch;
  stop.node_mask = (1U << kGroupSize) - 1;
  std::vector<std::uint8_t> chunk(sizeof(ChunkHeader) + sizeof stop);
  std::memcpy(&chunk[sizeof(ChunkHeader)], &stop, sizeof stop);
  finish_chunk(ChunkKind::kEnd, 0, chunk);
  const auto file = files.create_file(kUnfinishedCleanStopName);
  file->append(chunk);
  file->sync();
  files.rename_file(kUnfinishedCleanStopName, kCleanStopName);
}

}  // namespace

void check_format_versions(FileSystem& files) {
  list_versioned_files(files);
  if (has_clean_stop(files)) read_version(files, kCleanStopName);
}

bool has_older_format(FileSystem& files) {
  return std::ranges::any_of(list_versioned_files(files), is_old, &VersionedFile::version) ||
         (has_clean_stop(files) && is_old_clean_stop(read_version(files, kCleanStopName)));
}

bool has_version4_clean_stop(FileSystem& files) {
  return has_clean_stop(files) && read_version(files, kCleanStopName) == version4::kVersion;
}

void migrate_state_directory(FileSystem& files, const nat::NatLayout& layout,
                             const MigrationOptions& options) {
  FTNAT_ASSERT(layout.unlogged_settings);
  const std::uint16_t clean_stop_version = has_clean_stop(files) ? read_version(files, kCleanStopName) : 0;
  std::vector<VersionedFile> state_files = list_versioned_files(files);
  std::vector<std::string> old_names;
  std::uint16_t snapshot_version = 0;  // Of the newest one that is readable.
  for (const VersionedFile& file : state_files) {
    if (is_old(file.version)) old_names.push_back(file.name);
    if (!file.is_log && file.version != 0) snapshot_version = file.version;
  }
  if (snapshot_version == version1::kVersion) {
    Version1Migration(files, std::move(state_files), layout, options).migrate_files();
  } else if (is_old(snapshot_version)) {
    migrate_rows(files, snapshot_version, layout, options);
  } else if (snapshot_version != 0 && !old_names.empty()) {
    files.remove_files(old_names);  // An earlier migration was interrupted after it had written its snapshot.
  }
  if (is_old_clean_stop(clean_stop_version)) migrate_clean_stop(files);
}

}  // namespace ftnat::recovery
