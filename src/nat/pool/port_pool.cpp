#include "nat/pool/port_pool.h"

#include "base/hash.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kWordBits = 64;
constexpr int kProbeCount = 8;
constexpr std::uint32_t kMaxUpperTestCount = 512;  // The upper half has 504 blocks of the default size.
constexpr std::uint64_t kHashMultiplier = 0xD1342543DE82EF95ULL;

std::uint32_t count_words(std::uint32_t bit_count) { return (bit_count + kWordBits - 1) / kWordBits; }

std::uint64_t get_bit(std::uint32_t index) { return std::uint64_t{1} << (index % kWordBits); }

// The bound ports from which a group with port_count ports is nearly full. It is part of format level 1.
// Smaller groups never are: after a recovery, a search for a port passes each stale block that was.
int get_nearly_full_count(std::uint32_t port_count) {
  return static_cast<int>(port_count < 32 ? port_count + 1 : port_count - port_count / 8);
}

// Those of that word of a bitmap whose index is at least first_index.
std::uint64_t get_bits_from(std::uint32_t word, std::uint32_t first_index) {
  if (word != first_index / kWordBits) return word < first_index / kWordBits ? 0 : UINT64_MAX;
  return ~(get_bit(first_index) - 1);
}

// The first set bit at or after `start`, wrapping at bit_count, in the words that get_word(index) returns.
template <class GetWord>
std::uint32_t find_set_bit(std::uint32_t start, std::uint32_t bit_count, GetWord get_word) {
  const std::uint32_t word_count = count_words(bit_count);
  std::uint64_t mask = ~(get_bit(start) - 1);
  std::uint32_t index = start / kWordBits;
  for (std::uint32_t step = 0; step <= word_count; ++step) {
    const std::uint64_t word = get_word(index) & mask;
    const std::uint32_t bit = index * kWordBits + std::countr_zero(word);
    if (word != 0 && bit < bit_count) return bit;
    index = index + 1 == word_count ? 0 : index + 1;
    mask = UINT64_MAX;
  }
  return kNoIndex;
}

}  // namespace

// The tables reserve address space for the largest pools, so that a reload can add addresses.
PortPool::PortPool(log::CaptureSet& captures)
    : addresses(kAddressTable, kMaxExternalAddressCount, captures),
      blocks(kBlockTable, kMaxBlockCount, captures),
      quarantined_ports(kQuarantineTable, kMaxGroupCount, captures),
      quarantine_details(kQuarantineDetailTable, kMaxGroupCount, captures),
      quarantines(kMaxBlockCount),
      large_bitmaps_(kMaxGroupCount),
      tcp_bitmaps_(kMaxGroupCount),
      block_bits_(kMaxBlockCount / kWordBits + kMaxExternalAddressCount),
      available_addresses_(kMaxExternalAddressCount / kWordBits),
      exhausted_addresses_(2 * kMaxExternalAddressCount / kWordBits) {}

void PortPool::install_policy(const Policy& policy, const Policy* previous) {
  if (previous != nullptr) reserve_static_blocks(*previous, false);
  policy_ = &policy;
  // An undo still needs the longer layout, until remove_added_addresses().
  if (policy.get_address_count() >= get_address_count()) adopt_layout(policy.get_blocks());
  reserve_static_blocks(policy, true);
  count_quarantine_slots(policy);
  for (std::uint32_t index = 0; index < get_address_count(); ++index) {
    count_idle_assigned_blocks(index);
    update_availability(index);
    forget_exhaustion(index);
  }
  list_pool_addresses();
  list_inherited_blocks();
}

// The tables stay in use after the undo of a policy.
void PortPool::count_quarantine_slots(const Policy& policy) {
  if (policy.get_recovery().end_tick == kNoTick && get_quarantined_group_count() == 0) return;
  quarantined_group_count_.set(get_group_count());
  if (has_ownerless_masks(policy) || get_quarantine_detail_count() != 0)
    quarantine_detail_count_.set(get_group_count());
}

// From the bits, since an undo restores the policy before the rows.
void PortPool::count_idle_assigned_blocks(std::uint32_t address_index) {
  const std::uint32_t assigned_count = policy_->count_assigned_blocks(address_index);
  std::uint32_t idle_count = assigned_count;
  for (std::uint32_t word = 0; word < count_words(assigned_count); ++word)
    idle_count -=
        std::popcount(get_block_bits(address_index)[word].used & ~get_bits_from(word, assigned_count));
  Relaxed<std::uint32_t>& count = addresses.get_derived(address_index).idle_assigned_count;
  if (count.get() != idle_count) count.set(idle_count);
}

