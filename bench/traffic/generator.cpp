#include "bench/traffic/generator.h"

#include "base/clock.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kBatchSize = PacketChecker::kBatchSize;
// How long a packet waits in the generator for room in its queue.
constexpr MonotonicNs kOpenLoopMaxDelayNs = 20 * kMillisecondNs;
constexpr MonotonicNs kClosedLoopMaxDelayNs = 500 * kMillisecondNs;
// A generator is behind if it is this late at the end of a period, or at any time.
constexpr MonotonicNs kMaxFinalLagNs = 100 * kMillisecondNs;
constexpr MonotonicNs kMaxLagNs = 500 * kMillisecondNs;
// How much longer a packet waits in the generator while few buffers are in use, before it takes any.
constexpr MonotonicNs kOptionalDelayNs = kOpenLoopMaxDelayNs * 3 / 4;
constexpr MonotonicNs kMinPauseNs = 5 * kMillisecondNs;  // Far longer than a poll takes.
constexpr int kIdlePauseCount = 4;
constexpr int kBlockedPauseCount = 256;
constexpr auto kIdleSleep = std::chrono::microseconds(20);

// Leaves the core to a hardware thread that shares it.
void pause_for(int pause_count) {
  for (; pause_count != 0; --pause_count) _mm_pause();
}

// The least time between polls. Up to 1.3 Mpps for each thread and 2.5 Mpps for each worker, every packet is
// sent on time. Above either, a thread sends bursts, as a NIC does, which costs it and the workers fewer
// cache line transfers, and it pauses between them.
MonotonicNs get_poll_interval_ns(double thread_rate_pps, double worker_rate_pps) {
  constexpr double kMaxUnbatchedThreadMpps = 1.3;
  constexpr double kMaxUnbatchedWorkerMpps = 2.5;
  constexpr double kNsPerExcessMpps = 40'000;
  constexpr double kMaxIntervalNs = 40'000;
  const double min_interval_ns = worker_rate_pps / 1e6 > kMaxUnbatchedWorkerMpps ? 20'000 : 0;
  return static_cast<MonotonicNs>(std::clamp(
      (thread_rate_pps / 1e6 - kMaxUnbatchedThreadMpps) * kNsPerExcessMpps, min_interval_ns, kMaxIntervalNs));
}

bool is_probe_unanswered(const Connection& slot, std::uint8_t direction) {
  return (slot.unconfirmed_directions >> kProbeShift >> direction & 1) != 0;
}

}  // namespace

Generator::Generator(Scenario& scenario, std::size_t thread_index, port::NetworkLink& link,
                     const GeneratorControl& control)
    : scenario_(scenario),
      thread_index_(thread_index),
      control_(control),
      random_(scenario.workload.seed, thread_index),
      checker_(scenario, thread_index, link),
      endpoints_(scenario, thread_index, checker_, random_),
      synthetic_(scenario, thread_index, checker_, endpoints_, random_),
      trace_(scenario, thread_index, endpoints_) {}

MonotonicNs Generator::poll(MonotonicNs max_delay_ns) {
  const MonotonicNs now_ns = get_monotonic_ns();
  const bool has_sent = checker_.send_staged(now_ns, max_delay_ns);
  endpoints_.process_events(now_ns);
  const bool has_swept = has_finished_ || endpoints_.send_keepalives(now_ns);
  const std::uint64_t delivered_count = checker_.get_delivered_count();
  const bool has_received = std::exchange(last_delivered_count_, delivered_count) != delivered_count;
  if (!has_sent && !has_received && has_swept) {
    if (may_sleep_) std::this_thread::sleep_for(kIdleSleep);
    pause_for(checker_.is_blocked() ? kBlockedPauseCount : kIdlePauseCount);
  }
  return get_monotonic_ns();
}

void Generator::poll_until(const std::function<bool()>& is_done) {
  while (!control_.is_cancelled && !is_done()) poll(kClosedLoopMaxDelayNs);
}

void Generator::run_idle_step() {
  may_sleep_ = true;
  poll(kClosedLoopMaxDelayNs);
}

