// Takes snapshots of a running node, primary or replica, for its disk and for its peers. A snapshot has the
// rows as of one batch, its cut, although the writers continue during the scan.
#pragma once

#include "recovery/snapshot_scanner.h"
#include "recovery/snapshot_size.h"
#include "transfer/log_follower.h"

namespace ftnat::transfer {

// What a snapshot needs from a primary, whose workers write the rows without a lock.
class PrimaryCuts {
 public:
  virtual ~PrimaryCuts() = default;
  // See LogWriter::arm_cut().
  virtual bool arm_cut(const std::function<void(const recovery::StatePosition&)>& arm) = 0;
  // Returns a predicate that is true once the inputs that are running now have written their rows.
  virtual std::function<bool()> watch_running_inputs() = 0;
};

class SnapshotSource;

// A snapshot in progress. Destroying it abandons the snapshot.
class RunningSnapshot {
 public:
  // Returns nothing while the rows do not yet contain all of the cut, or other threads have the last slots;
  // otherwise each chunk, which is valid until the next call; then an empty one. Throws SnapshotError if the
  // snapshot cannot be completed.
  std::optional<Bytes> poll_chunk();
  // For other threads, once poll_chunk() has returned a chunk. See SnapshotScanner::scan_rows_chunk().
  Bytes scan_rows_chunk(std::vector<std::uint8_t>& buffer);
  [[nodiscard]] const recovery::SnapshotInfo& get_info() const { return scanner_.get_info(); }
  [[nodiscard]] std::uint64_t get_log_id() const { return identity_.log_id; }

 private:
  friend class SnapshotSource;
  RunningSnapshot(const SnapshotSource& source, std::size_t capture_index,
                  const replica::StateIdentity& identity, const recovery::SnapshotInfo& info);

  bool is_cut_complete();
  // Calls scan() while the rows are those of the snapshot, and otherwise throws SnapshotError.
  void read_rows(const std::function<void()>& scan) const;

  const LogFollower& follower_;
  PrimaryCuts& primary_;
  const std::size_t capture_index_;
  const replica::StateIdentity identity_;
  recovery::SnapshotScanner scanner_;
  bool awaits_inputs_ = false;  // On a primary, until have_inputs_ended_().
  std::function<bool()> have_inputs_ended_;
};

// Any thread calls it, but each capture index has one user: node i's SnapshotSender has index i, and the
// DiskWriter has this node's own.
class SnapshotSource {
 public:
  struct Request {
    std::size_t capture_index = 0;
    // The cut to build on for a state of this identity, or 0 for a full snapshot.
    std::function<BatchIndex(const replica::StateIdentity&)> get_base;
    bool needs_primary = false;
  };

  // See SnapshotScanner for chunk_entry_count.
  SnapshotSource(nat::NatState& rows, LogFollower& follower, PrimaryCuts& primary,
                 std::size_t chunk_entry_count = recovery::SnapshotScanner::kDefaultChunkEntryCount)
      : rows_(rows), follower_(follower), primary_(primary), chunk_entry_count_(chunk_entry_count) {}

  // Null if the node has no state to offer now.
  std::unique_ptr<RunningSnapshot> start_snapshot(const Request& request);
  [[nodiscard]] std::size_t get_chunk_entry_count() const { return chunk_entry_count_; }
  [[nodiscard]] const LogFollower& get_follower() const { return follower_; }
  // See CommitDispatcher.
  std::optional<std::vector<std::uint8_t>> try_encode_held_batches(BatchIndex cut) {
    return follower_.dispatcher.try_encode_held_batches(cut);
  }
  // 0 if the node has no state.
  [[nodiscard]] std::uint64_t estimate_snapshot_bytes() const {
    std::uint64_t size_bytes = 0;
    follower_.state.read_rows(follower_.state.get_identity(),
                              [&] { size_bytes = recovery::estimate_snapshot_bytes(rows_); });
    return size_bytes;
  }
  // For a clean stop, whose snapshot does not wait for a commit: no batch after `position` will commit.
  void set_last_committed_position(LogPosition position);

 private:
  friend class RunningSnapshot;

  nat::NatState& rows_;
  LogFollower& follower_;
  PrimaryCuts& primary_;
  const std::size_t chunk_entry_count_;
  std::optional<LogPosition> last_committed_position_;  // Used only between two steps of replay.
};

}  // namespace ftnat::transfer
