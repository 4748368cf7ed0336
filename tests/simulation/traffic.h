// The hosts on both sides of the NAT: 8 subscribers and one server. They exchange UDP datagrams and run TCP
// connections, and react only to the frames that reach them.
#pragma once

#include "tests/packet/packet_builder.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

constexpr Ipv4Prefix kInsidePrefix{{0x64400000}, 29};
constexpr Ipv4Prefix kExternalPrefix{{0xC6120001}, 32};
// Reload n denies the n UDP ports of the server from this one on.
constexpr std::uint16_t kFirstDeniedPort = 100;

// The server's address is always the same.
struct Flow {
  packet::Protocol protocol = packet::Protocol::kUdp;
  Endpoint inside;
  std::uint16_t remote_port = 0;
  auto operator<=>(const Flow&) const = default;
};

struct Packet {
  Flow flow;  // As the sender knows it. An inbound packet's destination may belong to another flow by now.
  Side side = Side::kInside;  // On which it arrives.
  test::PacketSpec spec;
  bool ends_flow = false;  // A RST, or the second FIN.

  [[nodiscard]] packet::FlowKey get_key() const;
};

class Traffic {
 public:
  explicit Traffic(Scheduler& scheduler) : scheduler_(scheduler) {}

  // A few packets go to the first denied_port_count denied ports.
  Packet create_packet(std::uint16_t denied_port_count);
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
  Packet create_udp_packet(std::uint16_t remote_port);
  Packet create_tcp_packet(TcpConnection& connection);
  void advance_phase(TcpConnection& connection);
  // The side and the flags of the segment of a phase. Data has either side.
  static std::pair<Side, std::uint8_t> get_segment(const TcpConnection& connection);

  Scheduler& scheduler_;
  std::map<Flow, Endpoint> udp_externals_;
  std::array<TcpConnection, 2> connections_;
  std::uint16_t next_remote_port_ = 1024;  // Each TCP connection has its own.
};

}  // namespace ftnat::simulation
