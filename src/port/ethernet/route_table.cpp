#include "port/ethernet/route_table.h"

namespace ftnat::port {

RouteTable::RouteTable(const Routes& routes) {
  std::map<std::uint64_t, std::vector<Ipv4Address>> ranges = {{0, {}}};
  // A prefix precedes those that it contains, so each one splits a single range.
  for (const auto& [prefix, gateways] : routes) {
    const std::uint64_t start = prefix.address.value;
    ranges.emplace(start + prefix.get_address_count(), std::prev(ranges.upper_bound(start))->second);
    ranges[start] = gateways;
  }
  ranges.erase(std::uint64_t{1} << 32);
  for (auto& [start, gateways] : ranges) {
    range_starts_.push_back({static_cast<std::uint32_t>(start)});
    gateways_.push_back(std::move(gateways));
  }
}

}  // namespace ftnat::port
