#include "bench/report/counter_check.h"

#include <fmt/format.h>

#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {
namespace {

// The checker sees an emission up to this long after it happened.
constexpr MonotonicNs kMaxPollDelayNs = 50 * kMillisecondNs;

// From when the counts of an epoch whose last emission was at end_ns may be lost. Empty: none may be.
std::optional<MonotonicNs> find_loss_start(MonotonicNs end_ns, const std::vector<FaultRecord>& records) {
  using enum FaultAction;
  MonotonicNs crash_ns = end_ns;
  bool has_handover = false;
  bool has_failure = false;
  for (const FaultRecord& record : records) {
    const Fault& fault = record.fault;
    if (!record.can_cause_takeover || fault.target == FaultTarget::kGateway ||
        end_ns < record.started_at - kMaxCountLossNs ||
        end_ns > record.healed_at.value_or(end_ns) + kMaxPollDelayNs) {
      continue;
    }
    const bool is_handover = fault.action == kSwitchover || fault.action == kStop;
    (is_handover ? has_handover : has_failure) = true;
    if (fault.action == kKill) {
      crash_ns = std::min(crash_ns, record.started_at + kCrashWindowNs);
    } else if (fault.action == kSlowLink) {
      crash_ns = std::min(crash_ns, end_ns - convert_s_to_ns(fault.delay_ms / 1000));
    } else if (is_failure(fault.action) && fault.action != kStallWorker && !is_handover) {
      crash_ns = std::min(crash_ns, record.started_at);
    }
  }
  return has_handover && !has_failure ? std::nullopt : std::optional(crash_ns - kMaxCountLossNs);
}

std::uint64_t count_crash_losses(const std::vector<EpochTail>& tails,
                                 const std::vector<FaultRecord>& records) {
  std::map<Epoch, MonotonicNs> end_times;
  for (const auto& [epoch, milliseconds] : tails) {
    if (milliseconds.empty()) continue;
    end_times[epoch] = std::max(end_times[epoch], milliseconds.back().start_ns + kMillisecondNs);
  }
  std::uint64_t loss_count = 0;
  for (const auto& [epoch, milliseconds] : tails) {
    if (milliseconds.empty() || epoch == end_times.rbegin()->first) continue;
    const std::optional<MonotonicNs> loss_start_ns = find_loss_start(end_times[epoch], records);
    for (const auto& [start_ns, count] : milliseconds) {
      if (loss_start_ns && start_ns >= *loss_start_ns) loss_count += count;
    }
  }
  return loss_count;
}

bool is_at_most(const TrafficCount& difference, std::uint64_t packet_count) {
  return difference.packet_count <= packet_count && difference.byte_count <= packet_count * kMaxFrameBytes;
}

}  // namespace

CounterAllowance compute_counter_allowance(const RunResult& totals, const std::vector<FaultRecord>& records,
                                           const std::vector<RefusalWindow>& refusals) {
  std::uint64_t lost_count = totals.unemitted_count;
  for (const RefusalWindow& window : refusals) lost_count -= std::min(lost_count, window.count.value_or(0));
  const std::uint64_t crash_count = count_crash_losses(totals.epoch_tails, records);
  return {.missing_count = crash_count, .extra_count = crash_count + lost_count};
}

bool CounterComparison::is_within(const CounterAllowance& allowance) const {
  return is_at_most(missing, allowance.missing_count) && is_at_most(extra, allowance.extra_count);
}

void check_counters(Report& report, const std::map<std::string, CounterComparison>& comparisons_by_node,
                    const CounterAllowance& allowance) {
  std::uint64_t missing_count = 0;
  std::uint64_t extra_count = 0;
  for (const auto& [node, comparison] : comparisons_by_node) {
    const auto& [missing, extra] = comparison;
    missing_count = std::max(missing_count, missing.packet_count);
    extra_count = std::max(extra_count, extra.packet_count);
    if (comparison.is_within(allowance)) continue;
    add_failure(
        report, "counters",
        fmt::format("the subscribers' counters on node {} lack {} packets and {} bytes, and have {} "
                    "packets and {} bytes too many, where crashes and losses explain {} and {} packets",
                    node, missing.packet_count, missing.byte_count, extra.packet_count, extra.byte_count,
                    allowance.missing_count, allowance.extra_count));
  }
  report["counters"] = {{"checked_nodes", comparisons_by_node.size()},
                        {"missing_packets", missing_count},
                        {"allowed_missing_packets", allowance.missing_count},
                        {"extra_packets", extra_count},
                        {"allowed_extra_packets", allowance.extra_count}};
}

}  // namespace ftnat::bench
