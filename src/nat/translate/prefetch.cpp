#include "nat/translate/prefetch.h"

#include "nat/translate/transaction.h"

namespace ftnat::nat {

void TransactionPrefetcher::add_input(const packet::FlowInput& input, std::uint32_t subscriber) {
  if (subscriber != kNoIndex) list_.add_write(state_.subscribers.locate(subscriber));
  inputs_.push_back({input.key, state_.flow_index.compute_hash(input.key), subscriber, kNoSlot,
                     (input.tcp.flags & (packet::kTcpFin | packet::kTcpRst)) != 0});
  list_.add_read(state_.flow_index.locate(inputs_.back().hash));
}

void TransactionPrefetcher::prefetch_inputs() {
  list_.issue();
  prefetch_spill_buckets();
  for (Input& input : inputs_) add_second_level(input);
  list_.issue();
  std::erase_if(inputs_, [](const Input& input) { return !input.may_open_connection(); });
  for (std::size_t index = 0; index < inputs_.size(); ++index) add_third_level(inputs_[index], index);
  list_.issue();
  prefetch_spill_buckets();
  inputs_.clear();
}

void TransactionPrefetcher::prefetch_spill_buckets() {
  for (const Input& input : inputs_) {
    if (const void* bucket = state_.flow_index.locate_spill(input.hash)) list_.add_read(bucket);
  }
  list_.issue();
}

void TransactionPrefetcher::add_second_level(Input& input) {
  input.slot = state_.flow_index.find(input.hash, [](std::uint32_t /*slot*/) { return true; });
  if (input.slot != kNoSlot) {
    list_.add_write(state_.connections.locate(input.slot));
    if (input.may_close_connection) state_.expiries.add_prefetches(input.slot, list_);
    return;
  }
  if (!input.may_open_connection()) return;
  list_.add_write(state_.flow_index.locate(input.hash));
  state_.mappings.add_prefetches(
      MappingKey::for_mapping(input.subscriber, input.key.protocol, input.key.local_port), list_);
  list_.add_write(state_.reservations.locate(input.subscriber));
}

void TransactionPrefetcher::add_third_level(Input& input, std::size_t index) {
  state_.add_new_slot_prefetches(writer_, index, list_);
  state_.add_open_block_prefetches(input.subscriber, list_);
  const ReservedPorts set = state_.reservations.load(input.subscriber).row.sets[0];
  const std::uint32_t block = state_.pool.get_block(set.group);
  if (set.bits == 0 || block >= state_.pool.get_block_count()) return;
  // The inbound key of a new connection, unless another of the subscriber's records runs first.
  const Policy& policy = state_.get_policy();
  const std::uint64_t port_hash = compute_port_hash(policy, {input.key.local_address, input.key.local_port},
                                                    state_.subscribers.load(input.subscriber).row.sequence);
  const Endpoint external{policy.get_address(state_.pool.get_address_index(block)),
                          state_.pool.get_port(set.group, choose_bit(set.bits, port_hash))};
  input.hash = state_.flow_index.compute_hash(packet::make_flow_key(
      external, {input.key.remote_address, input.key.remote_port}, input.key.protocol, Side::kOutside));
  list_.add_write(state_.flow_index.locate(input.hash));
}

}  // namespace ftnat::nat
