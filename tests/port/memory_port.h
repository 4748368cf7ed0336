// A network port in memory, with no fence of its own, so that a test sees everything that a gateway emits.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "port/traffic_port.h"

namespace ftnat {

struct TestFrame {
  std::vector<std::uint8_t> bytes;
  Side side = Side::kInside;
  bool operator==(const TestFrame&) const = default;
};

class MemoryQueue final : public port::PortQueue {
 public:
  static constexpr std::uint16_t kFrameCapacity = 2048;

  void add_input(TestFrame frame) {
    const std::lock_guard lock(mutex_);
    input_.push_back(std::move(frame));
  }
  std::vector<TestFrame> get_output() {
    const std::lock_guard lock(mutex_);
    return output_;
  }
  std::vector<TestFrame> take_output() {
    const std::lock_guard lock(mutex_);
    return std::exchange(output_, {});
  }
  [[nodiscard]] std::size_t get_owned_count() const { return buffers_.size(); }

  std::size_t receive(std::span<Frame> frames) override {
    if (before_receive) before_receive();
    const std::lock_guard lock(mutex_);
    std::size_t count = 0;
    for (; count < std::min(frames.size(), max_burst_size) && !input_.empty(); input_.pop_front()) {
      frames[count++] = create_frame(input_.front().bytes, input_.front().side);
    }
    has_short_burst_ = count == max_burst_size && !input_.empty();
    return count;
  }
  port::FenceToken take_fence_token(MonotonicNs) override { return {}; }
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken) override {
    const std::lock_guard lock(mutex_);
    refused_indexes_.clear();
    for (const Frame& frame : frames) {
      if (frame.side == full_side) {
        refused_indexes_.push_back(&frame - frames.data());
      } else {
        output_.push_back({{frame.data, frame.data + frame.length}, frame.side});
      }
    }
    release(frames);
    allocation_count_ = 0;
    return frames.size() - refused_indexes_.size();
  }
  [[nodiscard]] std::span<const std::size_t> get_refused_indexes() const override { return refused_indexes_; }
  void release(std::span<const Frame> frames) override {
    for (const Frame& frame : frames) buffers_.erase(frame.handle);
  }
  std::optional<Frame> allocate() override {
    if (allocation_count_++ >= max_allocation_count) return std::nullopt;
    return create_frame(std::vector<std::uint8_t>(kFrameCapacity, 0xEE), Side::kInside);
  }
  void wait_for_frames(std::uint32_t) override {}
  void wake() override {}
  [[nodiscard]] double measure_backlog() const override { return has_short_burst_ ? 0.001 : 0; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 65536; }

  std::function<void()> before_receive;
  std::optional<Side> full_side;                // transmit() refuses its frames.
  std::size_t max_burst_size = SIZE_MAX;        // As on a port that filters what it has read.
  std::size_t max_allocation_count = SIZE_MAX;  // Between two calls of transmit().

 private:
  Frame create_frame(std::vector<std::uint8_t> bytes, Side side) {
    std::vector<std::uint8_t>& buffer = buffers_[++last_handle_] = std::move(bytes);
    const auto length = static_cast<std::uint16_t>(buffer.size());
    buffer.insert(buffer.begin(), kFrameHeadroomBytes, 0xEE);
    return {buffer.data() + kFrameHeadroomBytes, last_handle_, length, side};
  }

  std::mutex mutex_;
  std::deque<TestFrame> input_;
  std::vector<TestFrame> output_;
  std::map<std::uint32_t, std::vector<std::uint8_t>> buffers_;
  std::uint32_t last_handle_ = 0;
  std::size_t allocation_count_ = 0;
  std::vector<std::size_t> refused_indexes_;
  bool has_short_burst_ = false;
};

struct MemoryPort final : port::QueueSet, port::Steering {
  MemoryQueue& get_queue(std::size_t worker_index) override { return queues.at(worker_index); }
  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs) override {
    health = std::ranges::max(heartbeat.nodes, {}, &ForwarderState::health).health;
    is_only_gateway = heartbeat.is_only_gateway;
  }
  std::string_view get_path_fault(MonotonicNs) override { return has_carrier ? "" : "no carrier"; }
  Epoch get_fence_epoch() override { return 0; }

  std::array<MemoryQueue, 2> queues;
  std::atomic<bool> has_carrier{true};
  std::atomic<Health> health{Health::kWithdrawn};  // The best in the last heartbeat.
  std::atomic<bool> is_only_gateway{false};
};

}  // namespace ftnat
