// Feeds the input to both ends of a handshake and to a message stream. Nothing may authenticate.
#include <sys/socket.h>

#include "base/errors.h"
#include "peer/message_stream.h"

namespace ftnat {
namespace {

void feed_handshake(peer::Handshake& handshake, Bytes input) {
  while (const std::size_t size = std::min(handshake.get_expected_size(), input.size())) {
    handshake.consume_input(input.first(size));
    input = input.subspan(size);
  }
  FTNAT_ASSERT(handshake.get_state() != peer::Handshake::State::kAuthenticated);
  if (handshake.get_state() == peer::Handshake::State::kAwaitingProof)
    peer::find_incompatibility({}, handshake.get_peer_items());
}

void feed_stream(Bytes input) {
  static peer::MessageStream stream;
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "socketpair");
  const FileDescriptor wire(sockets[1]);
  stream.open({FileDescriptor(sockets[0])});
  check_system_call(write(wire.get(), input.data(), input.size()), "write");
  while (stream.read_input()) FTNAT_ASSERT(!stream.take_message());
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  const peer::Identity identity{1, {}, {{"format", "1"}}};
  for (peer::Handshake handshake :
       {peer::Handshake(identity), peer::Handshake(identity, 0, peer::Purpose::kLink)}) {
    feed_handshake(handshake, {data, size});
  }
  feed_stream({data, size});
  return 0;
}
