// Matches later IP fragments, which have no ports, with the route of their first fragment.
//
// With the order 2, 3, 1 the cache copies 2 and 3, returns them when 1 arrives, and forgets the datagram.
// A duplicate has the offset and the bytes of an earlier fragment, and is handled like it.
//
// A sender reuses identifications, also toward another subscriber, while a loss or a duplicate may have left
// part of the earlier datagram here. So a fragment deletes the cached datagram and starts a new one if
//   - it overlaps other bytes, or contradicts the length that the last fragment gives, or the header of
//     an inbound UDP datagram without a checksum;
//   - it would complete the datagram with a wrong transport checksum;
//   - it is no duplicate, the datagram consists of duplicates of a forgotten one, and no checksum shows that
//     they belong together;
//   - the two hosts have exchanged too many datagrams since (RFC 4963).
//
// Only a whole datagram shows that its fragments belong together. So later fragments toward a subscriber stay
// here until the datagram is complete and its checksum is right, even if their route is known.
//
// Fragments may reach different nodes. The node with the first one then *shares* the route in a
// FragmentReport, which a peer's cache takes as that fragment. From then on each node reports the length and
// the sum of the fragments that it receives, so that all three can verify the datagram and then forget it.
// One that has verified it says so, for a node that cannot hear the third.
//
// A later fragment usually precedes its datagram's report. So one that meets a peer's *idle* route takes it
// only if no other report has come after kReportTimeoutMs.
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

#include "nat/translate/fragment_report.h"
#include "nat/translate/fragment_usage.h"
#include "nat/translate/identification_table.h"
#include "packet/fragment.h"

namespace ftnat::nat {

// One for each node. Thread-safe.
class FragmentCache {
 public:
  static constexpr GroupTimeMs kTimeoutMs = 5000;  // From a datagram's first arrival.
  // A report is void after this long in transit, and a peer's route idle after this long without a fragment.
  static constexpr GroupTimeMs kReportTimeoutMs = 250;
  static constexpr std::size_t kShardCount = 512;
  static constexpr std::size_t kDatagramsPerShard = 32;
  static constexpr std::size_t kHeldBytesPerShard = 128 << 10;
  // Until the whole cache holds this much, a shard may hold more than its share.
  static constexpr std::size_t kUnpartitionedHeldBytes = 16 << 20;

  struct HeldFragment {
    packet::Packet packet;
    std::vector<std::uint8_t> bytes;
    std::uint32_t received_handle = 0;  // Of the frame that `bytes` were copied from.
  };

  struct Result {
    std::optional<Route> route;          // Empty: the cache has copied the fragment.
    std::vector<HeldFragment> released;  // Earlier fragments of this datagram, which take `route`.
    std::size_t expired_count = 0;       // Held fragments of any datagram that this call deleted ...
    std::size_t evicted_count = 0;       // ... after kTimeoutMs, or for space.
    // A first fragment has passed. Call share_route() with this key once the others should have arrived.
    std::optional<packet::FlowKey> incomplete_key;
    std::optional<FragmentReport> report;  // For both peers.
    // Pass these to add_report() after kReportTimeoutMs.
    std::vector<std::pair<NodeIndex, FragmentReport>> idle_reports;
    // With a cached `route`: the key of its first fragment's flow, and its age.
    packet::FlowKey flow_key;
    GroupTimeMs route_age_ms = 0;
  };

  // `seed` keys the hash and the identifications. Each shard takes about 40 KB at once.
  explicit FragmentCache(std::uint64_t seed = std::random_device{}(), NodeIndex node_index = 0,
                         std::size_t shard_count = kShardCount);

  // Records an untranslated fragment. `first_route` is set exactly for a first fragment.
  Result add_fragment(const Frame& frame, const packet::Packet& packet,
                      const std::optional<Route>& first_route, GroupTimeMs now_ms);

