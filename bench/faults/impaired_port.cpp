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
    std::this_thread::sleep_for(std::chrono::nanoseconds(control_.frame_delay_ns.load().get_value() * count));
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

class ImpairedFence final : public port::Fence {
 public:
  ImpairedFence(std::shared_ptr<port::Fence> fence, FaultControl& control)
      : fence_(std::move(fence)), control_(control) {}

  bool raise_fence(Epoch epoch) override {
    if (!fence_->raise_fence(epoch)) return false;
    if (std::exchange(raised_epoch_, epoch) != epoch) control_.stop_if_armed(StopPoint::kAfterFence);
    return true;
  }
  Epoch get_fence_epoch() override { return fence_->get_fence_epoch(); }

 private:
  std::shared_ptr<port::Fence> fence_;
  FaultControl& control_;
  Epoch raised_epoch_ = 0;
};

}  // namespace

port::TrafficPort impair_port(port::TrafficPort port, std::size_t worker_count, FaultControl& control) {
  port.queues = std::make_shared<DecoratedQueueSet<ImpairedQueue>>(port.queues, worker_count, control);
  port.fence = std::make_shared<ImpairedFence>(port.fence, control);
  return port;
}

}  // namespace ftnat::bench
