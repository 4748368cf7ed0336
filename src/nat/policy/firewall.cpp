#include "nat/policy/firewall.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>
#include <set>

#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::nat {
namespace {

// A dimension with at most this many ranges is cut at every boundary.
constexpr std::size_t kMaxExactRangeCount = kMaxFirewallRuleCount;
// Of a larger one, about this many boundaries are sampled. Each costs up to 4.3 KiB of bit vectors.
constexpr std::size_t kSampleSize = 8192;

// The side, the protocol and the subscriber share a dimension. The class has the lowest bits, so that a rule
// for all classes is one range.
std::uint32_t get_kind_value(Side side, packet::Protocol protocol, RuleSubscriber subscriber) {
  // No rule tells the protocols without a name apart.
  const bool is_named = std::ranges::find(packet::kNamedProtocols, protocol) != packet::kNamedProtocols.end();
  return std::uint32_t{subscriber.is_ipv6} << 25 | static_cast<std::uint32_t>(side) << 24 |
         static_cast<std::uint32_t>(is_named ? protocol : packet::Protocol::kNone) << 16 |
         subscriber.class_id;
}

// An IPv6 host has no address in any shorter list than that of all.
bool matches_ipv6_hosts(const FirewallRule& rule, Side side) {
  const auto& prefixes = side == Side::kInside ? rule.sources : rule.destinations;
  return prefixes.empty() || std::ranges::count(prefixes, 0, &Ipv4Prefix::length) != 0;
}

// Calls visit(first, last) for each range of get_kind_value() that the rule matches.
template <class Visitor>
void visit_kind_ranges(const FirewallRule& rule, std::uint16_t class_id, Visitor visit) {
  using enum packet::Protocol;
  for (const Side side : {Side::kInside, Side::kOutside}) {
    const auto visit_protocol = [&](packet::Protocol protocol, bool is_ipv6) {
      if (!matches_packet_kind(rule, side, protocol)) return;
      const std::uint32_t first = get_kind_value(side, protocol, {class_id, is_ipv6});
      visit(first, class_id == 0 ? first + UINT16_MAX : first);
    };
    visit_protocol(kNone, false);
    for (const packet::Protocol protocol : packet::kNamedProtocols) visit_protocol(protocol, false);
    if (!matches_ipv6_hosts(rule, side)) continue;
    for (const packet::Protocol protocol : {kIcmp, kTcp, kUdp}) visit_protocol(protocol, true);
  }
}

// Calls visit(first, last, rule_index) for each range of one dimension, in the order of the rules.
template <class Visitor>
void visit_ranges(const Firewall& firewall, std::span<const FirewallRule* const> rules,
                  std::size_t dimension_index, Visitor visit) {
  for (std::size_t rule_index = 0; rule_index < rules.size(); ++rule_index) {
    const FirewallRule& rule = *rules[rule_index];
    if (dimension_index < 2) {
      const auto& prefixes = dimension_index == 0 ? rule.sources : rule.destinations;
      if (prefixes.empty()) visit(0, UINT32_MAX, rule_index);
      for (const Ipv4Prefix& prefix : prefixes)
        visit(prefix.address.value, prefix.address.value + (prefix.get_address_count() - 1), rule_index);
    } else if (dimension_index < 4) {
      const auto& ranges = dimension_index == 2 ? rule.source_ports : rule.destination_ports;
      if (ranges.empty()) visit(0, UINT32_MAX, rule_index);
      for (const PortRange& range : ranges) visit(range.first, range.last, rule_index);
    } else {
      visit_kind_ranges(rule, firewall.find_class_id(rule.class_name),
                        [&](std::uint32_t first, std::uint32_t last) { visit(first, last, rule_index); });
    }
  }
}

// The sample affects only the speed of a look-up. Its gaps are random, since rules often repeat a pattern.
std::vector<std::uint32_t> choose_interval_starts(const Firewall& firewall,
                                                  std::span<const FirewallRule* const> rules,
                                                  std::size_t dimension_index, std::size_t range_count) {
  const std::size_t max_gap = range_count <= kMaxExactRangeCount ? 1 : 4 * range_count / kSampleSize;
  std::minstd_rand random;
  std::vector<std::uint32_t> starts{0};
  std::size_t gap = 0;
  visit_ranges(firewall, rules, dimension_index, [&](std::uint32_t first, std::uint32_t last, std::size_t) {
    for (const std::uint32_t boundary : {first, last + 1}) {  // The end of the last value wraps to 0.
      if (gap-- > 0) continue;
      starts.push_back(boundary);
      gap = random() % max_gap;
    }
  });
  std::ranges::sort(starts);
  starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
  starts.resize(std::min<std::size_t>(starts.size(), UINT16_MAX + 1));  // See locate_ranges().
  return starts;
}

// For each value, the last interval that starts at or below it. Unlike std::upper_bound it has no branch to
// mispredict, so the searches overlap.
template <std::size_t kCount>
std::array<std::uint32_t, kCount> find_intervals(const std::vector<std::uint32_t>& starts,
                                                 const std::array<std::uint32_t, kCount>& values) {
  std::array<std::uint32_t, kCount> indexes{};
  for (std::uint32_t count = starts.size(); count > 1; count -= count / 2) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kCount; ++lane) {
      const std::uint32_t middle = indexes[lane] + count / 2;
      indexes[lane] = starts[middle] <= values[lane] ? middle : indexes[lane];
    }
  }
  return indexes;
}

