// The kernel queues a change's events before the command returns, so one step() sees them.
#include "attach/routed/kernel_routes.h"

#include <gmock/gmock.h>
#include <linux/rtnetlink.h>
#include <netlink/netlink.h>

#include <set>

#include "attach/routed/kernel_table.h"
#include "tests/attach/network_namespace.h"

namespace ftnat::attach {
namespace {

MonotonicNs get_thread_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecondNs + MonotonicNs{time.tv_nsec};
}

// The parameter is net.ipv4.nexthop_compat_mode.
class KernelRoutesTest : public NetworkNamespaceTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr Ipv4Address kFirstRouter{0xC6336402};  // 198.51.100.2
  static constexpr Ipv4Address kSecondRouter{0xC6336403};
  static constexpr Ipv4Address kServer{0xC0000201};  // 192.0.2.1

  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    run_shell(fmt::format("sysctl --quiet net.ipv4.nexthop_compat_mode={}", GetParam()) + R"(
      sysctl --quiet --ignore net.ipv6.conf.default.disable_ipv6=1
      ip link set lo up
      ip link add outside type veth peer name other
      for link in outside other; do ip link set $link up; done
      until [ $(ip link | grep -c 'state UP') = 2 ]; do sleep 0.01; done
      ip address add 198.51.100.1/24 dev outside
      ip address add 198.18.0.1/24 dev other
      for host in 2 3; do ip neighbour add 198.51.100.$host dev outside lladdr 02:00:00:00:00:0$host; done)");
    routes_ =
        std::make_unique<KernelRoutes>(port::read_interface("outside"), 102, AddressSet({Ipv4Prefix{}}));
  }

  // Runs `ip` with each line of `commands`, and then waits until no gateway is new.
  void configure_kernel(const std::string& commands) {
    run_shell("echo '" + commands + "' | ip -batch -");
    for (int step = 0; step < 2; ++step) routes_->step(now_ns_ += 2 * kSecondNs);
  }
  [[nodiscard]] std::optional<Ipv4Address> find_next_hop(std::uint32_t flow_hash = 0) const {
    return routes_->get_routes()->find_next_hop(kServer, flow_hash);
  }

  std::unique_ptr<KernelRoutes> routes_;
  MonotonicNs now_ns_ = 0;
};

INSTANTIATE_TEST_SUITE_P(CompatMode, KernelRoutesTest, testing::Values(0, 1));

TEST_P(KernelRoutesTest, ADiscardRouteHidesAShorterPrefix) {
  configure_kernel(
      "route add default via 198.51.100.2 table 102\nnexthop add id 1 blackhole\nnexthop add id 2 group 1");
  for (const std::string route : {"blackhole 192.0.2.1", "unreachable 192.0.2.1", "prohibit 192.0.2.1",
                                  "throw 192.0.2.1", "192.0.2.1 nhid 1", "192.0.2.1 nhid 2"}) {
    configure_kernel("route add " + route + " table 102");
    EXPECT_EQ(find_next_hop(), std::nullopt) << route;
    EXPECT_TRUE(routes_->has_routes());
    configure_kernel("route delete 192.0.2.1 table 102");
    EXPECT_EQ(find_next_hop(), kFirstRouter) << route;
  }
}

