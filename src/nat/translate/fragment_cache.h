// Matches later IP fragments, which have no ports, with the route of their first fragment.
//
// With the order 2, 3, 1 the cache copies 2 and 3, returns them when 1 arrives, and forgets the datagram.
// A duplicate has the offset and the bytes of an earlier fragment, and is handled like it. Any other overlap
// starts a new datagram.
//
// The cache is the only unlogged state: losing it drops fragments and misdelivers none. It is bounded, and a
// full shard evicts a datagram of whoever uses most of the cache, the oldest among equals. So real datagrams
// pass even during a flood of fragments that never complete (RFC 4787 REQ-14).
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "nat/translate/fragment_usage.h"
#include "nat/translate/route.h"
#include "packet/fragment.h"

namespace ftnat::nat {

// One for each node. Thread-safe.
class FragmentCache {
 public:
  static constexpr GroupTimeMs kTimeoutMs = 5000;  // From a datagram's first arrival.
  static constexpr std::size_t kShardCount = 512;
  static constexpr std::size_t kDatagramsPerShard = 32;
  static constexpr std::size_t kHeldBytesPerShard = 128 << 10;

  struct HeldFragment {
    packet::Packet packet;
    std::vector<std::uint8_t> bytes;
  };

  struct Result {
    std::optional<Route> route;          // Empty: the cache has copied the fragment.
    std::vector<HeldFragment> released;  // Earlier fragments of this datagram, which take `route`.
    std::size_t expired_count = 0;       // Held fragments of any datagram that this call deleted ...
    std::size_t evicted_count = 0;       // ... after kTimeoutMs, or for space.
  };

  // `seed` keys the hash and the identifications. Each shard takes about 40 KB at once.
  explicit FragmentCache(std::uint64_t seed = std::random_device{}(), std::size_t shard_count = kShardCount);

  // Records an untranslated fragment. `first_route` is set exactly for a first fragment.
  Result add_fragment(const Frame& frame, const packet::Packet& packet,
                      const std::optional<Route>& first_route, GroupTimeMs now);

  // The next IP identification for fragments from the external address `source`. All subscribers draw from
  // one counter, so it repeats only after 65,536 datagrams that hash alike (RFC 7857, section 10).
  std::uint16_t allocate_identification(Ipv4Address source, Ipv4Address destination);

  // Forgets every datagram and returns the number of held fragments deleted. Call it when the epoch changes.
  std::size_t clear();

 private:
  static constexpr std::size_t kCounterCount = 4096;
  // 64 KiB at MTU 576 are 119 fragments. Adjacent ones share a range, so any order needs at most 60.
  static constexpr std::size_t kMaxRangeCount = 64;
  static constexpr std::size_t kDigestCount = 128;

  struct Datagram {
    // Returns false, and changes nothing, if `range` contradicts the fragments seen or needs a range too
    // many.
    bool add_range(packet::FragmentRange range);
    // Like add_range(), but also accepts a duplicate. `digest` covers the range and its bytes.
    bool add_fragment(packet::FragmentRange range, std::uint32_t digest);

    std::optional<Route> route;
    std::vector<HeldFragment> held;
    std::size_t held_bytes = 0;
    std::uint32_t received_bytes = 0;
    std::uint32_t total_bytes = 0;  // 0 until the last fragment arrives.
    std::size_t range_count = 0;
    std::array<packet::FragmentRange, kMaxRangeCount> ranges;
    std::size_t fragment_count = 0;
    std::array<std::uint32_t, kDigestCount> digests;  // A ring with those of the latest fragments.
  };

  struct Slot {
    packet::FlowKey key;  // The identification is its local port.
    GroupTimeMs deadline = 0;
    std::uint16_t datagram_index = 0;
    FragmentUsage::Account account;
    bool is_admitted = false;  // Its first fragment has passed.
  };

  // `slots` has the datagrams in use first, oldest first. The rest name the free elements of `datagrams`.
  struct alignas(kCacheLineBytes) Shard {
    Shard();
    Datagram& get_datagram(std::size_t position) { return datagrams[slots[position].datagram_index]; }

    std::mutex mutex;
    std::size_t used_count = 0;
    std::size_t held_bytes = 0;
    std::array<Slot, kDatagramsPerShard> slots;
    std::array<Datagram, kDatagramsPerShard> datagrams;
  };

  // These two return the number of held fragments deleted.
  std::size_t remove_slot(Shard& shard, std::size_t position);
  // With needs_bytes, only a datagram that holds fragments is a candidate.
  std::size_t evict_datagram(Shard& shard, bool needs_bytes);
  void set_held_bytes(Shard& shard, std::size_t position, std::size_t size_bytes);

  std::uint64_t seed_;
  std::unique_ptr<FragmentUsage> usage_ = std::make_unique<FragmentUsage>(seed_);
  std::vector<Shard> shards_;
  std::array<std::atomic<std::uint16_t>, kCounterCount> identifications_;
};

}  // namespace ftnat::nat
