#include "log/sequencer.h"

#include <algorithm>

#include "base/threads.h"

namespace ftnat::log {

BatchIndex Stream::append(Bytes records, BatchIndex dependency) {
  const std::size_t offset = head_ & (ring_.size() - 1);
  const std::size_t first_part = std::min(records.size(), ring_.size() - offset);
  std::memcpy(&ring_[offset], records.data(), first_part);
  if (first_part < records.size()) std::memcpy(&ring_[0], &records[first_part], records.size() - first_part);
  head_ += records.size();
  if (dependency > cached_batch_) {
    // Relaxed: the batch index only grows, and the fetch-and-add below is ordered after this load.
    for (SpinWait wait; word_.load(std::memory_order_relaxed) >> kLengthBits < dependency;) wait.pause();
  }
  // Sequentially consistent: publishes the bytes, observes a snapshot cut that was set before the last seal,
  // and precedes the writer's check of whether the link thread sleeps.
  cached_batch_ = BatchIndex{word_.fetch_add(records.size() / kLogWordBytes) >> kLengthBits};
  prefetch_for_write(&ring_[(head_ + 2 * kCacheLineBytes) & (ring_.size() - 1)]);
  return cached_batch_;
}

Sequencer::Sequencer(std::size_t stream_count, std::size_t stream_capacity_bytes)
    : sealed_bytes_(stream_count) {
  for (std::size_t index = 0; index < stream_count; ++index) {
    streams_.push_back(std::make_unique<Stream>(stream_capacity_bytes));
  }
}

void Sequencer::prefault() const {
  for (const auto& stream : streams_) stream->ring_.prefault();
}

void Sequencer::open_batch(BatchIndex batch) {
  open_batch_ = batch;
  sealed_batch_bytes_ = 0;
  for (const auto& stream : streams_) {
    stream->cached_batch_ = batch - 1;
    stream->tail_ = stream->head_;
    stream->word_ = batch.get_value() << Stream::kLengthBits;
  }
}

bool Sequencer::has_records() const {
  // The loads are sequentially consistent: see append().
  return sealed_batch_bytes_ != 0 || std::ranges::any_of(streams_, [](const auto& stream) {
           return (stream->word_.load() & Stream::kLengthMask) != 0;
         });
}

bool Sequencer::seal_batch(BatchHeader header, BatchLog& log) {
  if (sealed_batch_bytes_ == 0) {
    ++open_batch_;
    sealed_batch_bytes_ = sizeof(BatchHeader);
    for (const auto& stream : streams_) stream->prefetch();
    for (std::size_t index = 0; index < streams_.size(); ++index) {
      Stream& stream = *streams_[index];
      // Acquire and release: see append().
      const auto word =
          stream.word_.exchange(open_batch_.get_value() << Stream::kLengthBits, std::memory_order_acq_rel);
      sealed_bytes_[index] = (word & Stream::kLengthMask) * kLogWordBytes;
      FTNAT_ASSERT(sealed_bytes_[index] <= stream.ring_.size());  // Each writer checks has_space().
      if (sealed_bytes_[index] == 0) continue;
      sealed_batch_bytes_ += sizeof(SegmentHeader) + sealed_bytes_[index];
      // Relaxed: only this thread writes the tail.
      prefetch_for_read(
          &stream.ring_[stream.tail_.load(std::memory_order_relaxed) & (stream.ring_.size() - 1)]);
    }
  }
  const MutableBytes batch = log.reserve(sealed_batch_bytes_);
  if (batch.empty()) return false;
  std::uint8_t* output = batch.data() + sizeof(BatchHeader);
  for (std::uint32_t index = 0; index < streams_.size(); ++index) {
    const SegmentHeader segment{sealed_bytes_[index], slot_numbering_id_};
    if (segment.size_bytes == 0) continue;
    Stream& stream = *streams_[index];
    const std::uint64_t tail = stream.tail_.load(std::memory_order_relaxed);  // Relaxed: as above.
    const std::size_t offset = tail & (stream.ring_.size() - 1);
    const std::size_t first_part = std::min<std::size_t>(segment.size_bytes, stream.ring_.size() - offset);
    output = std::ranges::copy(get_object_bytes(segment), output).out;
    output = std::copy_n(&stream.ring_[offset], first_part, output);
    output = std::copy_n(&stream.ring_[0], segment.size_bytes - first_part, output);
    stream.tail_.store(tail + segment.size_bytes, std::memory_order_release);  // Release: see has_space().
  }
  header.position.batch = open_batch_ - 1;
  finish_batch(header, batch);
  log.publish();
  sealed_batch_bytes_ = 0;
  return true;
}

}  // namespace ftnat::log
