// Decides whose packets one worker drops, as `overload`: first those of the heavy sources
// (datapath/load_sources.h), then everyone's new connections. A full queue drops any packet.
//
//   Sign                                Heavy sources lose          New connections are
//   The queueing delay is over 1 ms     nothing                     deferred (opening_queue.h)
//   It keeps growing                    all packets                 deferred
//   And deferral does not suffice       all packets                 refused in excess, unless those cause it
//   The primary reports an overload     the packets that it needs   refused by the primary
//   The barrier waits are 7/8 full      inbound ones that would be refused
//   The hold queue is 5/8 full          also those of no connection refused from 3/4, unless those fill it
//   It stays so, or its overflow fills  all that it would hold
//
// The BurstProcessor says which packets it would hold. With output_commit = "all", the frames that wait for
// their counts take room too. Heavy sources lose those once that lasts, and the port has been a quarter full.
// While answers are overdue, the hold queue refuses new connections only once its overflow is 7/8 full.
// Until there is a sign, it reads no packet.
#pragma once

#include <random>

#include "base/overload_detector.h"
#include "datapath/burst_processor.h"
#include "datapath/load_sources.h"
#include "datapath/opening_limiter.h"
#include "datapath/refusal_latch.h"

namespace ftnat::datapath {

class LoadShedder {
 public:
  struct Admission {
    std::span<const Frame> frames;
    std::size_t max_opening_count = kMaxBurstSize;
    bool defers_openings = false;  // See OpeningQueue.
  };

  LoadShedder(const port::PortQueue& port, const nat::NatState& state, const HoldQueue& held_frames,
              const OpeningQueue& openings, OutputQueue& output, const BurstProcessor& processor,
              const RandomSource& random);

  // Drops some of at most kMaxBurstSize frames that were just received, and moves the rest to the front.
  Admission admit_burst(std::span<Frame> frames, MonotonicNs now_ns, bool is_primary_overloaded,
                        bool has_overdue_answers);
  // Follows each admit_burst(): how many of max_opening_count the burst has used.
  void record_openings(std::size_t count, bool are_deferred) {
    limiter_.record_openings(count);
    if (!are_deferred) limiter_.record_requests(count);
  }
  // Whether the worker is overloaded beyond what it can defer, and heavy sources do not explain it.
  [[nodiscard]] bool limits_openings(MonotonicNs now_ns) const {
    return latch_.is_set() && detector_.is_overloaded(now_ns) && !is_congestion_from_heavy_sources(now_ns);
  }
  // For a step that has received no frame, so that it is not taken for a stall.
  void record_empty_queue(MonotonicNs now_ns) { update_detector(now_ns, 0); }

 private:
  // Which packets the heavy sources lose. Each includes the previous ones.
  enum class DropScope : std::uint8_t { kUnsolicited, kUnconnected, kHeld, kHeldOrCounted, kAll };

  // The backlog is the port's frames and the deferred openings. Returns whether to shed load.
  bool update_detector(MonotonicNs now_ns, std::size_t received_count);
  Admission shed_frames(std::span<Frame> frames, MonotonicNs now_ns, bool is_primary_overloaded,
                        bool has_overdue_answers);
  [[nodiscard]] bool is_held_above(std::size_t eighth_count) const;
  // The same, with the frames that wait for their counts.
  [[nodiscard]] bool is_waiting_above(std::size_t eighth_count) const;
  [[nodiscard]] bool has_many_count_waits() const {
    return output_.get_counted_frame_count() > held_frames_.get_capacity() / 8;
  }
  // Whether more frames have been held since the hold queue filled than a burst or a pause can leave in the
  // port.
  bool detect_lasting_congestion(MonotonicNs now_ns);
  void decay_samples(GroupTimeMs now);
  void sample_burst(std::span<const Frame> frames, bool samples_held);
  [[nodiscard]] bool is_congestion_from_heavy_sources(MonotonicNs now_ns) const;
  // These three return the number of frames that remain.
  std::size_t drop_heavy_frames(std::span<Frame> frames, const LoadSources& sources, DropScope scope);
  std::size_t drop_excess_syns(std::span<Frame> frames, std::size_t max_count);
  std::size_t drop_marked_frames(std::span<Frame> frames, std::span<const bool> is_dropped);
  // Prefetches the connections of the marked keys_, and replaces each mark with is_confirmed(index).
  template <class Predicate>
  void confirm_marks(std::span<bool> is_heavy, Predicate is_confirmed) const;
  // Sets is_heavy[i] if frames[i] would be dropped as one of load_class. `classes` is from
  // classify_unconnected().
  void mark_heavy_frames(std::span<const Frame> frames, std::span<const LoadClass> classes,
                         const LoadSources& sources, LoadClass load_class, DropScope scope,
                         std::span<bool> is_heavy) const;

  const port::PortQueue& port_;
  const nat::NatState& state_;
  const HoldQueue& held_frames_;
  const OpeningQueue& openings_;
  OutputQueue& output_;
  const BurstProcessor& processor_;

  LoadSources work_sources_;  // Of the worker's time.
  LoadSources held_sources_;  // Of the frames that wait for output commit.
  GroupTimeMs decay_time_ms_ = 0;
  const double frame_share_;                 // Of the port's buffers.
  std::uint64_t removed_opening_count_ = 0;  // As of the last update_detector().
  OverloadDetector detector_;
  RefusalLatch latch_;
  OpeningLimiter limiter_;
  MonotonicNs shedding_start_ns_ = 0;  // Since when every burst has been shed from.
  MonotonicNs congestion_end_ns_ = 0;
  std::uint64_t congestion_start_count_ = 0;  // Of the frames that have waited so far.
  double max_backlog_ = 0;                    // Of the port, since the hold queue began to fill.
  bool is_congestion_lasting_ = false;
  std::minstd_rand random_;
  std::size_t next_sample_index_ = 0;
  std::array<packet::Packet, kMaxBurstSize> packets_{};
  std::array<packet::FlowKey, kMaxBurstSize> keys_{};  // Of their connections.
  std::array<LoadSample, kMaxBurstSize> samples_{};
  std::array<Frame, kMaxBurstSize> dropped_frames_{};
};

}  // namespace ftnat::datapath
