// The ARP cache of one segment. It does no I/O: its methods say which ARP requests to send.
#pragma once

#include <atomic>
#include <map>

#include "port/ethernet/next_hop.h"

namespace ftnat::attach {

// The caller serializes all calls but get_version(). A neighbour that stops answering keeps its last MAC
// address for as long as it is in use.
//
// A neighbour whose first request stays unanswered counts as silent. Requests to silent neighbours have a
// budget of their own, so a scan or many offline subscribers do not keep others from being resolved.
class NeighbourTable {
 public:
  static constexpr std::size_t kMaxEntryCount = 65536;
  static constexpr std::size_t kMaxUnresolvedCount = 1024;  // Bounds the ARP requests that a scan causes.
  static constexpr MonotonicNs kFirstReplyTimeoutNs = 50 * kMillisecondNs;
  static constexpr MonotonicNs kRetryIntervalNs = 250 * kMillisecondNs;
  static constexpr MonotonicNs kResolveTimeoutNs = kSecondNs;
  static constexpr MonotonicNs kRefreshIntervalNs = 15 * kSecondNs;
  static constexpr MonotonicNs kIdleTimeoutNs = 300 * kSecondNs;

  struct Lookup {
    std::optional<port::MacAddress> mac;
    bool needs_request = false;
  };

  using SharedEntry = std::pair<port::NextHop, port::MacAddress>;

  // Marks the entry as used, and creates it if there is room.
  Lookup look_up(const port::NextHop& hop, MonotonicNs now);
  // The VLAN in which `address` has answered last.
  [[nodiscard]] std::optional<port::VlanTags> find_vlan(Ipv4Address address) const;
  // Records the sender of an ARP packet. Without `may_create`, only updates an entry that exists (RFC 826).
  void learn(const port::NextHop& hop, const port::MacAddress& mac, bool may_create, MonotonicNs now);
  // Makes room for further first requests. Call it every kFirstReplyTimeoutNs, or more often.
  void expire_first_requests(MonotonicNs now);
  // Expires entries, and returns those to request again. Call it every kRetryIntervalNs.
  std::vector<port::NextHop> run_timers(MonotonicNs now);

  // Returns each entry once in kRefreshIntervalNs, from its first look_up() until it is idle.
  std::vector<SharedEntry> take_entries_to_share(MonotonicNs now);
  void repeat_shared_entries();
  // From another node. It does not change the address of an entry that this node uses and refreshes.
  void add_shared_entry(const SharedEntry& shared, MonotonicNs now);

  // A result of look_up() may be cached while this is unchanged. It is never 0, and it changes at least every
  // kRefreshIntervalNs, so that cached entries are marked as used. Relaxed: look_up() takes the caller's
  // lock.
  [[nodiscard]] std::uint64_t get_version() const { return version_.load(std::memory_order_relaxed); }

 private:
  struct Entry {
    port::MacAddress mac;
    MonotonicNs answer_time;
    MonotonicNs use_time;  // 0: never.
    MonotonicNs request_time;
    MonotonicNs expiry_time;  // Unless it is in use.
    MonotonicNs next_share_time = 0;

    // A worker's cache hides the uses of one kRefreshIntervalNs.
    [[nodiscard]] bool is_in_use(MonotonicNs now) const {
      return use_time != 0 && now - use_time <= 2 * kRefreshIntervalNs;
    }
  };

  std::map<port::NextHop, Entry> entries_;
  std::map<port::NextHop, MonotonicNs> unresolved_;  // The time of the first request.
  struct SilentEntry {
    MonotonicNs resolve_end_time;  // It is retried until then.
    MonotonicNs request_time;
  };
  std::map<port::NextHop, SilentEntry> silent_;  // At most kMaxEntryCount.
  std::size_t repeated_request_count_ =
      0;  // That look_up() has granted to silent neighbours since run_timers().
  MonotonicNs next_expiry_time_ = 0;
  bool has_refused_request_ = false;
  MonotonicNs next_invalidation_time_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> version_{1};
};

}  // namespace ftnat::attach
