#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "port/tunnel/frame_codec.h"
#include "port/tunnel/tunnel_queue.h"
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
      queue.transmit(std::span(frames).first(decoder.decode_frames(frames)), {});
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
    decoder.start_datagram({}, {});  // A gap in the sequence frees an incomplete frame.
    EXPECT_EQ(queue.get_owned_count(), 0U);
  }
}

TEST(FrameCodecTest, ReorderingWithinTheReplayWindowLosesNoFrame) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    FrameEncoder encoder;
    DataCipher cipher({}, false);
    encoder.set_mtu(576 + random() % 1000);
    std::vector<TestFrame> sent;
    std::vector<std::vector<std::uint8_t>> datagrams;
    while (datagrams.size() < 48) {
      TestFrame& frame =
          sent.emplace_back(TestFrame{std::vector<std::uint8_t>(8 + random() % 2040), Side(random() % 2)});
      std::ranges::generate(frame.bytes, std::ref(random));
      encoder.append_frame(
          {frame.bytes.data(), 0, static_cast<std::uint16_t>(frame.bytes.size()), frame.side});
      if (sent.size() % 3 != 0) continue;
      for (Bytes train = encoder.finish_train(cipher, {.time_ns = convert_ms_to_ns(sent.size())});
           !train.empty(); train = train.subspan(datagrams.back().size()))
        datagrams.emplace_back(train.data(),
                               train.data() + std::min(train.size(), encoder.get_datagram_bytes()));
    }
    std::ranges::shuffle(datagrams, random);
    MemoryQueue queue;
    FrameDecoder decoder(queue);
    for (const auto& datagram : datagrams)
      decode_train(datagram, datagram.size(), decoder, queue, [] { return false; });
    ASSERT_TRUE(std::ranges::is_permutation(queue.get_output(), sent));
    EXPECT_EQ(queue.get_owned_count() + decoder.get_dropped_frame_count(), 0U);
  }
}

TEST(FrameCodecTest, DoesNotJoinThePartsOfTwoSessionsAndCountsTheIncompleteFrame) {
  MemoryQueue queue;
  FrameDecoder decoder(queue);
  std::vector<std::uint8_t> bytes(1000);
  for (const int session : {0, 1}) {
    FrameEncoder encoder;
    DataCipher cipher({}, false);
    encoder.set_mtu(576);
    encoder.append_frame({bytes.data(), 0, 1000});
    int index = 0;
    decode_train(encoder.finish_train(cipher, {.time_ns = convert_ms_to_ns(session)}),
                 encoder.get_datagram_bytes(), decoder, queue, [&] { return index++ != session; });
  }
  EXPECT_TRUE(queue.get_output().empty());
  decoder.start_datagram({.sequence = 100}, {});
  EXPECT_EQ(decoder.get_dropped_frame_count(), 1U);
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

TEST(FrameCodecTest, ReassemblesTheAlternatingDatagramsOfTwoNodes) {
  std::vector<TestFrame> sent = {{std::vector<std::uint8_t>(1500, 1)}, {std::vector<std::uint8_t>(1500, 2)}};
  std::vector<FrameEncoder> encoders(2);
  std::array<Bytes, 2> trains;
  for (const NodeIndex node : {0, 1}) {
    DataCipher cipher({}, false);
    encoders[node].set_mtu(576);
    encoders[node].append_frame({sent[node].bytes.data(), 0, 1500});
    trains.at(node) = encoders[node].finish_train(cipher, {.node = static_cast<std::uint16_t>(node)});
  }
  MemoryQueue queue;
  FrameDecoder decoder(queue);
  while (!trains[0].empty()) {
    for (Bytes& train : trains) {
      const std::size_t size = std::min(train.size(), encoders[0].get_datagram_bytes());
      decode_train(train.first(size), size, decoder, queue, [] { return false; });
      train = train.subspan(size);
    }
  }
  EXPECT_EQ(queue.get_output(), sent);
}

TEST(GatewayClockTest, IsACloseLowerBoundUnderDriftAndDelay) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    const MonotonicNs offset_ns = convert_ms_to_ns(random());
    const auto get_gateway_ns = [&](MonotonicNs local_ns) {
      return offset_ns + local_ns / 100 * (98 + seed % 5);
    };
    GatewayClock clock;
    for (int index = 0; index < 200; ++index) {
      const MonotonicNs now_ns = convert_ms_to_ns(10 * index);
      clock.add_sample(get_gateway_ns(now_ns - convert_ms_to_ns(index % 10 == 0 ? 1 : random() % 900)),
                       now_ns);
      const MonotonicNs token_ns = now_ns - convert_ms_to_ns(random() % 2000) + kSecondNs;
      ASSERT_LE(clock.convert_time(token_ns), get_gateway_ns(token_ns));
      ASSERT_GT(clock.convert_time(now_ns), get_gateway_ns(now_ns) - 10 * kMillisecondNs);
    }
  }
}

}  // namespace
}  // namespace ftnat::port
