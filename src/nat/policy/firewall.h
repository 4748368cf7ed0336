// First-match packet classification by bit vectors.
//
// Each header field is a dimension, cut into intervals. An interval has one bit for each rule that covers it,
// and the first rule set in all dimensions wins. A bit vector is stored as 512-rule chunks that neighboring
// intervals share, with a summary word of its non-empty chunks. Similar rules share a chunk, so that the
// summaries exclude most chunks (journal/large-policy-cost.md). A rule's *position* is that of its bit.
//
// A dimension with few ranges is cut at every boundary. One with millions is cut at a sample of them, and
// each interval lists the ranges that cover only part of it. So the build sorts no more than the sample, and
// takes linear time and at most 28 bytes for each range, plus 35 MiB for each dimension.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "nat/policy/settings.h"

namespace ftnat::nat {

// Whether the direction and the protocol of `rule` match a packet that arrived on `side`.
bool matches_packet_kind(const FirewallRule& rule, Side side, packet::Protocol protocol);

// What a rule can ask of the subscriber, apart from its endpoint.
struct RuleSubscriber {
  std::uint16_t class_id = 0;  // See Firewall::find_class_id().
  bool is_ipv6 = false;
};

// Immutable, so any number of threads may call find_rule().
class Firewall {
 public:
  // At most kMaxFirewallRuleCount rules.
  explicit Firewall(std::span<const FirewallRule> rules);

  // 0 for a subscriber class that no rule names.
  [[nodiscard]] std::uint16_t find_class_id(std::string_view class_name) const;
  // The index of the first rule that matches a packet that arrived on `side`. A rule with a port range
  // matches only TCP and UDP.
  [[nodiscard]] std::optional<std::uint32_t> find_rule(Side side, packet::Protocol protocol, Endpoint source,
                                                       Endpoint destination,
                                                       RuleSubscriber subscriber = {}) const;
  // The same for an inbound packet to `external`, which is translated to `inside`. `rules` are the
  // constructor's. A rule also matches by `external` if it is for inbound packets only, and its destinations
  // have that address but not the inside one.
  [[nodiscard]] std::optional<std::uint32_t> find_inbound_rule(std::span<const FirewallRule> rules,
                                                               packet::Protocol protocol, Endpoint source,
                                                               Endpoint external, Endpoint inside,
                                                               RuleSubscriber subscriber) const;

 private:
  static constexpr std::size_t kChunkWordCount = 8;
  static constexpr std::size_t kChunkRuleCount = kChunkWordCount * 64;
  static_assert(kMaxFirewallRuleCount <= 64 * kChunkRuleCount, "The summary has one bit for each chunk");

  struct alignas(kCacheLineBytes) Chunk {
    std::array<std::uint64_t, kChunkWordCount> words{};
    bool operator==(const Chunk&) const = default;
  };

  struct [[gnu::packed]] Range {
    std::uint32_t first;
    std::uint32_t last;
    std::uint16_t position;

    [[nodiscard]] bool contains(std::uint32_t value) const { return value - first <= last - first; }
  };

  // One rule starts or ceases to cover the intervals.
  struct Boundary {
    std::uint16_t position : 15;
    std::uint16_t is_start : 1;
  };

  // A list for each interval, filled in two passes: count() for each element, allocate(), then add() for
  // each.
  template <class Element>
  class IntervalLists {
   public:
    explicit IntervalLists(std::size_t interval_count = 0) : offsets_(interval_count + 2) {}
    void count(std::size_t interval) { ++offsets_[interval + 2]; }
    void allocate();
    void add(std::size_t interval, Element element) { elements_[offsets_[interval + 1]++] = element; }
    [[nodiscard]] std::span<const Element> get_list(std::size_t interval) const {
      return {elements_.data() + offsets_[interval], elements_.data() + offsets_[interval + 1]};
    }
    [[nodiscard]] bool is_empty() const { return elements_.empty(); }

   private:
    std::vector<std::uint32_t> offsets_;
    std::vector<Element> elements_;
  };

  struct Dimension {
    std::vector<std::uint32_t> interval_starts;  // Sorted; the first is 0.
    std::vector<std::uint64_t> summaries;        // For each interval.
    std::vector<std::uint32_t> chunk_indexes;    // chunk_count_ for each interval; they index `chunks`.
    std::vector<Chunk> chunks{1};                // Chunk 0 is empty.
    IntervalLists<Range> partial_ranges;
  };

  static constexpr std::size_t kDimensionCount = 5;
  using Values = std::array<std::uint32_t, kDimensionCount>;

  void assign_positions(std::span<const FirewallRule> rules);
  void build_dimension(std::span<const FirewallRule* const> rules, std::size_t dimension_index);
  void build_bit_vectors(Dimension& dimension, const IntervalLists<Boundary>& boundaries) const;
  // Sets the bit of each rule with a range that has `value`, and returns the summary of those bits.
  static std::uint64_t set_matching_bits(std::span<const Range> ranges, std::uint32_t value,
                                         std::span<std::uint64_t> words);
  // The first rule that matches, and for which is_accepted(rule) is true.
  template <class Predicate>
  [[nodiscard]] std::optional<std::uint32_t> find_accepted_rule(Side side, packet::Protocol protocol,
                                                                Endpoint source, Endpoint destination,
                                                                RuleSubscriber subscriber,
                                                                Predicate is_accepted) const;
  template <bool kHasPartialRanges, class Predicate>
  [[nodiscard]] std::optional<std::uint32_t> find_first_match(const Values& values,
                                                              Predicate is_accepted) const;

  std::vector<std::string> class_names_;  // Sorted. The index is the ID, so the first is empty.
  bool has_partial_ranges_ = false;
  std::size_t chunk_count_;
  std::vector<std::uint16_t> rule_indexes_;        // By position. They ascend within each chunk.
  std::vector<std::uint16_t> first_rule_indexes_;  // Of each chunk.
  std::array<Dimension, kDimensionCount> dimensions_;
};

}  // namespace ftnat::nat
