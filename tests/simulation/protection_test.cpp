// What `protected` promises: any one node may fail.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using ProtectionTest = MemberTest;

TEST_F(ProtectionTest, NoNodeIsProtectedWhileAReplicaIsDown) {
  start_group();
  get_process(2).crash();
  // The peer timeout, and one heartbeat interval: a status is as of the link task's last step.
  world_.scheduler.run_for(50 * kMillisecondNs + get_status(0).election_timeout_ns / 4);
  EXPECT_TRUE(get_status(1).can_take_over);
  for (const NodeIndex node : {0, 1}) {
    EXPECT_FALSE(get_status(node).is_protected);
    EXPECT_THAT(get_status(node).reason, testing::HasSubstr("node 2 does not answer"));
  }
}

TEST_F(ProtectionTest, AReplicaReportsAFaultThatOnlyThePrimarySees) {
  start_group();
  world_.links[0][2].is_stream_stalled = true;
  run_rounds(4);
  EXPECT_TRUE(get_status(1).can_take_over);
  EXPECT_FALSE(get_status(1).is_protected);
}

// A cold standby's disk is usable only after its first snapshot.
TEST_F(ProtectionTest, NeedsThreeUsableDisks) {
  world_.start({.max_replay_ns = 16 * kMillisecondNs});
  bootstrap_group(world_);
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_GT(get_process(node).get_host().get_synced_batch(), 0);
}

TEST_F(ProtectionTest, AReplicaWithAFullDiskCanStillTakeOver) {
  start_group();
  get_process(1).fail_disk(ENOSPC, 100, 2 * kSecondNs);
  run_rounds(40);
  EXPECT_TRUE(get_status(1).can_take_over);
  EXPECT_FALSE(get_status(1).is_protected);
}

TEST_F(ProtectionTest, ReturnsSoonAfterACrashDuringAFetch) {
  start_group({.compares_digests = false});
  // The snapshot must exceed the connection's window.
  nat::NatSettings settings = create_nat_settings(0);
  settings.exempt_destinations.assign(1000, {Ipv4Address{0xC0000200}, 24});
  get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
  run_rounds(120);  // Until the log no longer has its first batch.
  // Only a crash with a power loss leaves the primary's transfer open.
  for (bool has_lost_power = false; !has_lost_power;) {
    get_process(2).get_host().lose_state();
    const auto is_fetching = [&] { return get_status(2).reason.starts_with("fetching"); };
    ASSERT_TRUE(world_.run_until(is_fetching, kSecondNs, 100 * kMicrosecondNs));
    world_.links[0][2].is_stream_stalled = true;
    run_rounds(3);
    const std::shared_ptr<Process> crashed = world_.machines[2].process;
    crashed->crash();
    has_lost_power = crashed->has_lost_power();
    world_.links = {};
    world_.machines[2].disk.clear();
    world_.start_process(2);
    ASSERT_TRUE(world_.run_until([&] { return get_status(2).role == group::Role::kReplica; }, kSecondNs / 2));
    wait_for_protection(world_);
  }
}

TEST_F(ProtectionTest, NoRecoveryIsAdvisedWhileAPeerOfALaterFormatIsRefused) {
  start_group();
  get_process(2).crash();
  for (const NodeIndex node : {0, 1}) restart_node(node);
  run_rounds(4);
  ASSERT_THAT(get_status(0).reason, testing::HasSubstr("ftnat recover"));
  get_process(0).get_network().set_refusal(2, "log format version is 99 on the peer");
  EXPECT_THAT(get_status(0).reason,
              testing::EndsWith("node 2 is refused: log format version is 99 on the peer"));
}

}  // namespace
}  // namespace ftnat::simulation
