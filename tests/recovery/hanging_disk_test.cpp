// A state directory whose syncs do not return.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "recovery/file_system.h"
#include "tests/base/test_support.h"

namespace {
std::atomic<bool> are_syncs_blocked{false};
}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  are_syncs_blocked.wait(true);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

namespace ftnat::recovery {
namespace {

TEST(HangingDiskTest, FilesAreReadButTheDirectoryFailsUntilTheSyncReturns) {
  const TemporaryDirectory directory;
  const auto files = open_directory(directory.get_path(), kMillisecondNs);
  const std::array<std::string, 2> names = {"first", "second"};
  for (const std::string& name : names) files->create_file(name)->append(std::array<std::uint8_t, 3>{});

  are_syncs_blocked = true;
  for (const std::string& name : names) {
    std::size_t size_bytes = 0;
    files->read_file(name, [&](Bytes bytes) { size_bytes = bytes.size(); });
    EXPECT_EQ(size_bytes, 3U);
    EXPECT_TRUE(files->is_file_replaced(name));
  }
  EXPECT_THROW(files->remove_files(names), std::system_error);
  EXPECT_THROW(files->create_file("third"), std::system_error);
  EXPECT_EQ(files->list_files().size(), names.size());

  are_syncs_blocked = false;
  are_syncs_blocked.notify_all();
  while (!files->list_files().empty()) {
    try {
      files->remove_files(names);
    } catch (const std::system_error&) {
      std::this_thread::yield();
    }
  }
}

}  // namespace
}  // namespace ftnat::recovery
