// The traffic port of a benchmark: it returns the frames that it was given, and discards the output.
#pragma once

#include <algorithm>
#include <utility>

#include "datapath/burst_processor.h"
#include "port/port_queue.h"

namespace ftnat::datapath {

class DiscardingQueue final : public port::PortQueue, public port::QueueSet {
 public:
  port::PortQueue& get_queue(std::size_t /*worker_index*/) override { return *this; }
  std::size_t receive(std::span<Frame> frames) override {
    std::ranges::copy(input, frames.begin());
    return std::exchange(input, {}).size();
  }
  port::FenceToken take_fence_token(MonotonicNs /*now_ns*/) override { return {}; }
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken /*token*/) override {
    return frames.size();
  }
  void wake() override {}
  void release(std::span<const Frame> /*frames*/) override {}
  std::optional<Frame> allocate() override { return std::nullopt; }
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  [[nodiscard]] double measure_backlog() const override { return has_backlog ? 1 : 0; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 4 * kMaxBurstSize; }

  std::span<const Frame> input;
  bool has_backlog = false;
};

}  // namespace ftnat::datapath
