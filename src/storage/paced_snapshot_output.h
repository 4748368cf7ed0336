// Writes a snapshot to a DiskStore in long, page-aligned writes, and syncs it as a SyncPacer decides. Each
// write is a round trip to the disk, so one for each chunk would leave most of the bandwidth unused.
#pragma once

#include "base/clock.h"
#include "base/memory.h"
#include "recovery/disk_store.h"
#include "recovery/sync_pacer.h"

namespace ftnat::storage {

// Its functions throw std::system_error on a disk error. Only begin_snapshot() may follow that.
class PacedSnapshotOutput {
 public:
  PacedSnapshotOutput(recovery::DiskStore& store, const Clock& clock, std::size_t min_window_bytes,
                      std::size_t buffer_bytes)
      : store_(store), clock_(clock), pacer_(min_window_bytes), buffer_(buffer_bytes) {}

  // Calls DiskStore::begin_snapshot().
  void begin_snapshot();
  // Whole, aligned pages that follow only such pages are written without a copy, and up to twice buffer_bytes
  // at once.
  void append_bytes(Bytes bytes);
  // Must precede DiskStore::finish_snapshot().
  void flush_buffer();

 private:
  void write_bytes(Bytes bytes);

  recovery::DiskStore& store_;
  const Clock& clock_;
  recovery::SyncPacer pacer_;
  MemoryRegion buffer_;
  std::size_t buffered_bytes_ = 0;
  MonotonicNs window_duration_ns_ = 0;  // Of the writes since the last sync.
};

}  // namespace ftnat::storage
