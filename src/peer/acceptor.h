// Listens on a TCP port and runs the handshakes of incoming connections on a thread of its own, so that no
// number of bad ones delays a thread that carries packets or the log.
#pragma once

#include <thread>

#include "base/threads.h"
#include "peer/handshake_set.h"

namespace ftnat::peer {

class Acceptor {
 public:
  using HelloFactory = std::function<Hello(NodeIndex peer, const Endpoint& remote)>;
  using ConnectionHandler = std::function<void(PendingConnection&)>;

  // The acceptor's thread calls both functions; `handle_connection` gets each finished handshake, whatever
  // its result. Throws std::system_error if `endpoint` is in use.
  Acceptor(const Endpoint& endpoint, const TlsOptions& tls_options, HelloFactory create_hello,
           ConnectionHandler handle_connection);
  ~Acceptor();

  // Any thread may read it. It advances at least four times in kHandshakeTimeoutNs.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }

 private:
  void accept_connections(const std::stop_token& stop_token);

  const TlsOptions tls_options_;
  const HelloFactory create_hello_;
  const ConnectionHandler handle_connection_;
  const FileDescriptor listener_;
  Counter step_count_;
  std::jthread thread_;
};

}  // namespace ftnat::peer
