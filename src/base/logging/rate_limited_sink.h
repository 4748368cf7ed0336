#pragma once

#include <spdlog/sinks/base_sink-inl.h>

#include <map>

#include "base/watched_mutex.h"

namespace ftnat {

// Passes on a bounded number of log messages in each interval, and then reports how many it suppressed.
// Messages that differ only in their digits share a lower bound, so that one repeating message does not hide
// the others.
class RateLimitedSink : public spdlog::sinks::base_sink<WatchedMutex> {
 public:
  static constexpr std::chrono::seconds kInterval{10};
  static constexpr std::size_t kMaxMessageCount = 200;
  static constexpr std::size_t kMaxSimilarMessageCount = 20;

  explicit RateLimitedSink(spdlog::sink_ptr output) : output_(std::move(output)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override { output_->flush(); }

  spdlog::sink_ptr output_;
  spdlog::log_clock::time_point interval_start_;
  std::map<std::string, std::size_t> similar_counts_;
  std::size_t passed_count_ = 0;
  std::size_t suppressed_count_ = 0;
};

}  // namespace ftnat
