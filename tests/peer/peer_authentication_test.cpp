#include <gmock/gmock.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>

#include "base/errors.h"
#include "peer/datagram_codec.h"
#include "peer/message_stream.h"

namespace ftnat::peer {
namespace {

using Buffer = std::vector<std::uint8_t>;
using State = Handshake::State;

void feed_handshake(Handshake& handshake, Bytes bytes) {
  for (std::size_t index = 0; index < bytes.size() && handshake.get_expected_size() > 0; ++index) {
    handshake.consume_input(bytes.subspan(index, 1));
  }
}

class PeerAuthenticationTest : public testing::Test {
 protected:
  // Runs a new handshake and returns the bytes of both ends, in order. Flips one bit of them in transit.
  Buffer run_handshake(std::size_t damaged_offset = SIZE_MAX) {
    dialer_ = Handshake(dialer_identity_, 1, Purpose::kLink);
    acceptor_ = Handshake(acceptor_identity_);
    Buffer transcript;
    for (const auto& [sender, receiver] :
         {std::pair{&dialer_, &acceptor_}, {&acceptor_, &dialer_}, {&dialer_, &acceptor_}}) {
      const std::size_t start = transcript.size();
      std::ranges::copy(std::exchange(sender->get_output(), {}), std::back_inserter(transcript));
      if (damaged_offset >= start && damaged_offset < transcript.size()) transcript[damaged_offset] ^= 1;
      feed_handshake(*receiver, Bytes(transcript).subspan(start));
    }
    return transcript;
  }

  // Opens `stream` with `keys` and returns the other end of its socket.
  static FileDescriptor open_stream(MessageStream& stream, const SessionKeys& keys) {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "socketpair");
    stream.open({FileDescriptor(sockets[0]), keys});
    return FileDescriptor(sockets[1]);
  }

  // How many messages a stream with `keys` takes from `bytes`, and whether it stays open.
  std::pair<int, bool> receive_messages(const SessionKeys& keys, Bytes bytes) {
    const FileDescriptor wire = open_stream(stream_, keys);
    check_system_call(write(wire.get(), bytes.data(), bytes.size()), "write");
    stream_.read_input();
    int count = 0;
    while (stream_.take_message()) ++count;
    return {count, stream_.is_open()};
  }

  Identity dialer_identity_{0, generate_shared_key(), {{"format", "1"}}};
  Identity acceptor_identity_{1, dialer_identity_.key, dialer_identity_.items};
  Handshake dialer_{dialer_identity_};
  Handshake acceptor_{acceptor_identity_};
  MessageStream stream_;
};

TEST_F(PeerAuthenticationTest, AHandshakeWithAnyDamagedByteFails) {
  const std::size_t size = run_handshake().size();
  ASSERT_EQ(acceptor_.get_state(), State::kAuthenticated);
  ASSERT_EQ(dialer_.get_state(), State::kAuthenticated);
  for (std::size_t offset = 0; offset < size; ++offset) {
    run_handshake(offset);
    EXPECT_FALSE(dialer_.get_state() == State::kAuthenticated &&
                 acceptor_.get_state() == State::kAuthenticated)
        << offset;
  }
}

TEST_F(PeerAuthenticationTest, AReplayedOrReflectedProofIsRefused) {
  const Buffer transcript = run_handshake();
  const std::size_t hello_size = transcript.size() / 2 - sizeof(SharedKey);
  for (const bool is_reflected : {false, true}) {
    Handshake acceptor(acceptor_identity_);
    feed_handshake(acceptor, Bytes(transcript).first(hello_size));
    feed_handshake(acceptor,
                   Bytes(is_reflected ? Buffer(acceptor.get_output()) : transcript).last(sizeof(SharedKey)));
    EXPECT_EQ(acceptor.get_state(), State::kRefused);
  }
}

TEST_F(PeerAuthenticationTest, NamesAnotherProtocolVersion) {
  run_handshake(8);
  EXPECT_EQ(acceptor_.get_refusal(), "the peer protocol version is 1 on this node and 0 on the peer");
}

TEST_F(PeerAuthenticationTest, ComparesLongValuesInFull) {
  acceptor_identity_.items = dialer_identity_.items = {{"inside_prefixes", std::string(100'000, 'x')}};
  run_handshake();
  EXPECT_EQ(find_incompatibility(acceptor_identity_.items, acceptor_.get_peer_items()), std::nullopt);
  acceptor_identity_.items[0].value.back() = 'y';
  EXPECT_NE(find_incompatibility(acceptor_identity_.items, acceptor_.get_peer_items()), std::nullopt);
}

TEST_F(PeerAuthenticationTest, ADamagedReplayedOrReflectedMessageClosesTheStream) {
  run_handshake();
  const FileDescriptor wire = open_stream(stream_, dialer_.derive_session_keys());
  stream_.send_message(Buffer{1, 2}, Buffer{3});
  Buffer bytes(100);
  bytes.resize(read(wire.get(), bytes.data(), bytes.size()));
  const SessionKeys keys = acceptor_.derive_session_keys();
  EXPECT_EQ(receive_messages(keys, bytes), std::pair(1, true));
  for (std::uint8_t& byte : bytes) {
    byte ^= 1;
    EXPECT_EQ(receive_messages(keys, bytes), std::pair(0, false));
    byte ^= 1;
  }
  Buffer repeated = bytes;
  std::ranges::copy(bytes, std::back_inserter(repeated));
  EXPECT_EQ(receive_messages(keys, repeated), std::pair(1, false));
  EXPECT_EQ(receive_messages(dialer_.derive_session_keys(), bytes), std::pair(0, false));
  run_handshake();
  EXPECT_EQ(receive_messages(acceptor_.derive_session_keys(), bytes), std::pair(0, false));
}

TEST_F(PeerAuthenticationTest, ADatagramIsAcceptedOnceAndOnlyByItsReceiver) {
  run_handshake();
  DatagramCodec sender(dialer_.derive_session_keys());
  DatagramCodec receiver(acceptor_.derive_session_keys());
  const Buffer payload = {1, 2, 3};
  const DatagramHeader first = sender.create_header(0, payload);
  const DatagramHeader second = sender.create_header(0, payload);
  EXPECT_FALSE(receiver.accept_datagram(second, Buffer{1, 2, 4}));
  EXPECT_TRUE(receiver.accept_datagram(second, payload));
  EXPECT_TRUE(receiver.accept_datagram(first, payload));
  EXPECT_FALSE(receiver.accept_datagram(first, payload));
  EXPECT_FALSE(sender.accept_datagram(first, payload));
  run_handshake();
  EXPECT_FALSE(DatagramCodec(acceptor_.derive_session_keys()).accept_datagram(first, payload));
}

TEST(SharedKeyTest, ReadsWhatItWroteAndWhatAnEditorSaved) {
  const std::filesystem::path path = testing::TempDir() + "ftnat-key-" + std::to_string(getpid());
  create_shared_key_file(path);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  EXPECT_THROW(create_shared_key_file(path), InputError);
  const SharedKey key = load_shared_key(path);
  std::string digits;
  std::ifstream(path) >> digits;
  std::ranges::transform(digits, digits.begin(), toupper);
  std::ofstream(path) << "\xEF\xBB\xBF" << digits << "\r\n\r\n";
  EXPECT_EQ(load_shared_key(path), key);
  std::ofstream(path) << digits.substr(1) << 'g';
  EXPECT_THROW(load_shared_key(path), InputError);
  std::filesystem::remove(path);
  EXPECT_THROW(load_shared_key(path), InputError);
}

}  // namespace
}  // namespace ftnat::peer