void PortPool::adopt_layout(const BlockLayout& layout) {
  BlockLayout::operator=(layout);
  const std::uint32_t address_count = layout.get_address_count();
  address_count_.set(address_count);
  block_count_.set(layout.get_block_count());
  const bool has_large_blocks = layout.get_group_count() != layout.get_block_count();
  extent_ = {std::max(extent_.address_count, address_count),
             std::max(extent_.block_count, layout.get_block_count()),
             std::max(extent_.group_count, layout.get_group_count()),
             std::max(extent_.word_count, layout.get_first_word(address_count)),
             std::max(extent_.large_group_end, has_large_blocks ? layout.get_group_count() : 0)};
}

void PortPool::list_pool_addresses() {
  pools_ = std::vector<PoolUsage>(policy_->get_pool_count());
  for (std::uint32_t index = 0; index < policy_->get_address_count(); ++index) {
    if (!is_active(index)) continue;
    PoolUsage& pool = pools_[policy_->get_pool(index)];
    pool.addresses.push_back(index);
    pool.address_bits.resize(count_words(index + 1));
    pool.address_bits.back() |= get_bit(index);
    pool.allocated_port_count.store(pool.allocated_port_count.load(std::memory_order_relaxed) +
                                        round_port_count(index, count_allocated_blocks(index)),
                                    std::memory_order_relaxed);
  }
  list_preferred_addresses();
}

void PortPool::list_preferred_addresses() {
  if (is_deferred_.empty()) return;
  for (PoolUsage& pool : pools_) {
    pool.preferred_addresses = pool.addresses;
    std::erase_if(pool.preferred_addresses, [this](std::uint32_t index) {
      return index >= is_deferred_.size() || is_deferred_[index];
    });
  }
}

void PortPool::remove_added_addresses() {
  adopt_layout(policy_->get_blocks());
  count_quarantine_slots(*policy_);
}

void PortPool::defer_added_addresses(const Policy& previous, GroupTimeMs now, GroupTimeMs end_ms) {
  if (!has_deferred_addresses(now)) is_deferred_.clear();
  for (std::uint32_t index = 0; index < policy_->get_address_count(); ++index) {
    if (!is_active(index) ||
        (index < previous.get_address_count() && previous.get_address_state(index) == AddressState::kActive))
      continue;
    is_deferred_.resize(policy_->get_address_count());
    is_deferred_[index] = true;
    deferral_end_ms_ = end_ms;
  }
  list_preferred_addresses();
}

void PortPool::vacate_generation(const Policy& policy) {
  const RecoveryQuarantine& recovery = policy.get_recovery();
  if (!recovery.reuses_generation || policy_ == nullptr) return;
  const std::uint32_t previous_generation = policy_->get_recovery().generation;
  if (previous_generation == recovery.generation) return;  // A later reload.
  for (std::uint32_t block = 0; block < get_block_count(); ++block) {
    BlockRow row = blocks.load(block).row;
    if (row.owner == 0 || row.generation != recovery.generation) continue;
    row.generation = previous_generation;
    blocks.store(block, row, policy.get_batch(), 0);
  }
}

void PortPool::reserve_static_blocks(const Policy& policy, bool is_reserved) {
  const auto reserve_block = [&](std::uint32_t block) {
    if (block == kNoIndex || blocks.get_derived(block).is_reserved == is_reserved) return;
    blocks.get_derived(block).is_reserved = is_reserved;
    addresses.get_derived(get_address_index(block)).static_block_count += is_reserved ? 1 : -1;
    flip_used_bit(block);
  };
  for (const StaticMapping& mapping : policy.get_static_mappings()) {
    if (mapping.is_static_address()) continue;  // It is in no pool.
    for (auto [block, end] = policy.find_blocks(mapping); block < end; ++block) reserve_block(block);
  }
  for (const QuarantinedBlock& block : policy.get_data().quarantined_blocks)
    reserve_block(policy.find_block(block.first_port));
}

void PortPool::prefault(const Policy& policy) const {
  const BlockLayout& layout = policy.get_blocks();
  // In runs of addresses with one block size.
  for (std::uint32_t begin = 0, end = 0; end <= policy.get_address_count(); ++end) {
    const bool is_used =
        end < policy.get_address_count() && policy.get_address_state(end) != AddressState::kRetired;
    if (is_used && layout.find_address_range(end).first_address <= begin) continue;
    if (begin < end) prefault_addresses(policy, begin, end);
    begin = is_used ? end : end + 1;
  }
}

