// Prefetches what the transactions of a burst will touch. A dependent cache miss costs about 300 ns and a
// transaction has up to eight, in three levels, so each level runs over the whole group. It reads without
// locks and changes nothing.
#pragma once

#include "nat/pool/port_transaction.h"

namespace ftnat::nat {

// What the TransactionPrefetcher has found out about an input. All of it may be out of date.
struct PreparedInput {
  std::uint32_t slot;  // The likely connection, or kNoSlot.
  // The rest are only for an input without one.
  std::uint32_t subscriber;  // kNoIndex unless it is an outbound opening.
  std::uint64_t flow_hash;
  // The port of the first reserved set that it takes if the subscriber still has this sequence number.
  std::uint64_t port_sequence;  // Beyond 32 bits if there is no such port.
  std::uint32_t port_bit;
  std::uint32_t mapping_home;
  const packet::FlowInput* flow;
};

// The bit of the first reserved set, which is not empty, that a new mapping of `inside` takes.
inline std::uint32_t choose_reserved_bit(const Policy& policy, const SubscriberRow& subscriber,
                                         Endpoint inside) {
  return choose_bit(subscriber.first_set.bits, compute_port_hash(policy, inside, subscriber.sequence));
}

class TransactionPrefetcher {
 public:
  TransactionPrefetcher(const NatState& state, std::size_t writer) : state_(state), writer_(writer) {}

  // Takes at most kPrefetchGroupSize inputs, which outlive prefetch_inputs(). predicted_slot is any number.
  void add_input(const packet::FlowInput& input, std::uint32_t predicted_slot) {
    PreparedInput& prepared = inputs_[input_count_++];
    prepared.slot = predicted_slot < slot_count_ ? predicted_slot : kNoSlot;
    prepared.subscriber = kNoIndex;
    prepared.flow = &input;
  }
  // Prefetches for the inputs that were added since the last call.
  void prefetch_inputs();
  // After prefetch_inputs(): its input number `index`.
  [[nodiscard]] const PreparedInput& get_input(std::size_t index) const { return inputs_[index]; }

 private:
  // The two levels for the inputs without a slot.
  void add_lookup_prefetches(PreparedInput& input, std::size_t& opening_count);
  void add_port_prefetches(PreparedInput& input);

  const NatState& state_;
  const std::size_t writer_;
  const std::size_t slot_count_ = state_.connections.get_slot_count();
  std::array<PreparedInput, kPrefetchGroupSize> inputs_{};
  std::size_t input_count_ = 0;
  PrefetchList list_;
};

}  // namespace ftnat::nat
