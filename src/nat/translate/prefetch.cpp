#include "nat/translate/prefetch.h"

#include "nat/translate/transaction.h"

namespace ftnat::nat {

[[gnu::flatten]] void TransactionPrefetcher::prefetch_inputs() {
  list_.issue();
  std::array<Input*, kPrefetchGroupSize> openings;
  std::size_t opening_count = 0;
  for (Input& input : std::span(inputs_).first(std::exchange(input_count_, 0))) {
    input.slot = state_.flow_index.predict_slot(input.hash);
    const bool exists = input.slot != kNoSlot;
    list_.add_write(state_.connections.locate(input.slot), exists);
    list_.add_write(state_.expiries.locate(input.slot),
                    exists & ((input.flow->tcp.flags & (packet::kTcpFin | packet::kTcpRst)) != 0));
    openings[opening_count] = &input;
    opening_count += !exists & (input.subscriber != kNoIndex) & (input.flow->key.side == Side::kInside);
  }
  prefetch_openings(std::span(openings).first(opening_count));
}

void TransactionPrefetcher::prefetch_openings(std::span<Input* const> openings) {
  for (std::size_t index = 0; index < openings.size(); ++index) {
    const Input& input = *openings[index];
    const packet::FlowKey& key = input.flow->key;
    add_spill_prefetch(input);
    list_.add_write(state_.flow_index.locate(input.hash));
    state_.mappings.add_prefetches(
        MappingKey::for_mapping(input.subscriber, key.protocol, {key.local_address, key.local_port}), list_);
    state_.add_new_slot_prefetches(writer_, index, list_);
  }
  list_.issue();
  for (Input* input : openings) add_port_prefetches(*input);
  list_.issue();
  for (const Input* input : openings) add_spill_prefetch(*input);
  list_.issue();
}

void TransactionPrefetcher::add_spill_prefetch(const Input& input) {
  if (const void* bucket = state_.flow_index.locate_spill(input.hash)) list_.add_read(bucket);
}

void TransactionPrefetcher::add_port_prefetches(Input& input) {
  const packet::FlowKey& key = input.flow->key;
  state_.add_open_block_prefetches(input.subscriber, list_);
  list_.add_write(state_.subscriber_details.locate(input.subscriber),
                  state_.may_need_details(input.subscriber));
  const SubscriberRow subscriber = state_.subscribers.load(input.subscriber).row;
  const ReservedPorts& set = subscriber.first_set;
  const std::uint32_t block = state_.pool.get_block(set.group);
  if (set.bits == 0 || block >= state_.pool.get_block_count()) return;
  // The inbound key of a new connection, unless another of the subscriber's records runs first.
  const Policy& policy = state_.get_policy();
  const std::uint64_t port_hash =
      compute_port_hash(policy, {key.local_address, key.local_port}, subscriber.sequence);
  const Endpoint external{policy.get_address(state_.pool.get_address_index(block)),
                          state_.pool.get_port(set.group, choose_bit(set.bits, port_hash))};
  input.hash = state_.flow_index.compute_hash(
      packet::make_flow_key(external, {key.remote_address, key.remote_port}, key.protocol, Side::kOutside));
  list_.add_write(state_.flow_index.locate(input.hash));
}

}  // namespace ftnat::nat
