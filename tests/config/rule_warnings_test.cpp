#include "config/rule_warnings.h"

#include <gmock/gmock.h>

#include <random>

#include "nat/policy/firewall.h"

namespace ftnat::config {
namespace {

using enum nat::RuleDirection;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Ipv4Prefix kInsidePrefix{{0x64400000}, 24};
const Ipv4Prefix kPoolPrefix{{0xCB007100}, 30};
const Ipv4Prefix kRemotePrefix{{0xC0000200}, 24};

std::vector<std::string> list_warnings(std::vector<nat::FirewallRule> rules) {
  return find_rule_warnings({.inside_prefixes = {kInsidePrefix},
                             .external_prefixes = {kPoolPrefix},
                             .firewall_rules = std::move(rules)});
}

TEST(RuleWarnings, ARuleForOneClassCoversOnlyThatClass) {
  EXPECT_THAT(
      list_warnings({{.class_name = "a"}, {.class_name = "b"}, {.class_name = "a"}, {}, {.class_name = "c"}}),
      ElementsAre(testing::MatchesRegex(R"(firewall.rule\[2\] .*rule\[0\] first)"),
                  testing::MatchesRegex(R"(firewall.rule\[4\] .*rule\[3\] first)")));
}

TEST(RuleWarnings, NameARuleThatNoFirstPacketHas) {
  const std::pair<nat::FirewallRule, const char*> cases[] = {
      {{.sources = {kRemotePrefix}, .destinations = {kPoolPrefix}}, "never match: its destinations are pool"},
      {{.destinations = {kPoolPrefix}}, "matches only hairpins"},
      {{.direction = kOutbound, .sources = {kPoolPrefix}}, "never match: its sources are pool addresses"},
      {{.direction = kOutbound, .sources = {kRemotePrefix}}, "none of its sources is in"},
      {{.direction = kInbound, .destinations = {kRemotePrefix}}, "none of its destinations is in"},
      {{.sources = {kRemotePrefix}, .destinations = {kRemotePrefix}}, "none of its sources and destinations"},
      {{.direction = kInbound, .protocol = packet::Protocol::kIcmp}, "no ICMP connection"},
      {{.protocol = packet::Protocol::kIcmp, .sources = {kRemotePrefix}}, "no ICMP connection"}};
  for (const auto& [rule, expected] : cases) {
    EXPECT_THAT(list_warnings({{.sources = {{kInsidePrefix.address, 32}}, .source_ports = {{7, 7}}}, rule}),
                ElementsAre(testing::AllOf(testing::StartsWith("firewall.rule[1] "), HasSubstr(expected))));
  }
}

TEST(RuleWarnings, OmitRulesThatCanMatch) {
  EXPECT_THAT(list_warnings({}), IsEmpty());
  for (const nat::FirewallRule& rule : std::vector<nat::FirewallRule>{
           {},
           {.sources = {kRemotePrefix}},
           {.destinations = {kRemotePrefix}},
           {.sources = {kInsidePrefix}, .destinations = {kInsidePrefix}},
           {.sources = {kInsidePrefix}, .destinations = {kPoolPrefix}},
           {.direction = kOutbound, .destinations = {kPoolPrefix}},
           {.direction = kInbound, .sources = {kPoolPrefix}},
           {.direction = kInbound, .destinations = {kPoolPrefix}},
           {.direction = kInbound, .destinations = {kPoolPrefix, {{0x64400000}, 10}}}})
    EXPECT_THAT(list_warnings({rule}), IsEmpty());
}

TEST(RuleWarnings, NameTheEarlierRulesThatCoverARule) {
  const nat::FirewallRule tcp_rule{.protocol = packet::Protocol::kTcp,
                                   .destination_ports = {{20, 25}, {26, 30}}};
  const nat::FirewallRule udp_rule{.protocol = packet::Protocol::kUdp};
  const nat::FirewallRule covered_rule{.is_allowed = true, .destination_ports = {{22, 28}}};
  EXPECT_THAT(list_warnings({tcp_rule, udp_rule, covered_rule}),
              ElementsAre("firewall.rule[2] can never match: each of its packets matches firewall.rule[0] or "
                          "firewall.rule[1] first"));
  EXPECT_THAT(list_warnings({tcp_rule, covered_rule, udp_rule}), IsEmpty());
  EXPECT_THAT(list_warnings({tcp_rule, udp_rule, {.destination_ports = {{22, 22}, {31, 31}}}}), IsEmpty());
}

TEST(RuleWarnings, OmitARuleThatOnlyIpv6SubscribersReach) {
  for (const nat::RuleDirection direction : {kOutbound, kInbound}) {
    const auto count_warnings = [&](const std::vector<Ipv4Prefix>& first,
                                    const std::vector<Ipv4Prefix>& second, bool has_nat64) {
      nat::NatSettings settings{.inside_prefixes = {kInsidePrefix}, .external_prefixes = {kPoolPrefix}};
      if (has_nat64) settings.nat64.inside_prefixes = {parse_ipv6_prefix("2001:db8::/32").value()};
      for (const std::vector<Ipv4Prefix>* subscribers : {&first, &second}) {
        nat::FirewallRule rule{.direction = direction};
        (direction == kOutbound ? rule.sources : rule.destinations) = *subscribers;
        settings.firewall_rules.push_back(rule);
      }
      return find_rule_warnings(settings).size();
    };
    const Ipv4Prefix all_addresses{{0}, 0};
    EXPECT_EQ(count_warnings({kInsidePrefix}, {}, true), 0U);
    EXPECT_EQ(count_warnings({kInsidePrefix}, {all_addresses}, true), 0U);
    EXPECT_EQ(count_warnings({kInsidePrefix}, {}, false), 1U);
    EXPECT_EQ(count_warnings({kInsidePrefix}, {kInsidePrefix}, true), 1U);
    EXPECT_EQ(count_warnings({all_addresses}, {}, true), 1U);
  }
}

TEST(RuleWarnings, CompareTheSubscribersEndOnlyWithinTheInsidePrefixes) {
  const std::vector<Ipv4Prefix> inside_prefixes = {{{0x0A000000}, 24}, kInsidePrefix};
  for (const nat::RuleDirection direction : {kOutbound, kInbound}) {
    const auto count_warnings = [&](const std::vector<Ipv4Prefix>& first,
                                    const std::vector<Ipv4Prefix>& second) {
      std::vector<nat::FirewallRule> rules(2, {.direction = direction});
      const auto subscribers =
          direction == kOutbound ? &nat::FirewallRule::sources : &nat::FirewallRule::destinations;
      rules[0].*subscribers = first;
      rules[1].*subscribers = second;
      return find_rule_warnings({.inside_prefixes = inside_prefixes,
                                 .external_prefixes = {kPoolPrefix},
                                 .firewall_rules = rules})
          .size();
    };
    EXPECT_EQ(count_warnings(inside_prefixes, {}), 1U);
    EXPECT_EQ(count_warnings({inside_prefixes[0]}, {{{0x0A000000}, 8}, kRemotePrefix}), 1U);
    EXPECT_EQ(count_warnings({kInsidePrefix}, {{kInsidePrefix.address, 10}, {{0x01000000}, 8}}), 1U);
    EXPECT_EQ(count_warnings({kInsidePrefix}, {}), 0U);
    EXPECT_EQ(count_warnings({inside_prefixes[0], {kInsidePrefix.address, 25}}, {}), 0U);
  }
  // The remote end can be any address.
  EXPECT_THAT(list_warnings({{.sources = {kInsidePrefix}}, {}}), IsEmpty());
}

TEST(RuleWarnings, AreLimitedInNumber) {
  const auto warnings = list_warnings(std::vector<nat::FirewallRule>(nat::kMaxFirewallRuleCount));
  ASSERT_EQ(warnings.size(), kMaxRuleWarningCount + 1);
  EXPECT_EQ(warnings.back(), "32667 more firewall rules have such faults");
}

TEST(RuleWarnings, NeverNameARuleThatDecidesAPacket) {
  std::mt19937 random(1);
  const std::array<Ipv4Address, 4> addresses = {
      kInsidePrefix.address, {kInsidePrefix.address.value + 1}, kPoolPrefix.address, kRemotePrefix.address};
  std::size_t named_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<nat::FirewallRule> rules(6);
    for (nat::FirewallRule& rule : rules) {
      rule.direction = static_cast<nat::RuleDirection>(random() % 3);
      rule.protocol = random() % 2 == 0 ? packet::Protocol::kNone : packet::Protocol::kTcp;
      for (auto* prefixes : {&rule.sources, &rule.destinations}) {
        while (random() % 2 == 0) prefixes->push_back({addresses[random() % addresses.size()], 32});
      }
      const auto port = static_cast<std::uint16_t>(random() % 4);
      if (port < 2) rule.destination_ports = {{port, 1}};
    }
    const std::vector<std::string> warnings = list_warnings(rules);
    named_count += warnings.size();
    const nat::Firewall firewall(rules);
    for (unsigned bits = 0; bits < 64; ++bits) {
      const Side side = bits % 2 == 0 ? Side::kInside : Side::kOutside;
      const auto protocol = bits / 2 % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp;
      const auto port = static_cast<std::uint16_t>(bits / 4 % 2);
      Endpoint source{addresses[bits / 8 % 2], port};
      Endpoint destination{addresses[bits / 16], port};
      if (side == Side::kOutside) std::swap(source, destination);
      if (const auto index = firewall.find_rule(side, protocol, source, destination)) {
        EXPECT_THAT(warnings, testing::Not(testing::Contains(testing::StartsWith(
                                  "firewall.rule[" + std::to_string(*index) + "] can never match"))));
      }
    }
  }
  EXPECT_GT(named_count, 300U);
}

}  // namespace
}  // namespace ftnat::config
