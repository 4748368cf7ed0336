#include "nat/policy/firewall.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace ftnat::nat {
namespace {

constexpr std::array kProtocols = {packet::Protocol::kIcmp, packet::Protocol::kTcp, packet::Protocol::kUdp,
                                   packet::Protocol::kNone};

std::optional<std::uint32_t> scan_rules(std::span<const FirewallRule> rules, Side side,
                                        packet::Protocol protocol, Endpoint source, Endpoint destination,
                                        const std::string& class_name = "default") {
  const auto has_address = [](const std::vector<Ipv4Prefix>& prefixes, Ipv4Address address) {
    return prefixes.empty() ||
           std::ranges::any_of(prefixes, [&](Ipv4Prefix prefix) { return prefix.contains(address); });
  };
  const auto has_port = [&](const std::vector<PortRange>& ranges, std::uint16_t port) {
    return ranges.empty() || ((protocol == packet::Protocol::kTcp || protocol == packet::Protocol::kUdp) &&
                              std::ranges::any_of(ranges, [&](PortRange range) {
                                return range.first <= port && port <= range.last;
                              }));
  };
  const RuleDirection direction = side == Side::kInside ? RuleDirection::kOutbound : RuleDirection::kInbound;
  for (std::uint32_t index = 0; index < rules.size(); ++index) {
    const FirewallRule& rule = rules[index];
    if ((rule.direction == RuleDirection::kBoth || rule.direction == direction) &&
        (rule.protocol == packet::Protocol::kNone || rule.protocol == protocol) &&
        (rule.class_name.empty() || rule.class_name == class_name) &&
        has_address(rule.sources, source.address) && has_address(rule.destinations, destination.address) &&
        has_port(rule.source_ports, source.port) && has_port(rule.destination_ports, destination.port)) {
      return index;
    }
  }
  return std::nullopt;
}

// Values lie within `spread` of zero, on both sides, so that ranges overlap and touch both ends of a field.
class RuleGenerator {
 public:
  RuleGenerator(std::uint32_t seed, std::uint32_t spread) : random_(seed), spread_(spread) {}

  std::uint32_t draw(std::uint32_t count) { return random_() % count; }
  Endpoint draw_endpoint() {
    return {{draw(2 * spread_) - spread_}, static_cast<std::uint16_t>(draw(2 * spread_) - spread_)};
  }
  FirewallRule draw_rule(std::uint32_t max_element_count = 3) {
    FirewallRule rule = {.direction = static_cast<RuleDirection>(draw(3)), .protocol = kProtocols[draw(4)]};
    const std::uint32_t present_lists = draw(15) + 1;
    for (std::uint32_t count = draw(max_element_count) + 1; count > 0; --count) {
      if (present_lists & 1) rule.sources.push_back(draw_prefix());
      if (present_lists & 2) rule.destinations.push_back(draw_prefix());
      if (present_lists & 4) rule.source_ports.push_back(draw_range());
      if (present_lists & 8) rule.destination_ports.push_back(draw_range());
    }
    return rule;
  }

 private:
  Ipv4Prefix draw_prefix() {
    const std::uint32_t host_bits = draw(3);
    return {{draw_endpoint().address.value >> host_bits << host_bits},
            static_cast<std::uint8_t>(32 - host_bits)};
  }
  PortRange draw_range() {
    const std::uint16_t first = draw_endpoint().port;
    return {first, static_cast<std::uint16_t>(std::min<std::uint32_t>(first + draw(4), UINT16_MAX))};
  }

