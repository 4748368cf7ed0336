#include "nat/translate/identification_table.h"

#include <xxhash.h>

#include <random>

namespace ftnat::nat {

IdentificationTable::IdentificationTable(std::uint64_t seed, NodeIndex node_index, std::size_t original_count)
    : seed_(seed), node_index_(node_index), originals_(original_count) {
  // Random starts make it unlikely that a restarted node repeats its latest identifications. They are
  // just below 2^32, so that a counter that is too narrow fails at once, and not after days.
  std::mt19937_64 random(seed);
  for (auto& counter : counters_) counter = UINT32_MAX - random() % kValuesPerNode;
}

std::uint64_t IdentificationTable::hash_datagram(Endpoint source, Ipv4Address destination,
                                                 packet::DatagramLabel label) const {
  const std::array<std::uint32_t, 5> words = {source.address.value, source.port, destination.value,
                                              label.identification, label.fingerprint};
  return XXH3_64bits_withSeed(&words, sizeof words, seed_);
}

std::uint16_t IdentificationTable::allocate_identification(Endpoint source, Ipv4Address destination,
                                                           packet::DatagramLabel original) {
  auto& counter = counters_[hash_datagram({source.address, 0}, destination, {}) % counters_.size()];
  const std::uint16_t identification =
      counter.fetch_add(1, std::memory_order_relaxed) % kValuesPerNode * kGroupSize + node_index_;
  const std::uint64_t hash = hash_datagram(source, destination, {identification, original.fingerprint});
  originals_[hash % originals_.size()].store(hash >> 16 << 16 | original.identification,
                                             std::memory_order_relaxed);
  return identification;
}

std::optional<std::uint16_t> IdentificationTable::find_original(Endpoint source, Ipv4Address destination,
                                                                packet::DatagramLabel translated) const {
  const std::uint64_t hash = hash_datagram(source, destination, translated);
  const std::uint64_t word = originals_[hash % originals_.size()].load(std::memory_order_relaxed);
  if (word >> 16 != hash >> 16) return std::nullopt;
  return static_cast<std::uint16_t>(word);
}

}  // namespace ftnat::nat
