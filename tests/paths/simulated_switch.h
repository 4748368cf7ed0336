// An Ethernet segment in simulated time: a learning switch, its links with their faults, and a router.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "attach/segment/control_frame.h"
#include "attach/segment/control_link.h"
#include "tests/base/manual_clock.h"

namespace ftnat::attach {

using FrameBytes = std::vector<std::uint8_t>;
// Returns whether to drop the frame.
using FrameFilter = std::function<bool(const port::EthernetFrame& frame)>;

bool is_any_frame(const port::EthernetFrame& frame);
bool is_ip_frame(const port::EthernetFrame& frame);
bool is_arp_frame(const port::EthernetFrame& frame);
bool is_large_frame(const port::EthernetFrame& frame);
// Whether it is an IPv4 packet with kIpProtocolProbe, or with ICMP.
bool is_forwarded_probe(const port::EthernetFrame& frame);
bool is_echo_probe(const port::EthernetFrame& frame);

// One direction of a link.
struct LinkDirection {
  std::vector<FrameFilter> filters;
  std::int64_t bits_per_second = 0;  // 0: unlimited.
  MonotonicNs max_queue_ns = kSecondNs;
  FrameFilter is_throttled = is_any_frame;
  MonotonicNs queue_end_ns = 0;
  std::uint64_t ip_byte_count = 0;  // Of the offered frames with IPv4.
};

struct SwitchPort {
  LinkDirection rx;  // Toward the host.
  LinkDirection tx;
  std::function<void(const FrameBytes& frame)> receive_frame;  // Empty while the host is down.
};

class SimulatedSwitch {
 public:
  SimulatedSwitch(const ManualClock& clock, std::uint64_t seed) : clock_(clock), random_(seed) {}

  SwitchPort& add_port() { return ports_.emplace_back(); }
  void send_frame(SwitchPort& source, Bytes frame);
  void deliver_due_frames();
  void forget_addresses() { learned_ports_.clear(); }

  // These two make filters for the frames that `matches` selects.
  FrameFilter create_random_loss(double loss_ratio, FrameFilter matches = is_any_frame);
  FrameFilter create_rate_limit(double frames_per_second, double burst_size, FrameFilter matches);

  // Returns whether to drop a frame between two ports.
  std::function<bool(const SwitchPort& source, const SwitchPort& destination,
                     const port::EthernetFrame& frame)>
      filter_between_ports;

 private:
  void pass_link(LinkDirection& direction, FrameBytes frame,
                 std::function<void(const FrameBytes&)> deliver_frame);
  void forward_frame(const SwitchPort& source, const FrameBytes& frame);

  const ManualClock& clock_;
  std::mt19937_64 random_;
  std::deque<SwitchPort> ports_;
  std::map<port::MacAddress, const SwitchPort*> learned_ports_;
  std::multimap<MonotonicNs, std::function<void()>> deliveries_;
};

// A machine's interface. It classifies frames as the steering program does.
class SimulatedInterface {
 public:
  // `port` outlives the interface. group_id is 0 unless it is the outside of a segment.
  SimulatedInterface(SimulatedSwitch& ethernet, SwitchPort& port, const port::Interface& interface,
                     std::uint8_t group_id);
  ~SimulatedInterface() { port_.receive_frame = {}; }

  // The result must not outlive the interface.
  std::unique_ptr<ControlLink> open_link(FrameClass frame_class);
  void send_frame(Bytes frame) { ethernet_.send_frame(port_, frame); }

  std::function<void(const FrameBytes& frame)> handle_nat_frame = [](const FrameBytes&) {};

 private:
  class Link;

  void receive_frame(const FrameBytes& frame);

  SimulatedSwitch& ethernet_;
  SwitchPort& port_;
  SteeringConstants constants_{};
  std::vector<port::MacAddress> accepted_macs_;
  std::array<std::deque<FrameBytes>, 2> queues_;  // By FrameClass.
};

// Answers ARP and echo requests, and forwards packets to on-link addresses, as Linux does.
class SimulatedRouter {
 public:
  SimulatedRouter(SimulatedSwitch& ethernet, const ManualClock& clock, Ipv4Address address,
                  port::MacAddress mac);

  // Sends a full-size packet of the traffic through next_hop, after an ARP request if that is unknown.
  void send_traffic(Ipv4Address next_hop, std::uint32_t packet_index);
  [[nodiscard]] const port::MacAddress& get_mac() const { return mac_; }
  // A restart with address conflict detection (RFC 5227). After a conflict, the address stays unconfigured.
  void restart_with_conflict_detection(MonotonicNs duration_ns);
  [[nodiscard]] bool has_address() const { return clock_.now_ns >= address_start_ns_; }

  SwitchPort& port;
  std::map<Ipv4Address, port::MacAddress> neighbours;
  std::function<void(std::uint32_t packet_index)> handle_traffic = [](std::uint32_t) {};

 private:
  void receive_frame(const FrameBytes& bytes);
  void handle_arp(const ArpPacket& packet);
  void send_packet(Ipv4Address next_hop, Bytes packet);

  SimulatedSwitch& ethernet_;
  const ManualClock& clock_;
  const Ipv4Address address_;
  const port::MacAddress mac_;
  MonotonicNs address_start_ns_ = 0;
  std::map<Ipv4Address, MonotonicNs> next_request_times_ns_;
  std::map<Ipv4Address, std::vector<FrameBytes>> waiting_packets_;
};

// A filter for the ARP packets whose sender address is in `prefix`.
FrameFilter match_arp_sender(Ipv4Prefix prefix);

}  // namespace ftnat::attach
