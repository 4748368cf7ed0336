// What the probes of the last second show about a traffic path. Nodes and gateways publish it in their
// heartbeats, and port/path_judge.h compares it.
#pragma once

#include <array>

#include "base/types.h"

namespace ftnat {

// What has answered the probes.
enum class PathReference : std::uint8_t {
  kFarEnd,       // A router, or the tunnel's gateway.
  kPeer,         // Another node or gateway on the segment.
  kOnlyPeer,     // The same, but nothing shows which of the two ends loses the probes.
  kFaultyPeers,  // Peers whose own links explain every loss, so this link counts as intact.
};

struct alignas(8) PathMeasurement {
  // These two count full-size probes. Both are 0 if the path is not measured.
  std::uint16_t answered_count = 0;
  std::uint16_t lost_count = 0;
  std::uint16_t delay_ms = 0;  // The round trip's excess over its minimum.
  std::uint8_t passes_only_small_probes = 0;
  PathReference reference = PathReference::kFarEnd;

  [[nodiscard]] constexpr std::uint32_t count_probes() const { return answered_count + lost_count; }
  [[nodiscard]] constexpr bool is_measured() const { return count_probes() != 0; }
  // No probe of either size returns.
  [[nodiscard]] constexpr bool is_silent() const {
    return answered_count == 0 && lost_count != 0 && passes_only_small_probes == 0;
  }
  bool operator==(const PathMeasurement&) const = default;
};
static_assert(sizeof(PathMeasurement) == 8 && std::has_unique_object_representations_v<PathMeasurement>);

// Indexed by Side. The tunnel carries both sides, so its two elements are equal.
using PathReport = std::array<PathMeasurement, 2>;
// By the index of a node or a gateway. One that could not take the traffic has an unmeasured report.
using PeerReports = std::array<PathReport, kGroupSize>;

}  // namespace ftnat