// The intervals of each range's first and last value, in the order of visit_ranges().
std::vector<std::uint16_t> locate_ranges(const Firewall& firewall, std::span<const FirewallRule* const> rules,
                                         std::size_t dimension_index, std::size_t range_count,
                                         const std::vector<std::uint32_t>& starts) {
  constexpr std::size_t kLaneCount = 8;
  std::vector<std::uint16_t> intervals(2 * range_count + kLaneCount);
  std::array<std::uint32_t, kLaneCount> values{};
  std::size_t count = 0;
  visit_ranges(firewall, rules, dimension_index, [&](std::uint32_t first, std::uint32_t last, std::size_t) {
    values[count++ % kLaneCount] = first;
    values[count++ % kLaneCount] = last;
    if (count % kLaneCount != 0 && count != 2 * range_count) return;
    std::ranges::copy(find_intervals(starts, values), &intervals[(count - 1) / kLaneCount * kLaneCount]);
  });
  return intervals;
}

// Rules with the same lists are adjacent, in the order of their first list's first element.
auto get_sort_key(const FirewallRule& rule) {
  const std::uint32_t first_value = !rule.destinations.empty()        ? rule.destinations[0].address.value
                                    : !rule.sources.empty()           ? rule.sources[0].address.value
                                    : !rule.destination_ports.empty() ? rule.destination_ports[0].first
                                    : !rule.source_ports.empty()      ? rule.source_ports[0].first
                                                                      : 0;
  return std::tuple(rule.destinations.empty(), rule.sources.empty(), rule.destination_ports.empty(),
                    rule.source_ports.empty(), first_value);
}

}  // namespace

bool matches_packet_kind(const FirewallRule& rule, Side side, packet::Protocol protocol) {
  const RuleDirection excluded = side == Side::kInside ? RuleDirection::kInbound : RuleDirection::kOutbound;
  const bool has_ports = !rule.source_ports.empty() || !rule.destination_ports.empty();
  return rule.direction != excluded &&
         (rule.protocol == packet::Protocol::kNone || rule.protocol == protocol) &&
         (!has_ports || protocol == packet::Protocol::kTcp || protocol == packet::Protocol::kUdp);
}

template <class Element>
void Firewall::IntervalLists<Element>::allocate() {
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  elements_.resize(offsets_.back());
}

