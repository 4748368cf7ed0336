// How much of the fragment cache each sender and each local address uses, over all shards, so that a full
// shard evicts the datagrams of whoever fills the cache. Thread-safe.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "packet/flow.h"

namespace ftnat::nat {

class FragmentUsage {
 public:
  // A datagram counts as this much, in addition to the fragments that it holds.
  static constexpr std::int32_t kDatagramBytes = 4096;

  // The counters that one datagram is charged to. A sender has two, of which the lower one counts, so that it
  // is not mistaken for a flood that shares one.
  struct Account {
    std::array<std::uint16_t, 2> sender{};
    std::uint16_t local_address = 0;
  };

  explicit FragmentUsage(std::uint64_t seed) : seed_(seed) {}

  [[nodiscard]] Account find_account(const packet::FlowKey& key) const {
    const Ipv4Address sender = key.side == Side::kInside ? key.local_address : key.remote_address;
    const std::uint64_t hash = XXH3_64bits_withSeed(&sender, sizeof sender, seed_);
    return {{static_cast<std::uint16_t>(hash), static_cast<std::uint16_t>(hash >> 16)},
            static_cast<std::uint16_t>(XXH3_64bits_withSeed(&key.local_address, sizeof sender, seed_))};
  }

  // The counters are relaxed: they only rank the candidates for an eviction.
  void add_bytes(Account account, std::int32_t size_bytes) {
    for (const std::uint16_t index : account.sender)
      sender_bytes_[index].fetch_add(size_bytes, std::memory_order_relaxed);
    local_address_bytes_[account.local_address].fetch_add(size_bytes, std::memory_order_relaxed);
  }

  // A datagram of a higher rank is evicted first. The sender counts most. A flood with forged senders shows
  // in its target, and in that no connection has admitted its datagrams. Ranks are powers of two above a
  // base, so that age decides among ordinary senders.
  [[nodiscard]] int compute_eviction_rank(Account account, bool is_admitted) const {
    constexpr std::uint64_t kBaseScore = 32 * kDatagramBytes;
    const std::uint64_t sender_bytes = get_sender_bytes(account);
    const std::uint64_t local_bytes =
        local_address_bytes_[account.local_address].load(std::memory_order_relaxed);
    return std::bit_width(4 * sender_bytes + (is_admitted ? kBaseScore : 4 * kBaseScore + local_bytes));
  }

  // Whether the sender has more incomplete datagrams than ordinary traffic leaves.
  [[nodiscard]] bool is_heavy_sender(Account account) const {
    return get_sender_bytes(account) > 256 * kDatagramBytes;
  }

 private:
  [[nodiscard]] std::int32_t get_sender_bytes(Account account) const {
    return std::min(sender_bytes_[account.sender[0]].load(std::memory_order_relaxed),
                    sender_bytes_[account.sender[1]].load(std::memory_order_relaxed));
  }

  using Counters = std::array<std::atomic<std::int32_t>, UINT16_MAX + 1>;

  std::uint64_t seed_;
  Counters sender_bytes_{};
  Counters local_address_bytes_{};
};

}  // namespace ftnat::nat
