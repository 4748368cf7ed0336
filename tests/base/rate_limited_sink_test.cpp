#include "base/logging/rate_limited_sink.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/ringbuffer_sink.h>

namespace ftnat {
namespace {

using testing::HasSubstr;

TEST(RateLimitedSink, SuppressesRepeatsButNotOtherMessages) {
  const auto output = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  spdlog::logger logger("test", std::make_shared<RateLimitedSink>(output));
  const auto start = spdlog::log_clock::now();
  for (int index = 0; index < 500; ++index)
    logger.log(start, {}, spdlog::level::warn, fmt::format("drop {}", index));
  logger.log(start, {}, spdlog::level::info, "takeover");
  logger.log(start + RateLimitedSink::kInterval, {}, spdlog::level::warn, "drop 0");
  const std::vector<std::string> lines = output->last_formatted();
  ASSERT_EQ(lines.size(), RateLimitedSink::kMaxSimilarMessageCount + 3);
  EXPECT_THAT(lines[lines.size() - 3], HasSubstr("takeover"));
  EXPECT_THAT(lines[lines.size() - 2], HasSubstr("480 log messages were suppressed"));
}

}  // namespace
}  // namespace ftnat
