#include "nat/pool/port_pool.h"

#include "base/hash.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kWordBits = 64;
constexpr int kProbeCount = 8;
constexpr std::uint64_t kHashMultiplier = 0xD1342543DE82EF95ULL;

std::uint32_t count_words(std::uint32_t bit_count) { return (bit_count + kWordBits - 1) / kWordBits; }

std::uint64_t get_bit(std::uint32_t index) { return std::uint64_t{1} << (index % kWordBits); }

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

std::size_t get_max_block_count(const NatLayout& layout) {
  return std::size_t{Policy::get_max_address_count(layout)} * (kDynamicPortCount / layout.port_block_size);
}

}  // namespace

// The tables reserve address space for the largest pool, so that a reload can add addresses.
PortPool::PortPool(const NatLayout& layout, log::CaptureSet& captures)
    : addresses(kAddressTable, Policy::get_max_address_count(layout), captures),
      blocks(kBlockTable, get_max_block_count(layout), captures),
      quarantined_ports(kQuarantineTable, get_max_block_count(layout) * count_words(layout.port_block_size),
                        captures),
      quarantines(get_max_block_count(layout)),
      block_size_(layout.port_block_size),
      blocks_per_address_(kDynamicPortCount / block_size_),
      groups_per_block_(count_words(block_size_)),
      address_word_count_(count_words(blocks_per_address_)),
      count_step_(std::bit_floor(blocks_per_address_ / 100 | 1)),
      large_bitmaps_(count_large_bitmap_words(get_max_block_count(layout))),
      block_bits_(std::size_t{Policy::get_max_address_count(layout)} * address_word_count_),
      available_addresses_(kMaxExternalAddressCount / kWordBits) {}

void PortPool::install_policy(const Policy& policy, const Policy* previous) {
  if (previous != nullptr) reserve_static_blocks(*previous, false);
  reserve_static_blocks(policy, true);
  policy_ = &policy;
  address_count_.set(std::max(get_address_count(), policy.get_address_count()));
  if (policy.get_recovery().end_tick != kNoTick)
    quarantined_group_count_.set(get_block_count() * groups_per_block_);
  active_addresses_.clear();
  for (std::uint32_t index = 0; index < get_address_count(); ++index) {
    update_availability(index);
    if (is_active(index)) active_addresses_.push_back(index);
  }
  std::uint32_t block_count = 0;
  for (const std::uint32_t index : active_addresses_)
    block_count += count_allocated_blocks(index) & -count_step_;
  allocated_block_count_.store(block_count, std::memory_order_relaxed);
}

void PortPool::remove_added_addresses() {
  max_removed_end_index_ = std::max(max_removed_end_index_, get_address_count());
  address_count_.set(policy_->get_address_count());
  if (get_quarantined_group_count() != 0) quarantined_group_count_.set(get_block_count() * groups_per_block_);
}

void PortPool::defer_added_addresses(const Policy& previous, GroupTimeMs now, GroupTimeMs end_ms) {
  const auto is_added = [&](std::uint32_t index) {
    return index >= previous.get_address_count() ||
           previous.get_address_state(index) != AddressState::kActive;
  };
  if (std::ranges::none_of(active_addresses_, is_added)) return;
  if (!has_deferred_addresses(now)) preferred_addresses_ = active_addresses_;
  std::erase_if(preferred_addresses_, is_added);
  deferral_end_ms_ = end_ms;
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
  const auto reserve_block = [&](Endpoint external) {
    const std::uint32_t block = find_block(policy, external);
    if (block == kNoIndex || blocks.get_derived(block).is_reserved == is_reserved) return;
    blocks.get_derived(block).is_reserved = is_reserved;
    addresses.get_derived(get_address_index(block)).static_block_count += is_reserved ? 1 : -1;
    flip_used_bit(block);
  };
  for (const StaticMapping& mapping : policy.get_settings().static_mappings) reserve_block(mapping.external);
  for (const QuarantinedBlock& block : policy.get_data().quarantined_blocks) reserve_block(block.first_port);
}

