#include "nat/firewall.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"

namespace ftnat {
namespace {

constexpr std::uint64_t kValueCount = std::uint64_t{1} << 32;

// Side and protocol share a dimension.
std::uint32_t get_class_value(Side side, Protocol protocol) {
  return static_cast<std::uint32_t>(side) << 8 | static_cast<std::uint32_t>(protocol);
}

bool matches_class(const FirewallRule& rule, Side side, Protocol protocol) {
  const RuleDirection excluded = side == Side::kInside ? RuleDirection::kInbound : RuleDirection::kOutbound;
  const bool has_ports = !rule.source_ports.empty() || !rule.destination_ports.empty();
  return rule.direction != excluded && (rule.protocol == Protocol::kNone || rule.protocol == protocol) &&
         !(has_ports && protocol == Protocol::kIcmp);
}

// Half-open.
std::pair<std::uint64_t, std::uint64_t> get_bounds(const Ipv4Prefix& prefix) {
  return {prefix.address.value, prefix.address.value + prefix.get_address_count()};
}
std::pair<std::uint64_t, std::uint64_t> get_bounds(const PortRange& range) {
  return {range.first, range.last + 1};
}

// The last interval that starts at or below `value`. Unlike std::upper_bound it has no branch to mispredict,
// so the searches of all dimensions overlap.
std::size_t find_interval(const std::vector<std::uint32_t>& starts, std::uint32_t value) {
  std::size_t index = 0;
  for (std::size_t count = starts.size(); count > 1; count -= count / 2) {
    const std::size_t middle = index + count / 2;
    index = starts[middle] <= value ? middle : index;
  }
  return index;
}

}  // namespace

Firewall::Firewall(std::span<const FirewallRule> rules)
    : chunk_count_((rules.size() + kChunkRuleCount - 1) / kChunkRuleCount) {
  FTNAT_ASSERT(rules.size() <= kMaxFirewallRuleCount);
  std::array<std::vector<Boundary>, kDimensionCount> boundaries;
  for (std::uint32_t rule_index = 0; rule_index < rules.size(); ++rule_index) {
    const auto add_range = [&](std::size_t dimension, std::pair<std::uint64_t, std::uint64_t> bounds) {
      boundaries[dimension].push_back({bounds.first, rule_index, 1});
      boundaries[dimension].push_back({bounds.second, rule_index, -1});
    };
    const auto add_list = [&](std::size_t dimension, const auto& list) {
      if (list.empty()) add_range(dimension, {0, kValueCount});
      for (const auto& element : list) add_range(dimension, get_bounds(element));
    };
    const FirewallRule& rule = rules[rule_index];
    add_list(0, rule.sources);
    add_list(1, rule.destinations);
    add_list(2, rule.source_ports);
    add_list(3, rule.destination_ports);
    for (const Side side : {Side::kInside, Side::kOutside}) {
      for (const Protocol protocol : {Protocol::kIcmp, Protocol::kTcp, Protocol::kUdp}) {
        const std::uint32_t value = get_class_value(side, protocol);
        if (matches_class(rule, side, protocol)) add_range(4, {value, value + 1});
      }
    }
  }
  for (std::size_t index = 0; index < kDimensionCount; ++index) {
    dimensions_[index] = build_dimension(std::move(boundaries[index]));
  }
  chunks_.shrink_to_fit();
}

Firewall::Dimension Firewall::build_dimension(std::vector<Boundary> boundaries) {
  std::ranges::sort(boundaries, {}, &Boundary::value);
  Dimension dimension;
  std::vector<int> open_range_counts(chunk_count_ * kChunkRuleCount);  // A rule's ranges may overlap.
  std::vector<Chunk> current_chunks(chunk_count_);
  std::vector<std::uint32_t> current_indexes(chunk_count_);
  std::uint64_t summary = 0;
  auto boundary = boundaries.begin();
  for (std::uint64_t start = 0; start < kValueCount;) {
    std::uint64_t changed_chunks = 0;
    for (; boundary != boundaries.end() && boundary->value == start; ++boundary) {
      const std::size_t rule_index = boundary->rule_index;
      std::uint64_t& word =
          current_chunks[rule_index / kChunkRuleCount].words[rule_index / 64 % kChunkWordCount];
      const std::uint64_t bit = std::uint64_t{1} << rule_index % 64;
      open_range_counts[rule_index] += boundary->step;
      word = open_range_counts[rule_index] > 0 ? word | bit : word & ~bit;
      changed_chunks |= std::uint64_t{1} << rule_index / kChunkRuleCount;
    }
    summary &= ~changed_chunks;
    for (; changed_chunks != 0; changed_chunks &= changed_chunks - 1) {
      const int chunk = std::countr_zero(changed_chunks);
      current_indexes[chunk] = 0;
      if (current_chunks[chunk] == Chunk{}) continue;
      summary |= std::uint64_t{1} << chunk;
      current_indexes[chunk] = chunks_.size();
      chunks_.push_back(current_chunks[chunk]);
    }
    dimension.interval_starts.push_back(start);
    dimension.summaries.push_back(summary);
    dimension.chunk_indexes.insert(dimension.chunk_indexes.end(), current_indexes.begin(),
                                   current_indexes.end());
    start = boundary == boundaries.end() ? kValueCount : boundary->value;
  }
  dimension.chunk_indexes.shrink_to_fit();
  return dimension;
}

std::optional<std::uint32_t> Firewall::find_rule(Side side, Protocol protocol, Endpoint source,
                                                 Endpoint destination) const {
  const std::array<std::uint32_t, kDimensionCount> values = {source.address.value, destination.address.value,
                                                             source.port, destination.port,
                                                             get_class_value(side, protocol)};
  std::array<const std::uint32_t*, kDimensionCount> rows;
  std::uint64_t candidate_chunks = ~std::uint64_t{0};
  for (std::size_t index = 0; index < kDimensionCount; ++index) {
    const Dimension& dimension = dimensions_[index];
    const std::size_t interval = find_interval(dimension.interval_starts, values[index]);
    candidate_chunks &= dimension.summaries[interval];
    rows[index] = dimension.chunk_indexes.data() + interval * chunk_count_;
  }
  for (; candidate_chunks != 0; candidate_chunks &= candidate_chunks - 1) {
    const int chunk = std::countr_zero(candidate_chunks);
    const auto get_word = [&](std::size_t index, std::size_t word) {
      return chunks_[rows[index][chunk]].words[word];
    };
#pragma GCC unroll 8
    for (std::size_t word = 0; word < kChunkWordCount; ++word) {
      const std::uint64_t matches =
          get_word(0, word) & get_word(1, word) & get_word(2, word) & get_word(3, word) & get_word(4, word);
      if (matches != 0) return chunk * kChunkRuleCount + word * 64 + std::countr_zero(matches);
    }
  }
  return std::nullopt;
}

}  // namespace ftnat
