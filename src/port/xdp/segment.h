// Layer 2 of one side: ARP for the group's addresses, next-hop resolution and the fence probes.
//
// An announcement is a gratuitous ARP request that gives the node's own MAC address for a group address. Like
// every frame that can steer traffic, it is sent from the epoch MAC, so the switch filter drops a stale one.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "port/xdp/control_socket.h"
#include "port/xdp/neighbour_table.h"

namespace ftnat::port {

// The addresses of `pool` in the subnet of `side`, sorted. Throws InputError if there are too many to
// announce, or if one is the gateway.
std::vector<Ipv4Address> list_on_link_addresses(const XdpSettings& settings, Side side,
                                                std::span<const Ipv4Prefix> pool);

// Any thread may call any method. A thread of its own reads the control socket and runs the timers.
class Segment {
 public:
  // Also answers for the addresses of `pool` that are on-link.
  Segment(const Interface& interface, const XdpSettings& settings, Side side,
          std::span<const Ipv4Prefix> pool);

  // Empty if `destination` is not on-link and there is no gateway.
  [[nodiscard]] std::optional<Ipv4Address> find_next_hop(Ipv4Address destination) const {
    return link_.subnet.contains(destination) ? destination : link_.gateway;
  }
  // Empty until the neighbour has answered. The first call for a neighbour sends the ARP request.
  std::optional<MacAddress> resolve(const NextHop& hop);
  // See NeighbourTable::get_version.
  [[nodiscard]] std::uint64_t get_neighbour_version() const { return neighbours_.get_version(); }

  // Raises the fence to `epoch`, announces the group's addresses, and answers ARP for them from now on.
  void claim_addresses(Epoch epoch);
  // Returns whether the switch filter has replied with a fence at `epoch` or above, waiting up to `timeout`.
  bool wait_for_fence(Epoch epoch, std::chrono::milliseconds timeout);
  // See TrafficPort::attract_traffic.
  bool attract_traffic(Epoch epoch);
  // Stops answering ARP if the addresses were claimed in an epoch below `epoch`.
  void withdraw_below(Epoch epoch);
  // The highest epoch in a reply of the filter or in another node's announcement.
  [[nodiscard]] Epoch get_fence_epoch() const;
  // Logs each change.
  bool check_carrier();

 private:
  void serve(const std::stop_token& stop_token);

  // The caller of these holds mutex_.
  void handle_frame(const EthernetFrame& frame, MonotonicNs now);
  void handle_arp(const EthernetHeader& header, const ArpPacket& packet, MonotonicNs now);
  void handle_announcement(Epoch epoch, MonotonicNs now);
  void run_timers(MonotonicNs now);
  void send_announcements(Epoch epoch, MonotonicNs now);
  void send_arp_request(const NextHop& hop) const;
  void send_fence_probe(Epoch epoch) const;
  [[nodiscard]] std::vector<NextHop> list_gateways() const;

  const Interface interface_;
  const XdpSettings settings_;
  const SegmentSettings& link_;
  const std::vector<Ipv4Address> pool_addresses_;  // Sorted.
  ControlSocket socket_;

  mutable std::mutex mutex_;
  std::condition_variable fence_replied_;
  NeighbourTable neighbours_;
  bool has_carrier_ = true;
  Epoch claimed_epoch_ = 0;              // 0: this node does not answer for the group.
  Epoch announced_epoch_ = 0;            // The highest in another node's announcement.
  std::optional<Epoch> filter_epoch_;    // The highest in a reply of the filter.
  MonotonicNs steering_start_time_ = 0;  // When this node began to claim or to attract the traffic.
  MonotonicNs last_attract_time_ = 0;
  MonotonicNs next_announcement_time_ = 0;
  MonotonicNs next_pool_announcement_time_ = 0;
  MonotonicNs next_probe_time_ = 0;
  MonotonicNs next_warning_time_ = 0;
  std::jthread thread_;
};

}  // namespace ftnat::port
