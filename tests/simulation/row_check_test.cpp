// The nodes compare their rows in the background, and the one that differs from both others fetches the
// state.
#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint32_t kRowCheckIntervalMs = 100;
constexpr MonotonicNs kRowCheckIntervalNs = convert_ms_to_ns(kRowCheckIntervalMs);

class RowCheckTest : public MemberTest {
 protected:
  void start_checked_group(WorldSettings settings = {}) {
    settings.row_check_interval_ms = kRowCheckIntervalMs;
    settings.compares_digests = false;  // That checker would report the corruption first.
    start_group(settings);
    world_.scheduler.run_for(kSecondNs);
    fetch_counts_ = world_.fetch_counts;
  }
  node::NodeComponents& get_components(NodeIndex node) { return get_process(node).get_components(); }
  std::uint64_t count_fetches(NodeIndex node) { return world_.fetch_counts[node] - fetch_counts_[node]; }
  void wait_for_whole_pass(NodeIndex node) {
    const transfer::RowChecker& checker = get_components(node).row_checker;
    const std::uint64_t end_count = checker.get_pass_count() + 2;
    ASSERT_TRUE(world_.run_until([&] { return checker.get_pass_count() >= end_count; }, 10 * kSecondNs));
  }

  // Of a subscriber without traffic, so that no record and no increment replaces it.
  void corrupt_idle_row(NodeIndex node, std::uint64_t value) {
    world_.corrupted_node = node;
    nat::SubscriberDetailTable& table = get_components(node).state.subscriber_details;
    auto [row, batch] = table.load(table.get_slot_count() - 1);
    row.rate_arrivals_us[0] = value;
    // A full snapshot leaves out a row of batch 0.
    table.restore(table.get_slot_count() - 1, row, std::max<BatchIndex>(batch, 1));
  }
  std::uint64_t read_idle_row(NodeIndex node) {
    const nat::SubscriberDetailTable& table = get_components(node).state.subscriber_details;
    return table.load(table.get_slot_count() - 1).row.rate_arrivals_us[0];
  }
  void expect_repair_of(NodeIndex node, MonotonicNs timeout_ns) {
    ASSERT_TRUE(world_.run_until([&] { return count_fetches(node) != 0; }, timeout_ns, kMillisecondNs));
    wait_for_protection(world_);
    world_.scheduler.run_for(kSecondNs);
    for (NodeIndex other = 0; other < kGroupSize; ++other) {
      EXPECT_EQ(count_fetches(other), other == node ? 1U : 0U);
      EXPECT_EQ(read_idle_row(other), 0U);
      EXPECT_TRUE(get_status(other).is_protected);
    }
    check_traffic_counts(world_);
  }

  decltype(World::fetch_counts) fetch_counts_{};
};

TEST_F(RowCheckTest, EveryNodeCompletesAPassInEachInterval) {
  start_checked_group();
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::uint64_t start_count = get_components(node).row_checker.get_pass_count();
    world_.scheduler.run_for(10 * kRowCheckIntervalNs);
    EXPECT_THAT(get_components(node).row_checker.get_pass_count() - start_count,
                testing::AllOf(testing::Ge(6U), testing::Le(11U)));
  }
}

// The parameters are the corrupted node, of which 0 is the primary, and whether the standbys are cold.
class RowRepairTest : public RowCheckTest, public testing::WithParamInterface<std::tuple<NodeIndex, bool>> {};

TEST_P(RowRepairTest, TheNodeThatDiffersFromBothOthersFetches) {
  const auto [node, is_cold] = GetParam();
  start_checked_group({.max_replay_ns = is_cold ? 16 * kMillisecondNs : 0});
  corrupt_idle_row(node, 1);
  expect_repair_of(node, kSecondNs);
  EXPECT_EQ(get_status(0).role == group::Role::kPrimary, node != 0);
}

INSTANTIATE_TEST_SUITE_P(Nodes, RowRepairTest, testing::Combine(testing::Values(0, 1, 2), testing::Bool()));

TEST_F(RowCheckTest, AConnectionThatOnlyOneNodeHasBeyondTheOthersSlotsIsFound) {
  start_checked_group({.has_mixed_rules = true});
  world_.corrupted_node = 1;
  nat::NatState& state = get_components(1).state;
  const std::uint32_t slot = state.connections.get_slot_count() - 1;
  ASSERT_LE(get_components(0).state.get_connection_end_slot(), slot);
  state.slots.extend_to(slot + 1);
  state.connections.restore(slot, {.auxiliary = 1}, 0);
  expect_repair_of(1, kSecondNs);
}

TEST_F(RowCheckTest, TwoNodesThatDifferOnlyCountItUntilTheThirdAnswers) {
  start_checked_group();
  world_.change_links(2, true, true, [](Link& link) { link.is_bulk_stalled = true; });
  corrupt_idle_row(1, 1);
  world_.scheduler.run_for(10 * kSecondNs);
  for (const NodeIndex node : {0, 1}) {
    EXPECT_GT(get_components(node).row_checker.get_differing_row_count(), 0U);
    EXPECT_EQ(count_fetches(node), 0U);
  }
  world_.links = {};
  expect_repair_of(1, 10 * kSecondNs);
}

// The parameter says whether the standbys are cold.
class CopiedRowTest : public RowCheckTest, public testing::WithParamInterface<bool> {};

