#include "bench/traffic/refusal_matcher.h"

#include <algorithm>

namespace ftnat::bench {
namespace {

using Bin = PeriodRecorder::Bin;

// How long before a node counted a refusal its packet may have been scheduled.
constexpr MonotonicNs kMaxQueueingNs = kSecondNs;
// The NAT limits its answers to a refused subscriber to one in 20 ms.
constexpr std::size_t kUnreachableRadiusMs = 50;

bool is_near_unreachable(std::span<const Bin> bins, std::size_t index) {
  const std::size_t first = index - std::min(index, kUnreachableRadiusMs);
  const std::size_t end = std::min(bins.size(), index + kUnreachableRadiusMs + 1);
  return std::ranges::any_of(bins.subspan(first, end - first), &Bin::has_unreachable);
}

}  // namespace

std::vector<std::uint32_t> match_refusals(std::span<const Bin> bins, MonotonicNs start_ns,
                                          std::vector<RefusalWindow> windows,
                                          const OutageDetector& detector) {
  std::vector<std::uint32_t> refused_counts(bins.size());
  const auto count_bins_before = [&](MonotonicNs time_ns) {
    return std::min<std::size_t>((std::max(time_ns, start_ns) - start_ns) / kMillisecondNs, bins.size());
  };
  // Each window takes the oldest packets that it can, which leaves the most for the later ones.
  std::ranges::sort(windows, {}, &RefusalWindow::end_ns);
  for (const bool is_in_outage : {false, true}) {
    for (auto& [first_ns, end_ns, count] : windows) {
      const std::size_t end = std::min(bins.size(), count_bins_before(end_ns) + (end_ns >= start_ns));
      for (std::size_t index = count_bins_before(first_ns - (count ? kMaxQueueingNs : 0)); index < end;
           ++index) {
        std::uint64_t refused_count = bins[index].lost_counts[1] - refused_counts[index];
        if (refused_count == 0 || detector.is_in_outage(index) != is_in_outage) continue;
        if (count) {
          refused_count = std::min(refused_count, *count);
          *count -= refused_count;
        } else if (!is_near_unreachable(bins, index)) {
          continue;
        }
        refused_counts[index] += refused_count;
      }
    }
  }
  return refused_counts;
}

}  // namespace ftnat::bench
