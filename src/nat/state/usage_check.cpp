#include "nat/state/usage_check.h"

#include <bit>

namespace ftnat::nat {
namespace {

// Bounds the time for which a worker may wait for the subscriber's lock.
constexpr std::uint32_t kMaxCheckedGroupCount = 256;

bool has_consistent_blocks(const NatState& state, const Policy& policy, std::uint32_t subscriber) {
  const PortPool& pool = state.pool;
  const BlockLayout& layout = policy.get_blocks();  // Not the pool's, which a reload replaces.
  SubscriberUsage& usage = state.subscribers.get_derived(subscriber);
  std::uint32_t group_count = 0;
  std::uint32_t port_count = 0;
  std::uint32_t tcp_port_count = 0;
  bool is_consistent = true;
  const auto ends_check = [&](std::uint32_t block) {
    if (block >= layout.get_block_count()) return true;  // A reload has added it after `policy`.
    const std::uint32_t end_group = layout.get_first_group(block + 1);
    group_count += layout.get_groups_per_block(block);
    if (group_count > kMaxCheckedGroupCount) return true;
    std::uint32_t bound_count = 0;
    for (std::uint32_t group = layout.get_first_group(block); group < end_group; ++group) {
      const std::uint64_t bits = layout.get_groups_per_block(block) == 1
                                     ? pool.blocks.get_derived(block).bound_ports.get()
                                     : pool.get_large_bitmap_word(group);
      bound_count += std::popcount(bits);
      tcp_port_count += std::popcount(pool.get_tcp_ports(group));
    }
    port_count += bound_count;
    is_consistent =
        pool.get_owner(block) == subscriber && bound_count == pool.count_bound_ports(layout, block);
    return !is_consistent;
  };
  if (BlockTree(pool.blocks, usage)
          .find_block(0, kNoIndex, BlockUsage::kAllocated | BlockUsage::kSpare, ends_check) != kNoIndex)
    return is_consistent;
  return port_count == usage.port_count.get() &&
         tcp_port_count == usage.port_count.get(packet::Protocol::kTcp);
}

}  // namespace

bool has_consistent_usage(const NatState& state, const Policy& policy, std::uint32_t subscriber) {
  const SubscriberUsage& usage = state.subscribers.get_derived(subscriber);
  const std::uint32_t connection_count = usage.connection_count.get();
  return usage.verified_count.get() <= connection_count &&
         usage.count_unverified() <= state.get_unverified_count() &&
         usage.terminated_count.get() <= connection_count && usage.port_count.get() <= connection_count &&
         has_consistent_blocks(state, policy, subscriber);
}

bool has_prefix_entry(const NatState& state, const Policy& policy, std::uint32_t subscriber) {
  const std::optional<Ipv6Prefix> prefix = state.find_prefix(policy, subscriber);
  const std::uint32_t slot = policy.find_prefix_slot(subscriber);
  return !prefix ||
         (state.bindings.find_prefix(*prefix) == slot && state.bindings.get_used_prefixes().contains(slot));
}

bool has_host_entry(const NatState& state, const Policy& policy, const Connection& connection) {
  const Bindings& bindings = state.bindings;
  const std::uint32_t slot = get_host_slot(connection.get_local_endpoint(Side::kInside).address);
  return bindings.find_host(bindings.hosts.load(slot).row.address) == slot &&
         bindings.get_used_hosts().contains(slot) && bindings.get_reference_count(slot).load() != 0 &&
         bindings.prefixes.get_derived(policy.find_prefix_slot(connection.subscriber)).host_count.get() != 0;
}

}  // namespace ftnat::nat
