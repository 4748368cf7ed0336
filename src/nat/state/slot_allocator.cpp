#include "nat/state/slot_allocator.h"

#include <algorithm>

namespace ftnat::nat {

namespace {

// The shares are at most about a thousandth of the slots, and none under a low limit, which is exact.
std::uint32_t compute_group_size(std::size_t slot_count, std::size_t writer_count) {
  return std::clamp<std::size_t>(slot_count / (2048 * writer_count), 1, 256);
}

}  // namespace

SlotAllocator::SlotAllocator(ConnectionTable& table, std::size_t writer_count)
    : table_(table),
      group_size_(compute_group_size(table.get_slot_count(), writer_count)),
      caches_(writer_count),
      free_bits_((table.get_slot_count() / kPageSlots + 1) * (kPageSlots / kWordBits)),
      is_page_indexed_(table.get_slot_count() / kPageSlots + 1) {
  for (Cache& cache : caches_) cache.slots.reserve(group_size_);
  end_slot_.set(1);
}

std::uint32_t SlotAllocator::allocate(std::size_t writer, std::uint32_t limit, BatchIndex open_batch) {
  Cache& cache = caches_[writer];
  if ((cache.share == 0 || taken_count_.get() > limit) && !renew_share(cache, limit)) return kNoSlot;
  return take_slot(cache, limit, open_batch);
}

std::uint32_t SlotAllocator::allocate_replacement(std::size_t writer, std::uint32_t limit,
                                                  BatchIndex open_batch) {
  Cache& cache = caches_[writer];
  if (cache.share == 0) {
    const std::lock_guard guard(lock_);
    taken_count_.add();
    cache.share = 1;
  }
  return take_slot(cache, limit, open_batch);
}

[[gnu::always_inline]] inline std::uint32_t SlotAllocator::take_slot(Cache& cache, std::uint32_t limit,
                                                                     BatchIndex open_batch) {
  for (std::size_t skipped_count = 0; skipped_count < table_.get_slot_count();) {
    if (cache.slots.empty()) refill_cache(cache, limit, skipped_count > 2 * group_size_);
    if (cache.slots.empty()) break;
    const std::uint32_t slot = cache.slots.back();
    cache.slots.pop_back();
    // The holder of the lock may wait for an address's lock that this thread has.
    if (table_.try_lock(slot)) {
      const auto [row, batch] = table_.load(slot);
      const bool is_free = row.protocol == packet::Protocol::kNone;
      if (is_free && batch < open_batch) {
        --cache.share;
        cache.used_count.add();
        return slot;
      }
      table_.unlock(slot);
      if (!is_free) continue;
    }
    mark_free(slot);
    ++skipped_count;
  }
  return kNoSlot;
}

bool SlotAllocator::renew_share(Cache& cache, std::uint32_t limit) {
  const std::lock_guard guard(lock_);
  const std::uint32_t taken_count = taken_count_.get() - cache.share;
  cache.share = std::min(group_size_, limit - std::min(limit, taken_count));
  taken_count_.set(taken_count + cache.share);
  return cache.share != 0;
}

// A fifth of the slots before the end stay free, so that the cursor takes long to return to a slot.
void SlotAllocator::refill_cache(Cache& cache, std::uint32_t limit, bool prefers_new_slots) {
  const std::lock_guard guard(lock_);
  const std::uint32_t max_end_slot =
      std::min<std::size_t>(get_max_slot_count(limit), table_.get_slot_count());
  const std::uint32_t target_end_slot = std::min(
      {max_end_slot, get_nominal_slot_count(limit), taken_count_.get() + taken_count_.get() / 4 + 8});
  take_new_slots(cache, prefers_new_slots ? max_end_slot : target_end_slot);
  if (cache.slots.empty()) take_free_slots(cache, std::min(get_end_slot(), max_end_slot));
  if (cache.slots.empty()) take_new_slots(cache, max_end_slot);
}

void SlotAllocator::take_new_slots(Cache& cache, std::uint32_t end_slot) {
  for (; cache.slots.size() < group_size_ && get_end_slot() < end_slot; end_slot_.add())
    cache.slots.push_back(get_end_slot());
}

// The cursor strides through the pages, since connections that opened together can fill millions of adjacent
// slots, and a new primary must read the rows of each page that it visits.
void SlotAllocator::take_free_slots(Cache& cache, std::uint32_t end_slot) {
  const std::uint32_t cycle_page_count = std::bit_ceil((end_slot + kPageSlots - 1) / kPageSlots);
  const std::uint32_t stride = (cycle_page_count * std::uint64_t{618} / 1000) | 1;
  for (std::uint32_t step = 0; step <= cycle_page_count + 1 && cache.slots.empty(); ++step) {
    const std::uint32_t page = cursor_ / kPageSlots;
    const std::uint32_t page_end_slot = std::min(end_slot, (page + 1) * kPageSlots);
    if (cursor_ < page_end_slot && !is_page_indexed_[page].get()) index_page(page);
    while (cursor_ < page_end_slot && cache.slots.size() < group_size_) {
      std::atomic<std::uint64_t>& word = free_bits_[cursor_ / kWordBits];
      const std::uint32_t word_slot = cursor_ / kWordBits * kWordBits;
      std::uint64_t bits = word.load(std::memory_order_relaxed) >> cursor_ % kWordBits << cursor_ % kWordBits;
      std::uint64_t taken_bits = 0;
      for (; bits != 0 && cache.slots.size() < group_size_; bits &= bits - 1) {
        if (word_slot + std::countr_zero(bits) >= page_end_slot) continue;
        cache.slots.push_back(word_slot + std::countr_zero(bits));
        taken_bits |= bits & -bits;
      }
      if (taken_bits != 0) word.fetch_and(~taken_bits, std::memory_order_acquire);  // See mark_free().
      cursor_ = word_slot + std::countr_zero(bits);
    }
    if (cursor_ >= page_end_slot) cursor_ = (page + stride) % cycle_page_count * kPageSlots;
  }
}

// A word is cleared before its rows are read, so that no concurrent release is lost.
void SlotAllocator::index_page(std::uint32_t page) {
  const std::uint32_t end_slot = std::min(get_end_slot(), (page + 1) * kPageSlots);
  for (std::uint32_t word_slot = page * kPageSlots; word_slot < end_slot; word_slot += kWordBits) {
    std::atomic<std::uint64_t>& word = free_bits_[word_slot / kWordBits];
    word.exchange(0, std::memory_order_acquire);  // See mark_free().
    std::uint64_t bits = 0;
    for (std::uint32_t slot = std::max(word_slot, 1U); slot < std::min(end_slot, word_slot + kWordBits);
         ++slot)
      bits |= std::uint64_t{table_.load(slot).row.protocol == packet::Protocol::kNone} << slot % kWordBits;
    word.fetch_or(bits, std::memory_order_relaxed);  // Relaxed: lock_ orders it.
  }
  is_page_indexed_[page].set(true);
}

// Release: whoever clears the bit sees that the row is unused.
void SlotAllocator::mark_free(std::uint32_t slot) {
  free_bits_[slot / kWordBits].fetch_or(std::uint64_t{1} << slot % kWordBits, std::memory_order_release);
}

void SlotAllocator::release(std::size_t writer, std::uint32_t slot) {
  mark_free(slot);
  count_removal(caches_[writer]);
}

void SlotAllocator::count_removal(Cache& cache) {
  cache.used_count.subtract();
  if (++cache.share < 2 * group_size_ - 1) return;
  const std::lock_guard guard(lock_);
  cache.share -= group_size_;
  taken_count_.subtract(group_size_);
}

void SlotAllocator::record_change(std::size_t writer, std::uint32_t slot, bool is_used) {
  // Only a read in the common case, since all replay threads share the line.
  if (is_page_indexed_[slot / kPageSlots].get()) is_page_indexed_[slot / kPageSlots].set(false);
  Cache& cache = caches_[writer];
  if (!is_used) return count_removal(cache);
  if (slot >= get_end_slot()) extend_to(std::min<std::size_t>(slot + group_size_, table_.get_slot_count()));
  if (cache.share == 0) renew_share(cache, UINT32_MAX);
  --cache.share;
  cache.used_count.add();
}

void SlotAllocator::extend_to(std::uint32_t end_slot) {
  const std::lock_guard guard(lock_);
  if (end_slot <= get_end_slot()) return;
  is_page_indexed_[get_end_slot() / kPageSlots].set(false);
  end_slot_.set(end_slot);
}

std::uint32_t SlotAllocator::peek(std::size_t writer, std::size_t distance) const {
  const auto& slots = caches_[writer].slots;
  return distance < slots.size() ? slots[slots.size() - 1 - distance] : kNoSlot;
}

std::uint64_t SlotAllocator::get_used_count() const {
  std::int64_t count = 0;
  for (const Cache& cache : caches_) count += static_cast<std::int64_t>(cache.used_count.get());
  return std::max<std::int64_t>(count, 0);
}

void SlotAllocator::set_limit(std::uint32_t limit) {
  const std::size_t slot_count = std::min<std::size_t>(get_max_slot_count(limit), table_.get_slot_count());
  const std::uint32_t group_size = compute_group_size(slot_count, caches_.size());
  if (group_size < std::exchange(group_size_, group_size)) reset(get_end_slot(), get_used_count());
}

void SlotAllocator::reset(std::uint32_t end_slot, std::uint32_t used_count) {
  for (Cache& cache : caches_) {
    cache.slots.clear();
    cache.share = 0;
    cache.used_count.set(0);
  }
  for (Relaxed<bool>& is_indexed : is_page_indexed_) is_indexed.set(false);
  caches_[0].used_count.set(used_count);
  taken_count_.set(used_count);
  end_slot_.set(end_slot);
  cursor_ = 0;
}

}  // namespace ftnat::nat
