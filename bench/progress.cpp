#include "bench/progress.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "bench/report/report.h"

namespace ftnat::bench {

void print_progress(const std::string& text) {
  static const MonotonicNs start = get_monotonic_ns();
  fmt::print(stderr, "[{:6.1f} s] {}\n", convert_to_s(get_monotonic_ns() - start), text);
}

ProgressCallback make_progress_printer(std::string phase, std::function<void()> check_health) {
  static constexpr MonotonicNs kIntervalNs = 2 * kSecondNs;
  return [phase = std::move(phase), check_health = std::move(check_health),
          next_time = MonotonicNs{0}](const Progress& progress) mutable {
    check_health();
    if (get_monotonic_ns() < next_time) return;
    next_time = get_monotonic_ns() + kIntervalNs;
    print_progress(fmt::format("{}: {} of {} connections", phase, format_count(progress.completed_count),
                               format_count(progress.total_count)));
  };
}

}  // namespace ftnat::bench
