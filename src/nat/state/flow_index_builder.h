// Fills an empty FlowIndex with many keys, without a random access to its memory.
//
// The buckets are divided into *partitions* that fit a cache. Each key is first *staged*: appended to the
// memory of its own partition, where it takes fewer bytes than it will need. One thread then reads a
// partition's keys, and replaces them with the buckets.
#pragma once

#include <mutex>
#include <vector>

#include "base/threads.h"
#include "nat/state/flow_index.h"

namespace ftnat::nat {

class FlowIndexBuilder {
  struct StagedKey {
    std::uint32_t slot;
    std::uint16_t tag;
    std::uint16_t bucket_offset;  // In its partition.
  };

 public:
  // One thread's keys on their way to the partitions.
  class Writer {
   public:
    explicit Writer(FlowIndexBuilder& builder)
        : builder_(builder),
          keys_(builder.get_partition_count() * kRunKeyCount),
          counts_(builder.get_partition_count()) {}

    void add_key(std::uint64_t hash, std::uint32_t slot) {
      const std::size_t home = builder_.index_.get_home(hash);
      const std::size_t partition = home >> builder_.partition_shift_;
      keys_[partition * kRunKeyCount + counts_[partition]++] = {
          slot, FlowIndex::get_tag(hash),
          static_cast<std::uint16_t>(home - (partition << builder_.partition_shift_))};
      if (counts_[partition] == kRunKeyCount) [[unlikely]]
        flush_partition(partition);
    }
    // After the last key.
    void flush_keys();

   private:
    static constexpr std::size_t kRunKeyCount = 64;

    void flush_partition(std::size_t partition);

    FlowIndexBuilder& builder_;
    std::vector<StagedKey> keys_;
    std::vector<std::uint16_t> counts_;
  };
  using KeyBuffer = std::vector<StagedKey>;

  // Nothing else uses `index` until finish_index().
  explicit FlowIndexBuilder(FlowIndex& index);

  [[nodiscard]] std::size_t get_partition_count() const { return staged_counts_.size(); }
  // For any thread, once for each partition, after every Writer has flushed. `keys` is the thread's own.
  void build_partition(std::size_t partition, KeyBuffer& keys);
  // After the last partition.
  void finish_index();

 private:
  // A key that its partition had no room for. It has passed each bucket from its home until this one.
  struct ExcessKey {
    std::size_t bucket;
    std::uint32_t slot;
    std::uint16_t tag;
  };

  [[nodiscard]] std::span<FlowIndex::Bucket> get_buckets(std::size_t partition) const;
  [[nodiscard]] std::size_t get_key_capacity(std::size_t partition) const {
    return get_buckets(partition).size_bytes() / sizeof(StagedKey);
  }
  void add_excess_key(std::size_t bucket, const StagedKey& key);

  FlowIndex& index_;
  const unsigned partition_shift_;
  std::vector<std::atomic<std::size_t>> staged_counts_;  // By partition. They include the excess keys.
  std::mutex mutex_;
  std::vector<ExcessKey> excess_keys_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::nat
