// The IPv6 subscribers and their hosts. There are too many possible ones to number them in the policy, so a
// log record *binds* each to a slot when it first opens a connection, and another frees the slot.
//
// The NAT's rules know only IPv4 addresses, so each slot has an ID in 224.0.0.0/4, which no IPv4 subscriber
// can have. A host's ID is the inside address of its connections. A prefix's ID is its address in the
// policy's numbering of the subscribers.
//
// Example: 2001:db8:7::1 opens a connection. One record binds 2001:db8:7::/64 to the prefix slot 1, whose ID
// 228.0.0.1 has the subscriber index 256 after an IPv4 /24. The next binds the host to the host slot 1. The
// third is that of any other connection, from 224.0.0.1.
//
// A host stays while it has a connection or a pin, and a prefix while it has a host or a port block. Both
// change under `lock` and then their subscriber's lock, and take their place in that subscriber's sequence.
#pragma once

#include "log/row_table.h"
#include "nat/policy/policy.h"
#include "nat/state/counter_table.h"
#include "nat/state/indexed_slot_set.h"

namespace ftnat::nat {

struct PrefixRow {
  std::uint64_t high_bits;   // The first 64 of the prefix.
  std::uint64_t length : 8;  // 0: the slot is free.
  // The batch that was open at the binding, since a snapshot does not store a row's batch. 0 if the prefix
  // was bound at format level 0.
  std::uint64_t binding_batch : 56;
  // By Side: the subscriber index's counters at the binding, which belong to earlier prefixes.
  std::array<CounterRow, 2> counter_bases;

  [[nodiscard]] bool is_used() const { return length != 0; }
  [[nodiscard]] Ipv6Prefix get_prefix() const { return {{high_bits, 0}, static_cast<std::uint8_t>(length)}; }
};
static_assert(sizeof(PrefixRow) == 48);

struct PrefixUsage {
  Relaxed<std::uint32_t> host_count;  // Under the subscriber's lock.
  // Likewise. The primary keeps the slot until then, so that a late traffic count precedes the next binding.
  Relaxed<std::uint32_t> retention_end_tick;
};

struct HostRow {
  Ipv6Address address;
  std::uint32_t owner;     // 1 + the subscriber's index. 0: the slot is free.
  std::uint32_t sequence;  // Counts the slot's records, and so orders those of different subscribers.

  [[nodiscard]] bool is_used() const { return owner != 0; }
  [[nodiscard]] bool has_address(Ipv6Address other) const { return is_used() && address == other; }
};
static_assert(sizeof(HostRow) == 24);

struct HostUsage {
  static constexpr std::uint32_t kIsBeingFreed = 1U << 31;

  // Its connections and its pins. A *pin* keeps the host's ID valid while a request runs.
  std::atomic<std::uint32_t> reference_count;
};

class Bindings {
 public:
  Bindings(log::CaptureSet& captures, const RandomSource& random);

  [[nodiscard]] std::uint64_t compute_hash(Ipv6Address host) const { return hash_(host.high, host.low); }
  // Only for writers and workers, like find_host(). Takes no lock.
  [[nodiscard]] const FlowIndex& get_host_index() const { return used_hosts_.get_index(); }
  // These two return the slot, or kNoSlot. The second needs `lock`, which also makes the first one's miss
  // final.
  [[nodiscard]] std::uint32_t find_host(Ipv6Address address) const;
  [[nodiscard]] std::uint32_t find_prefix(const Ipv6Prefix& prefix) const;

  // The address for which a connection's row has host_id. The caller has loaded that row, whose batch is at
  // most last_batch. Empty if the slot has changed after last_batch, and so may have another host.
  [[nodiscard]] std::optional<Ipv6Address> load_host(Ipv4Address host_id, BatchIndex last_batch) const {
    const auto [row, batch] = hosts.load(get_host_slot(host_id));
    return row.is_used() && batch <= last_batch ? std::optional(row.address) : std::nullopt;
  }
  [[nodiscard]] std::atomic<std::uint32_t>& get_reference_count(std::uint32_t host_slot) const {
    return hosts.get_derived(host_slot).reference_count;
  }
  [[nodiscard]] const IndexedSlotSet& get_used_hosts() const { return used_hosts_; }
  [[nodiscard]] const IndexedSlotSet& get_used_prefixes() const { return used_prefixes_; }

  // These keep the derived state in step with used rows. The last two need the subscriber's lock.
  void link_prefix(std::uint32_t slot, const PrefixRow& row);
  void unlink_prefix(std::uint32_t slot, const PrefixRow& row);
  void link_host(std::uint32_t slot, const HostRow& row, std::uint32_t prefix_slot);
  void unlink_host(std::uint32_t slot, const HostRow& row, std::uint32_t prefix_slot);

  // Any thread may call these two at any time.
  void extend_tables(const Policy& policy);
  void prefault(const Policy& policy) const;
  // Does a bounded part of the work that install_policy(policy) would need for larger indexes, and returns
  // whether none is left. The caller is a writer, and the others may run only on the primary.
  bool prepare_indexes(const Policy& policy);
  // These two exclude writers and workers.
  void install_policy(const Policy& policy);
  void clear();
  [[nodiscard]] std::uint64_t compute_digest() const;
  [[nodiscard]] static std::size_t estimate_size_bytes(std::uint64_t prefix_count, std::uint64_t host_count);

  log::RowTable<PrefixRow, PrefixUsage> prefixes;
  log::RowTable<HostRow, HostUsage> hosts;
  // Of the last loaded snapshot. A row's batch up to this one is only an upper bound of its last change.
  Relaxed<BatchIndex> snapshot_batch;

  // What the primary needs to bind and to free. Replay takes no part in it.
  alignas(kCacheLineBytes) mutable SpinLock lock;
  // The slots that were last bound. The next search starts after them, so that reuse comes late.
  std::uint32_t prefix_cursor GUARDED_BY(lock) = kNoSlot;
  std::uint32_t host_cursor GUARDED_BY(lock) = kNoSlot;
  // The slots that were last changed. Each record depends on their batches, so that no prefix of the log has
  // one address in two slots.
  std::uint32_t last_prefix_slot GUARDED_BY(lock) = kNoSlot;
  std::uint32_t last_host_slot GUARDED_BY(lock) = kNoSlot;

 private:
  [[nodiscard]] std::uint64_t compute_hash(const Ipv6Prefix& prefix) const {
    return hash_(prefix.address.high, prefix.length);
  }

  [[nodiscard]] std::uint64_t compute_prefix_hash(std::uint32_t slot) const;
  [[nodiscard]] std::uint64_t compute_host_hash(std::uint32_t slot) const;

  alignas(kCacheLineBytes) TableHash hash_;
  IndexedSlotSet used_prefixes_;
  IndexedSlotSet used_hosts_;
};

}  // namespace ftnat::nat
