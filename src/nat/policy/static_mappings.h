// The static mappings of a policy, by inside and by external endpoint.
//
// A static mapping is a port range of one protocol, or a static address: every port and protocol. It comes
// from the configuration file, or is a port forward, which the operator adds to a running group.
#pragma once

#include <span>
#include <unordered_map>

#include "nat/policy/settings.h"

namespace ftnat::nat {

// Consecutive ports of one address.
struct EndpointRange {
  Endpoint first;
  std::uint16_t extra_port_count = 0;
};

// "192.0.2.1:80" or "192.0.2.1:8000-8009". Rejects port 0.
std::optional<EndpointRange> parse_endpoint_range(std::string_view text);
// The same form, of the mapping's ports on `side`. A static address has no ports.
std::string format_mapping_side(const StaticMapping& mapping, Side side);
// For messages, such as "tcp 203.0.113.1:80 -> 100.64.0.5:8080".
std::string describe_mapping(const StaticMapping& mapping);

// The elements of `mappings` that `other` lacks.
std::vector<StaticMapping> subtract_mappings(std::vector<StaticMapping> mappings,
                                             std::vector<StaticMapping> other);
// Those of the port ranges. A static address counts as none.
std::uint64_t count_mapped_ports(std::span<const StaticMapping> mappings);

class StaticMappingIndex {
 public:
  // Two mappings with a common endpoint on `side`.
  struct Overlap {
    Side side;
    std::size_t first_index;
    std::size_t second_index;  // The higher one.
  };

  StaticMappingIndex() = default;
  explicit StaticMappingIndex(std::vector<StaticMapping> mappings);

  [[nodiscard]] const std::vector<StaticMapping>& get_mappings() const { return mappings_; }
  [[nodiscard]] std::optional<Overlap> find_overlap() const;
  // The mapping that has `endpoint` on `side`, or null. It may miss one if there is an overlap.
  [[nodiscard]] const StaticMapping* find_mapping(Side side, packet::Protocol protocol,
                                                  Endpoint endpoint) const {
    return mappings_.empty() ? nullptr : search_mappings(side, protocol, endpoint);
  }

 private:
  struct SideIndex {
    std::vector<std::uint32_t> sorted_indexes;  // By address, protocol and port.
    // By address: the first and the end position in sorted_indexes.
    std::unordered_map<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> positions;
  };

  [[nodiscard]] const StaticMapping* search_mappings(Side side, packet::Protocol protocol,
                                                     Endpoint endpoint) const;

  std::vector<StaticMapping> mappings_;
  std::array<SideIndex, 2> sides_;
};

}  // namespace ftnat::nat
