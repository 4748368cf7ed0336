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

  [[nodiscard]] std::uint32_t get_bound(bool is_upper) const {
    return is_upper ? ranges_.back().end - 1 : ranges_.front().begin;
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
  explicit RuleRanges(const nat::FirewallRule& rule)
      : sources(rule.sources),
        destinations(rule.destinations),
        source_ports(rule.source_ports),
        destination_ports(rule.destination_ports) {}

  [[nodiscard]] bool contains(const RuleRanges& other) const {
    return sources.contains(other.sources) && destinations.contains(other.destinations) &&
           source_ports.contains(other.source_ports) && destination_ports.contains(other.destination_ports);
  }

  ValueRanges sources;
  ValueRanges destinations;
  ValueRanges source_ports;
  ValueRanges destination_ports;
};

class RuleAnalyzer {
 public:
  RuleAnalyzer(const nat::NatLayout& layout, const nat::NatSettings& settings)
      : rules_(settings.firewall_rules),
        ranges_(rules_.begin(), rules_.end()),
        firewall_(rules_),
        inside_(layout.inside_prefixes),
        pool_(settings.external_prefixes) {}

  // What follows the rule's key in its warning. Empty if it has none.
  [[nodiscard]] std::string describe_fault(std::uint32_t index) const {
    constexpr std::string_view kPoolAdvice = "name the subscriber's inside address and port instead";
    const nat::FirewallRule& rule = rules_[index];
    const RuleRanges& ranges = ranges_[index];
    const bool has_pool_destinations = pool_.contains(ranges.destinations);
    const std::vector<PacketClass> classes = list_classes(index);
    if (!classes.empty()) {
      if (std::string fault = describe_covering_rules(index, classes); !fault.empty()) return fault;
      if (!has_pool_destinations || rule.direction != nat::RuleDirection::kBoth ||
          inside_.contains(ranges.sources))
        return "";
      return fmt::format(
          "matches only hairpins: its destinations are pool addresses; for inbound connections, {}",
          kPoolAdvice);
    }
    if (rule.direction != nat::RuleDirection::kOutbound && has_pool_destinations)
      return fmt::format("can never match: its destinations are pool addresses; {}", kPoolAdvice);
    if (rule.direction != nat::RuleDirection::kInbound && pool_.contains(ranges.sources))
      return fmt::format("can never match: its sources are pool addresses; {}", kPoolAdvice);
    if (rule.direction == nat::RuleDirection::kOutbound)
      return "can never match: it is outbound, and none of its sources is in nat.inside_prefixes";
    if (inside_.overlaps(ranges.destinations))
      return "can never match: no ICMP connection opens from the outside";
    return rule.direction == nat::RuleDirection::kInbound
               ? "can never match: it is inbound, and none of its destinations is in nat.inside_prefixes"
               : "can never match: none of its sources and destinations is in nat.inside_prefixes";
  }

 private:
  using PacketClass = std::pair<Side, packet::Protocol>;

  // The kinds of first packets that the rule can match. The subscriber's end is always an inside address.
  [[nodiscard]] std::vector<PacketClass> list_classes(std::uint32_t index) const {
    std::vector<PacketClass> classes;
    for (const Side side : {Side::kInside, Side::kOutside}) {
      if (!inside_.overlaps(side == Side::kInside ? ranges_[index].sources : ranges_[index].destinations))
        continue;
      for (const auto protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
        if (nat::matches_class(rules_[index], side, protocol) &&
            (side == Side::kInside || protocol != packet::Protocol::kIcmp))
          classes.emplace_back(side, protocol);
      }
    }
    return classes;
  }

  // Comparing all pairs of rules would take quadratic time. So the candidates are the first rules that match
  // the lowest and the highest packet of this one.
  [[nodiscard]] std::optional<std::uint32_t> find_covering_rule(std::uint32_t index,
                                                                PacketClass packet_class) const {
    const RuleRanges& ranges = ranges_[index];
    for (const bool is_upper : {false, true}) {
      const auto get_endpoint = [is_upper](const ValueRanges& addresses, const ValueRanges& ports) {
        return Endpoint{{addresses.get_bound(is_upper)},
                        static_cast<std::uint16_t>(ports.get_bound(is_upper))};
      };
      const auto first = firewall_.find_rule(packet_class.first, packet_class.second,
                                             get_endpoint(ranges.sources, ranges.source_ports),
                                             get_endpoint(ranges.destinations, ranges.destination_ports));
      if (first && *first < index && ranges_[*first].contains(ranges)) return first;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string describe_covering_rules(std::uint32_t index,
                                                    const std::vector<PacketClass>& classes) const {
    std::set<std::uint32_t> covering_rules;
    for (const PacketClass& packet_class : classes) {
      const auto covering_rule = find_covering_rule(index, packet_class);
      if (!covering_rule) return "";
      covering_rules.insert(*covering_rule);
    }
    return fmt::format("can never match: each of its packets matches firewall.rule[{}] first",
                       fmt::join(covering_rules, "] or firewall.rule["));
  }

  const std::vector<nat::FirewallRule>& rules_;
  const std::vector<RuleRanges> ranges_;  // By rule.
  const nat::Firewall firewall_;
  const ValueRanges inside_;
  const ValueRanges pool_;
};

}  // namespace

std::vector<std::string> find_rule_warnings(const nat::NatLayout& layout, const nat::NatSettings& settings) {
  const RuleAnalyzer analyzer(layout, settings);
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

}  // namespace ftnat::config