  // Whether a first fragment with the datagram key of this later one has passed.
  bool has_passing_route(const Frame& frame, const packet::Packet& packet);
  // Records a valid report of `peer`.
  Result add_report(NodeIndex peer, const FragmentReport& report, GroupTimeMs now_ms);
  // The first report of a datagram. Empty if it is complete, refused or already shared.
  std::optional<FragmentReport> share_route(const packet::FlowKey& key);

  IdentificationTable& get_identifications() { return identifications_; }

  // Forgets every datagram and returns the number of held fragments deleted.
  std::size_t clear();

 private:
  // A datagram's *distance* is the number of later fragmented datagrams from its sender to its destination.
  // Whole datagrams use up identifications too, so the limit is low once reordering is no longer plausible.
  static constexpr std::uint32_t kMaxDistance = 4096;
  static constexpr std::uint32_t kMaxDistanceAfterReordering = 64;
  static constexpr GroupTimeMs kReorderingTimeoutMs = 1000;
  static constexpr std::size_t kHostPairCountersPerShard = 128;
  static constexpr std::size_t kOriginalIdentificationsPerShard = 1024;
  // 64 KiB at MTU 576 are 119 fragments. Adjacent ones share a range, so any order needs at most 60.
  static constexpr std::size_t kMaxRangeCount = 64;
  static constexpr std::size_t kDigestCount = 128;

  struct Arrival {
    // Whether two fragments with one key can belong to one datagram.
    [[nodiscard]] bool is_close_to(Arrival earlier) const;

    GroupTimeMs time_ms;
    std::uint32_t host_pair_count;  // Of host_pair_counts_.
  };

  struct Fragment {
    packet::FragmentRange range;
    std::uint32_t digest = 0;          // Of the datagram's key, the range and its bytes.
    std::optional<std::uint16_t> sum;  // See packet::sum_fragment().
    std::uint16_t total_bytes = 0;     // Of its datagram, or 0 if it does not tell.
    // These three are set for a first fragment.
    std::uint16_t min_total_bytes = 0;
    std::uint16_t local_port = 0;
    std::uint16_t remote_port = 0;
    bool is_duplicate = false;  // Of a fragment of any datagram.
  };

  struct Datagram {
    // Returns false, and changes nothing, if `range` contradicts the fragments seen or needs a range too
    // many.
    bool add_range(packet::FragmentRange range, std::uint16_t stated_total_bytes);
    // Returns false if `fragment` belongs to another datagram. This one must then be deleted.
    bool add_fragment(const Fragment& fragment);
    // Whether `fragment` is all that is missing, and the transport checksum proves that it belongs here.
    [[nodiscard]] bool is_verified_by(const Fragment& fragment) const;
    [[nodiscard]] bool has_idle_route(GroupTimeMs now_ms) const {
      return peer_route_end_ms && now_ms >= *peer_route_end_ms && held.empty();
    }
    // These two include the peers' fragments.
    [[nodiscard]] std::uint32_t count_bytes() const;
    [[nodiscard]] bool is_intact() const;  // It has exactly its length, and its checksum if there is one.
    [[nodiscard]] bool is_complete() const { return total_bytes != 0 && count_bytes() >= total_bytes; }
    [[nodiscard]] bool may_release_fragments() const {
      return route && (!route->inbound || route->drop_reason != packet::DropReason::kNone ||
                       is_verified_by_peer || is_intact());
    }

    std::optional<Route> route;
    Fragment first;  // With a route.
    GroupTimeMs route_time_ms = 0;
    bool is_shared = false;
    bool is_verified_by_peer = false;
    // It has replaced a datagram whose report may still arrive.
    bool is_ambiguous = false;
    std::optional<GroupTimeMs> peer_route_end_ms;        // Set if the route is from a report.
    std::array<std::uint16_t, kGroupSize> peer_bytes{};  // FragmentReport::later_bytes, by node.
    std::array<std::uint16_t, kGroupSize> peer_sums{};   // FragmentReport::later_sum, by node.
    std::vector<HeldFragment> held;
    std::size_t held_bytes = 0;
    std::uint32_t received_bytes = 0;
    std::uint32_t total_bytes = 0;         // 0 until a fragment tells.
    std::optional<std::uint64_t> sum = 0;  // Empty if the datagram has no checksum.
    std::uint64_t later_sum = 0;           // The part of `sum` that is not from the first fragment.
    bool has_only_duplicates = false;
    std::size_t range_count = 0;
    std::array<packet::FragmentRange, kMaxRangeCount> ranges;
    std::size_t fragment_count = 0;
    std::array<std::uint32_t, kDigestCount> digests;  // A ring with those of the latest fragments.
  };

