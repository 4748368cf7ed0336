#include "storage/paced_snapshot_output.h"

#include "base/copy_bytes.h"

namespace ftnat::storage {

void PacedSnapshotOutput::begin_snapshot() {
  store_.begin_snapshot();
  pacer_.restart();
  buffered_bytes_ = 0;
  window_duration_ns_ = 0;
}

void PacedSnapshotOutput::append_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes pages = bytes.first(std::min({bytes.size(), 2 * buffer_.size(), pacer_.get_free_bytes()}));
    if (buffered_bytes_ == 0 && recovery::is_page_aligned(pages)) {
      write_bytes(pages);
      bytes = bytes.subspan(pages.size());
      continue;
    }
    const std::size_t write_size_bytes = std::min(buffer_.size(), pacer_.get_free_bytes());
    const Bytes part = bytes.first(std::min(bytes.size(), write_size_bytes - buffered_bytes_));
    bytes = bytes.subspan(part.size());
    copy_bytes(part, buffer_.data() + buffered_bytes_);
    buffered_bytes_ += part.size();
    if (buffered_bytes_ == write_size_bytes) flush_buffer();
  }
}

void PacedSnapshotOutput::flush_buffer() {
  if (buffered_bytes_ != 0) write_bytes({buffer_.data(), std::exchange(buffered_bytes_, 0)});
}

void PacedSnapshotOutput::write_bytes(Bytes bytes) {
  const MonotonicNs start_ns = clock_.get_monotonic_ns();
  store_.append_snapshot_chunk(bytes);
  pacer_.take_bytes(bytes.size());
  if (pacer_.is_sync_due()) store_.sync_snapshot();
  window_duration_ns_ += clock_.get_monotonic_ns() - start_ns;
  if (pacer_.is_sync_due()) pacer_.record_sync(std::exchange(window_duration_ns_, {}));
}

}  // namespace ftnat::storage
