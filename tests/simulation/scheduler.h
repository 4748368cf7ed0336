// Simulated time and the only source of randomness. One thread runs all events, so a seed replays exactly.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <stdexcept>
#include <utility>
#include <vector>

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
  using EventId = std::uint32_t;  // An index of callbacks_.

  explicit Scheduler(std::uint64_t seed) : random_state_(seed) {}

  [[nodiscard]] MonotonicNs get_time_ns() const { return time_ns_; }
  // Events with the same time run in the order of these calls.
  template <class Callback>
  EventId schedule(MonotonicNs delay_ns, Callback&& callback) {
    if (free_ids_.empty()) {
      free_ids_.push_back(callbacks_.size());
      callbacks_.emplace_back();
    }
    const Event event{time_ns_ + std::max<MonotonicNs>(delay_ns, 0), free_ids_.back()};
    free_ids_.pop_back();
    callbacks_[event.id] = std::forward<Callback>(callback);
    std::size_t index = events_.size();
    events_.emplace_back();
    for (; index > 0 && events_[index - 1].time_ns <= event.time_ns; --index)
      events_[index] = events_[index - 1];
    events_[index] = event;
    return event.id;
  }
  // The event has not begun.
  void cancel(EventId id) {
    const auto event =
        std::find_if(events_.rbegin(), events_.rend(), [id](const Event& other) { return other.id == id; });
    events_.erase(std::next(event).base());
    take_callback(id);
  }
  void run_for(MonotonicNs duration_ns) {
    const MonotonicNs end_ns = time_ns_ + duration_ns;
    while (!events_.empty() && events_.back().time_ns <= end_ns) {
      if (++event_count_ > kMaxEventCount) throw Violation("the nodes send messages without end");
      const Event event = events_.back();
      events_.pop_back();
      time_ns_ = event.time_ns;
      take_callback(event.id)();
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
  struct Event {
    MonotonicNs time_ns;
    EventId id;
  };

  static constexpr std::uint64_t kMaxEventCount = 20'000'000;

  std::function<void()> take_callback(EventId id) {
    free_ids_.push_back(id);
    return std::exchange(callbacks_[id], nullptr);
  }

  std::uint64_t random_state_;
  std::uint64_t event_count_ = 0;
  MonotonicNs time_ns_ = 0;
  // Sorted, with the next event last. Few are pending and most are due soon, so this is faster than a tree.
  std::vector<Event> events_;
  std::vector<std::function<void()>> callbacks_;
  std::vector<EventId> free_ids_;
};

}  // namespace ftnat::simulation
