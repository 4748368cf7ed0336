// SIGTERM and SIGINT as an event that a command's main thread waits for.
#pragma once

#include <cstdint>
#include <thread>

#include "base/types.h"

namespace ftnat {

// Blocks both signals and ignores SIGPIPE. Call it before starting any thread, so that each inherits the
// mask.
void block_stop_signals();

// For a service: systemd does not restart one that SIGHUP has killed. Call it before starting any thread.
void block_hangup_signal();

// Returns whether one of the signals arrived within timeout_ms, and consumes it.
bool wait_for_stop_signal(std::uint32_t timeout_ms);

// For a start that may hang, and that may end at any point as in a crash. Until the thread is destroyed, it
// ends the process with exit code 0 once one of the signals has been pending for timeout_ns.
[[nodiscard]] std::jthread start_stop_watchdog(MonotonicNs timeout_ns);

}  // namespace ftnat
