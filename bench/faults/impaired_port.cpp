#include "bench/faults/impaired_port.h"

#include <thread>
#include <utility>

#include "bench/faults/forwarding_port.h"

namespace ftnat::bench {
namespace {

class ImpairedQueue final : public ForwardingQueue {
 public:
  ImpairedQueue(port::PortQueue& queue, std::size_t worker_index, FaultControl& control)
      : ForwardingQueue(queue), worker_bit_(std::uint64_t{1} << worker_index), control_(control) {}

  std::size_t receive(std::span<Frame> frames) override {
    while ((control_.stalled_worker_mask & worker_bit_) != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    const std::size_t count = ForwardingQueue::receive(frames);
    std::this_thread::sleep_for(std::chrono::nanoseconds(control_.frame_delay_ns * count));
    return count;
  }
  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    if (!frames.empty()) control_.stop_if_armed(StopPoint::kBeforeTransmit);
    return ForwardingQueue::transmit(frames, epoch);
  }

 private:
  std::uint64_t worker_bit_;
  FaultControl& control_;
};

class ImpairedPort final : public ForwardingPort<ImpairedQueue> {
 public:
  ImpairedPort(std::unique_ptr<port::TrafficPort> port, std::size_t worker_count, FaultControl& control)
      : ForwardingPort(std::move(port), worker_count, control), control_(control) {}

  bool raise_fence(Epoch epoch) override {
    if (!ForwardingPort::raise_fence(epoch)) return false;
    if (std::exchange(raised_epoch_, epoch) != epoch) control_.stop_if_armed(StopPoint::kAfterFence);
    return true;
  }

 private:
  FaultControl& control_;
  Epoch raised_epoch_ = 0;
};

}  // namespace

std::unique_ptr<port::TrafficPort> impair_port(std::unique_ptr<port::TrafficPort> port,
                                               std::size_t worker_count, FaultControl& control) {
  return std::make_unique<ImpairedPort>(std::move(port), worker_count, control);
}

}  // namespace ftnat::bench
