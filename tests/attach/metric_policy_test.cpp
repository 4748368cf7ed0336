// Three policies, with the heartbeats between them, in steps of 1 ms.
#include "attach/routed/metric_policy.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ftnat::attach {
namespace {

using Metrics = std::array<int, kGroupSize>;

class MetricPolicyTest : public testing::Test {
 protected:
  static constexpr int kElectionTimeoutMs = 3;
  static constexpr int kPeerTimeoutMs = 50;

  struct Node {
    MetricPolicy policy;
    Health health = Health::kHealthy;
    bool is_impaired = false;
    bool is_running = true;
    MetricDecision decision;
    SteeringHeartbeat heartbeat;
    std::array<int, kGroupSize> silence_ms{};  // Of each peer.
    std::array<bool, kGroupSize> is_cut{};
  };

  void SetUp() override { ASSERT_EQ(run_group(1000), (Metrics{10, 10, 10})); }

  // A heartbeat takes one step. A node that does not run keeps its metric.
  Metrics run_group(int duration_ms) {
    for (int step = 0; step < duration_ms; ++step) {
      now_ns_ += kMillisecondNs;
      for (NodeIndex self = 0; self < kGroupSize; ++self) receive_heartbeats(self);
      for (Node& node : nodes_) {
        if (node.is_running)
          node.decision = node.policy.choose_metric(node.heartbeat, node.is_impaired, prefix_count_, now_ns_);
      }
      lone_survivor_ms_ = std::ranges::count(get_metrics(), 5) == 1 ? lone_survivor_ms_ + 1 : 0;
      max_lone_survivor_ms_ = std::max(max_lone_survivor_ms_, lone_survivor_ms_);
    }
    return get_metrics();
  }
  void receive_heartbeats(NodeIndex self) {
    Node& node = nodes_[self];
    node.heartbeat.nodes[self].health = node.health;
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (index == self || !node.is_running) continue;
      const Node& peer = nodes_[index];
      if (peer.is_running && !node.is_cut[index]) {
        node.silence_ms[index] = 0;
        node.heartbeat.nodes[index] = {
            .health = peer.health,
            .outranks_third_node = peer.decision.outranked_node == kGroupSize - self - index};
      } else {
        node.heartbeat.nodes[index].is_suspected = ++node.silence_ms[index] > kElectionTimeoutMs;
      }
    }
    for (const NodeIndex step : {1, 2}) {
      const NodeIndex index = (self + step) % kGroupSize;
      const NodeIndex third_index = kGroupSize - self - index;
      node.heartbeat.is_unreachable[index] = node.heartbeat.nodes[index].is_suspected &&
                                             !node.heartbeat.nodes[third_index].is_suspected &&
                                             nodes_[third_index].silence_ms[index] > kPeerTimeoutMs;
    }
  }
  [[nodiscard]] Metrics get_metrics() const {
    Metrics metrics{};
    std::ranges::transform(nodes_, metrics.begin(),
                           [](const Node& node) { return static_cast<int>(node.decision.metric); });
    return metrics;
  }
  void set_cut(NodeIndex first, NodeIndex second, bool is_cut) {
    nodes_[first].is_cut[second] = nodes_[second].is_cut[first] = is_cut;
  }

  std::array<Node, kGroupSize> nodes_ = {{{MetricPolicy(0)}, {MetricPolicy(1)}, {MetricPolicy(2)}}};
  std::optional<std::int64_t> prefix_count_ = 1;
  MonotonicNs now_ns_ = 0;
  int lone_survivor_ms_ = 0;
  int max_lone_survivor_ms_ = 0;
};

// Its routing daemon may never withdraw its routes.
TEST_F(MetricPolicyTest, TheSurvivorsOutrankACrashedNodeUntilItReturns) {
  nodes_[2].is_running = false;
  EXPECT_EQ(run_group(kElectionTimeoutMs + 3), (Metrics{10, 10, 10}));
  EXPECT_EQ(run_group(1), (Metrics{5, 5, 10}));
  for (int step = 0; step < 5000; ++step) ASSERT_EQ(run_group(1), (Metrics{5, 5, 10})) << step;
  nodes_[2].is_running = true;
  nodes_[2].health = Health::kWithdrawn;
  for (int step = 0; step < 745; ++step) ASSERT_EQ(run_group(1), (Metrics{5, 5, 0})) << step;
  run_group(10);
  for (int step = 0; step < 2000; ++step) ASSERT_EQ(run_group(1), (Metrics{10, 10, 0})) << step;
  EXPECT_EQ(max_lone_survivor_ms_, 0);
}

