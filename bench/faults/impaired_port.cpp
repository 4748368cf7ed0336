#include "bench/faults/impaired_port.h"

#include <thread>
#include <utility>
#include <vector>

namespace ftnat::bench {
namespace {

class ImpairedQueue : public PortQueue {
 public:
  ImpairedQueue(PortQueue& queue, std::size_t worker_index, FaultControl& control)
      : queue_(queue), worker_bit_(std::uint64_t{1} << worker_index), control_(control) {}

  std::size_t receive(std::span<Frame> frames) override {
    while ((control_.stalled_worker_mask & worker_bit_) != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    const std::size_t count = queue_.receive(frames);
    std::this_thread::sleep_for(std::chrono::nanoseconds(control_.frame_delay_ns * count));
    return count;
  }
  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    if (!frames.empty()) control_.stop_if_armed(StopPoint::kBeforeTransmit);
    return queue_.transmit(frames, epoch);
  }
  void release(std::span<const Frame> frames) override { queue_.release(frames); }
  std::optional<Frame> allocate() override { return queue_.allocate(); }
  void wait_for_frames(std::uint32_t timeout_us) override { queue_.wait_for_frames(timeout_us); }
  [[nodiscard]] bool is_congested() const override { return queue_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return queue_.get_buffer_count(); }

 private:
  PortQueue& queue_;
  std::uint64_t worker_bit_;
  FaultControl& control_;
};

class ImpairedPort : public TrafficPort {
 public:
  ImpairedPort(std::unique_ptr<TrafficPort> port, std::size_t worker_count, FaultControl& control)
      : port_(std::move(port)), control_(control) {
    for (std::size_t index = 0; index < worker_count; ++index) {
      queues_.emplace_back(port_->get_queue(index), index, control);
    }
  }

  PortQueue& get_queue(std::size_t worker_index) override { return queues_[worker_index]; }
  bool raise_fence(Epoch epoch) override {
    if (!port_->raise_fence(epoch)) return false;
    if (std::exchange(raised_epoch_, epoch) != epoch) control_.stop_if_armed(StopPoint::kAfterFence);
    return true;
  }
  bool attract_traffic(Epoch epoch) override { return port_->attract_traffic(epoch); }
  void withdraw() override { port_->withdraw(); }
  void maintain(Epoch promised_epoch) override { port_->maintain(promised_epoch); }
  Epoch get_fence_epoch() override { return port_->get_fence_epoch(); }
  MonotonicNs get_diversion_time() override { return port_->get_diversion_time(); }

 private:
  std::unique_ptr<TrafficPort> port_;
  FaultControl& control_;
  std::vector<ImpairedQueue> queues_;
  Epoch raised_epoch_ = 0;
};

}  // namespace

std::unique_ptr<TrafficPort> impair_port(std::unique_ptr<TrafficPort> port, std::size_t worker_count,
                                         FaultControl& control) {
  return std::make_unique<ImpairedPort>(std::move(port), worker_count, control);
}

}  // namespace ftnat::bench
