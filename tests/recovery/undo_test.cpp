#include "recovery/undo.h"

#include <gtest/gtest.h>

#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/random_primary.h"

namespace ftnat::recovery {
namespace {

// The replica never has a tail that the primary loses.
class UndoTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void run_steps(std::size_t step_count, bool may_log_policy) {
    for (; step_count > 0; --step_count) primary_.run_step([](log::BatchView /*batch*/) {}, may_log_policy);
  }
  void replay_up_to(BatchIndex last_batch) {
    while (replayed_batch_ < last_batch)
      ASSERT_TRUE(replayer_.replay(std::array{primary_.log.get_batch(++replayed_batch_)}));
  }
  void lose_random_tail() {
    const BatchIndex last_batch =
        replayed_batch_ + random_() % (primary_.log.get_last_batch() + 1 - replayed_batch_).get_value();
    primary_.truncate_log(last_batch);
    ASSERT_TRUE(undo_batches_after(primary_.state, last_batch));
  }
  void check_slots() const {
    const nat::NatState& state = primary_.state;
    for (std::uint32_t slot = 1; slot < state.slots.get_end_slot(); ++slot)
      ASSERT_LE(state.connections.get_batch(slot), primary_.log.get_last_batch());
    ASSERT_EQ(state.slots.get_used_count(), replica_.slots.get_used_count());
  }

  std::mt19937_64 random_{GetParam()};
  const nat::NatLayout layout_ = RandomPrimary::create_layout(GetParam() % 2 == 0 ? 8 : 4000,
                                                              static_cast<nat::Filtering>(GetParam() % 3));
  RandomPrimary primary_{layout_, GetParam()};
  nat::NatState replica_{layout_, 1};
  Replayer replayer_{replica_};
  BatchIndex replayed_batch_ = 0;
};

TEST_P(UndoTest, LeavesTheStateAndARunningSnapshotAsIfTheTailHadNotExisted) {
  log::UndoLog& undo_log = primary_.state.captures.undo_log;
  undo_log.set_recording(true);
  nat::NatState loaded(layout_, 1);
  for (int round = 0; round < 25 && !HasFailure(); ++round) {
    SCOPED_TRACE(testing::Message() << "round " << round);
    run_steps(random_() % 4, true);
    replay_up_to(primary_.log.get_last_batch());
    const std::uint64_t cut_digest = replica_.compute_digest();
    SnapshotScanner scanner(primary_.state, 0, {.position = primary_.log.get_position()}, 64);
    SnapshotLoader loader(loaded);
    bool is_loaded = false;
    for (int tail = 0; tail < 2; ++tail) {
      for (std::size_t count = 1 + random_() % 6; count > 0; --count) {
        run_steps(1, false);
        undo_log.trim_entries(random_() % RandomPrimary::kStreamCount, replayed_batch_);
        is_loaded = is_loaded || loader.load_chunk(scanner.scan_chunk());
      }
      for (std::size_t count = 1 + random_() % 2; count > 0; --count) lose_random_tail();
      replay_up_to(primary_.log.get_last_batch());
      ASSERT_EQ(primary_.state.compute_digest(), replica_.compute_digest());
      check_slots();
    }
    while (!is_loaded) is_loaded = loader.load_chunk(scanner.scan_chunk());
    ASSERT_TRUE(loaded.rebuild_derived_state(1));
    ASSERT_EQ(loaded.compute_digest(), cut_digest);
  }
}

// Only a primary keeps the free slots and the expiry schedule, and its undo does not.
TEST_P(UndoTest, EveryRowExpiresAndEverySlotIsFoundAfterAnUndoOrAReplay) {
  primary_.state.captures.undo_log.set_recording(true);
  run_steps(30, true);
  replay_up_to(primary_.log.get_last_batch());
  run_steps(30, false);
  lose_random_tail();
  replay_up_to(primary_.log.get_last_batch());
  for (nat::NatState* state : {&primary_.state, &replica_}) {
    log::Sequencer sequencer(1, log::Stream::kMaxCapacityBytes);
    sequencer.open_batch(replayed_batch_ + 1);
    nat::Executor executor(*state, sequencer.get_stream(0), 0);
    ASSERT_TRUE(nat::Sweeper(executor, 0, 1, 0).sweep_all(1'000'000'000));
    EXPECT_EQ(state->slots.get_used_count(), 0U);
    std::size_t free_count = 0;
    while (state->slots.allocate(0, 2 * layout_.max_connections + 1000, kMaxBatchIndex) != nat::kNoSlot)
      ++free_count;
    EXPECT_EQ(free_count, state->connections.get_slot_count() - 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UndoTest, testing::Range<std::uint64_t>(0, 12));
INSTANTIATE_TEST_SUITE_P(Ipv6Seeds, UndoTest,
                         testing::Range(RandomPrimary::kFirstIpv6Seed, RandomPrimary::kFirstIpv6Seed + 6));

}  // namespace
}  // namespace ftnat::recovery
