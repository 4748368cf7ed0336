// The port must judge an inbound packet by the connection that it reaches, which is not the sender's if the
// external port has changed its owner.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class SimulatedPortTest : public MemberTest {
 protected:
  static constexpr Endpoint kServer{{0xC6130001}, 80};

  // Ends the random traffic.
  void SetUp() override {
    start_group();
    world_.is_traffic_paused = true;
    run_rounds(4);
    initial_emitted_count_ = world_.packet_checker.get_emitted_count();
  }

  [[nodiscard]] std::uint64_t count_emitted_packets() const {
    return world_.packet_checker.get_emitted_count() - initial_emitted_count_;
  }
  static Packet create_outbound_packet(std::uint16_t inside_port) {
    const Flow flow{packet::Protocol::kUdp, {kInsidePrefix.address, inside_port}, kServer};
    return {flow, Side::kInside, {flow.protocol, flow.inside, kServer}};
  }
  void send_packet(const Packet& packet) {
    world_.send_packet(packet);
    world_.scheduler.run_for(kMillisecondNs);
  }
  nat::Connection open_connection(std::uint16_t inside_port) {
    const Packet packet = create_outbound_packet(inside_port);
    send_packet(packet);
    return get_process(0).get_components().state.find_connection(packet.flow.get_outbound_key()).version.row;
  }
  // The server answers the flow of inside_port, at the external endpoint of `connection`.
  void send_misdirected_reply(std::uint16_t inside_port, const nat::Connection& connection) {
    const Flow flow = create_outbound_packet(inside_port).flow;
    send_packet(
        {flow, Side::kOutside, {flow.protocol, kServer, connection.get_local_endpoint(Side::kOutside)}});
  }

  std::uint64_t initial_emitted_count_ = 0;
};

TEST_F(SimulatedPortTest, AMisdirectedReplyDependsOnTheConnectionThatItReaches) {
  const nat::Connection committed = open_connection(6000);
  run_rounds(1);
  world_.change_links(0, true, false, [](Link& link) { link.is_stream_stalled = true; });
  open_connection(6001);
  send_misdirected_reply(6001, committed);
  EXPECT_EQ(count_emitted_packets(), 2);
}

TEST_F(SimulatedPortTest, AMisdirectedReplyWaitsForTheDisksWithTheConnectionThatItReaches) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).stall_disk(2 * kRoundNs);
  nat::Connection connection{};
  std::uint16_t connection_count = 0;
  while (!connection.has_flag(nat::Connection::kWaitsForDisk)) {
    ASSERT_LT(connection_count, 40);
    connection = open_connection(6000 + connection_count++);
  }
  send_misdirected_reply(7000, connection);
  run_rounds(4);
  EXPECT_EQ(count_emitted_packets(), connection_count + 1);
}

}  // namespace
}  // namespace ftnat::simulation
