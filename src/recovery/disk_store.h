// Writes a node's state to its disk: a full snapshot, its increments, and the rows of the committed log since
// the last of them (docs/internals/disk-format.md). It knows which batch a restart would reach. The files
// serve a restart and `ftnat recover`; a takeover never reads them.
#pragma once

#include <mutex>

#include "base/background_loop.h"
#include "recovery/log_checkpoint.h"
#include "recovery/log_file.h"
#include "recovery/state_files.h"
#include "recovery/state_loader.h"
#include "recovery/state_owner.h"

namespace ftnat::recovery {

// One thread may write the log while another writes a snapshot, and the log waits for none of the snapshot's
// I/O. Every function that writes throws std::system_error on a disk error, after which the store remains
// usable and what was on disk remains loadable.
class DiskStore {
 public:
  // The owner of the state in memory, with group_id 0 if there is none. Any thread may call it.
  using OwnerSource = std::function<DirectoryOwner()>;

  // Without describe_owner, the store neither writes the owner file nor sets files aside.
  explicit DiskStore(FileSystem& files, OwnerSource describe_owner = {});

  // What the owner file said before this process wrote to the directory.
  [[nodiscard]] const std::optional<DirectoryOwner>& get_saved_owner() const { return saved_owner_.owner; }
  // Whether the files were then a copy, and so may lack batches that their node had synced.
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  // For files that have no owner file and cannot be loaded. They are set aside if the node joins another
  // group.
  void set_saved_group_id(std::uint64_t group_id) { saved_group_id_ = group_id; }

  // Calls load_state(), and continues the files that it used.
  StatePosition load(nat::NatState& state, const ReplayOptions& options = {},
                     const BatchVisitor& visit_batch = {},
                     std::uint16_t format_version = kSnapshotFormatVersion,
                     LoadScope scope = LoadScope::kRows, const CheckpointVisitor& visit_checkpoint = {});

  // After load() from a migration's MemoryOverlay, which is now discarded. The older files on the disk have
  // the loaded batch, but no log can extend them. The next snapshot replaces them.
  void adopt_older_files();

  // After load(): LoadResult::lacks_rows.
  [[nodiscard]] bool has_skipped_rows() const { return has_skipped_rows_; }
  // After load(): the last loaded position that is known to be committed.
  [[nodiscard]] LogPosition get_loaded_committed_position() const { return loaded_committed_position_; }
  // After load(): the header of the last loaded batch. Empty if the state ends with a snapshot.
  [[nodiscard]] const std::optional<log::BatchHeader>& get_loaded_header() const { return loaded_header_; }
  // The log files that load() would use, in their order.
  [[nodiscard]] std::vector<std::string> list_log_names() const;
  // After load(): LoadResult::read_error.
  [[nodiscard]] const std::string& get_read_error() const { return read_error_; }
  // After load(): LoadResult::may_lack_synced_batches.
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }
  // After load(), and before the next snapshot: SnapshotInfo::commit_time_ms of the last loaded one.
  [[nodiscard]] WallTimeMs get_loaded_commit_time_ms() const { return chain_end_.commit_time_ms; }
  // Likewise: the NatLayout::max_connections of the process that wrote it, or 0.
  [[nodiscard]] std::uint32_t get_loaded_capacity() const { return chain_end_.max_connections; }
  // After load(): a log ID for the batches that follow. If it is the loaded one, they need no new snapshot.
  [[nodiscard]] std::uint64_t choose_log_id(const RandomSource& random = generate_random_word) const;

  // `batches` are consecutive and end with last_batch.
  void append_log(std::uint64_t log_id, Bytes batches, BatchIndex last_batch);
  void sync_log();

  // These queries take no lock, so they do not wait for the disk.
  // A batch of `log_id` that load() would reach after a power loss, or 0. It falls only when a
  // file is lost: see forget_missing_files().
  [[nodiscard]] BatchIndex get_synced_batch(std::uint64_t log_id) const;
  // The last synced batch, unless a gap or a policy batch lies between the last snapshot and it.
  [[nodiscard]] std::optional<LogCheckpoint> find_log_checkpoint() const { return log_checkpoint_.get(); }
  // From adopt_older_files() until the next snapshot.
  [[nodiscard]] bool has_older_chain() const { return has_older_chain_; }
  // Whether the log that was last written cannot be replayed until there is a newer snapshot.
  [[nodiscard]] bool has_log_gap() const { return get_gap_end_batch() != 0; }
  // The earliest cut of such a snapshot, or 0.
  [[nodiscard]] BatchIndex get_gap_end_batch() const { return gap_end_batch_; }

  // See FileSystem::reserve_space.
  ReserveStatus reserve_space(std::uint64_t size_bytes) { return files_.reserve_space(size_bytes); }
  // If a snapshot or a log has disappeared or was replaced, nothing counts as synced until the next full
  // snapshot.
  void forget_missing_files();
  // Throws unless a file can be written and synced. Abandons any unfinished snapshot.
  void probe_disk();

  // The cut on which the next snapshot of this slot layout ID should build, or 0 for a full snapshot.
  [[nodiscard]] BatchIndex get_snapshot_base(std::uint64_t log_id, std::uint64_t slot_layout_id) const;
  // The size of the largest snapshot that this process has written since its last full one, that included.
  [[nodiscard]] std::uint64_t get_largest_snapshot_bytes() const { return largest_snapshot_bytes_; }
  // Abandons any unfinished snapshot. If the directory was another group's, it first moves that group's files
  // to the subdirectory foreign-<group ID>.
  void begin_snapshot();
  void append_snapshot_chunk(Bytes chunk);
  void sync_snapshot();
  // Call it once the cut is committed. Makes the directory an original of its owner. Removes the files that
  // the snapshot supersedes, unless a state is retained.
  // With awaits_increment it is only the base of the next snapshot, and no batch counts as synced until that.
  void finish_snapshot(std::uint64_t log_id, const SnapshotInfo& info, bool awaits_increment = false);
  void abandon_snapshot();

