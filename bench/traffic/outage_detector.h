// Finds outages in a period's bins. bench/traffic/README.md states the rules.
//
// A bin is *disturbed* if a valid packet scheduled in it was lost or slow. A *disturbance* is a run of
// disturbed bins with no long undisturbed gap. Bins go by scheduled time, so a disturbance ends when a newly
// sent packet passes at normal latency on every queue: service has resumed and the backlog has drained.
#pragma once

#include <functional>

#include "bench/traffic/period_recorder.h"

namespace ftnat::bench {

class OutageDetector {
 public:
  // A fault also loses packets that were sent shortly before it.
  static constexpr std::size_t kInFlightMs = 50;
  static constexpr double kMinSlowLatencyUs = 1000;

  OutageDetector(std::span<const PeriodRecorder::Bin> bins, MonotonicNs start_ns);

  // One outage for each fault, in the same order. Call it once, before the other methods. No method
  // sets an outage's lost_packets or loss_ms, which the caller adds up from the bins.
  std::vector<Outage> measure_faults(const std::vector<MarkedFault>& faults);
  // The other disturbances that lost at least half of their valid packets, or half of one node's share if
  // is_loss_of_one_node(first bin, end bin).
  [[nodiscard]] std::vector<Outage> find_unmarked_outages(
      const std::function<bool(std::size_t, std::size_t)>& is_loss_of_one_node) const;
  // Its threshold is always kMinSlowLatencyUs, and no loss is required.
  [[nodiscard]] std::vector<Delay> find_delays() const;
  // Whether the losses of a bin belong to a marked fault.
  [[nodiscard]] bool is_in_outage(std::size_t bin_index) const {
    return fault_indexes_[bin_index] != kNoFault;
  }
  // Which one. Requires is_in_outage(bin_index).
  [[nodiscard]] std::size_t get_fault_index(std::size_t bin_index) const { return fault_indexes_[bin_index]; }
  [[nodiscard]] double get_slow_latency_us() const { return slow_latency_us_; }

 private:
  static constexpr std::uint32_t kNoFault = UINT32_MAX;

  struct Criteria {
    double slow_latency_us = 0;
    double slow_steady_latency_us = 0;
    double refusal_share = 0;  // Of first packets, in normal operation.
  };

  struct Disturbance {
    std::size_t first = 0;
    std::size_t end = 0;
    std::uint64_t valid_count = 0;
    std::uint64_t lost_count = 0;
    std::size_t first_loss = 0;  // The bin of the first lost packet.
  };

  [[nodiscard]] double get_refusal_share(std::size_t first, std::size_t end) const;
  // The first disturbance that starts in [first, end). It may continue past `end`.
  [[nodiscard]] std::optional<Disturbance> find_disturbance(std::size_t first, std::size_t end,
                                                            const Criteria& criteria) const;
  // Extends an unmarked outage's `end` while no new connection passes. Its criteria ignore sparse first
  // packets, since their refusal_share includes the outage's own losses.
  [[nodiscard]] std::size_t skip_lost_first_packets(std::size_t end) const;
  Outage measure_fault(const MarkedFault& fault, std::uint32_t number, std::size_t limit);
  [[nodiscard]] std::size_t get_bin_index(MonotonicNs time_ns) const;

  std::span<const PeriodRecorder::Bin> bins_;  // Up to the last in which a packet was offered.
  MonotonicNs start_ns_;
  double slow_latency_us_ = 0;
  double slow_steady_latency_us_ = 0;         // At most slow_latency_us_.
  std::vector<std::uint32_t> fault_indexes_;  // By bin.
};

}  // namespace ftnat::bench