void PortPool::prefault_addresses(const Policy& policy, std::uint32_t begin, std::uint32_t end) const {
  const BlockLayout& layout = policy.get_blocks();
  const std::uint32_t first_block = layout.get_first_block(begin);
  const std::uint32_t end_block = layout.get_first_block(end);
  const std::uint32_t first_group = layout.get_first_group(first_block);
  const std::uint32_t end_group = layout.get_first_group(end_block);
  addresses.prefault(end, begin);
  blocks.prefault(end_block, first_block);
  if (policy.get_recovery().end_tick != kNoTick) {
    quarantined_ports.prefault(end_group, first_group);
    if (has_ownerless_masks(policy)) quarantine_details.prefault(end_group, first_group);
  }
  tcp_bitmaps_.prefault(end_group, first_group);
  quarantines.prefault(end_block, first_block);
  if (layout.get_groups_per_block(first_block) != 1) large_bitmaps_.prefault(end_group, first_group);
  block_bits_.prefault(layout.get_first_word(end), layout.get_first_word(begin));
}

void PortPool::clear() {
  addresses.clear(extent_.address_count);
  blocks.clear(extent_.block_count);
  quarantined_ports.clear(get_quarantined_group_count() == 0 ? 0 : extent_.group_count);
  quarantined_group_count_.set(0);
  quarantine_details.clear(get_quarantine_detail_count() == 0 ? 0 : extent_.group_count);
  quarantine_detail_count_.set(0);
  tcp_bitmaps_.clear(extent_.group_count);
  exhausted_addresses_.clear(std::size_t{2} * count_words(extent_.address_count));
  quarantines.clear(extent_.block_count);
  large_bitmaps_.clear(extent_.large_group_end);
  block_bits_.clear(extent_.word_count);
  available_addresses_.clear(count_words(extent_.address_count));
  extent_ = {};
  adopt_layout({});
  pools_.clear();
  deferral_end_ms_ = 0;
  policy_ = nullptr;
}

std::size_t PortPool::estimate_size_bytes(const TableDemand& demand) {
  return demand.block_count * (BlockTable::get_slot_bytes() + sizeof(Tick) + sizeof(std::uint64_t)) +
         demand.large_group_count * 2 * sizeof(std::uint64_t);
}

// The availability bits are relaxed: hints, except under the address's lock, which orders them.
void PortPool::update_availability(std::uint32_t address_index) {
  const bool has_free_block =
      is_active(address_index) && count_used_blocks(address_index) < get_blocks_per_address(address_index);
  if (has_free_block == is_available(address_index)) return;
  available_addresses_[address_index / kWordBits].fetch_xor(get_bit(address_index),
                                                            std::memory_order_relaxed);
}

std::uint64_t PortPool::get_available_word(std::uint32_t word, QuarantineScope scope) const {
  const std::uint64_t bits = available_addresses_[word].load(std::memory_order_relaxed);
  return scope == QuarantineScope::kNone
             ? bits
             : bits & ~get_exhausted_word(word, scope).load(std::memory_order_relaxed);
}

bool PortPool::is_available(std::uint32_t address_index, QuarantineScope scope) const {
  return (get_available_word(address_index / kWordBits, scope) & get_bit(address_index)) != 0;
}

// The exhaustion bits are relaxed like the availability bits.
void PortPool::forget_exhaustion(std::uint32_t address_index) {
  for (const QuarantineScope scope : {QuarantineScope::kTcpPorts, QuarantineScope::kAllPorts}) {
    std::atomic<std::uint64_t>& word = get_exhausted_word(address_index / kWordBits, scope);
    if ((word.load(std::memory_order_relaxed) & get_bit(address_index)) != 0)
      word.fetch_and(~get_bit(address_index), std::memory_order_relaxed);
  }
}

bool PortPool::is_kept_for_others(std::uint32_t address_index, std::uint32_t port_count) const {
  const Range& range = find_address_range(address_index);
  const AddressUsage& usage = addresses.get_derived(address_index);
  return count_allocated_blocks(address_index) + usage.static_block_count >=
             range.blocks_per_address - range.blocks_per_address / 16 &&
         std::uint64_t{port_count} * usage.holder_count.load(std::memory_order_relaxed) >=
             std::uint64_t{range.blocks_per_address} * range.block_size;
}

