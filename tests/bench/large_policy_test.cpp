#include <gtest/gtest.h>

#include "bench/group/group_config.h"
#include "nat/policy/firewall.h"

namespace ftnat::bench {
namespace {

TEST(LargePolicyTest, HasTheRequestedSizeAndDeniesOnlyPort25) {
  Workload workload;
  workload.nat.class_count = 256;
  workload.nat.firewall_rule_count = 32'000;
  workload.nat.exempt_prefix_count = 65'536;
  const TrafficOptions traffic;
  const nat::NatSettings settings = build_workload_config(workload, traffic).nat;
  EXPECT_EQ(settings.classes.size(), 255U);
  EXPECT_EQ(settings.firewall_rules.size(), 32'000U);
  EXPECT_EQ(settings.exempt_destinations.size(), 65'536U);
  const nat::Firewall firewall(settings.firewall_rules);
  for (std::uint32_t index = 0; index < workload.server_count; ++index) {
    const auto find_rule = [&](std::uint16_t port) {
      return firewall.find_rule(Side::kInside, packet::Protocol::kTcp,
                                {{traffic.addresses.first_subscriber.value + index}, 2000},
                                {{traffic.addresses.first_server.value + index}, port});
    };
    ASSERT_EQ(find_rule(443), std::nullopt);
    ASSERT_EQ(find_rule(kDeniedTcpPort), 0U);
  }
}

TEST(LargePolicyTest, DividesTheAddressesAmongThePoolsAndIpv6SubscribersAmongTheClasses) {
  Workload workload{.ipv6_share = 0.5};
  workload.nat = {.external_address_count = 100, .class_count = 6, .pool_count = 3, .log_connections = true};
  const nat::NatSettings settings = override_config(build_workload_config(workload, {}), {}).nat;
  ASSERT_EQ(settings.pools.size(), 2U);
  const Ipv4Address first = TrafficOptions().addresses.first_external;
  EXPECT_EQ(nat::list_default_prefixes(settings), cover_addresses(first, 34));
  EXPECT_EQ(settings.pools[1].prefixes, cover_addresses({first.value + 67}, 33));
  EXPECT_EQ(settings.pools[0].port_block_size, 128U);
  ASSERT_EQ(settings.classes.size(), 5U);
  EXPECT_EQ(settings.classes[2].pool, "default");
  EXPECT_EQ(settings.classes[4].pool, "pool2");
  EXPECT_EQ(settings.classes[4].ipv6_subscribers.size(), settings.classes[4].subscribers.size());
  EXPECT_TRUE(settings.classes[4].log_connections);
}

}  // namespace
}  // namespace ftnat::bench
