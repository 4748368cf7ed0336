// NatState::rebuild_derived_state(): validates loaded rows and links them into the indexes, in parallel.
#include "nat/state.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kSliceSlots = 1U << 14;
constexpr std::uint32_t kGroupSlots = 128;  // Prefetched together.

// Calls prefetch(slot, list), and later process(slot), for each slot before end_slot. Returns false once a
// process() does.
template <class Prefetch, class Process>
bool process_slots(std::uint32_t end_slot, std::size_t thread_count, std::span<const int> cpus,
                   Prefetch prefetch, Process process) {
  std::atomic<std::uint64_t> next_slice_start = 0;
  std::atomic<bool> is_valid = true;
  run_on_threads(std::min<std::size_t>(thread_count, end_slot / kSliceSlots + 1), cpus, [&](std::size_t) {
    for (std::uint64_t start = 0; is_valid && (start = next_slice_start.fetch_add(kSliceSlots)) < end_slot;) {
      const std::uint32_t end = std::min<std::uint64_t>(start + kSliceSlots, end_slot);
      PrefetchList list;
      for (std::uint32_t group = start; group < end; group += kGroupSlots) {
        const std::uint32_t group_end = std::min(group + kGroupSlots, end);
        for (std::uint32_t slot = group; slot < group_end; ++slot) prefetch(slot, list);
        list.issue();
        for (std::uint32_t slot = group; slot < group_end; ++slot) {
          if (!process(slot)) is_valid = false;
        }
      }
    }
  });
  return is_valid;
}

bool link_loaded_block(NatState& state, std::uint32_t block) {
  const BlockRow row = state.pool.blocks.load(block).row;
  if (row.owner == 0) return true;
  if (row.owner > state.numbering.get_count() || state.pool.blocks.get_derived(block).is_reserved)
    return false;
  SubscriberUsage& usage = state.subscribers.get_derived(row.owner - 1);
  const std::lock_guard subscriber_guard(usage.lock);
  const std::lock_guard address_guard(
      state.pool.addresses.get_derived(state.pool.get_address_index(block)).lock);
  state.pool.link_block(usage, block);
  state.pool.quarantines.schedule(block, std::max<Tick>(row.quarantine_end_tick, 1));
  return true;
}

// Whether the connection's external endpoint is its inside endpoint's, and no other's (P3).
bool has_valid_mapping(const NatState& state, const Connection& connection) {
  const Endpoint inside = connection.get_local_endpoint(Side::kInside);
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  if (connection.has_flag(Connection::kExempt)) return external == inside;
  const StaticMapping* mapping =
      state.get_policy().find_static_mapping(Side::kInside, connection.protocol, inside);
  if (mapping != nullptr || connection.has_flag(Connection::kStatic)) {
    return mapping != nullptr && connection.has_flag(Connection::kStatic) && mapping->external == external;
  }
  if (const auto existing = state.mappings.find(get_mapping_key(connection))) return *existing == external;
  const std::uint32_t block = state.pool.find_block(state.get_policy(), external);
  return block != kNoIndex && state.pool.get_owner(block) == connection.subscriber &&
         !state.pool.is_port_used(block, external.port);
}

bool link_loaded_connection(NatState& state, std::uint32_t slot) {
  const Connection connection = state.connections.load(slot).row;
  if (connection.protocol == Protocol::kNone) return true;
  if (slot == kNoSlot || !is_translated_protocol(connection.protocol) ||
      state.numbering.find_index(connection.get_local_endpoint(Side::kInside).address) !=
          connection.subscriber) {
    return false;
  }
  SubscriberUsage& usage = state.subscribers.get_derived(connection.subscriber);
  const std::lock_guard guard(usage.lock);
  if (usage.connection_count.get() >= kMaxConnectionsPerSubscriber || !has_valid_mapping(state, connection))
    return false;
  state.link_connection(slot, connection);
  return true;
}

}  // namespace

bool NatState::rebuild_derived_state(std::size_t thread_count, std::span<const int> cpus) {
  const std::uint32_t end_slot = get_connection_end_slot();
  std::vector<std::uint32_t> free_slots;
  slots.reset(end_slot, {});
  if (policy_ == nullptr) return true;
  const auto prefetch_block = [this](std::uint32_t block, PrefetchList& list) {
    if (pool.get_owner(block) < numbering.get_count())
      list.add_write(subscribers.locate(pool.get_owner(block)));
  };
  const auto prefetch_connection = [this](std::uint32_t slot, PrefetchList& list) {
    const Connection row = connections.load(slot).row;
    if (row.protocol != Protocol::kNone && row.subscriber < numbering.get_count())
      add_link_prefetches(row, list);
  };
  if (!process_slots(pool.get_block_count(), thread_count, cpus, prefetch_block,
                     std::bind_front(link_loaded_block, std::ref(*this))) ||
      !process_slots(end_slot, thread_count, cpus, prefetch_connection,
                     std::bind_front(link_loaded_connection, std::ref(*this)))) {
    return false;
  }
  for (std::uint32_t slot = end_slot - 1; slot > kNoSlot; --slot) {
    if (!expiries.is_scheduled(slot)) free_slots.push_back(slot);
  }
  slots.reset(end_slot, free_slots);
  return true;
}

}  // namespace ftnat
