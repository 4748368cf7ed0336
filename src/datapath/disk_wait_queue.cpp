#include "datapath/disk_wait_queue.h"

namespace ftnat::datapath {

void DiskWaitQueue::push(Frame frame, Ipv4Address local_address, BatchIndex batch, GroupTimeMs now) {
  const std::size_t bucket = reduce_hash(hash_(local_address.value, 0), kBucketCount);
  const std::size_t entry_bytes = frame.length + kEntryOverheadBytes;
  const bool is_above_share = bucket_bytes_[bucket] >= 2 * kCapacityBytes / kBucketCount;
  if (size_bytes_ + entry_bytes > (is_above_share ? kCapacityBytes / 2 : kCapacityBytes))
    return sink_.drop(frame, packet::DropReason::kDiskWait);
  entries_.emplace(batch, Entry{{frame.data, frame.data + frame.length}, now, bucket, frame.side});
  size_bytes_ += entry_bytes;
  bucket_bytes_[bucket] += entry_bytes;
  sink_.discard(frame);
}

std::size_t DiskWaitQueue::pop_synced(BatchIndex durable_batch, std::span<Frame> frames) {
  std::size_t count = 0;
  for (; count < frames.size() && has_synced_frames(durable_batch); pop_front()) {
    const Entry& entry = entries_.begin()->second;
    std::optional<Frame> frame = sink_.allocate();
    if (!frame) break;
    if (frame->length < entry.bytes.size()) {
      sink_.drop(*frame, packet::DropReason::kNoBuffer);
      continue;
    }
    std::ranges::copy(entry.bytes, frame->data);
    frame->length = entry.bytes.size();
    frame->side = entry.side;
    frames[count++] = *frame;
  }
  return count;
}

void DiskWaitQueue::drop_expired(GroupTimeMs now) {
  for (; !entries_.empty() && now >= entries_.begin()->second.time_ms + kTimeoutMs; pop_front())
    sink_.count_drop(packet::DropReason::kDiskWait);
}

void DiskWaitQueue::drop_all(packet::DropReason reason) {
  for (; !entries_.empty(); pop_front()) sink_.count_drop(reason);
}

void DiskWaitQueue::pop_front() {
  const Entry& entry = entries_.begin()->second;
  size_bytes_ -= entry.bytes.size() + kEntryOverheadBytes;
  bucket_bytes_[entry.bucket] -= entry.bytes.size() + kEntryOverheadBytes;
  entries_.erase(entries_.begin());
}

}  // namespace ftnat::datapath