// With a failed zebra, the routers keep the crashed node's last metric.
TEST_F(MetricPolicyTest, ExpectedFailureImpairedSurvivorsDoNotOutrankACrashedNode) {
  nodes_[0].is_impaired = nodes_[1].is_impaired = true;
  nodes_[2].is_running = false;
  const Metrics metrics = run_group(2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(std::min(metrics[0], metrics[1]), metrics[2]), "metrics");
}

TEST_F(MetricPolicyTest, TheSurvivorsWriteTheirPrefixesInOppositeOrders) {
  for (NodeIndex silent = 0; silent < kGroupSize; ++silent) {
    for (const bool has_follower : {false, true}) {
      Node& first = nodes_[(silent + 1) % kGroupSize];
      Node& second = nodes_[(silent + 2) % kGroupSize];
      first.is_cut[silent] = true;
      second.is_cut[silent] = !has_follower;
      ASSERT_EQ(std::ranges::count(run_group(20), 5), 2);
      EXPECT_NE(first.decision.is_order_reversed, second.decision.is_order_reversed)
          << silent << has_follower;
      first.is_cut[silent] = second.is_cut[silent] = false;
      run_group(1000);
    }
  }
}

TEST_F(MetricPolicyTest, ARaisedTimeoutShortensTheSuspicionByAtMost1Ms) {
  for (Node& node : nodes_) node.heartbeat.timeout_ns = 15 * kMillisecondNs;
  nodes_[2].is_running = false;
  EXPECT_EQ(run_group(kElectionTimeoutMs + 2), (Metrics{10, 10, 10}));
  EXPECT_EQ(run_group(1), (Metrics{5, 5, 10}));
}

TEST_F(MetricPolicyTest, ShortSuspicionsChangeNoMetric) {
  for (int round = 0; round < 100; ++round) {
    nodes_[2].is_running = false;
    ASSERT_EQ(run_group(kElectionTimeoutMs + 3), (Metrics{10, 10, 10}));
    nodes_[2].is_running = true;
    run_group(1);
  }
}

TEST_F(MetricPolicyTest, ANodesOwnPauseDoesNotCountAsAPeersSilence) {
  nodes_[2].is_running = false;
  run_group(kElectionTimeoutMs);
  now_ns_ += 50 * kMillisecondNs;
  EXPECT_EQ(run_group(1), (Metrics{10, 10, 10}));
}

TEST_F(MetricPolicyTest, AResumedNodeGetsItsTrafficBackOnceItIsBetterThanDegraded) {
  nodes_[2].is_running = false;
  run_group(20);
  nodes_[2].is_running = true;
  nodes_[2].health = Health::kDegraded;
  EXPECT_EQ(run_group(20), (Metrics{5, 5, 10}));
  nodes_[2].health = Health::kRecovering;
  EXPECT_EQ(run_group(2), (Metrics{10, 10, 10}));
  nodes_[0].is_running = false;
  EXPECT_EQ(run_group(7), (Metrics{10, 5, 5}));
}

TEST_F(MetricPolicyTest, AResumedNodeThatCrashesIsOutrankedWithoutAGap) {
  nodes_[2].is_running = false;
  run_group(20);
  nodes_[2].is_running = true;
  nodes_[2].health = Health::kDegraded;
  run_group(700);
  nodes_[2].is_running = false;
  for (int step = 0; step < 700; ++step) ASSERT_EQ(run_group(1), (Metrics{5, 5, 20})) << step;
}

TEST_F(MetricPolicyTest, AnIsolatedNodeOutranksNobody) {
  set_cut(0, 2, true);
  run_group(2);
  set_cut(1, 2, true);
  for (int step = 0; step < 1000; ++step) ASSERT_EQ(run_group(1)[2], 10) << step;
}

TEST_F(MetricPolicyTest, TheThirdNodeFollowsACutBetweenTheOthers) {
  set_cut(0, 1, true);
  nodes_[1].health = Health::kDegraded;  // It is cut from the primary.
  EXPECT_EQ(run_group(8), (Metrics{5, 5, 5}));
  EXPECT_EQ(run_group(100), (Metrics{5, 20, 5}));
  EXPECT_EQ(run_group(651), (Metrics{10, 20, 10}));
  EXPECT_EQ(max_lone_survivor_ms_, 1);
}

TEST_F(MetricPolicyTest, AFollowerKeepsFollowingANodeThatItSuspects) {
  nodes_[0].is_cut[1] = true;
  ASSERT_EQ(run_group(8), (Metrics{5, 10, 5}));
  nodes_[0].is_running = false;
  for (int step = 0; step < 700; ++step) ASSERT_EQ(run_group(1)[2], 5) << step;
}

