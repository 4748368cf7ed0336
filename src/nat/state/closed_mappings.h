// The inside endpoints whose connections a running policy change ends. They open no connection, so that their
// rows run out. Meanwhile the inside endpoints and the port blocks of the static mappings that it adds get no
// dynamic mapping, and its static addresses no GRE or ESP. Either would make the change fail after it has
// ended connections. All of this is local to the primary, and replay does not read it.
#pragma once

#include <algorithm>
#include <vector>

#include "base/threads.h"
#include "nat/policy/block_layout.h"
#include "nat/policy/static_mappings.h"
#include "nat/state/connection.h"

namespace ftnat::nat {

class ClosedMappings {
 public:
  // No two mappings of one list overlap.
  struct Lists {
    std::vector<StaticMapping> removed;
    std::vector<StaticMapping> added;
    std::vector<StaticMapping> displacing;  // The added ones that end their inside endpoints' connections.
    std::vector<BlockSpan> added_blocks;
  };

  // Replaces the set. No worker may be running.
  void close_mappings(Lists lists) {
    removed_ = StaticMappingIndex(std::move(lists.removed));
    added_ = StaticMappingIndex(std::move(lists.added));
    displacing_ = StaticMappingIndex(std::move(lists.displacing));
    blocks_ = std::move(lists.added_blocks);
    std::ranges::sort(blocks_, {}, &BlockSpan::first);
    for (std::size_t index = 1; index < blocks_.size(); ++index)
      blocks_[index].end = std::max(blocks_[index].end, blocks_[index - 1].end);
    is_active_.set(true);
  }
  // Empties the set. Workers may be running.
  void reopen_mappings() { is_active_.set(false); }

  [[nodiscard]] bool is_active() const { return is_active_.get(); }
  [[nodiscard]] bool has_mapping_of(const Connection& connection) const {
    if (!is_active_.get() || connection.has_flag(Connection::kExempt)) return false;
    const Endpoint inside = connection.get_local_endpoint(Side::kInside);
    return removed_.find_mapping(Side::kInside, connection.protocol, inside) != nullptr ||
           displacing_.find_mapping(Side::kInside, connection.protocol, inside) != nullptr;
  }
  [[nodiscard]] bool has_added_endpoint(Side side, packet::Protocol protocol, Endpoint endpoint) const {
    return is_active_.get() && added_.find_mapping(side, protocol, endpoint) != nullptr;
  }
  [[nodiscard]] bool has_block(std::uint32_t block) const {
    if (!is_active_.get()) return false;
    const auto next = std::ranges::upper_bound(blocks_, block, {}, &BlockSpan::first);
    return next != blocks_.begin() && block < std::prev(next)->end;
  }

 private:
  StaticMappingIndex removed_;
  StaticMappingIndex added_;
  StaticMappingIndex displacing_;
  std::vector<BlockSpan> blocks_;  // Both members ascend.
  Relaxed<bool> is_active_;
};

}  // namespace ftnat::nat
