// Simulated time and the only source of randomness. One thread runs all events, so a seed replays exactly.
#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <stdexcept>

#include "base/hash.h"
#include "group/context.h"

namespace ftnat::simulation {

using group::kNeverNs;

// A promise was broken. Ends the run.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

class Scheduler {
 public:
  using EventId = std::multimap<MonotonicNs, std::function<void()>>::iterator;

  explicit Scheduler(std::uint64_t seed) : random_state_(seed) {}

  [[nodiscard]] MonotonicNs get_time_ns() const { return time_ns_; }
  EventId schedule(MonotonicNs delay_ns, std::function<void()> event) {
    return events_.emplace(time_ns_ + std::max<MonotonicNs>(delay_ns, 0), std::move(event));
  }
  // The event has not begun.
  void cancel(EventId id) { events_.erase(id); }
  void run_for(MonotonicNs duration_ns) {
    const MonotonicNs end_ns = time_ns_ + duration_ns;
    while (!events_.empty() && events_.begin()->first <= end_ns) {
      if (++event_count_ > kMaxEventCount) throw Violation("the nodes send messages without end");
      const auto event = events_.extract(events_.begin());
      time_ns_ = event.key();
      event.mapped()();
    }
    time_ns_ = std::max(time_ns_, end_ns);
  }

  // The standard distributions are not used, since they differ between libraries.
  std::uint64_t draw_word() {  // SplitMix64.
    std::uint64_t word = random_state_ += 0x9E3779B97F4A7C15;
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9;
    word = (word ^ word >> 27) * 0x94D049BB133111EB;
    return word ^ word >> 31;
  }
  std::uint64_t draw_below(std::uint64_t count) { return reduce_hash(draw_word(), count); }
  bool draw_percent(std::uint64_t percent) { return draw_below(100) < percent; }
  MonotonicNs draw_between(MonotonicNs low, MonotonicNs high) {
    return low + draw_below((high - low + 1).get_value());
  }
  // Each power of two between `low` and `high` is about equally likely.
  std::uint64_t draw_size(std::uint64_t low, std::uint64_t high) {
    const std::uint64_t base = low << draw_below(std::bit_width(high / low));
    return base + draw_below(std::min(2 * base, high) - base + 1);
  }
  MonotonicNs draw_scale(MonotonicNs low, MonotonicNs high) {
    return MonotonicNs{draw_size(low.get_value(), high.get_value())};
  }

 private:
  static constexpr std::uint64_t kMaxEventCount = 20'000'000;

  std::uint64_t random_state_;
  std::uint64_t event_count_ = 0;
  MonotonicNs time_ns_ = 0;
  std::multimap<MonotonicNs, std::function<void()>> events_;
};

}  // namespace ftnat::simulation
