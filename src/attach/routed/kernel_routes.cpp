#include "attach/routed/kernel_routes.h"

#include <fstream>
#include <utility>

#include "base/socket.h"

namespace ftnat::attach {

KernelRoutes::KernelRoutes(const port::Interface& interface, std::uint32_t table,
                           const AddressSet& destinations, bool reads_ipv6)
    : interface_index_(interface.index),
      ipv4_(interface, table),
      source_mac_(interface.mac, {.requires_switch_filter = false}, 0) {
  if (reads_ipv6) {
    ipv6_.emplace(interface, table);
    solicitor_.emplace(interface);
    read_own_ipv6_addresses(0);
  }
  set_destinations(destinations);
}

std::vector<Ipv6Address> KernelRoutes::read_own_ipv6_addresses(MonotonicNs now_ns) {
  constexpr MonotonicNs kSessionResetNs = 1500 * kMillisecondNs;  // Longer than BFD needs to expire.
  std::ifstream table("/proc/thread-self/net/if_inet6");
  OwnIpv6Addresses addresses = parse_own_ipv6_addresses(table, interface_index_);
  // BIRD keeps a session's next hop, but does not tell which address that is. A reset on all nodes stops all
  // traffic, so it happens only if each candidate has gone. New sessions need another address.
  if (!addresses.stable_global.empty()) {
    const bool has_candidate = std::ranges::find_first_of(next_hop_candidates_, addresses.stable_global) !=
                               next_hop_candidates_.end();
    if (!has_candidate && !next_hop_candidates_.empty()) session_reset_end_ns_ = now_ns + kSessionResetNs;
    // A new session adds next hops.
    const std::int64_t next_hop_count = get_next_hop_count();
    const bool may_have_new_session = std::exchange(last_next_hop_count_, next_hop_count) < next_hop_count;
    if (!has_candidate || may_have_new_session) next_hop_candidates_ = addresses.stable_global;
  }
  is_ipv6_address_pending_.set(addresses.is_global_address_pending || now_ns < session_reset_end_ns_);
  std::vector<Ipv6Address> global_addresses;
  std::ranges::copy_if(addresses.usable, std::back_inserter(global_addresses), is_routable_unicast);
  if (!global_addresses.empty()) global_ipv6_addresses_.set(std::move(global_addresses));
  return std::move(addresses.usable);
}

Nat64Paths KernelRoutes::get_nat64_paths(const Ipv6Prefix& prefix) const {
  if (!ipv6_) return {};
  return {prefix.address, global_ipv6_addresses_.get(), ipv6_->get_active_macs()};
}

void KernelRoutes::ignore_route_writer(std::uint32_t port_id) {
  ipv4_.ignore_route_writer(port_id);
  if (ipv6_) ipv6_->ignore_route_writer(port_id);
}

MonotonicNs KernelRoutes::step(MonotonicNs now_ns) {
  constexpr MonotonicNs kMaxWaitNs = 100 * kMillisecondNs;  // The delay of a stop.
  ipv4_.update_routes(now_ns);
  if (ipv6_) ipv6_->update_routes(now_ns);
  if (solicitor_)
    solicitor_->solicit_gateways(get_ipv6_routes()->gateway_macs, read_own_ipv6_addresses(now_ns), now_ns);
  progress_count_.add();
  return now_ns + kMaxWaitNs;
}

void KernelRoutes::wait_for_work(MonotonicNs timeout_ns) {
  std::vector<pollfd> descriptors;
  std::ranges::copy(ipv4_.get_event_descriptors(), std::back_inserter(descriptors));
  if (ipv6_) std::ranges::copy(ipv6_->get_event_descriptors(), std::back_inserter(descriptors));
  wait_for_events(descriptors, timeout_ns);
}

std::shared_ptr<const port::RouteTable> KernelRoutes::get_routes() const {
  const auto snapshot = ipv4_.get_snapshot();
  return {snapshot, &snapshot->routes};
}

std::optional<port::MacAddress> KernelRoutes::resolve_neighbour(const port::NextHop& hop) {
  const auto snapshot = ipv4_.get_snapshot();
  const auto entry = snapshot->gateway_macs.find(hop.address);
  return entry == snapshot->gateway_macs.end() ? std::nullopt : std::optional(entry->second);
}

Ipv4Neighbours KernelRoutes::get_gateway_macs() const {
  Ipv4Neighbours macs = ipv4_.get_snapshot()->gateway_macs;
  if (ipv6_) macs.merge(ipv6_->get_ipv4_aliases());
  return macs;
}

std::vector<Ipv4Address> KernelRoutes::list_gateways() const {
  std::vector<Ipv4Address> gateways;
  for (const auto& [gateway, mac] : get_gateway_macs()) gateways.push_back(gateway);
  return gateways;
}

}  // namespace ftnat::attach