Firewall::Firewall(std::span<const FirewallRule> rules)
    : chunk_count_((rules.size() + kChunkRuleCount - 1) / kChunkRuleCount) {
  FTNAT_ASSERT(rules.size() <= kMaxFirewallRuleCount);
  const std::size_t thread_count = count_rule_elements(rules) > kMaxExactRangeCount ? kDimensionCount : 1;
  std::set<std::string_view> class_names{""};
  for (const FirewallRule& rule : rules) class_names.insert(rule.class_name);
  class_names_.assign(class_names.begin(), class_names.end());
  assign_positions(rules);
  std::vector<const FirewallRule*> ordered_rules;
  for (const std::uint16_t rule_index : rule_indexes_) ordered_rules.push_back(&rules[rule_index]);
  run_on_threads(thread_count, [&](std::size_t thread_index) {
    for (std::size_t index = thread_index; index < kDimensionCount; index += thread_count)
      build_dimension(ordered_rules, index);
  });
  has_partial_ranges_ = std::ranges::any_of(
      dimensions_, [](const Dimension& dimension) { return !dimension.partial_ranges.is_empty(); });
}

std::uint16_t Firewall::find_class_id(std::string_view class_name) const {
  const auto name = std::ranges::lower_bound(class_names_, class_name);
  return name != class_names_.end() && *name == class_name ? name - class_names_.begin() : 0;
}

void Firewall::assign_positions(std::span<const FirewallRule> rules) {
  std::vector<std::pair<decltype(get_sort_key({})), std::uint16_t>> keys;
  for (const FirewallRule& rule : rules) keys.emplace_back(get_sort_key(rule), keys.size());
  std::ranges::sort(keys);
  for (const auto& key : keys) rule_indexes_.push_back(key.second);
  for (std::size_t first = 0; first < rules.size(); first += kChunkRuleCount) {
    const auto chunk =
        std::span(rule_indexes_).subspan(first, std::min(kChunkRuleCount, rules.size() - first));
    std::ranges::sort(chunk);
    first_rule_indexes_.push_back(chunk.front());
  }
}

void Firewall::build_dimension(std::span<const FirewallRule* const> rules, std::size_t dimension_index) {
  Dimension& dimension = dimensions_[dimension_index];
  std::size_t range_count = 0;
  visit_ranges(*this, rules, dimension_index,
               [&](std::uint32_t, std::uint32_t, std::size_t) { ++range_count; });
  dimension.interval_starts = choose_interval_starts(*this, rules, dimension_index, range_count);
  const std::vector<std::uint32_t>& starts = dimension.interval_starts;
  const std::vector<std::uint16_t> intervals =
      locate_ranges(*this, rules, dimension_index, range_count, starts);
  const auto get_last_value = [&](std::size_t interval) {
    return interval + 1 < starts.size() ? starts[interval + 1] - 1 : UINT32_MAX;
  };
  // Calls store(lists, interval, element) for each partial range and each boundary.
  IntervalLists<Boundary> boundaries(starts.size() + 1);
  dimension.partial_ranges = IntervalLists<Range>(starts.size());
  const auto divide_ranges = [&](auto store) {
    auto next_interval = intervals.begin();
    visit_ranges(*this, rules, dimension_index,
                 [&](std::uint32_t first, std::uint32_t last, std::uint16_t position) {
                   const std::size_t low = *next_interval++;
                   const std::size_t high = *next_interval++;
                   const std::size_t covered_begin = low + (first != starts[low] ? 1 : 0);
                   const std::size_t covered_end = high + (last == get_last_value(high) ? 1 : 0);
                   const Range range{first, last, position};
                   if (low < covered_begin || low >= covered_end) store(dimension.partial_ranges, low, range);
                   if (high != low && high >= covered_end) store(dimension.partial_ranges, high, range);
                   if (covered_begin >= covered_end) return;
                   store(boundaries, covered_begin, Boundary{position, 1});
                   store(boundaries, covered_end, Boundary{position, 0});
                 });
  };
  divide_ranges([](auto& lists, std::size_t interval, auto /*element*/) { lists.count(interval); });
  boundaries.allocate();
  dimension.partial_ranges.allocate();
  divide_ranges([](auto& lists, std::size_t interval, auto element) { lists.add(interval, element); });
  build_bit_vectors(dimension, boundaries);
}