TEST_F(MetricPolicyTest, OnlyANodeThatCanForwardWellAttractsTraffic) {
  nodes_[2].is_running = false;
  nodes_[0].health = nodes_[1].health = Health::kDegraded;  // A slow election.
  EXPECT_EQ(run_group(150), (Metrics{20, 20, 10}));
  nodes_[0].health = nodes_[1].health = Health::kRecovering;
  EXPECT_EQ(run_group(1), (Metrics{5, 5, 10}));
  nodes_[0].is_impaired = true;
  EXPECT_EQ(run_group(1), (Metrics{25, 5, 10}));
  EXPECT_EQ(nodes_[0].decision.outranked_node, std::nullopt);
  nodes_[1].health = Health::kWithdrawn;
  EXPECT_EQ(run_group(1), (Metrics{25, 30, 10}));
}

TEST_F(MetricPolicyTest, ACleanStopChangesNoOtherMetric) {
  nodes_[2].health = Health::kWithdrawn;
  EXPECT_EQ(run_group(749), (Metrics{10, 10, 30}));
  EXPECT_EQ(run_group(1), (Metrics{10, 10, 0}));
  nodes_[2].is_running = false;
  for (int step = 0; step < 1000; ++step) ASSERT_EQ(run_group(1), (Metrics{10, 10, 0})) << step;
}

TEST_F(MetricPolicyTest, AColdStandbyOutranksTheCrashedPrimaryOnceTheFenceIsOpen) {
  nodes_[1].health = nodes_[2].health = Health::kWithdrawn;
  ASSERT_EQ(run_group(1000), (Metrics{10, 0, 0}));
  nodes_[0].is_running = false;
  run_group(20);
  nodes_[1].health = Health::kHealthy;
  EXPECT_EQ(run_group(100), (Metrics{10, 40, 0}));
  EXPECT_EQ(run_group(1), (Metrics{10, 5, 0}));
  EXPECT_EQ(run_group(5000), (Metrics{10, 5, 0}));
  nodes_[1].health = Health::kWithdrawn;  // A switchover.
  nodes_[2].health = Health::kHealthy;
  EXPECT_EQ(run_group(1000), (Metrics{10, 0, 5}));
}

// Their updates would delay those that open its fence.
TEST_F(MetricPolicyTest, WithALargePoolTheSurvivorsKeepTheirMetricWhileAReturnedNodeStarts) {
  prefix_count_ = 10'000;
  run_group(1);
  nodes_[2].is_running = false;
  run_group(5000);
  nodes_[2].is_running = true;
  nodes_[2].health = Health::kWithdrawn;
  EXPECT_EQ(run_group(2000), (Metrics{5, 5, 0}));
  nodes_[2].health = Health::kHealthy;
  for (int step = 0; step < 2090; ++step) ASSERT_EQ(run_group(1), (Metrics{5, 5, 40})) << step;
  EXPECT_EQ(run_group(1000), (Metrics{5, 5, 10}));
  EXPECT_EQ(run_group(1200), (Metrics{10, 10, 10}));
}

TEST_F(MetricPolicyTest, ALargePoolProlongsTheOutranking) {
  prefix_count_ = 10'000;
  run_group(1);
  nodes_[0].is_cut[2] = true;
  EXPECT_EQ(run_group(2750), (Metrics{5, 5, 10}));
  EXPECT_EQ(run_group(10), (Metrics{10, 10, 10}));
}

TEST_F(MetricPolicyTest, ANodeAnnouncesNothingUntilItKnowsItsPrefixes) {
  EXPECT_EQ(MetricPolicy(0).choose_metric(nodes_[0].heartbeat, false, std::nullopt, now_ns_).metric,
            RouteMetric::kNoRoutes);
}

// Each fault cuts one link or isolates one node, for 1 ms to 1 s. The next may start a few ms after its end.
TEST_F(MetricPolicyTest, NoSequenceOfCutsGivesOneNodeAllTrafficForOver10Ms) {
  std::mt19937 random(1);
  const auto choose_duration_ms = [&] { return static_cast<int>(1 + random() % (4U << random() % 9)); };
  for (int fault = 0; fault < 20'000; ++fault) {
    const NodeIndex node = random() % kGroupSize;
    const bool is_isolated = random() % 2 == 0;
    for (const bool is_cut : {true, false}) {
      set_cut(node, (node + 1) % kGroupSize, is_cut);
      set_cut(node, (node + 2) % kGroupSize, is_cut && is_isolated);
      run_group(choose_duration_ms());
    }
    ASSERT_LE(max_lone_survivor_ms_, 10) << fault;
  }
  EXPECT_EQ(run_group(2), (Metrics{10, 10, 10}));
}

}  // namespace
}  // namespace ftnat::attach
