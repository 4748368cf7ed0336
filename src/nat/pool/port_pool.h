// The external ports that all workers share. Each address has ports 1024 to 65535, cut into blocks. A
// subscriber takes whole blocks from one address, and ports from its own blocks; a port serves one protocol
// at a time.
//
// A block whose last port was freed stays with its subscriber, who may use it again, until its quarantine
// ends (RFC 6888 REQ-8). Only taking, allocating and returning a block need the address's lock; the rest
// needs the subscriber's.
//
// An owned block is allocated from its first mapping. Until then it is a spare block, which only has reserved
// ports (port_reservations.h). Spare blocks fill an address up to its spare limit, nine tenths of its blocks.
// Beyond that, each block that a mapping needs replaces one of them.
//
// A group is up to 64 adjacent ports of one block, and sets of ports are bitmaps of one group. From format
// level 1, the unbound ports of a nearly full group are *implicitly reserved*: a recovery quarantines them,
// although no set has them (journal/implicit-reservations.md).
//
// The addresses of all of a policy's pools share these tables. An active address is one of a pool, and so is
// neither removed nor excluded.
#pragma once

#include <map>

#include "base/prefetch_list.h"
#include "nat/events.h"
#include "nat/policy/table_demand.h"
#include "nat/pool/block_tree.h"
#include "nat/pool/port_masks.h"
#include "nat/state/expiry_schedule.h"

namespace ftnat::nat {

struct AddressRow {
  std::uint64_t sequence;  // The number of records that have had a PoolAccess to it.
};

struct AddressUsage {
  SpinLock lock;
  Relaxed<std::uint32_t> owned_block_count;
  // Relaxed: a hint. It is atomic because threads link a snapshot's ports without `lock`.
  std::atomic<std::uint32_t> allocated_block_count;
  std::atomic<std::uint32_t> holder_count;     // Likewise. The subscribers with an allocated block here.
  std::uint32_t static_block_count;            // Those of static mappings, and each QuarantinedBlock.
  Relaxed<Tick> next_scan_tick;                // Rate-limits reclaim_blocks().
  Relaxed<std::uint32_t> idle_assigned_count;  // Its assigned blocks (assignment.h) that have no owner.
  std::atomic<std::uint32_t> portless_count;   // Its rows that hold a remote host. Relaxed: as the two above.
  std::array<std::uint8_t, 4> padding;         // Gives each address its own cache line.
};

class PortPool : private BlockLayout {
 public:
  explicit PortPool(log::CaptureSet& captures);

  // Adopts the addresses and static mappings of `policy` in place of those of `previous`, which may be null.
  void install_policy(const Policy& policy, const Policy* previous);
  // After the undo of a policy and of its rows: forgets the addresses that the restored policy lacks.
  void remove_added_addresses();
  // Precedes install_policy() for a policy batch, with no writer running. If that starts a recovery
  // quarantine in a generation that blocks still have, it gives them another, so that every block is stale.
  void vacate_generation(const Policy& policy);
  // Follows install_policy(), with no writer running. Until end_ms, choose_address() prefers the addresses
  // that were already active in `previous`, and not deferred at `now`. It is local to the primary.
  void defer_added_addresses(const Policy& previous, GroupTimeMs now, GroupTimeMs end_ms);
  [[nodiscard]] bool has_deferred_addresses(GroupTimeMs now) const { return now < deferral_end_ms_; }
  // A new group *inherits* the blocks that overlap these holdings of the previous one, and gives them to no
  // other subscriber during its first port_block_quarantine. They are local to a node, so the choice of a
  // block is then an input. No writer has run yet.
  void inherit_holdings(std::span<const NatEvent> holdings);
  void prefault(const Policy& policy) const;  // Leaves out the retired addresses.
  void clear();
  [[nodiscard]] static std::size_t estimate_size_bytes(const TableDemand& demand);

