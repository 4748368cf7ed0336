#include <gmock/gmock.h>

#include "config/config.h"

namespace ftnat::config {
namespace {

TEST(OwnAddresses, CoverTheGroupTheNodesAndTheGateway) {
  const Config config = parse_config(R"(
      nat = {inside_prefixes = "100.64.0.0/16", external_prefixes = "203.0.113.0/24"}
      tunnel.gateway = "192.0.2.140:7470"
      gateway.port = "xdp"
      node = [{name = "a", address = "192.0.2.129:7471", metrics_address = "10.0.0.1:9471"},
              {name = "b", address = "192.0.2.130:7471", metrics_address = "0.0.0.0:9471"},
              {name = "c", address = "c.example:7471"}]
      [datapath]
      port = "tunnel"
      xdp.inside = {interface = "eth1", address = "192.0.2.1/29", probe_addresses = "192.0.2.3"}
      xdp.outside = {interface = "eth2", address = "198.51.100.1/29", gateway = "198.51.100.2"})",
                                     "f.toml");
  std::vector<std::string> addresses;
  addresses.reserve(config.layout.own_addresses.size());
  for (const Ipv4Address address : config.layout.own_addresses) addresses.push_back(to_string(address));
  EXPECT_THAT(addresses, testing::ElementsAre("10.0.0.1", "192.0.2.1", "192.0.2.3", "192.0.2.129",
                                              "192.0.2.130", "192.0.2.140", "198.51.100.1"));
}

}  // namespace
}  // namespace ftnat::config
