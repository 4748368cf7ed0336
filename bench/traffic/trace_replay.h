// Replays one thread's flows of a trace. Each flow has a slot of its own. Its data packets are spread evenly
// over its duration, once its handshake has finished.
#pragma once

#include "bench/traffic/endpoints.h"

namespace ftnat::bench {

class TraceReplay {
 public:
  TraceReplay(const Scenario& scenario, std::size_t thread_index, Endpoints& endpoints);

  // The flows that start before the measured period.
  [[nodiscard]] std::uint32_t get_early_flow_count() const { return early_flow_count_; }
  void open_next_flow(MonotonicNs time_ns);
  // Continues the trace, from where the last period left it, at start_ns.
  void start_period(MonotonicNs start_ns) { origin_ns_ = start_ns - played_ns_; }
  void end_period(MonotonicNs end_ns) { played_ns_ = end_ns - origin_ns_; }
  // When run_next_event() is due, or INT64_MAX.
  [[nodiscard]] MonotonicNs get_next_ns() const;
  // Returns whether it sent a data packet.
  bool run_next_event();

 private:
  // A flow's next data packet, or its close. Times count from the start of the trace.
  struct Event {
    MonotonicNs due_ns;
    std::uint32_t flow_index;
    std::uint32_t deferral_count;
    std::uint64_t packet_index;
    bool operator>(const Event& other) const { return due_ns > other.due_ns; }
  };

  [[nodiscard]] MonotonicNs get_next_open_ns() const;
  [[nodiscard]] MonotonicNs get_packet_ns(const TraceFlow& flow, std::uint64_t packet_index) const;

  Endpoints& endpoints_;
  const std::uint32_t thread_count_;
  const bool is_headers_only_;
  const MonotonicNs round_trip_ns_;
  std::vector<const TraceFlow*> flows_;  // By start time. The index is also the slot's.
  std::uint32_t early_flow_count_ = 0;
  std::uint32_t opened_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  MonotonicNs origin_ns_ = 0;
  MonotonicNs played_ns_ = 0;
};

}  // namespace ftnat::bench
