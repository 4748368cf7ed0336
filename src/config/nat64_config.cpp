#include "config/nat64_config.h"

#include <map>
#include <variant>

namespace ftnat::config {
namespace {

constexpr std::size_t kMaxIpv6PrefixCount = 1U
                                            << 16;  // In nat64.inside_prefixes, and in all classes together.

using AnyPrefix = std::variant<Ipv4Prefix, Ipv6Prefix>;

TomlType<Ipv6Prefix> make_ipv6_prefix_type() {
  return make_text_type<Ipv6Prefix>(R"(an IPv6 prefix with no host bits set, such as "2001:db8::/32")",
                                    parse_ipv6_prefix,
                                    [](const Ipv6Prefix& prefix) { return to_string(prefix); });
}

TomlType<AnyPrefix> make_any_prefix_type() {
  return make_text_type<AnyPrefix>(R"(an IPv4 or IPv6 prefix with no host bits set, such as "192.0.2.0/24")",
                                   [](std::string_view text) -> std::optional<AnyPrefix> {
                                     if (const auto prefix = parse_prefix(text)) return *prefix;
                                     if (const auto prefix = parse_ipv6_prefix(text)) return *prefix;
                                     return std::nullopt;
                                   },
                                   [](const AnyPrefix& any) {
                                     return std::visit([](const auto& prefix) { return to_string(prefix); },
                                                       any);
                                   });
}

// A subscriber is in or out of each listed prefix as a whole.
void check_whole_subscribers(const TomlTable& root, const std::string& key_path, const Ipv6Prefix& prefix,
                             const nat::Nat64Settings& settings) {
  if (prefix.length <= settings.subscriber_prefix_length) return;
  root.reject(key_path,
              fmt::format("{} is a part of one subscriber, since nat64.subscriber_prefix_length is {}",
                          to_string(prefix), settings.subscriber_prefix_length));
}

void check_inside_prefixes(const TomlTable& root, const nat::Nat64Settings& settings) {
  const std::vector<Ipv6Prefix>& prefixes = settings.inside_prefixes;
  if (prefixes.size() > kMaxIpv6PrefixCount) {
    root.reject("nat64.inside_prefixes",
                fmt::format("expected at most {} prefixes, found {}", kMaxIpv6PrefixCount, prefixes.size()));
  }
  std::multimap<Ipv6Prefix, std::string> key_paths;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    const Ipv6Prefix& prefix = prefixes[index];
    const std::string key_path = fmt::format("nat64.inside_prefixes[{}]", index);
    check_whole_subscribers(root, key_path, prefix, settings);
    // The first 32 bits of a subscriber are not all zero, so its first 64 are no IPv4 address.
    if (!is_routable_unicast(prefix.address) || prefix.address.high >> 32 == 0 || prefix.length < 3)
      root.reject(key_path, fmt::format("expected routable unicast addresses, found {}", to_string(prefix)));
    if (prefix.length >= settings.prefix.length && prefix.overlaps(settings.prefix))
      root.reject(key_path, fmt::format("{} is within nat64.prefix", to_string(prefix)));
    key_paths.emplace(prefix, key_path);
  }
  const auto overlap = std::ranges::adjacent_find(
      key_paths, [](const auto& left, const auto& right) { return left.first.overlaps(right.first); });
  if (overlap == key_paths.end()) return;
  root.reject(std::next(overlap)->second,
              fmt::format("{} overlaps {} in {}; prefixes must be disjoint",
                          to_string(std::next(overlap)->first), to_string(overlap->first), overlap->second));
}

void check_ipv6_classes(const TomlTable& root, const nat::NatSettings& settings) {
  std::map<Ipv6Prefix, std::size_t> owners;
  for (std::size_t index = 0; index < settings.classes.size(); ++index) {
    const std::string key_path = fmt::format("nat.class[{}].subscribers", index);
    for (const Ipv6Prefix& prefix : settings.classes[index].ipv6_subscribers) {
      check_whole_subscribers(root, key_path, prefix, settings.nat64);
      if (const auto [owner, is_new] = owners.emplace(prefix, index); !is_new)
        root.reject(key_path, fmt::format("nat.class[{}] already has {}", owner->second, to_string(prefix)));
    }
    if (owners.size() > kMaxIpv6PrefixCount) {
      root.reject(key_path, fmt::format("expected at most {} IPv6 prefixes in all classes together",
                                        kMaxIpv6PrefixCount));
    }
  }
}

}  // namespace

void bind_nat64_keys(TomlTable& root, nat::Nat64Settings& settings) {
  if (root.is_writing() && settings == nat::Nat64Settings()) return;
  TomlTable& table = root.bind_table("nat64");
  if (root.has_key("nat64") && !settings.is_enabled()) table.require_keys({"inside_prefixes"});
  table.bind("prefix", settings.prefix, make_ipv6_prefix_type());
  table.bind_list("inside_prefixes", settings.inside_prefixes, make_ipv6_prefix_type());
  table.bind_integer("subscriber_prefix_length", settings.subscriber_prefix_length,
                     nat::kMinSubscriberPrefixLength, nat::kMaxSubscriberPrefixLength);
  table.bind_integer("max_subscribers", settings.max_subscribers, 1, nat::kMaxIpv6SubscriberCount);
  table.bind_integer("max_hosts", settings.max_hosts, 0, nat::kMaxHostCount);
  table.bind_integer("max_hosts_per_subscriber", settings.max_hosts_per_subscriber, 1,
                     nat::kMaxConnectionsPerSubscriber);
  table.bind_integer("lowest_ipv6_mtu", settings.lowest_ipv6_mtu, nat::kMinIpv6InsideMtu, UINT16_MAX);
}

void bind_class_subscribers(TomlTable& table, nat::SubscriberClass& subscriber_class) {
  std::vector<AnyPrefix> prefixes(subscriber_class.subscribers.begin(), subscriber_class.subscribers.end());
  prefixes.insert(prefixes.end(), subscriber_class.ipv6_subscribers.begin(),
                  subscriber_class.ipv6_subscribers.end());
  table.bind_list("subscribers", prefixes, make_any_prefix_type());
  subscriber_class.subscribers.clear();
  subscriber_class.ipv6_subscribers.clear();
  for (const AnyPrefix& prefix : prefixes) {
    if (const auto* ipv4_prefix = std::get_if<Ipv4Prefix>(&prefix)) {
      subscriber_class.subscribers.push_back(*ipv4_prefix);
    } else {
      subscriber_class.ipv6_subscribers.push_back(std::get<Ipv6Prefix>(prefix));
    }
  }
}

void validate_nat64(const TomlTable& root, nat::NatSettings& settings) {
  nat::Nat64Settings& nat64 = settings.nat64;
  if (!is_valid_nat64_prefix(nat64.prefix)) {
    root.reject("nat64.prefix",
                fmt::format("expected a unicast prefix of length 32, 40, 48, 56, 64 or 96 whose "
                            "bits 64 to 71 are zero (RFC 6052), found {}",
                            to_string(nat64.prefix)));
  }
  check_inside_prefixes(root, nat64);
  check_ipv6_classes(root, settings);
  if (nat64.is_enabled() && settings.inside_mtu < nat::kMinIpv6InsideMtu) {
    root.reject("nat.inside_mtu", fmt::format("expected at least {} with IPv6 subscribers, found {}",
                                              nat::kMinIpv6InsideMtu, settings.inside_mtu));
  }
  std::ranges::sort(nat64.inside_prefixes);
}

}  // namespace ftnat::config
