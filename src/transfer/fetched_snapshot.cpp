#include "transfer/fetched_snapshot.h"

namespace ftnat::transfer {

void FetchedSnapshot::start_copy(std::uint64_t log_id, const recovery::SnapshotInfo& info,
                                 Bytes start_chunk) {
  cancel_copy();
  Chunk chunk(start_chunk.begin(), start_chunk.end());
  std::ranges::copy(get_object_bytes(info), &chunk[sizeof(recovery::ChunkHeader)]);
  recovery::finish_chunk(recovery::ChunkKind::kStart, 0, chunk);
  const std::lock_guard guard(mutex_);
  phase_ = Phase::kOffered;
  log_id_ = log_id;
  info_ = info;
  queued_bytes_ = chunk.size();
  queued_chunks_.push_back(std::move(chunk));
}

void FetchedSnapshot::add_chunk(Bytes chunk) {
  std::unique_lock lock(mutex_);
  if (phase_ == Phase::kCancelled) return;
  if (queued_bytes_ + chunk.size() > max_queued_bytes_) {
    lock.unlock();
    return cancel_copy();
  }
  Chunk copy;
  if (!spare_chunks_.empty()) {
    copy = std::move(spare_chunks_.back());
    spare_chunks_.pop_back();
  }
  lock.unlock();
  copy.assign(chunk.begin(), chunk.end());
  lock.lock();
  if (phase_ == Phase::kCancelled) return;
  queued_bytes_ += copy.size();
  queued_chunks_.push_back(std::move(copy));
}

void FetchedSnapshot::cancel_copy() {
  std::deque<Chunk> queued_chunks;  // These two are freed outside the lock.
  std::vector<Chunk> spare_chunks;
  const std::lock_guard guard(mutex_);
  phase_ = Phase::kCancelled;
  queued_chunks.swap(queued_chunks_);
  spare_chunks.swap(spare_chunks_);
}

std::optional<recovery::SnapshotInfo> FetchedSnapshot::claim_copy(std::uint64_t log_id) {
  const std::lock_guard guard(mutex_);
  if (phase_ != Phase::kOffered || log_id_ != log_id) return std::nullopt;
  phase_ = Phase::kClaimed;
  return info_;
}

bool FetchedSnapshot::take_chunk(Chunk& chunk) {
  const std::lock_guard guard(mutex_);
  if (phase_ != Phase::kClaimed) throw recovery::SnapshotError("the copy of the fetched state was cancelled");
  if (queued_chunks_.empty()) return false;
  spare_chunks_.push_back(std::exchange(chunk, std::move(queued_chunks_.front())));
  queued_chunks_.pop_front();
  queued_bytes_ -= chunk.size();
  return true;
}

void FetchedSnapshot::release_claim() {
  std::unique_lock lock(mutex_);
  if (phase_ != Phase::kClaimed) return;
  lock.unlock();
  cancel_copy();
}

}  // namespace ftnat::transfer
