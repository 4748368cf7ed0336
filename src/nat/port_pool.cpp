#include "nat/port_pool.h"

#include "base/hash.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kWordBits = 64;

std::uint64_t get_bit(std::uint32_t index) { return std::uint64_t{1} << (index % kWordBits); }

// The first set bit at or after `start`, wrapping at bit_count, in the words that get_word(index) returns.
template <class GetWord>
std::uint32_t find_set_bit(std::uint32_t start, std::uint32_t bit_count, GetWord get_word) {
  const std::uint32_t word_count = (bit_count + kWordBits - 1) / kWordBits;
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
PortPool::PortPool(const NatLayout& layout, CaptureSet& captures)
    : addresses(kAddressTable, Policy::get_max_address_count(layout), captures),
      blocks(kBlockTable, get_max_block_count(layout), captures),
      quarantines(get_max_block_count(layout)),
      block_size_(layout.port_block_size),
      blocks_per_address_(kDynamicPortCount / block_size_),
      bitmap_word_count_((block_size_ + kWordBits - 1) / kWordBits),
      address_word_count_((blocks_per_address_ + kWordBits - 1) / kWordBits),
      large_bitmaps_(count_large_bitmap_words(get_max_block_count(layout))),
      used_blocks_(std::size_t{Policy::get_max_address_count(layout)} * address_word_count_),
      available_addresses_(kMaxExternalAddressCount / kWordBits) {}

void PortPool::install_policy(const Policy& policy, const Policy* previous) {
  if (previous != nullptr) reserve_static_blocks(*previous, false);
  reserve_static_blocks(policy, true);
  policy_ = &policy;
  address_count_.set(std::max(get_address_count(), policy.get_address_count()));
  for (std::uint32_t index = 0; index < get_address_count(); ++index) update_availability(index);
}

void PortPool::reserve_static_blocks(const Policy& policy, bool is_reserved) {
  for (const StaticMapping& mapping : policy.get_settings().static_mappings) {
    const std::uint32_t block = find_block(policy, mapping.external);
    if (block == kNoIndex || std::exchange(blocks.get_derived(block).is_reserved, is_reserved) == is_reserved)
      continue;
    addresses.get_derived(get_address_index(block)).reserved_block_count += is_reserved ? 1 : -1;
    flip_used_bit(block);
  }
}

void PortPool::prefault(const Policy& policy) const {
  const std::size_t block_count = std::size_t{policy.get_address_count()} * blocks_per_address_;
  addresses.prefault(policy.get_address_count());
  blocks.prefault(block_count);
  quarantines.prefault(block_count);
  large_bitmaps_.prefault(count_large_bitmap_words(block_count));
  used_blocks_.prefault(std::size_t{policy.get_address_count()} * address_word_count_);
}

void PortPool::clear() {
  addresses.clear(get_address_count());
  blocks.clear(get_block_count());
  quarantines.clear(get_block_count());
  large_bitmaps_.clear(count_large_bitmap_words(get_block_count()));
  used_blocks_.clear(std::size_t{get_address_count()} * address_word_count_);
  available_addresses_.clear((get_address_count() + kWordBits - 1) / kWordBits);
  address_count_.set(0);
  policy_ = nullptr;
}

std::size_t PortPool::estimate_size_bytes(std::size_t address_count) const {
  const std::size_t block_count = address_count * blocks_per_address_;
  return block_count * (blocks.get_slot_bytes() + sizeof(Tick)) +
         count_large_bitmap_words(block_count) * sizeof(std::uint64_t);
}

std::uint32_t PortPool::find_block(const Policy& policy, Endpoint external) const {
  const auto address_index = policy.find_address_index(external.address);
  if (!address_index || external.port < kFirstDynamicPort) return kNoIndex;
  const std::uint32_t offset = (external.port - kFirstDynamicPort) / block_size_;
  return offset < blocks_per_address_ ? *address_index * blocks_per_address_ + offset : kNoIndex;
}

// The availability bits are relaxed: hints, except under the address's lock, which orders them.
void PortPool::update_availability(std::uint32_t address_index) {
  const bool has_free_block = address_index < policy_->get_address_count() &&
                              policy_->get_address_state(address_index) == AddressState::kActive &&
                              count_used_blocks(address_index) < blocks_per_address_;
  if (has_free_block == is_available(address_index)) return;
  available_addresses_[address_index / kWordBits].fetch_xor(get_bit(address_index),
                                                            std::memory_order_relaxed);
}

bool PortPool::is_available(std::uint32_t address_index) const {
  return (available_addresses_[address_index / kWordBits].load(std::memory_order_relaxed) &
          get_bit(address_index)) != 0;
}

// The emptier of two candidates, which keeps the addresses evenly loaded and leaves each room to grow.
std::uint32_t PortPool::choose_address(std::uint64_t hash) const {
  if (get_address_count() == 0) return kNoIndex;
  const auto find_candidate = [this](std::uint64_t candidate_hash) {
    return find_set_bit(
        reduce_hash(candidate_hash, get_address_count()), get_address_count(),
        [this](std::uint32_t index) { return available_addresses_[index].load(std::memory_order_relaxed); });
  };
  const std::uint32_t first = find_candidate(hash);
  const std::uint32_t second = first == kNoIndex ? kNoIndex : find_candidate(hash << 32);
  if (second == kNoIndex) return first;
  const auto count_blocks = [this](std::uint32_t index) {
    return addresses.get_derived(index).owned_block_count.get();
  };
  return count_blocks(second) < count_blocks(first) ? second : first;
}

void PortPool::flip_used_bit(std::uint32_t block) {
  const std::uint32_t offset = block % blocks_per_address_;
  get_used_blocks(get_address_index(block))[offset / kWordBits] ^= get_bit(offset);
}

std::uint32_t PortPool::count_used_blocks(std::uint32_t address_index) const {
  const AddressUsage& usage = addresses.get_derived(address_index);
  return usage.owned_block_count.get() + usage.reserved_block_count;
}

// Half of the address. It grows so as to stay at most 80% full, which keeps the choice hard to guess.
std::uint32_t PortPool::count_window_blocks(std::uint32_t address_index) const {
  if (!policy_->get_recovery().is_enabled) return blocks_per_address_;
  const std::uint32_t used_count = count_used_blocks(address_index);
  return std::clamp(used_count + used_count / 4 + 1, blocks_per_address_ / 2, blocks_per_address_);
}

bool PortPool::has_spare_blocks(std::uint32_t address_index) const {
  return count_used_blocks(address_index) < blocks_per_address_ * 2 / 3;
}

std::uint32_t PortPool::find_free_block(std::uint32_t address_index, std::uint64_t hash,
                                        GroupTimeMs now) const {
  if (!is_available(address_index)) return kNoIndex;
  if (policy_->get_recovery().is_active(now)) {
    if (const std::uint32_t block = find_reserve_block(address_index, now); block != kNoIndex) return block;
  }
  const std::uint32_t window_count = count_window_blocks(address_index);
  const std::uint32_t start = reduce_hash(hash, window_count);
  const std::uint32_t first_block = address_index * blocks_per_address_;
  prefetch_for_write(blocks.locate(first_block + start));  // The likely result, during the bitmap's miss.
  const std::uint64_t* used_blocks = get_used_blocks(address_index);
  const std::uint32_t offset =
      find_set_bit(start, window_count, [used_blocks](std::uint32_t index) { return ~used_blocks[index]; });
  return offset == kNoIndex ? kNoIndex : first_block + offset;
}

// In order, so that it reaches the blocks that a lost tail may have taken last: downward from the top, or in
// an even generation upward from the window.
std::uint32_t PortPool::find_reserve_block(std::uint32_t address_index, GroupTimeMs now) const {
  const bool is_downward = policy_->get_recovery().generation % 2 == 1;
  const std::uint32_t window_count = count_window_blocks(address_index);
  const std::uint64_t* used_blocks = get_used_blocks(address_index);
  for (std::uint32_t step = 0; step < blocks_per_address_; ++step) {
    const std::uint32_t offset =
        is_downward ? blocks_per_address_ - 1 - step : (window_count + step) % blocks_per_address_;
    const std::uint32_t block = address_index * blocks_per_address_ + offset;
    const std::uint64_t word = used_blocks[offset / kWordBits];
    if (word == UINT64_MAX) step += is_downward ? offset % kWordBits : kWordBits - 1 - offset % kWordBits;
    if ((word & get_bit(offset)) == 0 && blocks.load(block).row.quarantine_end_tick <= get_current_tick(now))
      return block;
  }
  return kNoIndex;
}

std::uint32_t PortPool::find_open_block(const SubscriberUsage& subscriber, std::uint32_t address_index,
                                        bool skips_stale) const {
  std::uint32_t block = subscriber.first_open_block.get();
  while (block != kNoIndex &&
         (get_address_index(block) != address_index || (skips_stale && is_stale(block)))) {
    block = blocks.get_derived(block).next_open_block.get();
  }
  return block;
}

std::uint16_t PortPool::find_free_port(std::uint32_t block, std::uint64_t hash) const {
  const Relaxed<std::uint64_t>* bitmap = get_bitmap(block);
  return get_first_port(block) + find_set_bit(reduce_hash(hash << 32, block_size_), block_size_,
                                              [bitmap](std::uint32_t index) { return ~bitmap[index].get(); });
}

bool PortPool::is_port_used(std::uint32_t block, std::uint16_t port) const {
  const std::uint32_t offset = port - get_first_port(block);
  return (get_bitmap(block)[offset / kWordBits].get() & get_bit(offset)) != 0;
}

OptionalIndex& PortPool::find_list_position(SubscriberUsage& subscriber, std::uint32_t block) const {
  OptionalIndex* position = &subscriber.first_open_block;
  while (position->get() < block) position = &blocks.get_derived(position->get()).next_open_block;
  return *position;
}

void PortPool::insert_open_block(SubscriberUsage& subscriber, std::uint32_t block) const {
  OptionalIndex& position = find_list_position(subscriber, block);
  blocks.get_derived(block).next_open_block.set(position.get());
  position.set(block);
}

void PortPool::remove_open_block(SubscriberUsage& subscriber, std::uint32_t block) const {
  find_list_position(subscriber, block).set(blocks.get_derived(block).next_open_block.get());
}

void PortPool::link_block(SubscriberUsage& subscriber, std::uint32_t block) {
  insert_open_block(subscriber, block);
  subscriber.block_count.add();
  addresses.get_derived(get_address_index(block)).owned_block_count.add();
  flip_used_bit(block);
  update_availability(get_address_index(block));
}

void PortPool::unlink_block(SubscriberUsage& subscriber, std::uint32_t block) {
  remove_open_block(subscriber, block);
  subscriber.block_count.subtract();
  addresses.get_derived(get_address_index(block)).owned_block_count.subtract();
  flip_used_bit(block);
  update_availability(get_address_index(block));
}

void PortPool::link_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port) {
  const std::uint32_t offset = port - get_first_port(block);
  get_bitmap(block)[offset / kWordBits].add(get_bit(offset));
  subscriber.port_count.add();
  auto& port_count = blocks.get_derived(block).port_count;
  port_count.add();
  if (port_count.get() == block_size_) remove_open_block(subscriber, block);
}

void PortPool::unlink_port(SubscriberUsage& subscriber, std::uint32_t block, std::uint16_t port) {
  const std::uint32_t offset = port - get_first_port(block);
  get_bitmap(block)[offset / kWordBits].subtract(get_bit(offset));
  subscriber.port_count.subtract();
  auto& port_count = blocks.get_derived(block).port_count;
  if (port_count.get() == block_size_) insert_open_block(subscriber, block);
  port_count.subtract();
}

}  // namespace ftnat
