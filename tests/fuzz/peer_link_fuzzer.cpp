// Feeds the input to both ends of a handshake, to a message stream and to a datagram codec, where nothing may
// authenticate. Also sends it inside TLS, to the parsers of hellos and of message lengths.
#include "peer/datagram_codec.h"
#include "tests/peer/handshake_pair.h"

namespace ftnat::peer {
namespace {

const TlsOptions kDialerOptions{{}, "peer", 0};
const TlsOptions kAcceptorOptions{{}, "peer", 1};

void feed_handshakes(Bytes input) {
  HandshakePair pair(kDialerOptions, kAcceptorOptions);
  for (Handshake* handshake : {&pair.dialer, &pair.acceptor}) {
    const std::size_t consumed_bytes = handshake->consume_input(input);
    FTNAT_ASSERT(consumed_bytes == input.size() || handshake->is_finished());
    FTNAT_ASSERT(handshake->get_state() != Handshake::State::kAuthenticated);
  }
  Handshake acceptor(kAcceptorOptions, [](NodeIndex) { return Hello(); });
  send_raw_hello(kDialerOptions, acceptor, input);
  find_incompatibility({}, acceptor.get_peer_hello().items);
}

void feed_stream(Bytes input) {
  static MessageStream stream;
  HandshakePair pair(kDialerOptions, kAcceptorOptions);
  pair.exchange_bytes();
  const FileDescriptor wire = open_stream(stream, pair.acceptor);
  Buffer record(TlsSession::get_encrypted_limit(input.size()));
  send(wire.get(), record.data(), pair.dialer.take_tls_session().encrypt_record(input, record.data()), 0);
  FTNAT_ASSERT(stream.read_input());
  while (const auto message = stream.take_message()) FTNAT_ASSERT(message->size() < input.size());
  // Only the byte that completes kMinProgressBytes may count as progress, so it is sent by itself.
  for (bool may_progress = false; !input.empty(); may_progress = !may_progress) {
    const std::size_t size = may_progress ? 1 : std::min(input.size(), MessageStream::kMinProgressBytes - 1);
    send(wire.get(), input.data(), size, MSG_NOSIGNAL);
    FTNAT_ASSERT((!stream.read_input() || may_progress) && !stream.take_message());
    input = input.subspan(size);
  }
}

}  // namespace
}  // namespace ftnat::peer

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat::peer;
  if (size == 0) return 0;
  Buffer input(data, data + std::min(size, kMaxRecordBytes));
  feed_handshakes(input);
  feed_stream(input);
  FTNAT_ASSERT(find_datagram_source(input).value_or(0) < ftnat::kGroupSize);
  FTNAT_ASSERT(!DatagramCodec(DatagramKeys()).open_datagram(input));
  return 0;
}
