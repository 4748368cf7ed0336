#include "port/ethernet/route_table.h"

#include <gmock/gmock.h>

#include <random>

namespace ftnat::port {
namespace {

TEST(RouteTable, AgreesWithALinearSearchAtTheBoundsOfEveryPrefix) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    Routes routes;
    for (std::uint32_t gateway = 1; gateway <= 20; ++gateway) {
      Ipv4Prefix prefix{{}, static_cast<std::uint8_t>(random() % 33)};
      const std::uint32_t bits = random() & 0xC0018003;  // Few bits, so that prefixes nest.
      prefix.address.value = (random() % 2 == 0 ? bits : ~bits) & -prefix.get_address_count();
      routes[prefix] = {{gateway}};
    }
    const RouteTable table(routes);
    for (const auto& route : routes) {
      const std::uint32_t first = route.first.address.value;
      const std::uint32_t end = first + route.first.get_address_count();
      for (const std::uint32_t destination : {first - 1, first, end - 1, end}) {
        std::map<int, std::optional<Ipv4Address>> matches = {{-1, std::nullopt}};  // By prefix length.
        for (const auto& [prefix, gateways] : routes) {
          if (prefix.contains({destination})) matches[prefix.length] = gateways[0];
        }
        ASSERT_EQ(table.find_next_hop({destination}, random()), matches.rbegin()->second);
      }
    }
  }
}

TEST(RouteTable, DividesFlowsAmongGatewaysAndReturnsAnOnLinkDestination) {
  const RouteTable table({{Ipv4Prefix{}, {{1}, {2}, {3}}}, {{{256}, 24}, {Ipv4Address{}}}});
  EXPECT_EQ(table.find_next_hop({9}, 0), Ipv4Address{1});
  EXPECT_EQ(table.find_next_hop({9}, UINT32_MAX / 2), Ipv4Address{2});
  EXPECT_EQ(table.find_next_hop({9}, UINT32_MAX), Ipv4Address{3});
  EXPECT_EQ(table.find_next_hop({300}, 0), Ipv4Address{300});
}

}  // namespace
}  // namespace ftnat::port
