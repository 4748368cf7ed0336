// Helpers for tests that use files and threads.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"

namespace ftnat {

class TemporaryDirectory {
 public:
  TemporaryDirectory() : TemporaryDirectory(std::filesystem::temp_directory_path()) {}
  explicit TemporaryDirectory(const std::filesystem::path& parent_directory) {
    std::string pattern = parent_directory / "ftnat-test-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) check_system_call(-1, "mkdtemp");
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Far longer than any stall of the host, so it only detects a hang.
constexpr std::int64_t kHangTimeoutS = 120;

// Returns whether `condition` became true within timeout_s.
template <class Condition>
bool wait_until(Condition condition, std::int64_t timeout_s = kHangTimeoutS) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_s_to_ns(timeout_s);
  while (!condition()) {
    if (get_monotonic_ns() >= deadline_ns) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace ftnat
