// Hints through the executor, the log and replay. See nat/state/connection.h.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class Hints : public Stateful {
 protected:
  // Opens a connection, and returns the input of its next outbound packet.
  packet::FlowInput open_connection(packet::Protocol protocol) {
    request = make_request(protocol, kSubscriberA, kServer);
    reply = make_reply(deliver(request));
    deliver(reply);
    deliver(make_next_segment(request, packet::kTcpAck, reply));
    packet::FlowInput input{
        {kSubscriberA.address, kServer.address, kSubscriberA.port, request.destination.port, protocol}};
    if (protocol == packet::Protocol::kTcp)
      input.tcp = {request.sequence + 1, reply.sequence + 1, 0, packet::kTcpAck};
    return input;
  }

  std::string classify_packet(const packet::FlowInput& input) {
    const nat::Connection row = get_state().find_connection(input.key).version.row;
    const nat::TimeoutTable& timeouts = get_state().get_policy().get_class_timeouts()[0];
    if (!row.is_steady(input, get_time(), timeouts)) return "waits";
    return row.is_steady_without_hint(input, get_time(), timeouts) ? "steady" : "hint";
  }

  bool is_hint_ignored(const packet::FlowInput& input) {
    const std::uint64_t digest = get_state().compute_digest();
    send_hint(input);
    return get_state().compute_digest() == digest;
  }

  PacketSpec request;
  PacketSpec reply;
};
FTNAT_INSTANTIATE_STATEFUL(Hints);

TEST_P(Hints, HintRefreshesBeforeAPacketMustWait) {
  settings.timeouts.tcp_established_ms = settings.timeouts.udp_ms = settings.timeouts.icmp_ms = 800'000;
  for (const packet::Protocol protocol : kProtocols) {
    const packet::FlowInput input = open_connection(protocol);
    advance_seconds(98.5);
    EXPECT_EQ(classify_packet(input), "steady");
    EXPECT_TRUE(is_hint_ignored(input));
    advance_seconds(1);
    EXPECT_EQ(classify_packet(input), "hint");
    send_hint(input);
    advance_seconds(98.5);
    EXPECT_EQ(classify_packet(input), "steady");
    advance_seconds(2);
    EXPECT_EQ(classify_packet(input), "waits");
  }
}

TEST_P(Hints, HintStepsBothWatermarksBeforeAPacketMustWait) {
  packet::FlowInput input = open_connection(packet::Protocol::kTcp);
  for (int step = 0; step < 3; ++step) {
    input.tcp.sequence += 300'000;
    input.tcp.acknowledgment += 300'000;
    EXPECT_EQ(classify_packet(input), "hint");
    send_hint(input);
    EXPECT_EQ(classify_packet(input), "steady");
    EXPECT_TRUE(is_hint_ignored(input));
  }
}

TEST_P(Hints, LateHintUndoesNoResetAndOpensNoConnection) {
  const packet::FlowInput segment = open_connection(packet::Protocol::kTcp);
  deliver(make_next_segment(reply, packet::kTcpRst, request));
  EXPECT_TRUE(is_hint_ignored(segment));
  const packet::FlowInput datagram = open_connection(packet::Protocol::kUdp);
  end_connection(datagram.key);
  EXPECT_TRUE(is_hint_ignored(datagram));
  advance_seconds(1000);
  EXPECT_TRUE(is_hint_ignored(datagram));
}

}  // namespace
}  // namespace ftnat::test
