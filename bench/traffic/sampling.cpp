#include "bench/traffic/sampling.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ftnat::bench {

RangeSampler::RangeSampler(std::span<const Range> ranges) {
  for (const Range& range : ranges) total_weight_ += range.weight;
  std::vector<double> heights;
  std::vector<std::size_t> short_columns;
  std::vector<std::size_t> tall_columns;
  for (const Range& range : ranges) {
    heights.push_back(range.weight * static_cast<double>(ranges.size()) / total_weight_);
    (heights.back() < 1 ? short_columns : tall_columns).push_back(columns_.size());
    columns_.push_back({0, {range.first, range.first}, {range.count, range.count}});
  }
  while (!short_columns.empty() && !tall_columns.empty()) {
    const std::size_t index = short_columns.back();
    const std::size_t alias = tall_columns.back();
    short_columns.pop_back();
    columns_[index].threshold = static_cast<std::uint32_t>(heights[index] * 0x1p32);
    columns_[index].first[1] = ranges[alias].first;
    columns_[index].count[1] = ranges[alias].count;
    heights[alias] = std::max(0.0, heights[alias] + heights[index] - 1);
    if (heights[alias] < 1) {
      tall_columns.pop_back();
      short_columns.push_back(alias);
    }
  }
}

RangeSampler RangeSampler::create_from_weights(const std::vector<double>& weights) {
  std::vector<Range> ranges;
  for (std::uint32_t index = 0; index < weights.size(); ++index) {
    if (weights[index] > 0) ranges.push_back({weights[index], index});
  }
  return RangeSampler(ranges);
}

std::vector<RangeSampler> partition_zipf(const std::vector<std::uint32_t>& item_counts, double exponent) {
  constexpr double kExactRankCount = 1024;
  constexpr double kRangesPerRank = 32;
  const double total_count = std::accumulate(item_counts.begin(), item_counts.end(), 0.0);
  const double exact_count = std::min(total_count, kExactRankCount * static_cast<double>(item_counts.size()));

  std::vector<std::vector<RangeSampler::Range>> ranges(item_counts.size());
  std::vector<double> loads;  // Infinite for a partition that has no item left.
  loads.reserve(item_counts.size());
  for (const std::uint32_t count : item_counts) loads.push_back(count == 0 ? INFINITY : 0);
  for (int rank = 1; rank <= exact_count; ++rank) {
    const std::size_t partition = std::ranges::min_element(loads) - loads.begin();
    const double weight = std::pow(rank, -exponent);
    ranges[partition].push_back({weight, static_cast<std::uint32_t>(ranges[partition].size())});
    loads[partition] += ranges[partition].size() == item_counts[partition] ? INFINITY : weight;
  }

  std::vector<RangeSampler> samplers;
  for (std::size_t partition = 0; partition < item_counts.size(); ++partition) {
    const std::uint32_t end = item_counts[partition];
    auto first = static_cast<std::uint32_t>(ranges[partition].size());
    const double rank_step = (total_count - exact_count) / std::max(end - first, 1U);
    for (double rank = exact_count; first < end;) {
      const auto count =
          static_cast<std::uint32_t>(std::clamp<double>(rank / kRangesPerRank / rank_step, 1, end - first));
      ranges[partition].push_back({count * std::pow(rank + count * rank_step / 2, -exponent), first, count});
      first += count;
      rank += count * rank_step;
    }
    samplers.emplace_back(ranges[partition]);
  }
  return samplers;
}

Permutation::Permutation(std::uint32_t count, Random& random)
    : count_(std::max(count, 1U)),
      multiplier_(count_ / 4 + random.draw_below(count_ / 2)),
      offset_(random.draw_below(count_)) {
  while (std::gcd(multiplier_, count_) != 1) ++multiplier_;
}

}  // namespace ftnat::bench
