#include "config/rule_warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "nat/policy/firewall.h"

namespace ftnat::config {
namespace {

// The values that one list of a rule matches. Unlike AddressSet, a query's time is logarithmic in the size of
// this set, since each rule may be compared with one that has millions of prefixes.
class ValueRanges {
 public:
  // An empty list has every value.
  explicit ValueRanges(const std::vector<Ipv4Prefix>& prefixes) {
    for (const Ipv4Prefix& prefix : prefixes)
      ranges_.push_back({prefix.address.value, prefix.address.value + prefix.get_address_count()});
    merge_ranges(UINT32_MAX);
  }
  explicit ValueRanges(const std::vector<nat::PortRange>& ports) {
    for (const auto& [first, last] : ports) ranges_.push_back({first, last + 1U});
    merge_ranges(UINT16_MAX);
  }

  // Moves each bound up to the next value of `domain`. Two results contain each other exactly if their parts
  // in `domain` do, and unlike those parts they have no more ranges than before.
  [[nodiscard]] ValueRanges align_to(const ValueRanges& domain) const {
    const auto align_bound = [&](std::uint64_t bound) {
      const auto next = std::ranges::upper_bound(domain.ranges_, bound, {}, &Range::end);
      return next == domain.ranges_.end() ? domain.ranges_.back().end : std::max(bound, next->begin);
    };
    ValueRanges aligned = *this;
    for (Range& range : aligned.ranges_) range = {align_bound(range.begin), align_bound(range.end)};
    std::erase_if(aligned.ranges_, [](Range range) { return range.begin == range.end; });
    if (!aligned.ranges_.empty()) aligned.merge_ranges(UINT32_MAX);
    return aligned;
  }

  [[nodiscard]] std::uint32_t get_bound(bool is_upper) const {
    return is_upper ? ranges_.back().end - 1 : ranges_.front().begin;
  }
  // The highest value up to `value`, which is at least the lowest one.
  [[nodiscard]] std::uint32_t round_down(std::uint32_t value) const {
    const auto next = std::ranges::upper_bound(ranges_, value, {}, &Range::begin);
    return std::min<std::uint64_t>(value, (next - 1)->end - 1);
  }
  [[nodiscard]] bool contains(const ValueRanges& other) const {
    return std::ranges::all_of(other.ranges_, [this](Range range) {
      const auto next = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
      return next != ranges_.end() && next->begin <= range.begin && range.end <= next->end;
    });
  }
  [[nodiscard]] bool overlaps(const ValueRanges& other) const {
    return std::ranges::any_of(other.ranges_, [this](Range range) {
      const auto next = std::ranges::upper_bound(ranges_, range.begin, {}, &Range::end);
      return next != ranges_.end() && next->begin < range.end;
    });
  }

 private:
  struct Range {
    std::uint64_t begin;
    std::uint64_t end;
  };

  void merge_ranges(std::uint64_t max_value) {
    if (ranges_.empty()) ranges_.push_back({0, max_value + 1});
    std::ranges::sort(ranges_, {}, &Range::begin);
    auto last = ranges_.begin();
    for (const Range range : ranges_) {
      if (range.begin > last->end) *++last = range;
      last->end = std::max(last->end, range.end);
    }
    ranges_.erase(last + 1, ranges_.end());
  }

  std::vector<Range> ranges_;  // Sorted, and no two touch.
};

struct RuleRanges {
  RuleRanges(const nat::FirewallRule& rule, const ValueRanges& inside)
      : sources(rule.sources),
        destinations(rule.destinations),
        subscribers{sources.align_to(inside), destinations.align_to(inside)},
        source_ports(rule.source_ports),
        destination_ports(rule.destination_ports) {}

  [[nodiscard]] const ValueRanges& get_remote_hosts(Side side) const {
    return side == Side::kInside ? destinations : sources;
  }
  // For first packets from `side`.
  [[nodiscard]] bool contains(const RuleRanges& other, Side side) const {
    return subscribers[to_index(side)].contains(other.subscribers[to_index(side)]) &&
           get_remote_hosts(side).contains(other.get_remote_hosts(side)) &&
           source_ports.contains(other.source_ports) && destination_ports.contains(other.destination_ports);
  }

  ValueRanges sources;
  ValueRanges destinations;
  std::array<ValueRanges, 2>
      subscribers;  // By the side of the first packet. Aligned to the inside addresses.
  ValueRanges source_ports;
  ValueRanges destination_ports;
};

class RuleAnalyzer {
 public:
  explicit RuleAnalyzer(const nat::NatSettings& settings)
      : rules_(settings.firewall_rules),
        firewall_(rules_),
        inside_(settings.inside_prefixes),
        pool_(settings.external_prefixes),
        has_nat64_(settings.nat64.is_enabled()),
        has_static_address_(
            std::ranges::any_of(settings.static_mappings, &nat::StaticMapping::is_static_address)) {
    for (const nat::FirewallRule& rule : rules_) ranges_.emplace_back(rule, inside_);
  }

