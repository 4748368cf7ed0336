// Edits a valid encoding of a policy, and compiles and uses the result. The input is a list of edits, each an
// offset and a byte. It is also read as records of staged rules, and as a TOML text.
#include "base/errors.h"
#include "config/toml_limits.h"
#include "nat/policy/policy.h"
#include "nat/policy/rule_stage.h"
#include "tests/nat/large_rules.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  const Bytes input(data, size);
  static const std::vector<std::uint8_t> original =
      nat::encode_policy({.settings = {.exempt_destinations = {Ipv4Prefix()},
                                       .static_mappings = {nat::StaticMapping()},
                                       .firewall_rules = make_large_rules(RuleShape::kWideRanges, 2, 4)},
                          .address_ranges = {{{1}, 2}}});
  std::vector<std::uint8_t> bytes = original;
  for (std::size_t index = 0; index + 1 < std::min<std::size_t>(size, 8); index += 2)
    bytes[input[index] % bytes.size()] = input[index + 1];
  if (const auto decoded = nat::decode_policy(bytes)) {
    FTNAT_ASSERT(nat::decode_policy_differences(bytes));
    FTNAT_ASSERT(nat::decode_policy(nat::encode_policy(*decoded)).value().settings == decoded->settings);
    const auto rule_index = nat::Firewall(decoded->settings.firewall_rules)
                                .find_rule(Side::kInside, packet::Protocol::kTcp, {}, {});
    FTNAT_ASSERT(!rule_index || *rule_index < decoded->settings.firewall_rules.size());
  }

  nat::RuleStage stage;
  stage.apply_record(input.first(size / 2));
  stage.apply_record(input.subspan(size / 2));
  const nat::StagedRules rules = stage.get_rules();
  FTNAT_ASSERT(
      std::ranges::equal(nat::StagedRules::decode(rules.encode()).value().get_bytes(), rules.get_bytes()));
  nat::StagedRules::decode(input);
  config::find_toml_excess({reinterpret_cast<const char*>(data), size});
  return 0;
}
