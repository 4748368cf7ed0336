// One worker's translated frames, from their release until they are transmitted and counted.
//
// A frame is counted when it leaves. With output_commit = "all" it is counted first, and leaves when that
// count is answered.
#pragma once

#include <functional>

#include "base/threads.h"
#include "datapath/diagnostics.h"
#include "datapath/packet_group.h"
#include "datapath/request_client.h"
#include "nat/translate/translator.h"
#include "port/port_queue.h"

namespace ftnat::datapath {

struct PacketCounters {
  Counter received;
  Counter emitted;
  std::array<Counter, packet::kDropReasonCount> drops;
};

class OutputQueue final : public nat::FrameSink {
 public:
  OutputQueue(port::PortQueue& port, PacketCounters& counters, WorkerObserver& observer,
              RequestClient& client, bool waits_for_counts);

  [[gnu::always_inline]] void emit(Frame frame) override { translated_.frames.push_back(frame); }
  [[gnu::always_inline]] void count_traffic(std::uint32_t subscriber, Side side,
                                            std::uint16_t ip_length) override {
    counts_.push_back({nat::get_traffic_counter(subscriber, side), ip_length,
                       static_cast<std::uint32_t>(translated_.frames.size())});
  }
  // emit() and count_traffic() for translated frames of one PacketGroup, whose `side` is still that of their
  // arrival.
  void emit_frames(std::span<const Frame> frames, const Translation* translations);
  void drop(Frame frame, packet::DropReason reason) override { drop_by_rule(frame, reason, nat::kNoRule); }
  void drop_by_rule(Frame frame, packet::DropReason reason, std::uint16_t rule) override {
    record_drop(frame, reason, rule);
    discard(frame);
  }
  // drop(), but the caller keeps the buffer.
  void record_drop(Frame frame, packet::DropReason reason, std::uint16_t rule = nat::kNoRule) {
    count_drop(reason);
    observer_.record_drop(frame, /*is_received=*/true, reason, rule);
  }
  void discard(Frame frame) override { discarded_.push_back(frame); }
  void count_drop(packet::DropReason reason) override {
    counters_.drops[static_cast<std::size_t>(reason)].add();
  }
  std::optional<Frame> allocate() override {
    return reserved_buffer_ ? std::exchange(reserved_buffer_, std::nullopt) : allocate_beyond_reserve();
  }
  // Returns whether the next allocate() succeeds, which must follow in this burst.
  bool reserve_buffer() { return (reserved_buffer_ = allocate()).has_value(); }
  std::optional<Frame> allocate_copy(std::uint32_t received_handle) override {
    std::optional<Frame> frame = allocate_beyond_reserve();
    if (frame) port_.inherit_path(*frame, received_handle);
    return frame;
  }
  std::optional<Frame> allocate_error(std::uint32_t received_handle) override;

  // Precedes the emit() of a frame that arrived at arrival_ns.
  void record_arrival(MonotonicNs arrival_ns) override { translated_.record_arrival(arrival_ns); }
  [[nodiscard]] MonotonicNs get_arrival_ns() const override { return translated_.last_run.arrival_ns; }
  // Makes the frames ready that may leave, and frees the dropped ones. Returns whether any is ready.
  bool prepare_frames(MonotonicNs now_ns);
  // Drops the frames that arrived before min_arrival_ns.
  void expire_frames(MonotonicNs min_arrival_ns);
  // The same for those that have not been counted yet.
  void expire_translated_frames(MonotonicNs min_arrival_ns) {
    expire_old_frames(translated_, min_arrival_ns);
  }
  // Drops each frame for which is_expired(frame, arrival_ns) is true.
  using FramePredicate = std::function<bool(Frame, MonotonicNs)>;
  void expire_frames_if(const FramePredicate& is_expired,
                        packet::DropReason reason = packet::DropReason::kHoldTimeout);
  void transmit_frames(port::FenceToken token, MonotonicNs now_ns);

