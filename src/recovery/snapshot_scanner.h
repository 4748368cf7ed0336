// Takes a snapshot while the writers run (see log/snapshot_capture.h).
#pragma once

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
  Bytes scan_chunk();
  [[nodiscard]] const SnapshotInfo& get_info() const { return info_; }

 private:
  void write_start();
  void write_rows();
  void scan_table(const nat::CounterTable& table, std::uint32_t end_slot);
  template <class Table>
  void scan_table(const Table& table, std::uint32_t end_slot);
  template <class Row>
  void write_entry(log::RowAddress address, const Row& row);

  nat::NatState& state_;
  std::size_t capture_index_;
  std::size_t chunk_entry_count_;
  log::SnapshotCapture& capture_;
  SnapshotInfo info_;
  std::shared_ptr<const nat::Policy> policy_;
  nat::StagedRules staged_rules_;
  std::vector<std::uint8_t> buffer_;
  std::size_t size_bytes_ = 0;
  std::uint64_t chunk_index_ = 0;
  std::uint32_t table_index_ = 0;
  std::uint32_t slot_ = 0;
  ChunkKind next_kind_ = ChunkKind::kStart;
  bool is_finished_ = false;
};

}  // namespace ftnat::recovery
