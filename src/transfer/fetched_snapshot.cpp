#include "transfer/fetched_snapshot.h"

#include "base/copy_bytes.h"

namespace ftnat::transfer {

void FetchedSnapshot::start_copy(std::uint64_t log_id, const recovery::SnapshotInfo& info,
                                 Bytes start_chunk) {
  cancel_copy();
  std::vector<std::uint8_t> chunk(start_chunk.begin(), start_chunk.end());
  std::ranges::copy(get_object_bytes(info), &chunk[sizeof(recovery::ChunkHeader)]);
  recovery::finish_chunk(recovery::ChunkKind::kStart, 0, chunk);
  const std::lock_guard guard(mutex_);
  phase_ = Phase::kOffered;
  log_id_ = log_id;
  info_ = info;
  queued_bytes_ = 0;
  append_bytes(chunk);
}

void FetchedSnapshot::add_chunk(Bytes chunk) {
  std::unique_lock lock(mutex_);
  if (phase_ == Phase::kCancelled) return;
  if (queued_bytes_ + chunk.size() > max_queued_bytes_) {
    lock.unlock();
    return cancel_copy();
  }
  append_bytes(chunk);
  queued_segments_.back()->is_last =
      load_unaligned<recovery::ChunkHeader>(chunk.data()).kind == recovery::ChunkKind::kEnd;
}

void FetchedSnapshot::append_bytes(Bytes bytes) {
  queued_bytes_ += bytes.size();
  while (!bytes.empty()) {
    if (queued_segments_.empty() || queued_segments_.back()->size_bytes == kSegmentBytes) {
      if (spare_segments_.empty())
        spare_segments_.emplace_back(std::make_unique<Segment>())->memory.prefault(kSegmentBytes);
      queued_segments_.emplace_back(std::move(spare_segments_.back()))->size_bytes = 0;
      spare_segments_.pop_back();
    }
    Segment& segment = *queued_segments_.back();
    const Bytes part = bytes.first(std::min(bytes.size(), kSegmentBytes - segment.size_bytes));
    copy_bytes(part, segment.memory.data() + segment.size_bytes);
    segment.size_bytes += part.size();
    segment.is_last = false;
    bytes = bytes.subspan(part.size());
  }
}

void FetchedSnapshot::cancel_copy_if(bool needs_claim) {
  std::deque<std::unique_ptr<Segment>> queued_segments;  // These two are freed outside the lock.
  std::vector<std::unique_ptr<Segment>> spare_segments;
  const std::lock_guard guard(mutex_);
  if (needs_claim && phase_ != Phase::kClaimed) return;
  phase_ = Phase::kCancelled;
  queued_segments.swap(queued_segments_);
  spare_segments.swap(spare_segments_);
}

std::optional<recovery::SnapshotInfo> FetchedSnapshot::claim_copy(std::uint64_t log_id) {
  const std::lock_guard guard(mutex_);
  if (phase_ != Phase::kOffered || log_id_ != log_id) return std::nullopt;
  phase_ = Phase::kClaimed;
  return info_;
}

bool FetchedSnapshot::take_segment(std::unique_ptr<Segment>& segment) {
  const std::lock_guard guard(mutex_);
  if (phase_ != Phase::kClaimed) throw recovery::SnapshotError("the copy of the fetched state was cancelled");
  if (queued_segments_.empty()) return false;
  if (segment) spare_segments_.push_back(std::move(segment));
  segment = std::move(queued_segments_.front());
  queued_segments_.pop_front();
  queued_bytes_ -= segment->size_bytes;
  return true;
}

}  // namespace ftnat::transfer
