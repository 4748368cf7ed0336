#include "group/node_order.h"

#include <algorithm>

namespace ftnat::group {

CleanStopState apply_node_order(const CleanStopState& stop, std::span<const NodeName> saved_nodes,
                                std::span<const NodeName> nodes) {
  if (saved_nodes.size() != kGroupSize || nodes.size() != kGroupSize) return stop;
  using Assignment = std::array<NodeIndex, kGroupSize>;  // The new index, by saved index.
  const auto count_matches = [&](const Assignment& assignment) {
    std::pair<int, int> counts;
    for (NodeIndex saved_index = 0; saved_index < kGroupSize; ++saved_index) {
      const NodeName& saved = saved_nodes[saved_index];
      const NodeName& node = nodes[assignment[saved_index]];
      counts.first += int{saved.name == node.name} + int{saved.address == node.address};
      counts.second += int{assignment[saved_index] == saved_index};
    }
    return counts;
  };
  Assignment best = {0, 1, 2};
  for (Assignment next = best; std::ranges::next_permutation(next).found;)
    best = std::ranges::max(best, next, {}, count_matches);
  CleanStopState result = stop;
  result.witness_mask = result.node_mask = 0;
  for (NodeIndex saved_index = 0; saved_index < kGroupSize; ++saved_index) {
    const NodeIndex index = best[saved_index];
    result.incarnations[index] = stop.incarnations[saved_index];
    result.witness_mask |= (stop.witness_mask >> saved_index & 1) << index;
    result.node_mask |= (stop.node_mask >> saved_index & 1) << index;
  }
  return result;
}

}  // namespace ftnat::group
