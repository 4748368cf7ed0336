#include <gmock/gmock.h>

#include "config/settings_changes.h"
#include "nat/policy/policy.h"
#include "nat/policy/policy_change.h"
#include "tests/config/config_errors.h"

namespace ftnat::config {
namespace {

const std::string kNat64Text = R"([nat]
external_prefixes = ["203.0.113.0/24"]
[[nat.class]]
name = "business"
subscribers = ["2001:db8:100::/40", "100.72.0.0/16"]
[nat64]
inside_prefixes = ["2001:db9::/32", "2001:db8::/32"]
subscriber_prefix_length = 56
)";

TEST(Nat64Config, SurvivesFormattingAndThePolicysEncoding) {
  const Config config = parse_config(kNat64Text, "/f.toml");
  EXPECT_EQ(to_string(config.nat.nat64.inside_prefixes.at(0)), "2001:db8::/32");
  EXPECT_EQ(to_string(config.nat.classes.at(0).ipv6_subscribers.at(0)), "2001:db8:100::/40");
  EXPECT_EQ(parse_config(format_config(config), "/f.toml").nat, config.nat);
  const nat::NatState state({.max_connections = 1000}, 1);
  const nat::PolicyData data = nat::derive_policy(state, config.nat, {})->get_data();
  EXPECT_EQ(nat::decode_policy(nat::encode_policy(data)).value().settings, data.settings);
  EXPECT_EQ(data.settings.classes, config.nat.classes);
  EXPECT_THAT(format_config(parse_config(kMinimalText, "/f.toml")),
              testing::Not(testing::HasSubstr("nat64")));
}

TEST(Nat64Config, ErrorsNameTheKey) {
  for (const auto& [assignment, message] : std::vector<std::pair<std::string, std::string>>{
           {"nat64.prefix=64:ff9b::/80", "nat64.prefix: expected a unicast prefix of length"},
           {"nat64.inside_prefixes=2001:db8::/64", "is a part of one subscriber"},
           {"nat64.inside_prefixes=ff00::/8", "expected routable unicast addresses"},
           {"nat64.inside_prefixes=::/0", "expected routable unicast addresses"},
           {"nat64.inside_prefixes=10.0.0.0/8", "expected an IPv6 prefix"},
           {R"(nat64.inside_prefixes=["2001:db8::/32", "2001:db8:1::/48"])", "prefixes must be disjoint"},
           {"nat64.prefix=2001:db8::/32", "is within nat64.prefix"},
           {"nat64.subscriber_prefix_length=32", "2001:db8:100::/40 is a part of one subscriber"},
           {"nat64.subscriber_prefix_length=128", "an integer from 32 to 64"},
           {"nat.inside_mtu=1279", "expected at least 1280 with IPv6 subscribers"}})
    EXPECT_THAT(get_error(kNat64Text, {assignment}), testing::HasSubstr(message)) << assignment;
  EXPECT_THAT(get_error(kMinimalText + "[nat64]\nmax_hosts = 5\n"),
              testing::HasSubstr("nat64.inside_prefixes"));
}

TEST(Nat64Config, ReloadListsEachChange) {
  const std::vector<std::string> overrides = {"nat64.inside_prefixes=2001:db8::/32", "nat64.max_hosts=9"};
  std::vector<std::string> keys;
  for (const SettingChange& change : find_setting_changes(parse_config(kNat64Text, "/f.toml").nat,
                                                          parse_config(kNat64Text, "/f.toml", overrides).nat))
    keys.push_back(change.key);
  EXPECT_THAT(keys, testing::UnorderedElementsAre("nat64.max_hosts", "nat64.inside_prefixes[1]"));
}

}  // namespace
}  // namespace ftnat::config
