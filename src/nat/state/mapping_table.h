// Mappings and filter permissions. Both are derived from the connections, and live as long as one refers to
// them.
//
// A mapping takes a host's inside port to its external endpoint, whatever the remote end (RFC 4787
// REQ-1). A permission takes an external endpoint and a remote address to the inside one, and admits a new
// inbound connection (REQ-8); with endpoint-independent filtering the remote address is 0.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/hash.h"
#include "base/prefetch_list.h"
#include "nat/policy/ipv6_ids.h"

namespace ftnat::nat {

class MappingKey {
 public:
  // By host, or two hosts of one subscriber with equal inside ports would share an external port.
  static MappingKey for_mapping(std::uint32_t subscriber, packet::Protocol protocol, Endpoint inside) {
    const bool has_host_id = is_host_id(inside.address);
    const std::uint32_t host =
        has_host_id ? inside.address.value - kFirstHostId + kMaxSubscriberCount : subscriber;
    return {std::uint64_t{host} << 18 | encode_protocol(protocol) << 16 | inside.port, {}};
  }
  // Its protocol is with the address, since 0 in the bits of a mapping's protocol marks a permission.
  static MappingKey for_permission(std::uint32_t external_address_index, packet::Protocol protocol,
                                   std::uint16_t external_port, Ipv4Address remote_address) {
    return {(std::uint64_t{external_address_index} << 2 | encode_protocol(protocol)) << 18 | external_port,
            remote_address};
  }

 private:
  friend class MappingTable;

  MappingKey(std::uint64_t word, Ipv4Address remote_address) : word_(word), remote_address_(remote_address) {}
  static std::uint64_t encode_protocol(packet::Protocol protocol) {
    return protocol == packet::Protocol::kTcp ? 1 : protocol == packet::Protocol::kUdp ? 2 : 3;
  }
  [[nodiscard]] bool is_permission() const { return (word_ >> 16 & 3) == 0; }

  std::uint64_t word_;
  Ipv4Address remote_address_;
};

// A hash table with reference counts, probed like FlowIndex. The caller holds the lock of the key's
// subscriber, which for a permission is the owner of its port block. The value of a mapping is its external
// endpoint, and that of a permission its inside one, with the address 0 unless that is a host ID.
class MappingTable {
 public:
  // Sized for a load of two thirds at key_count. The caller never fills it.
  explicit MappingTable(std::size_t key_count, const RandomSource& random = generate_random_word)
      : hash_(random), buckets_(key_count * 3 / (2 * kBucketSize) + 1) {}

  [[nodiscard]] std::optional<Endpoint> find(const MappingKey& key) const;
  [[nodiscard]] std::uint32_t count_references(const MappingKey& key) const;
  // False if the key is absent, or a memory error has changed the low byte of its reference count.
  [[nodiscard]] bool has_valid_count(const MappingKey& key) const;
  // Returns whether this was the key's first reference, which sets its value.
  bool add_reference(const MappingKey& key, Endpoint value);
  // Returns whether this was the key's last reference. The key must be present.
  bool remove_reference(const MappingKey& key);
  // How many of the key's references are terminated connections. For the second, the key must be present.
  [[nodiscard]] std::uint32_t count_terminated(const MappingKey& key) const;
  void add_terminated(const MappingKey& key, int change);

  void add_prefetches(const MappingKey& key, PrefetchList& list) const {
    const std::size_t home = get_home(key);
    list.add_write(&buckets_[home]);
    list.add_read(&buckets_[get_next(home)]);  // About one bucket in six has spilled.
  }
  [[nodiscard]] std::size_t get_home(const MappingKey& key) const {
    return reduce_hash(hash_(key.word_, key.remote_address_.value), buckets_.size());
  }
  [[nodiscard]] const void* locate(std::size_t home) const { return &buckets_[home]; }
  // The bucket after `home`, if a look-up there may need it. Reads the home bucket.
  void add_spill_prefetch(std::size_t home, PrefetchList& list) const {
    list.add_write(&buckets_[get_next(home)],
                   buckets_[home].spill_count.load(std::memory_order_relaxed) != 0);
  }
  void prefault() const { buckets_.prefault(); }
  void clear() const {
    buckets_.clear();
    terminated_counts_.clear();
    permitted_hosts_.clear();
  }
  [[nodiscard]] std::size_t get_size_bytes() const { return buckets_.size() * sizeof(Bucket); }

 private:
  static constexpr std::size_t kBucketSize = 4;
  static constexpr std::uint64_t kOneReference = std::uint64_t{1} << 45;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<std::atomic<std::uint64_t>, kBucketSize> words;  // The reference count above the key; 0: free.
    std::array<Ipv4Address, kBucketSize> addresses;  // The external one, or a permission's remote one.
    std::array<std::uint16_t, kBucketSize> ports;
    std::atomic<std::uint32_t> spill_count;
    std::array<std::uint8_t, kBucketSize> count_copies;  // The low byte of each reference count.
  };
  static_assert(sizeof(Bucket) == kCacheLineBytes);
  struct Element {
    std::size_t bucket;
    std::size_t index;
  };

