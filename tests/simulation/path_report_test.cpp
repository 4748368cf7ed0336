// The nodes exchange their paths' measurements in heartbeats, and a PathJudge moves the traffic and the role.
#include <gmock/gmock.h>

#include "attach/attachment.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

constexpr PathMeasurement kIntactLink{.answered_count = 350};
constexpr PathMeasurement kLossyLink{.answered_count = 300, .lost_count = 50};
constexpr PathMeasurement kSilentLink{.lost_count = 350};

// The parameter says whether the standbys are cold.
class PathReportTest : public MemberTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_group({.max_replay_ns = GetParam() ? 300 * kMillisecondNs : MonotonicNs{0}});
    measured_.fill({kIntactLink, kIntactLink});
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      get_process(node).get_port().judge_paths = [this, node, judge = port::PathJudge(attach::describe_link)](
                                                     const SteeringHeartbeat& heartbeat,
                                                     MonotonicNs now_ns) mutable {
        return judge.judge_paths(measured_[node], heartbeat.peer_reports, now_ns);
      };
    }
    wait_for_protection(world_);
  }

  PeerReports measured_;
};

TEST_P(PathReportTest, AFaultyOrUnmeasuredPrimaryHandsOverToAnIntactReplica) {
  measured_[0][0] = kLossyLink;
  measured_[1][1] = {};
  world_.scheduler.run_for(1500 * kMillisecondNs);
  ASSERT_EQ(get_status(2).role, group::Role::kPrimary);
  EXPECT_FALSE(get_status(2).is_protected);
  EXPECT_THAT(get_status(0).reason, testing::HasSubstr("the inside link loses packets"));
  EXPECT_THAT(get_status(1).reason, testing::HasSubstr("the outside link is not measured"));
}

TEST_P(PathReportTest, ACommonFaultCausesNoElectionEvenIfThePrimarysEndsLast) {
  for (PathReport& report : measured_) report[0] = kLossyLink;
  world_.scheduler.run_for(2 * kSecondNs);
  EXPECT_FALSE(get_status(0).is_protected);
  measured_[1][0] = measured_[2][0] = kIntactLink;
  world_.scheduler.run_for(300 * kMillisecondNs);
  measured_[0][0] = kIntactLink;
  wait_for_protection(world_);
  EXPECT_EQ(world_.log_checker.get_epoch_count(), 1);
}

TEST_P(PathReportTest, ACommonFaultOfOneSideHidesNoFaultOfTheOther) {
  for (PathReport& report : measured_) report[1] = kSilentLink;
  world_.scheduler.run_for(2 * kSecondNs);
  measured_[0][0] = measured_[1][0] = kLossyLink;
  world_.scheduler.run_for(700 * kMillisecondNs);
  EXPECT_EQ(get_status(2).role, group::Role::kPrimary);
}

INSTANTIATE_TEST_SUITE_P(Simulation, PathReportTest, testing::Bool());

}  // namespace
}  // namespace ftnat::simulation
