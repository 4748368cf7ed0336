#include "config/config.h"

#include <gmock/gmock.h>

#include "tests/config/config_errors.h"

namespace ftnat::config {
namespace {

using testing::HasSubstr;

TEST(Config, DefaultsToThreeLoopbackNodesBesideTheFile) {
  const Config config = parse_config(kMinimalText, "/etc/x/group.toml");
  ASSERT_EQ(config.nodes.size(), 3U);
  EXPECT_EQ(config.nodes[2].admin_socket, "/etc/x/group-data/c/admin.sock");
  EXPECT_NE(config.nodes[0].metrics_address, config.nodes[1].metrics_address);
  EXPECT_EQ(config.replication.key_file, "/etc/x/group.key");
}

TEST(Config, ReadsBackWhatItWrites) {
  const Config config = parse_config(kMinimalText + R"(filtering = "Endpoint_Independent"
max_connections = 2e6
timeouts.udp = 0.25
static_mapping = [{protocol = "udp", inside = "100.64.0.1:53", external = "203.0.113.1:53"}]
[[firewall.rule]]
action = "deny"
destinations = "192.0.2.0/24"
destination_ports = [25, "135-139"]
[replication]
key_file = "keys/a \"b\"\\c"
)",
                                     "/etc/f.toml");
  EXPECT_EQ(config.nat.filtering, nat::Filtering::kEndpointIndependent);
  EXPECT_EQ(config.layout.max_connections, 2'000'000U);
  EXPECT_EQ(config.nat.timeouts.udp_ms, 250U);
  EXPECT_EQ(config.nat.firewall_rules.at(0).destination_ports,
            (std::vector<nat::PortRange>{{25, 25}, {135, 139}}));
  const Config copy = parse_config(format_config(config), "/other/g.toml");
  EXPECT_EQ(copy.layout, config.layout);
  EXPECT_EQ(copy.nat, config.nat);
  EXPECT_EQ(copy.replication.key_file, R"(/etc/keys/a "b"\c)");
  EXPECT_EQ(format_config(copy), format_config(config));
}

TEST(Config, NamesLineKeyAndAllowedValues) {
  const std::string pool =
      "[[nat.pool]]\nname = 'p'\nprefixes = '198.51.100.1'\nallocation = 'deterministic'\n";
  const std::string mapping = "[[nat.static_mapping]]\nprotocol = 'tcp'\nexternal = '203.0.113.1:80'\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"pcp_address = '224.0.0.1'", "f.toml:4: nat.pcp_address: expected a unicast address, found 224.0.0.1"},
      {"port_block_size = 0", "f.toml:4: nat.port_block_size: expected an integer from 1 to 64512, found 0"},
      {"port_block_size = 1.5", "expected an integer"},
      {"port_block_size = true", "expected an integer"},
      {"port_block_size = '64'", "expected an integer"},
      {"\nfiltering = 'full'", R"(:5: nat.filtering: expected one of "address_and_port_dependent", )"},
      {"port_bloc_size = 1", ":4: nat.port_bloc_size: unknown key; the allowed keys are class, excluded_"},
      {"[nat.timeouts]\nudp = nan", ":5: nat.timeouts.udp: expected seconds from 0.001"},
      {"exempt_destinations = [\n'10.0.0.0/8',\n'10.0.0.1/8']", ":6: nat.exempt_destinations[1]: expected"},
      {"udp = 5 minutes", ":4: invalid TOML in `udp = 5 minutes`"},
      {"[firewall.rule]", ":4: firewall.rule: expected tables, each written [[firewall.rule]]"},
      {"[[firewall.rule]]", R"(:4: firewall.rule[0].action: missing; expected one of "allow", "deny")"},
      {"[[firewall.rule]]\naction = 'deny'\nsource_ports = ['9-1']", ":6: firewall.rule[0].source_ports[0]"},
      {mapping + "inside = '10.0.0.1:80'", ":7: nat.static_mapping[0].inside: expected an address in"},
      {mapping + "inside = '100.64.0.1:1'\n" + mapping + "inside = '100.64.0.1:2'",
       ":10: nat.static_mapping[1].external: nat.static_mapping[0] already uses 203.0.113.1:80"},
      {mapping + "inside = '100.64.0.1:1-2'",
       ":6: nat.static_mapping[0].external: expected as many ports as inside, which has 2, found 1"},
      {mapping + "inside = '100.64.0.1:2-1'", ":7: nat.static_mapping[0].inside: expected an IPv4 address"},
      {mapping +
           "inside = '100.64.0.1:1'\n[[nat.static_address]]\ninside = '100.64.0.2'\nexternal = '203.0.113.1'",
       ":10: nat.static_address[0].external: nat.static_mapping[0] already uses 203.0.113.1:80"},
      {pool, ":4: nat.pool[0].ports_per_subscriber: missing"},
      {pool + "ports_per_subscriber = 9", ":6: nat.pool[0].prefixes: a deterministic pool needs a class"},
      {pool + "ports_per_subscriber = 9\nport_block_size = 9",
       ":9: nat.pool[0].port_block_size: a deterministic pool's blocks"},
      {pool + "ports_per_subscriber = 9\npairing = 'preferred'",
       R"(:9: nat.pool[0].pairing: expected one of "strict")"},
      {pool + "ports_per_subscriber = 4033\n[[nat.class]]\nname = 'c'\npool = 'p'\nsubscribers = "
              "'100.64.0.0/28'",
       ":6: nat.pool[0].prefixes: the pool is too small: 16 subscribers need 4033 ports each, and its 1 "
       "addresses have room for 15"},
      {"[[node]]\nname = 'a'\naddress = '127.0.0.1:1'", ":4: node: expected 3 [[node]] tables"},
      {"[[node]]\nname = '../a'", ":5: node[0].name: expected a name"},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(get_error(kMinimalText + text), HasSubstr(expected));
  EXPECT_THAT(get_error(""), HasSubstr("f.toml:1: nat.inside_prefixes: missing"));
}

TEST(Config, ARemovedKeyIsAChange) {
  const std::string text = kMinimalText + std::string(R"(
      [datapath]
      port = "xdp"
      xdp.inside = {interface = "eth1", address = "192.0.2.1/29"}
      xdp.outside = {interface = "eth2", address = "198.51.100.1/29"})");
  const std::vector<std::string> overrides = {"datapath.xdp.outside.gateway=198.51.100.2"};
  EXPECT_THAT(find_changed_keys(parse_config(text, "f.toml", overrides), parse_config(text, "f.toml")),
              testing::ElementsAre("datapath.xdp.outside.gateway"));
}

TEST(Config, AppliesAndValidatesOverrides) {
  const std::vector<std::string> overrides = {"replication.standby=hot", "nat.timeouts.dns = 2"};
  const Config config = parse_config(kMinimalText, "f.toml", overrides);
  EXPECT_EQ(config.replication.standby, Standby::kHot);
  EXPECT_EQ(config.nat.timeouts.dns_ms, 2000U);
  const Config changed =
      parse_config(format_config(config), "f.toml",
                   std::vector<std::string>{"node[1].link_cpus=[3]", "nat.inside_mtu=1400"});
  EXPECT_THAT(find_changed_keys(config, changed),
              testing::ElementsAre("nat.inside_mtu", "node[1].link_cpus"));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"replication.standby=warm", "--set replication.standby: expected one of"},
      {"replicaton.enabled=false", "--set replicaton: unknown key"},
      {"standby", "expected table.key=value"},
      {"nat.external_prefixes=['100.64.1.0/24']", "overlaps 100.64.0.0/10"},
      {"nat.external_prefixes=['10.0.0.0/8']", "expected 1 to 262144 addresses"},
      {"nat.inside_prefixes=[]", "expected 1 to 65536 prefixes"},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(get_error(kMinimalText, {text}), HasSubstr(expected));
}

