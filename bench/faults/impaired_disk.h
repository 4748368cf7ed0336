// Disk faults that need no root.
#pragma once

#include <sys/types.h>

#include <random>

#include "bench/faults/fault_control.h"

namespace ftnat::bench {

// In the node, before it starts its threads: makes each fsync, fdatasync and rename of this process wait
// for disk_delay_ns, and enables StopPoint::kSnapshot on disk. `control` must live until the process exits.
void intercept_disk_calls(FaultControl& control);

// Makes every write of `process` to a regular file fail, or succeed again. The process must ignore SIGXFSZ.
void set_disk_full(pid_t process, bool is_full);

// Truncates, or overwrites parts of, every regular file under `directory`.
void corrupt_files(const std::filesystem::path& directory, std::mt19937_64& random);

}  // namespace ftnat::bench
