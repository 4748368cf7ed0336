// Seeded random choices in constant time.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/memory.h"

namespace ftnat::bench {

// SplitMix64's finalizer.
inline std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

// Maps `bits` to [0, count), for a count below 2^32.
inline std::uint32_t scale_bits(std::uint32_t bits, std::uint64_t count) { return bits * count >> 32; }

// `condition ? if_true : if_false` without a branch, for a packet's direction or protocol, which are random.
template <std::unsigned_integral Value>
Value select_value(bool condition, Value if_true, std::type_identity_t<Value> if_false) {
  return if_false ^ ((if_true ^ if_false) & -static_cast<Value>(condition));
}

class Random {
 public:
  Random(std::uint64_t seed, std::uint64_t stream) : state_(mix_bits(mix_bits(seed) + stream)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  std::uint32_t draw_below(std::uint64_t count) { return scale_bits(draw_bits(), count); }
  bool draw_chance(double probability) {
    return static_cast<double>(static_cast<std::uint32_t>(draw_bits())) < probability * 0x1p32;
  }

 private:
  std::uint64_t state_;
};

// Draws a value from weighted ranges, uniformly within a range, by Walker's alias method.
class RangeSampler {
 public:
  struct Range {
    double weight = 0;
    std::uint32_t first = 0;
    std::uint32_t count = 1;
  };

  explicit RangeSampler(std::span<const Range> ranges);
  // Draws i with a probability in proportion to weights[i].
  static RangeSampler create_from_weights(const std::vector<double>& weights);

  // Requires a positive total weight.
  std::uint32_t draw(Random& random) const {
    const std::uint64_t bits = random.draw_bits();
    const std::uint64_t scaled = (bits >> 32) * columns_.size();
    const Column& column = columns_[scaled >> 32];
    const bool is_alias = static_cast<std::uint32_t>(scaled) >= column.threshold;
    return column.first[is_alias] + scale_bits(bits, column.count[is_alias]);
  }
  [[nodiscard]] double get_total_weight() const { return total_weight_; }

 private:
  struct Column {
    std::uint32_t threshold;
    std::array<std::uint32_t, 2> first;  // Of the column's own range, and of its alias.
    std::array<std::uint32_t, 2> count;
  };

  std::vector<Column> columns_;
  double total_weight_ = 0;
};

// Splits one Zipf distribution over the sum of item_counts into one sampler for each partition, with total
// weights as equal as the top ranks allow. Sampler i draws from [0, item_counts[i]), the likeliest first.
// The top 1024 ranks for each partition are exact. The others share ranges over which the rank varies by
// about 3%.
std::vector<RangeSampler> partition_zipf(const std::vector<std::uint32_t>& item_counts, double exponent);

// A seeded bijection of [0, count) that moves neighbors far apart.
class Permutation {
 public:
  Permutation(std::uint32_t count, Random& random);
  [[nodiscard]] std::uint32_t apply(std::uint32_t index) const {
    return (index * multiplier_ + offset_) % count_;
  }

 private:
  std::uint64_t count_;
  std::uint64_t multiplier_;
  std::uint64_t offset_;
};

// Draws elements ahead of their use and prefetches them, in a tight loop so that the page walks overlap.
template <class Element>
class Lookahead {
 public:
  // draw() returns the address of a random element.
  template <class Draw>
  Element& take(const Draw& draw) {
    if (count_ == 0) refill(0, draw);
    if (count_ % kBatchSize == 0) refill((count_ + kBatchSize) % elements_.size(), draw);
    return *elements_[count_++ % elements_.size()];
  }

 private:
  static constexpr std::size_t kBatchSize = 32;

  template <class Draw>
  void refill(std::size_t first, const Draw& draw) {
    const std::span batch = std::span(elements_).subspan(first, kBatchSize);
    std::ranges::generate(batch, draw);
    for (const Element* element : batch) prefetch_for_write(element);
  }

  std::array<Element*, 2 * kBatchSize> elements_{};
  std::uint64_t count_ = 0;
};

}  // namespace ftnat::bench