  std::mt19937 random_;
  std::uint32_t spread_;
};

TEST(Firewall, FindsTheSameRuleAsALinearScan) {
  for (const std::uint32_t rule_count : {0U, 1U, 5U, 64U, 511U, 512U, 513U, 3000U, kMaxFirewallRuleCount}) {
    RuleGenerator generator(rule_count, rule_count / 2 + 4);
    std::vector<FirewallRule> rules(rule_count);
    std::ranges::generate(rules, [&] { return generator.draw_rule(); });
    const Firewall firewall(rules);
    std::uint32_t highest_match = 0;
    for (int index = 0; index < 2000; ++index) {
      const auto side = static_cast<Side>(generator.draw(2));
      const packet::Protocol protocol = kProtocols[generator.draw(3)];
      const Endpoint source = generator.draw_endpoint();
      const Endpoint destination = generator.draw_endpoint();
      const auto expected = scan_rules(rules, side, protocol, source, destination);
      ASSERT_EQ(firewall.find_rule(side, protocol, source, destination), expected) << rule_count << " rules";
      highest_match = std::max(highest_match, expected.value_or(0));
    }
    EXPECT_GE(highest_match, rule_count / 2) << "the inputs must reach late rules";
  }
}

// With these many ranges the intervals are sampled. Each packet is aimed at the edge of one rule.
TEST(Firewall, FindsTheSameRuleAsALinearScanWithLongLists) {
  for (const std::uint32_t spread : {300U, 30'000U, 3'000'000U}) {
    RuleGenerator generator(spread, spread);
    std::vector<FirewallRule> rules(2000);
    std::ranges::generate(rules, [&] { return generator.draw_rule(100); });
    for (FirewallRule& rule : rules) {
      if (rule.sources.empty() || generator.draw(4) != 0) continue;
      Ipv4Prefix& prefix = rule.sources[0];  // One that spans many intervals.
      prefix = {{prefix.address.value >> 8 << 8}, 24};
    }
    const Firewall firewall(rules);
    std::set<std::optional<std::uint32_t>> results;
    for (int index = 0; index < 1500; ++index) {
      const FirewallRule& rule = rules[generator.draw(rules.size())];
      const auto aim_endpoint = [&](const auto& prefixes, const auto& ranges) {
        Endpoint endpoint = generator.draw_endpoint();
        if (!prefixes.empty())
          endpoint.address.value =
              prefixes[generator.draw(prefixes.size())].address.value + generator.draw(3);
        if (!ranges.empty())
          endpoint.port = ranges[generator.draw(ranges.size())].last + generator.draw(3) - 1;
        return endpoint;
      };
      const Endpoint source = aim_endpoint(rule.sources, rule.source_ports);
      const Endpoint destination = aim_endpoint(rule.destinations, rule.destination_ports);
      const auto side = static_cast<Side>(generator.draw(2));
      const packet::Protocol protocol = kProtocols[generator.draw(3)];
      const auto expected = scan_rules(rules, side, protocol, source, destination);
      ASSERT_EQ(firewall.find_rule(side, protocol, source, destination), expected) << "spread " << spread;
      results.insert(expected);
    }
    EXPECT_GT(results.size(), 50U) << "the inputs must reach many rules";
  }
}

TEST(Firewall, FindsTheSameRuleAsALinearScanWithClassesAndEveryProtocol) {
  constexpr std::array<std::uint8_t, 8> kProtocolNumbers = {1, 6, 17, 47, 50, 2, 132, 255};
  for (const std::uint32_t rule_count : {20U, 600U, 8000U}) {
    RuleGenerator generator(rule_count, 4);
    const std::uint32_t class_count = std::min(rule_count / 4, kMaxClassCount);
    std::vector<FirewallRule> rules(rule_count);
    for (FirewallRule& rule : rules) {
      rule = generator.draw_rule();
      if (generator.draw(class_count) != 0) rule.class_name = std::to_string(generator.draw(class_count));
    }
    const Firewall firewall(rules);
    std::set<std::optional<std::uint32_t>> results;
    for (int index = 0; index < 2000; ++index) {
      const auto side = static_cast<Side>(generator.draw(2));
      const packet::Protocol protocol{kProtocolNumbers[generator.draw(kProtocolNumbers.size())]};
      const Endpoint source = generator.draw_endpoint();
      const Endpoint destination = generator.draw_endpoint();
      const std::string class_name = std::to_string(generator.draw(class_count + 1));
      const auto expected = scan_rules(rules, side, protocol, source, destination, class_name);
      ASSERT_EQ(firewall.find_rule(side, protocol, source, destination, {firewall.find_class_id(class_name)}),
                expected)
          << rule_count << " rules";
      results.insert(expected);
    }
    EXPECT_GT(results.size(), class_count / 2) << "the inputs must reach many rules";
  }
}

TEST(Firewall, ZeroLengthPrefixAndFullPortRangeMatchBothExtremes) {
  const std::vector<FirewallRule> rules = {{.sources = {Ipv4Prefix{}}, .destination_ports = {PortRange{}}}};
  const Firewall firewall(rules);
  for (const Endpoint endpoint : {Endpoint{}, Endpoint{{UINT32_MAX}, UINT16_MAX}}) {
    EXPECT_EQ(firewall.find_rule(Side::kInside, packet::Protocol::kUdp, endpoint, endpoint), 0U);
  }
}

}  // namespace
}  // namespace ftnat::nat
