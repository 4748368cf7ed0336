#include "config/settings_changes.h"

#include <gmock/gmock.h>
#include <toml++/toml.h>

#include <random>
#include <set>
#include <sstream>

#include "tests/config/config_errors.h"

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

// Values of the type of `node`. For each key, at least one is valid and new.
toml::array list_other_values(const toml::node& node) {
  if (node.is_boolean()) return toml::array{!node.as_boolean()->get()};
  if (const auto number = node.value<std::int64_t>())
    return toml::array{*number + 1, *number - 1, *number * 2, 1280};
  if (const auto number = node.value<double>()) return toml::array{*number * 2};
  return toml::array{"endpoint_independent", "preferred", "strict", "default",
                     "2001:db8:64::/96",     "192.0.2.9"};
}

void collect_keys(toml::table& table, const std::string& path,
                  std::vector<std::tuple<toml::table*, std::string, std::string>>& keys) {
  for (auto&& [key, node] : table) {
    const std::string key_path = path + "." + std::string(key.str());
    if (node.is_table()) collect_keys(*node.as_table(), key_path, keys);
    if (node.is_array_of_tables()) collect_keys(*node.as_array()->front().as_table(), key_path + "[x]", keys);
    if (node.is_value()) keys.emplace_back(&table, key.str(), key_path);
  }
}

TEST(SettingChanges, NameAChangeOfEveryKey) {
  const Config before = parse_config(kMinimalText + R"([[nat.pool]]
name = "x"
prefixes = ["198.51.100.0/24"]
[[nat.class]]
name = "x"
subscribers = ["100.72.0.0/16"]
pool = "x"
[[nat.class]]
name = "y"
subscribers = ["100.73.0.0/16"]
pool = "x"
[nat64]
inside_prefixes = ["2001:db9::/32"]
)",
                                     "/f.toml");
  toml::table root = toml::parse(format_config(before));
  std::vector<std::tuple<toml::table*, std::string, std::string>> keys;
  for (const char* name : {"nat", "nat64"}) collect_keys(*root[name].as_table(), name, keys);
  std::set<std::string> unchanged_keys;
  for (const auto& [table, key, path] : keys) {
    const toml::table original = *table;
    unchanged_keys.insert(path);
    for (const toml::node& value : list_other_values(original.at(key))) {
      table->insert_or_assign(key, value);
      const std::string text = (std::ostringstream() << root).str();
      if (get_error(text) != "no error") continue;
      const nat::NatSettings after = parse_config(text, "/f.toml").nat;
      if (after == before.nat) continue;
      unchanged_keys.erase(path);
      EXPECT_THAT(find_setting_changes(before.nat, after),
                  testing::Contains(testing::Field(&SettingChange::key, path)));
    }
    table->insert_or_assign(key, original.at(key));
  }
  // Other keys depend on these.
  EXPECT_THAT(unchanged_keys, testing::IsSubsetOf({"nat.pool[x].name", "nat.pool[x].allocation"}));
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
