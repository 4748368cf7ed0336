// What an operator sees of a Member: bootstrap, recovery, switchover and takeover time.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST_F(MemberTest, EmptyNodesWaitForABootstrap) {
  world_.start({});
  world_.start_process(0, true);
  world_.start_process(1, true);
  run_rounds(20);
  EXPECT_EQ(get_status(0).role, group::Role::kWaiting);
  EXPECT_THAT(get_process(0).request_recover(), Optional(HasSubstr("all three nodes")));

  restart_node(0);
  restart_node(1);
  world_.start_process(2);
  run_rounds(20);
  EXPECT_THAT(get_status(1).reason, HasSubstr("--bootstrap"));
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 0);

  EXPECT_EQ(get_process(1).request_recover(), std::nullopt);
  wait_for_protection(world_);
  EXPECT_EQ(get_status(1).operation.state, group::OperationStatus::State::kSucceeded);
}

TEST_F(MemberTest, BootstrappingNodesDoNotAskForABootstrap) {
  world_.start({});
  for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node, true);
  while (world_.find_primary() == nullptr) {
    ASSERT_THAT(world_.describe_nodes(), testing::Not(HasSubstr("--bootstrap")));
    ASSERT_LT(world_.scheduler.get_time_ns(), 100 * kRoundNs);
    world_.scheduler.run_for(kMillisecondNs);
  }
}

TEST_F(MemberTest, ReplicaThatCannotTakeOverInTimeIsNoProtection) {
  start_group();
  ObservedHost& host = get_process(1).get_host();
  get_process(1).stall_tasks("worker-0", kWorkerStallTimeoutNs + 2 * kRoundNs);
  world_.scheduler.run_for(kWorkerStallTimeoutNs);
  run_rounds(1);
  EXPECT_THAT(get_status(0).reason, HasSubstr("node 1 cannot forward"));
  EXPECT_THAT(get_status(1).reason, HasSubstr("a worker is stalled"));
  host.set_replay_lag(true);
  run_rounds(2);
  EXPECT_EQ(get_status(0).reason, "node 1 has too much log to replay at a takeover");
  EXPECT_FALSE(get_status(1).is_protected);
  EXPECT_TRUE(get_status(2).can_take_over);
  EXPECT_FALSE(get_status(2).is_protected);
  host.set_replay_lag(false);
  run_rounds(1);
  EXPECT_TRUE(world_.is_protected());
}

TEST_F(MemberTest, AuditRecordsOnOneNodeAloneAreNotProtected) {
  start_group();
  get_process(1).get_audit().set_lacks_records(true);
  run_rounds(1);
  EXPECT_TRUE(world_.is_protected());
  for (const NodeIndex node : {0, 2}) {
    get_process(node).get_audit().set_lacks_records(true);
    run_rounds(1);
    EXPECT_THAT(get_status(0).reason, HasSubstr("audit trail"));
    get_process(node).get_audit().set_lacks_records(false);
  }
}

TEST_F(MemberTest, BootstrapFlagDoesNotReplaceAGroupThatHasState) {
  start_group();
  for (const NodeIndex node : {1, 2}) {
    get_process(node).crash();
    world_.machines[node].disk.clear();
    world_.start_process(node, true);
  }
  run_rounds(20);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
  EXPECT_FALSE(get_status(0).is_serving);
}

// The restarted nodes have adopted the fence's epoch in the first attempt, and so follow its primary.
TEST_F(MemberTest, ARecoveryThatHasTimedOutCanBeRepeated) {
  start_group();
  for (const NodeIndex node : {1, 2}) {
    get_process(node).crash();
    world_.machines[node].disk.clear();
  }
  for (const NodeIndex node : {1, 2}) world_.start_process(node);
  run_rounds(4);
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  ASSERT_EQ(get_process(2).request_recover(), std::nullopt);
  ASSERT_TRUE(world_.run_until(
      [&] { return get_status(2).operation.state == group::OperationStatus::State::kFailed; },
      10 * kSecondNs));
  world_.links = {};
  run_rounds(2);
  EXPECT_EQ(get_process(2).request_recover(), std::nullopt);
  wait_for_protection(world_);
}

