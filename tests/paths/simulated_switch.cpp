#include "tests/paths/simulated_switch.h"

#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include <utility>

#include "packet/checksum.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kLinkLatencyNs = 50 * kMicrosecondNs;
constexpr std::size_t kFullPacketBytes = 1500;

std::optional<iphdr> parse_ip_header(const port::EthernetFrame& frame) {
  return is_ip_frame(frame) ? std::optional(load_unaligned<iphdr>(frame.payload.data())) : std::nullopt;
}

}  // namespace

bool is_any_frame(const port::EthernetFrame& /*frame*/) { return true; }
bool is_ip_frame(const port::EthernetFrame& frame) { return frame.header.ether_type == ETHERTYPE_IP; }
bool is_arp_frame(const port::EthernetFrame& frame) { return frame.header.ether_type == ETHERTYPE_ARP; }
bool is_large_frame(const port::EthernetFrame& frame) { return frame.payload.size() > 1400; }

bool is_forwarded_probe(const port::EthernetFrame& frame) {
  return parse_ip_header(frame).value_or(iphdr{}).protocol == kIpProtocolProbe;
}

bool is_echo_probe(const port::EthernetFrame& frame) {
  return parse_ip_header(frame).value_or(iphdr{}).protocol == IPPROTO_ICMP;
}

FrameFilter match_arp_sender(Ipv4Prefix prefix) {
  return [prefix](const port::EthernetFrame& frame) {
    const std::optional<ArpPacket> packet = parse_arp(frame);
    return packet && prefix.contains(packet->sender_address);
  };
}

void SimulatedSwitch::send_frame(SwitchPort& source, Bytes frame) {
  pass_link(source.tx, {frame.begin(), frame.end()},
            [this, &source](const FrameBytes& bytes) { forward_frame(source, bytes); });
}

void SimulatedSwitch::deliver_due_frames() {
  while (!deliveries_.empty() && deliveries_.begin()->first <= clock_.now_ns)
    deliveries_.extract(deliveries_.begin()).mapped()();
}

FrameFilter SimulatedSwitch::create_random_loss(double loss_ratio, FrameFilter matches) {
  return [this, loss_ratio, matches = std::move(matches)](const port::EthernetFrame& frame) {
    constexpr std::uint64_t kResolution = 1'000'000;
    return matches(frame) && static_cast<double>(random_() % kResolution) < loss_ratio * kResolution;
  };
}

FrameFilter SimulatedSwitch::create_rate_limit(double frames_per_second, double burst_size,
                                               FrameFilter matches) {
  return [=, this, matches = std::move(matches), token_count = burst_size,
          refill_ns = clock_.now_ns](const port::EthernetFrame& frame) mutable {
    const double elapsed_s = convert_to_s(clock_.now_ns - std::exchange(refill_ns, clock_.now_ns));
    token_count = std::min(burst_size, token_count + elapsed_s * frames_per_second);
    if (!matches(frame)) return false;
    if (token_count < 1) return true;
    --token_count;
    return false;
  };
}

void SimulatedSwitch::pass_link(LinkDirection& direction, FrameBytes frame,
                                std::function<void(const FrameBytes&)> deliver_frame) {
  const port::EthernetFrame parsed = port::parse_ethernet(frame).value();
  if (is_ip_frame(parsed)) direction.ip_byte_count += frame.size();
  for (const FrameFilter& should_drop : direction.filters) {
    if (should_drop(parsed)) return;
  }
  MonotonicNs departure_ns = clock_.now_ns;
  if (direction.bits_per_second != 0 && direction.is_throttled(parsed)) {
    departure_ns = std::max(departure_ns, direction.queue_end_ns) +
                   kSecondNs * 8 * std::ssize(frame) / direction.bits_per_second;
    if (departure_ns - clock_.now_ns > direction.max_queue_ns) return;
    direction.queue_end_ns = departure_ns;
  }
  deliveries_.emplace(
      departure_ns + kLinkLatencyNs,
      [frame = std::move(frame), deliver_frame = std::move(deliver_frame)] { deliver_frame(frame); });
}

