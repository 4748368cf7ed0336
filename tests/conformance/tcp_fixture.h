// Runs scripted segments through TCP tracking: RFC 5382 and RFC 7857 section 2.
#pragma once

#include "tests/conformance/fixture.h"

namespace ftnat::test {

constexpr Side kClientSide = Side::kInside;
constexpr Side kServerSide = Side::kOutside;
constexpr std::uint8_t kFinAck = packet::kTcpFin | packet::kTcpAck;
constexpr std::uint8_t kRstAck = packet::kTcpRst | packet::kTcpAck;
constexpr std::uint32_t kFar = 1U << 30;

struct Segment {
  Side side;
  std::uint8_t flags;
  std::uint32_t sequence;
  std::uint32_t acknowledgment;
  const char* verdict = "pass";
  double delay_s = 0;  // Before the segment.
  std::uint8_t window_scale = 7;
  std::size_t payload_length = 0;
};
using Exchange = std::vector<Segment>;

// One connection between subscriber A and the server.
class Tcp : public Stateful {
 protected:
  void run_exchange(const Exchange& segments) {
    for (const Segment& segment : segments) {
      SCOPED_TRACE(testing::Message() << "segment " << &segment - segments.data());
      if (segment.delay_s > 0) advance_seconds(segment.delay_s);
      const bool is_outbound = segment.side == kClientSide;
      PacketSpec spec = is_outbound ? make_request(packet::Protocol::kTcp, kSubscriberA, kServer)
                                    : make_request(packet::Protocol::kTcp, kServer,
                                                   external.value_or(Endpoint{kFirstExternal, 2000}));
      spec.tcp_flags = segment.flags;
      if (segment.payload_length > 0) spec.payload = make_payload(segment.payload_length);
      spec.sequence = segment.sequence;
      spec.acknowledgment = segment.acknowledgment;
      if (segment.flags & packet::kTcpSyn) spec.tcp_options = {1, 3, 3, segment.window_scale};
      const std::string verdict = send(spec);
      ASSERT_EQ(verdict, segment.verdict);
      if (verdict != "pass") continue;
      if (!external) external = received.source;
      EXPECT_EQ(is_outbound ? received.source : received.destination, is_outbound ? external : kSubscriberA);
    }
  }

  void restart() {
    start_nat();
    external.reset();
    if (!settings.static_mappings.empty()) external = settings.static_mappings[0].external;
  }

  // Runs `segments` on a new connection whose next sequence numbers are 101 and 501.
  void run_after_handshake(const Exchange& segments, Side client = kClientSide) {
    restart();
    run_exchange({{client, packet::kTcpSyn, 100, 0},
                  {get_opposite(client), kTcpSynAck, 500, 101},
                  {client, packet::kTcpAck, 101, 501}});
    run_exchange(segments);
  }

  // Calls run(client, server) with the client on each side, and a new NAT each time.
  template <class Run>
  void run_each_way(Run run) {
    settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
    for (const Side client : {Side::kInside, Side::kOutside}) {
      SCOPED_TRACE(client == Side::kInside ? "outbound" : "inbound");
      restart();
      run(client, get_opposite(client));
    }
  }

  void reload_rules(std::vector<nat::FirewallRule> rules) {
    settings.firewall_rules = std::move(rules);
    reload_settings();
    settings.firewall_rules.clear();
  }

  std::optional<Endpoint> external;
};

}  // namespace ftnat::test