TEST_P(KernelRoutesTest, ANewRouterGetsTimeToLearnALargePool) {
  configure_kernel("route add default via 198.51.100.2 table 102");
  routes_->set_announced_prefix_count(16'384);
  configure_kernel("route replace default table 102 nexthop via 198.51.100.2 nexthop via 198.51.100.3");
  const auto list_next_hops = [&] {
    std::set<std::optional<Ipv4Address>> next_hops;
    for (std::uint32_t index = 0; index < 64; ++index) next_hops.insert(find_next_hop(index * 0x9E3779B1));
    return next_hops;
  };
  routes_->step(now_ns_ += 8 * kSecondNs);
  EXPECT_EQ(list_next_hops(), std::set{std::optional(kFirstRouter)});
  routes_->step(now_ns_ += 2 * kSecondNs);
  EXPECT_EQ(list_next_hops().size(), 2U);
}

TEST_P(KernelRoutesTest, TheLowestMetricOnTheInterfaceDecides) {
  configure_kernel(R"(route add unreachable default table 102 metric 30
                      route add default via 198.51.100.2 table 102 metric 20
                      route add default via 198.18.0.2 table 102 metric 5
                      route add default tos 0x10 via 198.51.100.3 table 102 metric 1)");
  EXPECT_EQ(find_next_hop(), kFirstRouter);
  configure_kernel("route add blackhole default table 102 metric 10");
  EXPECT_EQ(find_next_hop(), std::nullopt);
  EXPECT_FALSE(routes_->has_routes());
  EXPECT_EQ(routes_->get_routed_address_count(), 0);
}

TEST_P(KernelRoutesTest, ARouteWithAnUnresolvedGatewayHidesAShorterPrefix) {
  configure_kernel(
      "route add default via 198.51.100.2 table 102\nroute add 192.0.2.0/24 via 198.51.100.9 table 102");
  EXPECT_EQ(find_next_hop(), Ipv4Address{0xC6336409});
  EXPECT_EQ(routes_->get_routed_address_count(), std::uint64_t{1} << 32);
}

// A deletion without an event stands for one whose event the reader has handled too early.
TEST_P(KernelRoutesTest, ADeletionThatTakesEffectAfterTheLastEventIsRead) {
  RouteReader<Ipv4Prefix> reader(port::read_interface("outside"), 102);
  const port::NetlinkPointer<nl_sock> socket = port::open_netlink_socket();
  reader.ignore_route_writer(nl_socket_get_local_port(socket.get()));
  run_shell("ip route add default via 198.51.100.2 table 102");
  reader.update_routes(0);
  ASSERT_TRUE(reader.has_routes());
  rtmsg request{.rtm_family = AF_INET, .rtm_table = 102, .rtm_scope = RT_SCOPE_NOWHERE};
  ASSERT_GT(nl_send_simple(socket.get(), RTM_DELROUTE, 0, &request, sizeof request), 0);
  ASSERT_EQ(nl_wait_for_ack(socket.get()), 0);
  reader.update_routes(kSecondNs);
  EXPECT_FALSE(reader.has_routes());
}

TEST_P(KernelRoutesTest, FollowsNexthopObjects) {
  configure_kernel(R"(nexthop add id 1 via 198.51.100.2 dev outside
                      nexthop add id 2 via 198.51.100.3 dev outside
                      nexthop add id 3 via 198.18.0.2 dev other
                      nexthop add id 4 group 1/2/3
                      route add default nhid 4 table 102)");
  EXPECT_EQ(find_next_hop(0), kFirstRouter);
  EXPECT_EQ(find_next_hop(UINT32_MAX), kSecondRouter);
  configure_kernel("nexthop delete id 1");
  EXPECT_EQ(find_next_hop(0), kSecondRouter);
  configure_kernel("nexthop replace id 2 via 198.51.100.2 dev outside");
  EXPECT_EQ(find_next_hop(UINT32_MAX), kFirstRouter);
}

// `other` is the gateway. Each end has a former MAC address of the other, and would trust it for an hour.
TEST_P(KernelRoutesTest, CorrectsTheIpv6NeighbourEntriesOfBothEnds) {
  run_shell(R"(for link in outside other; do
                 sysctl --quiet net.ipv6.conf.$link.disable_ipv6=0 net.ipv6.neigh.$link.base_reachable_time_ms=7200000
               done
               ip link set outside address 02:00:00:00:01:01
               ip link set other address 02:00:00:00:01:02
               ip address add 2001:db8::1/64 dev outside nodad
               ip address add fe80::2/64 dev other nodad
               ip neighbour add fe80::2 dev outside lladdr 02:00:00:00:00:02 nud reachable
               ip neighbour add 2001:db8::1 dev other lladdr 02:00:00:00:00:01 nud reachable
               ip route add 2001:db8:100::/40 via fe80::2 dev outside table 101)");
  routes_ = std::make_unique<KernelRoutes>(port::read_interface("outside"), 101, AddressSet(), true);
  const auto has_current_mac = [&] {
    routes_->step(now_ns_ += kSecondNs);
    return routes_->get_ipv6_routes()->gateway_macs.at(parse_ipv6_address("fe80::2").value()) ==
           port::read_interface("other").mac;
  };
  for (int attempt = 0; attempt < 200 && !has_current_mac(); ++attempt)
    routes_->wait_for_work(100 * kMillisecondNs);
  EXPECT_TRUE(has_current_mac());
  run_shell("ip neighbour show 2001:db8::1 dev other | grep --quiet 02:00:00:00:01:01");
}

TEST_P(KernelRoutesTest, AnIpv6AddressIsPendingWhileEachGlobalOneIsTentative) {
  run_shell(
      R"(sysctl --quiet net.ipv6.conf.outside.accept_dad=1 net.ipv6.neigh.outside.retrans_time_ms=3600000
               sysctl --quiet net.ipv6.conf.outside.disable_ipv6=0 net.ipv6.conf.other.disable_ipv6=0
               ip address add 2001:db8:1::1/64 dev other nodad
               ip address add fe80::1/64 dev outside nodad
               ip address add 2001:db8::1/64 dev outside)");
  routes_ = std::make_unique<KernelRoutes>(port::read_interface("outside"), 101, AddressSet(), true);
  EXPECT_TRUE(routes_->is_ipv6_address_pending());
  run_shell(R"(ip address add 2001:db8::2/64 dev outside nodad
               while ip address show dev outside tentative | grep --quiet 2001:db8::2/; do sleep 0.01; done)");
  routes_->step(now_ns_);
  EXPECT_FALSE(routes_->is_ipv6_address_pending());
  configure_kernel("address flush dev outside scope global");
  EXPECT_FALSE(routes_->is_ipv6_address_pending());
}

TEST_P(KernelRoutesTest, FollowsIpv6RoutesAndNamesTheirRoutersInIpv4) {
  run_shell(R"(sysctl --quiet net.ipv6.conf.outside.disable_ipv6=0 net.ipv6.conf.lo.disable_ipv6=0
               for host in 2 3; do ip neighbour add fe80::$host dev outside lladdr 02:00:00:00:00:0$host; done)");
  routes_ = std::make_unique<KernelRoutes>(port::read_interface("outside"), 101, AddressSet(), true);
  routes_->set_ipv6_destinations({parse_ipv6_prefix("2001:db8:100::/48").value()});
  const auto find_gateway = [&](const char* destination, std::uint32_t flow_hash = 0) {
    const auto hop =
        routes_->get_ipv6_routes()->routes.find_next_hop(parse_ipv6_address(destination).value(), flow_hash);
    return hop ? to_string(*hop) : "none";
  };
  configure_kernel("route add 2001:db8:100::/40 via fe80::2 dev outside table 101 metric 20");
  EXPECT_TRUE(routes_->has_routes());
  EXPECT_THAT(routes_->list_gateways(), testing::ElementsAre(kFirstRouter));
  EXPECT_EQ(routes_->get_routed_address_count(), 1 << 16);
  configure_kernel(R"(nexthop add id 1 via fe80::3 dev outside
                      route add 2001:db8:100:1::/64 nhid 1 table 101
                      route add blackhole 2001:db8:100:1::7 table 101
                      route add 2001:db8:100::/40 table 101 metric 10 nexthop via fe80::2 dev outside nexthop via fe80::3 dev outside)");
  EXPECT_EQ(find_gateway("2001:db8:100::1", 0), "fe80::2");
  EXPECT_EQ(find_gateway("2001:db8:1ff:ffff:ffff:ffff:ffff:ffff", UINT32_MAX), "fe80::3");
  EXPECT_EQ(find_gateway("2001:db8:200::"), "none");
  EXPECT_EQ(find_gateway("2001:db8:100:1::7"), "none");
  EXPECT_EQ(find_gateway("2001:db8:100:1::8"), "fe80::3");
  EXPECT_THAT(routes_->list_gateways(), testing::ElementsAre(kFirstRouter, kSecondRouter));
  configure_kernel(R"(nexthop delete id 1
                      route delete 2001:db8:100::/40 table 101 metric 10
                      route delete 2001:db8:100::/40 table 101 metric 20)");
  EXPECT_FALSE(routes_->has_routes());
}

TEST_P(KernelRoutesTest, ARouteEndsWithItsNexthopObject) {
  configure_kernel(R"(route add default via 198.51.100.2 table 102
                      nexthop add id 7 via 198.51.100.3 dev outside
                      route add 192.0.2.1 nhid 7 table 102)");
  EXPECT_EQ(find_next_hop(), kSecondRouter);
  configure_kernel("nexthop delete id 7");
  EXPECT_EQ(find_next_hop(), kFirstRouter);
}

TEST_P(KernelRoutesTest, AMissingTableIsEmpty) {
  EXPECT_THAT(read_kernel_table(102, port::find_interface_index("outside")), testing::IsEmpty());
}

TEST_P(KernelRoutesTest, NeitherAnotherTableNorTheAnnouncedRoutesCauseARead) {
  configure_kernel("route add default via 198.51.100.2 table 102");
  const std::uint64_t version = routes_->get_version();
  configure_kernel(R"(route add 192.0.2.1 via 198.51.100.3 table 200
                      route add blackhole 192.0.2.0/24 table 1126
                      route add 203.0.113.0/24 dev other table 102)");
  EXPECT_EQ(routes_->get_version(), version);
  EXPECT_EQ(find_next_hop(), kFirstRouter);
}

// It compares the thread's CPU times, which no stall changes.
TEST_P(KernelRoutesTest, ALargeOtherTableCostsNoTime) {
  run_shell(R"(awk 'BEGIN { for (i = 0; i < 50000; ++i)
      printf "route add 198.19.%d.%d via 198.51.100.2 table 200\n", i / 256, i % 256 }' | ip -batch -
      ip route add default via 198.51.100.2 table 102)");
  const auto measure_read_ns = [](std::uint32_t table, std::size_t expected_count) {
    const MonotonicNs start_ns = get_thread_cpu_ns();
    EXPECT_EQ(read_kernel_table(table, port::find_interface_index("outside")).size(), expected_count);
    return get_thread_cpu_ns() - start_ns;
  };
  const MonotonicNs small_ns =
      std::min({measure_read_ns(102, 1), measure_read_ns(102, 1), measure_read_ns(102, 1)});
  EXPECT_LT(20 * small_ns, measure_read_ns(200, 50'000));
}

}  // namespace
}  // namespace ftnat::attach
