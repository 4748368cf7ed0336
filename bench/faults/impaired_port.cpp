#include "bench/faults/impaired_port.h"

#include <unistd.h>

#include <thread>
#include <utility>

#include "base/clock.h"
#include "bench/faults/forwarding_port.h"

namespace ftnat::bench {
namespace {

class ImpairedQueue final : public ForwardingQueue {
 public:
  ImpairedQueue(port::PortQueue& queue, std::size_t worker_index, FaultControl& control)
      : ForwardingQueue(queue), worker_index_(worker_index), control_(control) {}

  std::size_t receive(std::span<Frame> frames) override {
    finish_burst();
    while ((control_.stalled_worker_mask >> worker_index_ & 1) != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    const std::size_t count = ForwardingQueue::receive(frames);
    if (count != 0 && ++burst_count_ % kTimedBurstInterval == 0) burst_start_ns_ = get_monotonic_ns();
    std::this_thread::sleep_for(std::chrono::nanoseconds(control_.frame_delay_ns.load().get_value() * count));
    return count;
  }
  port::FenceToken take_fence_token(MonotonicNs now_ns) override {
    token_ns_ = now_ns;
    return ForwardingQueue::take_fence_token(now_ns);
  }
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken token) override {
    if (!frames.empty()) control_.stop_if_armed(StopPoint::kBeforeTransmit);
    if (const MonotonicNs start_ns = control_.silence_start_ns; start_ns != 0 && token_ns_ > start_ns)
      control_.observations.unleased_frame_count += frames.size();
    return ForwardingQueue::transmit(frames, token);
  }
  void wait_for_frames(std::uint32_t timeout_us) override {
    finish_burst();
    ForwardingQueue::wait_for_frames(timeout_us);
  }

 private:
  static constexpr std::uint64_t kTimedBurstInterval = 17;  // Prime, unlike a worker's own periods.

  // A burst lasts until the worker asks for more frames.
  void finish_burst() {
    if (burst_start_ns_ == 0) return;
    control_.observations.record_burst(worker_index_,
                                       get_monotonic_ns() - std::exchange(burst_start_ns_, {}));
  }

  std::size_t worker_index_;
  FaultControl& control_;
  // Apart from the other workers' queues.
  alignas(2 * kCacheLineBytes) std::uint64_t burst_count_ = 0;
  MonotonicNs burst_start_ns_ = 0;  // 0 if the current burst is not timed.
  MonotonicNs token_ns_ = 0;
};

class ObservedSteering final : public port::Steering {
 public:
  ObservedSteering(std::shared_ptr<port::Steering> steering, NodeIndex self, FaultControl& control)
      : steering_(std::move(steering)), self_(self), control_(control) {}

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override {
    if (!std::exchange(has_sent_, true)) control_.observations.link_thread_id = ::gettid();
    steering_->send_heartbeat(heartbeat, now_ns);
    const Epoch epoch = heartbeat.nodes[self_].primary_epoch;
    if (control_.observations.record_primary_epoch(epoch) && epoch != 0)
      control_.stop_if_armed(StopPoint::kAfterElection);
  }
  std::string_view get_path_fault(MonotonicNs now_ns) override { return steering_->get_path_fault(now_ns); }
  PathQuality get_path_quality() override { return steering_->get_path_quality(); }
  Epoch get_fence_epoch() override { return steering_->get_fence_epoch(); }
  Epoch get_durable_fence_epoch() override { return steering_->get_durable_fence_epoch(); }

 private:
  std::shared_ptr<port::Steering> steering_;
  NodeIndex self_;
  FaultControl& control_;
  bool has_sent_ = false;
};

}  // namespace

port::TrafficPort impair_port(port::TrafficPort port, NodeIndex self, std::size_t worker_count,
                              FaultControl& control) {
  port.queues = std::make_shared<DecoratedQueueSet<ImpairedQueue>>(port.queues, worker_count, control);
  port.steering = std::make_shared<ObservedSteering>(port.steering, self, control);
  return port;
}

}  // namespace ftnat::bench
