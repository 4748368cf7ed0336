// ARP on one side: answers and announcements for the group's addresses, and next-hop resolution.
//
// An announcement is a gratuitous ARP request that gives the node's own MAC address for a group address. Like
// every packet that can steer traffic, it carries a fence token, so the switch filter drops a stale one.
#pragma once

#include <mutex>

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/neighbour_table.h"
#include "base/clock.h"
#include "base/poll_waker.h"
#include "base/task.h"
#include "port/xdp/source_mac.h"

namespace ftnat::attach {

// The addresses of `pool` in the subnet of `side`, sorted. Throws InputError if there are too many to
// announce, or if one is the gateway.
std::vector<Ipv4Address> list_on_link_addresses(const port::XdpSettings& settings, Side side,
                                                std::span<const Ipv4Prefix> pool);

// As a task it reads the control socket and runs the timers. Any thread may call the other methods. Only
// resolve() takes the lock, which the task holds while it announces up to 1,024 addresses.
class Segment final : public Task, public port::NextHopResolver {
 public:
  // Also answers for the addresses of `pool` that are on-link.
  Segment(const port::Interface& interface, const port::XdpSettings& settings, Side side,
          std::span<const Ipv4Prefix> pool, NodeIndex self, const Clock& clock);

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  std::optional<port::MacAddress> resolve(const port::NextHop& hop) override;
  [[nodiscard]] std::uint64_t get_neighbour_version() const override { return neighbours_.get_version(); }

  [[nodiscard]] port::SourceMac& get_source_mac() override { return source_mac_; }

  // The node answers ARP for the group's addresses until expiry_ns. A new claim announces them.
  void set_claim_expiry(MonotonicNs expiry_ns, MonotonicNs now_ns);
  // Restarts the announcements, if the node has a claim.
  void repeat_announcements();
  // Sends an ARP request to the gateway, or else to the neighbour that was heard last.
  void probe_neighbour();
  // Counts the ARP packets that this node has sent from a group address.
  [[nodiscard]] std::uint32_t get_steering_packet_count() const { return steering_packet_count_.get(); }
  [[nodiscard]] std::uint64_t get_arp_reply_count() const { return arp_reply_count_.get(); }

 private:
  // The caller of these holds mutex_.
  void handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now_ns);
  void run_timers(MonotonicNs now_ns);
  // Returns the time of the next announcement.
  MonotonicNs send_due_announcements(MonotonicNs now_ns);
  // Returns false, and sends nothing, if the node has no claim.
  bool send_steering_packet(const port::MacAddress& destination, const port::VlanTags& tags,
                            const ArpPacket& packet);
  void send_arp_request(const port::NextHop& hop);

  const Clock& clock_;
  const port::Interface interface_;
  const port::XdpSettings settings_;
  const port::SegmentSettings& link_;
  const std::vector<Ipv4Address> pool_addresses_;  // Sorted.
  ControlSocket socket_;
  PollWaker waker_;
  port::SourceMac source_mac_;
  // The link thread's requests. Sequentially consistent: the task sees the claim that it is asked to
  // announce.
  std::atomic<MonotonicNs> claim_expiry_ns_{MonotonicNs{0}};
  std::atomic<bool> should_announce_{false};
  std::atomic<bool> should_probe_{false};
  Relaxed<std::uint32_t> steering_packet_count_;
  Counter arp_reply_count_;

  std::mutex mutex_;
  NeighbourTable neighbours_ GUARDED_BY(mutex_);
  std::optional<port::NextHop> probed_neighbour_ GUARDED_BY(mutex_);
  MonotonicNs announcement_interval_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_announcement_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_learning_frame_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_timer_ns_ GUARDED_BY(mutex_) = 0;
};

}  // namespace ftnat::attach