bool Generator::run_closed_loop(std::uint64_t count,
                                const std::function<void(std::uint64_t, MonotonicNs)>& send,
                                MonotonicNs stall_timeout_ns) {
  // Far above what is in progress without loss. It bounds the retries if the NAT refuses everything.
  constexpr std::size_t kMaxTransientCount = 1 << 20;
  std::uint64_t index = 0;
  MonotonicNs last_open_ns = get_monotonic_ns();
  poll_until([&] {
    const MonotonicNs now_ns = get_monotonic_ns();
    if (!checker_.has_open_window(now_ns) || endpoints_.get_transient_count() > kMaxTransientCount)
      return now_ns - last_open_ns > stall_timeout_ns;
    last_open_ns = now_ns;
    if (pacer_ && !pacer_->may_open(now_ns, checker_.get_window_timeout_count())) return index == count;
    const std::uint64_t first_index = index;
    const std::uint64_t end = std::min(count, index + 16 * kBatchSize);
    const std::size_t staged_limit = checker_.get_staged_count() + kBatchSize;
    for (; index < end && checker_.get_staged_count() < staged_limit; ++index) send(index, now_ns);
    if (pacer_) pacer_->record_openings(index - first_index);
    return index == count;
  });
  return index == count;
}

void Generator::wait_until_settled() {
  poll_until([this] { return endpoints_.get_transient_count() == 0; });
  const MonotonicNs time_ns = get_monotonic_ns();
  poll_until([&] { return checker_.is_settled(time_ns); });
}

// The live connections come first, so that max_connections_per_subscriber limits the waiting entries as it
// does in steady state. The entries with short timeouts come last.
void Generator::run_warm_up() {
  const Workload& workload = scenario_.workload;
  const bool is_prefilled = workload.prefill_waiting_entries && !scenario_.is_trace();
  const double share = is_prefilled ? get_weight_share(scenario_.subscriber_samplers, thread_index_) : 0;
  const auto count_entries = [&](const WaitingClass& waiting) {
    return static_cast<std::uint64_t>(waiting.rate * waiting.timeout_s * share);
  };
  const std::uint64_t live_count =
      scenario_.is_trace() ? trace_.get_early_flow_count() : endpoints_.get_slots().size();
  std::uint64_t total_count = live_count;
  for (const WaitingClass& waiting : get_waiting_classes(workload)) total_count += count_entries(waiting);
  total_count_.set(total_count);

  may_sleep_ = !scenario_.options.is_busy_polling;
  endpoints_.set_round_trip_ns(0);
  endpoints_.set_warming_up(true);
  pacer_.emplace();
  run_closed_loop(live_count, [&](std::uint64_t, MonotonicNs time_ns) {
    scenario_.is_trace() ? trace_.open_next_flow(time_ns) : synthetic_.open_live_connection(time_ns);
    completed_count_.add();
  });
  for (const WaitingClass& waiting : get_waiting_classes(workload)) {
    run_closed_loop(count_entries(waiting), [&](std::uint64_t, MonotonicNs time_ns) {
      synthetic_.open_waiting_entry(waiting.kind, time_ns);
      completed_count_.add();
    });
  }
  pacer_.reset();
  wait_until_settled();
  endpoints_.set_warming_up(false);
}

void Generator::prepare_period(const PeriodSpec& spec) {
  bursts_.clear();
  for (std::size_t index = 0; spec.has_bursts && index < scenario_.workload.bursts.size(); ++index) {
    bursts_.push_back(synthetic_.prepare_burst(index));
  }
  add_streams(spec);
}

void Generator::add_streams(const PeriodSpec& spec) {
  streams_.clear();
  // The threads take turns within an interval.
  const double phase = (static_cast<double>(thread_index_) + 0.5) / scenario_.options.thread_count;
  const auto add_stream = [&](double rate, double start_s, double duration_s,
                              std::function<void(MonotonicNs)> send) {
    if (rate <= 0) return;
    streams_.push_back(
        {std::move(send), 1e9 / rate, (start_s + phase / rate) * 1e9, (start_s + duration_s) * 1e9});
  };
  for (BurstPart& part : bursts_) {
    add_stream(part.burst.rate * part.share, part.burst.at_s, part.burst.duration_s,
               [this, &part](MonotonicNs time_ns) { synthetic_.send_burst_packet(part, time_ns); });
  }
  if (scenario_.is_trace()) return;
  add_stream(spec.connections_per_second * get_weight_share(scenario_.subscriber_samplers, thread_index_), 0,
             spec.duration_s, [this](MonotonicNs time_ns) { synthetic_.open_connection(time_ns); });
  add_stream(spec.packets_per_second * get_weight_share(scenario_.slot_samplers, thread_index_), 0,
             spec.duration_s, [this](MonotonicNs time_ns) { send_base_packet(time_ns); });
}

