#include "recovery/migration/new_settings.h"

namespace ftnat::recovery {
namespace {

std::vector<nat::FirewallRule> list_gre_and_esp_denials(std::vector<nat::FirewallRule> rules) {
  std::erase_if(rules, [](const nat::FirewallRule& rule) {
    return rule.is_allowed || !packet::is_shareable_protocol(rule.protocol);
  });
  for (nat::FirewallRule& rule : rules) rule.class_name.clear();  // A migrated policy has no classes.
  return rules;
}

}  // namespace

std::shared_ptr<nat::Policy> add_new_settings(const nat::Policy& policy,
                                              const nat::NatSettings& file_settings,
                                              const nat::NatLayout& layout) {
  return policy.copy_with(layout, [&](nat::PolicyData& data) {
    data.settings.pairing = file_settings.pairing;
    data.settings.protocol_quotas = file_settings.protocol_quotas;
    data.settings.max_tcp_mss = file_settings.max_tcp_mss;
    std::vector<nat::FirewallRule> rules = list_gre_and_esp_denials(file_settings.firewall_rules);
    if (rules.empty()) return;
    std::ranges::copy(data.settings.firewall_rules, std::back_inserter(rules));
    // Both lists together may exceed the limits, which the file's alone does not.
    const bool is_too_large = rules.size() > nat::kMaxFirewallRuleCount ||
                              nat::count_rule_elements(rules) > nat::kMaxFirewallElementCount;
    data.settings.firewall_rules = is_too_large ? file_settings.firewall_rules : rules;
    data.resets_rule_counters = true;
  });
}

}  // namespace ftnat::recovery
