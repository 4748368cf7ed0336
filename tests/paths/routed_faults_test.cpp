// The routed attachment's probers and judges, with three nodes and two routers on one simulated switch.
#include <gmock/gmock.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>

#include "attach/attachment.h"
#include "attach/routed/router_prober.h"
#include "tests/paths/link_fault.h"

namespace ftnat::attach {
namespace {

class RoutedLinks : public testing::Test {
 protected:
  struct Node {
    SwitchPort* port = nullptr;
    std::optional<SimulatedInterface> interface;
    std::vector<RouterAddresses> routers;
    std::optional<RouterProber> prober;
    MonotonicNs step_ns = 0;
    port::PathJudge judge{describe_link};
    PathQuality quality;
    int degraded_ms = 0;
    int impaired_ms = 0;
  };

  void start_nodes(std::size_t router_count = 2) {
    for (std::uint8_t index = 0; index < kGroupSize; ++index) {
      Node& node = nodes[index];
      const port::Interface interface {
        .mac = {2, 0, 7, 7, 7, index}, .mtu = 1500, .addresses = { {0xC0000210U + index} }
      };
      node.port = &ethernet.add_port();
      node.interface.emplace(ethernet, *node.port, interface, 0);
      for (std::uint32_t router = 0; router < router_count; ++router) {
        routers.at(router).neighbours[interface.addresses[0]] = interface.mac;
        node.routers.push_back({{0xC0000201 + router}, routers[router].get_mac()});
      }
      node.prober.emplace(
          interface, [&node] { return node.routers; },
          [&node](const port::Interface&, FrameClass frame_class) {
            return node.interface->open_link(frame_class);
          },
          [this] { return random_(); });
      node.prober->set_mtu(1500);
    }
    run_for_ms(3000);
    for (Node& node : nodes) node.degraded_ms = node.impaired_ms = 0;
  }

  void run_for_ms(int duration_ms) {
    for (int step = 0; step < 4 * duration_ms; ++step) {
      clock.now_ns += kMillisecondNs / 4;
      ethernet.deliver_due_frames();
      if (has_traffic && step % 6 == 0 && !nodes[0].quality.is_degraded()) {  // 8 Mbit/s.
        routers[0].send_traffic({0xC0000210}, 0);
        const ControlFrame header =
            build_control_frame({routers[0].get_mac(), {2, 0, 7, 7, 7, 0}, {}, ETHERTYPE_IP},
                                get_object_bytes(iphdr{.protocol = IPPROTO_UDP}));
        FrameBytes frame(header.begin(), header.end());
        frame.resize(1514);
        ethernet.send_frame(*nodes[0].port, frame);
      }
      for (Node& node : nodes) {
        if (clock.now_ns >= node.step_ns) node.step_ns = node.prober->step(clock.now_ns);
        if (step % 4 != 0) continue;
        PeerReports others = {nodes[0].quality.report, nodes[1].quality.report, nodes[2].quality.report};
        others.at(&node - nodes.data()) = {};
        node.quality = node.judge.judge_paths({node.prober->get_measurement(), {.answered_count = 1}}, others,
                                              clock.now_ns);
        node.degraded_ms += node.quality.is_degraded();
        node.impaired_ms += !node.quality.impairment.empty();
      }
    }
  }

  // Node 0 has the fault. BGP gets 100 ms of the second.
  void expect_demotion(const std::string& reason) {
    run_for_ms(900);
    EXPECT_TRUE(nodes[0].quality.is_degraded());
    run_for_ms(1000);
    EXPECT_THAT(std::string(nodes[0].quality.impairment), testing::HasSubstr(reason));
    EXPECT_EQ(nodes[1].degraded_ms + nodes[2].degraded_ms, 0);
  }

  bool has_traffic = false;  // Through node 0, until it is degraded.
  ManualClock clock;
  SimulatedSwitch ethernet{clock, 1};
  std::array<SimulatedRouter, 2> routers = {
      SimulatedRouter(ethernet, clock, {0xC0000201}, {2, 9, 0, 0, 0, 0}),
      SimulatedRouter(ethernet, clock, {0xC0000202}, {2, 9, 0, 0, 0, 1})};
  std::array<Node, kGroupSize> nodes;

