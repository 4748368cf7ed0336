#include "nat/prefetch.h"

#include "nat/transaction.h"

namespace ftnat {

TransactionPrefetch::TransactionPrefetch(const NatState& state, RecordType type, const FlowKey& key,
                                         std::uint32_t subscriber)
    : key_(key), hash_(state.flow_index.compute_hash(key)), subscriber_(subscriber), type_(type) {
  if (subscriber != kNoIndex) state.subscribers.prefetch_slot(subscriber);
  state.flow_index.prefetch_bucket(hash_);
}

void TransactionPrefetch::prefetch_level_2(const NatState& state) {
  slot_ = state.flow_index.predict_slot(hash_);
  if (slot_ != kNoSlot) return state.connections.prefetch_slot(slot_);
  if (subscriber_ == kNoIndex || key_.side != Side::kInside) return;
  state.flow_index.prefetch_bucket_for_write(hash_);
  state.mappings.prefetch_bucket(MappingKey::for_mapping(subscriber_, key_.protocol, key_.local_port));
  const std::uint32_t block = state.subscribers.get_derived(subscriber_).first_open_block.get();
  if (block != kNoIndex) state.pool.blocks.prefetch_slot(block);
}

void TransactionPrefetch::prefetch_level_3(const NatState& state) const {
  if (subscriber_ == kNoIndex) return;
  if (slot_ != kNoSlot) {
    if (type_ == RecordType::kExpiry) state.prefetch_links(state.connections.load(slot_).row);
    return;
  }
  const std::uint32_t block = state.subscribers.get_derived(subscriber_).first_open_block.get();
  if (block == kNoIndex || key_.side != Side::kInside) return;
  // The inbound key of a new connection, unless another of the subscriber's records runs first.
  const Policy& policy = state.get_policy();
  const std::uint64_t port_hash =
      compute_port_hash(policy, key_, state.subscribers.load(subscriber_).row.sequence);
  FlowKey inbound_key = key_;
  inbound_key.side = Side::kOutside;
  inbound_key.local_address = policy.get_address(state.pool.get_address_index(block));
  inbound_key.local_port = state.pool.find_free_port(block, port_hash);
  state.flow_index.prefetch_bucket_for_write(state.flow_index.compute_hash(inbound_key));
}

}  // namespace ftnat