TEST_P(CopiedRowTest, ARowThatWasFetchedFromThePrimaryDoesNotOutvoteTheThirdNode) {
  start_checked_group({.max_replay_ns = GetParam() ? 16 * kMillisecondNs : 0});
  get_process(2).crash();
  corrupt_idle_row(0, 1);
  world_.start_process(2);
  wait_for_protection(world_);
  ASSERT_EQ(read_idle_row(2), 1U);
  const std::uint64_t differing_row_count = get_components(1).row_checker.get_differing_row_count();
  world_.scheduler.run_for(10 * kSecondNs);
  EXPECT_GT(get_components(1).row_checker.get_differing_row_count(), differing_row_count);
  EXPECT_EQ(count_fetches(1), 0U);
  EXPECT_EQ(read_idle_row(1), 0U);
}

TEST_P(CopiedRowTest, WithoutThatRuleTheThirdNodeFetchesTheWrongRow) {
  const mutants::ScopedMutant mutant("count_fetched_row_as_vote");
  start_checked_group({.max_replay_ns = GetParam() ? 16 * kMillisecondNs : 0});
  get_process(2).crash();
  corrupt_idle_row(0, 1);
  world_.start_process(2);
  EXPECT_THAT([&] { world_.scheduler.run_for(10 * kSecondNs); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("diverges on node 1")));
}

TEST_P(CopiedRowTest, AFetchedStateCountsAfterAPassWithoutADifference) {
  start_checked_group({.max_replay_ns = GetParam() ? 16 * kMillisecondNs : 0});
  get_process(2).crash();
  world_.start_process(2);
  wait_for_protection(world_);
  wait_for_whole_pass(1);
  fetch_counts_ = world_.fetch_counts;
  corrupt_idle_row(1, 1);
  expect_repair_of(1, kSecondNs);
}

INSTANTIATE_TEST_SUITE_P(Standbys, CopiedRowTest, testing::Bool());

// The parameter says whether the rule is in force.
class IncrementRowTest : public RowCheckTest, public testing::WithParamInterface<bool> {};

// The row changes, node 1 copies it, the primary's memory fails, and only then does node 2 copy it.
TEST_P(IncrementRowTest, ARowThatAnIncrementHasCopiedDoesNotOutvoteTheThirdNode) {
  const mutants::ScopedMutant mutant(GetParam() ? "" : "count_increment_as_vote");
  start_checked_group({.max_replay_ns = 16 * kMillisecondNs});
  const auto get_applied_batch = [this](NodeIndex node) {
    return get_components(node).follower.state.get_applied_batch();
  };
  const auto store_idle_row = [this](NodeIndex node, std::uint64_t value, BatchIndex batch) {
    nat::SubscriberDetailTable& table = get_components(node).state.subscriber_details;
    nat::SubscriberDetailRow row = table.load(table.get_slot_count() - 1).row;
    row.rate_arrivals_us[0] = value;
    table.restore(table.get_slot_count() - 1, row, batch);
  };
  world_.is_traffic_paused = true;  // Or node 2 would fill its log, and then fetch a full snapshot.
  world_.scheduler.run_for(3 * kSecondNs);
  const BatchIndex copy_batch = get_components(2).follower.state.get_copy_batch();
  const BatchIndex earlier_batch = get_applied_batch(2);
  ASSERT_TRUE(world_.run_until([&] { return get_applied_batch(2) > earlier_batch; }, kSecondNs));
  get_process(2).stall_tasks("fetch", 500 * kMillisecondNs);
  // After the cut of any increment that node 1 is fetching, which would otherwise miss the change.
  const BatchIndex change_batch = get_components(0).log.get_last_batch() + 2;
  world_.corrupted_node = 0;
  store_idle_row(0, 1, change_batch);
  ASSERT_TRUE(world_.run_until([&] { return read_idle_row(1) == 1; }, kSecondNs));
  store_idle_row(0, 2, change_batch);
  ASSERT_TRUE(world_.run_until([&] { return read_idle_row(2) == 2; }, kSecondNs));
  ASSERT_EQ(get_components(2).follower.state.get_copy_batch(), copy_batch);
  const std::uint64_t differing_row_count = get_components(1).row_checker.get_differing_row_count();
  if (!GetParam()) {
    EXPECT_THAT([&] { world_.scheduler.run_for(5 * kSecondNs); },
                testing::ThrowsMessage<Violation>(testing::HasSubstr("diverges on node 1")));
    return;
  }
  world_.scheduler.run_for(5 * kSecondNs);
  EXPECT_GT(get_components(1).row_checker.get_differing_row_count(), differing_row_count);
  EXPECT_EQ(count_fetches(1), 0U);
  EXPECT_EQ(read_idle_row(1), 1U);
}

INSTANTIATE_TEST_SUITE_P(Rule, IncrementRowTest, testing::Bool());

TEST_F(RowCheckTest, ThreeNodesThatDifferOnlyCountIt) {
  start_checked_group();
  corrupt_idle_row(1, 1);
  corrupt_idle_row(2, 2);
  world_.scheduler.run_for(10 * kRowCheckIntervalNs);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    EXPECT_GT(get_components(node).row_checker.get_differing_row_count(), 0U);
    EXPECT_EQ(count_fetches(node), 0U);
  }
}

}  // namespace
}  // namespace ftnat::simulation
