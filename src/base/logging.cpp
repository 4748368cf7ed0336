#include "base/logging.h"

#include <spdlog/spdlog.h>

#include <array>

namespace ftnat {

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kSpdlogLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                     spdlog::level::err};
  // spdlog is not instrumented, so only this guard shows TSan that one thread created its registry.
  [[maybe_unused]] static const bool has_logger = spdlog::default_logger_raw() != nullptr;
  const auto spdlog_level = kSpdlogLevels.at(static_cast<size_t>(level));
  if (spdlog::should_log(spdlog_level)) spdlog::log(spdlog_level, fmt::vformat(format, arguments));
}

}  // namespace ftnat
