// A worker's packet path, BurstProcessor and OutputQueue, on a StandaloneNat and a queue in memory.
#pragma once

#include "datapath/burst_processor.h"
#include "nat/translate/offline_translator.h"
#include "tests/port/memory_port.h"

namespace ftnat::test {

class BurstTranslator {
 public:
  // With the same `seed` it gives the frames that an OfflineTranslator gives.
  BurstTranslator(nat::StandaloneNat& nat, std::uint64_t seed);

  // Runs one burst while the log is committed up to committed_batch, and then commits one batch after
  // another. The frames are in the order in which they left, and required_batch is the commit index at that
  // moment. The drops are sorted by reason.
  nat::TranslationResult translate_burst(const std::vector<TestFrame>& inputs, GroupTimeMs now,
                                         BatchIndex committed_batch = 0);

 private:
  void transmit_frames(BatchIndex committed_batch, GroupTimeMs now, nat::TranslationResult& result);

  nat::StandaloneNat& nat_;
  MemoryQueue queue_;
  datapath::PacketCounters counters_;
  nat::FragmentCache fragments_;
  datapath::OutputQueue output_;
  datapath::BurstProcessor processor_;
};

}  // namespace ftnat::test
