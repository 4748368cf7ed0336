// The workers of a primary and a replica on a StandaloneNat and queues in memory. The two share the rows.
#pragma once

#include "nat/translate/offline_translator.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/port/memory_port.h"

namespace ftnat::test {

class BurstTranslator {
 public:
  // With uses_replica, the frames arrive at the replica, which sends requests and reads their answers from
  // the log. Seals a batch.
  BurstTranslator(nat::StandaloneNat& nat, std::uint64_t seed, bool uses_replica,
                  std::size_t fragment_shard_count = nat::FragmentCache::kShardCount);

  // Judges one burst by the rows up to readable_batch, and then commits the answers to its requests. The
  // frames are in the order in which they left. The drops are sorted by reason.
  nat::TranslationResult translate_burst(const std::vector<TestFrame>& inputs, GroupTimeMs now_ms,
                                         BatchIndex readable_batch = kMaxBatchIndex);
  // Of the last burst: the frames that left before any commit.
  [[nodiscard]] std::size_t get_unheld_frame_count() const { return unheld_frame_count_; }
  // Logs the counts of the frames that have left. That takes a millisecond of the workers' own clock.
  void flush_counts();

  bool loses_hints = false;

 private:
  WorkerNode create_node(NodeIndex self, MemoryPort& port, std::uint64_t seed,
                         std::size_t fragment_shard_count);
  // Returns whether there were any.
  bool answer_requests();
  void discard_hints();

  nat::StandaloneNat& nat_;
  ManualClock clock_;
  GroupTimeMs now_ms_ = 0;
  MemoryPort port_;
  MemoryPort idle_port_;
  WorkerNode primary_;
  std::unique_ptr<WorkerNode> replica_;
  WorkerNode& holder_ = replica_ ? *replica_ : primary_;
  std::array<std::uint64_t, packet::kDropReasonCount> drop_counts_{};
  std::size_t unheld_frame_count_ = 0;
};

}  // namespace ftnat::test
