#include "base/logging.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

namespace ftnat {
namespace {

// Only TSan can fail this test, and only in a process of its own, as CTest runs it.
TEST(Logging, TheRegistryExistsBeforeAnyThread) {
  // Relaxed: it must not order the two threads for TSan.
  std::atomic<bool> has_logger = false;
  const std::jthread thread(
      [&] { has_logger.store(spdlog::default_logger_raw() != nullptr, std::memory_order_relaxed); });
  while (!has_logger.load(std::memory_order_relaxed)) std::this_thread::yield();
  log_info("the first message");
}

}  // namespace
}  // namespace ftnat
