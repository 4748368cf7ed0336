#include "nat/translate/prefetch.h"

#include "nat/translate/executor.h"

namespace ftnat::nat {

[[gnu::flatten]] void TransactionPrefetcher::prefetch_inputs() {
  // Sorted by kind without a branch, since the kinds come at random.
  std::array<PreparedInput*, kPrefetchGroupSize> lookups;
  std::array<std::uint32_t, kPrefetchGroupSize> slots;
  std::array<std::uint32_t, kPrefetchGroupSize> ending_slots;
  std::size_t lookup_count = 0;
  std::size_t slot_count = 0;
  std::size_t ending_count = 0;
  for (std::size_t index = 0, count = std::exchange(input_count_, 0); index < count; ++index) {
    PreparedInput& input = inputs_[index];
    lookups[lookup_count] = &input;
    slots[slot_count] = ending_slots[ending_count] = input.slot;
    slot_count += input.slot != kNoSlot ? 1 : 0;
    lookup_count = index + 1 - slot_count;  // GCC merges a second comparison with the first into a branch.
    // A FIN or a RST can shorten the deadline.
    ending_count += (input.flow->tcp.flags & (packet::kTcpFin | packet::kTcpRst)) != 0 ? 1 : 0;
  }
  for (const std::uint32_t slot : std::span(slots).first(slot_count))
    prefetch_for_write(state_.connections.locate(slot));
  for (const std::uint32_t slot : std::span(ending_slots).first(ending_count))
    state_.expiries.add_prefetches(slot, list_);
  std::size_t opening_count = 0;
  for (PreparedInput* input : std::span(lookups).first(lookup_count))
    add_lookup_prefetches(*input, opening_count);
  list_.issue();
  for (PreparedInput* input : std::span(lookups).first(lookup_count)) {
    input->slot = state_.flow_index.predict_slot(input->flow_hash);
    if (input->slot != kNoSlot) [[unlikely]] {
      list_.add_write(state_.connections.locate(input->slot));
      continue;
    }
    if (const void* bucket = state_.flow_index.locate_spill(input->flow_hash)) list_.add_write(bucket);
    if (input->subscriber != kNoIndex) add_port_prefetches(*input);
  }
  list_.issue();
  if (state_.bindings.hosts.get_slot_count() == 0) return;
  for (const std::uint32_t slot : std::span(slots).first(slot_count)) {
    const Ipv4Address address = state_.connections.load(slot).row.get_local_endpoint(Side::kInside).address;
    if (is_host_id(address)) prefetch_for_read(state_.bindings.hosts.locate(get_host_slot(address)));
  }
}

void TransactionPrefetcher::add_lookup_prefetches(PreparedInput& input, std::size_t& opening_count) {
  const packet::FlowKey& key = input.flow->key;
  input.flow_hash = state_.flow_index.compute_hash(key);
  input.port_sequence = UINT64_MAX;
  list_.add_write(state_.flow_index.locate(input.flow_hash));
  if (!is_outbound_opening(*input.flow)) return;
  input.subscriber = state_.find_subscriber(key.local_address).value_or(kNoIndex);
  if (input.subscriber == kNoIndex) return;
  list_.add_write(state_.subscribers.locate(input.subscriber));
  if (is_host_id(key.local_address)) [[unlikely]]
    list_.add_read(state_.bindings.prefixes.locate(state_.get_policy().find_prefix_slot(input.subscriber)));
  input.mapping_home = state_.mappings.get_home(
      MappingKey::for_mapping(input.subscriber, key.protocol, {key.local_address, key.local_port}));
  list_.add_write(state_.mappings.locate(input.mapping_home));
  const std::uint32_t slot = state_.slots.peek(writer_, opening_count++);
  list_.add_write(state_.connections.locate(slot));
  list_.add_write(state_.expiries.locate(slot));
}

void TransactionPrefetcher::add_port_prefetches(PreparedInput& input) {
  const packet::FlowKey& key = input.flow->key;
  const PortPool& pool = state_.pool;
  const Policy& policy = state_.get_policy();
  state_.mappings.add_spill_prefetch(input.mapping_home, list_);
  const SubscriberRow subscriber = state_.subscribers.load(input.subscriber).row;
  const SubscriberUsage& usage = state_.subscribers.get_derived(input.subscriber);
  const ReservedPorts& set = subscriber.first_set;
  list_.add_write(state_.subscriber_details.locate(input.subscriber),
                  ((set.bits & (set.bits - 1)) == 0) | !subscriber.has_second_set |
                      (pool.get_quarantined_group_count() != 0) |
                      (state_.find_class(input.subscriber).max_connection_rate != 0));
  const std::uint32_t block = pool.get_block(set.group);
  const std::uint32_t root_block = usage.root_block.get();
  if (root_block != kNoIndex) list_.add_write(pool.blocks.locate(root_block));
  if (set.bits == 0 || block >= pool.get_block_count()) return;
  list_.add_write(pool.blocks.locate(block), block != root_block);
  list_.add_write(pool.locate_tcp_bitmap(set.group), key.protocol == packet::Protocol::kTcp);
  if (pool.get_quarantined_group_count() != 0) list_.add_read(pool.quarantined_ports.locate(set.group));
  if (pool.get_quarantine_detail_count() != 0) list_.add_read(pool.quarantine_details.locate(set.group));
  const std::uint32_t address_index = pool.get_address_index(block);
  if (usage.port_count.get() == 0) pool.add_allocation_prefetches(block, list_);
  input.port_sequence = subscriber.sequence;
  input.port_bit = choose_reserved_bit(policy, subscriber, {key.local_address, key.local_port});
  const Endpoint external{policy.get_address(address_index), pool.get_port(set.group, input.port_bit)};
  list_.add_write(state_.flow_index.locate(state_.flow_index.compute_hash(
      packet::make_flow_key(external, {key.remote_address, key.remote_port}, key.protocol, Side::kOutside))));
}

}  // namespace ftnat::nat