bool PortPool::is_overloaded(std::uint32_t address_index) const {
  const Range& range = find_address_range(address_index);
  const std::int64_t excess_count =
      std::int64_t{count_allocated_blocks(address_index)} - 1 - range.blocks_per_address / 10;
  if (excess_count <= 0 || !is_active(address_index)) return false;
  const PoolUsage& pool = pools_[policy_->get_pool(address_index)];
  return excess_count * range.block_size * pool.addresses.size() >
         pool.allocated_port_count.load(std::memory_order_relaxed);
}

std::uint32_t PortPool::choose_active_address(PoolIndex pool, std::uint64_t hash) const {
  if (pool == kNoPool || pools_[pool].addresses.empty()) return kNoIndex;
  return pools_[pool].addresses[reduce_hash(hash, pools_[pool].addresses.size())];
}

// Each available address is as likely as any other, unless nearly all of the pool's are full.
std::uint32_t PortPool::choose_candidate(PoolIndex pool, std::uint64_t hash, GroupTimeMs now,
                                         QuarantineScope scope) const {
  const PoolUsage& usage = pools_[pool];
  if (has_deferred_addresses(now) && !usage.preferred_addresses.empty()) {
    for (int probe = 0; probe < kProbeCount; ++probe, hash = hash * kHashMultiplier + 1) {
      const std::uint32_t index =
          usage.preferred_addresses[reduce_hash(hash, usage.preferred_addresses.size())];
      if (is_available(index, scope)) return index;
    }
  }
  std::uint32_t index = kNoIndex;
  for (int probe = 0; probe < kProbeCount; ++probe, hash = hash * kHashMultiplier + 1) {
    index = choose_active_address(pool, hash);
    if (is_available(index, scope)) return index;
  }
  return find_set_bit(index, usage.addresses.back() + 1, [&](std::uint32_t word) {
    return get_available_word(word, scope) & usage.address_bits[word];
  });
}

// The emptier of two candidates, which keeps the addresses evenly loaded and leaves each room to grow.
// A spare block counts half as much as an allocated one.
std::uint32_t PortPool::choose_address(PoolIndex pool, std::uint64_t hash, GroupTimeMs now,
                                       QuarantineScope scope) const {
  if (pool == kNoPool || pools_[pool].addresses.empty()) return kNoIndex;
  const std::uint32_t first = choose_candidate(pool, hash, now, scope);
  const std::uint32_t second =
      first == kNoIndex ? kNoIndex : choose_candidate(pool, std::rotl(hash, 32), now, scope);
  if (second == kNoIndex) return first;
  const auto count_ports = [this](std::uint32_t index) {
    return (addresses.get_derived(index).owned_block_count.get() + count_allocated_blocks(index)) *
           find_address_range(index).block_size;
  };
  return count_ports(second) < count_ports(first) ? second : first;
}

void PortPool::flip_used_bit(std::uint32_t block) {
  const std::uint32_t offset = get_block_offset(block);
  get_block_bits(get_address_index(block))[offset / kWordBits].used ^= get_bit(offset);
}

// The spare bits are relaxed: hints, which a transaction checks against the block's row.
void PortPool::set_spare_bit(std::uint32_t block, bool is_spare) {
  const std::uint32_t offset = get_block_offset(block);
  std::atomic<std::uint64_t>& word = get_block_bits(get_address_index(block))[offset / kWordBits].spare;
  if (((word.load(std::memory_order_relaxed) & get_bit(offset)) != 0) != is_spare)
    word.fetch_xor(get_bit(offset), std::memory_order_relaxed);
}

[[gnu::noinline]] void PortPool::set_flags(SubscriberUsage& subscriber, std::uint32_t block, unsigned flags) {
  const unsigned old_flags = blocks.get_derived(block).get_flags();
  if (flags == old_flags) return;
  blocks.get_derived(block).set_flags(flags);
  BlockTree(blocks, subscriber).update_block(block);
  if ((flags != 0) != (old_flags != 0)) count_allocation(subscriber, block, flags != 0);
}

std::uint64_t PortPool::round_port_count(std::uint32_t address_index, std::uint32_t block_count) const {
  const Range& range = find_address_range(address_index);
  return std::uint64_t{block_count & -std::bit_floor(range.blocks_per_address / 100 | 1)} * range.block_size;
}

