// Stores a snapshot's rows in a state. The state then needs rebuild_derived_state() before anything runs on
// it.
#pragma once

#include "recovery/snapshot_reader.h"

namespace ftnat::recovery {

// The caller has exclusive access to the state. A full snapshot clears it first. An increment needs the rows
// of its base, with no derived state. After a SnapshotError the state is unusable until the next full
// snapshot.
class SnapshotLoader {
 public:
  explicit SnapshotLoader(nat::NatState& state) : state_(state) {}

  // Loads the next chunk. Returns true if it was the last.
  bool load_chunk(Bytes bytes);
  // For any thread, after the first chunk, and in any order. Returns the chunk's index, which the caller
  // checks. With has_yields it calls yield_to_foreground().
  [[nodiscard]] std::uint64_t load_rows_chunk(Bytes bytes, bool has_yields) const;
  // Loads a whole snapshot, the concatenation of its chunks.
  void load_snapshot(Bytes bytes, std::size_t thread_count = 1, std::span<const int> cpus = {});
  // Valid after the first chunk.
  [[nodiscard]] const SnapshotInfo& get_info() const { return info_; }

 private:
  void load_start(Bytes bytes);
  [[nodiscard]] bool load_rows(Bytes payload, bool has_yields = false) const;

  nat::NatState& state_;
  SnapshotInfo info_;
  std::uint16_t version_ = 0;
  std::uint64_t chunk_index_ = 0;
};

}  // namespace ftnat::recovery