  // See recovery/retained_state.h. Call the first before save_audit_cursor() and finish_snapshot().
  void retain_state();
  void release_retained_states();
  [[nodiscard]] bool has_retained_state() const { return !list_retention_markers().empty(); }
  // Calls visit() with a store that loads each of them, the oldest first.
  void visit_retained_states(const std::function<void(DiskStore&)>& visit);

  [[nodiscard]] bool has_clean_stop() const;
  void save_clean_stop(Bytes contents);
  // Removes what save_clean_stop() stored, durably, and returns it. Empty if it is corrupt, unreadable or a
  // copy, or if it cannot be removed.
  std::vector<std::uint8_t> take_clean_stop();
  // After take_clean_stop(): replaces the owner file of an original, so that every backup until now is a copy
  // even if it is written back in place. Only logs a disk error.
  void renew_owner();
  // The contents are those of audit::AuditCursor. They are empty if the file is missing or corrupt.
  void save_audit_cursor(Bytes contents);
  std::vector<std::uint8_t> load_audit_cursor();
  // Durable on return. No release whose newest level is lower starts from this directory afterwards.
  void save_minimum_level(nat::FormatLevel level);
  // 0 if the file is missing or corrupt.
  nat::FormatLevel load_minimum_level();

 private:
  struct StoredFile : StateFile {
    BatchIndex last_batch = 0;  // Of a log that this process wrote.
    bool is_abandoned = false;  // It only waits for its removal.
  };

  // The last batches that were written without a gap or an error. Empty if last_batch is 0.
  struct LogRange {
    std::uint64_t log_id = 0;
    BatchIndex base_batch = 0;  // The one before the first.
    BatchIndex last_batch = 0;
    BatchIndex synced_batch = 0;
  };

  [[nodiscard]] std::unique_lock<std::mutex> acquire_lock() const;
  // In the order of their sequences.
  [[nodiscard]] std::vector<std::string> list_retention_markers() const;
  void set_foreign_files_aside();
  void write_owner();
  void update_synced_batch();
  void sync_log_file();
  void advance_log_end(Bytes batches, std::size_t stored_bytes);
  void publish_log_checkpoint();
  // That of log_file_.
  StoredFile& get_last_log();
  StoredFile create_name(std::uint64_t log_id, bool is_log);
  // Releases `lock` during the I/O.
  void remove_files_if(std::unique_lock<std::mutex>& lock,
                       const std::function<bool(const StoredFile&)>& is_obsolete);

  FileSystem& files_;
  const OwnerSource describe_owner_;
  const StateOwner saved_owner_;
  bool is_copy_ = false;
  LogPosition loaded_committed_position_;
  std::optional<log::BatchHeader> loaded_header_;
  std::string read_error_;
  bool is_damaged_ = false;
  bool has_skipped_rows_ = false;
  mutable std::mutex fairness_mutex_;
  mutable std::mutex mutex_;
  // The logs are in sequence, and so are the snapshots.
  std::vector<StoredFile> stored_files_ GUARDED_BY(mutex_);
  std::uint64_t next_sequence_ GUARDED_BY(mutex_) = 1;
  std::unique_ptr<OutputFile> log_file_ GUARDED_BY(mutex_);  // The last log in stored_files_.
  std::uint64_t log_bytes_ GUARDED_BY(mutex_) = 0;           // Of its batches, before they were packed.
  LogPacker log_packer_ GUARDED_BY(mutex_);
  LogRange log_range_ GUARDED_BY(mutex_);
  // The last batch that was appended. Its snapshot_batch is the last policy batch.
  LogCheckpoint log_end_ GUARDED_BY(mutex_);

  // Written under mutex_, and read without it. Sequentially consistent: get_synced_batch() reads the batch
  // between two reads of the log ID.
  std::atomic<std::uint64_t> chain_log_id_{0};  // Of the snapshots that load() would use; 0 while it changes.
  std::atomic<BatchIndex> synced_batch_{0};
  std::atomic<BatchIndex> gap_end_batch_{0};
  std::atomic<bool> has_older_chain_{false};
  SharedValue<std::optional<LogCheckpoint>> log_checkpoint_;

  // Owned by the thread that writes snapshots.
  bool is_original_ = saved_owner_.is_original;  // The directory has a true owner file now.
  std::uint64_t saved_group_id_ = 0;  // Of the files from before first_own_sequence_. 0 if it is unknown.
  std::uint64_t first_own_sequence_ = 0;
  std::unique_ptr<OutputFile> snapshot_file_;
  std::uint64_t snapshot_start_sequence_ = 0;
  std::uint64_t snapshot_bytes_ = 0;
  SnapshotInfo chain_end_;
  bool can_extend_chain_ = false;  // This process wrote the chain, and knows its last file.
  std::uint64_t full_bytes_ = 0;
  std::uint64_t largest_snapshot_bytes_ = 0;
  std::uint64_t increment_bytes_ = 0;
  std::size_t increment_count_ = 0;
};

}  // namespace ftnat::recovery
