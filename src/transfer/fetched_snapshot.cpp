#include "transfer/fetched_snapshot.h"

#include <bit>
#include <utility>

#include "base/copy_bytes.h"

namespace ftnat::transfer {

FetchedSnapshot::FetchedSnapshot(std::size_t max_queued_bytes)
    : max_queued_bytes_(max_queued_bytes),
      segment_bytes_(std::clamp(std::bit_floor(max_queued_bytes / 64), kMinSegmentBytes, kMaxSegmentBytes)) {}

void FetchedSnapshot::start_copy(const recovery::SnapshotInfo& info, Bytes start_chunk) {
  cancel_copy();
  std::vector<std::uint8_t> chunk(start_chunk.begin(), start_chunk.end());
  std::ranges::copy(get_object_bytes(info), &chunk[sizeof(recovery::ChunkHeader)]);
  recovery::finish_chunk(recovery::ChunkKind::kStart, 0, chunk);
  std::unique_lock lock(mutex_);
  phase_ = Phase::kOffered;
  log_id_ = 0;
  info_ = info;
  chunk_count_ = 0;
  lock.unlock();
  append_chunk(chunk);
}

void FetchedSnapshot::confirm_copy(std::uint64_t log_id) {
  const std::lock_guard guard(mutex_);
  log_id_ = log_id;
}

void FetchedSnapshot::add_chunk(Bytes chunk, bool may_exceed_limit) {
  std::unique_lock lock(mutex_);
  if (phase_ == Phase::kCancelled) return;
  const bool is_full = !may_exceed_limit && queued_bytes_ + chunk.size() > max_queued_bytes_;
  lock.unlock();
  is_full ? cancel_copy() : append_chunk(chunk);
}

double FetchedSnapshot::compute_fill() {
  const std::lock_guard guard(mutex_);
  return static_cast<double>(queued_bytes_) / static_cast<double>(max_queued_bytes_ + 1);
}

// The page faults, the checksum and the copy are outside mutex_, so that the streams run in parallel.
void FetchedSnapshot::append_chunk(Bytes chunk) {
  const std::shared_lock write_lock(write_mutex_);
  std::unique_lock lock(mutex_);
  while (phase_ != Phase::kCancelled && count_free_bytes() < chunk.size()) {
    lock.unlock();
    auto segment = std::make_unique<Segment>(segment_bytes_);
    segment->memory.prefault(segment_bytes_);
    lock.lock();
    if (phase_ != Phase::kCancelled) spare_segments_.push_back(std::move(segment));
  }
  if (phase_ == Phase::kCancelled) return;
  const std::uint64_t index = chunk_count_++;
  const std::vector<Extent> extents = reserve_extents(chunk.size());
  lock.unlock();
  const recovery::ChunkHeader header = recovery::renumber_chunk(chunk, index);
  std::array<Bytes, 2> sources{get_object_bytes(header), chunk.subspan(sizeof header)};
  for (const Extent& extent : extents) {
    MutableBytes space = extent.bytes;
    for (Bytes& source : sources) {
      const std::size_t size_bytes = std::min(source.size(), space.size());
      copy_bytes(source.first(size_bytes), space.data());
      source = source.subspan(size_bytes);
      space = space.subspan(size_bytes);
    }
  }
  lock.lock();
  for (const Extent& extent : extents) --extent.segment->writer_count;
  extents.back().segment->is_last = header.kind == recovery::ChunkKind::kEnd;
}

std::size_t FetchedSnapshot::count_free_bytes() const {
  return spare_segments_.size() * segment_bytes_ +
         (queued_segments_.empty() ? 0 : segment_bytes_ - queued_segments_.back()->size_bytes);
}

std::vector<FetchedSnapshot::Extent> FetchedSnapshot::reserve_extents(std::size_t size_bytes) {
  std::vector<Extent> extents;
  queued_bytes_ += size_bytes;
  while (size_bytes != 0) {
    if (queued_segments_.empty() || queued_segments_.back()->size_bytes == segment_bytes_) {
      queued_segments_.emplace_back(std::move(spare_segments_.back()))->size_bytes = 0;
      spare_segments_.pop_back();
    }
    Segment& segment = *queued_segments_.back();
    const std::size_t part_bytes = std::min(size_bytes, segment_bytes_ - segment.size_bytes);
    extents.push_back({&segment, {segment.memory.data() + segment.size_bytes, part_bytes}});
    segment.size_bytes += part_bytes;
    segment.is_last = false;
    ++segment.writer_count;
    size_bytes -= part_bytes;
  }
  return extents;
}

void FetchedSnapshot::cancel_copy_if(bool needs_claim) {
  std::unique_lock lock(mutex_);
  if (needs_claim && phase_ != Phase::kClaimed) return;
  phase_ = Phase::kCancelled;
  queued_bytes_ = 0;
  // These two are freed outside the locks, and after their writers have finished.
  const auto queued_segments = std::exchange(queued_segments_, {});
  const auto spare_segments = std::exchange(spare_segments_, {});
  lock.unlock();
  if (queued_segments.empty()) return;
  const std::lock_guard guard(write_mutex_);
}

std::optional<recovery::SnapshotInfo> FetchedSnapshot::claim_copy() {
  const std::lock_guard guard(mutex_);
  if (phase_ != Phase::kOffered) return std::nullopt;
  phase_ = Phase::kClaimed;
  return info_;
}

void FetchedSnapshot::check_claim() const {
  if (phase_ != Phase::kClaimed) throw recovery::SnapshotError("the copy of the fetched state was cancelled");
}

std::uint64_t FetchedSnapshot::poll_log_id() {
  const std::lock_guard guard(mutex_);
  check_claim();
  return log_id_;
}

bool FetchedSnapshot::take_segment(std::unique_ptr<Segment>& segment) {
  std::vector<std::unique_ptr<Segment>> unneeded_segments;  // Freed outside the lock.
  const std::lock_guard guard(mutex_);
  check_claim();
  if (queued_segments_.empty()) return false;
  const Segment& next = *queued_segments_.front();
  if (next.writer_count != 0 || (next.size_bytes < segment_bytes_ && !next.is_last)) return false;
  if (segment) spare_segments_.push_back(std::move(segment));
  segment = std::move(queued_segments_.front());
  queued_segments_.pop_front();
  queued_bytes_ -= segment->size_bytes;
  if (segment->is_last) unneeded_segments.swap(spare_segments_);
  return true;
}

}  // namespace ftnat::transfer
