// Runs measured periods of warmed-up traffic against a group.
#pragma once

#include "bench/bench_options.h"
#include "bench/group/local_group.h"
#include "bench/max_rate_search.h"

namespace ftnat::bench {

class PeriodRunner {
 public:
  PeriodRunner(const Scenario& scenario, TrafficRun& traffic, LocalGroup& group)
      : scenario_(scenario), traffic_(traffic), group_(group) {}

  // The workload's period, with its bursts and faults.
  Measurement run_workload();
  MaxRateResult find_max_rate(bool holds_connection_rate);

 private:
  MonotonicNs start_period(const PeriodSpec& spec);
  // Waits while is_running(seconds since `start`), and prints the delivered rate.
  void wait_while(MonotonicNs start, const std::function<bool(double)>& is_running);
  Measurement finish_period();

  const Scenario& scenario_;
  TrafficRun& traffic_;
  LocalGroup& group_;
};

}  // namespace ftnat::bench
