#include "nat/state/flow_index.h"

namespace ftnat::nat {

void FlowIndex::insert(std::uint64_t hash, std::uint32_t slot) {
  for (std::size_t index = get_home(hash);; index = get_next(index)) {
    Bucket& bucket = buckets_[index];
    for (unsigned matches = match_tag(bucket, kFreeTag); matches != 0; matches &= matches - 1) {
      const int element = std::countr_zero(matches);
      std::uint16_t expected = kFreeTag;
      // Acquire: the previous owner's store of kNoSlot precedes ours.
      if (bucket.tags[element].compare_exchange_strong(expected, get_tag(hash), std::memory_order_acquire)) {
        bucket.slots[element].store(slot, std::memory_order_relaxed);  // Relaxed: see find().
        return;
      }
    }
    bucket.spill_count.fetch_add(1, std::memory_order_relaxed);  // Relaxed: see find().
  }
}

void FlowIndex::erase(std::uint64_t hash, std::uint32_t slot) {
  for (std::size_t index = get_home(hash);; index = get_next(index)) {
    Bucket& bucket = buckets_[index];
    for (unsigned matches = match_tag(bucket, get_tag(hash)); matches != 0; matches &= matches - 1) {
      const int element = std::countr_zero(matches);
      if (bucket.slots[element].load(std::memory_order_relaxed) != slot) continue;  // Relaxed: see find().
      bucket.slots[element].store(kNoSlot, std::memory_order_relaxed);
      bucket.tags[element].store(kFreeTag, std::memory_order_release);  // Release: see insert().
      return;
    }
    bucket.spill_count.fetch_sub(1, std::memory_order_relaxed);  // Relaxed: see find().
  }
}

}  // namespace ftnat::nat
