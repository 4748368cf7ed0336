// Decorators of a traffic port that forward every call. A fault overrides the calls that it changes.
#pragma once

#include <deque>
#include <memory>

#include "port/traffic_port.h"

namespace ftnat::bench {

class ForwardingQueue : public port::PortQueue {
 public:
  explicit ForwardingQueue(port::PortQueue& queue) : queue_(queue) {}

  std::size_t receive(std::span<Frame> frames) override { return queue_.receive(frames); }
  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    return queue_.transmit(frames, epoch);
  }
  void release(std::span<const Frame> frames) override { queue_.release(frames); }
  std::optional<Frame> allocate() override { return queue_.allocate(); }
  void wait_for_frames(std::uint32_t timeout_us) override { queue_.wait_for_frames(timeout_us); }
  [[nodiscard]] bool is_congested() const override { return queue_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return queue_.get_buffer_count(); }

 private:
  port::PortQueue& queue_;
};

// Decorates the queue of each worker as Queue(queue, worker_index, arguments...).
template <class Queue>
class ForwardingPort : public port::TrafficPort {
 public:
  template <class... Arguments>
  ForwardingPort(std::unique_ptr<port::TrafficPort> port, std::size_t worker_count, Arguments&... arguments)
      : port_(std::move(port)) {
    for (std::size_t index = 0; index < worker_count; ++index)
      queues_.emplace_back(port_->get_queue(index), index, arguments...);
  }

  port::PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }
  bool raise_fence(Epoch epoch) override { return port_->raise_fence(epoch); }
  bool attract_traffic(Epoch epoch) override { return port_->attract_traffic(epoch); }
  void withdraw() override { port_->withdraw(); }
  void maintain(Epoch promised_epoch) override { port_->maintain(promised_epoch); }
  Epoch get_fence_epoch() override { return port_->get_fence_epoch(); }
  bool has_carrier() override { return port_->has_carrier(); }
  MonotonicNs get_diversion_time() override { return port_->get_diversion_time(); }

 private:
  std::unique_ptr<port::TrafficPort> port_;
  std::deque<Queue> queues_;
};

}  // namespace ftnat::bench
