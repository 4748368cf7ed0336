#include "base/child_process.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "tests/base/test_support.h"

namespace ftnat {
namespace {

TEST(ChildProcess, LogsOutputAndReportsExitCode) {
  const TemporaryDirectory directory;
  ChildProcess child({"sh", "-c", "echo out; echo error >&2; exit 7"}, directory.get_path() / "log");
  EXPECT_EQ(child.wait_for_exit(30'000), 7);
  EXPECT_EQ(read_input_file(directory.get_path() / "log", 100), "out\nerror\n");
}

TEST(ChildProcess, ThrowsIfProgramIsMissing) {
  EXPECT_THROW(ChildProcess({"/nonexistent"}), std::system_error);
}

TEST(ChildProcess, OutlivesCreatingThreadAndStopsWhilePaused) {
  std::unique_ptr<ChildProcess> child;
  std::thread([&] {
    child = std::make_unique<ChildProcess>(std::vector<std::string>{"sleep", "60"});
  }).join();
  EXPECT_EQ(child->wait_for_exit(50), std::nullopt);
  child->send_signal(SIGSTOP);
  EXPECT_EQ(child->stop(30'000), 128 + SIGTERM);
}

}  // namespace
}  // namespace ftnat