TEST(Config, AcceptsBomAndCrlfAndNamesOtherEncodings) {
  std::string text = "\xEF\xBB\xBF";
  for (const char character : kMinimalText) text += character == '\n' ? "\r\n" : std::string(1, character);
  EXPECT_EQ(parse_config(text, "f.toml").nat, parse_config(kMinimalText, "f.toml").nat);
  EXPECT_THAT(get_error("\xFF\xFE["), HasSubstr("UTF-16"));
  EXPECT_THAT(get_error("[nat]\r"), HasSubstr("lines end in CR"));
}

TEST(CollectorKeys, TakeAnEmptyStringOneAddressOrUpToFour) {
  const auto parse_collectors = [](const std::string& value) {
    return parse_config(
               "nat = {inside_prefixes = '10.0.0.0/24', external_prefixes = '203.0.113.0/24'}\n"
               "telemetry.ipfix_collector = " +
                   value,
               "ftnat.toml")
        .telemetry.ipfix_collectors;
  };
  EXPECT_THAT(parse_collectors("''"), testing::IsEmpty());
  EXPECT_THAT(parse_collectors("'a:1'"), testing::ElementsAre("a:1"));
  EXPECT_THAT(parse_collectors("['a:1', 'a:2', 'a:3', 'a:4']"), testing::SizeIs(4));
  EXPECT_THROW(parse_collectors("['a:1', 'a:2', 'a:3', 'a:4', 'a:5']"), InputError);
}

}  // namespace
}  // namespace ftnat::config