  [[nodiscard]] std::optional<Element> find_element(const MappingKey& key) const;
  [[nodiscard]] std::size_t get_next(std::size_t index) const {
    return index + 1 == buckets_.size() ? 0 : index + 1;
  }

  TableHash hash_;
  LargeArray<Bucket> buckets_;
  // By bucket. Only a termination commits its page.
  LargeArray<std::array<std::uint32_t, kBucketSize>> terminated_counts_{buckets_.size()};
  // Likewise: only a permission of a host ID commits its page.
  LargeArray<std::array<Ipv4Address, kBucketSize>> permitted_hosts_{buckets_.size()};
};

// Accesses to a key's own word and to the spill counts are relaxed: the subscriber lock orders them.
inline std::optional<MappingTable::Element> MappingTable::find_element(const MappingKey& key) const {
  const bool is_permission = key.is_permission();
  const std::size_t home = get_home(key);
  std::size_t bucket_index = home;
  do {
    const Bucket& bucket = buckets_[bucket_index];
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kBucketSize; ++index) {
      if (bucket.words[index].load(std::memory_order_relaxed) % kOneReference == key.word_ &&
          (!is_permission || bucket.addresses[index] == key.remote_address_)) {
        return Element{bucket_index, index};
      }
    }
    if (bucket.spill_count.load(std::memory_order_relaxed) == 0) break;
    bucket_index = get_next(bucket_index);
  } while (bucket_index != home);
  return std::nullopt;
}

inline std::optional<Endpoint> MappingTable::find(const MappingKey& key) const {
  const auto element = find_element(key);
  if (!element) return std::nullopt;
  const Bucket& bucket = buckets_[element->bucket];
  const auto& addresses = key.is_permission() ? permitted_hosts_[element->bucket] : bucket.addresses;
  return Endpoint{addresses[element->index], bucket.ports[element->index]};
}

inline std::uint32_t MappingTable::count_references(const MappingKey& key) const {
  const auto element = find_element(key);
  if (!element) return 0;
  return buckets_[element->bucket].words[element->index].load(std::memory_order_relaxed) / kOneReference;
}

inline bool MappingTable::has_valid_count(const MappingKey& key) const {
  const auto element = find_element(key);
  if (!element) return false;
  const std::uint32_t count = count_references(key);
  return count != 0 &&
         static_cast<std::uint8_t>(count) == buckets_[element->bucket].count_copies[element->index];
}

inline bool MappingTable::add_reference(const MappingKey& key, Endpoint value) {
  if (const auto element = find_element(key)) {
    auto& word = buckets_[element->bucket].words[element->index];
    word.store(word.load(std::memory_order_relaxed) + kOneReference, std::memory_order_relaxed);
    ++buckets_[element->bucket].count_copies[element->index];
    return false;
  }
  for (std::size_t bucket_index = get_home(key);; bucket_index = get_next(bucket_index)) {
    Bucket& bucket = buckets_[bucket_index];
    for (std::size_t index = 0; index < kBucketSize; ++index) {
      std::uint64_t word = bucket.words[index].load(std::memory_order_relaxed);
      // Acquire: the previous owner has finished with the value.
      if (word == 0 && bucket.words[index].compare_exchange_strong(word, key.word_ + kOneReference,
                                                                   std::memory_order_acquire)) {
        bucket.addresses[index] = key.is_permission() ? key.remote_address_ : value.address;
        if (key.is_permission() && permitted_hosts_[bucket_index][index] != value.address)
          permitted_hosts_[bucket_index][index] = value.address;
        bucket.ports[index] = value.port;
        bucket.count_copies[index] = 1;
        return true;
      }
    }
    bucket.spill_count.fetch_add(1, std::memory_order_relaxed);
  }
}

inline bool MappingTable::remove_reference(const MappingKey& key) {
  const Element element = find_element(key).value();
  auto& word = buckets_[element.bucket].words[element.index];
  const std::uint64_t remainder = word.load(std::memory_order_relaxed) - kOneReference;
  const bool is_last = remainder < kOneReference;
  --buckets_[element.bucket].count_copies[element.index];
  word.store(is_last ? 0 : remainder, std::memory_order_release);  // Release: see add_reference().
  if (!is_last) return false;
  for (std::size_t index = get_home(key); index != element.bucket; index = get_next(index)) {
    buckets_[index].spill_count.fetch_sub(1, std::memory_order_relaxed);
  }
  return true;
}

}  // namespace ftnat::nat
