#include "attach/segment/replay_filter.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

class ReplayFilterTest : public testing::Test {
 protected:
  using Verdict = ReplayFilter::Verdict;

  // A heartbeat of node 1 that echoes a new sequence number of node 0.
  SegmentHeartbeat create_echo(std::uint64_t session_id, std::uint64_t sequence) {
    SegmentHeartbeat heartbeat{.header = {.node = 1}};
    filter_.stamp_heartbeat(heartbeat, now_ns_);
    heartbeat.session_id = session_id;
    heartbeat.sequences[1] = sequence;
    return heartbeat;
  }
  Verdict check_heartbeat(const SegmentHeartbeat& heartbeat) {
    return filter_.check_heartbeat(heartbeat, now_ns_);
  }

  ReplayFilter filter_{0, std::uint64_t{1} << 60};
  MonotonicNs now_ns_ = 10 * kSecondNs;
};

TEST_F(ReplayFilterTest, AcceptsOnlyIncreasingSequenceNumbersOfASession) {
  EXPECT_EQ(check_heartbeat(create_echo(7, 100)), Verdict::kAccepted);
  EXPECT_EQ(check_heartbeat(create_echo(7, 100)), Verdict::kDuplicate);
  EXPECT_EQ(check_heartbeat(create_echo(7, 99)), Verdict::kDuplicate);
  EXPECT_EQ(check_heartbeat(create_echo(7, 101)), Verdict::kAccepted);
}

TEST_F(ReplayFilterTest, AnEarlierSessionDoesNotReplaceALaterOne) {
  EXPECT_EQ(check_heartbeat(create_echo(7, 100)), Verdict::kAccepted);
  const SegmentHeartbeat undelivered = create_echo(7, 101);
  now_ns_ += 100 * kMillisecondNs;
  EXPECT_EQ(check_heartbeat(create_echo(8, 5)), Verdict::kAccepted);
  now_ns_ += 100 * kMillisecondNs;
  EXPECT_EQ(check_heartbeat(undelivered), Verdict::kUnverified);
  EXPECT_EQ(check_heartbeat(create_echo(8, 6)), Verdict::kAccepted);
}

TEST_F(ReplayFilterTest, OfTwoLiveSessionsTheOneThatForwardsPrevails) {
  std::uint64_t sequence = 0;
  const auto send_heartbeat = [&](std::uint64_t session_id, Health health) {
    SegmentHeartbeat heartbeat = create_echo(session_id, ++sequence);
    heartbeat.health = health;
    return check_heartbeat(heartbeat);
  };
  EXPECT_EQ(send_heartbeat(7, Health::kWithdrawn), Verdict::kAccepted);
  EXPECT_EQ(send_heartbeat(8, Health::kHealthy), Verdict::kAccepted);
  EXPECT_EQ(send_heartbeat(7, Health::kWithdrawn), Verdict::kUnverified);
  now_ns_ += 100 * kMillisecondNs;
  EXPECT_EQ(send_heartbeat(9, Health::kWithdrawn), Verdict::kAccepted);
}

TEST_F(ReplayFilterTest, ANewSessionNeedsARecentEchoOfThisProcess) {
  SegmentHeartbeat heartbeat = create_echo(7, 100);
  now_ns_ += 2 * kSecondNs;
  EXPECT_EQ(check_heartbeat(heartbeat), Verdict::kUnverified);
  for (const std::uint64_t echo : {std::uint64_t{0}, std::uint64_t{1} << 61}) {
    heartbeat.sequences[0] = echo;
    EXPECT_EQ(check_heartbeat(heartbeat), Verdict::kUnverified);
  }
}

}  // namespace
}  // namespace ftnat::attach
