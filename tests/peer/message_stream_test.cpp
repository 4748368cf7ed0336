#include <gmock/gmock.h>

#include "group/peer_network.h"
#include "tests/peer/handshake_pair.h"

namespace ftnat::peer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The test carries the bytes from one stream to the other.
class MessageStreamTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kRecordsPerKey = 5;

  struct End {
    Buffer encrypt_message(Bytes message) {
      stream.send_message(message.first(message.size() / 2), message.subspan(message.size() / 2));
      Buffer bytes(message.size() + 1000);
      bytes.resize(check_system_call(read(wire.get(), bytes.data(), bytes.size()), "read"));
      return bytes;
    }

    std::vector<Buffer> decrypt_messages(Bytes bytes) {
      check_system_call(write(wire.get(), bytes.data(), bytes.size()), "write");
      has_progress = stream.read_input();
      std::vector<Buffer> messages;
      while (const auto message = stream.take_message())
        messages.emplace_back(message->begin(), message->end());
      return messages;
    }

    MessageStream stream;
    FileDescriptor wire;
    bool has_progress = false;
  };

  MessageStreamTest() { connect_streams(); }

  void connect_streams() {
    HandshakePair pair(dialer_, acceptor_);
    pair.exchange_bytes();
    sender_.wire = open_stream(sender_.stream, pair.dialer);
    receiver_.wire = open_stream(receiver_.stream, pair.acceptor);
  }

  const TlsOptions dialer_{{}, "peer", 0, kRecordsPerKey};
  const TlsOptions acceptor_{{}, "peer", 1, kRecordsPerKey};
  const Buffer message_ = {1, 2, 3};
  End sender_;
  End receiver_;
};

TEST_F(MessageStreamTest, AnOversizedMessageClosesTheStream) {
  EXPECT_FALSE(sender_.stream.send_message(message_, Buffer(group::kMaxMessageBytes)));
  EXPECT_FALSE(sender_.stream.is_open());
}

TEST_F(MessageStreamTest, ADamagedRecordClosesTheStreamOrCountsAsSilence) {
  const std::size_t size = sender_.encrypt_message(message_).size();
  // Offset 0 is the outer record type, which carries no information: the real one is in the ciphertext.
  for (std::size_t offset = 1; offset < size; ++offset) {
    SCOPED_TRACE(offset);
    connect_streams();
    Buffer bytes = sender_.encrypt_message(message_);
    bytes[offset] ^= 1;
    EXPECT_THAT(receiver_.decrypt_messages(bytes), IsEmpty());
    EXPECT_FALSE(receiver_.has_progress);
    const bool is_length_too_high = std::size_t{5} + (bytes[3] << 8 | bytes[4]) > size;
    if (is_length_too_high) receiver_.decrypt_messages(sender_.encrypt_message(Buffer(256)));
    EXPECT_FALSE(receiver_.stream.is_open());
  }
}

TEST_F(MessageStreamTest, AnotherOuterRecordTypeClosesTheStreamOrHasNoEffect) {
  for (int type = 0; type <= UINT8_MAX; ++type) {
    SCOPED_TRACE(type);
    connect_streams();
    Buffer bytes = sender_.encrypt_message(message_);
    bytes[0] = type;
    const std::vector<Buffer> messages = receiver_.decrypt_messages(bytes);
    EXPECT_EQ(messages, std::vector<Buffer>(receiver_.stream.is_open() ? 1 : 0, message_));
  }
}

TEST_F(MessageStreamTest, EachSegmentOfARecordOnASlowLinkEndsASilence) {
  constexpr std::size_t kSegmentBytes = 524;  // At MTU 576, with TCP timestamps.
  const Buffer bytes = sender_.encrypt_message(Buffer(kMaxRecordBytes));
  for (std::size_t offset = 0; offset + kSegmentBytes <= bytes.size(); offset += kSegmentBytes) {
    receiver_.decrypt_messages(Bytes(bytes).subspan(offset, kSegmentBytes));
    ASSERT_TRUE(receiver_.has_progress) << offset;
  }
}

TEST_F(MessageStreamTest, KeepalivesAfterADamagedLengthCountAsSilence) {
  Buffer bytes = sender_.encrypt_message(message_);
  bytes[3] = 0x3F;
  for (int count = 0; count < 16; ++count) {  // 400 ms of keepalives, which are as long as empty messages.
    receiver_.decrypt_messages(std::exchange(bytes, sender_.encrypt_message({})));
    ASSERT_FALSE(receiver_.has_progress) << count;
  }
}

