#include "nat/flow_index.h"

#include <immintrin.h>

#include "base/experiment.h"

namespace ftnat {
namespace {

const long kTagMatch = get_experiment_value("FTNAT_TAG_MATCH");

// Each returns the index of the first of a bucket's 16-bit words that equals `tag`, or at least 10.
unsigned find_tag_scalar(const void* bucket, std::uint16_t tag) {
  unsigned index = 0;
  while (index < 10 && static_cast<const volatile std::uint16_t*>(bucket)[index] != tag) ++index;
  return index;
}

[[gnu::target("avx2,bmi")]] unsigned find_tag_avx2(const void* bucket, std::uint16_t tag) {
  const __m256i tags = *static_cast<const volatile __m256i*>(bucket);
  return _tzcnt_u32(_mm256_movemask_epi8(_mm256_cmpeq_epi16(tags, _mm256_set1_epi16(tag)))) / 2;
}

[[gnu::target("avx512bw,avx512vl,bmi")]] unsigned find_tag_avx512(const void* bucket, std::uint16_t tag) {
  const __m256i tags = *static_cast<const volatile __m256i*>(bucket);
  return _tzcnt_u32(_mm256_cmpeq_epi16_mask(tags, _mm256_set1_epi16(tag)));
}

// These inline `function` and the search into code for their instruction set.
template <class Function>
[[gnu::flatten, gnu::target("avx2,bmi")]] void run_with_avx2(Function function) {
  function();
}
template <class Function>
[[gnu::flatten, gnu::target("avx512bw,avx512vl,bmi")]] void run_with_avx512(Function function) {
  function();
}

}  // namespace

void FlowIndex::predict_slots(const std::uint64_t* hashes, std::uint32_t* slots, std::size_t count,
                              std::size_t stride_bytes) const {
  const auto predict_all = [=](auto predict) {
    for (std::size_t index = 0; index < count; ++index)
      slots[index * (stride_bytes / sizeof *slots)] =
          predict(hashes[index * (stride_bytes / sizeof *hashes)]);
  };
  const auto predict_with = [&]<auto find_tag>() {
    predict_all([this](std::uint64_t hash) {
      const Bucket& bucket = buckets_[get_home(hash)];
      const unsigned element = find_tag(&bucket, get_tag(hash));
      // Relaxed: see predict_slot().
      return element < kBucketSize ? bucket.slots[element].load(std::memory_order_relaxed) : kNoSlot;
    });
  };
  if (kTagMatch == 0) predict_all([this](std::uint64_t hash) { return predict_slot(hash); });
  if (kTagMatch == 1) predict_with.operator()<find_tag_scalar>();
  if (kTagMatch == 2) run_with_avx2([&] { predict_with.operator()<find_tag_avx2>(); });
  if (kTagMatch == 3) run_with_avx512([&] { predict_with.operator()<find_tag_avx512>(); });
}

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

}  // namespace ftnat
