// Prefetches what the transactions of a burst will touch. A dependent cache miss costs about 300 ns and a
// transaction has up to eight, in three levels, so each level runs over the whole group. It reads without
// locks and changes nothing.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

class TransactionPrefetcher {
 public:
  TransactionPrefetcher(const NatState& state, std::size_t writer) : state_(state), writer_(writer) {}

  // Takes at most kPrefetchGroupSize inputs, which outlive prefetch_inputs(). `subscriber` is in range, or
  // kNoIndex if it is not known.
  void add_input(const packet::FlowInput& input, std::uint32_t subscriber) {
    if (subscriber != kNoIndex) list_.add_write(state_.subscribers.locate(subscriber));
    const std::uint64_t hash = state_.flow_index.compute_hash(input.key);
    inputs_[input_count_++] = {&input, hash, subscriber, kNoSlot};
    list_.add_read(state_.flow_index.locate(hash));
  }
  // Prefetches for the inputs that were added since the last call.
  void prefetch_inputs();
  // After prefetch_inputs(): the likely slot of the connection of its input number `index`, or kNoSlot.
  [[nodiscard]] std::uint32_t get_predicted_slot(std::size_t index) const { return inputs_[index].slot; }

 private:
  struct Input {
    const packet::FlowInput* flow;
    std::uint64_t hash;
    std::uint32_t subscriber;
    std::uint32_t slot;
  };

  void prefetch_openings(std::span<Input* const> openings);
  // Replaces input.hash with that of its likely inbound key.
  void add_port_prefetches(Input& input);
  void add_spill_prefetch(const Input& input);

  const NatState& state_;
  std::size_t writer_;
  std::array<Input, kPrefetchGroupSize> inputs_{};
  std::size_t input_count_ = 0;
  PrefetchList list_;
};

}  // namespace ftnat::nat
