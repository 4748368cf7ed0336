// Edits a valid encoding of a policy, and compiles and uses the result. The input is a list of edits, each an
// offset and a byte. It is also read as records of staged rules, and as a TOML text.
#include "base/errors.h"
#include "config/toml_limits.h"
#include "nat/policy.h"
#include "nat/rule_stage.h"
#include "tests/nat/large_rules.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  const Bytes input(data, size);
  static const std::vector<std::uint8_t> original =
      encode_policy({.settings = {.exempt_destinations = {Ipv4Prefix()},
                                  .static_mappings = {StaticMapping()},
                                  .firewall_rules = make_large_rules(RuleShape::kWideRanges, 2, 4)},
                     .address_ranges = {{{1}, 2}}});
  std::vector<std::uint8_t> bytes = original;
  for (std::size_t index = 0; index + 1 < std::min<std::size_t>(size, 8); index += 2)
    bytes[input[index] % bytes.size()] = input[index + 1];
  if (const auto decoded = decode_policy(bytes)) {
    FTNAT_ASSERT(decode_policy_differences(bytes));
    FTNAT_ASSERT(decode_policy(encode_policy(*decoded)).value().settings == decoded->settings);
    const auto rule_index =
        Firewall(decoded->settings.firewall_rules).find_rule(Side::kInside, Protocol::kTcp, {}, {});
    FTNAT_ASSERT(!rule_index || *rule_index < decoded->settings.firewall_rules.size());
  }

  RuleStage stage;
  stage.apply_record(input.first(size / 2));
  stage.apply_record(input.subspan(size / 2));
  const StagedRules rules = stage.get_rules();
  FTNAT_ASSERT(
      std::ranges::equal(StagedRules::decode(rules.encode()).value().get_bytes(), rules.get_bytes()));
  StagedRules::decode(input);
  find_toml_excess({reinterpret_cast<const char*>(data), size});
  return 0;
}