  // These six are for any thread.
  [[nodiscard]] std::uint32_t get_address_count() const { return address_count_.get(); }
  [[nodiscard]] std::uint32_t get_block_count() const { return block_count_.get(); }
  // The slots of quarantined_ports that may be in use: none until the first recovery.
  [[nodiscard]] std::uint32_t get_quarantined_group_count() const { return quarantined_group_count_.get(); }
  // Those of quarantine_details: also none at format level 0.
  [[nodiscard]] std::uint32_t get_quarantine_detail_count() const { return quarantine_detail_count_.get(); }
  // What the group's quarantine rows have.
  [[nodiscard]] PortMasks get_stored_masks(std::uint32_t group) const;
  // The same without the ports whose quarantine had ended before the last recovery of `policy`.
  [[nodiscard]] PortMasks get_recorded_masks(const Policy& policy, std::uint32_t group) const;
  // For writers and workers, which never run during install_policy(). Other threads use Policy::get_blocks().
  using BlockLayout::get_address_index, BlockLayout::get_block, BlockLayout::get_block_size,
      BlockLayout::get_blocks_per_address, BlockLayout::get_first_block, BlockLayout::get_first_group,
      BlockLayout::get_first_port, BlockLayout::get_groups_per_block, BlockLayout::get_last_port,
      BlockLayout::get_lower_block_count, BlockLayout::get_port;
  [[nodiscard]] std::uint32_t get_address_block_size(std::uint32_t address_index) const {
    return find_address_range(address_index).block_size;
  }
  [[nodiscard]] std::uint32_t get_group_block_size(std::uint32_t group) const {
    return find_group_range(group).block_size;
  }
  [[nodiscard]] bool is_active(std::uint32_t address_index) const {
    return policy_->get_pool(address_index) != kNoPool;
  }
  // The subscriber that owns `block`, or kNoIndex.
  [[nodiscard]] std::uint32_t get_owner(std::uint32_t block) const {
    return blocks.load(block).row.owner - 1;
  }

