// Accesses to a key's own word and to the spill counts are relaxed: the subscriber lock orders them.
#include "nat/state/mapping_table.h"

namespace ftnat::nat {

std::optional<MappingTable::Element> MappingTable::find_element(const MappingKey& key) const {
  const bool is_permission = key.is_permission();
  const std::size_t home = get_home(key);
  std::size_t bucket_index = home;
  do {
    const Bucket& bucket = buckets_[bucket_index];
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

std::optional<Endpoint> MappingTable::find(const MappingKey& key) const {
  const auto element = find_element(key);
  if (!element) return std::nullopt;
  const Bucket& bucket = buckets_[element->bucket];
  const auto& addresses = key.is_permission() ? permitted_hosts_[element->bucket] : bucket.addresses;
  return Endpoint{addresses[element->index], bucket.ports[element->index]};
}

std::uint32_t MappingTable::count_references(const MappingKey& key) const {
  const auto element = find_element(key);
  if (!element) return 0;
  return buckets_[element->bucket].words[element->index].load(std::memory_order_relaxed) / kOneReference;
}

std::uint32_t MappingTable::count_terminated(const MappingKey& key) const {
  const auto element = find_element(key);
  return element ? terminated_counts_[element->bucket][element->index] : 0;
}

void MappingTable::add_terminated(const MappingKey& key, int change) {
  const Element element = find_element(key).value();
  terminated_counts_[element.bucket][element.index] += change;
}

bool MappingTable::add_reference(const MappingKey& key, Endpoint value) {
  if (const auto element = find_element(key)) {
    auto& word = buckets_[element->bucket].words[element->index];
    word.store(word.load(std::memory_order_relaxed) + kOneReference, std::memory_order_relaxed);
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
        return true;
      }
    }
    bucket.spill_count.fetch_add(1, std::memory_order_relaxed);
  }
}

bool MappingTable::remove_reference(const MappingKey& key) {
  const Element element = find_element(key).value();
  auto& word = buckets_[element.bucket].words[element.index];
  const std::uint64_t remainder = word.load(std::memory_order_relaxed) - kOneReference;
  const bool is_last = remainder < kOneReference;
  word.store(is_last ? 0 : remainder, std::memory_order_release);  // Release: see add_reference().
  if (!is_last) return false;
  for (std::size_t index = get_home(key); index != element.bucket; index = get_next(index)) {
    buckets_[index].spill_count.fetch_sub(1, std::memory_order_relaxed);
  }
  return true;
}

}  // namespace ftnat::nat