void PortPool::count_allocation(SubscriberUsage& subscriber, std::uint32_t block, bool is_allocated) {
  set_spare_bit(block, !is_allocated);
  const std::uint32_t address_index = get_address_index(block);
  AddressUsage& usage = addresses.get_derived(address_index);
  const std::uint32_t change = is_allocated ? 1 : -1;
  if (BlockTree(blocks, subscriber)
          .find_block(get_first_block(address_index), get_first_block(address_index + 1),
                      BlockUsage::kAllocated,
                      [block](std::uint32_t other) { return other != block; }) == kNoIndex)
    usage.holder_count.fetch_add(change, std::memory_order_relaxed);
  const std::uint32_t old_count = usage.allocated_block_count.fetch_add(change, std::memory_order_relaxed);
  const std::uint64_t port_change =
      round_port_count(address_index, old_count + change) - round_port_count(address_index, old_count);
  if (port_change != 0 && is_active(address_index))
    pools_[policy_->get_pool(address_index)].allocated_port_count.fetch_add(port_change,
                                                                            std::memory_order_relaxed);
}

void PortPool::add_allocation_prefetches(std::uint32_t block, PrefetchList& list) const {
  list.add_write(addresses.locate(get_address_index(block)));
  list.add_write(&get_block_bits(get_address_index(block))[get_block_offset(block) / kWordBits]);
}

PortMasks PortPool::get_stored_masks(std::uint32_t group) const {
  const std::uint64_t bits =
      group < get_quarantined_group_count() ? quarantined_ports.load(group).row.bits : 0;
  if (bits == 0 || group >= get_quarantine_detail_count()) return {bits, bits};
  return {bits, bits & ~quarantine_details.load(group).row.short_bits};
}

PortMasks PortPool::get_recorded_masks(const Policy& policy, std::uint32_t group) const {
  const std::uint64_t bits = quarantined_ports.load(group).row.bits;
  if (bits == 0) return {};
  const QuarantineDetailRow details =
      group < get_quarantine_detail_count() ? quarantine_details.load(group).row : QuarantineDetailRow{};
  if (details.end_tick == kNoTick) {
    const RecoveryQuarantine& recovery = policy.get_recovery();
    const BlockRow row = blocks.load(policy.get_blocks().get_block(group)).row;
    const bool has_ended =
        row.owner == 0 || (row.generation != recovery.generation && recovery.has_previous_ended);
    return has_ended ? PortMasks{} : PortMasks{bits, bits};
  }
  const Tick recovery_tick = policy.get_data().recovery_tick;
  const std::uint64_t tcp_bits = details.end_tick > recovery_tick ? bits & ~details.short_bits : 0;
  return {details.short_end_tick > recovery_tick ? bits : tcp_bits, tcp_bits};
}

std::uint64_t PortPool::get_implicitly_reserved_ports(std::uint32_t group) const {
  return policy_->get_data().format_level >= 1 &&
                 std::popcount(get_bound_ports(group)) >= get_nearly_full_count(count_group_ports(group))
             ? get_unbound_ports(group)
             : 0;
}

std::uint64_t PortPool::get_unrecorded_ports(std::uint32_t group) const {
  return get_unbound_ports(group) &
         ~(group < get_quarantined_group_count() ? quarantined_ports.load(group).row.bits : 0);
}

[[gnu::noinline]] unsigned PortPool::compute_allocated_flags(std::uint32_t block) const {
  if (is_full(block)) return BlockUsage::kMapped;
  unsigned flags = BlockUsage::kOpen | (has_no_bound_port(block) ? 0 : BlockUsage::kMapped);
  for (std::uint32_t group = get_first_group(block); group < get_first_group(block + 1); ++group) {
    if (get_unrecorded_ports(group) != 0)
      return flags | BlockUsage::kOpenForTcp | BlockUsage::kOpenInQuarantine;
    if ((get_unbound_ports(group) & ~get_stored_masks(group).tcp_bits) != 0) flags |= BlockUsage::kOpenForTcp;
  }
  return flags;
}

void PortPool::update_block(SubscriberUsage& subscriber, std::uint32_t block) {
  set_flags(subscriber, block, compute_flags(block));
}

bool PortPool::is_spare(std::uint32_t block) const {
  const BlockRow row = blocks.load(block).row;
  return row.owner != 0 && row.quarantine_end_tick == kNoTick && has_no_bound_port(block);
}

