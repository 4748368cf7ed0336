// One stage of a pipeline whose items each have a thread. It runs them one at a time, in the order of their
// indexes, while other items are in other stages.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>

namespace ftnat {

class OrderedStage {
 public:
  // Every index from 0 on must get one call. Waits for the earlier ones, and calls function() unless one of
  // them has thrown. Never throws.
  void run_item(std::size_t index, const std::function<void()>& function) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return next_index_ == index; });
    lock.unlock();
    try {
      if (!error_) function();
    } catch (...) {
      error_ = std::current_exception();
    }
    lock.lock();
    ++next_index_;
    condition_.notify_all();
  }
  // After the last item.
  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::size_t next_index_ = 0;  // Guarded by mutex_.
  std::exception_ptr error_;    // Owned by the item with next_index_.
};

}  // namespace ftnat
