// The task that tells the peers that this node runs and is loading its state, so that they do not resume
// without it. It stands in for the link task until the Member exists, and only notes the peers' heartbeats.
#pragma once

#include <atomic>

#include "base/task.h"
#include "group/messages.h"
#include "group/peer_network.h"

namespace ftnat::group {

class LoadingAnnouncer final : public Task, private PeerListener {
 public:
  LoadingAnnouncer(PeerNetwork& network, NodeIndex self) : network_(network), self_(self) {}

  MonotonicNs step(MonotonicNs now_ns) override {
    now_ns_ = now_ns;
    network_.poll(*this, 0);
    bool have_peers_loaded = true;
    for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
      if (peer == self_) continue;
      network_.send_datagram(peer, get_object_bytes(LoadingNotice()));
      have_peers_loaded &= now_ns < heartbeat_end_ns_[peer];
    }
    have_peers_loaded_ = have_peers_loaded;
    return now_ns + kIntervalNs;
  }
  // Whether both peers run and have loaded their states. Any thread may call it.
  [[nodiscard]] bool have_peers_loaded() const { return have_peers_loaded_; }

 private:
  static constexpr MonotonicNs kIntervalNs = 5 * kMillisecondNs;

  void handle_datagram(NodeIndex peer, Bytes payload) override {
    if (parse_heartbeat(payload)) heartbeat_end_ns_[peer] = now_ns_ + kSecondNs;
  }
  void handle_message(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void handle_connection_reset(NodeIndex /*peer*/) override {}

  PeerNetwork& network_;
  const NodeIndex self_;
  MonotonicNs now_ns_ = 0;
  std::array<MonotonicNs, kGroupSize> heartbeat_end_ns_{};
  std::atomic<bool> have_peers_loaded_{false};
};

}  // namespace ftnat::group