std::uint32_t PortPool::find_spare_block(std::uint32_t address_index, std::uint64_t hash) const {
  const BlockBits* bits = get_block_bits(address_index);
  const std::uint32_t block_count = get_blocks_per_address(address_index);
  const std::uint32_t first_offset =
      is_active(address_index) ? policy_->count_assigned_blocks(address_index) : 0;
  if (first_offset == block_count) return kNoIndex;
  const std::uint32_t offset = find_set_bit(
      first_offset + reduce_hash(hash, block_count - first_offset), block_count, [&](std::uint32_t word) {
        return bits[word].spare.load(std::memory_order_relaxed) & get_bits_from(word, first_offset);
      });
  return offset == kNoIndex ? kNoIndex : get_first_block(address_index) + offset;
}

std::uint32_t PortPool::count_spare_blocks(std::uint32_t address_index) const {
  const std::uint32_t owned_count = addresses.get_derived(address_index).owned_block_count.get();
  return owned_count - std::min(owned_count, count_allocated_blocks(address_index));
}

std::uint32_t PortPool::count_used_blocks(std::uint32_t address_index) const {
  const AddressUsage& usage = addresses.get_derived(address_index);
  return usage.owned_block_count.get() + usage.static_block_count + usage.idle_assigned_count.get();
}

template <class Predicate>
std::uint32_t PortPool::find_free_block_in(std::uint32_t address_index, std::uint32_t begin_offset,
                                           std::uint32_t end_offset, std::uint64_t hash, Predicate predicate,
                                           std::uint32_t max_test_count) const {
  begin_offset = std::max(begin_offset, policy_->count_assigned_blocks(address_index));
  if (!is_available(address_index) || begin_offset >= end_offset) return kNoIndex;
  const std::uint32_t start = begin_offset + reduce_hash(hash, end_offset - begin_offset);
  const std::uint32_t first_block = get_first_block(address_index);
  prefetch_for_write(blocks.locate(first_block + start));  // The likely result, during the bitmap's miss.
  const BlockBits* bits = get_block_bits(address_index);
  for (const auto& [begin, end] : {std::pair(start, end_offset), std::pair(begin_offset, start)}) {
    for (std::uint32_t word = begin / kWordBits; word < count_words(end); ++word) {
      for (std::uint64_t free_bits =
               ~bits[word].used & get_bits_from(word, begin) & ~get_bits_from(word, end);
           free_bits != 0; free_bits &= free_bits - 1) {
        const std::uint32_t block = first_block + word * kWordBits + std::countr_zero(free_bits);
        if (predicate(block)) return block;
        if (--max_test_count == 0) return kNoIndex;
      }
    }
  }
  return kNoIndex;
}

bool PortPool::has_usable_port(std::uint32_t block, QuarantineScope scope) const {
  if (scope == QuarantineScope::kNone || get_quarantine_detail_count() == 0) return true;
  for (std::uint32_t group = get_first_group(block); group < get_first_group(block + 1); ++group) {
    if ((get_unbound_ports(group) & ~get_recorded_masks(*policy_, group).get_ports(scope)) != 0) return true;
  }
  return false;
}

// Under one policy the masks of a free block never change, so an exhaustion lasts until the next release.
std::uint32_t PortPool::find_free_block(std::uint32_t address_index, std::uint64_t hash,
                                        QuarantineScope scope) {
  if (!is_available(address_index, scope)) return kNoIndex;
  const auto is_usable = [&](std::uint32_t block) { return has_usable_port(block, scope); };
  const std::uint32_t block_count = get_blocks_per_address(address_index);
  std::uint32_t block = kNoIndex;
  if (count_used_blocks(address_index) < block_count * 2 / 5)
    block = find_free_block_in(address_index, 0, get_lower_block_count(address_index), hash, is_usable);
  if (block == kNoIndex) block = find_free_block_in(address_index, 0, block_count, hash, is_usable);
  if (block == kNoIndex && scope != QuarantineScope::kNone)
    get_exhausted_word(address_index / kWordBits, scope)
        .fetch_or(get_bit(address_index), std::memory_order_relaxed);
  return block;
}