TEST_F(MemberTest, ARecoveryEndsASwitchoverWhoseTargetWasNeverElected) {
  start_group();
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  ASSERT_TRUE(world_.run_until([&] { return get_status(0).role != group::Role::kPrimary; }, kRoundNs,
                               kMicrosecondNs));
  for (const NodeIndex node : {1, 2}) restart_node(node);
  run_rounds(4);
  ASSERT_EQ(get_status(0).operation.state, group::OperationStatus::State::kRunning);
  EXPECT_EQ(get_process(0).request_recover(), std::nullopt);
  wait_for_protection(world_);
}

// The checker is not told of the recovery, so it would report any lost record.
TEST_F(MemberTest, RecoveryFromTheSurvivingPrimaryLosesNothing) {
  start_group();
  EXPECT_THAT(get_process(1).request_recover(), Optional(HasSubstr("nothing to recover")));
  restart_node(1);
  restart_node(2);
  run_rounds(4);
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_THAT(get_status(node).reason, HasSubstr("ftnat recover"));
  EXPECT_EQ(get_process(2).request_recover(), std::nullopt);
  wait_for_protection(world_);
  EXPECT_TRUE(get_status(0).is_serving);
}

TEST_F(MemberTest, RecoveryAfterAPowerLossResumesFromDiskAboveTheFence) {
  start_group();
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).crash();
  world_.far_end.fence_epoch = 5000;
  world_.start_process(1);
  run_rounds(4);
  EXPECT_THAT(get_process(1).request_recover(), Optional(HasSubstr("two running nodes")));

  world_.start_process(2);
  run_rounds(4);
  const LogPosition newest = std::max(get_status(1).position, get_status(2).position);
  ASSERT_GT(newest.batch, 1);
  RunResult result;
  request_recovery(world_, get_process(1), result);
  ASSERT_TRUE(world_.run_until([&] { return world_.find_primary() != nullptr; }, 10 * kRoundNs));
  const group::MemberStatus status = world_.find_primary()->get_status();
  EXPECT_GT(status.epoch, 5000);
  EXPECT_GT(status.position.batch, newest.batch);
  world_.start_process(0);
  wait_for_protection(world_);
}

TEST_F(MemberTest, RecoveryExceedsAFenceThatOnlyTheVotersHaveRead) {
  start_group({.is_fence_visible = false});
  const Epoch old_epoch = get_status(0).adopted_epoch;
  world_.far_end.fence_epoch = 5000;
  restart_node(1);
  restart_node(2);
  run_rounds(4);
  RunResult result;
  request_recovery(world_, get_process(1), result);
  ASSERT_TRUE(world_.run_until([&] { return get_status(0).position.epoch > old_epoch; }, 10 * kRoundNs));
  EXPECT_GT(get_status(0).position.epoch, 5000);
  EXPECT_EQ(get_status(0).takeover_count, 2);
}

TEST_F(MemberTest, ADiskFromBeforeAPowerLossDoesNotOutrankTwoCurrentOnes) {
  const auto stop_group = [&] {
    for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).stop_cleanly();
    for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world_, node);
  };
  const auto start_nodes = [&] {
    for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node);
    run_rounds(8);
  };
  start_group();
  for (int count = 0; count < 3; ++count) {
    stop_group();
    start_nodes();
  }
  stop_group();
  const DiskImage stale_disk = world_.machines[0].disk;
  start_nodes();
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).crash();
  start_nodes();
  RunResult result;
  request_recovery(world_, get_process(1), result);
  wait_for_protection(world_);
  run_rounds(8);

  stop_group();
  world_.machines[0].disk = stale_disk;
  start_nodes();
  EXPECT_TRUE(world_.run_until([&] { return world_.is_protected(); }, 20 * kRoundNs))
      << world_.describe_nodes();
}

TEST_F(MemberTest, NodeThatMissedARecoveryRejoinsAsAReplica) {
  start_group();
  world_.change_links(0, true, true, [](Link& link) { link.is_cut = true; });
  restart_node(1);
  restart_node(2);
  run_rounds(4);
  RunResult result;
  request_recovery(world_, get_process(1), result);
  run_rounds(8);
  const Epoch epoch = get_status(1).epoch;
  world_.links = {};
  wait_for_protection(world_);
  EXPECT_EQ(get_status(0).role, group::Role::kReplica);
  EXPECT_EQ(get_status(0).epoch, epoch);
}

