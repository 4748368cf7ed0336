// Takes a snapshot while the writers run (see log/snapshot_capture.h). One thread, the *owner*, gets the
// start and the end chunk. Any number of *helpers* may take rows chunks from it, so each chunk's index is
// unique, but one thread sees only some of them.
#pragma once

#include <mutex>
#include <stdexcept>

#include "nat/state/state.h"
#include "recovery/snapshot_format.h"

namespace ftnat::recovery {

// A snapshot cannot be completed, or is not valid.
class SnapshotError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class SnapshotScanner {
 public:
  static constexpr std::size_t kDefaultChunkEntryCount = 4096;

  // Arms capture capture_index at info.position. The state has the policy of that position, and no writer has
  // yet written in a later batch: on a primary, the cut is the open batch. A chunk has at most
  // chunk_entry_count entries from the pre-images, and as many from the scan.
  SnapshotScanner(nat::NatState& state, std::size_t capture_index, SnapshotInfo info,
                  std::size_t chunk_entry_count = kDefaultChunkEntryCount);
  SnapshotScanner(const SnapshotScanner&) = delete;
  SnapshotScanner& operator=(const SnapshotScanner&) = delete;
  ~SnapshotScanner();

  // The next chunk, valid until the next call; empty after the last. Before the first call, every record up
  // to the cut must have been applied and folded. Throws SnapshotError if the writers outran the scan.
  // For an owner without helpers.
  Bytes scan_chunk() { return try_scan_chunk().value_or(Bytes()); }
  // The same for any owner. Returns nothing while it only waits for the helpers' last chunks.
  std::optional<Bytes> try_scan_chunk();
  // For a helper, after the start chunk. The next rows chunk, in `buffer`; empty if the owner has the rest.
  Bytes scan_rows_chunk(std::vector<std::uint8_t>& buffer);
  [[nodiscard]] const SnapshotInfo& get_info() const { return info_; }

 private:
  struct SlotRange {
    std::uint32_t table_index = 0;
    std::uint32_t first_slot = 0;
    std::uint32_t end_slot = 0;
    bool ends_table = true;
  };

  Bytes write_start();
  // Once every slot is claimed.
  std::optional<Bytes> write_last_pre_images();
  // Returns the end of the chunk's header.
  [[nodiscard]] std::uint8_t* prepare_buffer(std::vector<std::uint8_t>& buffer) const;
  // These advance `output`. The first returns false if it leaves pre-images that no other thread is reading.
  bool write_pre_images(std::uint8_t*& output);
  void write_slots(std::uint8_t*& output);
  // Returns the number of entries.
  std::size_t scan_range(const nat::CounterTable& table, SlotRange range, std::uint8_t*& output);
  template <class Table>
  std::size_t scan_range(const Table& table, SlotRange range, std::uint8_t*& output);
  SlotRange claim_slots(std::size_t max_count);
  std::uint64_t take_chunk_index();

  nat::NatState& state_;
  std::size_t capture_index_;
  std::size_t chunk_entry_count_;
  log::SnapshotCapture& capture_;
  SnapshotInfo info_;
  std::shared_ptr<const nat::Policy> policy_;
  nat::StagedRules staged_rules_;
  std::vector<std::uint8_t> buffer_;  // Of the owner, like the next two.
  ChunkKind next_kind_ = ChunkKind::kStart;
  bool is_finished_ = false;

  // The capture's queues have one reader at a time. Sequentially consistent: it passes their positions on.
  std::atomic<bool> is_draining_{false};
  std::mutex mutex_;
  std::uint64_t chunk_index_ GUARDED_BY(mutex_) = 0;
  // The first unclaimed slot.
  std::uint32_t table_index_ GUARDED_BY(mutex_) = 0;
  std::uint32_t slot_ GUARDED_BY(mutex_) = 0;
  // For each unfinished rows chunk, the first unclaimed slot when it began. Sorted.
  std::vector<log::RowAddress> chunk_starts_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::recovery
