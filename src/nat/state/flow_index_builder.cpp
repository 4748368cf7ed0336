#include "nat/state/flow_index_builder.h"

#include <algorithm>
#include <cstring>

#include "base/background_yield.h"

namespace ftnat::nat {
namespace {

// 512 KiB of buckets, or up to 4 MiB where a Writer would otherwise outgrow the cache.
unsigned choose_partition_shift(std::size_t bucket_count) {
  constexpr std::size_t kMaxPartitionCount = 1536;
  unsigned shift = 13;
  while (shift < 16 && bucket_count >> shift > kMaxPartitionCount) ++shift;
  return shift;
}

}  // namespace

void FlowIndexBuilder::Writer::flush_keys() {
  for (std::size_t partition = 0; partition < counts_.size(); ++partition) {
    if (counts_[partition] != 0) flush_partition(partition);
  }
}

void FlowIndexBuilder::Writer::flush_partition(std::size_t partition) {
  const auto keys = std::span(keys_).subspan(partition * kRunKeyCount, std::exchange(counts_[partition], 0));
  // Relaxed: it only divides the memory. The end of the threads orders its contents.
  const std::size_t first =
      builder_.staged_counts_[partition].fetch_add(keys.size(), std::memory_order_relaxed);
  const std::size_t capacity = builder_.get_key_capacity(partition);
  const std::size_t count = std::min(keys.size(), capacity - std::min(first, capacity));
  if (count != 0) {
    std::memcpy(
        reinterpret_cast<std::uint8_t*>(builder_.get_buckets(partition).data()) + first * sizeof(StagedKey),
        keys.data(), count * sizeof(StagedKey));
  }
  for (const StagedKey& key : keys.subspan(count))
    builder_.add_excess_key((partition << builder_.partition_shift_) + key.bucket_offset, key);
}

FlowIndexBuilder::FlowIndexBuilder(FlowIndex& index)
    : index_(index),
      partition_shift_(choose_partition_shift(index.buckets_.size())),
      staged_counts_(((index.buckets_.size() - 1) >> partition_shift_) + 1) {}

std::span<FlowIndex::Bucket> FlowIndexBuilder::get_buckets(std::size_t partition) const {
  const std::size_t first = partition << partition_shift_;
  return {&index_.buckets_[first],
          std::min(std::size_t{1} << partition_shift_, index_.buckets_.size() - first)};
}

void FlowIndexBuilder::add_excess_key(std::size_t bucket, const StagedKey& key) {
  const std::lock_guard guard(mutex_);
  excess_keys_.push_back({bucket, key.slot, key.tag});
}

// The accesses are relaxed, since no other thread uses these buckets.
void FlowIndexBuilder::build_partition(std::size_t partition, KeyBuffer& keys) {
  constexpr std::size_t kYieldKeyCount = 4096;
  const std::span<FlowIndex::Bucket> buckets = get_buckets(partition);
  auto* const bytes = reinterpret_cast<std::uint8_t*>(buckets.data());
  keys.resize(std::min<std::size_t>(staged_counts_[partition], get_key_capacity(partition)));
  for (std::size_t first = 0; first < keys.size(); first += kYieldKeyCount) {
    yield_to_foreground();
    const std::size_t size_bytes = std::min(kYieldKeyCount, keys.size() - first) * sizeof(StagedKey);
    std::memcpy(&keys[first], bytes + first * sizeof(StagedKey), size_bytes);
    std::memset(bytes + first * sizeof(StagedKey), 0, size_bytes);
  }
  // A bucket's own tags would tell its count, but only after the store of the last one has completed.
  std::vector<std::uint8_t> element_counts(keys.empty() ? 0 : buckets.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (index % kYieldKeyCount == 0) yield_to_foreground();
    prefetch_for_write(&buckets[keys[std::min(index + 16, keys.size() - 1)].bucket_offset]);
    const StagedKey& key = keys[index];
    std::size_t offset = key.bucket_offset;
    for (; offset < buckets.size() && element_counts[offset] == FlowIndex::kBucketSize; ++offset) {
      std::atomic<std::uint32_t>& spill_count = buckets[offset].spill_count;
      spill_count.store(spill_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    }
    if (offset == buckets.size()) [[unlikely]] {
      add_excess_key(index_.get_next((partition << partition_shift_) + offset - 1), key);
      continue;
    }
    const std::size_t element = element_counts[offset]++;
    buckets[offset].tags[element].store(key.tag, std::memory_order_relaxed);
    buckets[offset].slots[element].store(key.slot, std::memory_order_relaxed);
  }
}

void FlowIndexBuilder::finish_index() {
  const std::lock_guard guard(mutex_);
  for (const ExcessKey& key : excess_keys_) index_.insert_from(key.bucket, key.tag, key.slot);
}

}  // namespace ftnat::nat
