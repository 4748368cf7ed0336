#include "base/logging/non_blocking_sink.h"

#include <poll.h>
#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <deque>

#include "base/futex_condition.h"
#include "base/threads.h"
#include "base/watched_mutex.h"

namespace ftnat {
namespace {

bool write_message(int descriptor, spdlog::formatter& formatter, const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter.format(message, line);
  for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
    const ssize_t length = TEMP_FAILURE_RETRY(write(descriptor, rest.data(), rest.size()));
    if (length >= 0) {
      rest.remove_prefix(length);
    } else if (pollfd entry{descriptor, POLLOUT}; errno != EAGAIN || poll(&entry, 1, -1) < 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

struct NonBlockingSink::Queue {
  // Never held during a write.
  WatchedMutex mutex;
  FutexCondition changed;
  std::deque<spdlog::details::log_msg_buffer> messages;  // The front stays until it is written.
  std::uint64_t dropped_count = 0;
  bool is_closed = false;

  void write_messages(int descriptor) {
    spdlog::pattern_formatter formatter;
    std::uint64_t reported_count = 0;
    std::unique_lock lock(mutex);
    while (changed.wait(lock, [this] { return is_closed || !messages.empty(); }), !messages.empty()) {
      const spdlog::details::log_msg& message = messages.front();
      const bool is_last = messages.size() == 1;
      const std::uint64_t unreported_count = dropped_count - reported_count;
      lock.unlock();
      const bool is_written = write_message(descriptor, formatter, message);
      if (is_written && is_last && unreported_count != 0) {
        const std::string text =
            fmt::format("{} log messages were dropped: the output was blocked or failed", unreported_count);
        if (write_message(descriptor, formatter, {message.logger_name, spdlog::level::warn, text}))
          reported_count += unreported_count;
      }
      lock.lock();
      dropped_count += is_written ? 0 : 1;
      messages.pop_front();
      changed.notify_all();
    }
  }
};

NonBlockingSink::NonBlockingSink(int descriptor) : queue_(std::make_shared<Queue>()) {
  std::thread([queue = queue_, descriptor] {
    configure_thread("log", {});
    queue->write_messages(descriptor);
  }).detach();
}

NonBlockingSink::~NonBlockingSink() {
  NonBlockingSink::flush_();
  const std::lock_guard guard(queue_->mutex);
  queue_->is_closed = true;
  queue_->changed.notify_all();
}

std::uint64_t NonBlockingSink::get_dropped_count() const {
  const std::lock_guard guard(queue_->mutex);
  return queue_->dropped_count;
}

bool NonBlockingSink::queue_message(const spdlog::details::log_msg& message) {
  const std::lock_guard guard(queue_->mutex);
  if (queue_->messages.size() >= kMaxQueuedMessageCount) {
    ++queue_->dropped_count;
    return false;
  }
  queue_->messages.emplace_back(message);
  queue_->changed.notify_all();
  return true;
}

void NonBlockingSink::flush_() {
  std::unique_lock lock(queue_->mutex);
  queue_->changed.wait_for(lock, kFlushTimeout, [this] { return queue_->messages.empty(); });
}

}  // namespace ftnat