TEST_F(MemberTest, SwitchoverReachesItsTargetAndTheOldPrimaryKeepsItsState) {
  start_group();
  EXPECT_THAT(get_process(1).request_switchover(2), Optional(HasSubstr("not the primary")));
  EXPECT_THAT(get_process(0).request_switchover(0), Optional(HasSubstr("primary already")));
  std::vector<NodeIndex> transitions;  // Elections and fetches.
  world_.handle_transition = [&](NodeIndex node) { transitions.push_back(node); };
  ASSERT_EQ(get_process(0).request_switchover(2), std::nullopt);
  world_.scheduler.run_for(2 * kMillisecondNs);
  EXPECT_TRUE(get_status(2).is_serving);
  run_rounds(4);
  EXPECT_EQ(get_status(0).operation.state, group::OperationStatus::State::kSucceeded);
  EXPECT_THAT(transitions, testing::ElementsAre(2));
  EXPECT_TRUE(world_.is_protected());
}

// The old primary answers the request only with keepalives, for seconds.
TEST_F(MemberTest, ColdReplicaAbandonsAFetchFromTheOldPrimary) {
  start_group({.max_replay_ns = kMillisecondNs, .log_bytes = 4 << 20});
  const replica::ReplicaState& state = get_process(2).get_components().follower.state;
  const BatchIndex snapshot_batch = state.get_applied_batch();
  ASSERT_TRUE(world_.run_until([&] { return state.get_applied_batch() > snapshot_batch; }, kSecondNs));
  get_process(0).stall_tasks("bulk", 14 * kRoundNs);
  run_rounds(12);
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  const BatchIndex batch = get_status(0).position.batch;
  run_rounds(12);
  ASSERT_TRUE(get_status(1).is_serving) << get_status(0).operation.error;
  EXPECT_GT(state.get_applied_batch(), batch);
}

TEST_F(MemberTest, SwitchoverToACrashedTargetIsAbandoned) {
  start_group();
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  get_process(1).crash();
  run_rounds(2);
  EXPECT_EQ(get_status(0).operation.state, group::OperationStatus::State::kFailed);
  EXPECT_TRUE(get_status(0).is_serving);
  EXPECT_EQ(get_status(0).takeover_count, 1);
  EXPECT_THAT(get_status(0).reason, HasSubstr("node 1 does not answer"));
  EXPECT_THAT(get_process(0).request_switchover(1), Optional(HasSubstr("not a caught-up replica")));
}

TEST_F(MemberTest, TakeoverTakesThreeMillisecondsAtMost) {
  start_group();
  get_process(0).crash();
  world_.scheduler.run_for(3 * kMillisecondNs);
  EXPECT_NE(world_.find_primary(), nullptr);
}

TEST_F(MemberTest, PrimaryOnALinkThatBarelyCarriesHeartbeatsHandsOver) {
  start_group();
  world_.change_links(0, true, true, [](Link& link) { link.loss_percent = 65; });
  EXPECT_TRUE(
      world_.run_until([&] { return get_status(1).is_serving || get_status(2).is_serving; }, 200 * kRoundNs));
  const std::size_t epoch_count = world_.log_checker.get_epoch_count();
  run_rounds(40);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), epoch_count);
}

// A snapshot and a new epoch each need one more batch, and only a commit frees space in the log.
TEST_F(MemberTest, ServiceResumesAfterBothReplicasFailToFetchForLong) {
  start_group();
  // The replicas still grant the lease, but get no batch, so every fetch fails.
  world_.change_links(0, true, false, [](Link& link) { link.is_stream_stalled = true; });
  for (const NodeIndex node : {1, 2}) get_process(node).get_host().lose_state();
  run_rounds(200);
  EXPECT_FALSE(get_status(0).is_serving);
  world_.links = {};
  wait_for_protection(world_);
}

TEST_F(MemberTest, UnreplicatedNodeServesAloneAboveTheFence) {
  world_.far_end.fence_epoch = 10;
  world_.start({.packet_interval_ns = 1000 * kRoundNs, .is_replicated = false});
  world_.start_process(0);
  run_rounds(40);
  const group::MemberStatus status = get_status(0);
  EXPECT_TRUE(status.is_serving);
  EXPECT_EQ(status.epoch, 12);
  EXPECT_EQ(status.committed_batch, status.position.batch);
  EXPECT_EQ(status.reason, "replication is disabled");
}

}  // namespace
}  // namespace ftnat::simulation
