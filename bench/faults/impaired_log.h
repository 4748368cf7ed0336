#pragma once

#include "bench/faults/fault_control.h"

namespace ftnat::bench {

// In the node: starts a thread that makes standard error a full pipe while control.is_log_blocked is set.
// What was waiting for the pipe reaches the original output afterwards.
void intercept_log(FaultControl& control);

}  // namespace ftnat::bench