TEST_F(MessageStreamTest, AReplayedOrReflectedRecordClosesTheStream) {
  const Buffer bytes = sender_.encrypt_message(message_);
  EXPECT_THAT(receiver_.decrypt_messages(bytes), ElementsAre(message_));
  EXPECT_THAT(receiver_.decrypt_messages(bytes), IsEmpty());
  EXPECT_THAT(sender_.decrypt_messages(bytes), IsEmpty());
  EXPECT_FALSE(receiver_.stream.is_open() || sender_.stream.is_open());
  connect_streams();
  EXPECT_THAT(receiver_.decrypt_messages(bytes), IsEmpty());
  EXPECT_FALSE(receiver_.stream.is_open());
}

TEST_F(MessageStreamTest, AMissingRecordClosesTheStream) {
  sender_.encrypt_message(message_);
  EXPECT_THAT(receiver_.decrypt_messages(sender_.encrypt_message(message_)), IsEmpty());
  EXPECT_FALSE(receiver_.stream.is_open());
}

TEST_F(MessageStreamTest, DeliversNoPartOfATruncatedMessage) {
  for (const std::size_t size : {std::size_t{100}, kMaxRecordBytes + kRecordOverheadBytes}) {
    connect_streams();
    const Buffer bytes = sender_.encrypt_message(Buffer(20'000));
    EXPECT_THAT(receiver_.decrypt_messages(Bytes(bytes).first(size)), IsEmpty());
    receiver_.wire = {};
    EXPECT_FALSE(receiver_.stream.read_input() || receiver_.stream.take_message() ||
                 receiver_.stream.is_open());
  }
}

TEST_F(MessageStreamTest, ChangesTheKeyOfEachDirectionAtTheRecordLimit) {
  const std::size_t plain_size = sizeof(std::uint32_t) + message_.size() + kRecordOverheadBytes;
  for (const auto& [from, to] : {std::pair{&sender_, &receiver_}, {&receiver_, &sender_}}) {
    // Record 0 was the hello. GnuTLS refuses more than eight key updates in a second.
    for (std::uint32_t record = 1; record < 7 * kRecordsPerKey; ++record) {
      const Buffer bytes = from->encrypt_message(message_);
      EXPECT_EQ(bytes.size() > plain_size, record % kRecordsPerKey == 0);  // Has a KeyUpdate message.
      EXPECT_THAT(to->decrypt_messages(bytes), ElementsAre(message_));
    }
  }
}

TEST_F(MessageStreamTest, ChangesTheKeyWhileTheSocketIsFullAndReadsAreShort) {
  Buffer message(kMaxRecordBytes);
  fill_random_bytes(message);
  constexpr std::size_t kMessageCount = 3 * kRecordsPerKey;  // Of two records each.
  const int buffer_bytes = 4096;
  setsockopt(sender_.stream.get_descriptor(), SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
  for (std::size_t count = 0; count < kMessageCount; ++count)
    ASSERT_TRUE(sender_.stream.send_message({}, message));
  ASSERT_TRUE(sender_.stream.has_queued_output());
  std::vector<Buffer> messages;
  std::array<std::uint8_t, 13> bytes;
  for (ssize_t size = 0; (size = read(sender_.wire.get(), bytes.data(), bytes.size())) > 0;) {
    std::ranges::copy(receiver_.decrypt_messages(Bytes(bytes).first(size)), std::back_inserter(messages));
    sender_.stream.flush_output();
  }
  EXPECT_TRUE(messages == std::vector<Buffer>(kMessageCount, message));
}

TEST_F(MessageStreamTest, ReassemblesRecordsThatAreSplitBetweenReads) {
  Buffer message(70'000);
  for (const std::size_t first_size : {1, 5, 6, 16'384, 16'405, 16'406, 16'407, 69'999}) {
    fill_random_bytes(message);
    const Buffer bytes = sender_.encrypt_message(message);
    EXPECT_THAT(receiver_.decrypt_messages(Bytes(bytes).first(first_size)), IsEmpty());
    EXPECT_TRUE(receiver_.decrypt_messages(Bytes(bytes).subspan(first_size)) == std::vector<Buffer>{message});
  }
}

}  // namespace
}  // namespace ftnat::peer
