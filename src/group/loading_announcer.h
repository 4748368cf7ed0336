// The task that tells the peers that this node runs and is loading its state, so that they do not resume
// without it. It stands in for the link task until the Member exists, and discards what the peers send.
#pragma once

#include "base/task.h"
#include "group/messages.h"
#include "group/peer_network.h"

namespace ftnat::group {

class LoadingAnnouncer final : public Task, private PeerListener {
 public:
  LoadingAnnouncer(PeerNetwork& network, NodeIndex self) : network_(network), self_(self) {}

  MonotonicNs step(MonotonicNs now_ns) override {
    network_.poll(*this, 0);
    for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
      if (peer != self_) network_.send_datagram(peer, get_object_bytes(LoadingNotice()));
    }
    return now_ns + kIntervalNs;
  }

 private:
  static constexpr MonotonicNs kIntervalNs = 5 * kMillisecondNs;

  void handle_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void handle_message(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void handle_connection_reset(NodeIndex /*peer*/) override {}

  PeerNetwork& network_;
  const NodeIndex self_;
};

}  // namespace ftnat::group
