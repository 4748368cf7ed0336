// First-match packet classification by bit vectors.
//
// Each header field is a dimension, cut into intervals at the boundaries of the rules' ranges. An interval
// has one bit for each rule that matches it, and the first rule set in all dimensions wins. A bit vector is
// stored as 512-rule chunks that neighboring intervals share, with a summary word of its non-empty chunks.
// So memory is linear: at most 700 bytes for each prefix or port range in the rules.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "nat/settings.h"

namespace ftnat {

// Immutable, so any number of threads may call find_rule().
class Firewall {
 public:
  // At most kMaxFirewallRuleCount rules.
  explicit Firewall(std::span<const FirewallRule> rules);

  // The index of the first rule that matches a packet that arrived on `side`. A rule with a port range
  // never matches ICMP.
  [[nodiscard]] std::optional<std::uint32_t> find_rule(Side side, Protocol protocol, Endpoint source,
                                                       Endpoint destination) const;

 private:
  static constexpr std::size_t kChunkWordCount = 8;
  static constexpr std::size_t kChunkRuleCount = kChunkWordCount * 64;
  static_assert(kMaxFirewallRuleCount <= 64 * kChunkRuleCount, "The summary has one bit for each chunk");

  struct alignas(kCacheLineBytes) Chunk {
    std::array<std::uint64_t, kChunkWordCount> words{};
    bool operator==(const Chunk&) const = default;
  };

  // One rule's range starts (+1) or has ended (-1) at `value`.
  struct Boundary {
    std::uint64_t value;
    std::uint32_t rule_index;
    int step;
  };

  struct Dimension {
    std::vector<std::uint32_t> interval_starts;  // Sorted; the first is 0.
    std::vector<std::uint64_t> summaries;        // For each interval.
    std::vector<std::uint32_t> chunk_indexes;    // chunk_count_ for each interval; they index chunks_.
  };

  Dimension build_dimension(std::vector<Boundary> boundaries);

  static constexpr std::size_t kDimensionCount = 5;
  std::size_t chunk_count_;
  std::vector<Chunk> chunks_{1};  // Chunk 0 is empty.
  std::array<Dimension, kDimensionCount> dimensions_;
};

}  // namespace ftnat
