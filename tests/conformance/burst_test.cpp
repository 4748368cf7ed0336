// Packets that arrive together, and packets of a connection that the workers' fast path would otherwise pass.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class Bursts : public Stateful {
 protected:
  // Returns the frames that came out.
  std::vector<ByteVector> send_together(const std::vector<PacketSpec>& specs) {
    take_over();
    std::vector<TestFrame> inputs;
    inputs.reserve(specs.size());
    for (const PacketSpec& spec : specs) inputs.push_back({build_frame(spec), get_ingress(spec)});
    send_burst(inputs);
    std::vector<ByteVector> frames;
    frames.reserve(result.frames.size());
    for (const nat::EmittedFrame& frame : result.frames) frames.push_back(frame.bytes);
    return frames;
  }
};
FTNAT_INSTANTIATE_STATEFUL(Bursts);

TEST_P(Bursts, AFullBurstOfANewFlowOpensOneConnectionAndStaysInOrder) {
  std::vector<PacketSpec> specs(datapath::kMaxBurstSize, make_udp(kSubscriberA, kServer));
  for (std::size_t index = 0; index < specs.size(); ++index) specs[index].identification = index;
  const std::vector<ByteVector> frames = send_together(specs);
  ASSERT_EQ(frames.size(), specs.size());
  for (std::size_t index = 0; index < specs.size(); ++index)
    EXPECT_EQ(frames[index], build_frame(read_translation(specs[index], frames[0])));
  EXPECT_EQ(get_state().slots.get_used_count(), 1U);
}

TEST_P(Bursts, APacketDoesNotOvertakeOneOfItsFlowThatIsFragmented) {
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec sent = deliver(request);
  const std::vector<ByteVector> frames =
      send_together({request.with(&PacketSpec::payload, make_payload(1600)), request});
  ASSERT_EQ(frames.size(), 3U);
  EXPECT_EQ(frames[2], build_frame(sent));
}

TEST_P(Bursts, DroppedPacketsLeaveTheirNeighboursAlone) {
  const PacketSpec reply = make_reply(deliver(make_udp(kSubscriberA, kServer)));
  const ByteVector expected = build_frame(deliver(reply));
  const PacketSpec unsolicited = reply.with(&PacketSpec::source, kOtherServer);
  EXPECT_EQ(send_together({unsolicited, reply, unsolicited, reply}), std::vector(2, expected));
  EXPECT_EQ(result.drops, std::vector(2, packet::DropReason::kUnsolicited));
}

TEST_P(Bursts, APacketOfAnOldConnectionWaitsForTheLatestReload) {
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  deliver(request);
  deliver(request);
  EXPECT_EQ(has_unheld_frame(), GetParam().path != PacketPath::kTranslator);
  readable_batch = get_nat().get_log().get_last_batch();
  settings.outside_mtu = 1400;
  reload_settings();
  deliver(request);
  EXPECT_FALSE(has_unheld_frame());
}

}  // namespace
}  // namespace ftnat::test
