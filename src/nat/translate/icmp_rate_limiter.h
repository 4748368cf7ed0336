// Limits the ICMP errors and RSTs that one worker generates (RFC 1812, section 4.3.2.8).
//
// Each message has its own budget, so that a flood of refused connections cannot stop path MTU discovery.
// Within it each destination has a smaller one, so that one subscriber cannot use it up. A destination
// draws on several shared buckets and needs a token in only one, so that a heavy sender starves no other.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "packet/icmp_error.h"

namespace ftnat::nat {

class IcmpRateLimiter {
 public:
  static constexpr std::uint64_t kDestinationRate = 50;  // Each second, and the burst size.
  static constexpr std::uint64_t kTotalRate = 5000;

  explicit IcmpRateLimiter(std::uint64_t seed) : seed_(seed) {}

  // Takes a token for `message` to `destination` if both budgets have one.
  bool try_acquire(packet::IcmpMessage message, Ipv4Address destination, GroupTimeMs now) {
    const bool is_rejection = message.code == packet::kAdministrativelyProhibited.code;
    return try_acquire_from(budgets_[message.type == packet::kIcmpTimeExceeded ? 0
                                     : message.next_hop_mtu != 0               ? 1
                                     : is_rejection                            ? 2
                                                                               : 3],
                            destination, now);
  }
  bool try_acquire_reset(Ipv4Address destination, GroupTimeMs now) {
    return try_acquire_from(budgets_.back(), destination, now);
  }

 private:
  static constexpr std::uint64_t kSecondUs = 1'000'000;
  static constexpr std::size_t kBucketCount = 4096;
  // 100 heavy senders use up the total budget, and share all buckets of one destination in 50,000.
  static constexpr std::size_t kBucketsPerDestination = 5;

  // Each token bucket is stored as the time at which it is full again.
  struct Budget {
    std::uint64_t total_us = 0;
    std::array<std::uint64_t, kBucketCount> destination_us{};
  };

  bool try_acquire_from(Budget& budget, Ipv4Address destination, GroupTimeMs now) const {
    std::uint64_t hash = XXH3_64bits_withSeed(&destination, sizeof destination, seed_);
    std::array<std::uint64_t*, kBucketsPerDestination> buckets;
    std::uint64_t earliest_us = UINT64_MAX;
    for (std::uint64_t*& bucket : buckets) {
      bucket = &budget.destination_us[std::exchange(hash, hash / kBucketCount) % kBucketCount];
      earliest_us = std::min(earliest_us, *bucket);
    }
    const std::uint64_t now_us = now.get_value() * 1000;
    const std::uint64_t destination_us = std::max(earliest_us, now_us) + kSecondUs / kDestinationRate;
    const std::uint64_t total_us = std::max(budget.total_us, now_us) + kSecondUs / kTotalRate;
    if (std::max(destination_us, total_us) > now_us + kSecondUs) return false;
    for (std::uint64_t* bucket : buckets) *bucket = std::max(*bucket, destination_us);
    budget.total_us = total_us;
    return true;
  }

  std::uint64_t seed_;
  std::array<Budget, 5> budgets_;
};

}  // namespace ftnat::nat
