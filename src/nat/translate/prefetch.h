// Prefetches what the transactions of a burst will touch. A dependent cache miss costs about 300 ns and a
// transaction has up to eight, in three levels, so each level runs over the whole group. It reads without
// locks and changes nothing.
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

class TransactionPrefetcher {
 public:
  explicit TransactionPrefetcher(const NatState& state) : state_(state) {}

  // `subscriber` is in range, or kNoIndex if it is not known.
  void add_input(const packet::FlowKey& key, std::uint32_t subscriber);
  // Prefetches for the inputs that were added since the last call.
  void prefetch_inputs();

 private:
  struct Input {
    packet::FlowKey key;
    std::uint64_t hash;
    std::uint32_t subscriber;
    std::uint32_t slot;
  };

  void add_second_level(Input& input);
  void add_third_level(const Input& input);

  const NatState& state_;
  std::vector<Input> inputs_;
  PrefetchList list_;
};

}  // namespace ftnat::nat
