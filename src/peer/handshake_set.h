// Runs a bounded number of handshakes at once on non-blocking sockets. One thread uses a set.
#pragma once

#include <list>

#include "base/socket.h"
#include "peer/handshake.h"

namespace ftnat::peer {

constexpr MonotonicNs kHandshakeTimeoutNs = 2 * kSecondNs;

struct PendingConnection {
  FileDescriptor socket;
  Endpoint remote;
  Handshake handshake;
  MonotonicNs start_ns;
};

// Before `socket` connects to `destination`: limits both directions to packets of 1,500 bytes, the size that
// the group probes. The loopback interface has no path that could drop larger ones.
void limit_segment_size(const FileDescriptor& socket, Ipv4Address destination);

class HandshakeSet {
 public:
  // A full set drops its oldest connection that has not sent a PSK identity, or else its oldest.
  void add_connection(FileDescriptor socket, const Endpoint& remote, Handshake handshake);
  // Starts a connection from `source` to `destination`. A failure just leaves the set unchanged.
  void dial_peer(Ipv4Address source, const Endpoint& destination, Handshake handshake);
  // Waits up to timeout_ns for progress or for `other_descriptor` to be readable. Returns at most one
  // connection whose handshake has reached a final state. Drops those that failed or timed out.
  std::optional<PendingConnection> advance_handshakes(MonotonicNs timeout_ns, int other_descriptor = -1);
  // Only waits. Returns the events of each connection, and then those of `other_descriptor`.
  std::vector<pollfd> wait_for_sockets(MonotonicNs timeout_ns, int other_descriptor = -1);
  [[nodiscard]] bool is_empty() const { return connections_.empty(); }
  [[nodiscard]] int get_pending_count() const { return static_cast<int>(connections_.size()); }

 private:
  std::list<PendingConnection> connections_;  // Oldest first.
};

// Starts an attempt every interval_ns while older ones continue, so that neither TCP's SYN back-off nor a
// long round trip delays a connection. The interval grows with the pending attempts, up to 50 ms: otherwise
// on a long round trip new attempts would evict each older one, at either end, before it finishes.
// Returns once `is_done` says so, which is called with each finished handshake, and without one at least once
// in each interval.
void dial_until(Ipv4Address source, const Endpoint& destination, MonotonicNs interval_ns,
                const std::function<Handshake()>& create_handshake,
                const std::function<bool(std::optional<PendingConnection>)>& is_done);

bool is_loopback_address(Ipv4Address address);

}  // namespace ftnat::peer
