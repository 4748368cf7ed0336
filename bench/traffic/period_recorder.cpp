#include "bench/traffic/period_recorder.h"

#include "bench/traffic/outage_detector.h"

namespace ftnat::bench {

PeriodRecorder::PeriodRecorder(MonotonicNs start_ns, double duration_s) : start_ns_(start_ns) {
  constexpr double kMaxReservedS = 3600;
  constexpr double kDrainS = 5;
  bins_.reserve(static_cast<std::size_t>((std::min(duration_s, kMaxReservedS) + kDrainS) * 1000));
}

void PeriodRecorder::merge(const PeriodRecorder& other) {
  bins_.resize(std::max(bins_.size(), other.bins_.size()));
  for (std::size_t index = 0; index < other.bins_.size(); ++index) {
    Bin& bin = bins_[index];
    const Bin& addend = other.bins_[index];
    bin.offered_count += addend.offered_count;
    for (std::size_t class_index = 0; class_index < bin.valid_counts.size(); ++class_index) {
      bin.valid_counts[class_index] += addend.valid_counts[class_index];
      bin.lost_counts[class_index] += addend.lost_counts[class_index];
    }
    bin.max_latency_us = std::max(bin.max_latency_us, addend.max_latency_us);
    bin.delivered_count += addend.delivered_count;
    bin.max_delivered_latency_us = std::max(bin.max_delivered_latency_us, addend.max_delivered_latency_us);
    bin.latency_sum_us += addend.latency_sum_us;
  }
  delivered_bytes_ += other.delivered_bytes_;
  hairpin_count_ += other.hairpin_count_;
  for (const std::size_t selection : {kAllPackets, kFirstPackets}) {
    fast_latencies_[selection].merge(other.fast_latencies_[selection]);
    for (std::size_t slice = 0; slice < other.slow_latencies_[selection].size(); ++slice) {
      const auto& [counts, max_ns] = other.slow_latencies_[selection][slice];
      for (std::size_t bucket = 0; bucket < counts.size(); ++bucket)
        add_slow_count(selection, slice, bucket, counts[bucket], max_ns);
    }
  }
}

void PeriodRecorder::add_slow_count(std::size_t selection, std::size_t slice, std::size_t bucket,
                                    std::uint32_t count, std::uint64_t max_ns) {
  std::deque<SlowLatencies>& slices = slow_latencies_[selection];
  if (slice >= slices.size()) slices.resize(slice + 1);
  SlowLatencies& latencies = slices[slice];
  if (bucket >= latencies.counts.size()) latencies.counts.resize(bucket + 1);
  latencies.counts[bucket] += count;
  latencies.max_ns = std::max(latencies.max_ns, max_ns);
}

PeriodResult PeriodRecorder::analyze(double elapsed_s, const std::vector<MarkedFault>& faults) const {
  PeriodResult result;
  result.duration_s = elapsed_s;
  result.connections_per_second = static_cast<double>(hairpin_count_);
  OutageDetector detector(bins_, start_ns_);
  result.faults = detector.measure_faults(faults);
  result.unmarked_outages = detector.find_unmarked_outages();
  for (const Outage& outage : result.faults) result.outage_lost_packets += outage.lost_packets;
  for (std::size_t index = 0; index < bins_.size(); ++index) {
    const Bin& bin = bins_[index];
    result.offered_pps += bin.offered_count;
    result.delivered_pps += bin.delivered_count;
    result.connections_per_second += bin.valid_counts[1] - bin.lost_counts[1];
    result.valid_packets += bin.valid_counts[0] + bin.valid_counts[1];
    if (detector.is_in_outage(index)) continue;
    result.lost_packets += bin.lost_counts[0];
    result.refusal_packets += bin.lost_counts[1];
  }
  result.offered_pps /= elapsed_s;
  result.delivered_pps /= elapsed_s;
  result.connections_per_second /= elapsed_s;
  result.delivered_gbps = static_cast<double>(delivered_bytes_) * 8e-9 / elapsed_s;
  result.latency_all = collect_latencies(kAllPackets, result.faults);
  result.latency_first_packet = collect_latencies(kFirstPackets, result.faults);
  add_time_series(result);
  return result;
}

LatencyHistogram PeriodRecorder::collect_latencies(std::size_t selection,
                                                   const std::vector<Outage>& outages) const {
  LatencyHistogram histogram = fast_latencies_[selection];
  for (std::size_t slice = 0; slice < slow_latencies_[selection].size(); ++slice) {
    const auto first_ms = static_cast<double>(slice * kSliceMs);
    const bool overlaps_outage = std::ranges::any_of(outages, [&](const Outage& outage) {
      const double start_ms = outage.start_s * 1000;
      return outage.outage_ms > 0 && first_ms < start_ms + outage.outage_ms &&
             first_ms + kSliceMs > start_ms - OutageDetector::kInFlightMs;
    });
    if (overlaps_outage) continue;
    const auto& [counts, max_ns] = slow_latencies_[selection][slice];
    for (std::size_t bucket = 0; bucket < counts.size(); ++bucket)
      histogram.counts[kFirstSlowBucket + bucket] += counts[bucket];
    histogram.max_ns = std::max(histogram.max_ns, max_ns);
  }
  return histogram;
}

void PeriodRecorder::add_time_series(PeriodResult& result) const {
  constexpr std::size_t kMaxSampleCount = 120'000;
  const std::size_t bin_count = std::min(bins_.size(), static_cast<std::size_t>(result.duration_s * 1000));
  const std::size_t bins_per_sample = bin_count / kMaxSampleCount + 1;
  result.sample_interval_ms = static_cast<double>(bins_per_sample);
  for (std::size_t first = 0; first + bins_per_sample <= bin_count; first += bins_per_sample) {
    TimeSample& sample = result.time_series.emplace_back();
    std::uint64_t latency_sum_us = 0;
    for (const Bin& bin : std::span(bins_).subspan(first, bins_per_sample)) {
      sample.offered_packets += bin.offered_count;
      sample.delivered_packets += bin.delivered_count;
      sample.lost_packets += bin.lost_counts[0] + bin.lost_counts[1];
      sample.max_latency_us =
          std::max(sample.max_latency_us, static_cast<float>(bin.max_delivered_latency_us));
      latency_sum_us += bin.latency_sum_us;
    }
    sample.mean_latency_us = static_cast<float>(latency_sum_us) /
                             static_cast<float>(std::max<std::uint64_t>(sample.delivered_packets, 1));
  }
}

}  // namespace ftnat::bench
