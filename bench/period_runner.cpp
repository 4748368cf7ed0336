#include "bench/period_runner.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "bench/faults/fault_injector.h"
#include "bench/progress.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

constexpr MonotonicNs kProgressIntervalNs = 2500 * kMillisecondNs;
constexpr std::chrono::milliseconds kPollInterval(5);
constexpr double kMinSearchRatePps = 10'000;

// Only a connection that opens in the crash window can show that a packet left before its commit. Returns how
// many to open for `record` on top of a low connection rate.
std::uint32_t count_crash_connections(const Workload& workload, const FaultRecord& record) {
  constexpr double kMinConnectionCount = 24;
  const Fault& fault = record.fault;
  if (fault.action != FaultAction::kKill || fault.target == FaultTarget::kGateway ||
      fault.target == FaultTarget::kReplica || fault.during != FaultPhase::kAny || !workload.trace.empty() ||
      workload.connections_per_second == 0) {
    return 0;
  }
  return std::lround(
      std::max(0.0, kMinConnectionCount - workload.connections_per_second * convert_to_s(kCrashWindowNs)));
}

// A switchover or a clean stop gets every loss, since the verdict allows it none. The tunnel hides the node.
MarkedFault::NodeMask select_loss_nodes(const FaultRecord& record, const config::Config& config) {
  const FaultAction action = record.fault.action;
  const bool must_be_lossless = is_planned(action);
  if (!must_be_lossless && !is_failure(action)) return {};
  if (must_be_lossless || config.datapath.port == config::PortKind::kTunnel)
    return MarkedFault::NodeMask().set();
  return record.node_mask.to_ulong();
}

}  // namespace

Measurement PeriodRunner::run_workload(LocalGroup& group) {
  const Workload& workload = plan_.workload;
  FaultInjector injector(workload, group, [&](const FaultRecord& record) {
    traffic_.open_connections(count_crash_connections(workload, record));
    traffic_.mark_fault({record.started_at,
                         record.fault.action == FaultAction::kSlowLink ? 2 * record.fault.delay_ms : 0,
                         select_loss_nodes(record, group.get_config())});
    print_progress(fmt::format("fault: {} {} (node {})", get_name(record.fault.action),
                               get_name(record.fault.target), record.node));
  });
  const MonotonicNs start =
      start_period({workload.duration_s, workload.packets_per_second, workload.connections_per_second});
  injector.start(start);
  wait_while(start, [&](double elapsed_s) {
    return (injector.has_pending_sequence() || elapsed_s < plan_.min_duration_s) &&
           elapsed_s < workload.duration_s;
  });
  std::vector<FaultRecord> records = injector.finish();
  if (plan_.min_duration_s < workload.duration_s) traffic_.stop_period();
  Measurement measurement = finish_period();
  measurement.faults = std::move(records);
  return measurement;
}

Measurement PeriodRunner::run_load() {
  const Workload& workload = plan_.workload;
  wait_while(
      start_period({workload.duration_s, workload.packets_per_second, workload.connections_per_second}),
      [&](double elapsed_s) { return elapsed_s < workload.duration_s; });
  return finish_period();
}

MaxRateResult PeriodRunner::find_max_rate(bool holds_connection_rate,
                                          const std::function<void()>& wait_until_settled) {
  const Workload& workload = plan_.workload;
  const auto run_trial = [&](double rate_pps, double duration_s) {
    wait_until_settled();
    const double factor = holds_connection_rate ? 1 : rate_pps / workload.packets_per_second;
    wait_while(start_period({duration_s, rate_pps, workload.connections_per_second * factor,
                             /*has_bursts=*/false}),
               [&](double elapsed_s) { return elapsed_s < duration_s; });
    Measurement measurement = finish_period();
    const RateLimit limit = find_rate_limit(measurement, workload.is_strict);
    print_progress(
        fmt::format("{} packets/s for {} s: {}, p99 {:.0f} us", format_count(rate_pps), duration_s,
                    limit == RateLimit::kNone ? "sustained" : "too high for the " + get_name(limit),
                    measurement.period.latency_all.get_quantile_us(0.99)));
    return measurement;
  };
  return search_max_rate(std::max(workload.packets_per_second, kMinSearchRatePps), run_trial,
                         workload.is_strict);
}

MonotonicNs PeriodRunner::start_period(const PeriodSpec& spec) {
  start_ns_ = traffic_.start_period(spec);
  if (monitor_ != nullptr) monitor_->reset_usage();
  return start_ns_;
}

void PeriodRunner::wait_while(MonotonicNs start, const std::function<bool(double)>& is_running) {
  MonotonicNs printed_at = start;
  std::uint64_t printed_count = traffic_.get_delivered_count();
  for (MonotonicNs now = start; is_running(convert_to_s(now - start)); now = get_monotonic_ns()) {
    check_health_();
    if (now >= printed_at + kProgressIntervalNs) {
      const std::uint64_t count = traffic_.get_delivered_count();
      const double rate_pps = static_cast<double>(count - printed_count) / convert_to_s(now - printed_at);
      print_progress(fmt::format("measuring, {:.1f} s: {} packets/s delivered", convert_to_s(now - start),
                                 format_count(rate_pps)));
      printed_at = now;
      printed_count = count;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Measurement PeriodRunner::finish_period() {
  if (monitor_ == nullptr) return {.period = traffic_.finish_period(), .start_ns = start_ns_};
  GroupUsage usage = monitor_->get_usage();
  return {.period = traffic_.finish_period([this] { return monitor_->get_history().refusals; }),
          .usage = std::move(usage),
          .start_ns = start_ns_};
}

}  // namespace ftnat::bench
