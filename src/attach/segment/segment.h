// Layer 2 of one side: ARP for the group's addresses, next-hop resolution and the fence probes.
//
// An announcement is a gratuitous ARP request that gives the node's own MAC address for a group address. Like
// every frame that can steer traffic, it is sent from the epoch MAC, so the switch filter drops a stale one.
#pragma once

#include <condition_variable>
#include <mutex>

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/neighbour_table.h"
#include "base/clock.h"
#include "base/task.h"
#include "base/threads.h"

namespace ftnat::attach {

// The addresses of `pool` in the subnet of `side`, sorted. Throws InputError if there are too many to
// announce, or if one is the gateway.
std::vector<Ipv4Address> list_on_link_addresses(const port::XdpSettings& settings, Side side,
                                                std::span<const Ipv4Prefix> pool);

// As a task it reads the control socket and runs the timers. Any thread may call the other methods.
class Segment final : public Task, public port::NextHopResolver {
 public:
  // Also answers for the addresses of `pool` that are on-link.
  Segment(const port::Interface& interface, const port::XdpSettings& settings, Side side,
          std::span<const Ipv4Prefix> pool, const Clock& clock);

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override { socket_.wait_for_frame(timeout_ns); }

  std::optional<port::MacAddress> resolve(const port::NextHop& hop) override;
  [[nodiscard]] std::uint64_t get_neighbour_version() const override { return neighbours_.get_version(); }

  // Raises the fence to `epoch`, announces the group's addresses, and answers ARP for them from now on.
  void claim_addresses(Epoch epoch);
  // Returns whether the switch filter has replied with a fence at `epoch` or above, waiting up to `timeout`.
  bool wait_for_fence(Epoch epoch, std::chrono::milliseconds timeout);
  // See port::Steering::advertise_next_hop.
  bool advertise_next_hop(Epoch epoch);
  // Stops answering ARP if the addresses were claimed in an epoch below `epoch`.
  void withdraw_below(Epoch epoch);
  // The highest epoch in a reply of the filter or in another node's announcement.
  [[nodiscard]] Epoch get_fence_epoch() const;
  // Logs each change.
  bool check_carrier();

 private:
  // The caller of these holds mutex_.
  void handle_frame(const port::EthernetFrame& frame, MonotonicNs now);
  void handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now);
  void handle_announcement(Epoch epoch, MonotonicNs now);
  void run_timers(MonotonicNs now);
  void send_announcements(Epoch epoch, MonotonicNs now);
  void send_arp_request(const port::NextHop& hop) const;
  void send_fence_probe(Epoch epoch) const;
  [[nodiscard]] std::vector<port::NextHop> list_gateways() const;

  const Clock& clock_;
  const port::Interface interface_;
  const port::XdpSettings settings_;
  const port::SegmentSettings& link_;
  const std::vector<Ipv4Address> pool_addresses_;  // Sorted.
  ControlSocket socket_;

  mutable std::mutex mutex_;
  std::condition_variable fence_replied_;
  NeighbourTable neighbours_ GUARDED_BY(mutex_);
  bool has_carrier_ GUARDED_BY(mutex_) = true;
  Epoch claimed_epoch_ GUARDED_BY(mutex_) = 0;            // 0: this node does not answer for the group.
  Epoch announced_epoch_ GUARDED_BY(mutex_) = 0;          // The highest in another node's announcement.
  std::optional<Epoch> filter_epoch_ GUARDED_BY(mutex_);  // The highest in a reply of the filter.
  MonotonicNs steering_start_time_ GUARDED_BY(mutex_) =
      0;  // When this node began to claim or to advertise the addresses.
  MonotonicNs last_advertisement_time_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_announcement_time_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_pool_announcement_time_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_probe_time_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_warning_time_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_timer_time_ GUARDED_BY(mutex_) = 0;
};

}  // namespace ftnat::attach
