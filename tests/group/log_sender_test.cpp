#include "group/log_sender.h"

#include <gtest/gtest.h>

#include "tests/datapath/idle_network.h"
#include "tests/group/idle_host.h"

namespace ftnat::group {
namespace {

// Node 0 is the primary. Node 1 has acknowledged first, and both replicas have the whole log.
class LogSenderTest : public testing::Test {
 protected:
  static constexpr Epoch kEpoch = 3;

  struct Network : test::IdleNetwork {
    bool send_message(NodeIndex peer, Bytes /*header*/, Bytes /*body*/) override {
      ++message_counts[peer];
      return true;
    }
    std::array<int, kGroupSize> message_counts{};
  };
  struct Host : test::IdleHost {
    bool has_pending_batch() override { return has_records; }
    bool seal_batch(bool /*is_probing*/) override {
      if (!std::exchange(has_records, false)) return false;
      const auto batch = log::build_batch({.position = {kEpoch, log.get_last_batch() + 1}}, {});
      return log.append(log::BatchView(batch.data()));
    }
    log::BatchLog log{1 << 20};
    bool has_records = false;
  };

  LogSenderTest() {
    context_.now_ns = kSecondNs;
    acknowledge_log(1);
    acknowledge_log(2);
    run_step(0, /*has_records=*/true);
    acknowledge_log(1);
    acknowledge_log(2);
    network_.message_counts = {};
  }
  void acknowledge_log(NodeIndex peer) {
    sender_.handle_ack(peer,
                       {.session = 1, .epoch = kEpoch, .position = host_.log.get_position(), .is_stored = 1});
  }
  void run_step(std::int64_t delay_us, bool has_records = false, bool is_handing_over = false) {
    context_.now_ns += delay_us * kMicrosecondNs;
    context_.log_timer_ns = kNeverNs;
    host_.has_records |= has_records;
    sender_.seal_batch_if_due();
    sender_.send_batches(is_handing_over);
  }
  void commit_batch() {
    run_step(50, /*has_records=*/true);
    acknowledge_log(1);
    run_step(0);
  }

  Network network_;
  Host host_;
  GroupContext context_{{.nonce = 7}, network_, host_.log, host_};
  Membership membership_{context_};
  LogSender sender_{context_, membership_, kEpoch};
};

TEST_F(LogSenderTest, TheSlowerReplicaGetsCommittedBatchesWithAHeartbeatOrAfterAMillisecond) {
  for (int count = 0; count < 10; ++count) commit_batch();
  EXPECT_EQ(network_.message_counts, (std::array{0, 10, 0}));
  sender_.record_heartbeat(2);
  run_step(0);
  EXPECT_EQ(network_.message_counts[2], 1);
  commit_batch();
  EXPECT_EQ(context_.log_timer_ns - context_.now_ns, 950 * kMicrosecondNs);
  run_step(950);
  EXPECT_EQ(network_.message_counts[2], 2);
}

TEST_F(LogSenderTest, TheSlowerReplicaCommitsABatchThatTheOtherLeavesUnanswered) {
  run_step(50, /*has_records=*/true);
  EXPECT_EQ(context_.log_timer_ns - context_.now_ns, 100 * kMicrosecondNs);
  run_step(100);
  EXPECT_EQ(network_.message_counts, (std::array{0, 1, 1}));
  acknowledge_log(2);
  run_step(50, /*has_records=*/true);
  EXPECT_EQ(network_.message_counts[2], 2);
}

TEST_F(LogSenderTest, AReplicaThatSendsRequestsGetsEachBatchAtOnce) {
  sender_.expect_answers(2);
  run_step(50, /*has_records=*/true);
  run_step(10);
  EXPECT_EQ(network_.message_counts, (std::array{0, 1, 1}));
}

TEST_F(LogSenderTest, BothReplicasGetEachBatchAtOnceDuringAHandover) {
  run_step(50, /*has_records=*/true, /*is_handing_over=*/true);
  EXPECT_EQ(network_.message_counts, (std::array{0, 1, 1}));
}

TEST_F(LogSenderTest, OnlyRecordsThatWaitForTheirBatchSetATimer) {
  context_.min_seal_interval_ns = 50 * kMicrosecondNs;
  run_step(10);
  EXPECT_EQ(context_.log_timer_ns, kNeverNs);
  EXPECT_FALSE(sender_.is_collecting_batch());
  run_step(10, /*has_records=*/true);
  EXPECT_EQ(context_.log_timer_ns - context_.now_ns, 30 * kMicrosecondNs);
  EXPECT_TRUE(sender_.is_collecting_batch());
  run_step(30);
  EXPECT_EQ(network_.message_counts[1], 1);
  EXPECT_FALSE(sender_.is_collecting_batch());
}

}  // namespace
}  // namespace ftnat::group
