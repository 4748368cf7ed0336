// The hash index from a FlowKey to a connection's slot. It holds no keys, only a 16-bit tag and the slot, so
// a look-up reads one cache line here and confirms the key in the connection's own line.
//
// Elements never move. A full bucket spills into the next and counts the spill, so that a look-up knows when
// to stop and an erase needs no tombstone. Readers take no lock. Writers claim an element by
// compare-and-swap; the caller's subscriber lock ensures that each key has one writer.
#pragma once

#include <emmintrin.h>

#include <array>
#include <atomic>
#include <bit>

#include "base/hash.h"
#include "base/memory.h"
#include "packet/flow.h"

namespace ftnat::nat {

constexpr std::uint32_t kNoSlot = 0;  // Slot 0 is never used.

class FlowIndex {
 public:
  // Sized for a load of 55% at key_count. The caller never fills it.
  explicit FlowIndex(std::size_t key_count, const RandomSource& random = generate_random_word)
      : hash_(random), buckets_(key_count * 100 / (55 * kBucketSize) + 1) {}

  [[nodiscard]] std::uint64_t compute_hash(const packet::FlowKey& key) const {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(key);
    return hash_(words[0], words[1]);
  }
  [[nodiscard]] const void* locate(std::uint64_t hash) const { return &buckets_[get_home(hash)]; }

  // The bucket after the home bucket if a look-up or an insertion may need it, or null. Reads the home
  // bucket.
  [[nodiscard]] const void* locate_spill(std::uint64_t hash) const {
    const Bucket& bucket = buckets_[get_home(hash)];
    // Relaxed: a hint.
    const bool may_spill =
        bucket.spill_count.load(std::memory_order_relaxed) != 0 || match_tag(bucket, kFreeTag) == 0;
    return may_spill ? &buckets_[get_next(get_home(hash))] : nullptr;
  }

  // The first slot in the home bucket with the hash's tag, or kNoSlot. Usually the one that find() returns.
  [[nodiscard]] std::uint32_t predict_slot(std::uint64_t hash) const {
    return predict_slot_in(locate(hash), hash);
  }
  // home_bucket is locate(hash).
  [[nodiscard]] static std::uint32_t predict_slot_in(const void* home_bucket, std::uint64_t hash) {
    const Bucket& bucket = *static_cast<const Bucket*>(home_bucket);
    const unsigned matches = match_tag(bucket, get_tag(hash));
    // Relaxed: the caller confirms the key under the row's sequence lock.
    return matches == 0 ? kNoSlot : bucket.slots[std::countr_zero(matches)].load(std::memory_order_relaxed);
  }

  // The first slot with the hash's tag for which is_match(slot) is true, or kNoSlot.
  template <class Predicate>
  [[nodiscard]] std::uint32_t find(std::uint64_t hash, Predicate is_match) const {
    const std::size_t home = get_home(hash);
    std::size_t index = home;
    do {
      const Bucket& bucket = buckets_[index];
      for (unsigned matches = match_tag(bucket, get_tag(hash)); matches != 0; matches &= matches - 1) {
        // Relaxed, here and below: as in predict_slot(), and the subscriber lock orders a writer's own keys.
        const std::uint32_t slot = bucket.slots[std::countr_zero(matches)].load(std::memory_order_relaxed);
        if (slot != kNoSlot && is_match(slot)) return slot;
      }
      if (bucket.spill_count.load(std::memory_order_relaxed) == 0) break;
      index = get_next(index);
    } while (index != home);
    return kNoSlot;
  }

  void insert(std::uint64_t hash, std::uint32_t slot) { insert_from(get_home(hash), get_tag(hash), slot); }
  // The pair must be present.
  void erase(std::uint64_t hash, std::uint32_t slot);

  void prefault() const { buckets_.prefault(); }
  // The bytes from begin_offset to end_offset, which is at most get_size_bytes().
  void prefault(std::size_t end_offset, std::size_t begin_offset) const {
    buckets_.prefault(end_offset / sizeof(Bucket), begin_offset / sizeof(Bucket));
  }
  void clear() const { buckets_.clear(); }
  // The memory of an empty index, for another use. clear(size_bytes) of the part that was written ends that.
  [[nodiscard]] MutableBytes get_unused_bytes() const {
    return {reinterpret_cast<std::uint8_t*>(buckets_.data()), get_size_bytes()};
  }
  void clear(std::size_t size_bytes) const {
    buckets_.clear((size_bytes + sizeof(Bucket) - 1) / sizeof(Bucket));
  }
  [[nodiscard]] std::size_t get_size_bytes() const { return buckets_.size() * sizeof(Bucket); }

 private:
  friend class FlowIndexBuilder;

  static constexpr std::size_t kBucketSize = 10;
  static constexpr std::uint16_t kFreeTag = 0;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<std::atomic<std::uint16_t>, kBucketSize> tags;
    std::atomic<std::uint32_t> spill_count;  // Elements that passed this bucket because it was full.
    std::array<std::atomic<std::uint32_t>, kBucketSize> slots;
  };

  static std::uint16_t get_tag(std::uint64_t hash) { return std::max<std::uint16_t>(hash, 1); }
  // A bit for each element with `tag`. SSE2 is part of every x86-64. The vector load races with stores to
  // single tags by design: each tag is old or new, and every use confirms it.
  [[gnu::no_sanitize_thread]] static unsigned match_tag(const Bucket& bucket, std::uint16_t tag) {
    const auto* vectors = reinterpret_cast<const volatile __m128i*>(&bucket);
    const __m128i tags = _mm_set1_epi16(static_cast<std::int16_t>(tag));
    const __m128i matches =
        _mm_packs_epi16(_mm_cmpeq_epi16(vectors[0], tags), _mm_cmpeq_epi16(vectors[1], tags));
    return _mm_movemask_epi8(matches) & ((1U << kBucketSize) - 1);
  }
  [[nodiscard]] std::size_t get_home(std::uint64_t hash) const { return reduce_hash(hash, buckets_.size()); }
  [[nodiscard]] std::size_t get_next(std::size_t index) const {
    return index + 1 == buckets_.size() ? 0 : index + 1;
  }
  // The spill counts of the buckets between the key's home and first_bucket include it already.
  void insert_from(std::size_t first_bucket, std::uint16_t tag, std::uint32_t slot);

  TableHash hash_;
  LargeArray<Bucket> buckets_;
};

inline void FlowIndex::insert_from(std::size_t first_bucket, std::uint16_t tag, std::uint32_t slot) {
  for (std::size_t index = first_bucket;; index = get_next(index)) {
    Bucket& bucket = buckets_[index];
    for (unsigned matches = match_tag(bucket, kFreeTag); matches != 0; matches &= matches - 1) {
      const int element = std::countr_zero(matches);
      std::uint16_t expected = kFreeTag;
      // Acquire: the previous owner's store of kNoSlot precedes ours.
      if (bucket.tags[element].compare_exchange_strong(expected, tag, std::memory_order_acquire)) {
        bucket.slots[element].store(slot, std::memory_order_relaxed);  // Relaxed: see find().
        return;
      }
    }
    bucket.spill_count.fetch_add(1, std::memory_order_relaxed);  // Relaxed: see find().
  }
}

inline void FlowIndex::erase(std::uint64_t hash, std::uint32_t slot) {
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
