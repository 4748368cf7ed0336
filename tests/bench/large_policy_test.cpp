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

}  // namespace
}  // namespace ftnat::bench
