#include "base/logging/non_blocking_sink.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/logging.h"
#include "base/logging/service_logger.h"
#include "tests/base/full_pipe.h"
#include "tests/base/test_support.h"

namespace ftnat {
namespace {

using testing::HasSubstr;
using testing::KilledBySignal;

TEST(NonBlockingSink, CountsWhatAFullPipeDropsAndReportsItLater) {
  const TemporaryDirectory directory;
  const FullPipe pipe(directory.get_path() / "pipe");
  const FileDescriptor output = open_file(directory.get_path() / "pipe", O_WRONLY);
  const auto sink = std::make_shared<NonBlockingSink>(output.get());
  spdlog::logger logger("test", sink);
  for (std::size_t index = 0; index < NonBlockingSink::kMaxQueuedMessageCount + 7; ++index)
    logger.info("message {}", index);
  logger.flush();
  EXPECT_EQ(sink->get_dropped_count(), 7U);

  std::string text;
  EXPECT_TRUE(wait_until([&] { return (text += pipe.read_text()).find("dropped") != std::string::npos; }));
  EXPECT_THAT(text, HasSubstr("message 0\n"));
  EXPECT_THAT(text, HasSubstr("message 1023\n"));
  EXPECT_THAT(text, HasSubstr(" 7 log messages were dropped"));
}

TEST(NonBlockingSink, CountsFailedWrites) {
  const FileDescriptor output = open_file("/dev/full", O_WRONLY);
  const auto sink = std::make_shared<NonBlockingSink>(output.get());
  spdlog::logger("test", sink).info("message");
  EXPECT_TRUE(wait_until([&] { return sink->get_dropped_count() == 1; }));
}

void fail_assertion() { FTNAT_ASSERT(getpid() == 0); }
void throw_uncaught_exception() {
  std::thread([] { throw std::runtime_error("getpid"); }).join();
}

class ServiceLoggerDeathTest : public testing::TestWithParam<void (*)()> {
 protected:
  ServiceLoggerDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_P(ServiceLoggerDeathTest, WritesTheQueueAndThenTheFatalError) {
  EXPECT_DEATH((install_service_logger("test"), log_info("queued"), GetParam()()), "queued.*getpid");
}

TEST_P(ServiceLoggerDeathTest, AbortsWhileStandardErrorIsBlocked) {
  const auto fail_with_full_pipe = [] {
    std::optional<FullPipe> pipe;
    {
      const TemporaryDirectory directory;
      pipe.emplace(directory.get_path() / "pipe");
      dup2(open_file(directory.get_path() / "pipe", O_WRONLY).get(), STDERR_FILENO);
    }
    install_service_logger("test");
    log_info("queued");
    GetParam()();
  };
  EXPECT_EXIT(fail_with_full_pipe(), KilledBySignal(SIGABRT), "");
}

INSTANTIATE_TEST_SUITE_P(, ServiceLoggerDeathTest, testing::Values(fail_assertion, throw_uncaught_exception),
                         [](const auto& test) { return test.index == 0 ? "Assertion" : "Exception"; });

}  // namespace
}  // namespace ftnat