void SimulatedSwitch::forward_frame(const SwitchPort& source, const FrameBytes& frame) {
  const port::EthernetFrame parsed = port::parse_ethernet(frame).value();
  learned_ports_[parsed.header.source] = &source;
  const auto learned = learned_ports_.find(parsed.header.destination);
  for (SwitchPort& port : ports_) {
    if (&port == &source || (learned != learned_ports_.end() && learned->second != &port) ||
        (filter_between_ports && filter_between_ports(source, port, parsed)))
      continue;
    pass_link(port.rx, frame, [&port](const FrameBytes& bytes) {
      if (port.receive_frame) port.receive_frame(bytes);
    });
  }
}

class SimulatedInterface::Link final : public ControlLink {
 public:
  Link(SimulatedInterface& interface, std::deque<FrameBytes>& queue) : interface_(interface), queue_(queue) {}

  void send(Bytes frame) const override { interface_.send_frame(frame); }
  std::optional<port::EthernetFrame> receive() override {
    if (queue_.empty()) return std::nullopt;
    frame_ = std::move(queue_.front());
    queue_.pop_front();
    return port::parse_ethernet(frame_);
  }
  [[nodiscard]] pollfd create_poll_entry() const override { return {-1, 0, 0}; }
  [[nodiscard]] std::uint32_t count_drops() const override { return 0; }
  [[nodiscard]] bool has_carrier() const override { return true; }
  void enable_promiscuous_mode() const override {}
  void accept_destination(const port::MacAddress& mac) const override {
    interface_.accepted_macs_.push_back(mac);
  }

 private:
  SimulatedInterface& interface_;
  std::deque<FrameBytes>& queue_;
  FrameBytes frame_;
};

SimulatedInterface::SimulatedInterface(SimulatedSwitch& ethernet, SwitchPort& port,
                                       const port::Interface& interface, std::uint8_t group_id)
    : ethernet_(ethernet), port_(port), accepted_macs_{interface.mac, kBroadcastMac} {
  constants_.side_tags[0] = kAbsentSideTag;
  constants_.virtual_mac_group_id = group_id;
  std::ranges::copy(interface.mac, constants_.macs[1]);
  if (!interface.addresses.empty()) constants_.host_addresses[1][0] = htonl(interface.addresses[0].value);
  port.receive_frame = std::bind_front(&SimulatedInterface::receive_frame, this);
}

std::unique_ptr<ControlLink> SimulatedInterface::open_link(FrameClass frame_class) {
  return std::make_unique<Link>(*this, queues_.at(static_cast<std::size_t>(frame_class)));
}

void SimulatedInterface::receive_frame(const FrameBytes& frame) {
  const port::EthernetFrame parsed = port::parse_ethernet(frame).value();
  if (std::ranges::count(accepted_macs_, parsed.header.destination) == 0) return;  // The NIC's filter.
  const FrameKind kind = classify_frame(&constants_, frame.data(), frame.data() + frame.size()).kind;
  if (kind == kNatFrame) return handle_nat_frame(frame);
  if (kind == kForeignFrame) return;
  const bool is_probe =
      is_ip_frame(parsed) || (parsed.header.ether_type == kEtherTypeProbe &&
                              parsed.payload[offsetof(ProbeHeader, operation)] != kNeighbourList);
  queues_.at(static_cast<std::size_t>(is_probe ? FrameClass::kProbes : FrameClass::kOther)).push_back(frame);
}

SimulatedRouter::SimulatedRouter(SimulatedSwitch& ethernet, const ManualClock& clock, Ipv4Address address,
                                 port::MacAddress mac)
    : port(ethernet.add_port()), ethernet_(ethernet), clock_(clock), address_(address), mac_(mac) {
  port.receive_frame = std::bind_front(&SimulatedRouter::receive_frame, this);
}

