#include "base/logging.h"

#include <spdlog/spdlog.h>

#include <array>

namespace ftnat {
namespace {

// Creates spdlog's registry before any thread exists. The library is not instrumented, so TSan cannot see its
// own guard.
[[maybe_unused]] const bool kHasLogger = spdlog::default_logger_raw() != nullptr;

}  // namespace

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kSpdlogLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                     spdlog::level::err};
  const auto spdlog_level = kSpdlogLevels.at(static_cast<size_t>(level));
  if (spdlog::should_log(spdlog_level)) spdlog::log(spdlog_level, fmt::vformat(format, arguments));
}

}  // namespace ftnat
