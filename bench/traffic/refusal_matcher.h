// Decides which of a period's lost first packets a quota or the pool refused. The others are losses.
#pragma once

#include "bench/traffic/outage_detector.h"

namespace ftnat::bench {

// The number of refused first packets in each bin. A window's refusals go first to the bins outside the
// faults' outages, since a packet that was lost in an outage most likely never reached the NAT.
std::vector<std::uint32_t> match_refusals(std::span<const PeriodRecorder::Bin> bins, MonotonicNs start_ns,
                                          std::vector<RefusalWindow> windows, const OutageDetector& detector);

}  // namespace ftnat::bench
