// The hosts on both sides of the NAT: 8 subscribers and one server. They exchange UDP datagrams, some of
// them hairpins or in fragments, run TCP connections, and react only to the frames that reach them.
#pragma once

#include "nat/policy/settings.h"
#include "tests/simulation/ipv6_hosts.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

constexpr Ipv4Prefix kInsidePrefix{{0x64400000}, 29};
constexpr Ipv4Prefix kExternalPrefix{{0xC6120001}, 32};
// Only run_mapping_faults() uses these. The last subscriber may have the static address, and each other one a
// forward of its UDP ports 5001 and 5002.
constexpr Ipv4Address kStaticAddress{0xC6120002};
// A deterministic pool may assign the first four ports of this address to these two subscribers.
constexpr Ipv4Address kAssignedAddress{0xC6120003};
constexpr Ipv4Prefix kAssignedSubscribers{{kInsidePrefix.address.value + 4}, 31};
constexpr std::uint32_t kAssignedBlockSize = 2;
inline nat::StaticMapping get_optional_mapping(Ipv4Address inside_address) {
  const std::uint32_t subscriber = inside_address.value - kInsidePrefix.address.value;
  if (subscriber + 1 == kInsidePrefix.get_address_count())
    return nat::make_static_address(inside_address, kStaticAddress);
  return {packet::Protocol::kUdp,
          {inside_address, 5001},
          {kExternalPrefix.address, static_cast<std::uint16_t>(500 + 2 * subscriber)},
          1};
}
// Reload n denies the n UDP ports of the server from this one on.
constexpr std::uint16_t kFirstDeniedPort = 100;

struct Flow {
  packet::Protocol protocol = packet::Protocol::kUdp;
  Endpoint inside;
  Endpoint remote;

  auto operator<=>(const Flow&) const = default;
  [[nodiscard]] packet::FlowKey get_outbound_key() const {
    return {inside.address, remote.address, inside.port, remote.port, protocol, Side::kInside};
  }
};

std::string to_string(const Flow& flow);

// A fragmented datagram has two fragments, and an identification of its own.
enum class DatagramPart : std::uint8_t { kWhole, kFirstFragment, kLaterFragment };

struct Packet {
  Flow flow;  // As the sender knows it. An inbound packet's destination may belong to another flow by now.
  Side side = Side::kInside;  // On which it arrives.
  test::PacketSpec spec;
  bool ends_flow = false;  // A RST, or the second FIN.
  DatagramPart part = DatagramPart::kWhole;
  Endpoint peer_inside;                // Of a hairpin's receiver, as the sender knows it.
  bool is_to_retired_address = false;  // kAssignedAddress was no longer the NAT's when it left.

  [[nodiscard]] bool is_hairpin() const {
    return flow.remote.address == kExternalPrefix.address || flow.remote.address == kStaticAddress ||
           (flow.remote.address == kAssignedAddress && !is_to_retired_address);
  }
  [[nodiscard]] std::uint64_t count_legs() const { return is_hairpin() ? 2 : 1; }
  // The frame of this part of `datagram`. It is IPv6 if either address is an alias.
  [[nodiscard]] test::ByteVector build_frame(const test::PacketSpec& datagram) const;
};

class Traffic {
 public:
  // send_reply() gets the packets with which the server answers at once.
  Traffic(Scheduler& scheduler, std::function<void(Packet)> send_reply)
      : scheduler_(scheduler), send_reply_(std::move(send_reply)) {}

  // Half of the subscribers become IPv6 prefixes, whose hosts keep changing their addresses.
  void enable_ipv6() { has_ipv6_ = true; }
  // One packet, or the fragments of one. A few go to the first denied_port_count denied ports.
  std::vector<Packet> create_packets(std::uint16_t denied_port_count);
  // From now on some flows are GRE, for which the subscribers compete.
  void enable_portless_flows() { has_portless_flows_ = true; }
  // A UDP flow that is likely to be open.
  Flow draw_udp_flow();
  // `packet` has reached its destination, and its flow has the external endpoint `external`.
  void deliver_packet(const Packet& packet, Endpoint external);

 private:
  // The segment that a connection sends, and repeats until it is delivered.
  enum class TcpPhase : std::uint8_t { kSyn, kSynAck, kAck, kData, kFin, kFinAck, kLastAck, kClosed, kReset };
  struct TcpConnection {
    Flow flow;
    Endpoint external;
    TcpPhase phase = TcpPhase::kClosed;
    Side closing_side = Side::kInside;
    // By the sender's side.
    std::array<std::uint32_t, 2> next_sequences{};
    std::array<std::uint32_t, 2> delivered_sequences{};
    MonotonicNs abandon_ns = 0;
  };

  Endpoint draw_inside_endpoint();
  Packet create_udp_packet(const Flow& flow);
  Packet create_reply(const Flow& flow, Endpoint external);
  Packet create_hairpin();
  std::vector<Packet> split_datagram(Packet packet);
  Packet create_tcp_packet(TcpConnection& connection);
  void advance_phase(TcpConnection& connection);
  // The side and the flags of the segment of a phase. Data has either side.
  static std::pair<Side, std::uint8_t> get_segment(const TcpConnection& connection);

  Scheduler& scheduler_;
  std::function<void(Packet)> send_reply_;
  std::map<Flow, Endpoint> udp_externals_;
  std::array<TcpConnection, 2> connections_;
  std::array<Flow, 2>
      hairpin_flows_;  // Through which the two hosts of a hairpin know their external endpoints.
  bool has_portless_flows_ = false;
  std::uint16_t next_identification_ = 0;
  bool has_ipv6_ = false;
  std::uint16_t next_remote_port_ = 1024;  // Most TCP connections have their own.
};

}  // namespace ftnat::simulation
