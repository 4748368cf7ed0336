#include "config/settings_changes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_map>

#include "config/config.h"
#include "config/nat_config.h"

namespace ftnat::config {
namespace {

using Values = std::map<std::string, std::string>;  // By key.

// Adds the values of `table` and of its tables, but not its lists.
void collect_values(const toml::table& table, const std::string& path, Values& values) {
  for (const auto& [key, node] : table) {
    const std::string key_path = fmt::format("{}.{}", path, key.str());
    if (node.is_table()) collect_values(*node.as_table(), key_path, values);
    if (node.is_boolean()) values[key_path] = fmt::to_string(node.as_boolean()->get());
    if (node.is_number()) values[key_path] = fmt::to_string(node.value<double>().value());
    if (node.is_string()) values[key_path] = quote_toml_string(node.as_string()->get());
  }
}

Values list_values(const nat::NatSettings& settings) {
  nat::NatSettings copy = settings;
  copy.inside_prefixes = copy.external_prefixes = copy.excluded_addresses = copy.exempt_destinations = {};
  for (nat::AddressPool& pool : copy.pools) pool.prefixes = pool.excluded_addresses = {};
  for (nat::SubscriberClass& subscriber_class : copy.classes) {
    subscriber_class.subscribers = {};
    subscriber_class.ipv6_subscribers = {};
  }
  if (copy.nat64.is_enabled()) copy.nat64.inside_prefixes.resize(1);
  copy.static_mappings = {};
  copy.firewall_rules = {};
  const toml::table root = toml::parse(
      format_config({.layout = {.max_connections = settings.max_connections}, .nat = std::move(copy)}));
  Values values;
  collect_values(*root["nat"].as_table(), "nat", values);
  if (const toml::table* nat64 = root["nat64"].as_table()) collect_values(*nat64, "nat64", values);
  for (const char* key : {"pool", "class"}) {
    for (std::size_t index = 0; const toml::table* element = root["nat"][key][index].as_table(); ++index)
      collect_values(*element, fmt::format("nat.{}[{}]", key, (*element)["name"].ref<std::string>()), values);
  }
  return values;
}

void add_value_changes(const nat::NatSettings& before, const nat::NatSettings& after,
                       std::vector<SettingChange>& changes) {
  std::map<std::string, SettingChange> changes_by_key;
  for (const auto& [key, value] : list_values(before)) changes_by_key[key].before = value;
  for (const auto& [key, value] : list_values(after)) changes_by_key[key].after = value;
  for (auto& [key, change] : changes_by_key) {
    if (change.before != change.after) changes.push_back({key, change.before, change.after});
  }
}

using PrefixLists = std::map<std::string, std::vector<Ipv4Prefix>>;  // By key.

PrefixLists list_prefixes(const nat::NatSettings& settings) {
  PrefixLists lists = {{"nat.inside_prefixes", settings.inside_prefixes},
                       {"nat.external_prefixes", list_default_prefixes(settings)},
                       {"nat.excluded_addresses", settings.excluded_addresses},
                       {"nat.exempt_destinations", settings.exempt_destinations}};
  for (const nat::AddressPool& pool : settings.pools) {
    lists[fmt::format("nat.pool[{}].prefixes", pool.name)] = pool.prefixes;
    lists[fmt::format("nat.pool[{}].excluded_addresses", pool.name)] = pool.excluded_addresses;
  }
  for (const nat::SubscriberClass& subscriber_class : settings.classes)
    lists[fmt::format("nat.class[{}].subscribers", subscriber_class.name)] = subscriber_class.subscribers;
  return lists;
}

std::map<std::string, std::vector<Ipv6Prefix>> list_ipv6_prefixes(const nat::NatSettings& settings) {
  std::map<std::string, std::vector<Ipv6Prefix>> lists = {
      {"nat64.inside_prefixes", settings.nat64.inside_prefixes}};
  for (const nat::SubscriberClass& subscriber_class : settings.classes)
    lists[fmt::format("nat.class[{}].subscribers", subscriber_class.name)] =
        subscriber_class.ipv6_subscribers;
  return lists;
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

template <class Lists>
void add_prefix_changes(Lists old_lists, Lists new_lists, std::vector<SettingChange>& changes) {
  const auto format_prefix = [](const auto& prefix) { return to_string(prefix); };
  for (const auto& [key, prefixes] : old_lists) new_lists.try_emplace(key);
  for (auto list = new_lists.rbegin(); list != new_lists.rend(); ++list)  // NOLINT(modernize-loop-convert)
    add_list_changes(list->first, old_lists[list->first], list->second, format_prefix, changes);
}

}  // namespace

std::vector<SettingChange> find_setting_changes(const nat::NatSettings& before,
                                                const nat::NatSettings& after) {
  std::vector<SettingChange> changes;
  add_value_changes(before, after, changes);
  add_prefix_changes(list_prefixes(before), list_prefixes(after), changes);
  add_prefix_changes(list_ipv6_prefixes(before), list_ipv6_prefixes(after), changes);
  const StaticMappingLists old_mappings = split_static_mappings(before.static_mappings);
  const StaticMappingLists new_mappings = split_static_mappings(after.static_mappings);
  add_list_changes("nat.static_mapping", old_mappings.ranges, new_mappings.ranges, format_static_mapping,
                   changes);
  add_list_changes("nat.static_address", old_mappings.addresses, new_mappings.addresses,
                   format_static_mapping, changes);
  add_list_changes("firewall.rule", before.firewall_rules, after.firewall_rules, format_firewall_rule,
                   changes);
  std::stable_partition(changes.begin(), changes.end(),
                        [](const SettingChange& change) { return change.before.has_value(); });
  return changes;
}

}  // namespace ftnat::config
