// What the subscribers' counters should say, from the packets.
//
// A *count* is one packet in one subscriber's counter, so a hairpin packet is two. Subscribers are summed in
// buckets that stay in the generator's cache. A count that goes to the wrong subscriber or direction still
// shows, unless both subscribers share a bucket.
#pragma once

#include <array>

#include "base/types.h"

namespace ftnat::bench {

struct TrafficCount {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;  // Of IP packets.

  void add(const TrafficCount& other) {
    packet_count += other.packet_count;
    byte_count += other.byte_count;
  }
};

class TrafficTotals {
 public:
  void add(std::uint32_t subscriber_address, bool is_inbound, const TrafficCount& count) {
    buckets_[(subscriber_address * 0x9E3779B1U >> (32 - kBucketBits)) * 2 + is_inbound].add(count);
  }

  void merge(const TrafficTotals& other) {
    for (std::size_t index = 0; index < buckets_.size(); ++index) buckets_[index].add(other.buckets_[index]);
  }

  // The sum, over the buckets, of what this has more than `other`.
  [[nodiscard]] TrafficCount get_excess(const TrafficTotals& other) const {
    TrafficCount excess;
    for (std::size_t index = 0; index < buckets_.size(); ++index) {
      const auto [packet_count, byte_count] = buckets_[index];
      excess.add({packet_count - std::min(packet_count, other.buckets_[index].packet_count),
                  byte_count - std::min(byte_count, other.buckets_[index].byte_count)});
    }
    return excess;
  }

 private:
  static constexpr unsigned kBucketBits = 7;
  std::array<TrafficCount, 2U << kBucketBits> buckets_{};
};

}  // namespace ftnat::bench