void PortPool::prefault(const Policy& policy) const {
  for (std::uint32_t begin = 0, end = 0; end <= policy.get_address_count(); ++end) {
    if (end < policy.get_address_count() && policy.get_address_state(end) != AddressState::kRetired) continue;
    if (begin < end) prefault_addresses(begin, end, policy.get_recovery().end_tick != kNoTick);
    begin = end + 1;
  }
}

void PortPool::prefault_addresses(std::size_t begin, std::size_t end, bool has_quarantine) const {
  const std::size_t first_block = begin * blocks_per_address_;
  const std::size_t end_block = end * blocks_per_address_;
  addresses.prefault(end, begin);
  blocks.prefault(end_block, first_block);
  if (has_quarantine)
    quarantined_ports.prefault(end_block * groups_per_block_, first_block * groups_per_block_);
  quarantines.prefault(end_block, first_block);
  large_bitmaps_.prefault(count_large_bitmap_words(end_block), count_large_bitmap_words(first_block));
  block_bits_.prefault(end * address_word_count_, begin * address_word_count_);
}

void PortPool::clear() {
  address_count_.set(std::max(get_address_count(), std::exchange(max_removed_end_index_, 0)));
  addresses.clear(get_address_count());
  blocks.clear(get_block_count());
  quarantined_ports.clear(get_quarantined_group_count());
  quarantined_group_count_.set(0);
  quarantines.clear(get_block_count());
  large_bitmaps_.clear(count_large_bitmap_words(get_block_count()));
  block_bits_.clear(std::size_t{get_address_count()} * address_word_count_);
  available_addresses_.clear(count_words(get_address_count()));
  address_count_.set(0);
  active_addresses_.clear();
  deferral_end_ms_ = 0;
  policy_ = nullptr;
}

std::size_t PortPool::estimate_size_bytes(std::size_t address_count) const {
  const std::size_t block_count = address_count * blocks_per_address_;
  return block_count * (blocks.get_slot_bytes() + sizeof(Tick)) +
         count_large_bitmap_words(block_count) * sizeof(std::uint64_t);
}

bool PortPool::is_active(std::uint32_t address_index) const {
  return address_index < policy_->get_address_count() &&
         (active_addresses_.size() == policy_->get_address_count() ||  // Saves a cache miss.
          policy_->get_address_state(address_index) == AddressState::kActive);
}

// The availability bits are relaxed: hints, except under the address's lock, which orders them.
void PortPool::update_availability(std::uint32_t address_index) {
  const bool has_free_block =
      is_active(address_index) && count_used_blocks(address_index) < blocks_per_address_;
  if (has_free_block == is_available(address_index)) return;
  available_addresses_[address_index / kWordBits].fetch_xor(get_bit(address_index),
                                                            std::memory_order_relaxed);
}

bool PortPool::is_available(std::uint32_t address_index) const {
  return (available_addresses_[address_index / kWordBits].load(std::memory_order_relaxed) &
          get_bit(address_index)) != 0;
}

bool PortPool::is_overloaded(std::uint32_t address_index) const {
  const std::int64_t excess_count =
      std::int64_t{count_allocated_blocks(address_index)} - 1 - blocks_per_address_ / 10;
  return excess_count > 0 && excess_count * std::ssize(active_addresses_) >
                                 allocated_block_count_.load(std::memory_order_relaxed);
}

std::uint32_t PortPool::choose_active_address(std::uint64_t hash) const {
  return active_addresses_.empty() ? kNoIndex
                                   : active_addresses_[reduce_hash(hash, active_addresses_.size())];
}

