// Adds the log's traffic records to the counter table. Every node does this behind its log, the primary too,
// so a worker writes no shared memory for a packet that only reads. No verdict and no takeover waits for it.
#pragma once

#include "nat/records.h"
#include "nat/state.h"

namespace ftnat {

class CounterFolder {
 public:
  CounterFolder(NatState& state, std::size_t writer) : state_(state), writer_(writer) {}

  // `batches` are consecutive and follow the last ones folded. Skips entries that are out of range.
  void fold(std::span<const BatchView> batches);

 private:
  struct Addition {
    std::uint32_t counter;
    std::uint32_t byte_count;
    BatchIndex batch;
  };

  void collect_additions(Bytes record, BatchIndex batch);
  void apply_additions();
  void fold_barrier(BatchView batch);

  NatState& state_;
  std::size_t writer_;
  std::size_t addition_count_ = 0;
  static constexpr std::size_t kAdditionsPerPass = 2048;
  std::vector<Addition> additions_ = std::vector<Addition>(kAdditionsPerPass + kMaxTrafficEntryCount);
};

}  // namespace ftnat
