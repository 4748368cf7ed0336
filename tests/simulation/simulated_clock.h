// One process's clocks: they start anywhere and may drift by 1%.
#pragma once

#include "base/clock.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

class SimulatedClock final : public Clock {
 public:
  SimulatedClock(Scheduler& scheduler, bool has_drift, std::function<void()> before_reading,
                 std::function<void()> after_reading)
      : scheduler_(scheduler),
        before_reading_(std::move(before_reading)),
        after_reading_(std::move(after_reading)),
        offset_ns_(scheduler.draw_between(1, 1000 * kSecondNs)),
        speed_percent_(has_drift ? 99 + scheduler.draw_below(3) : 100) {}

  [[nodiscard]] MonotonicNs get_monotonic_ns() const override {
    before_reading_();
    const MonotonicNs clock_ns = peek_ns();
    after_reading_();
    return clock_ns;
  }
  [[nodiscard]] WallTimeMs get_wall_time_ms() const override {
    return WallTimeMs{(has_true_wall_time_ ? kSecondNs + scheduler_.get_time_ns() : peek_ns()) /
                      kMillisecondNs};
  }
  void set_true_wall_time(bool is_true) { has_true_wall_time_ = is_true; }

  // The reading, without the callbacks.
  [[nodiscard]] MonotonicNs peek_ns() const {
    return offset_ns_ + scheduler_.get_time_ns() * speed_percent_ / 100;
  }
  // The simulated time at which this clock shows clock_ns.
  [[nodiscard]] MonotonicNs convert_to_world_time(MonotonicNs clock_ns) const {
    return clock_ns == kNeverNs ? kNeverNs : (clock_ns - offset_ns_) * 100 / speed_percent_;
  }
  // The simulated time in which this clock advances by duration_ns or more.
  [[nodiscard]] MonotonicNs convert_to_world_duration(MonotonicNs duration_ns) const {
    return duration_ns * 100 / speed_percent_ + 1;
  }

 private:
  const Scheduler& scheduler_;
  std::function<void()> before_reading_;
  std::function<void()> after_reading_;
  MonotonicNs offset_ns_;
  std::int64_t speed_percent_;
  bool has_true_wall_time_ = false;
};

}  // namespace ftnat::simulation