// Each available address is as likely as any other, unless nearly all active ones are full.
std::uint32_t PortPool::choose_candidate(std::uint64_t hash, GroupTimeMs now) const {
  if (has_deferred_addresses(now) && !preferred_addresses_.empty()) {
    for (int probe = 0; probe < kProbeCount; ++probe, hash = hash * kHashMultiplier + 1) {
      const std::uint32_t index = preferred_addresses_[reduce_hash(hash, preferred_addresses_.size())];
      if (is_available(index)) return index;
    }
  }
  std::uint32_t index = kNoIndex;
  for (int probe = 0; probe < kProbeCount; ++probe, hash = hash * kHashMultiplier + 1) {
    index = choose_active_address(hash);
    if (is_available(index)) return index;
  }
  return find_set_bit(index, get_address_count(), [this](std::uint32_t word) {
    return available_addresses_[word].load(std::memory_order_relaxed);
  });
}

// The emptier of two candidates, which keeps the addresses evenly loaded and leaves each room to grow.
// A spare block counts half as much as an allocated one.
std::uint32_t PortPool::choose_address(std::uint64_t hash, GroupTimeMs now) const {
  if (active_addresses_.empty()) return kNoIndex;
  const std::uint32_t first = choose_candidate(hash, now);
  const std::uint32_t second = first == kNoIndex ? kNoIndex : choose_candidate(std::rotl(hash, 32), now);
  if (second == kNoIndex) return first;
  const auto count_blocks = [this](std::uint32_t index) {
    return addresses.get_derived(index).owned_block_count.get() + count_allocated_blocks(index);
  };
  return count_blocks(second) < count_blocks(first) ? second : first;
}

void PortPool::flip_used_bit(std::uint32_t block) {
  const std::uint32_t offset = block % blocks_per_address_;
  get_block_bits(get_address_index(block))[offset / kWordBits].used ^= get_bit(offset);
}

// The spare bits are relaxed: hints, which a transaction checks against the block's row.
void PortPool::set_spare_bit(std::uint32_t block, bool is_spare) {
  const std::uint32_t offset = block % blocks_per_address_;
  std::atomic<std::uint64_t>& word = get_block_bits(get_address_index(block))[offset / kWordBits].spare;
  if (((word.load(std::memory_order_relaxed) & get_bit(offset)) != 0) != is_spare)
    word.fetch_xor(get_bit(offset), std::memory_order_relaxed);
}

void PortPool::set_flags(SubscriberUsage& subscriber, std::uint32_t block, unsigned flags) {
  const unsigned old_flags = blocks.get_derived(block).flags;
  if (flags == old_flags) return;
  blocks.get_derived(block).flags = flags;
  BlockTree(blocks, subscriber).update_block(block);
  const bool is_allocated = flags != 0;
  if (is_allocated == (old_flags != 0)) return;
  set_spare_bit(block, !is_allocated);
  const std::uint32_t address_index = get_address_index(block);
  const std::uint32_t change = is_allocated ? 1 : -1;
  const std::uint32_t old_count =
      addresses.get_derived(address_index).allocated_block_count.fetch_add(change, std::memory_order_relaxed);
  const std::uint32_t rounded_change = ((old_count + change) & -count_step_) - (old_count & -count_step_);
  if (rounded_change != 0 && is_active(address_index))
    allocated_block_count_.fetch_add(rounded_change, std::memory_order_relaxed);
}

void PortPool::add_allocation_prefetches(std::uint32_t block, PrefetchList& list) const {
  list.add_write(addresses.locate(get_address_index(block)));
  list.add_write(&get_block_bits(get_address_index(block))[block % blocks_per_address_ / kWordBits]);
}

std::uint64_t PortPool::get_unrecorded_ports(std::uint32_t group) const {
  return get_unbound_ports(group) &
         ~(group < get_quarantined_group_count() ? quarantined_ports.load(group).row.bits : 0);
}

unsigned PortPool::compute_allocated_flags(std::uint32_t block) const {
  const std::uint32_t port_count = count_bound_ports(block);
  if (port_count == block_size_) return BlockUsage::kMapped;
  const unsigned flags = BlockUsage::kOpen | (port_count != 0 ? BlockUsage::kMapped : 0);
  for (std::uint32_t group = get_first_group(block); group < get_first_group(block + 1); ++group) {
    if (get_unrecorded_ports(group) != 0) return flags | BlockUsage::kOpenInQuarantine;
  }
  return flags;
}

