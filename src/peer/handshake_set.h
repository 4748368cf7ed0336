// Runs a bounded number of handshakes at once on non-blocking sockets. One thread uses a set.
#pragma once

#include <list>

#include "base/socket.h"
#include "peer/message_stream.h"

namespace ftnat::peer {

constexpr MonotonicNs kHandshakeTimeoutNs = 2'000'000'000;

struct PendingConnection {
  FileDescriptor socket;
  Handshake handshake;
  MonotonicNs start_ns;
};

class HandshakeSet {
 public:
  // A full set drops its oldest connection that has not sent a hello, or else its oldest.
  void add_connection(FileDescriptor socket, Handshake handshake);
  // Starts a connection from `source` to `destination`. A failure just leaves the set unchanged.
  void dial_peer(Ipv4Address source, const Endpoint& destination, Handshake handshake);
  // Waits up to timeout_ns for progress or for `other_descriptor` to be readable. Returns at most one
  // connection whose handshake has reached a final state. Drops those that failed or timed out.
  std::optional<PendingConnection> advance_handshakes(MonotonicNs timeout_ns, int other_descriptor = -1);
  [[nodiscard]] bool is_empty() const { return connections_.empty(); }

 private:
  std::list<PendingConnection> connections_;  // Oldest first.
};

}  // namespace ftnat::peer
