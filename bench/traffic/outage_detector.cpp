#include "bench/traffic/outage_detector.h"

#include <utility>

namespace ftnat::bench {
namespace {

using Bin = PeriodRecorder::Bin;

constexpr double kSlowLatencyFactor = 3;  // Over the median of the bins' highest latencies.
// A disturbance ends after this many undisturbed milliseconds that hold this many valid packets.
constexpr std::size_t kMinGapMs = 3;
constexpr std::uint64_t kMinGapPacketCount = 64;
// How long after a fault a disturbance may start and still belong to it, without and with lost packets.
constexpr std::size_t kMaxDelayOnsetMs = 50;
constexpr std::size_t kMaxLossOnsetMs = 1000;
constexpr std::size_t kBaselineMs = 1000;
constexpr std::uint64_t kMinUnmarkedLossCount = 16;

std::uint64_t count_valid(const Bin& bin) { return bin.valid_counts[0] + bin.valid_counts[1]; }
std::uint64_t count_first_packets(const Bin& bin) { return bin.valid_counts[1]; }

// From the bins for which count_packets is not 0.
double derive_slow_latency_us(std::span<const Bin> bins, std::uint64_t (*count_packets)(const Bin&)) {
  std::vector<std::uint32_t> latencies_us;
  for (const Bin& bin : bins) {
    if (bin.lost_counts[0] == 0 && count_packets(bin) != 0) latencies_us.push_back(bin.max_latency_us);
  }
  std::ranges::sort(latencies_us);
  return latencies_us.empty() ? 0 : kSlowLatencyFactor * latencies_us[latencies_us.size() / 2];
}

// Where the NAT refuses connections anyway, only a bin that loses far more first packets than usual counts.
std::uint64_t count_lost(const Bin& bin, double refusal_share) {
  constexpr double kImprobable = 1e-6;
  const bool is_unusual = refusal_share == 0 || (bin.lost_counts[1] == bin.valid_counts[1] &&
                                                 std::pow(refusal_share, bin.lost_counts[1]) < kImprobable);
  return bin.lost_counts[0] + (is_unusual ? bin.lost_counts[1] : 0);
}

}  // namespace

OutageDetector::OutageDetector(std::span<const Bin> bins, MonotonicNs start_ns)
    : bins_(bins), start_ns_(start_ns), fault_indexes_(bins.size(), kNoFault) {
  while (!bins_.empty() && bins_.back().offered_count == 0) bins_ = bins_.first(bins_.size() - 1);
  slow_latency_us_ = std::max(kMinSlowLatencyUs, derive_slow_latency_us(bins_, count_valid));
  slow_steady_latency_us_ = slow_latency_us_;
}

std::vector<Outage> OutageDetector::measure_faults(const std::vector<MarkedFault>& faults) {
  // At a low rate most bins have no first packet, whose normal latency includes a commit and perhaps a sync.
  std::size_t baseline_end = bins_.size();
  for (const MarkedFault& fault : faults) baseline_end = std::min(baseline_end, get_bin_index(fault.time_ns));
  slow_latency_us_ =
      std::max(slow_latency_us_, derive_slow_latency_us(bins_.first(baseline_end), count_first_packets));
  std::vector<Outage> outages;
  for (const MarkedFault& fault : faults) {
    std::size_t limit = bins_.size();
    for (const MarkedFault& other : faults) {
      const std::size_t index = get_bin_index(other.time_ns);
      if (index > get_bin_index(fault.time_ns)) limit = std::min(limit, index);
    }
    outages.push_back(measure_fault(fault, outages.size(), limit));
  }
  return outages;
}

// `number` is the fault's index. Disturbances that start at or after `limit` belong to a later fault.
Outage OutageDetector::measure_fault(const MarkedFault& fault, std::uint32_t number, std::size_t limit) {
  const std::size_t fault_index = get_bin_index(fault.time_ns);
  const std::size_t first = fault_index - std::min(fault_index, kInFlightMs);
  const Criteria criteria{slow_latency_us_ + fault.added_latency_ms * 1000,
                          slow_steady_latency_us_ + fault.added_latency_ms * 1000,
                          get_refusal_share(first - std::min(first, kBaselineMs), first)};
  const std::size_t onset_end = std::min(limit, fault_index + kMaxLossOnsetMs);
  // What is lost just before a later fault was in flight when that one struck.
  const std::size_t loss_end = limit == bins_.size() ? limit : limit - std::min(limit, kInFlightMs);
  std::size_t end = fault_index;
  std::size_t next = fault_index;
  while (const auto disturbance = find_disturbance(next, onset_end, criteria)) {
    const bool is_prompt = next == fault_index && disturbance->first < fault_index + kMaxDelayOnsetMs;
    next = disturbance->end;
    if (disturbance->lost_count != 0 && disturbance->first_loss < loss_end) {
      end = next;
    } else if (is_prompt) {
      end = std::max(fault_index, std::min(next, loss_end));  // Jitter must not reach a later fault's losses.
    }
  }

  Outage outage{.start_s = convert_to_s(fault.time_ns - start_ns_)};
  const auto has_loss = [&](const Bin& bin) { return count_lost(bin, criteria.refusal_share) != 0; };
  const auto has_unrelated_loss = [&](const Bin& bin) {
    return has_loss(bin) && (MarkedFault::NodeMask(bin.loss_node_bits) & ~fault.loss_nodes).any();
  };
  if (end != fault_index) {
    outage.outage_ms = static_cast<double>(end) - outage.start_s * 1000;
    outage.has_ended = end < bins_.size();
  } else if (const auto in_flight = bins_.subspan(first, end - first);
             std::ranges::none_of(in_flight, has_loss) ||
             std::ranges::any_of(in_flight, has_unrelated_loss)) {
    return outage;
  }
  // An earlier fault's outage that lasts only because of slow packets does not get this fault's losses.
  // They begin after the last kInFlightMs without a loss: a slow node holds packets for longer than that.
  std::size_t gap_start = first;
  std::size_t gap_end = first;
  const auto is_after_earlier_fault = [&](std::size_t index) {
    return index >= kInFlightMs && is_in_outage(index) && is_in_outage(index - kInFlightMs);
  };
  for (; gap_end - gap_start < kInFlightMs && gap_start > 0 && is_after_earlier_fault(gap_start - 1);
       --gap_start) {
    if (count_lost(bins_[gap_start - 1], criteria.refusal_share) != 0) gap_end = gap_start - 1;
  }
  const bool has_gap = is_in_outage(fault_index) && gap_end - gap_start == kInFlightMs;
  for (std::size_t index = has_gap ? gap_end : first; index < end; ++index) {
    if (has_gap || !is_in_outage(index)) fault_indexes_[index] = number;
  }
  return outage;
}

std::vector<Outage> OutageDetector::find_unmarked_outages(
    const std::function<bool(std::size_t, std::size_t)>& is_loss_of_one_node) const {
  std::vector<Outage> outages;
  const Criteria criteria{slow_latency_us_, slow_steady_latency_us_, get_refusal_share(0, bins_.size())};
  std::size_t next = 0;
  // Only losses identify an outage: slow bins around it would dilute its share of lost packets.
  while (const auto losses =
             find_disturbance(next, bins_.size(), {INFINITY, INFINITY, criteria.refusal_share})) {
    next = losses->end;
    if (is_in_outage(losses->first)) continue;
    const std::uint64_t affected_count =
        losses->valid_count / (is_loss_of_one_node(losses->first, losses->end) ? kGroupSize : 1);
    if (losses->lost_count < kMinUnmarkedLossCount || 2 * losses->lost_count < affected_count) continue;
    Disturbance outage = find_disturbance(losses->first, bins_.size(), criteria).value();
    outage.end = skip_lost_first_packets(outage.end);
    next = outage.end;
    outages.push_back({.start_s = static_cast<double>(outage.first) / 1000,
                       .outage_ms = static_cast<double>(outage.end - outage.first),
                       .has_ended = outage.end < bins_.size()});
  }
  return outages;
}

std::vector<Delay> OutageDetector::find_delays() const {
  std::vector<Delay> delays;
  std::size_t first = 0;
  std::size_t end = 0;
  for (std::size_t index = 0; index < bins_.size(); ++index) {
    const Bin& bin = bins_[index];
    if (is_in_outage(index) || bin.max_latency_us <= kMinSlowLatencyUs) continue;
    if (delays.empty() || index - end >= kMinGapMs) {
      first = index;
      delays.push_back({.start_s = static_cast<double>(index) / 1000});
    }
    end = index + 1;
    Delay& delay = delays.back();
    delay.duration_ms = static_cast<double>(end - first);
    delay.max_latency_us = std::max(delay.max_latency_us, bin.max_latency_us);
    delay.max_steady_latency_us = std::max(delay.max_steady_latency_us, bin.max_steady_latency_us);
  }
  return delays;
}

double OutageDetector::get_refusal_share(std::size_t first, std::size_t end) const {
  double valid_count = 0;
  double lost_count = 0;
  for (std::size_t index = first; index < end; ++index) {
    if (is_in_outage(index)) continue;
    valid_count += bins_[index].valid_counts[1];
    lost_count += bins_[index].lost_counts[1];
  }
  return lost_count / std::max(valid_count, 1.0);
}

std::optional<OutageDetector::Disturbance> OutageDetector::find_disturbance(std::size_t first,
                                                                            std::size_t end,
                                                                            const Criteria& criteria) const {
  std::optional<Disturbance> disturbance;
  std::uint64_t gap_packet_count = 0;
  for (std::size_t index = first; index < (disturbance ? bins_.size() : end); ++index) {
    const Bin& bin = bins_[index];
    const std::uint64_t lost_count = count_lost(bin, criteria.refusal_share);
    if (lost_count != 0 || bin.max_latency_us > criteria.slow_latency_us ||
        bin.max_steady_latency_us > criteria.slow_steady_latency_us) {
      if (!disturbance) disturbance = Disturbance{.first = index};
      disturbance->end = index + 1;
      disturbance->valid_count += std::exchange(gap_packet_count, 0) + count_valid(bin);
      if (disturbance->lost_count == 0) disturbance->first_loss = index;
      disturbance->lost_count += lost_count;
    } else if (disturbance) {
      gap_packet_count += count_valid(bin);
      if (index + 1 - disturbance->end >= kMinGapMs && gap_packet_count >= kMinGapPacketCount) break;
    }
  }
  return disturbance;
}

std::size_t OutageDetector::skip_lost_first_packets(std::size_t end) const {
  for (std::size_t index = end; index < std::min(end + kInFlightMs, bins_.size()); ++index) {
    const Bin& bin = bins_[index];
    if (is_in_outage(index) || bin.lost_counts[1] != bin.valid_counts[1]) break;
    if (bin.lost_counts[1] != 0) end = index + 1;
  }
  return end;
}

std::size_t OutageDetector::get_bin_index(MonotonicNs time_ns) const {
  return std::min<std::size_t>(std::max<MonotonicNs>(time_ns - start_ns_, 0) / kMillisecondNs, bins_.size());
}

}  // namespace ftnat::bench