void PortPool::update_block(SubscriberUsage& subscriber, std::uint32_t block) {
  set_flags(subscriber, block, compute_flags(block));
}

bool PortPool::is_spare(std::uint32_t block) const {
  const BlockRow row = blocks.load(block).row;
  return row.owner != 0 && row.quarantine_end_tick == kNoTick && count_bound_ports(block) == 0;
}

std::uint32_t PortPool::find_spare_block(std::uint32_t address_index, std::uint64_t hash) const {
  const BlockBits* bits = get_block_bits(address_index);
  const std::uint32_t offset =
      find_set_bit(reduce_hash(hash, blocks_per_address_), blocks_per_address_,
                   [bits](std::uint32_t word) { return bits[word].spare.load(std::memory_order_relaxed); });
  return offset == kNoIndex ? kNoIndex : address_index * blocks_per_address_ + offset;
}

std::uint32_t PortPool::count_spare_blocks(std::uint32_t address_index) const {
  const std::uint32_t owned_count = addresses.get_derived(address_index).owned_block_count.get();
  return owned_count - std::min(owned_count, count_allocated_blocks(address_index));
}

std::uint32_t PortPool::count_used_blocks(std::uint32_t address_index) const {
  const AddressUsage& usage = addresses.get_derived(address_index);
  return usage.owned_block_count.get() + usage.static_block_count;
}

std::uint32_t PortPool::find_free_block(std::uint32_t address_index, std::uint64_t hash) const {
  const bool is_sparse = count_used_blocks(address_index) < blocks_per_address_ * 2 / 5;
  return find_free_block_in(address_index, 0, is_sparse ? get_lower_block_count() : blocks_per_address_,
                            hash);
}

bool PortPool::is_free(std::uint32_t block) const {
  const std::uint32_t offset = block % blocks_per_address_;
  return is_active(get_address_index(block)) &&
         (get_block_bits(get_address_index(block))[offset / kWordBits].used & get_bit(offset)) == 0;
}

void PortPool::inherit_holdings(std::span<const NatEvent> holdings) {
  for (const NatEvent& holding : holdings) {
    if (holding.last_port < kFirstDynamicPort) continue;
    std::vector<std::uint64_t>& bits = inherited_bits_[holding.external_address];
    bits.resize(address_word_count_);
    const std::uint32_t first_offset =
        (std::max<std::uint32_t>(holding.first_port, kFirstDynamicPort) - kFirstDynamicPort) / block_size_;
    const std::uint32_t end_offset =
        std::min((holding.last_port - kFirstDynamicPort) / block_size_ + 1, blocks_per_address_);
    for (std::uint32_t offset = first_offset; offset < end_offset; ++offset)
      bits[offset / kWordBits] |= get_bit(offset);
  }
}

bool PortPool::avoids_inherited_blocks(const Policy& policy, GroupTimeMs now) {
  return now < GroupTimeMs{policy.get_settings().timeouts.port_block_quarantine_ms} &&
         !policy.get_recovery().is_active(now);
}

std::uint32_t PortPool::count_inherited_blocks(const Policy& policy, std::uint32_t address_index,
                                               GroupTimeMs now) const {
  if (inherited_bits_.empty() || !avoids_inherited_blocks(policy, now)) return 0;
  const auto inherited = inherited_bits_.find(policy.get_address(address_index));
  if (inherited == inherited_bits_.end()) return 0;
  std::uint32_t count = 0;
  for (const std::uint64_t word : inherited->second) count += std::popcount(word);
  return count;
}

std::uint32_t PortPool::find_uninherited_block(std::uint32_t address_index, std::uint64_t hash) const {
  const auto inherited = inherited_bits_.find(policy_->get_address(address_index));
  if (inherited == inherited_bits_.end()) return find_free_block(address_index, hash);
  const std::uint64_t* bits = inherited->second.data();
  const std::uint32_t block = find_free_block_in(address_index, 0, get_lower_block_count(), hash, bits);
  return block != kNoIndex ? block : find_free_block_in(address_index, 0, blocks_per_address_, hash, bits);
}