  // What follows the rule's key in its warning. Empty if it has none.
  [[nodiscard]] std::string describe_fault(std::uint32_t index) const {
    constexpr std::string_view kPoolAdvice = R"(set direction = "inbound")";
    const nat::FirewallRule& rule = rules_[index];
    const RuleRanges& ranges = ranges_[index];
    // It matches by the external endpoint too, which the comparisons below leave out.
    if (rule.direction == nat::RuleDirection::kInbound && !rule.destinations.empty() &&
        pool_.overlaps(ranges.destinations) && !ranges.destinations.contains(inside_))
      return "";
    const bool has_pool_destinations = pool_.contains(ranges.destinations);
    const std::vector<PacketKind> kinds = list_packet_kinds(index);
    if (!kinds.empty()) {
      if (std::string fault = describe_covering_rules(index, kinds); !fault.empty()) return fault;
      if (!has_pool_destinations || rule.direction != nat::RuleDirection::kBoth ||
          inside_.contains(ranges.sources))
        return "";
      return fmt::format(
          "matches only hairpins: its destinations are pool addresses; for inbound connections, {}",
          kPoolAdvice);
    }
    if (rule.direction != nat::RuleDirection::kOutbound && has_pool_destinations)
      return fmt::format("can never match: its destinations are pool addresses; for inbound connections, {}",
                         kPoolAdvice);
    if (rule.direction != nat::RuleDirection::kInbound && pool_.contains(ranges.sources))
      return "can never match: its sources are pool addresses; name the subscriber's inside address and port "
             "instead";
    if (rule.direction == nat::RuleDirection::kOutbound)
      return "can never match: it is outbound, and none of its sources is in nat.inside_prefixes";
    if (inside_.overlaps(ranges.destinations))
      return rule.protocol == packet::Protocol::kIcmp
                 ? "can never match: no ICMP connection opens from the outside"
                 : "can never match: no GRE or ESP connection opens from the outside";
    return rule.direction == nat::RuleDirection::kInbound
               ? "can never match: it is inbound, and none of its destinations is in nat.inside_prefixes or "
                 "a pool"
               : "can never match: none of its sources and destinations is in nat.inside_prefixes";
  }

 private:
  using PacketKind = std::pair<Side, packet::Protocol>;

  // The kinds of first packets that the rule can match. The subscriber's end is always an inside address.
  [[nodiscard]] std::vector<PacketKind> list_packet_kinds(std::uint32_t index) const {
    std::vector<PacketKind> kinds;
    for (const Side side : {Side::kInside, Side::kOutside}) {
      if (!inside_.overlaps(side == Side::kInside ? ranges_[index].sources : ranges_[index].destinations))
        continue;
      for (const packet::Protocol protocol : packet::kNamedProtocols) {
        // Inbound, only a static address takes a protocol without ports.
        const bool can_open = protocol == packet::Protocol::kTcp || protocol == packet::Protocol::kUdp ||
                              has_static_address_ || side == Side::kInside;
        if (can_open && nat::matches_packet_kind(rules_[index], side, protocol))
          kinds.emplace_back(side, protocol);
      }
    }
    return kinds;
  }

  // Comparing all pairs of rules would take quadratic time. So the candidates are the first rules that match
  // the lowest and the highest packet of this one.
  [[nodiscard]] std::optional<std::uint32_t> find_covering_rule(std::uint32_t index,
                                                                PacketKind packet_kind) const {
    const RuleRanges& ranges = ranges_[index];
    const Side side = packet_kind.first;  // Clang 14 cannot capture a structured binding.
    const packet::Protocol protocol = packet_kind.second;
    const std::uint16_t class_id = firewall_.find_class_id(rules_[index].class_name);
    for (const bool is_upper : {false, true}) {
      Ipv4Address source{inside_.round_down(ranges.subscribers[to_index(side)].get_bound(is_upper))};
      Ipv4Address destination{ranges.get_remote_hosts(side).get_bound(is_upper)};
      if (side == Side::kOutside) std::swap(source, destination);
      const auto find_first_rule = [&](bool is_ipv6) {
        return firewall_.find_rule(
            side, protocol, {source, static_cast<std::uint16_t>(ranges.source_ports.get_bound(is_upper))},
            {destination, static_cast<std::uint16_t>(ranges.destination_ports.get_bound(is_upper))},
            {class_id, is_ipv6});
      };
      const auto first = find_first_rule(/*is_ipv6=*/false);
      if (!first || *first >= index || !ranges_[*first].contains(ranges, side)) continue;
      // A rule that lists the IPv4 subscribers does not cover the IPv6 ones, so their packet must match
      // `first` too, or no rule up to `index`.
      const auto ipv6_first = has_nat64_ ? find_first_rule(/*is_ipv6=*/true) : std::nullopt;
      if (!ipv6_first || ipv6_first == first || *ipv6_first > index) return first;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string describe_covering_rules(std::uint32_t index,
                                                    const std::vector<PacketKind>& kinds) const {
    std::set<std::uint32_t> covering_rules;
    for (const PacketKind& packet_kind : kinds) {
      const auto covering_rule = find_covering_rule(index, packet_kind);
      if (!covering_rule) return "";
      covering_rules.insert(*covering_rule);
    }
    return fmt::format("can never match: each of its packets matches firewall.rule[{}] first",
                       fmt::join(covering_rules, "] or firewall.rule["));
  }

  const std::vector<nat::FirewallRule>& rules_;
  std::vector<RuleRanges> ranges_;  // By rule.
  const nat::Firewall firewall_;
  const ValueRanges inside_;
  const ValueRanges pool_;
  const bool has_nat64_;
  const bool has_static_address_;
};

}  // namespace

std::vector<std::string> find_rule_warnings(const nat::NatSettings& settings) {
  const RuleAnalyzer analyzer(settings);
  std::vector<std::string> warnings;
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < settings.firewall_rules.size(); ++index) {
    const std::string fault = analyzer.describe_fault(index);
    if (!fault.empty() && ++count <= kMaxRuleWarningCount)
      warnings.push_back(fmt::format("firewall.rule[{}] {}", index, fault));
  }
  if (count > warnings.size())
    warnings.push_back(fmt::format("{} more firewall rules have such faults", count - warnings.size()));
  return warnings;
}

std::vector<std::string> find_warnings(const Config& config) {
  std::vector<std::string> warnings = config.warnings;
  std::ranges::move(find_rule_warnings(config.nat), std::back_inserter(warnings));
  return warnings;
}

}  // namespace ftnat::config
