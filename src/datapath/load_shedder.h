// Decides whose packets one worker drops, as `overload`: first those of the heavy sources
// (datapath/load_sources.h), then everyone's new connections. A full queue drops any packet.
//
//   Sign                                    Heavy sources lose         New connections are refused
//   The receive backlog keeps growing       all packets                unless heavy sources explain the load
//   The primary reports its own overload    the packets that it needs  by the primary
//   The hold queue is 5/8 full              the same                   from 3/4
//
// Until there is a sign, it reads no packet.
#pragma once

#include <random>

#include "base/overload_detector.h"
#include "datapath/burst_processor.h"
#include "datapath/emit_permission.h"
#include "datapath/load_sources.h"

namespace ftnat::datapath {

class LoadShedder {
 public:
  struct Admission {
    std::span<const Frame> frames;
    std::size_t max_opening_count = kMaxBurstSize;
  };

  LoadShedder(const port::PortQueue& port, const nat::NatState& state, const HoldQueue& held_frames,
              OutputQueue& output, const EmitPermission& permission, const RandomSource& random);

  // Drops some of at most kMaxBurstSize frames that were just received, and moves the rest to the front.
  Admission admit_burst(std::span<Frame> frames, MonotonicNs now_ns, bool is_primary_overloaded);

 private:
  [[nodiscard]] bool is_held_above(std::size_t eighth_count, std::size_t added_count = 0) const;
  void decay_samples(GroupTimeMs now);
  void sample_burst(std::span<const Frame> frames, GroupTimeMs now_ms, bool samples_held);
  [[nodiscard]] bool is_congestion_from_heavy_sources(MonotonicNs now_ns) const;
  // Returns the number of frames that remain.
  std::size_t drop_heavy_frames(std::span<Frame> frames, const LoadSources& sources);
  // `is_heavy` has the packets of keys_ that are of a heavy source unless they have a connection.
  void unmark_connections(std::span<bool> is_heavy) const;

  const port::PortQueue& port_;
  const nat::NatState& state_;
  const HoldQueue& held_frames_;
  OutputQueue& output_;
  const EmitPermission& permission_;

  LoadSources work_sources_;  // Of the worker's time.
  LoadSources held_sources_;  // Of the frames that wait for output commit.
  GroupTimeMs decay_time_ms_ = 0;
  OverloadDetector detector_;
  MonotonicNs shedding_start_ns_ = 0;  // Since when every burst has been shed from.
  std::minstd_rand random_;
  std::size_t next_sample_index_ = 0;
  std::array<packet::FlowKey, kMaxBurstSize> keys_{};
  std::array<packet::TcpSegment, kMaxBurstSize> segments_{};
  std::array<LoadSample, kMaxBurstSize> samples_{};
};

}  // namespace ftnat::datapath
