// The routed attachment's metrics, from the real group protocol. The far end still steers as the ring's does.
#include "attach/routed/metric_policy.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using attach::RouteMetric;

class RoutedMetricTest : public MemberTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_group({.steering = SteeringMode::kSpread});
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      get_process(node).get_port().choose_outranked_node = [this, node, policy = attach::MetricPolicy(node)](
                                                               const SteeringHeartbeat& heartbeat,
                                                               MonotonicNs now_ns) mutable {
        const attach::MetricDecision decision = policy.choose_metric(heartbeat, false, 1, now_ns);
        metrics_[node] = decision.metric;
        return decision.outranked_node;
      };
    }
    world_.scheduler.run_for(kSecondNs);
    ASSERT_THAT(metrics_, testing::Each(RouteMetric::kPreferred));
  }

  // Returns the longest time in which one node alone had the lowest metric.
  MonotonicNs measure_lone_forwarder_ns(MonotonicNs duration_ns) {
    constexpr MonotonicNs kStepNs = 100 * kMicrosecondNs;
    MonotonicNs lone_ns = 0;
    MonotonicNs max_lone_ns = 0;
    for (MonotonicNs elapsed_ns = 0; elapsed_ns < duration_ns; elapsed_ns += kStepNs) {
      world_.scheduler.run_for(kStepNs);
      std::vector<RouteMetric> metrics(metrics_.begin(), metrics_.end());
      std::erase(metrics, RouteMetric::kNoRoutes);
      lone_ns = std::ranges::count(metrics, std::ranges::min(metrics)) == 1 ? lone_ns + kStepNs : 0;
      max_lone_ns = std::max(max_lone_ns, lone_ns);
    }
    return max_lone_ns;
  }

  const NodeIndex node_ = GetParam();  // 0 is the primary.
  const NodeIndex next_node_ = (node_ + 1) % kGroupSize;
  const NodeIndex third_node_ = (node_ + 2) % kGroupSize;
  std::array<RouteMetric, kGroupSize> metrics_{};
};

INSTANTIATE_TEST_SUITE_P(EachNode, RoutedMetricTest, testing::Range(0, int{kGroupSize}));

TEST_P(RoutedMetricTest, BothSurvivorsOutrankACrashedNodeFrom10MsOn) {
  get_process(node_).crash();
  for (const int duration_ms : {10, 490, 3000}) {
    EXPECT_LE(measure_lone_forwarder_ns(convert_ms_to_ns(duration_ms)), 2 * kMillisecondNs);
    EXPECT_EQ(metrics_[next_node_], RouteMetric::kSurvivor);
    EXPECT_EQ(metrics_[third_node_], RouteMetric::kSurvivor);
  }
}

TEST_P(RoutedMetricTest, ALastingCutBetweenTwoNodesEndsTheOutranking) {
  world_.links[node_][next_node_].is_cut = world_.links[next_node_][node_].is_cut = true;
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_THAT(metrics_, testing::Not(testing::Contains(RouteMetric::kSurvivor)));
}

TEST_P(RoutedMetricTest, NoCutGivesOneNodeAllTrafficForOver10Ms) {
  for (const int duration_ms : {20, 150, 1500}) {
    for (const bool is_two_way : {false, true}) {
      for (const bool is_cut : {true, false}) {
        world_.links[node_][next_node_].is_cut = is_cut;
        world_.links[next_node_][node_].is_cut = is_cut && is_two_way;
        EXPECT_LE(measure_lone_forwarder_ns(is_cut ? convert_ms_to_ns(duration_ms) : 2 * kSecondNs),
                  10 * kMillisecondNs)
            << duration_ms << " ms, is_two_way " << is_two_way << ", is_cut " << is_cut;
      }
      ASSERT_THAT(metrics_, testing::Each(RouteMetric::kPreferred));
    }
  }
}

TEST_P(RoutedMetricTest, NoIsolationGivesOneNodeAllTrafficForOver10Ms) {
  for (const int duration_ms : {20, 150, 1500}) {
    for (const auto& [is_outgoing, is_incoming] : {std::pair(true, true), {true, false}, {false, true}}) {
      for (const bool is_cut : {true, false}) {
        world_.change_links(node_, is_outgoing, is_incoming, [&](Link& link) { link.is_cut = is_cut; });
        EXPECT_LE(measure_lone_forwarder_ns(is_cut ? convert_ms_to_ns(duration_ms) : 2 * kSecondNs),
                  10 * kMillisecondNs)
            << duration_ms << " ms, " << is_outgoing << is_incoming << ", is_cut " << is_cut;
      }
      ASSERT_THAT(metrics_, testing::Each(RouteMetric::kPreferred));
    }
  }
}

}  // namespace
}  // namespace ftnat::simulation
