#include <gmock/gmock.h>

#include <random>

#include "config/toml_limits.h"
#include "config/toml_table.h"
#include "tests/config/config_errors.h"

namespace ftnat::config {
namespace {

using testing::HasSubstr;
using testing::Not;
using Cases = std::vector<std::pair<std::string, std::string>>;

const std::string kXdpText = kMinimalText + R"([datapath]
port = "xdp"
xdp.inside = {interface = "eth1", address = "192.0.2.1/29"}
xdp.outside = {interface = "eth2", address = "198.18.0.1/16", gateway = "198.18.0.2"}
)";

std::string repeat_text(const std::string& text, std::size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST(TomlLimits, RefusesDeepKeysAndValuesWhereverTheyStand) {
  for (const std::string part : {"a.", R"("a" . )", "'#'.", R"("\"".)", "1."}) {
    const std::string key = repeat_text(part, 50'000) + "z";
    for (const std::string& text : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = {" + key + " = 1}",
                                    R"(x = {a = """"""", b = '''\''''', )" + key + " = 1}"}) {
      EXPECT_THAT(get_error(kMinimalText + text), HasSubstr("f.toml:4: a key has over 32 dotted parts"));
    }
    EXPECT_THAT(get_error(kMinimalText, {key + "=1"}), HasSubstr("over 32 dotted parts"));
    EXPECT_THAT(get_error(kMinimalText, {"nat.x={" + key + "=1}"}), HasSubstr("over 32 dotted parts"));
  }
  for (const std::string opening : {"[", "{a = ", "[{a.b = ", "[\n"})
    EXPECT_THAT(get_error("x = " + repeat_text(opening, 50'000)), HasSubstr("nested over 32 deep"));
}

TEST(TomlLimits, AdmitThePrintedFormOfTheLargestRuleSet) {
  const auto get_printed_bytes = [](std::size_t rule_count, std::size_t prefix_count) {
    Config config = parse_config(kMinimalText, "f.toml");
    config.nat.firewall_rules.assign(rule_count,
                                     {.destinations = std::vector(prefix_count, Ipv4Prefix{{~0U}, 32})});
    return format_config(config).size();
  };
  const std::size_t rule_bytes = get_printed_bytes(2, 1) - get_printed_bytes(1, 1);
  const std::size_t prefix_bytes = get_printed_bytes(1, 2) - get_printed_bytes(1, 1);
  EXPECT_LT(rule_bytes * nat::kMaxFirewallRuleCount + prefix_bytes * nat::kMaxFirewallElementCount,
            kMaxFileBytes);
}

TEST(TomlLimits, RefusesTooManyValuesAndTables) {
  EXPECT_THAT(get_error("x = [" + repeat_text("1,", kMaxTomlValueCount) + "]"), HasSubstr("6000000 values"));
  EXPECT_THAT(get_error(repeat_text("[[a]]\n", kMaxTomlTableCount + 1)), HasSubstr("300000 tables"));
}

// Each string and comment is full of what would exceed a limit outside it. The deep key after them must be
// found.
TEST(TomlLimits, AgreesWithTheParserOnWhereStringsEnd) {
  std::mt19937 random(1);
  const std::vector<std::string> delimiters = {"\"", "'", R"(""")", "'''"};
  const std::vector<std::string> pieces = {
      "\"", "'", "\\", "#", "\n", "a", std::string(40, '.'), std::string(40, '[')};
  int valid_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const std::string& delimiter = delimiters[random() % delimiters.size()];
    std::string text = "x = " + delimiter;
    for (std::size_t count = random() % 6; count > 0; --count) text += pieces[random() % pieces.size()];
    text += delimiter + "\n";
    try {
      static_cast<void>(toml::parse(text));
    } catch (const toml::parse_error&) {
      continue;
    }
    ++valid_count;
    ASSERT_FALSE(find_toml_excess(text)) << text;
    ASSERT_TRUE(find_toml_excess(text + repeat_text("a.", kMaxTomlDepth) + "a = 1")) << text;
  }
  EXPECT_GT(valid_count, 5000);
}

TEST(Config, RefusesAndNeverWritesAnEmptyRuleList) {
  const std::string rule = kMinimalText + "[[firewall.rule]]\naction = 'deny'\n";
  for (const std::string key : {"sources", "destinations", "source_ports", "destination_ports"}) {
    EXPECT_THAT(get_error(rule + key + " = []"),
                HasSubstr("f.toml:6: firewall.rule[0]." + key + ": expected at least one element"));
    EXPECT_THAT(format_config(parse_config(rule, "f.toml")), Not(HasSubstr("\n" + key + " =")));
  }
}

TEST(Config, RefusesMoreRuleElementsThanTheLimit) {
  const std::string rule = "[[firewall.rule]]\naction = 'deny'\nsource_ports = [";
  EXPECT_THAT(get_error(kMinimalText + rule + repeat_text("1,", nat::kMaxFirewallElementCount + 1) + "]"),
              HasSubstr("expected 0 to 4194304 prefixes and port ranges"));
}

TEST(Config, RoutedAttachmentHasTablesInsteadOfAddresses) {
  const std::string text = kMinimalText + R"([datapath]
port = "xdp"
xdp = {attachment = "routed", inside.interface = "eth1", outside.interface = "eth2"})";
  const Cases cases = {{"datapath.xdp.inside.route_table=1000", "no error"},
                       {"datapath.xdp.receive_ring_size=16384", "no error"},
                       {"datapath.xdp.receive_ring_size=3000", "expected 0, or a power of two"},
                       {"datapath.xdp.receive_ring_size=128", "expected 0, or a power of two"},
                       {"datapath.xdp.inside.route_table=102", "expected another table"},
                       {"datapath.xdp.inside.route_table=254", "other than the kernel's own"},
                       {"datapath.xdp.inside.address=192.0.2.1/29", "unknown key"}};
  for (const auto& [assignment, expected] : cases)
    EXPECT_THAT(get_error(text, {assignment}), HasSubstr(expected));
  EXPECT_THAT(get_error(text, {"datapath.port=tunnel", "gateway.port=xdp"}), HasSubstr("for the gateway"));
}

TEST(Config, Nat64OnXdpAllowsNoMtuThatATruncatedPacketFits) {
  const std::string text = kMinimalText + R"([nat64]
inside_prefixes = ['2001:db8::/32']
[datapath]
port = 'xdp'
xdp = {attachment = 'routed', inside.interface = 'eth1', outside.interface = 'eth2'}
)";
  EXPECT_EQ(get_error(text, {"nat.inside_mtu=3798", "nat.outside_mtu=3798"}), "no error");
  for (const char* assignment : {"nat.inside_mtu=3799", "nat.outside_mtu=3799"})
    EXPECT_THAT(get_error(text, {assignment}), HasSubstr("expected at most 3798"));
}

TEST(Config, Nat64NeedsTheRingOrTheRoutedAttachment) {
  const std::string text = kMinimalText + "[nat64]\ninside_prefixes = ['2001:db8::/32']\n";
  EXPECT_EQ(get_error(text), "no error");
  EXPECT_EQ(get_error(text, {"datapath.port=xdp", "datapath.xdp.attachment=routed",
                             "datapath.xdp.inside.interface=eth1", "datapath.xdp.outside.interface=eth2"}),
            "no error");
  EXPECT_THAT(get_error(text, {"datapath.port=tunnel"}), HasSubstr("the tunnel has no IPv6"));
  EXPECT_THAT(
      get_error(text,
                {"datapath.port=xdp", "datapath.xdp.inside.interface=eth1",
                 "datapath.xdp.outside.interface=eth2", "datapath.xdp.inside.address=192.0.2.1/29",
                 "datapath.xdp.outside.address=198.18.0.1/29", "datapath.xdp.outside.gateway=198.18.0.2"}),
      HasSubstr("a shared segment has no IPv6"));
}

TEST(Config, RefusesWhatNoNodeCouldStartWith) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{}, "no error"},
      {{"nat.external_prefixes=198.18.0.0/24"}, "the gateway 198.18.0.2 is in external_prefixes"},
      {{"nat.external_prefixes=198.18.8.0/21"}, "more than 1024 addresses"},
      {{"nat.external_prefixes=198.18.8.0/22"}, "no error"},
      {{"nat.external_prefixes=198.18.0.128/25", "datapath.xdp.outside.address=198.18.0.1/24"},
       "the broadcast address 198.18.0.255 of the outside subnet"},
      {{"nat.external_prefixes=198.18.0.128/25", "datapath.xdp.outside.address=198.18.0.1/23"}, "no error"},
      {{"nat.external_prefixes=198.18.8.0/22", "datapath.xdp.vlans=[1,2]"}, "more than 512 addresses"},
      {{"nat.external_prefixes=198.18.0.0/24", "datapath.port=tunnel", "gateway.port=xdp"}, "the gateway"},
      {{"nat.external_prefixes=198.18.0.0/24", "datapath.port=ring"}, "no error"},
      {{"datapath.xdp.inside.address=['192.0.2.1/29', '192.0.2.3/29']"}, "no error"},
      {{"datapath.xdp.inside.address=['192.0.2.1/29', '192.0.2.9/29']"}, "addresses of one subnet"},
      {{"datapath.xdp.inside.address=['192.0.2.1/29', '192.0.2.1/29']"}, "different addresses"},
      {{"datapath.xdp.outside.probe_addresses=['198.18.0.3', '198.18.0.4']"}, "no error"},
      {{"datapath.xdp.outside.probe_addresses=['198.18.0.3', '198.18.0.3']"}, "different host addresses"},
      {{"datapath.xdp.outside.probe_addresses=198.18.0.1"}, "not 198.18.0.1"},
      {{"datapath.xdp.outside.probe_addresses=198.18.0.2"}, "not 198.18.0.2"},
      {{"datapath.xdp.outside.probe_addresses=198.18.255.255"}, "not 198.18.255.255"},
      {{"datapath.xdp.outside.probe_addresses=198.19.0.3"}, "in 198.18.0.0/16"},
      {{"datapath.xdp.outside.probe_addresses=['198.18.0.3', '198.18.0.4', '198.18.0.5', '198.18.0.6']"},
       "at most 3"},
      {{"datapath.xdp.outside.probe_addresses=198.18.8.3", "nat.external_prefixes=198.18.8.0/24"},
       "probe address 198.18.8.3 is in"},
      {{"datapath.xdp.inside.address=[]"}, "expected 1 to 3"},
      {{"nat.outside_mtu=9000"}, "nat.outside_mtu: expected at most 3818"},
      {{"datapath.xdp.inside.interface=''"}, "inside.interface: expected an interface name"},
      {{"nat.external_prefixes=224.0.0.0/30"}, "expected unicast addresses"},
      {{"nat.external_prefixes=127.0.0.0/30"}, "expected unicast addresses"},
      {{"nat.external_prefixes=255.255.255.254/31"}, "found 255.255.255.255/32"},
      {{"nat.external_prefixes=10.0.0.0/16", "nat.port_block_size=4"}, "expected at most 16644 addresses"},
      {{"replication.log_buffer_mb=1", "datapath.worker_count=5"}, "expected 0, or at least 2 for 5 workers"},
      {{"replication.log_buffer_mb=1", "datapath.worker_count=4"}, "no error"},
      {{"datapath.port=tunnel", "tunnel.gateway='localhost:7472'"}, "differs from node[1].address"},
  };
  for (const auto& [overrides, expected] : cases)
    EXPECT_THAT(get_error(kXdpText, overrides), HasSubstr(expected));

  const std::string large_rule =
      "[[firewall.rule]]\naction = 'deny'\nsource_ports = [" + repeat_text("1,", 300'000);
  EXPECT_THAT(get_error(kXdpText + large_rule + "]", {"replication.log_buffer_mb=1"}),
              HasSubstr("log_buffer_mb: expected 0, or at least"));

  // The policy has each prefix twice: as a setting, and as a range of the pool.
  std::string large_pool = "nat.inside_prefixes = '100.64.0.0/24'\nnat.external_prefixes = [";
  for (int index = 0; index < 60'000; ++index)
    large_pool += fmt::format("'10.{}.{}.1',", index / 256, index % 256);
  EXPECT_THAT(get_error(large_pool + "]", {"replication.log_buffer_mb=1"}),
              HasSubstr("log_buffer_mb: expected 0, or at least"));

  const std::string nodes = format_config(parse_config(kXdpText, "/f.toml"));
  const Cases node_cases = {
      {"node[1].inside_interface=eth2", "node[1]: its inside and outside interfaces are both eth2"},
      {"node[1].address='localhost:7471'", "node[1].address: expected a value that differs"},
      {"node[1].data_directory=/f-data/a/", "node[1].data_directory: expected a value that differs"},
      {"node[1].admin_socket=/f-data/b", "node[1].admin_socket: expected a file name"},
      {"node[1].admin_socket=/run/", "node[1].admin_socket: expected a file name"},
      {"node[1].admin_socket=/" + std::string(100, 's'), "node[1].admin_socket: expected a file name"},
  };
  for (const auto& [text, expected] : node_cases) EXPECT_THAT(get_error(nodes, {text}), HasSubstr(expected));
}

}  // namespace
}  // namespace ftnat::config
