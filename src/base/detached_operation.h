#pragma once

#include <future>
#include <thread>

namespace ftnat {

// Unlike with std::async, nothing waits for a disk that hangs. So `operation` must own what it uses.
template <class Operation>
auto start_detached_operation(Operation operation) {
  std::packaged_task<std::invoke_result_t<Operation>()> task(std::move(operation));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace ftnat
