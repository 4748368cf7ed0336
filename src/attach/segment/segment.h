// ARP on one side: answers and announcements for the group's addresses, and next-hop resolution.
//
// An announcement is a gratuitous ARP request that gives the node's own MAC address for a group address. Like
// every packet that can steer traffic, it carries a fence token, so the switch filter drops a stale one.
//
// The group has up to three addresses, each with its own claim. The on-link pool is divided among the claims.
// Its addresses resolve to the claim's virtual MAC (wire_format.h), so one frame to the switch moves them
// all.
#pragma once

#include <mutex>
#include <set>

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/neighbour_sharer.h"
#include "attach/segment/router_path.h"
#include "base/address_set.h"
#include "base/clock.h"
#include "base/poll_waker.h"
#include "base/task.h"
#include "port/ethernet/source_mac.h"

namespace ftnat::attach {

// Throws InputError if too many addresses of `pool` are in the outside subnet to announce, or if one is the
// gateway, a probe address or the broadcast address.
void check_on_link_pool(const port::XdpSettings& settings, const AddressSet& pool);

// How a segment's classes reach the machine.
struct SegmentEnvironment {
  const Clock& clock;
  ControlLinkOpener open_link = open_control_socket;
  RandomSource random = generate_random_word;
};

// As a task it reads the control socket and runs the timers. Any thread may call the other methods. Only
// the two lookups of a neighbour and set_pool() take the lock, which the task holds while it announces up to
// 1,024 addresses.
class Segment final : public Task, public port::NextHopResolver {
 public:
  Segment(const port::Interface& interface, const port::XdpSettings& settings, Side side, NodeIndex self,
          const peer::KeyRing& key, const SegmentEnvironment& environment);

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  [[nodiscard]] std::shared_ptr<const port::RouteTable> get_routes() const override { return routes_; }
  std::optional<port::MacAddress> resolve_neighbour(const port::NextHop& hop) override;
  std::optional<port::VlanTags> find_other_vlan(const port::NextHop& hop) override;
  [[nodiscard]] std::uint64_t get_version() const override { return neighbours_.get_version(); }

  [[nodiscard]] port::SourceMac& get_source_mac() override { return source_mac_; }

  // Also answers for the addresses of `pool` that are on-link.
  void set_pool(const AddressSet& pool);
  // The node answers ARP for the addresses in claim_mask until expiry_ns. A new claim announces them.
  void set_claims(std::uint8_t claim_mask, MonotonicNs expiry_ns, MonotonicNs now_ns);
  // The node uses its probe address until expiry_ns.
  void renew_probe_address(MonotonicNs expiry_ns, MonotonicNs now_ns);
  // The caller of set_claims() passes the source address of each received probe frame. A virtual MAC there
  // shows that the switch has learned it on another node's port.
  void record_probe_source(const port::MacAddress& source);
  // For each heartbeat of another node.
  void record_peer_state(Health health, std::uint8_t claim_mask);
  void set_virtual_macs_fenced(bool are_fenced) { are_virtual_macs_fenced_.set(are_fenced); }
  // While the port may be receiving nothing, it only answers for its claims, since another node may have
  // taken them.
  void set_port_silent(bool is_silent);
  // Restarts the announcements of those addresses in `mask` that the node claims.
  void repeat_announcements(std::uint8_t mask);
  // Sends an ARP request to the gateway, or else to the RecentNeighbours.
  void probe_neighbour();
  [[nodiscard]] RecentNeighbours& get_recent_neighbours() { return recent_neighbours_; }
  [[nodiscard]] NeighbourSharer& get_neighbour_sharer() { return sharer_; }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }
  // Counts the ARP packets that this node has sent under one claim.
  [[nodiscard]] std::uint32_t get_steering_packet_count(std::size_t claim_index) const {
    return steering_packet_counts_[claim_index].get();
  }
  // Empty until the gateway has answered in the first VLAN.
  [[nodiscard]] std::optional<RouterAddresses> get_gateway() const;
  // The sender address of an ARP request to the gateway that steers no traffic.
  [[nodiscard]] Ipv4Address get_neutral_address() const;
  [[nodiscard]] bool is_gateway_silent() const;
  // Whether a neighbour has ever answered, and there is a gateway that is not silent.
  [[nodiscard]] bool has_answering_gateway() const {
    return link_.gateway && get_arp_reply_count() != 0 && !is_gateway_silent();
  }
  // By index in XdpSettings::vlans.
  [[nodiscard]] std::span<const Counter> get_gateway_reply_counts() const { return gateway_reply_counts_; }
  [[nodiscard]] std::uint64_t get_arp_reply_count() const { return arp_reply_count_.get(); }

