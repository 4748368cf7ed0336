// Reads and scales workload files. bench/README.md describes each key.
#pragma once

#include <span>
#include <string>

#include "bench/workload.h"

namespace ftnat::bench {

constexpr std::uint32_t kMaxWorkloadSubscriberCount = 4'000'000;
constexpr std::uint32_t kMaxWorkloadServerCount = 65'536;
constexpr double kMaxWorkloadDurationS = 86'400;

// Each throws InputError with the file, the line and the key. An override is "table.key=value".
Workload load_workload(const std::filesystem::path& path, std::span<const std::string> overrides = {});
Workload parse_workload(std::string_view text, const std::filesystem::path& path,
                        std::span<const std::string> overrides = {});

// Multiplies the subscriber counts, live_connections, external_address_count and every rate. A count stays
// at least 1. Throws InputError if a result is above its limit.
Workload scale_workload(Workload workload, double factor);

// As in a workload file.
std::string get_name(FaultAction action);
std::string get_name(FaultTarget target);
std::string get_name(FaultChange change);
std::string get_name(FaultDisk disk);
std::string get_name(FaultPhase phase);

}  // namespace ftnat::bench
