// What one thread can prove, from the frames that it polls, about when they arrived at a node and left it.
//
// A worker receives the frames of a link in order, so a frame had arrived by the time at which a later frame
// of the same node and queue was seen emitted.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "port/ring/ring_file.h"

namespace ftnat::bench {

class EmissionHistory {
 public:
  // Called before each poll of the link.
  void record_poll(MonotonicNs now_ns) {
    if (++poll_count_ % kMaxPollDelayCount != 0) return;
    min_emission_ns_ = std::exchange(next_min_emission_ns_, now_ns);
    if (now_ns - checkpoints_.back().time_ns >= kCheckpointIntervalNs)
      checkpoints_.push_back({now_ns, max_sequences_});
    const MonotonicNs limit_ns = min_emission_ns_ - ForwardingLimits().get_max_emit_delay_ns();
    while (checkpoints_.size() > 1 && checkpoints_[1].time_ns < limit_ns) checkpoints_.pop_front();
  }

  // Returns false if the frame left later after its arrival than ForwardingLimits allows.
  bool record_emission(NodeIndex node, std::size_t queue_index, std::uint64_t sequence) {
    std::uint64_t& max_sequence = max_sequences_[node][queue_index];
    max_sequence = std::max(max_sequence, sequence);
    return sequence >= checkpoints_.front().max_sequences[node][queue_index];
  }

  // Whether any node has emitted a later frame of the queue.
  [[nodiscard]] bool is_overtaken(std::size_t queue_index, std::uint64_t sequence) const {
    return std::ranges::any_of(max_sequences_,
                               [&](const auto& sequences) { return sequences[queue_index] > sequence; });
  }
  // The frames of the current poll were emitted after this time, even if the thread was descheduled.
  [[nodiscard]] MonotonicNs get_min_emission_ns() const { return min_emission_ns_; }

 private:
  static constexpr std::uint64_t kMaxPollDelayCount = 64;  // A link returns a frame within this many polls.
  static constexpr MonotonicNs kCheckpointIntervalNs = 20 * kMillisecondNs;

  using Sequences = std::array<std::array<std::uint64_t, port::kMaxRingQueueCount>, kGroupSize>;
  struct Checkpoint {
    MonotonicNs time_ns;
    Sequences max_sequences;
  };

  Sequences max_sequences_{};
  // The first is older than the limit of the emit delay.
  std::deque<Checkpoint> checkpoints_ = {Checkpoint{0, {}}};
  std::uint64_t poll_count_ = 0;
  MonotonicNs min_emission_ns_ = 0;
  MonotonicNs next_min_emission_ns_ = 0;
};

}  // namespace ftnat::bench
