#include "datapath/output_queue.h"

namespace ftnat::datapath {

OutputQueue::OutputQueue(port::PortQueue& port, PacketCounters& counters, WorkerObserver& observer,
                         RequestClient& client, bool waits_for_counts)
    : port_(port),
      counters_(counters),
      observer_(observer),
      client_(client),
      waits_for_counts_(waits_for_counts) {
  translated_.frames.reserve(port.get_buffer_count());
  counts_.reserve(port.get_buffer_count());
  discarded_.reserve(port.get_buffer_count());
  error_buffers_.reserve(error_buffer_count_);
}

std::optional<Frame> OutputQueue::allocate_beyond_reserve() {
  while (true) {
    const std::optional<Frame> frame = port_.allocate();
    if (!frame || error_buffers_.size() == error_buffer_count_) return frame;
    error_buffers_.push_back(*frame);
  }
}

std::optional<Frame> OutputQueue::allocate_error(std::uint32_t received_handle) {
  std::optional<Frame> frame = port_.allocate();
  if (frame || error_buffers_.empty()) return frame;
  frame = error_buffers_.back();
  error_buffers_.pop_back();
  port_.inherit_path(*frame, received_handle);  // The path that it was allocated with may have failed since.
  return frame;
}

void OutputQueue::emit_frames(std::span<const Frame> frames, const Translation* translations) {
  const auto first_index = static_cast<std::uint32_t>(translated_.frames.size());
  translated_.frames.insert(translated_.frames.end(), frames.begin(), frames.end());
  Frame* const emitted = &translated_.frames[first_index];
  std::array<Count, PacketGroup::kMaxSize> counts;
  for (std::uint32_t index = 0; index < frames.size(); ++index) {
    emitted[index].side = get_opposite(frames[index].side);
    counts[index] = {translations[index].counter, translations[index].ip_length, first_index + index + 1};
  }
  counts_.insert(counts_.end(), counts.begin(), counts.begin() + frames.size());
}

bool OutputQueue::prepare_frames(MonotonicNs now_ns) {
  if (waits_for_counts_) hold_until_counted(now_ns);
  if (!discarded_.empty()) port_.release(discarded_);
  discarded_.clear();
  return has_ready_frames();
}

void OutputQueue::hold_until_counted(MonotonicNs now_ns) {
  if (!translated_.frames.empty()) {
    const RequestSequence first_sequence = client_.get_next_count_sequence();
    submit_counts(translated_.frames.size(), now_ns);
    const bool has_lost_counts = client_.has_too_many_counts();
    const RequestSequence sequence = client_.send_counts(now_ns);
    for (std::size_t index = 0; index < translated_.frames.size(); ++index) {
      const Frame frame = translated_.frames[index];
      if (has_lost_counts) {
        drop_translated(frame, packet::DropReason::kLogFull);
      } else {
        counted_frames_.push_back({frame, translated_.find_arrival_ns(index), first_sequence, sequence});
      }
    }
    added_count_wait_count_ += translated_.frames.size();
    translated_.frames.clear();
  }
  for (; !counted_frames_.empty() && client_.are_counts_answered(counted_frames_.front().sequence);
       counted_frames_.pop_front()) {
    answered_.record_arrival(counted_frames_.front().arrival_ns);
    answered_.frames.push_back(counted_frames_.front().frame);
  }
}

void OutputQueue::expire_frames(MonotonicNs min_arrival_ns) {
  for (; !counted_frames_.empty() && counted_frames_.front().arrival_ns < min_arrival_ns;
       counted_frames_.pop_front())
    drop_translated(counted_frames_.front().frame, packet::DropReason::kHoldTimeout);
  expire_old_frames(ready_, min_arrival_ns);
}

void OutputQueue::expire_old_frames(FrameGroup& group, MonotonicNs min_arrival_ns) {
  if (group.frames.empty() || group.oldest_arrival_ns >= min_arrival_ns) return;
  expire_group(
      group, [&](Frame /*frame*/, MonotonicNs arrival_ns) { return arrival_ns < min_arrival_ns; },
      packet::DropReason::kHoldTimeout);
}

void OutputQueue::expire_frames_if(const FramePredicate& is_expired, packet::DropReason reason) {
  expire_group(translated_, is_expired, reason);
  expire_group(answered_, is_expired, reason);
  std::erase_if(counted_frames_, [&](const CountedFrame& counted) {
    if (!is_expired(counted.frame, counted.arrival_ns)) return false;
    drop_translated(counted.frame, reason);
    return true;
  });
}

void OutputQueue::drop_translated(Frame frame, packet::DropReason reason) {
  count_drop(reason);
  observer_.record_drop(frame, /*is_received=*/false, reason, nat::kNoRule);
  discard(frame);
}

void OutputQueue::expire_group(FrameGroup& group, const FramePredicate& is_expired,
                               packet::DropReason reason) {
  const FrameGroup old_group = group;
  group.frames.clear();
  auto count = &group == &translated_ ? counts_.begin() : counts_.end();
  auto kept_end = count;
  for (std::size_t index = 0; index < old_group.frames.size(); ++index) {
    const MonotonicNs arrival_ns = old_group.find_arrival_ns(index);
    const bool is_kept = !is_expired(old_group.frames[index], arrival_ns);
    if (is_kept) {
      group.record_arrival(arrival_ns);
      group.frames.push_back(old_group.frames[index]);
    } else {
      drop_translated(old_group.frames[index], reason);
    }
    for (; count != counts_.end() && count->frame_count == index + 1; ++count) {
      if (is_kept)
        *kept_end++ = {count->counter, count->ip_length, static_cast<std::uint32_t>(group.frames.size())};
    }
  }
  counts_.erase(kept_end, counts_.end());
}

void OutputQueue::transmit_frames(port::FenceToken token, MonotonicNs now_ns) {
  const std::size_t emitted_count = port_.transmit(ready_.frames, token);
  FTNAT_ASSERT(emitted_count <= ready_.frames.size());
  counters_.emitted.add(emitted_count);
  counters_.drops[static_cast<std::size_t>(packet::DropReason::kTransmitFailed)].add(ready_.frames.size() -
                                                                                     emitted_count);
  std::size_t end_index = emitted_count;  // Of the last emitted frame.
  if (emitted_count != ready_.frames.size()) {
    const std::span<const std::size_t> refused_indexes = port_.get_refused_indexes();
    std::erase_if(counts_, [&](const Count& count) {
      return std::ranges::binary_search(refused_indexes, std::size_t{count.frame_count} - 1);
    });
    end_index += refused_indexes.size();
  }
  ready_.frames.clear();
  submit_counts(end_index, now_ns);
}

void OutputQueue::submit_counts(std::size_t frame_count, MonotonicNs now_ns) {
  while (!counts_.empty() && counts_.back().frame_count > frame_count) counts_.pop_back();
  client_.add_counts(std::span<const Count>(counts_), now_ns);
  counts_.clear();
}

}  // namespace ftnat::datapath
