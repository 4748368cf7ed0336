// Both ends of a handshake in memory, and message streams on socket pairs.
#pragma once

#include <sys/socket.h>

#include <algorithm>

#include "base/errors.h"
#include "peer/handshake.h"
#include "peer/message_stream.h"

namespace ftnat::peer {

using Buffer = std::vector<std::uint8_t>;

bool contains_bytes(Bytes bytes, const auto& pattern) {
  return std::search(bytes.begin(), bytes.end(), pattern.begin(), pattern.end()) != bytes.end();
}

struct HandshakePair {
  // The dialer expects node 1.
  HandshakePair(const TlsOptions& dialer_context, const TlsOptions& acceptor_context, const Hello& hello = {})
      : dialer(
            dialer_context, [hello](NodeIndex) { return hello; }, 1),
        acceptor(acceptor_context, [hello](NodeIndex) { return hello; }) {}

  // Delivers each end's output to the other in turn, a few bytes at a time, and returns all of it in order.
  // Flips one bit of the byte at damaged_offset in transit.
  Buffer exchange_bytes(std::size_t damaged_offset = SIZE_MAX) {
    Buffer transcript;
    for (Handshake *sender = &dialer, *receiver = &acceptor; !sender->get_output().empty();
         std::swap(sender, receiver)) {
      const std::size_t start = transcript.size();
      std::ranges::copy(std::exchange(sender->get_output(), {}), std::back_inserter(transcript));
      if (damaged_offset >= start && damaged_offset < transcript.size()) transcript[damaged_offset] ^= 1;
      for (std::size_t offset = start; offset < transcript.size(); offset += 7) {
        receiver->consume_input(
            Bytes(transcript).subspan(offset, std::min<std::size_t>(7, transcript.size() - offset)));
      }
    }
    return transcript;
  }

  Handshake dialer;
  Handshake acceptor;
};

// Completes TLS with `acceptor`, and then sends it `plaintext`, of one record, in place of a hello.
inline void send_raw_hello(const TlsOptions& tls_options, Handshake& acceptor, Bytes plaintext) {
  TlsSession client(tls_options, TlsSession::Role::kClient);
  Buffer output(TlsSession::get_encrypted_limit(kMaxRecordBytes));
  for (int flight = 0; flight < 2; ++flight) {
    RecordBuffers buffers{acceptor.get_output(), output};
    client.negotiate(buffers);
    acceptor.consume_input({output.data(), buffers.output.data()});
  }
  acceptor.consume_input({output.data(), client.encrypt_record(plaintext, output.data())});
}

inline std::pair<FileDescriptor, FileDescriptor> create_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

// Opens `stream` with the session of `handshake`, and returns the other end of its socket.
inline FileDescriptor open_stream(MessageStream& stream, Handshake& handshake) {
  auto sockets = create_socket_pair();
  stream.open({std::move(sockets.first), handshake.take_tls_session()});
  return std::move(sockets.second);
}

}  // namespace ftnat::peer