  // From here to count_spare_blocks(), they take no lock, so what depends on them is logged as an input.
  // An address of `pool` that is available, or kNoIndex.
  [[nodiscard]] std::uint32_t choose_address(PoolIndex pool, std::uint64_t hash, GroupTimeMs now,
                                             QuarantineScope scope = QuarantineScope::kNone) const;
  // Whether it has a free block, unless find_free_block() has found that `scope` has all ports of those.
  [[nodiscard]] bool is_available(std::uint32_t address_index,
                                  QuarantineScope scope = QuarantineScope::kNone) const;
  // The blocks of the address that are owned or assigned, or contain a static mapping.
  [[nodiscard]] std::uint32_t count_used_blocks(std::uint32_t address_index) const;
  // How many more blocks the address may have in use before its spare limit. Negative beyond the limit.
  [[nodiscard]] std::int64_t count_blocks_to_spare_limit(std::uint32_t address_index) const {
    return std::int64_t{get_blocks_per_address(address_index)} * 9 / 10 - count_used_blocks(address_index);
  }
  [[nodiscard]] std::uint32_t count_allocated_blocks(std::uint32_t address_index) const {
    return addresses.get_derived(address_index).allocated_block_count.load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint32_t count_portless_connections(std::uint32_t address_index) const {
    return addresses.get_derived(address_index).portless_count.load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint32_t count_allocated_ports(std::uint32_t address_index) const {
    return count_allocated_blocks(address_index) * get_address_block_size(address_index);
  }
  // Whether a subscriber with port_count bound ports must leave the address's free blocks to others: the last
  // sixteenth is for those of its holders that have less than an equal share.
  [[nodiscard]] bool is_kept_for_others(std::uint32_t address_index, std::uint32_t port_count) const;
  // Whether its share of allocated blocks, less one block, is over 10 percentage points above its pool's.
  [[nodiscard]] bool is_overloaded(std::uint32_t address_index) const;
  // Any address of `pool`, or kNoIndex.
  [[nodiscard]] std::uint32_t choose_active_address(PoolIndex pool, std::uint64_t hash) const;
  [[nodiscard]] bool is_spare(std::uint32_t block) const;
  // The first spare block of the address at or after an offset that `hash` chooses, or kNoIndex. On an active
  // address it is not an assigned one, which no other subscriber could take.
  [[nodiscard]] std::uint32_t find_spare_block(std::uint32_t address_index, std::uint64_t hash) const;
  [[nodiscard]] std::uint32_t count_spare_blocks(std::uint32_t address_index) const;

  // A free block of the address with a port that is not in `scope`, or kNoIndex. It is in the lower half
  // while the address is under 40% full, if that has one. The caller holds the address's lock.
  [[nodiscard]] std::uint32_t find_free_block(std::uint32_t address_index, std::uint64_t hash,
                                              QuarantineScope scope = QuarantineScope::kNone);
  // The same, but always in the upper half, and with no port in `scope`. The likely blocks of forwards come
  // last.
  [[nodiscard]] std::uint32_t find_free_upper_block(std::uint32_t address_index, std::uint64_t hash,
                                                    QuarantineScope scope) const;
  // Whether a block without an owner has a port that is not in `scope`.
  [[nodiscard]] bool has_usable_port(std::uint32_t block, QuarantineScope scope) const;
  // Follows a change of the address's quarantine rows or free blocks, other than the taking of one.
  void forget_exhaustion(std::uint32_t address_index);
  [[nodiscard]] bool is_free(std::uint32_t block) const;  // The caller holds the lock of its address.
  // find_free_block(), but not a block of the previous group.
  [[nodiscard]] std::uint32_t find_uninherited_block(std::uint32_t address_index, std::uint64_t hash);
  // A free block of the address that only `holder` had in the previous group, or kNoIndex. Under the same
  // lock.
  [[nodiscard]] std::uint32_t find_own_inherited_block(std::uint32_t address_index,
                                                       SubscriberName holder) const;
  // An address on which `holder` had a block in the previous group.
  [[nodiscard]] std::optional<std::uint32_t> find_inherited_address(SubscriberName holder) const;
  // In a group's first port_block_quarantine, unless a recovery's quarantine is active.
  [[nodiscard]] static bool avoids_inherited_blocks(const Policy& policy, GroupTimeMs now);
  // The avoided ones. They count as used for the spare limit, so that mappings find other free blocks.
  [[nodiscard]] std::uint32_t count_inherited_blocks(const Policy& policy, std::uint32_t address_index,
                                                     GroupTimeMs now) const;
  // Whether a block is not spare. The caller holds the lock of its owner.
  [[nodiscard]] bool is_allocated(std::uint32_t block) const {
    return blocks.get_derived(block).packed_flags != 0;
  }
  [[nodiscard]] std::uint32_t count_bound_ports(std::uint32_t block) const {
    return count_bound_ports(*this, block);
  }
  // For any thread, with the layout of a policy.
  [[nodiscard]] std::uint32_t count_bound_ports(const BlockLayout& layout, std::uint32_t block) const {
    const std::uint64_t word = blocks.get_derived(block).bound_ports.get();
    return layout.get_groups_per_block(block) == 1 ? std::popcount(word) : word;
  }
  // Whether count_bound_ports() is 0, is 1, or is the block's size. They count no bits.
  [[nodiscard]] bool has_no_bound_port(std::uint32_t block) const {
    return blocks.get_derived(block).bound_ports.get() == 0;
  }
  [[nodiscard]] bool has_one_bound_port(std::uint32_t block) const {
    const std::uint64_t word = blocks.get_derived(block).bound_ports.get();
    return get_groups_per_block(block) == 1 ? word != 0 && (word & (word - 1)) == 0 : word == 1;
  }
  [[nodiscard]] bool is_full(std::uint32_t block) const {
    const std::uint32_t size = get_block_size(block);
    return blocks.get_derived(block).bound_ports.get() ==
           (size <= kGroupPortCount ? UINT64_MAX >> (kGroupPortCount - size) : size);
  }
  [[nodiscard]] std::uint64_t get_bound_ports(std::uint32_t group) const {
    return find_group_range(group).groups_per_block == 1
               ? blocks.get_derived(get_block(group)).bound_ports.get()
               : large_bitmaps_[group].get();
  }
  [[nodiscard]] std::uint64_t get_unbound_ports(std::uint32_t group) const {
    return ~get_bound_ports(group) & UINT64_MAX >> (kGroupPortCount - count_group_ports(group));
  }
  // All unbound ports of the group, or none.
  [[nodiscard]] std::uint64_t get_implicitly_reserved_ports(std::uint32_t group) const;
  // What a recovery has to quarantine of a group whose subscriber's sets have set_bits.
  [[nodiscard]] PortMasks get_used_masks(std::uint32_t group, std::uint64_t set_bits) const {
    const std::uint64_t reserved_bits = set_bits | get_implicitly_reserved_ports(group);
    return {get_bound_ports(group) | reserved_bits, tcp_bitmaps_[group].get() | reserved_bits};
  }
  [[nodiscard]] std::uint64_t get_tcp_ports(std::uint32_t group) const { return tcp_bitmaps_[group].get(); }
  // The word that binding or freeing a TCP port of the group writes.
  [[nodiscard]] const void* locate_tcp_bitmap(std::uint32_t group) const { return &tcp_bitmaps_[group]; }
  [[nodiscard]] std::uint32_t get_port_group(std::uint32_t block, std::uint16_t port) const {
    return get_first_group(block) +
           (get_groups_per_block(block) == 1 ? 0 : (port - get_first_port(block)) / kGroupPortCount);
  }
  [[nodiscard]] bool is_port_used(std::uint32_t block, std::uint16_t port) const;
  // The bound ports of a group of a block that has several.
  [[nodiscard]] std::uint64_t get_large_bitmap_word(std::uint32_t group) const {
    return large_bitmaps_[group].get();
  }
  void add_allocation_prefetches(std::uint32_t block, PrefetchList& list) const;

  // The BlockUsage::get_flags() that an owned block should have.
  [[nodiscard]] unsigned compute_flags(std::uint32_t block) const {
    return is_spare(block) ? 0 : compute_allocated_flags(block);
  }
  // These five keep the derived state in step with the rows.
  void update_block(SubscriberUsage& subscriber, std::uint32_t block);  // After a change of its rows.
  void link_block(SubscriberUsage& subscriber, std::uint32_t block);
  void unlink_block(SubscriberUsage& subscriber, std::uint32_t block);
  // These two return whether the change can have reserved a port implicitly.
  bool link_port(SubscriberUsage& subscriber, std::uint32_t block, packet::Protocol protocol,
                 std::uint16_t port) {
    subscriber.port_count.add(protocol, 1);
    return set_port_bound(subscriber, block, protocol, port, true);
  }
  bool unlink_port(SubscriberUsage& subscriber, std::uint32_t block, packet::Protocol protocol,
                   std::uint16_t port) {
    subscriber.port_count.add(protocol, -1);
    return set_port_bound(subscriber, block, protocol, port, false);
  }

  log::RowTable<AddressRow, AddressUsage> addresses;
  BlockTable blocks;
  log::RowTable<QuarantineRow> quarantined_ports;         // By group.
  log::RowTable<QuarantineDetailRow> quarantine_details;  // Likewise.
  ExpirySchedule quarantines;                             // By block.

 private:
  // A bit for each of 64 blocks of one address.
  struct BlockBits {
    std::uint64_t used;  // Owned, or containing a static mapping. Under the address's lock.
    std::atomic<std::uint64_t> spare;
  };

  struct PoolUsage {
    std::vector<std::uint32_t> addresses;
    std::vector<std::uint32_t> preferred_addresses;  // Until deferral_end_ms_.
    std::vector<std::uint64_t> address_bits;         // As available_addresses_.
    // The ports of its allocated blocks. Each address's are rounded down by under 1% of the address, so that
    // workers seldom write it. Relaxed: a hint.
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> allocated_port_count{0};
  };

  struct InheritedPorts {
    std::uint16_t first_port;
    std::uint16_t last_port;
    SubscriberName holder;
  };

  // The most that any layout since the last clear() has had, including those of undone policies.
  struct Extent {
    std::uint32_t address_count = 0;
    std::uint32_t block_count = 0;
    std::uint32_t group_count = 0;
    std::uint32_t word_count = 0;
    std::uint32_t large_group_end = 0;
  };

  [[nodiscard]] Relaxed<std::uint64_t>* get_bitmap(std::uint32_t block) const {
    return get_groups_per_block(block) == 1 ? &blocks.get_derived(block).bound_ports
                                            : &large_bitmaps_[get_first_group(block)];
  }
  [[nodiscard]] BlockBits* get_block_bits(std::uint32_t address_index) const {
    return &block_bits_[get_first_word(address_index)];
  }
  [[nodiscard]] std::uint32_t count_group_ports(std::uint32_t group) const {
    const Range& range = find_group_range(group);
    const std::uint32_t offset =
        range.groups_per_block == 1 ? 0 : (group - range.first_group) % range.groups_per_block;
    return std::min(range.block_size - offset * kGroupPortCount, kGroupPortCount);
  }
  void list_inherited_blocks();
  // The first free block between the two offsets for which predicate(block) is true, from an offset that
  // `hash` chooses. It tests at most max_test_count.
  template <class Predicate>
  [[nodiscard]] std::uint32_t find_free_block_in(std::uint32_t address_index, std::uint32_t begin_offset,
                                                 std::uint32_t end_offset, std::uint64_t hash,
                                                 Predicate predicate,
                                                 std::uint32_t max_test_count = UINT32_MAX) const;
  [[nodiscard]] std::uint64_t get_available_word(std::uint32_t word, QuarantineScope scope) const;
  [[nodiscard]] std::atomic<std::uint64_t>& get_exhausted_word(std::uint32_t word,
                                                               QuarantineScope scope) const {
    return exhausted_addresses_[2 * word + (scope == QuarantineScope::kAllPorts ? 1 : 0)];
  }
  void count_quarantine_slots(const Policy& policy);
  void prefault_addresses(const Policy& policy, std::uint32_t begin, std::uint32_t end) const;
  void adopt_layout(const BlockLayout& layout);
  void list_pool_addresses();
  void list_preferred_addresses();
  void flip_used_bit(std::uint32_t block);
  void count_idle_assigned_blocks(std::uint32_t address_index);
  void set_spare_bit(std::uint32_t block, bool is_spare);
  // The unbound ports that the group's quarantine row lacks.
  [[nodiscard]] std::uint64_t get_unrecorded_ports(std::uint32_t group) const;
  [[nodiscard]] unsigned compute_allocated_flags(std::uint32_t block) const;
  // The block has become allocated, or ceased to be.
  void count_allocation(SubscriberUsage& subscriber, std::uint32_t block, bool is_allocated);
  // allocated_block_count in ports, as PoolUsage sums it.
  [[nodiscard]] std::uint64_t round_port_count(std::uint32_t address_index, std::uint32_t block_count) const;
  void set_flags(SubscriberUsage& subscriber, std::uint32_t block, unsigned flags);
  bool set_port_bound(SubscriberUsage& subscriber, std::uint32_t block, packet::Protocol protocol,
                      std::uint16_t port, bool is_bound);
  [[nodiscard]] std::uint32_t choose_candidate(PoolIndex pool, std::uint64_t hash, GroupTimeMs now,
                                               QuarantineScope scope) const;
  void reserve_static_blocks(const Policy& policy, bool is_reserved);
  void update_availability(std::uint32_t address_index);

  Relaxed<std::uint32_t> address_count_;
  Relaxed<std::uint32_t> block_count_;
  Relaxed<std::uint32_t> quarantined_group_count_;
  Relaxed<std::uint32_t> quarantine_detail_count_;
  const Policy* policy_ = nullptr;
  LargeArray<Relaxed<std::uint64_t>> large_bitmaps_;  // By group.
  LargeArray<Relaxed<std::uint64_t>> tcp_bitmaps_;    // By group: the ports that are bound to TCP.
  LargeArray<BlockBits> block_bits_;
  LargeArray<std::atomic<std::uint64_t>>
      available_addresses_;  // A bit for each active one with a free block.
  // For two scopes, a bit for each address whose free blocks have no other port. It saves repeated searches.
  LargeArray<std::atomic<std::uint64_t>> exhausted_addresses_;
  std::vector<PoolUsage> pools_;
  GroupTimeMs deferral_end_ms_ = 0;
  std::vector<bool> is_deferred_;  // By address index. It may be shorter.
  std::map<Ipv4Address, std::vector<InheritedPorts>> inherited_ports_;
  std::map<SubscriberName, Ipv4Address> inherited_addresses_;
  // By address index, as BlockBits::used. Those are of the address's block size.
  std::map<std::uint32_t, std::vector<std::uint64_t>> inherited_bits_;
  Extent extent_;
};

}  // namespace ftnat::nat