std::uint32_t PortPool::find_free_upper_block(std::uint32_t address_index, std::uint64_t hash,
                                              QuarantineScope scope) const {
  const auto has_no_mask = [&](std::uint32_t block) {
    for (std::uint32_t group = get_first_group(block); group < get_first_group(block + 1); ++group) {
      if (get_recorded_masks(*policy_, group).get_ports(scope) != 0) return false;
    }
    return true;
  };
  // Forwards take the highest free ports, so the top eighth comes last, and from its lowest block.
  const std::uint32_t block_count = get_blocks_per_address(address_index);
  const std::uint32_t top_offset =
      block_count - (block_count - policy_->count_assigned_blocks(address_index)) / 8;
  const std::uint32_t block = find_free_block_in(address_index, get_lower_block_count(address_index),
                                                 top_offset, hash, has_no_mask, kMaxUpperTestCount);
  return block != kNoIndex ? block
                           : find_free_block_in(address_index, top_offset, block_count, /*hash=*/0,
                                                has_no_mask, kMaxUpperTestCount);
}

bool PortPool::is_free(std::uint32_t block) const {
  const std::uint32_t offset = get_block_offset(block);
  return is_active(get_address_index(block)) &&
         (get_block_bits(get_address_index(block))[offset / kWordBits].used & get_bit(offset)) == 0;
}

void PortPool::inherit_holdings(std::span<const NatEvent> holdings) {
  for (const NatEvent& holding : holdings) {
    if (holding.last_port < kFirstDynamicPort) continue;
    const unsigned port_count = holding.last_port - holding.first_port + 1U;
    const unsigned size = holding.assigned_block_size != 0 ? holding.assigned_block_size : port_count;
    for (unsigned index = 0; index < port_count / size; ++index) {
      const unsigned first_port = holding.first_port + index * size;
      const SubscriberName holder = holding.assigned_block_size != 0
                                        ? SubscriberName(Ipv4Address{holding.inside_address.value + index})
                                        : holding.get_subscriber();
      inherited_ports_[holding.external_address].push_back(
          {static_cast<std::uint16_t>(std::max<unsigned>(first_port, kFirstDynamicPort)),
           static_cast<std::uint16_t>(first_port + size - 1), holder});
      inherited_addresses_.emplace(holder, holding.external_address);
    }
  }
  if (policy_ != nullptr) list_inherited_blocks();
}

// An address's index and block size are known only with a policy. They stay while it is in a pool.
void PortPool::list_inherited_blocks() {
  std::map<std::uint32_t, std::vector<std::uint64_t>> bits_by_index;
  for (const auto& [address, port_ranges] : inherited_ports_) {
    const auto index = policy_->find_address_index(address);
    if (!index) continue;
    const Range& range = find_address_range(*index);
    std::vector<std::uint64_t>& bits = bits_by_index[*index];
    bits.resize(range.words_per_address);
    for (const auto& [first_port, last_port, holder] : port_ranges) {
      const std::uint32_t end_offset =
          std::min((last_port - kFirstDynamicPort) / range.block_size + 1, range.blocks_per_address);
      for (std::uint32_t offset = (first_port - kFirstDynamicPort) / range.block_size; offset < end_offset;
           ++offset)
        bits[offset / kWordBits] |= get_bit(offset);
    }
  }
  inherited_bits_ = std::move(bits_by_index);
}

bool PortPool::avoids_inherited_blocks(const Policy& policy, GroupTimeMs now) {
  return now < GroupTimeMs{policy.get_settings().timeouts.port_block_quarantine_ms} &&
         !policy.get_recovery().is_active(now);
}

std::uint32_t PortPool::count_inherited_blocks(const Policy& policy, std::uint32_t address_index,
                                               GroupTimeMs now) const {
  if (inherited_bits_.empty() || !avoids_inherited_blocks(policy, now)) return 0;
  const auto inherited = inherited_bits_.find(address_index);
  if (inherited == inherited_bits_.end()) return 0;
  std::uint32_t count = 0;
  for (const std::uint64_t word : inherited->second) count += std::popcount(word);
  return count;
}

std::uint32_t PortPool::find_uninherited_block(std::uint32_t address_index, std::uint64_t hash) {
  const auto inherited = inherited_bits_.find(address_index);
  if (inherited == inherited_bits_.end()) return find_free_block(address_index, hash);
  const auto is_uninherited = [&](std::uint32_t block) {
    const std::uint32_t offset = block - get_first_block(address_index);
    return (inherited->second[offset / kWordBits] & get_bit(offset)) == 0;
  };
  const std::uint32_t block =
      find_free_block_in(address_index, 0, get_lower_block_count(address_index), hash, is_uninherited);
  return block != kNoIndex ? block
                           : find_free_block_in(address_index, 0, get_blocks_per_address(address_index), hash,
                                                is_uninherited);
}

