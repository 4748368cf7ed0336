// One generator thread's work. Each run_ method polls the network until its phase is done.
#pragma once

#include "bench/traffic/synthetic_traffic.h"
#include "bench/traffic/trace_replay.h"
#include "bench/traffic/warm_up_pacer.h"

namespace ftnat::bench {

// Written by the controlling thread, read by all generators.
struct alignas(2 * kCacheLineBytes) GeneratorControl {
  std::atomic<bool> is_cancelled{false};  // Every run_ method returns soon.
  std::atomic<MonotonicNs> period_end_ns{0};
  // Connections that thread 0 opens at once, on top of the period's rate.
  std::atomic<std::uint64_t> requested_connection_count{0};
};

struct PeriodPart {
  std::unique_ptr<PeriodRecorder> recorder;
  MonotonicNs last_send_ns = 0;  // When the schedule was finished or given up.
  MonotonicNs max_lag_ns = 0;
  bool is_behind = false;
  std::uint64_t live_count = 0;
};

class alignas(2 * kCacheLineBytes) Generator {
 public:
  Generator(Scenario& scenario, std::size_t thread_index, port::NetworkLink& link,
            const GeneratorControl& control);

  // Answers and sends keepalives, once.
  void run_idle_step();
  void run_warm_up();
  // The slow part of starting a period, before its start time is chosen.
  void prepare_period(const PeriodSpec& spec);
  PeriodPart run_period(const PeriodSpec& spec, MonotonicNs start_ns);
  void run_final_probe();

  // Any thread may call these three.
  [[nodiscard]] Progress get_progress() const { return {completed_count_.get(), total_count_.get()}; }
  [[nodiscard]] std::uint64_t get_delivered_count() const { return checker_.get_delivered_count(); }
  [[nodiscard]] std::uint64_t get_opened_count() const { return endpoints_.get_opened_count(); }
  RunResult& get_totals() { return checker_.get_totals(); }
  const std::vector<bool>& get_seen_external_addresses() {
    return endpoints_.get_subscribers().get_seen_external_addresses();
  }

 private:
  // Events at a constant rate.
  struct Stream {
    std::function<void(MonotonicNs)> send;
    double interval_ns;
    double next_ns;  // From the start of the period.
    double end_ns;
  };

  // Sends what is staged and handles what has arrived. Returns the time.
  MonotonicNs poll(MonotonicNs max_delay_ns);
  void poll_until(const std::function<bool()>& is_done);
  // Returns false, with the rest unsent, once the NAT's queues have been backlogged for stall_timeout_ns.
  bool run_closed_loop(std::uint64_t count, const std::function<void(std::uint64_t, MonotonicNs)>& send,
                       MonotonicNs stall_timeout_ns = MonotonicNs{INT64_MAX});
  void wait_until_settled();
  void add_streams(const PeriodSpec& spec);
  void send_base_packet(MonotonicNs time_ns);
  // Stages a batch of the events that are due before limit_ns. Returns the time of the first that it left.
  MonotonicNs stage_due_events(MonotonicNs start_ns, MonotonicNs limit_ns);
  void open_requested_connections(MonotonicNs time_ns);
  bool probe_direction(std::uint8_t direction, bool probes_all);

  const Scenario& scenario_;
  const std::size_t thread_index_;
  const GeneratorControl& control_;
  Random random_;
  PacketChecker checker_;
  Endpoints endpoints_;
  SyntheticTraffic synthetic_;
  TraceReplay trace_;
  std::vector<BurstPart> bursts_;
  std::vector<Stream> streams_;
  std::uint64_t excess_packet_count_ = 0;  // Sent outside the base stream, which skips as many data packets.
  bool may_sleep_ = true;
  bool has_finished_ = false;  // No more keepalives: the checker must see each packet that the NAT counts.
  std::optional<WarmUpPacer> pacer_;  // During the warm-up.
  std::uint64_t last_delivered_count_ = 0;
  std::uint64_t served_request_count_ = 0;  // Of GeneratorControl::requested_connection_count.
  Counter completed_count_;
  Counter total_count_;
};

}  // namespace ftnat::bench