 private:
  struct AnnouncementTimer {
    MonotonicNs interval_ns = 0;
    MonotonicNs deadline_ns = 0;
  };

  // One claim's virtual MAC. The counts are values of get_steering_packet_count().
  struct VirtualMacState {
    MonotonicNs grace_end_ns = 0;
    std::uint32_t last_count = 0;  // At the last set_claims(), so before the probe frames that follow it.
    // last_count when another node last announced the address. It has it while this node's count stays so.
    std::optional<std::uint32_t> displaced_count;
  };

  // The caller of these holds mutex_.
  void handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now_ns);
  void send_neighbour_probes();
  void run_timers(MonotonicNs now_ns);
  // Returns the time of the next call.
  MonotonicNs send_queued_requests(MonotonicNs now_ns);
  // Returns the time of the next announcement.
  MonotonicNs send_due_announcements(MonotonicNs now_ns);
  void announce_claim(std::size_t claim_index);
  void announce_new_pool_addresses(MonotonicNs now_ns);
  bool announce_address(Ipv4Address address);
  // Both return false, and send nothing, unless the node has the claim. The second sets the sender's MAC
  // address.
  bool send_steering_frame(std::size_t claim_index, bool is_virtual,
                           const std::function<ControlFrame(const port::MacAddress& source)>& build_frame);
  bool send_steering_packet(const port::MacAddress& destination, const port::VlanTags& tags,
                            ArpPacket packet);
  void send_arp_request(const port::NextHop& hop);
  [[nodiscard]] std::optional<Ipv4Address> get_probe_address() const;

  const Clock& clock_;
  const port::Interface interface_;
  const port::XdpSettings settings_;
  const port::SegmentSettings& link_;
  const Side side_;
  const std::shared_ptr<const port::RouteTable> routes_;
  const std::optional<Ipv4Address> probe_address_;
  const Ipv4Address link_local_address_;
  const std::unique_ptr<ControlLink> socket_;
  NeighbourSharer sharer_;
  PollWaker waker_;
  port::SourceMac source_mac_;
  std::array<VirtualMacState, kGroupSize> virtual_macs_;  // By claim. Only the link thread uses it.
  // The link thread's requests. Sequentially consistent: the task sees the claim that it is asked to
  // announce.
  std::atomic<MonotonicNs> claim_expiry_ns_{MonotonicNs{0}};
  std::atomic<std::uint8_t> claim_mask_{0};
  std::atomic<std::uint8_t> announcement_mask_{0};
  std::atomic<std::uint8_t> peer_claim_mask_{0};
  Relaxed<MonotonicNs> probe_address_expiry_ns_;
  Relaxed<bool> are_virtual_macs_fenced_;
  std::atomic<bool> should_probe_{false};
  std::atomic<bool> is_port_silent_{false};
  std::array<Relaxed<std::uint32_t>, kGroupSize> steering_packet_counts_;
  Counter unanswered_gateway_probe_count_;
  Counter arp_reply_count_;
  Relaxed<bool> is_link_local_address_answered_;
  std::array<Counter, port::kMaxVlanCount> gateway_reply_counts_;
  Counter gateway_mac_;  // Its first six bytes, or 0.
  Counter progress_count_;
  RecentNeighbours recent_neighbours_;

  std::mutex mutex_;
  NeighbourTable neighbours_ GUARDED_BY(mutex_);
  port::VlanTags gateway_tags_ GUARDED_BY(mutex_);  // Where the gateway last answered.
  std::map<Ipv4Address, std::size_t> claim_indexes_
      GUARDED_BY(mutex_);  // Of the group's and the on-link addresses.
  bool has_on_link_pool_ GUARDED_BY(mutex_) = false;
  // A neighbour may have another MAC address for a new pool address. So it is announced once at once, and
  // once more at a rate that a router's limit on ARP passes.
  std::set<Ipv4Address> new_pool_addresses_ GUARDED_BY(mutex_);
  std::set<Ipv4Address> pool_addresses_to_repeat_ GUARDED_BY(mutex_);
  MonotonicNs next_repetition_ns_ GUARDED_BY(mutex_) = 0;
  std::array<AnnouncementTimer, kGroupSize> announcement_timers_ GUARDED_BY(mutex_);
  MonotonicNs next_gateway_probe_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_learning_frame_ns_ GUARDED_BY(mutex_) = 0;
  std::vector<port::NextHop> queued_requests_ GUARDED_BY(mutex_);
  MonotonicNs next_request_ns_ GUARDED_BY(mutex_) = 0;
  MonotonicNs next_timer_ns_ GUARDED_BY(mutex_) = 0;
};

}  // namespace ftnat::attach