  struct Slot {
    packet::FlowKey key;  // The identification is its local port.
    Arrival first_arrival;
    std::uint16_t datagram_index = 0;
    FragmentUsage::Account account;
    bool is_admitted = false;  // Its first fragment has passed.
  };

  // `slots` has the datagrams in use first, oldest first. The rest name the free elements of `datagrams`.
  struct alignas(kCacheLineBytes) Shard {
    Shard();
    Datagram& get_datagram(std::size_t position) { return datagrams[slots[position].datagram_index]; }
    // Returns used_count if no datagram has `key`.
    [[nodiscard]] std::size_t find_position(const packet::FlowKey& key) const;
    // Returns whether `digest` is among the shard's latest, with an arrival that `arrival` is close to.
    bool record_digest(std::uint32_t digest, Arrival arrival);

    std::mutex mutex;
    std::size_t used_count = 0;
    std::size_t held_bytes = 0;
    std::array<Slot, kDatagramsPerShard> slots;
    std::array<Datagram, kDatagramsPerShard> datagrams;
    std::size_t digest_count = 0;
    // A ring, which outlives the datagrams.
    std::array<std::uint32_t, kDigestCount> recent_digests{};
    std::array<Arrival, kDigestCount> recent_arrivals{};
  };

  [[nodiscard]] std::uint64_t hash_key(const packet::FlowKey& key) const;
  std::atomic<std::uint32_t>& get_host_pair_count(packet::FlowKey key);
  // Deletes what has timed out, and returns the position of `key`, or used_count.
  std::size_t find_slot(Shard& shard, const packet::FlowKey& key, GroupTimeMs now_ms, Result& result);
  // Adds `fragment` to the datagram at find_slot()'s `position`, or to a new one. Returns its position.
  std::size_t insert_fragment(Shard& shard, std::size_t position, const packet::FlowKey& key,
                              Fragment fragment, GroupTimeMs now_ms, Result& result);
  static void set_route(Shard& shard, std::size_t position, const Fragment& first, const Route& route,
                        GroupTimeMs time_ms);
  // Moves an idle route to Result::idle_reports, and deletes its datagram.
  void extract_idle_route(Shard& shard, std::size_t position, const Route& route, GroupTimeMs now_ms,
                          Result& result);
  // Moves the held fragments that may leave to `result`, and forgets a complete datagram.
  void release_fragments(Shard& shard, std::size_t position, GroupTimeMs now_ms, Result& result);
  FragmentReport create_report(Shard& shard, std::size_t position, const Route& route) const;
  // These two return the number of held fragments deleted.
  std::size_t remove_slot(Shard& shard, std::size_t position);
  // With needs_bytes, only a datagram that holds fragments is a candidate.
  std::size_t evict_datagram(Shard& shard, bool needs_bytes);
  void set_held_bytes(Shard& shard, std::size_t position, std::size_t size_bytes);

  std::uint64_t seed_;
  NodeIndex node_index_;
  std::atomic<std::size_t> held_bytes_{0};  // Of all shards.
  std::unique_ptr<FragmentUsage> usage_ = std::make_unique<FragmentUsage>(seed_);
  std::vector<Shard> shards_;
  // Datagrams by the hash of their addresses and protocol. Relaxed: the counts order nothing.
  std::vector<std::atomic<std::uint32_t>> host_pair_counts_;
  IdentificationTable identifications_;
};

}  // namespace ftnat::nat
