#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace ftnat {

// Queues log messages for a thread that writes them to a descriptor, so that no caller waits for a full pipe
// or a blocked disk. A message that does not fit the queue, or whose write fails, is dropped and counted; the
// count is written as soon as the descriptor accepts it.
//
// spdlog's async_logger is not used: it cannot wait for its queue with a timeout, and its destructor blocks.
class NonBlockingSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  static constexpr std::size_t kMaxQueuedMessageCount = 1024;
  static constexpr std::chrono::seconds kFlushTimeout{1};

  // If the thread is blocked in a write, it outlives the sink.
  explicit NonBlockingSink(int descriptor);
  ~NonBlockingSink() override;

  // Like log(), but returns false if the message does not fit the queue.
  bool queue_message(const spdlog::details::log_msg& message);
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& message) override { queue_message(message); }
  // Waits until the queue is written, for at most kFlushTimeout.
  void flush_() override;

  std::shared_ptr<Queue> queue_;
};

}  // namespace ftnat
