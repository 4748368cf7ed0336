#include "group/node_order.h"

#include <xxhash.h>

#include <algorithm>

namespace ftnat::group {
namespace {

constexpr int kNameHashBits = 16;

std::array<std::uint16_t, kGroupSize> decode_name_hashes(std::uint64_t node_mask) {
  std::array<std::uint16_t, kGroupSize> hashes{};
  for (NodeIndex node = 0; node < kGroupSize; ++node) hashes[node] = node_mask >> (node + 1) * kNameHashBits;
  return hashes;
}

}  // namespace

std::uint64_t encode_node_names(const std::array<std::string, kGroupSize>& names) {
  std::uint64_t bits = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::uint16_t hash = XXH3_64bits(names[node].data(), names[node].size());
    bits |= std::uint64_t{hash} << (node + 1) * kNameHashBits;
  }
  return bits;
}

CleanStopState apply_node_order(const CleanStopState& stop,
                                const std::array<std::string, kGroupSize>& names) {
  CleanStopState result = stop;
  result.node_mask = encode_node_names(names);
  result.witness_mask = 0;
  const auto old_hashes = decode_name_hashes(stop.node_mask);
  const auto new_hashes = decode_name_hashes(result.node_mask);
  for (NodeIndex old_index = 0; old_index < kGroupSize; ++old_index) {
    const std::uint16_t hash = old_hashes[old_index];
    if (std::ranges::count(old_hashes, hash) != 1 || std::ranges::count(new_hashes, hash) != 1) return stop;
    const std::size_t index = std::ranges::find(new_hashes, hash) - new_hashes.begin();
    result.incarnations[index] = stop.incarnations[old_index];
    result.witness_mask |= (stop.witness_mask >> old_index & 1) << index;
    result.node_mask |= (stop.node_mask >> old_index & 1) << index;
  }
  return result;
}

}  // namespace ftnat::group
