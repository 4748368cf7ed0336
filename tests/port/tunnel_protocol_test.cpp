#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "port/tunnel/frame_codec.h"
#include "port/tunnel/gateway_control.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

// Decodes one train's datagrams, without those that are lost.
void decode_train(Bytes train, std::size_t datagram_bytes, FrameDecoder& decoder, MemoryQueue& queue,
                  const std::function<bool()>& is_lost) {
  for (std::size_t offset = 0; offset < train.size(); offset += datagram_bytes) {
    if (is_lost()) continue;
    const Bytes datagram = train.subspan(offset, std::min(datagram_bytes, train.size() - offset));
    decoder.start_datagram(load_unaligned<DataHeader>(datagram.data()), datagram.subspan(sizeof(DataHeader)));
    for (std::array<Frame, 3> frames; decoder.has_input();) {
      queue.transmit(std::span(frames).first(decoder.decode_frames(frames)), 0);
    }
  }
}

TEST(FrameCodecTest, DeliversOnlyIntactFramesInOrderAtAnyMtuAndLossRate) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const unsigned loss_percent = seed % 2 == 0 ? 0 : 30;
    FrameEncoder encoder;
    encoder.set_mtu(576 + random() % (seed % 4 < 2 ? 1000 : 64960));
    MemoryQueue queue;
    FrameDecoder decoder(queue);
    const auto send_train = [&] {
      decode_train(encoder.finish_train({}, {}), encoder.get_datagram_bytes(), decoder, queue,
                   [&] { return random() % 100 < loss_percent; });
    };
    std::vector<TestFrame> sent(300);
    for (TestFrame& frame : sent) {
      frame = {std::vector<std::uint8_t>(8 + random() % (seed % 3 == 0 ? 8 : 2040)), Side(random() % 2)};
      std::ranges::generate(frame.bytes, std::ref(random));
      while (!encoder.append_frame(
          {frame.bytes.data(), 0, static_cast<std::uint16_t>(frame.bytes.size()), frame.side})) {
        send_train();
      }
    }
    send_train();
    const std::vector<TestFrame> received = queue.get_output();
    auto position = sent.begin();
    for (const TestFrame& frame : received)
      ASSERT_NE((position = std::find(position, sent.end(), frame))++, sent.end());
    EXPECT_TRUE(loss_percent > 0 || received == sent);
    decoder.discard_input();
    EXPECT_EQ(queue.get_owned_count(), 0U);
  }
}

class GatewayControlTest : public testing::Test {
 protected:
  // Returns the report that started the session.
  NodeReport start_session(std::uint16_t node, Epoch promised_epoch, Request request = Request::kNone) {
    NodeReport report{.header = {.session = generate_nonce(), .counter = 1},
                      .address_digest = compute_address_digest(options_.nodes[node]),
                      .promised_epoch = promised_epoch,
                      .epoch = request == Request::kNone ? 0 : promised_epoch,
                      .queue_count = 1,
                      .node = node,
                      .request = request};
    const GatewayControl::Verdict offer = control_.handle_report(report, {});
    EXPECT_FALSE(offer.is_accepted);
    report.header.ticket = offer.ticket;
    EXPECT_TRUE(control_.handle_report(report, {}).is_new_session);
    return report;
  }

  TunnelOptions options_{.nodes = {{"a", 1}, {"b", 1}, {"c", 1}}};
  GatewayControl control_{options_};
};

TEST_F(GatewayControlTest, IgnoresReplaysWithinASessionAndAcrossRestarts) {
  const NodeReport report = start_session(0, 3, Request::kRaise);
  start_session(1, 3, Request::kAttract);
  EXPECT_FALSE(control_.handle_report(report, {}).is_accepted);
  start_session(0, 3);
  EXPECT_FALSE(control_.handle_report(report, {}).is_accepted);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 1}));
  EXPECT_FALSE(GatewayControl(options_).handle_report(report, {}).is_accepted);
}

TEST_F(GatewayControlTest, ACutOffCandidateDoesNotFenceThePrimaryForGood) {
  start_session(0, 3, Request::kHold);
  start_session(2, 5);
  EXPECT_EQ(control_.get_steering(), (SteeringState{5, 0, kNoNode}));
  start_session(1, 3);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 0}));
}

TEST_F(GatewayControlTest, AnUnreplicatedNodeIsItsOwnWitness) {
  options_.nodes.resize(1);
  control_ = GatewayControl(options_);
  start_session(0, 3, Request::kRaise);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 0}));
}

}  // namespace
}  // namespace ftnat::port