std::uint32_t PortPool::find_free_block_in(std::uint32_t address_index, std::uint32_t begin_offset,
                                           std::uint32_t end_offset, std::uint64_t hash,
                                           const std::uint64_t* excluded_bits) const {
  if (!is_available(address_index) || begin_offset == end_offset) return kNoIndex;
  const std::uint32_t start = begin_offset + reduce_hash(hash, end_offset - begin_offset);
  const std::uint32_t first_block = address_index * blocks_per_address_;
  prefetch_for_write(blocks.locate(first_block + start));  // The likely result, during the bitmap's miss.
  const BlockBits* bits = get_block_bits(address_index);
  const std::uint32_t offset = find_set_bit(start, end_offset, [&](std::uint32_t word) -> std::uint64_t {
    if (word < begin_offset / kWordBits) return 0;
    return ~(bits[word].used | (excluded_bits != nullptr ? excluded_bits[word] : 0) |
             (word == begin_offset / kWordBits ? get_bit(begin_offset) - 1 : 0));
  });
  return offset == kNoIndex ? kNoIndex : first_block + offset;
}

std::uint16_t PortPool::get_port(std::uint32_t group, std::uint32_t bit) const {
  const std::uint32_t block = get_block(group);
  return get_first_port(block) + (group - block * groups_per_block_) * kWordBits + bit;
}

std::uint64_t PortPool::get_unbound_ports(std::uint32_t group) const {
  const std::uint32_t port_count = block_size_ - (group - get_block(group) * groups_per_block_) * kWordBits;
  return ~get_bound_ports(group) & (port_count >= kWordBits ? UINT64_MAX : get_bit(port_count) - 1);
}

bool PortPool::is_port_used(std::uint32_t block, std::uint16_t port) const {
  const std::uint32_t offset = port - get_first_port(block);
  return (get_bitmap(block)[offset / kWordBits].get() & get_bit(offset)) != 0;
}

void PortPool::link_block(SubscriberUsage& subscriber, std::uint32_t block) {
  BlockTree(blocks, subscriber).insert_block(block);
  subscriber.block_count.add();
  addresses.get_derived(get_address_index(block)).owned_block_count.add();
  flip_used_bit(block);
  if (is_spare(block)) set_spare_bit(block, true);
  update_block(subscriber, block);
  update_availability(get_address_index(block));
}

void PortPool::unlink_block(SubscriberUsage& subscriber, std::uint32_t block) {
  set_flags(subscriber, block, 0);
  BlockTree(blocks, subscriber).erase_block(block);
  subscriber.block_count.subtract();
  addresses.get_derived(get_address_index(block)).owned_block_count.subtract();
  flip_used_bit(block);
  set_spare_bit(block, false);
  update_availability(get_address_index(block));
}

void PortPool::set_port_bound(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port,
                              bool is_bound) {
  const std::uint32_t offset = port - get_first_port(block);
  Relaxed<std::uint64_t>& bitmap = get_bitmap(block)[offset / kWordBits];
  bitmap.set(bitmap.get() ^ get_bit(offset));
  if (groups_per_block_ != 1) blocks.get_derived(block).bound_ports.add(is_bound ? 1 : -1);
  subscriber.port_count.add(is_bound ? 1 : -1);
  // With another bound port and another free one in the group, no flag depends on this port.
  if ((bitmap.get() & ~get_bit(offset)) == 0 ||
      (get_unrecorded_ports(get_first_group(block) + offset / kWordBits) & ~get_bit(offset)) == 0)
    set_flags(subscriber, block, compute_allocated_flags(block));
}

void PortPool::link_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port) {
  set_port_bound(subscriber, block, port, true);
}

void PortPool::unlink_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port) {
  set_port_bound(subscriber, block, port, false);
}

}  // namespace ftnat::nat
