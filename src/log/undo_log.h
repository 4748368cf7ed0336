// The pre-images of the rows that uncommitted batches have changed. A node whose log loses its tail restores
// them, and so needs no snapshot.
//
// Example: a row has batch 3, and changes in batches 10 and 12. The log has the entries (3, 10) and (10, 12).
// A truncation after batch 11 restores the second, and one after batch 9 the first.
#pragma once

#include <vector>

#include "log/snapshot_capture.h"

namespace ftnat::log {

class UndoLog {
 public:
  struct Entry {
    Entry(RowAddress row_address, BatchIndex from_batch, BatchIndex to_batch)
        : address(row_address), old_batch(from_batch), new_batch(to_batch) {}

    RowAddress address;
    BatchIndex old_batch;
    BatchIndex new_batch;
    std::array<std::uint8_t, kMaxRowBytes> row;  // As of old_batch.
  };

  explicit UndoLog(std::size_t writer_count) : writers_(writer_count) {}

  // Each of these three is for the thread that has the index `writer`.
  // The row last changed in old_batch, and is about to change in new_batch. The caller copies it to the
  // entry, which is null unless the log is recording.
  [[gnu::always_inline]] Entry* add_entry(std::size_t writer, RowAddress address, BatchIndex old_batch,
                                          BatchIndex new_batch) {
    return is_recording_ ? &writers_[writer].newer.emplace_back(address, old_batch, new_batch) : nullptr;
  }
  // Frees entries that no truncation can need.
  void trim_entries(std::size_t writer, BatchIndex committed_batch);
  // Whether the writer must wait for a commit before it changes more rows.
  [[nodiscard]] bool is_full(std::size_t writer) const {
    return writers_[writer].newer.size() >= kMaxEntryCount;
  }

  [[nodiscard]] bool is_recording() const { return is_recording_; }

  // No writer may run during the rest.
  void set_recording(bool is_recording) { is_recording_ = is_recording; }
  // Removes the entries of the batches after last_batch. Returns one for each row that those changed, with
  // its value as of last_batch, in the order of their addresses.
  std::vector<Entry> take_pre_images(BatchIndex last_batch);
  void clear() { take_pre_images(0); }

 private:
  static constexpr std::size_t kMaxEntryCount = 131'072;

  // Two generations instead of a ring, so that a writer whose batches commit promptly stays in its cache.
  struct alignas(kCacheLineBytes) Writer {
    std::vector<Entry> older;
    std::vector<Entry> newer;
  };

  std::vector<Writer> writers_;
  bool is_recording_ = false;
};

// Everything that saves a row's value before a write.
struct CaptureSet {
  // One for each consumer of snapshots, so that a slow one delays no other: element i serves node i, and a
  // node's own element serves its disk.
  std::array<SnapshotCapture, kGroupSize> snapshots;
  UndoLog undo_log;
};

}  // namespace ftnat::log