void Firewall::build_bit_vectors(Dimension& dimension, const IntervalLists<Boundary>& boundaries) const {
  const std::size_t interval_count = dimension.interval_starts.size();
  std::size_t max_chunk_count = 1;
  for (std::size_t interval = 0; interval < interval_count; ++interval)
    max_chunk_count += std::min(chunk_count_, boundaries.get_list(interval).size());
  dimension.chunks.reserve(max_chunk_count);
  dimension.chunk_indexes.reserve(interval_count * chunk_count_);
  std::vector<int> open_range_counts(chunk_count_ * kChunkRuleCount);  // A rule's ranges may overlap.
  std::vector<Chunk> current_chunks(chunk_count_);
  std::vector<std::uint32_t> current_indexes(chunk_count_);
  std::uint64_t summary = 0;
  for (std::size_t interval = 0; interval < interval_count; ++interval) {
    std::uint64_t changed_chunks = 0;
    for (const Boundary boundary : boundaries.get_list(interval)) {
      const std::size_t position = boundary.position;
      std::uint64_t& word = current_chunks[position / kChunkRuleCount].words[position / 64 % kChunkWordCount];
      const bool is_covered = (open_range_counts[position] += 2 * boundary.is_start - 1) > 0;
      word = (word & ~(std::uint64_t{1} << position % 64)) | std::uint64_t{is_covered} << position % 64;
      changed_chunks |= std::uint64_t{1} << position / kChunkRuleCount;
    }
    summary &= ~changed_chunks;
    for (; changed_chunks != 0; changed_chunks &= changed_chunks - 1) {
      const int chunk = std::countr_zero(changed_chunks);
      current_indexes[chunk] = 0;
      if (current_chunks[chunk] == Chunk{}) continue;
      summary |= std::uint64_t{1} << chunk;
      current_indexes[chunk] = dimension.chunks.size();
      dimension.chunks.push_back(current_chunks[chunk]);
    }
    dimension.summaries.push_back(summary);
    dimension.chunk_indexes.insert(dimension.chunk_indexes.end(), current_indexes.begin(),
                                   current_indexes.end());
  }
}

template <class Predicate>
std::optional<std::uint32_t> Firewall::find_accepted_rule(Side side, packet::Protocol protocol,
                                                          Endpoint source, Endpoint destination,
                                                          RuleSubscriber subscriber,
                                                          Predicate is_accepted) const {
  const Values values = {source.address.value, destination.address.value, source.port, destination.port,
                         get_kind_value(side, protocol, subscriber)};
  return has_partial_ranges_ ? find_first_match<true>(values, is_accepted)
                             : find_first_match<false>(values, is_accepted);
}

std::optional<std::uint32_t> Firewall::find_rule(Side side, packet::Protocol protocol, Endpoint source,
                                                 Endpoint destination, RuleSubscriber subscriber) const {
  return find_accepted_rule(side, protocol, source, destination, subscriber,
                            [](std::uint32_t) { return true; });
}

std::optional<std::uint32_t> Firewall::find_inbound_rule(std::span<const FirewallRule> rules,
                                                         packet::Protocol protocol, Endpoint source,
                                                         Endpoint external, Endpoint inside,
                                                         RuleSubscriber subscriber) const {
  const std::uint32_t inside_rule =
      find_rule(Side::kOutside, protocol, source, inside, subscriber).value_or(UINT32_MAX);
  const auto ends_search = [&](std::uint32_t index) {
    const FirewallRule& rule = rules[index];
    const auto has_inside_address = [&](const Ipv4Prefix& prefix) {
      return subscriber.is_ipv6 ? prefix.length == 0 : prefix.contains(inside.address);
    };
    return index >= inside_rule || (rule.direction == RuleDirection::kInbound && !rule.destinations.empty() &&
                                    std::ranges::none_of(rule.destinations, has_inside_address));
  };
  const std::uint32_t rule = std::min(
      inside_rule,
      find_accepted_rule(Side::kOutside, protocol, source, external, {subscriber.class_id}, ends_search)
          .value_or(UINT32_MAX));
  return rule == UINT32_MAX ? std::nullopt : std::optional(rule);
}

