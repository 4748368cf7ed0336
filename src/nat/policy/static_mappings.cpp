#include "nat/policy/static_mappings.h"

#include <fmt/format.h>

#include <numeric>

namespace ftnat::nat {
namespace {

// A static address precedes the port ranges of its address.
std::uint64_t pack_sort_key(packet::Protocol protocol, Endpoint endpoint) {
  return std::uint64_t{endpoint.address.value} << 24 | static_cast<std::uint64_t>(protocol) << 16 |
         endpoint.port;
}

std::uint64_t pack_sort_key(const StaticMapping& mapping, Side side) {
  return pack_sort_key(mapping.protocol, mapping.get_endpoint(side));
}

}  // namespace

std::optional<EndpointRange> parse_endpoint_range(std::string_view text) {
  const std::size_t dash = text.find('-');
  const std::optional<Endpoint> first = parse_endpoint(text.substr(0, dash));
  if (!first || first->port == 0) return std::nullopt;
  const auto last_port =
      dash == std::string_view::npos ? first->port : parse_decimal(text.substr(dash + 1), UINT16_MAX);
  if (!last_port || *last_port < first->port) return std::nullopt;
  return EndpointRange{*first, static_cast<std::uint16_t>(*last_port - first->port)};
}

std::string format_mapping_side(const StaticMapping& mapping, Side side) {
  const Endpoint first = mapping.get_endpoint(side);
  if (mapping.is_static_address()) return to_string(first.address);
  return mapping.extra_port_count == 0 ? to_string(first)
                                       : fmt::format("{}-{}", to_string(first), mapping.get_last_port(side));
}

std::string describe_mapping(const StaticMapping& mapping) {
  return fmt::format("{} {} -> {}", packet::get_name(mapping.protocol),
                     format_mapping_side(mapping, Side::kOutside),
                     format_mapping_side(mapping, Side::kInside));
}

std::vector<StaticMapping> subtract_mappings(std::vector<StaticMapping> mappings,
                                             std::vector<StaticMapping> other) {
  if (mappings == other) return {};
  std::ranges::sort(other);
  std::erase_if(mappings,
                [&](const StaticMapping& mapping) { return std::ranges::binary_search(other, mapping); });
  return mappings;
}

std::uint64_t count_mapped_ports(std::span<const StaticMapping> mappings) {
  std::uint64_t port_count = 0;
  for (const StaticMapping& mapping : mappings)
    port_count += mapping.is_static_address() ? 0 : mapping.extra_port_count + 1;
  return port_count;
}

StaticMappingIndex::StaticMappingIndex(std::vector<StaticMapping> mappings) : mappings_(std::move(mappings)) {
  for (const Side side : {Side::kInside, Side::kOutside}) {
    auto& [sorted_indexes, positions] = sides_[to_index(side)];
    sorted_indexes.resize(mappings_.size());
    std::iota(sorted_indexes.begin(), sorted_indexes.end(), 0);
    std::ranges::stable_sort(sorted_indexes, {},
                             [&](std::uint32_t index) { return pack_sort_key(mappings_[index], side); });
    for (std::uint32_t position = 0; position < sorted_indexes.size(); ++position) {
      const Ipv4Address address = mappings_[sorted_indexes[position]].get_endpoint(side).address;
      positions.try_emplace(address.value, position, position).first->second.second = position + 1;
    }
  }
}

std::optional<StaticMappingIndex::Overlap> StaticMappingIndex::find_overlap() const {
  for (const Side side : {Side::kInside, Side::kOutside}) {
    const std::vector<std::uint32_t>& indexes = sides_[to_index(side)].sorted_indexes;
    const auto first = std::ranges::adjacent_find(indexes, [&](std::uint32_t lower, std::uint32_t upper) {
      return mappings_[lower].contains(side, mappings_[upper].protocol, mappings_[upper].get_endpoint(side));
    });
    if (first != indexes.end())
      return Overlap{side, std::min(first[0], first[1]), std::max(first[0], first[1])};
  }
  return std::nullopt;
}

const StaticMapping* StaticMappingIndex::search_mappings(Side side, packet::Protocol protocol,
                                                         Endpoint endpoint) const {
  const auto& [sorted_indexes, positions] = sides_[to_index(side)];
  const auto entry = positions.find(endpoint.address.value);
  if (entry == positions.end()) return nullptr;
  const auto begin = sorted_indexes.begin() + entry->second.first;
  const auto next = std::ranges::upper_bound(
      begin, sorted_indexes.begin() + entry->second.second, pack_sort_key(protocol, endpoint), {},
      [&](std::uint32_t index) { return pack_sort_key(mappings_[index], side); });
  if (next == begin) return nullptr;
  const StaticMapping& mapping = mappings_[next[-1]];
  return mapping.contains(side, protocol, endpoint) ? &mapping : nullptr;
}

}  // namespace ftnat::nat
