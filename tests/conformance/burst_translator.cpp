#include "tests/conformance/burst_translator.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace ftnat::test {

BurstTranslator::BurstTranslator(nat::StandaloneNat& nat, std::uint64_t seed)
    : nat_(nat),
      fragments_(seed),
      output_(queue_, counters_, std::mt19937_64(seed)),
      processor_(nat.get_executor(), fragments_, output_, seed) {}

nat::TranslationResult BurstTranslator::translate_burst(const std::vector<TestFrame>& inputs, GroupTimeMs now,
                                                        BatchIndex committed_batch) {
  FTNAT_ASSERT(inputs.size() <= datapath::kMaxBurstSize);
  nat_.advance_time(now);
  for (const TestFrame& input : inputs) queue_.add_input(input);
  std::vector<Frame> frames(inputs.size());
  queue_.receive(frames);
  output_.release_committed(committed_batch, now);
  output_.begin_burst(now, false);
  processor_.process_burst(frames, now, true);

  nat::TranslationResult result;
  const BatchIndex last_batch = output_.get_burst_dependency();
  // Skipping to the batch before that of the only frame keeps a long test linear in its packets.
  const BatchIndex first_batch = output_.get_held_count() == 1 ? last_batch - 1 : committed_batch;
  transmit_frames(committed_batch, now, result);
  for (BatchIndex batch = first_batch; batch <= last_batch; ++batch) transmit_frames(batch, now, result);
  output_.drop_all(packet::DropReason::kHoldTimeout);  // No frame should be left. It resets the commit index.
  EXPECT_EQ(queue_.get_owned_count(), 0U) << "a buffer was neither transmitted nor released";
  for (std::size_t reason = 0; reason < packet::kDropReasonCount; ++reason) {
    result.drops.insert(result.drops.end(), counters_.drops[reason].get(),
                        static_cast<packet::DropReason>(reason));
    counters_.drops[reason].set(0);
  }
  return result;
}

void BurstTranslator::transmit_frames(BatchIndex committed_batch, GroupTimeMs now,
                                      nat::TranslationResult& result) {
  output_.release_committed(committed_batch, now);
  if (!output_.has_ready_frames()) return;
  output_.transmit(1);
  for (TestFrame& frame : queue_.take_output())
    result.frames.push_back({std::move(frame.bytes), frame.side, committed_batch});
}

}  // namespace ftnat::test
