// Rule sets up to the limits, in the shapes that cost the most.
#pragma once

#include <random>

#include "nat/policy/settings.h"

namespace ftnat {

enum class RuleShape : std::uint8_t { kHosts, kPorts, kWideRanges };

// Deny rules. No kHosts rule matches a destination outside 10.0.0.0/8, and no other a port below 1024.
inline std::vector<nat::FirewallRule> make_large_rules(RuleShape shape, std::size_t rule_count,
                                                       std::size_t elements_per_rule) {
  std::mt19937 random(1);
  const auto draw_prefix = [&](std::uint32_t base, std::uint32_t mask, int length) {
    const std::uint32_t address = base | (random() & mask);
    return Ipv4Prefix{{address >> (32 - length) << (32 - length)}, static_cast<std::uint8_t>(length)};
  };
  const auto draw_range = [&](std::uint32_t max_length) {
    const auto first = static_cast<std::uint16_t>(1024 + random() % (64'512 - max_length + 1));
    return nat::PortRange{first, static_cast<std::uint16_t>(first + random() % max_length)};
  };
  std::vector<nat::FirewallRule> rules(rule_count);
  for (nat::FirewallRule& rule : rules) {
    for (std::size_t index = 0; index < elements_per_rule; ++index) {
      if (shape == RuleShape::kHosts) rule.destinations.push_back(draw_prefix(0x0A000000, 0xFFFFFF, 32));
      if (shape == RuleShape::kPorts) rule.destination_ports.push_back(draw_range(1));
      if (shape != RuleShape::kWideRanges) continue;
      if (index % 4 == 0) rule.destination_ports.push_back(draw_range(500));
      if (index % 4 == 1) rule.source_ports.push_back(draw_range(500));
      if (index % 4 >= 2) {
        (index % 4 == 2 ? rule.sources : rule.destinations)
            .push_back(draw_prefix(0, UINT32_MAX, 8 + static_cast<int>(random() % 25)));
      }
    }
  }
  return rules;
}

}  // namespace ftnat
