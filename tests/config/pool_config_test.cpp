#include <gmock/gmock.h>

#include "config/settings_changes.h"
#include "tests/config/config_errors.h"

namespace ftnat::config {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

// The first line after it is line 11.
const std::string kPoolText = kMinimalText + R"([[nat.pool]]
name = "business"
prefixes = ["198.51.100.0/30"]
[[nat.class]]
name = "business"
pool = "business"
subscribers = ["100.64.1.0/24"]
)";

std::vector<std::string> get_warnings(const std::string& text) {
  return parse_config(text, "/f.toml").warnings;
}

TEST(PoolConfig, PoolsAndClassesInheritFromNatAndSurviveFormatting) {
  const Config config = parse_config(kMinimalText + R"(
port_block_size = 128
filtering = "address_dependent"
max_udp_ports_per_subscriber = 100
max_tcp_mss = 1400
timeouts = {udp = 60, icmp = 10}
pool = [{name = "business", prefixes = "198.51.100.0/24", excluded_addresses = "198.51.100.7", pairing = "preferred"}]
class = [{name = "business", pool = "business", subscribers = "100.64.1.0/24", timeouts.udp = 90}]
[[firewall.rule]]
name = "no-smtp"
action = "reject"
class = "business"
)",
                                     "/f.toml");
  const nat::NatSettings& settings = config.nat;
  EXPECT_EQ(settings.external_prefixes.size(), 2);
  EXPECT_EQ(settings.pools.at(0).port_block_size, 128);
  EXPECT_EQ(settings.pools[0].pairing, nat::Pairing::kPreferred);
  EXPECT_EQ(settings.classes.at(0).filtering, nat::Filtering::kAddressDependent);
  EXPECT_EQ(settings.classes[0].protocol_quotas, settings.protocol_quotas);
  EXPECT_EQ(std::pair(settings.classes[0].timeouts.udp_ms, settings.classes[0].timeouts.icmp_ms),
            std::pair(90'000U, 10'000U));
  EXPECT_THAT(
      settings.firewall_rules,
      ElementsAre(nat::FirewallRule{.notifies_sender = true, .name = "no-smtp", .class_name = "business"}));
  EXPECT_THAT(config.warnings, testing::IsEmpty());
  EXPECT_EQ(parse_config(format_config(config), "/f.toml").nat, settings);
}

TEST(PoolConfig, AnErrorNamesItsLine) {
  const std::string pool = "[[nat.pool]]\nname = 'other'\n";
  const std::string subscriber_class = "[[nat.class]]\nname = 'other'\n";
  const std::tuple<std::string, int, const char*> cases[] = {
      {pool + "prefixes = '198.51.100.2'", 13, "overlaps 198.51.100.0/30 in nat.pool[0].prefixes[0]"},
      {pool + "prefixes = '203.0.113.9'", 13, "overlaps 203.0.113.0/24 in nat.external_prefixes[0]"},
      {pool + "prefixes = '100.64.0.9'", 13, "overlaps 100.64.0.0/10"},
      {pool + "prefixes = '192.0.2.0'\nexcluded_addresses = '198.51.100.1'", 14, "addresses of this pool"},
      {pool, 11, "prefixes"},
      {"[[nat.pool]]\nname = 'default'\nprefixes = '192.0.2.0'", 12, "[nat] already has the name"},
      {"[[nat.class]]\nname = 'business'\nsubscribers = '100.64.2.0'", 12,
       "nat.class[0] already has the name"},
      {subscriber_class + "subscribers = '100.64.2.0'\npool = 'busines'", 14,
       R"(one of "default", "business")"},
      {subscriber_class + "subscribers = '100.64.1.0/24'", 13, "nat.class[0] already has 100.64.1.0/24"},
      {"timeouts.port_block_quarantine = 1", 11, "unknown"},
      {"[[firewall.rule]]\naction = 'deny'\nclass = 'busines'", 13, R"(one of "business", "default")"},
      {"[[firewall.rule]]\naction = 'deny'\nname = '7'", 13, "not a rule's number"},
      {"[[firewall.rule]]\naction = 'deny'\nname = 'a'\n[[firewall.rule]]\naction = 'deny'\nname = 'a'", 16,
       "firewall.rule[0] already has the name"}};
  for (const auto& [text, line, problem] : cases) {
    EXPECT_THAT(get_error(kPoolText + text),
                AllOf(HasSubstr("f.toml:" + std::to_string(line)), HasSubstr(problem)))
        << text;
  }
  EXPECT_THAT(get_error(kMinimalText + "excluded_addresses = '192.0.2.0'"), HasSubstr("addresses of a pool"));
  EXPECT_THAT(get_error(kMinimalText + "max_tcp_mss = 535"), HasSubstr("expected 0, or 536 to 65535"));
}

TEST(PoolConfig, AWarningNamesItsLine) {
  const std::string subscriber_class = "[[nat.class]]\nname = 'other'\n";
  const std::tuple<std::string, int, const char*> cases[] = {
      {subscriber_class + "subscribers = '100.65.0.0/20'\npool = 'business'", 6,
       "too small for class business and other: 4352 subscribers need a port block each, and it has 4032"},
      {subscriber_class + "subscribers = '10.0.0.0/8'", 13, "the class has no subscriber"},
      {"[[nat.pool]]\nname = 'other'\nprefixes = '192.0.2.0'", 13, "no class has pool"}};
  for (const auto& [text, line, problem] : cases) {
    EXPECT_THAT(get_warnings(kPoolText + text),
                ElementsAre(AllOf(HasSubstr("f.toml:" + std::to_string(line)), HasSubstr(problem))));
  }
  EXPECT_THAT(get_warnings(kMinimalText + "excluded_addresses = '203.0.113.0/24'"),
              ElementsAre(HasSubstr("the default pool has no usable address")));
}

TEST(PoolConfig, AChangeIsListedUnderTheNameOfItsClass) {
  const nat::NatSettings before = parse_config(kPoolText, "/f.toml").nat;
  nat::NatSettings after = before;
  after.classes[0].filtering = nat::Filtering::kEndpointIndependent;
  after.classes[0].subscribers.push_back(parse_prefix("100.64.2.0/24").value());
  const std::vector<SettingChange> expected = {
      {"nat.class[business].filtering", R"("address_and_port_dependent")", R"("endpoint_independent")"},
      {.key = "nat.class[business].subscribers[1]", .after = "100.64.2.0/24"}};
  EXPECT_EQ(find_setting_changes(before, after), expected);
}

}  // namespace
}  // namespace ftnat::config