void SimulatedRouter::send_traffic(Ipv4Address next_hop, std::uint32_t packet_index) {
  FrameBytes packet(kFullPacketBytes);
  packet::store_unaligned(packet.data(),
                          iphdr{.ihl = 5, .version = 4, .protocol = IPPROTO_UDP, .saddr = packet_index});
  if (has_address()) send_packet(next_hop, packet);
}

void SimulatedRouter::restart_with_conflict_detection(MonotonicNs duration_ns) {
  address_start_ns_ = clock_.now_ns + duration_ns;
  neighbours.clear();
}

void SimulatedRouter::receive_frame(const FrameBytes& bytes) {
  const port::EthernetFrame frame = port::parse_ethernet(bytes).value();
  if (frame.header.destination != mac_ && frame.header.destination != kBroadcastMac) return;
  if (const std::optional<ArpPacket> packet = parse_arp(frame)) return handle_arp(*packet);
  std::optional<iphdr> ip = parse_ip_header(frame);
  if (!ip || !has_address()) return;
  if (ip->protocol == IPPROTO_UDP) return handle_traffic(ip->saddr);
  FrameBytes packet(frame.payload.begin(), frame.payload.begin() + ntohs(ip->tot_len));
  if (packet::compute_checksum(Bytes(packet).first(sizeof(iphdr))) != 0) return;
  if (ip->daddr == htonl(address_.value)) {
    const MutableBytes message = MutableBytes(packet).subspan(sizeof(iphdr));
    if (ip->protocol != IPPROTO_ICMP || message[0] != ICMP_ECHO || packet::compute_checksum(message) != 0)
      return;
    message[0] = ICMP_ECHOREPLY;
    std::swap(ip->saddr, ip->daddr);
    ip->ttl = IPDEFTTL;
  } else {
    --ip->ttl;
  }
  packet::store_unaligned(packet.data(), *ip);
  send_packet({ntohl(ip->daddr)}, packet);
}

void SimulatedRouter::handle_arp(const ArpPacket& packet) {
  const bool is_for_router = packet.target_address == address_;
  if (!has_address()) {
    if (is_for_router && packet.is_request && packet.sender_address == Ipv4Address{})
      address_start_ns_ = std::numeric_limits<MonotonicNs>::max();
    return;
  }
  if (is_for_router || neighbours.contains(packet.sender_address)) {
    neighbours[packet.sender_address] = packet.sender_mac;
    for (const FrameBytes& waiting : std::exchange(waiting_packets_[packet.sender_address], {}))
      send_packet(packet.sender_address, waiting);
  }
  if (!is_for_router || !packet.is_request) return;
  ethernet_.send_frame(port,
                       build_arp_frame({packet.sender_mac, mac_},
                                       {false, mac_, address_, packet.sender_mac, packet.sender_address}));
}

void SimulatedRouter::send_packet(Ipv4Address next_hop, Bytes packet) {
  if (const auto neighbour = neighbours.find(next_hop); neighbour != neighbours.end()) {
    const ControlFrame header = build_control_frame({neighbour->second, mac_, {}, ETHERTYPE_IP}, {});
    FrameBytes frame(header.begin(), header.begin() + ETH_HLEN);
    frame.insert(frame.end(), packet.begin(), packet.end());
    return ethernet_.send_frame(port, frame);
  }
  constexpr std::size_t kMaxWaitingCount = 100;
  if (waiting_packets_[next_hop].size() < kMaxWaitingCount)
    waiting_packets_[next_hop].emplace_back(packet.begin(), packet.end());
  if (clock_.now_ns < next_request_times_ns_[next_hop]) return;
  next_request_times_ns_[next_hop] = clock_.now_ns + kSecondNs;
  ethernet_.send_frame(port, build_arp_frame({kBroadcastMac, mac_}, {true, mac_, address_, {}, next_hop}));
}

}  // namespace ftnat::attach
