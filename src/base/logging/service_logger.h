// The log of a long-running process: a node, a gateway or a fleet agent.
#pragma once

#include <cstdint>
#include <string>

namespace ftnat {

// Replaces the default logger by one that has `name`, is rate-limited, and writes to standard error from a
// thread of its own, so that no log call blocks. Call it once, after block_stop_signals() and before any
// other thread is started.
void install_service_logger(const std::string& name);

// The messages that standard error did not accept.
std::uint64_t get_dropped_log_message_count();

// Writes `text` to that logger's output, exempt from its rate limit. Returns false if the queue is full.
[[nodiscard]] bool log_access(const std::string& text);

}  // namespace ftnat
