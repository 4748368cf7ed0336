// PeerNetwork on sockets: UDP for datagrams and TCP for messages, on the same port number.
#pragma once

#include "base/socket.h"
#include "group/peer_network.h"
#include "peer/handshake.h"

namespace ftnat::peer {

struct PeerNetworkOptions {
  NodeIndex self = 0;
  // A peer is refused unless it and this node spell its address alike.
  std::array<HostPort, kGroupSize> addresses;
  KeyRing key;
  std::vector<CompatibilityItem> compatibility_items;  // At most 50.
  // A connection that is silent for this long, plus twice its handshake time, is replaced. That is sooner
  // than TCP's first retransmission, so a healed partition never waits for TCP's back-off.
  MonotonicNs silence_timeout_ns = 150 * kMillisecondNs;
  std::uint64_t bulk_rate_bytes_per_s = 250'000'000;  // See bulk_window.h.
};

// Throws std::system_error if the node's port is in use. The link thread must call poll() at least every
// 100 ms, or the peers take the connection for dead and replace it.
std::unique_ptr<group::PeerNetwork> create_socket_network(const PeerNetworkOptions& options);

}  // namespace ftnat::peer
