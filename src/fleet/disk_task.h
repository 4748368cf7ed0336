// Runs file operations on a thread of their own, so that a hanging disk delays their caller only once.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <thread>

namespace ftnat::fleet {

class DiskTask {
 public:
  // A caller waits for at most `timeout` for each operation.
  explicit DiskTask(std::chrono::milliseconds timeout = std::chrono::milliseconds(500)) : timeout_(timeout) {}

  // Returns if an operation with this `version` has succeeded, now or since the last call. Otherwise it
  // throws std::runtime_error, and the caller repeats the call. `operation` may outlive this object, so it
  // must own what it uses.
  void run_operation(std::uint64_t version, std::function<void()> operation) {
    if (is_finished() && version_ != version) error_ = {};
    if (!error_.valid()) {
      std::promise<std::string> promise;
      error_ = promise.get_future();
      version_ = version;
      std::thread([operation = std::move(operation), promise = std::move(promise)]() mutable {
        try {
          operation();
          promise.set_value("");
        } catch (const std::exception& exception) {
          promise.set_value(exception.what());
        }
      }).detach();
      error_.wait_for(timeout_);
    }
    const std::string error =
        version_ == version && is_finished() ? error_.get() : "the disk has not finished a write";
    if (!error.empty()) throw std::runtime_error(error);
  }

  // The result of `query`, or nothing if it fails, or if the disk has not finished it or an earlier one.
  template <class Query, class Result = std::optional<std::invoke_result_t<Query>>>
  Result run_query(Query query) try {
    const auto result = std::make_shared<Result>();
    run_operation(version_ + 1, [result, query = std::move(query)] { *result = query(); });
    return std::move(*result);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }

 private:
  [[nodiscard]] bool is_finished() const {
    return error_.valid() && error_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  std::chrono::milliseconds timeout_;
  std::future<std::string> error_;  // Of the last operation. Empty if it succeeded.
  std::uint64_t version_ = 0;
};

}  // namespace ftnat::fleet
