#include "transfer/concurrent_loader.h"

namespace ftnat::transfer {
namespace {

constexpr MonotonicNs kRateIntervalNs = 80 * kMillisecondNs;
// The download waits for a disk of 333 MB/s or more, but not through a stall.
constexpr MonotonicNs kMaxDiskByteNs = 3;
constexpr MonotonicNs kMaxDiskStallNs = 300 * kMillisecondNs;
// Of the disk copy's queue. The first channel waits last, since only its sender has a timeout.
constexpr double kExtraStreamWaitFill = 0.8;
constexpr double kFirstChannelWaitFill = 0.9;

}  // namespace

void ConcurrentLoader::load_start(Bytes chunk, MonotonicNs now_ns) {
  loader_.load_chunk(chunk);
  start_checksum_ = load_unaligned<recovery::ChunkHeader>(chunk.data()).checksum;
  start_ns_ = now_ns;
}

void ConcurrentLoader::load_rows(Bytes chunk, MonotonicNs now_ns, bool has_yields) {
  if (is_closed_) return;  // Before the lock too, so that the streams cannot starve close().
  const std::shared_lock load_lock(load_mutex_);
  if (is_closed_) return;
  const std::uint64_t index = loader_.load_rows_chunk(chunk, has_yields);
  // After the end chunk only what the streams' sockets hold is left, and that does not wait for the disk.
  if (disk_copy_ != nullptr) {
    disk_copy_->add_chunk(chunk.first(load_unaligned<recovery::ChunkHeader>(chunk.data()).size_bytes),
                          /*may_exceed_limit=*/has_end_);
  }
  const std::lock_guard guard(mutex_);
  if (index < first_missing_index_ || !later_indexes_.insert(index).second)
    throw recovery::describe_invalid_chunk(index);
  while (later_indexes_.erase(first_missing_index_) != 0) ++first_missing_index_;
  loaded_bytes_ += chunk.size();
  last_load_ns_ = std::max(last_load_ns_, now_ns);
}

void ConcurrentLoader::load_end(Bytes chunk) {
  const auto parsed = recovery::parse_chunk(chunk);
  if (!parsed) throw recovery::SnapshotError("a chunk is corrupt");
  end_chunk_.assign(chunk.begin(), chunk.begin() + parsed->header.size_bytes);
  has_end_ = true;
}

bool ConcurrentLoader::try_finish() {
  const std::uint64_t end_index = load_unaligned<recovery::ChunkHeader>(end_chunk_.data()).index;
  std::unique_lock lock(mutex_);
  if (first_missing_index_ < end_index) return false;
  lock.unlock();
  close();
  check_streams();
  lock.lock();
  if (first_missing_index_ != end_index || !later_indexes_.empty())
    throw recovery::describe_invalid_chunk(end_index);
  lock.unlock();
  if (disk_copy_ != nullptr) disk_copy_->add_chunk(end_chunk_, /*may_exceed_limit=*/true);
  return true;
}

void ConcurrentLoader::close() {
  is_closed_ = true;
  const std::lock_guard guard(load_mutex_);
}

void ConcurrentLoader::remove_stream(std::exception_ptr load_error) {
  const std::lock_guard guard(mutex_);
  if (load_error) stream_error_ = std::move(load_error);
  --stream_count_;
}

void ConcurrentLoader::check_streams() {
  const std::lock_guard guard(mutex_);
  if (stream_error_) std::rethrow_exception(stream_error_);
}

bool ConcurrentLoader::is_fast(std::size_t min_bytes, MonotonicNs now_ns) {
  const std::lock_guard guard(mutex_);
  return loaded_bytes_ > min_bytes * (1 + (now_ns - start_ns_) / kRateIntervalNs);
}

bool ConcurrentLoader::should_wait_for_disk(bool is_extra_stream, MonotonicNs now_ns) {
  if (disk_copy_ == nullptr || has_end_ ||
      disk_copy_->compute_fill() < (is_extra_stream ? kExtraStreamWaitFill : kFirstChannelWaitFill)) {
    return false;
  }
  const std::lock_guard guard(mutex_);
  may_wait_for_disk_ &=
      now_ns - start_ns_ < loaded_bytes_ * kMaxDiskByteNs && now_ns - last_load_ns_ < kMaxDiskStallNs;
  return may_wait_for_disk_;
}

}  // namespace ftnat::transfer
