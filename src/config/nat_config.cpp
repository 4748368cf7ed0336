#include "config/nat_config.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "config/group_keys.h"
#include "config/nat64_config.h"
#include "config/pool_config.h"
#include "nat/policy/ipv6_ids.h"
#include "nat/policy/policy.h"

namespace ftnat::config {
namespace {

constexpr double kMinTimeoutS = 0.001;
constexpr double kMaxTimeoutS = 604'800;  // One week.
constexpr std::int64_t kMinMtu = 576;
constexpr std::uint16_t kMinTcpMss = 536;  // What a host assumes without the option.
constexpr std::int64_t kMaxMtu = 9216;
constexpr std::size_t kMaxPrefixCount = 1U << 16;

// 25, "25" or "8000-8999".
TomlType<nat::PortRange> make_port_range_type() {
  const auto parse = [](const toml::node& node) -> std::optional<nat::PortRange> {
    const std::string text =
        node.is_integer() ? std::to_string(node.as_integer()->get()) : node.value_or(std::string());
    const std::size_t dash = text.find('-');
    const auto first = parse_decimal(text.substr(0, dash), UINT16_MAX);
    const auto last = dash == std::string::npos ? first : parse_decimal(text.substr(dash + 1), UINT16_MAX);
    if (!first || !last || *first > *last) return std::nullopt;
    return nat::PortRange{static_cast<std::uint16_t>(*first), static_cast<std::uint16_t>(*last)};
  };
  return {R"(a port from 0 to 65535 or an ascending range such as "8000-8999")", parse,
          [](const nat::PortRange& range) {
            return range.first == range.last ? fmt::to_string(range.first)
                                             : fmt::format(R"("{}-{}")", range.first, range.last);
          }};
}

void bind_static_mapping(TomlTable& table, nat::StaticMapping& mapping) {
  table.require_keys({"protocol", "inside", "external"});
  table.bind_enum("protocol", mapping.protocol,
                  {{"tcp", packet::Protocol::kTcp}, {"udp", packet::Protocol::kUdp}});
  const auto type = make_text_type<nat::EndpointRange>(
      R"(an IPv4 address and a port from 1 to 65535, such as "192.0.2.1:80", or a range such as "192.0.2.1:80-89")",
      nat::parse_endpoint_range, [](const nat::EndpointRange& range) {
        return nat::format_mapping_side({.inside = range.first, .extra_port_count = range.extra_port_count},
                                        Side::kInside);
      });
  nat::EndpointRange inside{mapping.inside, mapping.extra_port_count};
  nat::EndpointRange external{mapping.external, mapping.extra_port_count};
  table.bind("inside", inside, type);
  table.bind("external", external, type);
  if (table.has_key("inside") && table.has_key("external") &&
      inside.extra_port_count != external.extra_port_count) {
    table.reject("external", fmt::format("expected as many ports as inside, which has {}, found {}",
                                         inside.extra_port_count + 1, external.extra_port_count + 1));
  }
  mapping = {mapping.protocol, inside.first, external.first, inside.extra_port_count};
}

void bind_static_address(TomlTable& table, nat::StaticMapping& mapping) {
  table.require_keys({"inside", "external"});
  table.bind("inside", mapping.inside.address, make_address_type());
  table.bind("external", mapping.external.address, make_address_type());
  mapping = nat::make_static_address(mapping.inside.address, mapping.external.address);
}

void bind_static_mappings(TomlTable& table, std::vector<nat::StaticMapping>& mappings) {
  auto [ranges, addresses] = split_static_mappings(mappings);
  table.bind_tables("static_mapping", ranges, bind_static_mapping);
  table.bind_tables("static_address", addresses, bind_static_address);
  mappings = std::move(ranges);
  mappings.insert(mappings.end(), addresses.begin(), addresses.end());
}

// An absent list matches everything. An empty one reads as "nothing", so it is neither accepted nor written.
template <class Value>
void bind_rule_list(TomlTable& table, const std::string& key, std::vector<Value>& values,
                    const TomlType<Value>& type) {
  if (table.is_writing() && values.empty()) return;
  table.bind_list(key, values, type);
  if (table.has_key(key) && values.empty() && !table.is_stored()) {
    table.reject(key,
                 "expected at least one element, found []; remove the key to match everything, or the "
                 "rule to match nothing");
  }
}

void bind_firewall_rule(TomlTable& table, nat::FirewallRule& rule) {
  table.require_keys({"action"});
  if (!table.is_writing() || !rule.name.empty()) table.bind("name", rule.name, make_name_type());
  if (!rule.name.empty() && rule.name.find_first_not_of("0123456789") == std::string::npos)
    table.reject("name", fmt::format("expected a name that is not a rule's number, found \"{}\"", rule.name));
  std::pair action(rule.is_allowed, rule.notifies_sender);
  table.bind_enum("action", action,
                  {{"allow", {true, false}}, {"deny", {false, false}}, {"reject", {false, true}}});
  std::tie(rule.is_allowed, rule.notifies_sender) = action;
  table.bind_enum("direction", rule.direction,
                  {{"both", nat::RuleDirection::kBoth},
                   {"outbound", nat::RuleDirection::kOutbound},
                   {"inbound", nat::RuleDirection::kInbound}});
  table.bind_enum("protocol", rule.protocol,
                  {{"any", packet::Protocol::kNone},
                   {"tcp", packet::Protocol::kTcp},
                   {"udp", packet::Protocol::kUdp},
                   {"icmp", packet::Protocol::kIcmp},
                   {"gre", packet::Protocol::kGre},
                   {"esp", packet::Protocol::kEsp}});
  if (!table.is_writing() || !rule.class_name.empty()) table.bind("class", rule.class_name, make_name_type());
  bind_rule_list(table, "sources", rule.sources, make_prefix_type());
  bind_rule_list(table, "destinations", rule.destinations, make_prefix_type());
  bind_rule_list(table, "source_ports", rule.source_ports, make_port_range_type());
  bind_rule_list(table, "destination_ports", rule.destination_ports, make_port_range_type());
  if (rule.protocol != packet::Protocol::kNone && rule.protocol != packet::Protocol::kTcp &&
      rule.protocol != packet::Protocol::kUdp &&
      !(rule.source_ports.empty() && rule.destination_ports.empty())) {
    table.reject("protocol", fmt::format(R"(a rule with ports needs "tcp", "udp" or "any", found "{}")",
                                         packet::get_name(rule.protocol)));
  }
}

void check_count(const TomlTable& root, const std::string& key_path, std::uint64_t count,
                 std::uint64_t minimum, std::uint64_t maximum, std::string_view unit) {
  if (count >= minimum && count <= maximum) return;
  root.reject(key_path, fmt::format("expected {} to {} {}, found {}", minimum, maximum, unit, count));
}

void check_rule_names(const TomlTable& root, const std::vector<nat::FirewallRule>& rules) {
  std::map<std::string_view, std::size_t> first_indexes;
  for (std::size_t index = 0; index < rules.size(); ++index) {
    if (rules[index].name.empty()) continue;
    if (const auto [entry, is_new] = first_indexes.emplace(rules[index].name, index); !is_new) {
      root.reject(fmt::format("firewall.rule[{}].name", index),
                  fmt::format("firewall.rule[{}] already has the name \"{}\"", entry->second, entry->first));
    }
  }
}

void check_rule_classes(const TomlTable& root, const nat::NatSettings& settings) {
  std::set<std::string_view> class_names{nat::kDefaultName};
  for (const nat::SubscriberClass& subscriber_class : settings.classes)
    class_names.insert(subscriber_class.name);
  for (std::size_t index = 0; index < settings.firewall_rules.size(); ++index) {
    const std::string& name = settings.firewall_rules[index].class_name;
    if (name.empty() || class_names.contains(name)) continue;
    root.reject(fmt::format("firewall.rule[{}].class", index),
                fmt::format(R"(expected the name of a class, one of "{}", found "{}")",
                            fmt::join(class_names, R"(", ")"), name));
  }
}

void check_prefixes(const TomlTable& root, const nat::NatSettings& settings) {
  const auto check_size = [&](const std::string& key_path, const std::vector<Ipv4Prefix>& prefixes,
                              std::uint64_t max_address_count, const std::string& scope) {
    check_count(root, key_path, prefixes.size(), 1, kMaxPrefixCount, "prefixes" + scope);
    std::uint64_t address_count = 0;
    for (const Ipv4Prefix& prefix : prefixes) address_count += prefix.get_address_count();
    check_count(root, key_path, address_count, 1, max_address_count, "addresses" + scope);
  };
  if (!settings.nat64.is_enabled() || !settings.inside_prefixes.empty())
    check_size("nat.inside_prefixes", settings.inside_prefixes, nat::kMaxSubscriberCount, "");
  // The IDs of IPv6 hosts and subscribers have these addresses.
  constexpr Ipv4Prefix kIpv6Ids{{nat::kFirstHostId}, 5};
  static_assert(nat::kFirstPrefixId + nat::kMaxSubscriberCount - nat::kFirstHostId == 1U << (32 - 5));
  for (std::size_t index = 0; index < settings.inside_prefixes.size(); ++index) {
    if (!settings.inside_prefixes[index].overlaps(kIpv6Ids)) continue;
    root.reject(fmt::format("nat.inside_prefixes[{}]", index),
                fmt::format("{} has multicast addresses", to_string(settings.inside_prefixes[index])));
  }
  check_size(settings.pools.empty() ? "nat.external_prefixes" : "nat.pool", settings.external_prefixes,
             nat::kMaxExternalAddressCount, settings.pools.empty() ? "" : " in all pools together");
  std::vector<std::pair<Ipv4Prefix, std::string>> located_prefixes;
  const auto add_prefixes = [&](const std::string& key_path, std::span<const Ipv4Prefix> prefixes) {
    for (std::size_t index = 0; index < prefixes.size(); ++index)
      located_prefixes.emplace_back(prefixes[index], fmt::format("{}[{}]", key_path, index));
  };
  add_prefixes("nat.inside_prefixes", settings.inside_prefixes);
  for (const LocatedPool& pool : list_pools(settings)) add_prefixes(pool.key_path, pool.prefixes);
  std::ranges::sort(located_prefixes);
  for (std::size_t index = 1; index < located_prefixes.size(); ++index) {
    const auto& [prefix, key_path] = located_prefixes[index];
    const auto& [previous_prefix, previous_path] = located_prefixes[index - 1];
    if (!prefix.overlaps(previous_prefix)) continue;
    root.reject(key_path, fmt::format("{} overlaps {} in {}; prefixes must be disjoint", to_string(prefix),
                                      to_string(previous_prefix), previous_path));
  }
}

void check_static_mappings(const TomlTable& root, const nat::NatSettings& settings) {
  const std::vector<nat::StaticMapping>& mappings = settings.static_mappings;
  check_count(root, "nat.static_mapping", mappings.size(), 0, nat::kMaxStaticMappingCount, "mappings");
  check_count(root, "nat.static_mapping", nat::count_mapped_ports(mappings), 0, nat::kMaxStaticPortCount,
              "ports in all mappings together");
  const std::size_t range_count = split_static_mappings(mappings).ranges.size();
  const auto get_path = [&](std::size_t index) {
    return index < range_count ? fmt::format("nat.static_mapping[{}]", index)
                               : fmt::format("nat.static_address[{}]", index - range_count);
  };
  const auto get_key = [](Side side) { return side == Side::kInside ? "inside" : "external"; };
  const auto reject = [&](std::size_t index, Side side, const std::string& problem) {
    root.reject(fmt::format("{}.{}", get_path(index), get_key(side)), problem);
  };
  for (const Side side : {Side::kInside, Side::kOutside}) {
    const nat::AddressNumbering addresses(side == Side::kInside ? settings.inside_prefixes
                                                                : settings.external_prefixes);
    for (std::size_t index = 0; index < mappings.size(); ++index) {
      const Ipv4Address address = mappings[index].get_endpoint(side).address;
      if (addresses.find_index(address)) continue;
      reject(
          index, side,
          fmt::format("expected an address in nat.{}_prefixes, found {}", get_key(side), to_string(address)));
    }
  }
  if (const auto overlap = nat::StaticMappingIndex(mappings).find_overlap()) {
    const auto [side, first_index, second_index] = *overlap;
    reject(second_index, side,
           fmt::format("{} already uses {}{}", get_path(first_index),
                       nat::format_mapping_side(mappings[first_index], side),
                       second_index < range_count ? " for this protocol" : ""));
  }
}

template <class Element>
std::string format_on_one_line(Element& element, void (*bind_element)(TomlTable&, Element&)) {
  TomlDocument document;
  bind_element(document.get_root(), element);
  std::istringstream lines(document.format());
  std::string text;
  for (std::string line; std::getline(lines, line);) text += (text.empty() ? "" : ", ") + line;
  return text;
}

}  // namespace

void bind_filtering(TomlTable& table, nat::Filtering& filtering) {
  table.bind_enum("filtering", filtering,
                  {{"address_and_port_dependent", nat::Filtering::kAddressAndPortDependent},
                   {"address_dependent", nat::Filtering::kAddressDependent},
                   {"endpoint_independent", nat::Filtering::kEndpointIndependent}});
}

void bind_idle_timeouts(TomlTable& table, nat::Timeouts& timeouts) {
  const TomlType<std::uint32_t> seconds = make_seconds_type(kMinTimeoutS, kMaxTimeoutS);
  table.bind("tcp_established", timeouts.tcp_established_ms, seconds);
  table.bind("tcp_transitory", timeouts.tcp_transitory_ms, seconds);
  table.bind("tcp_closed", timeouts.tcp_closed_ms, seconds);
  table.bind("udp", timeouts.udp_ms, seconds);
  table.bind("dns", timeouts.dns_ms, seconds);
  table.bind("icmp", timeouts.icmp_ms, seconds);
}

void bind_timeouts(TomlTable& table, nat::Timeouts& timeouts) {
  bind_idle_timeouts(table, timeouts);
  table.bind("port_block_quarantine", timeouts.port_block_quarantine_ms, make_seconds_type(0, kMaxTimeoutS));
}

void bind_nat_keys(TomlTable& root, nat::NatLayout& layout, nat::NatSettings& settings) {
  TomlTable& table = root.bind_table("nat");
  table.bind_list("inside_prefixes", settings.inside_prefixes, make_prefix_type());
  bind_default_pool_and_class(table, settings);
  table.bind_list("exempt_destinations", settings.exempt_destinations, make_prefix_type());
  table.bind_integer("max_connections", layout.max_connections, 1, nat::kMaxConnectionCount);
  if (!table.is_writing()) settings.max_connections = layout.max_connections;
  table.bind("pcp_address", settings.pcp_address, make_address_type());
  if (!is_unicast(settings.pcp_address))
    table.reject("pcp_address",
                 fmt::format("expected a unicast address, found {}", to_string(settings.pcp_address)));
  table.bind_integer("inside_mtu", settings.inside_mtu, kMinMtu, kMaxMtu);
  table.bind_integer("outside_mtu", settings.outside_mtu, kMinMtu, kMaxMtu);
  table.bind_integer("max_tcp_mss", settings.max_tcp_mss, 0, nat::kUnlimitedTcpMss);
  if (settings.max_tcp_mss != 0 && settings.max_tcp_mss < kMinTcpMss) {
    table.reject("max_tcp_mss", fmt::format("expected 0, or {} to {}, found {}", kMinTcpMss,
                                            nat::kUnlimitedTcpMss, settings.max_tcp_mss));
  }
  bind_timeouts(table.bind_table("timeouts"), settings.timeouts);
  bind_pools_and_classes(table, settings);
  bind_static_mappings(table, settings.static_mappings);
  bind_nat64_keys(root, settings.nat64);
  root.bind_table("firewall").bind_tables("rule", settings.firewall_rules, bind_firewall_rule);
}

std::vector<std::string> validate_nat(const TomlTable& root, nat::NatSettings& settings) {
  check_prefixes(root, settings);
  validate_nat64(root, settings);
  check_count(root, "nat.exempt_destinations", settings.exempt_destinations.size(), 0, kMaxPrefixCount,
              "prefixes");
  check_count(root, "firewall.rule", settings.firewall_rules.size(), 0, nat::kMaxFirewallRuleCount, "rules");
  check_count(root, "firewall.rule", nat::count_rule_elements(settings.firewall_rules), 0,
              nat::kMaxFirewallElementCount, "prefixes and port ranges in all rules together");
  check_rule_names(root, settings.firewall_rules);
  check_rule_classes(root, settings);
  check_static_mappings(root, settings);
  std::ranges::sort(settings.inside_prefixes);
  return validate_pools_and_classes(root, settings);
}

std::string format_firewall_rule(nat::FirewallRule rule) {
  return format_on_one_line(rule, bind_firewall_rule);
}

std::string format_static_mapping(nat::StaticMapping mapping) {
  return format_on_one_line(mapping, mapping.is_static_address() ? bind_static_address : bind_static_mapping);
}

StaticMappingLists split_static_mappings(const std::vector<nat::StaticMapping>& mappings) {
  StaticMappingLists lists;
  for (const nat::StaticMapping& mapping : mappings)
    (mapping.is_static_address() ? lists.addresses : lists.ranges).push_back(mapping);
  return lists;
}

std::string compute_settings_digest(const nat::NatSettings& settings) {
  const std::vector<std::uint8_t> bytes = nat::encode_policy({.settings = settings});
  return fmt::format("{:016x}", XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace ftnat::config
