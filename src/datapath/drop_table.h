// One node's recent drops by address, reason and direction. The address is a subscriber's or the pool's. The
// table is neither logged nor saved, and its size is fixed.
//
// It is set-associative. A new entry replaces one of the reason that has the most entries in the table, so a
// scan of the pool displaces only other `unsolicited` entries (journal/diagnostics.md).
#pragma once

#include "base/hash.h"
#include "base/memory.h"
#include "nat/subscriber_id.h"
#include "nat/translate/route.h"

namespace ftnat::datapath {

struct DropEntry {
  nat::SubscriberId address;
  std::uint64_t packet_count;  // 0 in an unused entry.
  MonotonicNs first_ns;
  // The rest but `reason` and is_inbound are of the last packet.
  MonotonicNs last_ns;
  Ipv4Address remote_address;
  std::uint32_t rule_name_hash;  // Finds the rule after a reload has moved it.
  std::uint16_t remote_port;
  std::uint16_t rule;  // Or nat::kNoRule.
  packet::Protocol protocol;
  packet::DropReason reason;
  bool is_inbound;
  bool is_estimate;  // Some of packet_count stands for packets that were not examined.
};

std::uint32_t hash_rule_name(const nat::FirewallRule& rule);

// Any thread may call its functions.
class DropTable {
 public:
  DropTable(std::size_t entry_count, std::uint64_t hash_key);

  // Adds drop.packet_count packets. It never waits for a descheduled thread, and loses them instead.
  void add_drop(const DropEntry& drop);
  [[nodiscard]] std::vector<DropEntry> find_entries(nat::SubscriberId address) const;
  // Calls visit(entry) for each one, without a lock.
  void visit_entries(const std::function<void(const DropEntry&)>& visit) const;

 private:
  struct Set {
    SpinLock lock;
    std::array<DropEntry, 8> entries;
  };

  [[nodiscard]] Set& find_set(nat::SubscriberId address, packet::DropReason reason, bool is_inbound) const;
  static decltype(Set::entries) copy_entries(Set& set);
  [[nodiscard]] std::atomic<std::uint32_t>& get_entry_count(const DropEntry& entry) {
    return entry_counts_[static_cast<std::size_t>(entry.reason)];
  }

  const TableHash hash_;
  LargeArray<Set> sets_;
  // By reason. Relaxed: they only choose what is replaced.
  alignas(kCacheLineBytes) std::array<std::atomic<std::uint32_t>, packet::kDropReasonCount> entry_counts_{};
};

}  // namespace ftnat::datapath
