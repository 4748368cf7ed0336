// Finds the sources that account for most of a load, in fixed memory.
//
// A source is a 64-bit hash, which selects a bucket of slots. Each slot has one source and its count. Another
// source decrements the bucket's lowest count before it takes that slot. So a count is never too high, and a
// quiet source is never taken for a heavy one.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace ftnat::datapath {

class LoadMeter {
 public:
  [[nodiscard]] std::uint32_t get_count(std::uint64_t source) const {
    std::uint32_t count = 0;
    for (const Slot& slot : buckets_[source % kBucketCount])
      count += slot.count * static_cast<std::uint32_t>(slot.tag == get_tag(source));  // Without a branch.
    return count;
  }
  // The count from which a source is heavy: at least 1/share_divisor of the total, and within a factor of 8
  // of the heaviest, so that the heaviest ones lose first.
  [[nodiscard]] std::uint32_t get_threshold(std::uint32_t share_divisor) const {
    return std::max({kMinHeavyCount, total_ / share_divisor, max_count_ / 8});
  }
  [[nodiscard]] std::uint32_t get_total() const { return total_; }

  void add_to_total(std::uint32_t weight) { total_ += weight; }
  void add_to_source(std::uint64_t source, std::uint32_t weight) {
    Slot& slot = find_slot(source);
    if (slot.tag == get_tag(source)) {
      slot.count += weight;
    } else if (slot.count > weight) {
      slot.count -= weight;
    } else {
      slot = {get_tag(source), weight};
      // To the back, so that older sources with an equal count are replaced first.
      std::rotate(&slot, &slot + 1, buckets_[source % kBucketCount].end());
    }
    max_count_ = std::max(max_count_, slot.count);
  }
  // Gives `source` the count of another that it belongs to, unless its slot has a higher one.
  void raise_count(std::uint64_t source, std::uint32_t count) {
    Slot& slot = find_slot(source);
    if (slot.count < count) slot = {get_tag(source), count};
  }
  // Divides every count by 2^shift. `shift` is below 32.
  void decay_counts(unsigned shift) {
    for (Bucket& bucket : buckets_) {
      for (Slot& slot : bucket) slot.count >>= shift;
    }
    total_ >>= shift;
    max_count_ >>= shift;
  }

 private:
  static constexpr std::size_t kBucketCount = 1024;
  static constexpr std::uint32_t kMinHeavyCount = 64;  // Below this, a sample shows nothing.

  struct Slot {
    std::uint32_t tag;
    std::uint32_t count;
  };

  using Bucket = std::array<Slot, 4>;

  static std::uint32_t get_tag(std::uint64_t source) { return source >> 32; }
  // The source's slot, or else the one with the lowest count.
  Slot& find_slot(std::uint64_t source) {
    Bucket& bucket = buckets_[source % kBucketCount];
    auto* slot = std::ranges::find(bucket, get_tag(source), &Slot::tag);
    return slot != bucket.end() ? *slot : *std::ranges::min_element(bucket, {}, &Slot::count);
  }

  std::array<Bucket, kBucketCount> buckets_{};
  std::uint32_t total_ = 0;
  std::uint32_t max_count_ = 0;
};

}  // namespace ftnat::datapath
