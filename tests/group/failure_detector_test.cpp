#include "group/failure_detector.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/datapath/idle_network.h"
#include "tests/group/idle_host.h"

namespace ftnat::group {
namespace {

// Node 0, and the answers of node 1.
class FailureDetectorTest : public testing::Test {
 protected:
  static constexpr MonotonicNs kTickNs = 100 * kMicrosecondNs;

  void advance_time(MonotonicNs duration_ns) {
    context_.polled_ns = context_.now_ns += duration_ns;
    detector_.update_suspicions();
  }
  // Returns whether the peer was suspected before its answer.
  bool answer_after(MonotonicNs gap_ns) {
    for (; gap_ns > 0; gap_ns -= kTickNs) advance_time(kTickNs);
    const bool was_suspected = detector_.is_suspected(1);
    Heartbeat heartbeat{.sequence = ++sequence_,
                        .echo_sent_ns = context_.now_ns - kTickNs / 2,
                        .election_timeout_ns = peer_timeout_ns_};
    heartbeat.state.incarnations[1] = {1, 1};
    heartbeat.state.echo_nonce = membership_.get_incarnation().nonce;
    membership_.handle_heartbeat(1, heartbeat, std::nullopt);
    advance_time(0);
    EXPECT_FALSE(detector_.is_suspected(1));
    return was_suspected;
  }
  // Returns the number of suspicions.
  int run_gaps(MonotonicNs duration_ns, std::int64_t max_tick_count) {
    int suspicion_count = 0;
    for (const MonotonicNs end_ns = context_.now_ns + duration_ns; context_.now_ns < end_ns;)
      suspicion_count +=
          answer_after(std::uniform_int_distribution<std::int64_t>(1, max_tick_count)(random_) * kTickNs) ? 1
                                                                                                          : 0;
    return suspicion_count;
  }

  std::mt19937 random_{1};
  std::uint64_t sequence_ = 0;
  MonotonicNs peer_timeout_ns_ = kNeverNs;
  test::IdleNetwork network_;
  log::BatchLog log_{4096};
  test::IdleHost host_;
  GroupContext context_{{.nonce = 7}, network_, log_, host_};
  Membership membership_{context_};
  FailureDetector detector_{context_, membership_};
};

TEST_F(FailureDetectorTest, SuspectsASilentPeerWithinThreeMillisecondsOnAQuietNetwork) {
  EXPECT_TRUE(answer_after(kTickNs));
  EXPECT_EQ(run_gaps(kSecondNs, 10), 0);
  for (int fault = 0; fault < 20; ++fault) EXPECT_TRUE(answer_after(50 * kMillisecondNs));
  EXPECT_TRUE(answer_after(3 * kMillisecondNs));
}

TEST_F(FailureDetectorTest, TheTimeoutFollowsTheGapsUpAndDown) {
  run_gaps(kSecondNs, 80);
  EXPECT_LE(run_gaps(10 * kSecondNs, 80), 30);
  EXPECT_LT(context_.election_timeout_ns, 10 * kMillisecondNs);
  run_gaps(10 * kSecondNs, 10);
  EXPECT_LT(context_.election_timeout_ns, 3 * kMillisecondNs);
}

TEST_F(FailureDetectorTest, TheGapsOfOnePeerDoNotDelayTheSuspicionOfTheOther) {
  run_gaps(kSecondNs, 80);
  EXPECT_GT(detector_.get_timeout_ns(1), 6 * kMillisecondNs);
  Heartbeat heartbeat{.sequence = 1, .echo_sent_ns = context_.now_ns - kTickNs / 2};
  heartbeat.state.incarnations[2] = {1, 2};
  heartbeat.state.echo_nonce = membership_.get_incarnation().nonce;
  membership_.handle_heartbeat(2, heartbeat, std::nullopt);
  advance_time(0);
  EXPECT_FALSE(detector_.is_suspected(2));
  EXPECT_LT(context_.heartbeat_interval_ns, 750 * kMicrosecondNs);
  EXPECT_FALSE(answer_after(3 * kMillisecondNs));
  EXPECT_TRUE(detector_.is_suspected(2));
}

TEST_F(FailureDetectorTest, TrafficMovesBeforeALivePeerStartsAnElection) {
  context_.options.election_timeout_ms = 20;
  answer_after(kTickNs);
  EXPECT_EQ(detector_.get_steering_timeout_ns(), 15 * kMillisecondNs);
  peer_timeout_ns_ = 4 * kMillisecondNs;
  answer_after(kTickNs);
  EXPECT_EQ(detector_.get_steering_timeout_ns(), 3 * kMillisecondNs);
  EXPECT_EQ(context_.heartbeat_interval_ns, kMillisecondNs);
  while (!detector_.is_suspected(1)) advance_time(kTickNs);
  EXPECT_EQ(detector_.get_steering_timeout_ns(), 15 * kMillisecondNs);
}

TEST_F(FailureDetectorTest, ItsOwnPauseIsNoFaultOfThePeer) {
  answer_after(kTickNs);
  advance_time(kSecondNs);
  EXPECT_FALSE(answer_after(kTickNs));
}

TEST_F(FailureDetectorTest, AConfiguredTimeoutIsFixed) {
  context_.options.election_timeout_ms = 5;
  run_gaps(kSecondNs, 80);
  EXPECT_FALSE(answer_after(5 * kMillisecondNs - kTickNs));
  EXPECT_TRUE(answer_after(5 * kMillisecondNs));
}

}  // namespace
}  // namespace ftnat::group
