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
    DataCipher cipher({}, false);
    encoder.set_mtu(576 + random() % (seed % 4 < 2 ? 1000 : 64960));
    MemoryQueue queue;
    FrameDecoder decoder(queue);
    const auto send_train = [&] {
      decode_train(encoder.finish_train(cipher, {}), encoder.get_datagram_bytes(), decoder, queue,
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

class DataCipherTest : public testing::TestWithParam<bool> {};

TEST_P(DataCipherTest, RefusesDamagedReplayedAndReflectedDatagrams) {
  const bool encrypt_frames = GetParam();
  const peer::DatagramKeys keys{peer::generate_shared_key(), peer::generate_shared_key()};
  DataCipher sender(keys, encrypt_frames);
  DataCipher receiver({keys.receive, keys.send}, encrypt_frames);
  const auto is_accepted = [](DataCipher& cipher, std::vector<std::uint8_t> copy) {
    return cipher.open_datagram(copy);
  };
  std::vector<std::uint8_t> datagram(100);
  sender.seal_datagram(datagram);
  for (std::uint8_t& byte :
       std::span(datagram).first(encrypt_frames ? datagram.size() : sizeof(DataHeader))) {
    byte ^= 1;
    EXPECT_FALSE(is_accepted(receiver, datagram));
    byte ^= 1;
  }
  EXPECT_FALSE(is_accepted(sender, datagram));
  EXPECT_TRUE(is_accepted(receiver, datagram));
  EXPECT_FALSE(is_accepted(receiver, datagram));
}

INSTANTIATE_TEST_SUITE_P(EncryptFrames, DataCipherTest, testing::Bool());

class GatewayControlTest : public testing::Test {
 protected:
  // Returns the report that started the session.
  NodeReport start_session(std::uint16_t node, Epoch adopted_epoch, Request request = Request::kNone) {
    const NodeReport report{.counter = 1,
                            .adopted_epoch = adopted_epoch,
                            .epoch = request == Request::kNone ? 0 : adopted_epoch,
                            .request = request};
    control_.end_session(node);
    control_.handle_report(node, report);
    return report;
  }

  GatewayControl control_{kGroupSize};
};

TEST_F(GatewayControlTest, IgnoresAReportThatIsNotTheLatest) {
  const NodeReport report = start_session(0, 3, Request::kRaise);
  start_session(1, 3, Request::kAttract);
  control_.handle_report(0, report);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 1}));
}

TEST_F(GatewayControlTest, ACutOffCandidateDoesNotFenceThePrimaryForGood) {
  start_session(0, 3, Request::kHold);
  start_session(2, 5);
  EXPECT_EQ(control_.get_steering(), (SteeringState{5, 0, kNoNode}));
  start_session(1, 3);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 0}));
}

TEST_F(GatewayControlTest, AnUnreplicatedNodeIsItsOwnWitness) {
  control_ = GatewayControl(1);
  start_session(0, 3, Request::kRaise);
  EXPECT_EQ(control_.get_steering(), (SteeringState{3, 3, 0}));
}

}  // namespace
}  // namespace ftnat::port
