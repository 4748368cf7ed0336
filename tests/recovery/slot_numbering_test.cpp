#include "recovery/slot_numbering.h"

#include <gtest/gtest.h>

#include "recovery/replayer.h"
#include "recovery/state_copy.h"
#include "tests/recovery/random_primary.h"

namespace ftnat::recovery {
namespace {

// The primary's slots start at 1000.
class SlotNumberingTest : public testing::Test {
 protected:
  SlotNumberingTest() {
    while (primary_.state.slots.get_end_slot() < 1000) primary_.state.slots.allocate(0, 2000, kMaxBatchIndex);
    primary_.state.slots.reset(primary_.state.slots.get_end_slot(), 0);  // They stay locked.
    while (primary_.log.get_last_batch() < 30 || primary_.state.slots.get_used_count() < 10) run_step();
  }
  void run_step() {
    primary_.run_step([this](log::BatchView batch) { batches_.push_back(batch); }, false);
  }
  // Replays the whole log, and copies the result. Returns whether that renumbers the slots.
  bool load_copy(nat::NatState& copy) {
    nat::NatState source(primary_.state.layout, 1);
    EXPECT_TRUE(Replayer(source).replay(batches_));
    return copy_state(source, primary_.log.get_position(), copy, {});
  }
  [[nodiscard]] nat::NatLayout make_layout(std::uint32_t max_connections) const {
    nat::NatLayout layout = primary_.state.layout;
    layout.max_connections = max_connections;
    return layout;
  }

  RandomPrimary primary_{RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), 1};
  std::vector<log::BatchView> batches_{primary_.log.get_batch(1)};
};

TEST_F(SlotNumberingTest, ASmallerTableThatHasTheSlotsKeepsThemAndFollowsTheLog) {
  nat::NatState copy(make_layout(1000), 1);
  EXPECT_FALSE(load_copy(copy));
  EXPECT_EQ(copy.get_policy().get_max_connections(), 1000U);
  run_step();
  ASSERT_TRUE(Replayer(copy).replay({&batches_.back(), 1}));
  EXPECT_EQ(copy.compute_digest(), primary_.state.compute_digest());
}

TEST_F(SlotNumberingTest, NodesAtOnePositionAgreeOnTheNewSlotsAndRefuseRecordsOfTheOldOnes) {
  nat::NatState copy(make_layout(200), 1);
  nat::NatState other_copy(make_layout(200), 1);
  EXPECT_TRUE(load_copy(copy));
  EXPECT_TRUE(load_copy(other_copy));
  EXPECT_EQ(copy.slots.get_used_count(), primary_.state.slots.get_used_count());
  EXPECT_EQ(copy.compute_digest(), other_copy.compute_digest());
  // Only the ID tells this segment from one that fits.
  for (const std::uint32_t id : {primary_.state.get_slot_numbering_id(), copy.get_slot_numbering_id()}) {
    const auto batch = log::build_batch({.position = {1, primary_.log.get_last_batch() + 1}},
                                        get_object_bytes(log::SegmentHeader{0, id}));
    EXPECT_EQ(Replayer(copy).replay(std::array{log::BatchView(batch.data())}), id != 0);
  }
  const auto policy_batch =
      log::build_batch({.kind = log::BatchKind::kPolicy, .position = {1, primary_.log.get_last_batch() + 2}},
                       nat::encode_policy(primary_.state.get_policy().get_data()));
  EXPECT_FALSE(Replayer(copy).replay(std::array{log::BatchView(policy_batch.data())}));
}

}  // namespace
}  // namespace ftnat::recovery
