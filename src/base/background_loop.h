// What a thread that polls is built from, outside the packet path.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/logging.h"

namespace ftnat {

// A value that one thread sets and another copies.
template <class Value>
class SharedValue {
 public:
  explicit SharedValue(Value value = {}) : value_(std::move(value)) {}

  [[nodiscard]] Value get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  void set(Value value) {
    const std::scoped_lock lock(mutex_);
    value_ = std::move(value);
  }

 private:
  mutable std::mutex mutex_;
  Value value_;
};

// Runs a step that its caller repeats anyway, and logs only when the outcome changes.
class RetriedStep {
 public:
  explicit RetriedStep(std::string name) : name_(std::move(name)) {}

  // Returns false if `step` threw.
  bool run(const std::function<void()>& step) {
    std::string error;
    try {
      step();
    } catch (const std::exception& exception) {
      error = exception.what();
    }
    if (error != error_) {
      log_message(error.empty() ? LogLevel::kInfo : LogLevel::kWarning, "{}: {}", name_,
                  error.empty() ? "succeeded" : error);
    }
    error_ = std::move(error);
    return error_.empty();
  }
  // Of the last run. Empty if it succeeded.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::string name_;
  std::string error_;
};

// Calls `step` on a new thread until the thread is asked to stop. `step` returns the milliseconds until its
// next call.
inline std::jthread start_background_loop(std::function<std::uint32_t()> step) {
  return std::jthread([step = std::move(step)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    while (!stop.stop_requested())
      never_notified.wait_for(lock, stop, std::chrono::milliseconds(step()), [] { return false; });
  });
}

// The same with interval_ms between calls.
inline std::jthread start_background_loop(std::uint32_t interval_ms, std::function<void()> step) {
  return start_background_loop([interval_ms, step = std::move(step)] {
    step();
    return interval_ms;
  });
}

}  // namespace ftnat
