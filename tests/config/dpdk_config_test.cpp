#include "config/dpdk_config.h"

#include <gmock/gmock.h>

#include "tests/config/config_errors.h"

namespace ftnat::config {
namespace {

const std::string kDpdkText = kMinimalText + R"([datapath]
port = "dpdk"
[datapath.dpdk]
control = "none"
inside = {device = "0000:3b:00.0", next_hop_mac = "02:00:00:00:00:01"}
outside = {device = "0000:3b:00.1,mprq_en=0", next_hop_mac = "02:00:00:00:00:0A", vlan = 7}
)";

TEST(DpdkConfig, RefusesWhatNoNodeCouldStartWith) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{}, "no error"},
      {{"datapath.dpdk.inside.device=eth0"}, "inside.device: expected a PCI address"},
      {{"datapath.dpdk.inside.device='3b:00.0'"}, "inside.device: expected a PCI address"},
      {{"datapath.dpdk.inside.device='0000:3b:00.1'"}, "or the same one with the same arguments"},
      {{"datapath.dpdk.outside.device='0000:3b:00.0'"}, "no error"},
      {{"datapath.dpdk.outside.device='0000:3b:00.0'", "datapath.dpdk.inside.vlan=7"},
       "expected another VLAN"},
      {{"datapath.dpdk.inside.device='net_memif0,zero-copy=yes'",
        "datapath.dpdk.outside.device='net_memif1,zero-copy=yes'"},
       "one zero-copy memif device"},
      {{"datapath.dpdk.inside.next_hop_mac='02:00:00:00:00:01x'"}, "expected a MAC address"},
      {{"datapath.dpdk.huge_pages=false"}, "which the PCI device 0000:3b:00.0 needs"},
      {{"datapath.dpdk.queue_count=1"}, "at least 2 (worker_count)"},
      {{"datapath.dpdk.ring_size=1000"}, "a power of two"},
      {{"nat.inside_mtu=9000"}, "datapath.dpdk.mtu: expected at least 9000"},
      {{"nat.inside_mtu=9000", "datapath.dpdk.mtu=9000"}, "no error"},
      {{"datapath.dpdk.control=tap"}, "unknown key"}};
  for (const auto& [overrides, expected] : cases)
    EXPECT_THAT(get_error(kDpdkText, overrides), testing::HasSubstr(expected));
}

TEST(DpdkConfig, TapInterfacesTakeTheKeysOfTheXdpPortAndAnyMtu) {
  const std::string text = kMinimalText + R"([datapath]
port = "dpdk"
dpdk = {mtu = 9000, inside.device = "net_memif0", outside.device = "net_memif1"}
)";
  EXPECT_THAT(get_error(text), testing::HasSubstr("datapath.xdp.inside"));
  EXPECT_EQ(
      get_error(text + R"(xdp = {attachment = "routed", inside.interface = "in", outside.interface = "out"})",
                {"nat.inside_mtu=9000"}),
      "no error");
  EXPECT_THAT(get_error(kMinimalText, {"datapath.port=dpdk", "datapath.dpdk.control=none",
                                       "datapath.dpdk.inside.next_hop_mac='02:00:00:00:00:01'",
                                       "datapath.dpdk.outside.next_hop_mac='02:00:00:00:00:01'"}),
              testing::HasSubstr("datapath.dpdk.inside.device: expected a PCI address"));
}

TEST(DpdkConfig, ANodesOwnDeviceSurvivesTheRoundTripAndOtherPortsPrintNoDpdkKey) {
  Config config = parse_config(kDpdkText, "/f.toml");
  config.nodes[1].devices[0] = "0000:af:00.0";
  const Config copy = parse_config(format_config(config), "/f.toml");
  EXPECT_THAT(find_changed_keys(config, copy), testing::IsEmpty());
  EXPECT_THAT(get_node_dpdk_settings(copy, 1).list_devices(),
              testing::ElementsAre("0000:af:00.0", "0000:3b:00.1,mprq_en=0"));
  EXPECT_EQ(copy.datapath.dpdk.sides[1].next_hop_mac, (port::MacAddress{2, 0, 0, 0, 0, 10}));
  EXPECT_THAT(format_config(parse_config(kMinimalText, "/f.toml")),
              testing::Not(testing::ContainsRegex("dpdk|device")));
}

}  // namespace
}  // namespace ftnat::config
