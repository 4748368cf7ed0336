// Progress lines on standard error.
#pragma once

#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

// Prints `text` after the time since the first call. Any thread may call it.
void print_progress(const std::string& text);

// Calls check_health(), which may throw, and prints "`phase`: N of M connections" every two seconds.
ProgressCallback make_progress_printer(std::string phase, std::function<void()> check_health);

}  // namespace ftnat::bench
