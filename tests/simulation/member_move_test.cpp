// The rollback of a node's planned move to another machine.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

// Node 2 moves. Its old process is Machine::replaced.
class MemberMoveTest : public MemberTest {
 protected:
  void start_move() {
    start_group();
    get_process(2).post_to_member([](group::Member& member) { member.begin_leaving(); });
    run_rounds(2);
    machine_.replaced = std::exchange(machine_.process, nullptr);
    machine_.disk.clear();
    world_.start_process(2);
  }
  void stall_copy() { world_.links[0][2].is_stream_stalled = world_.links[1][2].is_stream_stalled = true; }
  void wait_for_role(group::Role role) {
    ASSERT_TRUE(world_.run_until([&] { return get_status(2).role == role; }, 2 * kSecondNs));
  }
  std::optional<group::AbandonedIncarnation> abandon_new_process() {
    std::optional<group::AbandonedIncarnation> abandoned;
    get_process(2).call_member([&](group::Member& member) {
      abandoned = member.abandon_incarnation();
      return std::nullopt;
    });
    return abandoned;
  }
  void roll_back(const group::AbandonedIncarnation& abandoned) {
    if (machine_.process) machine_.process->crash();
    world_.links = {};
    machine_.process = std::exchange(machine_.replaced, nullptr);
    get_process(2).post_to_member([=](group::Member& member) { member.cancel_leaving(abandoned); });
  }

  Machine& machine_ = world_.machines[2];
};

class MemberMoveCrashTest : public MemberMoveTest, public testing::WithParamInterface<NodeIndex> {};

TEST_P(MemberMoveCrashTest, TheOldProcessRestoresTheQuorum) {
  start_move();
  stall_copy();
  wait_for_role(group::Role::kJoining);
  run_rounds(40);
  get_process(GetParam()).crash();
  run_rounds(8);
  const BatchIndex committed_batch = world_.log_checker.get_committed_position().batch;
  roll_back(abandon_new_process().value());
  EXPECT_TRUE(world_.run_until(
      [&] { return world_.log_checker.get_committed_position().batch > committed_batch; }, 2 * kSecondNs));
  world_.start_process(GetParam());
  wait_for_protection(world_);
}

INSTANTIATE_TEST_SUITE_P(PrimaryOrReplica, MemberMoveCrashTest, testing::Values(0, 1));

TEST_F(MemberMoveTest, TheOldProcessReturnsIfARestartedPeerAnsweredTheNewOne) {
  start_move();
  restart_node(0);
  ASSERT_TRUE(world_.run_until([&] { return get_status(2).incarnation != 0; }, kSecondNs));
  run_rounds(4);
  roll_back(abandon_new_process().value());
  wait_for_protection(world_);
}

TEST_F(MemberMoveTest, AVoterCannotBeAbandoned) {
  start_move();
  wait_for_role(group::Role::kReplica);
  EXPECT_FALSE(abandon_new_process());
  wait_for_protection(world_);
}

TEST_F(MemberMoveTest, AnEarlierProcessOfTheNewMachineThatWasAVoterSupersedesTheOldOne) {
  start_move();
  wait_for_role(group::Role::kReplica);
  run_rounds(4);
  stall_copy();
  restart_node(2);
  wait_for_role(group::Role::kJoining);
  roll_back(abandon_new_process().value());
  EXPECT_TRUE(world_.run_until([&] { return !machine_.process; }, kSecondNs));
}

}  // namespace
}  // namespace ftnat::simulation