void Generator::send_base_packet(MonotonicNs time_ns) {
  excess_packet_count_ += synthetic_.try_send_extra(time_ns);
  if (excess_packet_count_ != 0) {
    --excess_packet_count_;
  } else {
    synthetic_.send_data_packet(time_ns);
  }
}

// All streams advance to the same time, so a generator that is catching up keeps their proportions.
MonotonicNs Generator::stage_due_events(MonotonicNs start_ns, MonotonicNs limit_ns) {
  constexpr double kMaxDueCount = 3 * kBatchSize;
  constexpr std::uint64_t kMaxExcessPacketCount = 1 << 16;
  excess_packet_count_ =
      std::min(excess_packet_count_ + endpoints_.take_control_packet_count(), kMaxExcessPacketCount);
  const bool has_room = checker_.get_staged_count() < 4 * kBatchSize;
  double horizon_ns = has_room ? static_cast<double>((limit_ns - start_ns).get_value()) : 0;
  for (const Stream& stream : streams_) {
    if (stream.next_ns < stream.end_ns)
      horizon_ns = std::min(horizon_ns, stream.next_ns + kMaxDueCount * stream.interval_ns);
  }
  MonotonicNs next_ns{INT64_MAX};
  for (Stream& stream : streams_) {
    for (const double end_ns = std::min(horizon_ns, stream.end_ns); stream.next_ns < end_ns;
         stream.next_ns += stream.interval_ns) {
      stream.send(start_ns + static_cast<MonotonicNs>(stream.next_ns));
    }
    if (stream.next_ns < stream.end_ns)
      next_ns = std::min(next_ns, start_ns + static_cast<MonotonicNs>(stream.next_ns));
  }
  for (std::size_t count = 0; has_room && count < kBatchSize && trace_.get_next_ns() < limit_ns; ++count) {
    const MonotonicNs time_ns = trace_.get_next_ns();
    if (trace_.run_next_event()) synthetic_.try_send_extra(time_ns);
  }
  return std::min(next_ns, trace_.get_next_ns());
}

void Generator::open_requested_connections(MonotonicNs time_ns) {
  if (thread_index_ != 0) return;
  for (; served_request_count_ < control_.requested_connection_count; ++served_request_count_)
    synthetic_.open_live_connection(time_ns);
}

