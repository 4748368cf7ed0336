// Decides whose packets one worker drops, as `overload`, while one of its queues fills up: first those of the
// heavy sources (datapath/load_sources.h), then everyone's new connections. A full queue drops any packet.
//
//   Queue     Heavy sources are dropped   New connections are refused
//   receive   from 3/4                    from 3/4, unless the heavy sources explain the load
//   hold      from 5/8                    from 3/4
//   stream    from 3/8                    from 1/2, by the Executor
//
// Until a queue fills, it reads no packet.
#pragma once

#include <random>

#include "datapath/burst_processor.h"
#include "datapath/emit_permission.h"
#include "datapath/load_sources.h"

namespace ftnat::datapath {

class LoadShedder {
 public:
  struct Admission {
    std::span<const Frame> frames;
    bool may_create = true;
  };

  LoadShedder(const port::PortQueue& port, nat::Executor& executor, const HoldQueue& held_frames,
              OutputQueue& output, const EmitPermission& permission, const RandomSource& random);

  // Drops some of at most kMaxBurstSize frames that were just received, and moves the rest to the front.
  Admission admit_burst(std::span<Frame> frames, GroupTimeMs now);

 private:
  [[nodiscard]] bool is_held_above(std::size_t eighth_count) const;
  [[nodiscard]] bool is_stream_above(std::size_t eighth_count) const;
  void decay_samples(GroupTimeMs now);
  void sample_burst(std::span<const Frame> frames, GroupTimeMs now, bool samples_held);
  [[nodiscard]] bool is_congestion_explained() const;
  // Returns the number of frames that remain.
  std::size_t drop_heavy_frames(std::span<Frame> frames, const LoadSources& sources, bool drops_established);
  // `is_heavy` has the packets of keys_ that are of a heavy source unless they have a connection.
  void unmark_connections(std::span<bool> is_heavy) const;

  const port::PortQueue& port_;
  log::Stream& stream_;
  const nat::NatState& state_;
  const HoldQueue& held_frames_;
  OutputQueue& output_;
  const EmitPermission& permission_;

  LoadSources work_sources_;  // Of the worker's time and of the stream's bytes.
  LoadSources held_sources_;  // Of the frames that wait for output commit.
  GroupTimeMs decay_time_ms_ = 0;
  // The frames received while the port was congested: recently, and without a break.
  GroupTimeMs congestion_time_ms_ = 0;
  std::size_t recent_frame_count_ = 0;
  std::size_t unbroken_frame_count_ = 0;
  std::minstd_rand random_;
  std::size_t next_sample_index_ = 0;
  std::array<packet::FlowKey, kMaxBurstSize> keys_{};
  std::array<packet::TcpSegment, kMaxBurstSize> segments_{};
  std::array<LoadSample, kMaxBurstSize> samples_{};
};

}  // namespace ftnat::datapath