std::uint32_t PortPool::find_own_inherited_block(std::uint32_t address_index, SubscriberName holder) const {
  const auto entry = inherited_ports_.find(policy_->get_address(address_index));
  if (entry == inherited_ports_.end()) return kNoIndex;
  const std::vector<InheritedPorts>& holdings = entry->second;
  const std::uint32_t block_size = get_address_block_size(address_index);
  for (const InheritedPorts& own : holdings) {
    if (own.holder != holder) continue;
    const std::uint32_t end_offset =
        std::min((own.last_port - kFirstDynamicPort) / block_size + 1, get_blocks_per_address(address_index));
    for (std::uint32_t offset = (own.first_port - kFirstDynamicPort) / block_size; offset < end_offset;
         ++offset) {
      const std::uint32_t block = get_first_block(address_index) + offset;
      // The previous group may have had smaller blocks.
      const auto is_shared = [&](const InheritedPorts& other) {
        return other.holder != holder && other.first_port <= get_last_port(block) &&
               other.last_port >= get_first_port(block);
      };
      if (offset >= policy_->count_assigned_blocks(address_index) && is_free(block) &&
          std::none_of(holdings.begin(), holdings.end(), is_shared))
        return block;
    }
  }
  return kNoIndex;
}

std::optional<std::uint32_t> PortPool::find_inherited_address(SubscriberName holder) const {
  const auto entry = inherited_addresses_.find(holder);
  return entry == inherited_addresses_.end() ? std::nullopt : policy_->find_address_index(entry->second);
}

bool PortPool::is_port_used(std::uint32_t block, std::uint16_t port) const {
  const std::uint32_t offset = port - get_first_port(block);
  return (get_bitmap(block)[offset / kWordBits].get() & get_bit(offset)) != 0;
}

void PortPool::link_block(SubscriberUsage& subscriber, std::uint32_t block) {
  BlockTree(blocks, subscriber).insert_block(block);
  addresses.get_derived(get_address_index(block)).owned_block_count.add();
  if (policy_->is_assigned_block(block))
    addresses.get_derived(get_address_index(block)).idle_assigned_count.subtract();
  flip_used_bit(block);
  if (is_spare(block)) set_spare_bit(block, true);
  update_block(subscriber, block);
  update_availability(get_address_index(block));
}

void PortPool::unlink_block(SubscriberUsage& subscriber, std::uint32_t block) {
  set_flags(subscriber, block, 0);
  BlockTree(blocks, subscriber).erase_block(block);
  addresses.get_derived(get_address_index(block)).owned_block_count.subtract();
  if (policy_->is_assigned_block(block))
    addresses.get_derived(get_address_index(block)).idle_assigned_count.add();
  flip_used_bit(block);
  set_spare_bit(block, false);
  update_availability(get_address_index(block));
  forget_exhaustion(get_address_index(block));
}

[[gnu::flatten]] bool PortPool::set_port_bound(SubscriberUsage& subscriber, std::uint32_t block,
                                               packet::Protocol protocol, std::uint16_t port, bool is_bound) {
  const std::uint32_t offset = port - get_first_port(block);
  Relaxed<std::uint64_t>& bitmap = get_bitmap(block)[offset / kWordBits];
  bitmap.set(bitmap.get() ^ get_bit(offset));
  if (protocol == packet::Protocol::kTcp) {
    Relaxed<std::uint64_t>& tcp_bitmap = tcp_bitmaps_[get_first_group(block) + offset / kWordBits];
    tcp_bitmap.set(tcp_bitmap.get() ^ get_bit(offset));
  }
  if (get_groups_per_block(block) != 1) blocks.get_derived(block).bound_ports.add(is_bound ? 1 : -1);
  // With another bound port and another free one in the group, no flag depends on this port.
  if ((bitmap.get() & ~get_bit(offset)) == 0 ||
      (get_unrecorded_ports(get_first_group(block) + offset / kWordBits) & ~get_bit(offset)) == 0)
    set_flags(subscriber, block, compute_allocated_flags(block));
  const int bound_count = std::popcount(bitmap.get());
  if (bound_count < get_nearly_full_count(32)) return false;  // No group is nearly full with fewer.
  const int excess_count =
      bound_count - get_nearly_full_count(count_group_ports(get_first_group(block) + offset / kWordBits));
  return is_bound ? excess_count == 0 : excess_count >= 0;
}

}  // namespace ftnat::nat
