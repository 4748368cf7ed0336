#include "nat/pool/block_tree.h"

namespace ftnat::nat {
namespace {

// A bijection, so no two blocks have the same priority.
std::uint32_t compute_priority(std::uint32_t block) {
  const std::uint32_t product = block * 0x9E3779B1U;
  return (product ^ product >> 15) * 0x85EBCA6BU;
}

}  // namespace

void BlockTree::insert_block(std::uint32_t block) const { root_.set(insert_node(root_.get(), block)); }

void BlockTree::erase_block(std::uint32_t block) const { root_.set(erase_node(root_.get(), block)); }

void BlockTree::set_children(std::uint32_t node, Children children) const {
  BlockUsage& usage = blocks_.get_derived(node);
  usage.left = children.left == kNoIndex ? node : children.left;
  usage.right = children.right == kNoIndex ? node : children.right;
  usage.set_subtree_flags(get_flags(node) | get_subtree_flags(children.left) |
                          get_subtree_flags(children.right));
}

BlockTree::Children BlockTree::split_subtree(std::uint32_t node, std::uint32_t block) const {
  if (node == kNoIndex) return {};
  const auto [left, right] = get_children(node);
  if (node < block) {
    const Children parts = split_subtree(right, block);
    set_children(node, {left, parts.left});
    return {node, parts.right};
  }
  const Children parts = split_subtree(left, block);
  set_children(node, {parts.right, right});
  return {parts.left, node};
}

std::uint32_t BlockTree::merge_subtrees(Children subtrees) const {
  const auto [left, right] = subtrees;
  if (left == kNoIndex || right == kNoIndex) return std::min(left, right);
  if (compute_priority(left) > compute_priority(right)) {
    set_children(left, {get_children(left).left, merge_subtrees({get_children(left).right, right})});
    return left;
  }
  set_children(right, {merge_subtrees({left, get_children(right).left}), get_children(right).right});
  return right;
}

std::uint32_t BlockTree::insert_node(std::uint32_t node, std::uint32_t block) const {
  if (node == kNoIndex || compute_priority(block) > compute_priority(node)) {
    set_children(block, split_subtree(node, block));
    return block;
  }
  Children children = get_children(node);
  std::uint32_t& child = block < node ? children.left : children.right;
  child = insert_node(child, block);
  set_children(node, children);
  return node;
}

std::uint32_t BlockTree::erase_node(std::uint32_t node, std::uint32_t block) const {
  Children children = get_children(node);
  if (node == block) return merge_subtrees(children);
  std::uint32_t& child = block < node ? children.left : children.right;
  child = erase_node(child, block);
  set_children(node, children);
  return node;
}

void BlockTree::update_path(std::uint32_t node, std::uint32_t block) const {
  const Children children = get_children(node);
  if (node != block) {
    const std::uint32_t child = block < node ? children.left : children.right;
    const unsigned old_flags = get_subtree_flags(child);
    update_path(child, block);
    if (get_subtree_flags(child) == old_flags) return;
  }
  set_children(node, children);
}

}  // namespace ftnat::nat