PeriodPart Generator::run_period(const PeriodSpec& spec, MonotonicNs start_ns) {
  const TrafficOptions& options = scenario_.options;
  PeriodPart part{std::make_unique<PeriodRecorder>(start_ns, spec.duration_s)};
  MonotonicNs end_ns = control_.period_end_ns;
  may_sleep_ = !options.is_busy_polling;
  checker_.set_period(part.recorder.get(), start_ns, end_ns);
  trace_.start_period(start_ns);
  endpoints_.set_round_trip_ns(convert_s_to_ns(scenario_.workload.round_trip_ms / 1000));
  endpoints_.set_port_sample_limit((options.port_sample_count + options.thread_count - 1) /
                                   options.thread_count);
  endpoints_.take_control_packet_count();
  excess_packet_count_ = 0;

  const MonotonicNs poll_interval_ns =
      get_poll_interval_ns(spec.packets_per_second / options.thread_count,
                           spec.packets_per_second / (scenario_.queue_count * options.forwarding_node_count));
  MonotonicNs next_poll_ns = 0;
  MonotonicNs lag_ns = 0;
  // The part of lag_ns during which this thread did not run. That backlog may not fit into the NAT's queues.
  MonotonicNs paused_ns = 0;
  // The part for which the link is not to blame. The thread makes that up with few buffers: more would leave
  // the caches, and slow both ends so much that they stay late.
  MonotonicNs own_lag_ns = 0;
  for (bool is_done = false; !is_done && !control_.is_cancelled;) {
    // Retries that waited for a full queue would fill the stage, and keep the schedule from advancing.
    const MonotonicNs previous_ns = std::max(part.last_send_ns, start_ns);
    const MonotonicNs max_delay_ns = kOpenLoopMaxDelayNs + paused_ns;
    const bool may_wait = lag_ns <= max_delay_ns + (previous_ns < end_ns ? kOpenLoopMaxDelayNs : 0);
    if (!may_wait) paused_ns = 0;  // Or each pause would add to the lag for as long as the queue is full.
    const bool limits_buffers = poll_interval_ns != 0 || own_lag_ns >= kMinPauseNs;
    checker_.set_optional_delay(limits_buffers ? kOptionalDelayNs + own_lag_ns : 0);
    part.last_send_ns = poll(may_wait ? max_delay_ns : 0);
    for (; part.last_send_ns < next_poll_ns; part.last_send_ns = get_monotonic_ns())
      pause_for(kBlockedPauseCount / 8);

    end_ns = control_.period_end_ns;
    checker_.set_period_end(end_ns);
    open_requested_connections(part.last_send_ns);
    const MonotonicNs next_ns = stage_due_events(start_ns, std::min(part.last_send_ns, end_ns));
    if (next_ns >= part.last_send_ns || checker_.is_blocked())
      next_poll_ns = part.last_send_ns + poll_interval_ns;
    const MonotonicNs old_lag_ns =
        std::exchange(lag_ns, part.last_send_ns - std::min(next_ns, part.last_send_ns));
    const MonotonicNs gap_ns = part.last_send_ns - previous_ns;
    paused_ns = std::min(paused_ns + (gap_ns >= kMinPauseNs ? gap_ns : 0), lag_ns);
    if (gap_ns >= kMinPauseNs || !checker_.has_refused_packets()) own_lag_ns += lag_ns - old_lag_ns;
    own_lag_ns = lag_ns - own_lag_ns > kOptionalDelayNs ? 0 : std::clamp<MonotonicNs>(own_lag_ns, 0, lag_ns);
    part.max_lag_ns = std::max(part.max_lag_ns, lag_ns);
    const bool gives_up = next_ns < end_ns && part.last_send_ns > end_ns + kMaxFinalLagNs;
    part.is_behind = gives_up || part.max_lag_ns > kMaxLagNs;
    is_done = gives_up || std::min(next_ns, part.last_send_ns) >= end_ns;
  }
  part.live_count = endpoints_.get_live_count();
  trace_.end_period(end_ns);
  while (!control_.is_cancelled && !checker_.is_settled(end_ns)) poll(kOpenLoopMaxDelayNs);
  checker_.set_period(nullptr, 0, 0);
  checker_.set_optional_delay(0);
  endpoints_.set_port_sample_limit(0);
  return part;
}

// Returns whether it sent anything and another attempt may follow.
bool Generator::probe_direction(std::uint8_t direction, bool probes_all) {
  SlotTable& slots = endpoints_.get_slots();
  std::uint64_t sent_count = 0;
  const auto send_probe = [&](std::uint64_t index, MonotonicNs time_ns) {
    Connection& slot = slots[index];
    if (probes_all) completed_count_.add(direction);
    if (!endpoints_.is_usable(slot, time_ns) || !(probes_all || is_probe_unanswered(slot, direction))) return;
    slot.unconfirmed_directions |= 1 << kProbeShift << direction;
    endpoints_.send_data(slot, direction, kMinWireBytes, time_ns);
    ++sent_count;
  };
  if (!run_closed_loop(slots.size(), send_probe, convert_s_to_ns(scenario_.options.stall_timeout_s))) {
    checker_.get_totals().is_probe_complete = false;
    return false;
  }
  wait_until_settled();
  return sent_count != 0;
}

// Inbound goes first: an outbound packet could create an entry that the NAT has lost.
void Generator::run_final_probe() {
  constexpr int kAttemptCount = 3;
  may_sleep_ = !scenario_.options.is_busy_polling;
  completed_count_.set(0);
  total_count_.set(endpoints_.get_slots().size());
  wait_until_settled();

  const std::uint64_t live_count = endpoints_.get_live_count();
  for (const std::uint8_t direction : {kInbound, kOutbound}) {
    for (int attempt = 0; attempt < kAttemptCount && probe_direction(direction, attempt == 0);) ++attempt;
    if (!checker_.get_totals().is_probe_complete) return;
    for (Connection& slot : endpoints_.get_slots().get_all()) {
      if (!is_probe_unanswered(slot, direction) || control_.is_cancelled) continue;
      endpoints_.end_broken(slot,
                            direction == kInbound ? "no inbound probe passes" : "no outbound probe passes");
    }
  }
  checker_.get_totals().probed_connections = live_count;
  has_finished_ = true;
  wait_until_settled();
}

}  // namespace ftnat::bench
