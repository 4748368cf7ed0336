#include "peer/acceptor.h"

#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::peer {

Acceptor::Acceptor(const Endpoint& endpoint, const TlsOptions& tls_options, HelloFactory create_hello,
                   ConnectionHandler handle_connection)
    : tls_options_(tls_options),
      create_hello_(std::move(create_hello)),
      handle_connection_(std::move(handle_connection)),
      listener_(create_bound_socket(SOCK_STREAM, endpoint)) {
  check_system_call(listen(listener_.get(), SOMAXCONN), "listen on " + to_string(endpoint));
  thread_ = std::jthread([this](const std::stop_token& stop_token) { accept_connections(stop_token); });
}

Acceptor::~Acceptor() {
  thread_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);  // Wakes the thread.
}

void Acceptor::accept_connections(const std::stop_token& stop_token) {
  constexpr MonotonicNs kRetryIntervalNs = 50 * kMillisecondNs;
  configure_thread("peer-accept", {});
  HandshakeSet handshakes;
  while (!stop_token.stop_requested()) {
    step_count_.add();
    if (auto connection = handshakes.advance_handshakes(kHandshakeTimeoutNs / 4, listener_.get())) {
      handle_connection_(*connection);
    }
    sockaddr_in address{};
    socklen_t size = sizeof address;
    FileDescriptor socket(
        accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      const Endpoint remote = to_endpoint(address);
      const auto create_hello = [this, remote](NodeIndex peer) { return create_hello_(peer, remote); };
      handshakes.add_connection(std::move(socket), remote, Handshake(tls_options_, create_hello));
    } else if (errno == EMFILE || errno == ENFILE) {
      wait_for_events({}, kRetryIntervalNs);  // The listener stays readable.
    }
  }
}

}  // namespace ftnat::peer