std::uint64_t Firewall::set_matching_bits(std::span<const Range> ranges, std::uint32_t value,
                                          std::span<std::uint64_t> words) {
  constexpr std::size_t kRangesPerGroup = 16;
  std::uint64_t summary = 0;
  for (std::size_t first = 0; first < ranges.size(); first += kRangesPerGroup) {
    // One branch for a group: either almost no range has the value, or it is unpredictable which do.
    const auto group = ranges.subspan(first, std::min(kRangesPerGroup, ranges.size() - first));
    std::uint32_t matches = 0;
    for (const Range& range : group) matches = 2 * matches + (range.contains(value) ? 1 : 0);
    for (; matches != 0; matches &= matches - 1) {
      const std::size_t position = group[group.size() - 1 - std::countr_zero(matches)].position;
      words[position / 64] |= std::uint64_t{1} << position % 64;
      summary |= std::uint64_t{1} << position / kChunkRuleCount;
    }
  }
  return summary;
}

template <bool kHasPartialRanges, class Predicate>
std::optional<std::uint32_t> Firewall::find_first_match(const Values& values, Predicate is_accepted) const {
  // For each dimension, a bit for each rule with a partial range that has the value.
  std::array<std::array<std::uint64_t, kHasPartialRanges ? kMaxFirewallRuleCount / 64 : 0>, kDimensionCount>
      partial_words;
  std::array<const std::uint32_t*, kDimensionCount> rows;
  std::uint64_t candidate_chunks = ~std::uint64_t{0};
  for (std::size_t index = 0; index < kDimensionCount; ++index) {
    const Dimension& dimension = dimensions_[index];
    const std::size_t interval = find_intervals<1>(dimension.interval_starts, {values[index]})[0];
    std::uint64_t summary = dimension.summaries[interval];
    if constexpr (kHasPartialRanges) {
      std::fill_n(partial_words[index].begin(), chunk_count_ * kChunkWordCount, 0);
      summary |=
          set_matching_bits(dimension.partial_ranges.get_list(interval), values[index], partial_words[index]);
    }
    candidate_chunks &= summary;
    rows[index] = dimension.chunk_indexes.data() + interval * chunk_count_;
  }
  std::uint32_t first_match = kMaxFirewallRuleCount;
  for (; candidate_chunks != 0; candidate_chunks &= candidate_chunks - 1) {
    const int chunk = std::countr_zero(candidate_chunks);
    if (first_rule_indexes_[chunk] > first_match) continue;
    const auto get_word = [&](std::size_t index, std::size_t word) {
      std::uint64_t bits = dimensions_[index].chunks[rows[index][chunk]].words[word];
      if constexpr (kHasPartialRanges) bits |= partial_words[index][chunk * kChunkWordCount + word];
      return bits;
    };
    const auto find_chunk_match = [&]() -> std::uint32_t {
#pragma GCC unroll 8
      for (std::size_t word = 0; word < kChunkWordCount; ++word) {
        std::uint64_t matches =
            get_word(0, word) & get_word(1, word) & get_word(2, word) & get_word(3, word) & get_word(4, word);
        for (; matches != 0; matches &= matches - 1) {
          const std::uint32_t rule =
              rule_indexes_[chunk * kChunkRuleCount + word * 64 + std::countr_zero(matches)];
          if (is_accepted(rule)) return rule;
        }
      }
      return kMaxFirewallRuleCount;
    };
    first_match = std::min(first_match, find_chunk_match());
  }
  return first_match == kMaxFirewallRuleCount ? std::nullopt : std::optional(first_match);
}

}  // namespace ftnat::nat
