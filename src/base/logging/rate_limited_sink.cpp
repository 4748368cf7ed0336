#include "base/logging/rate_limited_sink.h"

#include <spdlog/spdlog.h>

namespace ftnat {

void RateLimitedSink::sink_it_(const spdlog::details::log_msg& message) {
  if (std::chrono::abs(message.time - interval_start_) >= kInterval) {
    if (suppressed_count_ != 0) {
      const std::string text = fmt::format("{} log messages were suppressed", suppressed_count_);
      output_->log({message.logger_name, spdlog::level::warn, text});
    }
    interval_start_ = message.time;
    similar_counts_.clear();
    passed_count_ = suppressed_count_ = 0;
  }
  std::string pattern(message.payload.begin(), message.payload.end());
  std::erase_if(pattern, [](unsigned char character) { return std::isdigit(character) != 0; });
  const bool is_over_limit =
      passed_count_ >= kMaxMessageCount || ++similar_counts_[pattern] > kMaxSimilarMessageCount;
  if (is_over_limit && message.level != spdlog::level::critical) {
    ++suppressed_count_;
    return;
  }
  ++passed_count_;
  output_->log(message);
}

}  // namespace ftnat
