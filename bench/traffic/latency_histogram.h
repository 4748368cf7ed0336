// A mergeable histogram of latencies. A bucket is at most 1/64 of its lower bound wide.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace ftnat::bench {

struct LatencyHistogram {
  static constexpr unsigned kMantissaBits = 6;
  static constexpr std::uint64_t kLimitNs = (std::uint64_t{1} << 38) - 1;
  static constexpr std::size_t kBucketCount = (39 - kMantissaBits) << kMantissaBits;

  std::array<std::uint64_t, kBucketCount> counts{};
  std::uint64_t max_ns = 0;

  static constexpr std::size_t get_bucket_index(std::uint64_t latency_ns) {
    const std::uint64_t value = std::min(latency_ns, kLimitNs);
    const unsigned shift = std::bit_width(value >> (kMantissaBits + 1));
    return (shift << kMantissaBits) + (value >> shift);
  }

  // The highest latency in bucket `index`.
  static constexpr std::uint64_t get_bucket_bound_ns(std::size_t index) {
    const std::size_t shift = std::max<std::size_t>(index >> kMantissaBits, 1) - 1;
    return ((index - (shift << kMantissaBits) + 1) << shift) - 1;
  }

  void record(std::uint64_t latency_ns) {
    ++counts[get_bucket_index(latency_ns)];
    max_ns = std::max(max_ns, latency_ns);
  }

  void merge(const LatencyHistogram& other) {
    for (std::size_t index = 0; index < kBucketCount; ++index) counts[index] += other.counts[index];
    max_ns = std::max(max_ns, other.max_ns);
  }

  // Adds what a histogram has gained from `before` to `after`. max_ns is then a bucket's bound.
  void merge_increase(const LatencyHistogram& before, const LatencyHistogram& after) {
    for (std::size_t index = 0; index < kBucketCount; ++index) {
      if (after.counts[index] == before.counts[index]) continue;
      counts[index] += after.counts[index] - before.counts[index];
      max_ns = std::max(max_ns, get_bucket_bound_ns(index));
    }
  }

  [[nodiscard]] std::uint64_t get_count() const {
    return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  }

  [[nodiscard]] double get_max_us() const { return static_cast<double>(max_ns) / 1e3; }

  // The upper bound of the bucket that holds `quantile`, which is in (0, 1]. 0 if the histogram is empty.
  [[nodiscard]] double get_quantile_us(double quantile) const {
    const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(get_count())));
    std::size_t index = 0;
    for (std::uint64_t count = counts[0]; count < rank; count += counts[index]) ++index;
    return static_cast<double>(std::min(get_bucket_bound_ns(index), max_ns)) / 1e3;
  }
};

}  // namespace ftnat::bench
