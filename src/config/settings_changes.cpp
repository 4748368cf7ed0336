#include "config/settings_changes.h"

#include <algorithm>
#include <unordered_map>

#include "config/config.h"
#include "config/nat_config.h"

namespace ftnat::config {
namespace {

void add_number_changes(const nat::NatSettings& before, const nat::NatSettings& after,
                        std::vector<SettingChange>& changes) {
  const auto remove_lists = [](nat::NatSettings settings) {
    settings.external_prefixes = settings.exempt_destinations = {};
    settings.static_mappings = {};
    settings.firewall_rules = {};
    return Config{.layout = {.max_connections = settings.max_connections}, .nat = std::move(settings)};
  };
  const auto format_number = [](const Config& config, const std::string& key) {
    return fmt::to_string(toml::parse(format_config(config)).at_path(key).value<double>().value());
  };
  const Config old_config = remove_lists(before);
  const Config new_config = remove_lists(after);
  for (const std::string& key : find_changed_keys(old_config, new_config))
    changes.push_back({key, format_number(old_config, key), format_number(new_config, key)});
}

// The indexes in `texts` of the multiset intersection with other_texts, in ascending order.
std::vector<std::size_t> find_common_indexes(const std::vector<std::string>& texts,
                                             const std::vector<std::string>& other_texts) {
  std::unordered_map<std::string_view, std::ptrdiff_t> counts;
  for (const std::string& text : other_texts) ++counts[text];
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < texts.size(); ++index) {
    if (counts[texts[index]]-- > 0) indexes.push_back(index);
  }
  return indexes;
}

// Takes linear time, so the result is not always the shortest: a move also lists the elements that it passes.
template <class Element>
void add_list_changes(std::string_view key, const std::vector<Element>& before,
                      const std::vector<Element>& after, const auto& format_element,
                      std::vector<SettingChange>& changes) {
  if (before == after) return;
  std::vector<std::string> old_texts(before.size());
  std::vector<std::string> new_texts(after.size());
  std::ranges::transform(before, old_texts.begin(), format_element);
  std::ranges::transform(after, new_texts.begin(), format_element);
  const std::vector<std::size_t> old_indexes = find_common_indexes(old_texts, new_texts);
  const std::vector<std::size_t> new_indexes = find_common_indexes(new_texts, old_texts);
  for (std::size_t rank = 0; rank < old_indexes.size(); ++rank) {
    std::string& old_text = old_texts[old_indexes[rank]];
    std::string& new_text = new_texts[new_indexes[rank]];
    if (old_text == new_text) old_text = new_text = "";
  }
  for (std::size_t index = 0; index < std::max(old_texts.size(), new_texts.size()); ++index) {
    const std::string element_key = fmt::format("{}[{}]", key, index);
    if (index < old_texts.size() && !old_texts[index].empty())
      changes.push_back({.key = element_key, .before = std::move(old_texts[index])});
    if (index < new_texts.size() && !new_texts[index].empty())
      changes.push_back({.key = element_key, .after = std::move(new_texts[index])});
  }
}

}  // namespace

std::vector<SettingChange> find_setting_changes(const nat::NatSettings& before,
                                                const nat::NatSettings& after) {
  const auto format_prefix = [](const Ipv4Prefix& prefix) { return to_string(prefix); };
  std::vector<SettingChange> changes;
  add_number_changes(before, after, changes);
  add_list_changes("nat.external_prefixes", before.external_prefixes, after.external_prefixes, format_prefix,
                   changes);
  add_list_changes("nat.exempt_destinations", before.exempt_destinations, after.exempt_destinations,
                   format_prefix, changes);
  add_list_changes("nat.static_mapping", before.static_mappings, after.static_mappings, format_static_mapping,
                   changes);
  add_list_changes("firewall.rule", before.firewall_rules, after.firewall_rules, format_firewall_rule,
                   changes);
  std::stable_partition(changes.begin(), changes.end(),
                        [](const SettingChange& change) { return change.before.has_value(); });
  return changes;
}

}  // namespace ftnat::config