  [[nodiscard]] bool has_translated_frames() const { return !translated_.frames.empty(); }
  [[nodiscard]] bool has_ready_frames() const { return !ready_.frames.empty(); }
  [[nodiscard]] std::span<const Frame> get_ready_frames() const { return ready_.frames; }
  [[nodiscard]] bool has_frames() const {
    return !translated_.frames.empty() || !counted_frames_.empty() || !answered_.frames.empty();
  }
  // The frames that wait for the answer to their count.
  [[nodiscard]] std::size_t get_counted_frame_count() const { return counted_frames_.size(); }
  // Those that have waited so far.
  [[nodiscard]] std::uint64_t get_added_count_wait_count() const { return added_count_wait_count_; }
  // The unanswered counts before this one are of frames that were dropped. Empty if counts follow their
  // frames.
  [[nodiscard]] std::optional<RequestSequence> get_first_awaited_sequence() const {
    if (!waits_for_counts_) return std::nullopt;
    return counted_frames_.empty() ? client_.get_next_count_sequence()
                                   : counted_frames_.front().first_sequence;
  }

 private:
  struct FrameGroup {
    // The frames from begin_index up to the next run's arrived together.
    struct Run {
      std::size_t begin_index = 0;
      MonotonicNs arrival_ns = 0;
    };

    void record_arrival(MonotonicNs arrival_ns) {
      if (frames.empty()) earlier_runs.clear();
      if (last_run.begin_index < frames.size()) earlier_runs.push_back(last_run);
      last_run = {frames.size(), arrival_ns};
      oldest_arrival_ns = frames.empty() ? arrival_ns : std::min(oldest_arrival_ns, arrival_ns);
    }
    [[nodiscard]] MonotonicNs find_arrival_ns(std::size_t index) const {
      if (index >= last_run.begin_index) return last_run.arrival_ns;
      return std::ranges::upper_bound(earlier_runs, index, {}, &Run::begin_index)[-1].arrival_ns;
    }

    std::vector<Frame> frames;
    std::vector<Run> earlier_runs;
    Run last_run;
    MonotonicNs oldest_arrival_ns = 0;  // A lower bound.
  };
  struct Count {
    std::uint32_t counter;
    std::uint32_t ip_length;
    std::uint32_t frame_count;  // The count is valid if this many of the translated frames leave.
  };
  struct CountedFrame {
    Frame frame;
    MonotonicNs arrival_ns;
    // Its count is in one of the messages from first_sequence up to `sequence`.
    RequestSequence first_sequence;
    RequestSequence sequence;
  };

  // Fills error_buffers_ first, so that frames which wait for buffers never take the last ones.
  std::optional<Frame> allocate_beyond_reserve();
  void drop_translated(Frame frame, packet::DropReason reason);
  void expire_old_frames(FrameGroup& group, MonotonicNs min_arrival_ns);
  void expire_group(FrameGroup& group, const FramePredicate& is_expired, packet::DropReason reason);
  void submit_counts(std::size_t frame_count, MonotonicNs now_ns);
  void hold_until_counted(MonotonicNs now_ns);

  port::PortQueue& port_;
  PacketCounters& counters_;
  WorkerObserver& observer_;
  RequestClient& client_;
  const bool waits_for_counts_;
  FrameGroup translated_;
  std::vector<Count> counts_;  // Of translated_.
  std::deque<CountedFrame> counted_frames_;
  std::uint64_t added_count_wait_count_ = 0;
  FrameGroup answered_;
  FrameGroup& ready_ = waits_for_counts_ ? answered_ : translated_;
  std::vector<Frame> discarded_;
  std::optional<Frame> reserved_buffer_;
  const std::size_t error_buffer_count_ = port_.get_error_buffer_count();
  std::vector<Frame> error_buffers_;
};

}  // namespace ftnat::datapath
