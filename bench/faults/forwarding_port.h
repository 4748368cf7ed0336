// Decorators of a port's queues that forward every call. A fault overrides the calls that it changes.
#pragma once

#include <deque>
#include <memory>

#include "port/port_queue.h"

namespace ftnat::bench {

class ForwardingQueue : public port::PortQueue {
 public:
  explicit ForwardingQueue(port::PortQueue& queue) : queue_(queue) {}

  std::size_t receive(std::span<Frame> frames) override { return queue_.receive(frames); }
  port::FenceToken take_fence_token(MonotonicNs now_ns) override { return queue_.take_fence_token(now_ns); }
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken token) override {
    return queue_.transmit(frames, token);
  }
  void release(std::span<const Frame> frames) override { queue_.release(frames); }
  std::optional<Frame> allocate() override { return queue_.allocate(); }
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override {
    queue_.inherit_path(buffer, received_handle);
  }
  void wait_for_frames(std::uint32_t timeout_us) override { queue_.wait_for_frames(timeout_us); }
  void wake() override { queue_.wake(); }
  [[nodiscard]] double measure_backlog() const override { return queue_.measure_backlog(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return queue_.get_buffer_count(); }
  [[nodiscard]] std::size_t get_error_buffer_count() const override {
    return queue_.get_error_buffer_count();
  }

 private:
  port::PortQueue& queue_;
};

// Decorates the queue of each worker as Queue(queue, worker_index, arguments...).
template <class Queue>
class DecoratedQueueSet final : public port::QueueSet {
 public:
  template <class... Arguments>
  DecoratedQueueSet(std::shared_ptr<port::QueueSet> inner, std::size_t worker_count, Arguments&... arguments)
      : inner_(std::move(inner)) {
    for (std::size_t index = 0; index < worker_count; ++index)
      queues_.emplace_back(inner_->get_queue(index), index, arguments...);
  }

  port::PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }

 private:
  std::shared_ptr<port::QueueSet> inner_;
  std::deque<Queue> queues_;
};

}  // namespace ftnat::bench
