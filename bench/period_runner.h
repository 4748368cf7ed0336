// Runs measured periods of warmed-up traffic against a group.
#pragma once

#include "bench/bench_options.h"
#include "bench/group/local_group.h"
#include "bench/max_rate_search.h"

namespace ftnat::bench {

class PeriodRunner {
 public:
  // check_health() is called every few milliseconds and may throw. Without `monitor`, usage is not measured.
  PeriodRunner(const TrafficPlan& plan, TrafficRun& traffic, std::function<void()> check_health,
               GroupMonitor* monitor = nullptr)
      : plan_(plan), traffic_(traffic), check_health_(std::move(check_health)), monitor_(monitor) {}

  // The workload's period, with its bursts, and its faults applied to `group`.
  Measurement run_workload(LocalGroup& group);
  // The same without faults.
  Measurement run_load();
  // Calls wait_until_settled before each trial, since an overloaded one leaves the replicas behind.
  MaxRateResult find_max_rate(
      bool holds_connection_rate, const std::function<void()>& wait_until_settled = [] {});

 private:
  MonotonicNs start_period(const PeriodSpec& spec);
  // Waits while is_running(seconds since `start`), and prints the delivered rate.
  void wait_while(MonotonicNs start, const std::function<bool(double)>& is_running);
  Measurement finish_period();

  const TrafficPlan& plan_;
  TrafficRun& traffic_;
  std::function<void()> check_health_;
  GroupMonitor* monitor_;
  MonotonicNs start_ns_ = 0;  // Of the current period.
};

}  // namespace ftnat::bench
