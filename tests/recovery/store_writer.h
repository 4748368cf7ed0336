// Writes batches and snapshots to a DiskStore, as a node's two disk writers do.
#pragma once

#include "recovery/disk_store.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat {

constexpr std::uint64_t kTestLogId = 7;

inline void store_batch(recovery::DiskStore& store, log::BatchView batch, bool keeps_counts = false) {
  std::vector<std::uint8_t> bytes;
  nat::append_disk_batch(batch, bytes, keeps_counts);
  store.append_log(kTestLogId, bytes, batch.get_header().position.batch);
}

// `state` is at the end of last_batch.
inline void store_snapshot(recovery::DiskStore& store, nat::NatState& state, log::BatchView last_batch) {
  recovery::SnapshotScanner scanner(state, 0,
                                    {.position = last_batch.get_header().position,
                                     .group_time_ms = last_batch.get_header().group_time_ms,
                                     .base_batch = store.get_snapshot_base(kTestLogId, 0)});
  store.begin_snapshot();
  store.append_snapshot_chunk(scan_snapshot(scanner));
  store.finish_snapshot(kTestLogId, scanner.get_info());
}

// Applies `batches` as a restart does after the disk has stored them.
inline bool load_disk_batches(nat::NatState& state, std::span<const log::BatchView> batches,
                              const recovery::ReplayOptions& options = {}) {
  std::vector<std::vector<std::uint8_t>> buffers;
  std::vector<log::BatchView> stored_batches;
  for (const log::BatchView batch : batches) {
    nat::append_disk_batch(batch, buffers.emplace_back());
    stored_batches.push_back(log::BatchView::parse(buffers.back()).value());
  }
  return recovery::LogApplier(state).apply_batches(stored_batches, options);
}

}  // namespace ftnat
