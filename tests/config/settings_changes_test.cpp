#include "config/settings_changes.h"

#include <gmock/gmock.h>

#include <random>

namespace ftnat::config {
namespace {

TEST(SettingChanges, NameEachNumberAndListElement) {
  const nat::FirewallRule allow_rule{.is_allowed = true};
  const nat::NatSettings before{.firewall_rules = {{.destination_ports = {{25, 25}}}, allow_rule}};
  const nat::NatSettings after{
      .external_prefixes = {parse_prefix("203.0.113.0/24").value()},
      .max_ports_per_subscriber = 64,
      .timeouts = {.udp_ms = 100},
      .static_mappings = {{.inside = {{0x64400001}, 80}, .external = {{0xCB007101}, 81}}},
      .firewall_rules = {allow_rule}};
  const std::vector<SettingChange> expected = {
      {"nat.max_ports_per_subscriber", "4096", "64"},
      {"nat.timeouts.udp", "300", "0.1"},
      {.key = "firewall.rule[0]",
       .before = R"(action = "deny", direction = "both", protocol = "any", destination_ports = [25])"},
      {.key = "nat.external_prefixes[0]", .after = "203.0.113.0/24"},
      {.key = "nat.static_mapping[0]",
       .after = R"(protocol = "tcp", inside = "100.64.0.1:80", external = "203.0.113.1:81")"}};
  EXPECT_EQ(find_setting_changes(before, after), expected);
  EXPECT_THAT(find_setting_changes(after, after), testing::IsEmpty());
}

TEST(SettingChanges, TurnTheOldListIntoTheNewOneDespiteMovesAndDuplicates) {
  std::mt19937 random(1);
  const auto generate_prefixes = [&] {
    std::vector<Ipv4Prefix> prefixes(random() % 7);
    for (Ipv4Prefix& prefix : prefixes) prefix = {{static_cast<std::uint32_t>(random() % 5)}, 32};
    return prefixes;
  };
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Ipv4Prefix> prefixes = generate_prefixes();
    const std::vector<Ipv4Prefix> expected = generate_prefixes();
    int removed_count = 0;
    for (const SettingChange& change :
         find_setting_changes({.exempt_destinations = prefixes}, {.exempt_destinations = expected})) {
      const int index = std::stoi(change.key.substr(change.key.find('[') + 1));
      if (change.after) {
        prefixes.insert(prefixes.begin() + index, parse_prefix(*change.after).value());
      } else {
        prefixes.erase(prefixes.begin() + (index - removed_count++));
      }
    }
    ASSERT_EQ(prefixes, expected) << "trial " << trial;
  }
}

}  // namespace
}  // namespace ftnat::config
