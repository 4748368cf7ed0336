// Prefetches what the transactions of a burst will touch. A dependent cache miss costs about 300 ns and a
// transaction has up to eight, in three levels, so each level runs over the whole group. It reads without
// locks and changes nothing.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

class TransactionPrefetcher {
 public:
  TransactionPrefetcher(const NatState& state, std::size_t writer) : state_(state), writer_(writer) {}

  // `subscriber` is in range, or kNoIndex if it is not known.
  void add_input(const packet::FlowInput& input, std::uint32_t subscriber);
  // Prefetches for the inputs that were added since the last call.
  void prefetch_inputs();

 private:
  struct Input {
    packet::FlowKey key;
    std::uint64_t hash;
    std::uint32_t subscriber;
    std::uint32_t slot;
    bool may_close_connection;

    [[nodiscard]] bool may_open_connection() const {
      return slot == kNoSlot && subscriber != kNoIndex && key.side == Side::kInside;
    }
  };

  void add_second_level(Input& input);
  // For the burst's new connection number `index`. Replaces input.hash with that of its likely inbound key.
  void add_third_level(Input& input, std::size_t index);
  void prefetch_spill_buckets();

  const NatState& state_;
  std::size_t writer_;
  std::vector<Input> inputs_;
  PrefetchList list_;
};

}  // namespace ftnat::nat
