// Prefetches what a transaction will touch. A dependent cache miss costs about 300 ns and a transaction has
// up to eight, in three levels, so callers run each level over several inputs before they execute any. These
// functions read without locks and change nothing.
#pragma once

#include "nat/records.h"
#include "nat/state.h"

namespace ftnat {

class TransactionPrefetch {
 public:
  TransactionPrefetch() = default;
  // Level 1. `subscriber` is in range, or kNoIndex if it is not known.
  TransactionPrefetch(const NatState& state, RecordType type, const FlowKey& key, std::uint32_t subscriber);
  void prefetch_level_2(const NatState& state);
  void prefetch_level_3(const NatState& state) const;

 private:
  FlowKey key_;
  std::uint64_t hash_ = 0;
  std::uint32_t subscriber_ = kNoIndex;
  std::uint32_t slot_ = kNoSlot;
  RecordType type_ = RecordType::kPacket;
};

}  // namespace ftnat