 private:
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

class RoutedLinkFault : public RoutedLinks, public testing::WithParamInterface<std::size_t> {};

TEST_P(RoutedLinkFault, EachDemotesItsNodeWithinASecondUntilTheRepair) {
  has_traffic = true;
  start_nodes(GetParam());
  for (const LinkFault& fault : list_link_faults()) {
    SCOPED_TRACE(fault.name);
    fault.impair_link(ethernet, *nodes[0].port);
    expect_demotion(fault.reason);
    repair_link(*nodes[0].port);
    run_for_ms(4000);
    EXPECT_EQ(nodes[0].quality.impairment, "");
    run_for_ms(10'000);  // Resets the hold-down time.
  }
}

INSTANTIATE_TEST_SUITE_P(RouterCount, RoutedLinkFault, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_F(RoutedLinks, AFaultOnTheWayToOneRouterDemotesTheNode) {
  start_nodes();
  ethernet.filter_between_ports = [&](const SwitchPort& source, const SwitchPort& destination,
                                      const auto& frame) {
    return &source == nodes[0].port && &destination == &routers[1].port && is_large_frame(frame);
  };
  expect_demotion("MTU");
}

TEST_F(RoutedLinks, ARouterThatFailsOneKindOfProbeImpairsNoNodeAndHidesNoFault) {
  start_nodes();
  for (const FrameFilter& filter :
       {ethernet.create_rate_limit(50, 5, is_echo_probe), ethernet.create_random_loss(0.15, is_echo_probe),
        FrameFilter(is_echo_probe), ethernet.create_rate_limit(50, 5, is_forwarded_probe),
        FrameFilter(is_forwarded_probe)}) {
    routers[0].port.rx.filters = {filter};
    run_for_ms(2000);  // The start of a limit looks like a loss.
    for (Node& node : nodes) node.degraded_ms = node.impaired_ms = 0;
    run_for_ms(5000);
    for (const Node& node : nodes) EXPECT_EQ(node.impaired_ms + node.degraded_ms, 0);
    routers[0].port.rx.filters = {};
    run_for_ms(2000);
  }
  routers[0].port.rx.filters = routers[1].port.rx.filters = {is_forwarded_probe};
  nodes[0].port->rx.filters = {ethernet.create_random_loss(0.2)};
  expect_demotion("loses packets");
}

struct RouterPolicy {
  std::string name;
  std::function<std::vector<FrameFilter>(SimulatedSwitch& ethernet)> create_filters;
  int mtu_detection_ms = 0;  // Of a low MTU toward the node. 0 if no large frame returns.

  friend std::ostream& operator<<(std::ostream& stream, const RouterPolicy& policy) {
    return stream << policy.name;
  }
};

std::vector<RouterPolicy> list_router_policies() {
  std::vector<RouterPolicy> policies = {{"filters_both",
                                         [](SimulatedSwitch&) {
                                           return std::vector<FrameFilter>{is_forwarded_probe, is_echo_probe};
                                         }},
                                        {"limits_both",
                                         [](SimulatedSwitch& ethernet) {
                                           return std::vector{
                                               ethernet.create_rate_limit(150, 5, is_forwarded_probe),
                                               ethernet.create_rate_limit(150, 5, is_echo_probe)};
                                         },
                                         900}};
  // The three nodes share a limit. Each then needs twelve requests.
  for (const auto& [rate, burst_size, mtu_detection_ms] :
       {std::tuple(30, 5, 6000), std::tuple(50, 5, 2500), std::tuple(100, 5, 1500), std::tuple(150, 50, 900),
        std::tuple(500, 100, 900)}) {
    policies.push_back({"limits_echo_to_" + std::to_string(rate),
                        [rate = rate, burst_size = burst_size](SimulatedSwitch& ethernet) {
                          return std::vector<FrameFilter>{
                              is_forwarded_probe,
                              ethernet.create_rate_limit(rate, burst_size, is_echo_probe)};
                        },
                        mtu_detection_ms});
  }
  return policies;
}

class RestrictiveRouters : public RoutedLinks, public testing::WithParamInterface<RouterPolicy> {
 protected:
  void SetUp() override {
    for (SimulatedRouter& router : routers) router.port.rx.filters = GetParam().create_filters(ethernet);
    start_nodes();
    run_for_ms(12'000);  // The probes find the limit.
    for (Node& node : nodes) node.degraded_ms = node.impaired_ms = 0;
  }
};

TEST_P(RestrictiveRouters, ImpairNoNode) {
  run_for_ms(90'000);
  for (const Node& node : nodes) EXPECT_EQ(node.impaired_ms + node.degraded_ms, 0);
}

TEST_P(RestrictiveRouters, HideNoPartialLoss) {
  for (LinkDirection* direction : {&nodes[0].port->tx, &nodes[0].port->rx}) {
    direction->filters = {ethernet.create_random_loss(0.2)};
    expect_demotion("loses packets");
    for (int index = 0; index < 100; ++index) {
      run_for_ms(100);
      ASSERT_TRUE(nodes[0].quality.is_degraded()) << index;
    }
    repair_link(*nodes[0].port);
    run_for_ms(45'000);
    EXPECT_EQ(nodes[0].quality.impairment, "");
  }
}

TEST_P(RestrictiveRouters, HideNoLowMtu) {
  if (GetParam().mtu_detection_ms == 0) {
    nodes[0].port->tx.filters = {is_large_frame};
  } else {
    nodes[0].port->rx.filters = {is_large_frame};
    run_for_ms(GetParam().mtu_detection_ms - 900);
  }
  expect_demotion("MTU");
}

INSTANTIATE_TEST_SUITE_P(, RestrictiveRouters, testing::ValuesIn(list_router_policies()),
                         testing::PrintToStringParamName());

TEST_F(RoutedLinks, EchoRequestsAloneFindALossOfFivePercentWithinASecond) {
  for (SimulatedRouter& router : routers) router.port.rx.filters = {is_forwarded_probe};
  start_nodes();
  for (int trial = 0; trial < 10; ++trial) {
    nodes[0].port->rx.filters = {ethernet.create_random_loss(0.05, is_large_frame)};
    expect_demotion("loses packets");
    repair_link(*nodes[0].port);
    run_for_ms(14'000);
  }
}

TEST_F(RoutedLinks, ANewFilterOfAllProbesEndsTheProtectionOnlyForSomeSeconds) {
  start_nodes();
  for (SimulatedRouter& router : routers) router.port.rx.filters = {is_forwarded_probe, is_echo_probe};
  run_for_ms(13'000);
  for (const Node& node : nodes) EXPECT_EQ(node.quality.impairment, "");
}

// The first filter stands for fence.nft, which forgets a tag after 300 ms.
TEST_F(RoutedLinks, ALargePoolsTagStaysCurrentAtARouterThatLimitsForwardedProbes) {
  std::map<port::MacAddress, MonotonicNs> tag_times_ns;
  MonotonicNs max_interval_ns = 0;
  const auto record_tag = [&](const port::EthernetFrame& frame) {
    if (!is_forwarded_probe(frame)) return false;
    const PathProbe probe = parse_ip_probe(frame).value();
    if (probe.host_fault_count == 0) return false;
    MonotonicNs& tag_ns = tag_times_ns.emplace(frame.header.source, clock.now_ns).first->second;
    max_interval_ns = std::max(max_interval_ns, clock.now_ns - std::exchange(tag_ns, clock.now_ns));
    return probe.sequence == 0;
  };
  routers[0].port.rx.filters = {record_tag, ethernet.create_rate_limit(8, 5, is_forwarded_probe)};
  start_nodes();
  for (Node& node : nodes) node.prober->set_tag({0x00010100, true});
  run_for_ms(60'000);
  EXPECT_EQ(tag_times_ns.size(), kGroupSize);
  EXPECT_LE(max_interval_ns, 100 * kMillisecondNs);
  for (const Node& node : nodes) EXPECT_EQ(node.impaired_ms + node.degraded_ms, 0);
}

TEST_F(RoutedLinks, ALargePoolsTagsYieldToAPolicerThatCountsThem) {
  for (SimulatedRouter& router : routers) {
    router.port.rx.filters = {ethernet.create_rate_limit(50, 5, [](const port::EthernetFrame& frame) {
      return is_forwarded_probe(frame) || is_echo_probe(frame);
    })};
  }
  start_nodes();
  for (Node& node : nodes) node.prober->set_tag({0x00010100, true});
  run_for_ms(90'000);
  for (Node& node : nodes) node.degraded_ms = node.impaired_ms = 0;
  run_for_ms(30'000);
  for (const Node& node : nodes) EXPECT_EQ(node.impaired_ms + node.degraded_ms, 0);
}

TEST_F(RoutedLinks, ARoutersCrashAndReturnImpairNoNode) {
  start_nodes();
  routers[0].port.rx.filters = {is_any_frame};
  run_for_ms(200);
  for (Node& node : nodes) {
    run_for_ms(100);
    node.routers.erase(node.routers.begin());
  }
  run_for_ms(5000);
  repair_link(routers[0].port);
  for (Node& node : nodes) node.routers.push_back({{0xC0000201}, routers[0].get_mac()});
  run_for_ms(2000);
  for (const Node& node : nodes) EXPECT_EQ(node.impaired_ms, 0);
}

TEST_F(RoutedLinks, AQueueThatEndsTheSessionsIsReportedAsADelay) {
  start_nodes();
  nodes[0].port->rx.bits_per_second = 1'000'000;
  run_for_ms(100);
  nodes[0].routers.clear();
  expect_demotion("delays packets");
}

}  // namespace
}  // namespace ftnat::attach
