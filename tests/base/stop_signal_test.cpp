// A stop signal during a start that does not end.
#include "base/stop_signal.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

namespace ftnat {
namespace {

class StopSignalTest : public testing::Test {
 protected:
  // The child is a new process, so every thread of it blocks the signals.
  StopSignalTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static void send_stop_signal() {
    block_stop_signals();
    kill(getpid(), SIGTERM);
  }
};

TEST_F(StopSignalTest, ItEndsAProcessThatHangsInItsStart) {
  const auto hang_in_start = [] {
    send_stop_signal();
    const std::jthread watchdog = start_stop_watchdog(kMillisecondNs);
    sleep(60);
    std::_Exit(1);
  };
  EXPECT_EXIT(hang_in_start(), testing::ExitedWithCode(0), "");
}

TEST_F(StopSignalTest, ItStaysPendingIfTheStartEndsInTime) {
  const auto finish_start = [] {
    send_stop_signal();
    {
      const std::jthread watchdog = start_stop_watchdog(60 * kSecondNs);
      usleep(100'000);
    }
    std::_Exit(wait_for_stop_signal(0) ? 3 : 1);
  };
  EXPECT_EXIT(finish_start(), testing::ExitedWithCode(3), "");
}

}  // namespace
}  // namespace ftnat
