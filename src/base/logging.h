// Writes messages to the process's logger. It hides spdlog's headers, which take seconds to compile in each
// file.
#pragma once

#include <fmt/format.h>

#include <cstdint>

namespace ftnat {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_message(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(level, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_message(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace ftnat
