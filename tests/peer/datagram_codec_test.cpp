#include "peer/datagram_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "tests/peer/handshake_pair.h"

namespace ftnat::peer {
namespace {

class DatagramCodecTest : public testing::Test {
 protected:
  Buffer seal_payload() {
    Buffer datagram(sizeof(DatagramHeader) + payload_.size());
    sender_.seal_datagram(0, payload_, datagram);
    return datagram;
  }

  bool is_accepted(DatagramCodec& codec, Buffer datagram) const {
    const std::optional<Bytes> payload = codec.open_datagram(datagram);
    EXPECT_TRUE(!payload || std::ranges::equal(*payload, payload_));
    return payload.has_value();
  }

  const Buffer payload_ = {1, 2, 3};
  const DatagramKeys keys_{generate_shared_key(), generate_shared_key()};
  DatagramCodec sender_{keys_};
  DatagramCodec receiver_{{keys_.receive, keys_.send}};
};

TEST_F(DatagramCodecTest, AcceptsADatagramOnceAndOnlyAtItsReceiver) {
  const Buffer first = seal_payload();
  EXPECT_TRUE(is_accepted(receiver_, seal_payload()));
  EXPECT_TRUE(is_accepted(receiver_, first));
  EXPECT_FALSE(is_accepted(receiver_, first));
  EXPECT_FALSE(is_accepted(sender_, first));
  DatagramCodec next_receiver({generate_shared_key(), generate_shared_key()});
  EXPECT_FALSE(is_accepted(next_receiver, first));
}

TEST_F(DatagramCodecTest, RefusesDamagedAndTruncatedDatagramsWithoutLosingTheOriginal) {
  const Buffer datagram = seal_payload();
  for (std::size_t offset = 0; offset < datagram.size(); ++offset) {
    Buffer damaged = datagram;
    damaged[offset] ^= 1;
    EXPECT_FALSE(is_accepted(receiver_, damaged)) << offset;
    EXPECT_FALSE(is_accepted(receiver_, {datagram.begin(), datagram.begin() + offset})) << offset;
  }
  EXPECT_TRUE(is_accepted(receiver_, datagram));
}

TEST_F(DatagramCodecTest, RefusesADatagramBehindTheReplayWindow) {
  std::vector<Buffer> datagrams(65);
  std::ranges::generate(datagrams, [this] { return seal_payload(); });
  EXPECT_TRUE(is_accepted(receiver_, datagrams[64]));
  EXPECT_FALSE(is_accepted(receiver_, datagrams[0]));
  EXPECT_TRUE(is_accepted(receiver_, datagrams[1]));
}

TEST(DatagramCipherTest, DecryptsInAnyOrderAcrossKeyChangesAndRepeatsNoKeyStream) {
  constexpr std::uint64_t kLimit = DatagramCipher::kDatagramsPerKey;
  const SharedKey secret = generate_shared_key();
  DatagramCipher receiver(secret);
  std::set<Buffer> key_streams;
  for (const std::uint64_t sequence :
       {1UL, 2UL, kLimit, kLimit - 1, kLimit + 1, (1UL << 32) + 1, UINT64_MAX}) {
    Buffer payload(16);
    const Tag tag = DatagramCipher(secret).encrypt_payload(sequence, secret.bytes, payload);
    EXPECT_TRUE(key_streams.insert(payload).second);
    EXPECT_TRUE(receiver.decrypt_payload(sequence, secret.bytes, payload, tag));
    EXPECT_EQ(payload, Buffer(16));
  }
}

}  // namespace
}  // namespace ftnat::peer
