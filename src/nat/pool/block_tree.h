// The port blocks of one subscriber, which can have 64,512 of them, as a treap ordered by block index.
//
// Each node has its block's flags and the union of its subtree's, so a search for the next block with a flag
// takes logarithmic time. The priority is a hash of the index, so the shape depends only on the set of
// blocks. The caller holds the subscriber's lock.
#pragma once

#include "nat/policy/policy.h"
#include "nat/state/subscriber.h"

namespace ftnat::nat {

struct BlockRow {
  std::uint32_t owner : 32 - RecoveryQuarantine::kGenerationBitCount;  // 1 + the subscriber; 0: free.
  std::uint32_t generation : RecoveryQuarantine::kGenerationBitCount;  // See recovery_quarantine.h.
  // The block is not returned before then. kNoTick until its last port has been freed for the first time.
  Tick quarantine_end_tick;
};
static_assert(sizeof(BlockRow) == 8 &&
              kMaxSubscriberCount >> (32 - RecoveryQuarantine::kGenerationBitCount) == 0);

struct BlockUsage {
  static constexpr unsigned kMapped = 1;                   // It has a bound port.
  static constexpr unsigned kOpen = 2;                     // It is allocated, and has an unbound port.
  static constexpr unsigned kAllocated = kMapped | kOpen;  // It has one of the two.
  // It is open, and its quarantine rows do not withhold each unbound port from TCP.
  static constexpr unsigned kOpenForTcp = 4;
  // It is open, and its quarantine rows lack one of the unbound ports. That implies kOpenForTcp.
  static constexpr unsigned kOpenInQuarantine = 8;
  static constexpr unsigned kSpare = 16;  // Only of a subtree. A spare block's own flags are 0.

  [[nodiscard]] unsigned get_flags() const { return unpack_flags(packed_flags); }
  void set_flags(unsigned flags) { packed_flags = pack_flags(flags); }
  [[nodiscard]] unsigned get_subtree_flags() const { return unpack_flags(packed_subtree_flags); }
  void set_subtree_flags(unsigned flags) { packed_subtree_flags = pack_flags(flags); }
  // Each of the three flags of an open block implies those before it, so two bits store how many it has.
  static unsigned pack_flags(unsigned flags) {
    return (flags & kMapped) | (0x3000'2010U >> (flags & 14) * 2 & 3) << 1 | (flags & kSpare) >> 1;
  }
  static unsigned unpack_flags(unsigned bits) {
    return (bits & kMapped) | ((2U << (bits >> 1 & 3)) - 2) | (bits << 1 & kSpare);
  }

  // The children, or the block's own index for none.
  std::uint64_t left : kBlockIndexBitCount;
  std::uint64_t right : kBlockIndexBitCount;
  std::uint64_t packed_flags : 3;
  std::uint64_t packed_subtree_flags : 4;
  std::uint64_t is_reserved : 1;  // For a static mapping.
  // The bitmap of the bound ports, or their count if the block has over 64 ports.
  Relaxed<std::uint64_t> bound_ports;
};

using BlockTable = log::RowTable<BlockRow, BlockUsage>;
static_assert(BlockTable::get_slot_bytes() == 32);

class BlockTree {
 public:
  BlockTree(const BlockTable& blocks, SubscriberUsage& subscriber)
      : blocks_(blocks), root_(subscriber.root_block) {}

  void insert_block(std::uint32_t block) const;
  void erase_block(std::uint32_t block) const;
  // Follows a change of the block's flags.
  void update_block(std::uint32_t block) const { update_path(root_.get(), block); }

  [[nodiscard]] bool has_one_block() const {
    return root_.get() != kNoIndex &&
           (get_children(root_.get()).left & get_children(root_.get()).right) == kNoIndex;
  }
  // Takes linear time.
  [[nodiscard]] std::uint32_t count_blocks() const {
    std::uint32_t count = 0;
    find_block(0, kNoIndex, BlockUsage::kAllocated | BlockUsage::kSpare,
               [&](std::uint32_t) { return ++count == 0; });
    return count;
  }
  // The first block in [begin, end) that has `flag` and for which predicate(block) is true, or kNoIndex.
  template <class Predicate>
  std::uint32_t find_block(std::uint32_t begin, std::uint32_t end, unsigned flag, Predicate predicate) const {
    return search_subtree(root_.get(), begin, end, flag, predicate);
  }
  [[nodiscard]] std::uint32_t find_block(std::uint32_t begin, std::uint32_t end, unsigned flag) const {
    return find_block(begin, end, flag, [](std::uint32_t) { return true; });
  }

 private:
  struct Children {
    std::uint32_t left = kNoIndex;
    std::uint32_t right = kNoIndex;
  };

  [[nodiscard]] Children get_children(std::uint32_t node) const {
    const BlockUsage& usage = blocks_.get_derived(node);
    return {usage.left == node ? kNoIndex : static_cast<std::uint32_t>(usage.left),
            usage.right == node ? kNoIndex : static_cast<std::uint32_t>(usage.right)};
  }
  [[nodiscard]] unsigned get_flags(std::uint32_t node) const {
    const unsigned flags = blocks_.get_derived(node).get_flags();
    return flags != 0 ? flags : BlockUsage::kSpare;
  }
  [[nodiscard]] unsigned get_subtree_flags(std::uint32_t node) const {
    return node == kNoIndex ? 0 : blocks_.get_derived(node).get_subtree_flags();
  }
  template <class Predicate>
  std::uint32_t search_subtree(std::uint32_t node, std::uint32_t begin, std::uint32_t end, unsigned flag,
                               Predicate& predicate) const {
    for (; (get_subtree_flags(node) & flag) != 0; node = get_children(node).right) {
      const std::uint32_t found =
          node > begin ? search_subtree(get_children(node).left, begin, end, flag, predicate) : kNoIndex;
      if (found != kNoIndex || node >= end) return found;
      if (node >= begin && (get_flags(node) & flag) != 0 && predicate(node)) return node;
    }
    return kNoIndex;
  }
  // Also computes the node's subtree flags.
  void set_children(std::uint32_t node, Children children) const;
  // The trees of the blocks before and after `block`.
  [[nodiscard]] Children split_subtree(std::uint32_t node, std::uint32_t block) const;
  // These three return the new root of the subtree.
  [[nodiscard]] std::uint32_t merge_subtrees(Children subtrees) const;
  [[nodiscard]] std::uint32_t insert_node(std::uint32_t node, std::uint32_t block) const;
  [[nodiscard]] std::uint32_t erase_node(std::uint32_t node, std::uint32_t block) const;
  void update_path(std::uint32_t node, std::uint32_t block) const;

  const BlockTable& blocks_;
  OptionalIndex& root_;
};

}  // namespace ftnat::nat
