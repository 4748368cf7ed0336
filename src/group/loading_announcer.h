// The task that tells the peers that this node runs and is loading its state, so that they do not resume
// without it. It stands in for the link task until the Member exists, and only notes the peers' heartbeats.
#pragma once

#include <atomic>
#include <mutex>

#include "base/task.h"
#include "group/messages.h"
#include "group/peer_network.h"

namespace ftnat::group {

class LoadingAnnouncer final : public Task, private PeerListener {
 public:
  LoadingAnnouncer(PeerNetwork& network, NodeIndex self) : network_(network), self_(self) {}

  MonotonicNs step(MonotonicNs now_ns) override {
    now_ns_ = now_ns;
    if (!start_ns_) start_ns_ = now_ns;
    network_.poll(*this, 0);
    bool have_peers_loaded = true;
    bool awaits_peer = false;
    int voter_count = 0;
    bool has_primary = false;
    int admitted_count = 0;
    bool has_clean_starter = false;
    for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
      if (peer == self_) continue;
      const bool has_loaded = now_ns < heartbeat_end_ns_[peer];
      // A peer that knew this node's last process sends its summary only in answer to a notice.
      if (!has_load_failed_ || (has_loaded && !summaries_[peer]))
        network_.send_datagram(peer, get_object_bytes(LoadingNotice()));
      have_peers_loaded &= has_loaded;
      const Heartbeat& heartbeat = heartbeats_[peer];
      if (has_loaded && !is_peer_starting_[peer] &&
          heartbeat.state.admission_state == AdmissionState::kVoter &&
          heartbeat.has_flag(Heartbeat::kHasState)) {
        ++voter_count;
        has_primary |= heartbeat.state.is_serving;
      }
      admitted_count += has_loaded && !is_peer_starting_[peer] ? 1 : 0;
      has_clean_starter |= has_loaded && heartbeat.has_flag(Heartbeat::kHasCleanDisk);
      if (has_loaded && summaries_[peer]) continue;
      summaries_[peer].reset();
      awaits_peer |= now_ns < std::max(*start_ns_, notice_ns_[peer]) + kSilenceTimeoutNs;
    }
    have_peers_loaded_ = have_peers_loaded;
    are_both_peers_serving_ = voter_count == kGroupSize - 1 && has_primary;
    has_admitted_peer_ = admitted_count != 0;
    is_peer_without_quorum_ = admitted_count == 1 && !has_primary && !has_clean_starter;
    const std::lock_guard guard(mutex_);
    peer_states_ = awaits_peer ? std::nullopt : std::optional(summaries_);
    return now_ns + kIntervalNs;
  }
  // Whether both peers run and have loaded their states. Any thread may call it.
  [[nodiscard]] bool have_peers_loaded() const { return have_peers_loaded_; }
  // Whether both are voters with a state, and one is a serving primary. Any thread may call it.
  [[nodiscard]] bool are_both_peers_serving() const { return are_both_peers_serving_; }
  // Whether `peer` last said that it is loading or not admitted, and so no primary. Any thread may call it.
  [[nodiscard]] bool is_peer_starting(NodeIndex peer) const { return is_peer_starting_[peer]; }
  // Any thread may call these two.
  [[nodiscard]] bool has_admitted_peer() const { return has_admitted_peer_; }
  // Whether only one peer is admitted, does not serve, and needs this node for an election.
  [[nodiscard]] bool is_peer_without_quorum() const { return is_peer_without_quorum_; }
  // For a node that cannot load its state: those that its peers announce, or nothing while one may still be
  // loading. It ends this node's notices to loading peers, so that two such nodes do not wait for each other.
  // Any thread may call it.
  std::optional<StateSummaries> poll_peer_states() {
    has_load_failed_ = true;
    const std::lock_guard guard(mutex_);
    return peer_states_;
  }

 private:
  static constexpr MonotonicNs kIntervalNs = 5 * kMillisecondNs;
  static constexpr MonotonicNs kSilenceTimeoutNs = kSecondNs;

  void handle_datagram(NodeIndex peer, Bytes payload) override {
    if (parse_loading_notice(payload)) {
      notice_ns_[peer] = now_ns_;
      is_peer_starting_[peer] = true;
    }
    const std::optional<Heartbeat> heartbeat = parse_heartbeat(payload);
    if (!heartbeat) return;
    is_peer_starting_[peer] = !is_admitted(heartbeat->state.admission_state);
    heartbeats_[peer] = *heartbeat;
    heartbeat_end_ns_[peer] = now_ns_ + kSilenceTimeoutNs;
    summaries_[peer] = parse_state_summary(payload);
  }
  void handle_message(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void handle_connection_reset(NodeIndex /*peer*/) override {}

  PeerNetwork& network_;
  const NodeIndex self_;
  MonotonicNs now_ns_ = 0;
  std::array<MonotonicNs, kGroupSize> heartbeat_end_ns_{};
  std::array<Heartbeat, kGroupSize> heartbeats_;
  std::optional<MonotonicNs> start_ns_;
  std::array<MonotonicNs, kGroupSize> notice_ns_{};
  StateSummaries summaries_;
  std::atomic<bool> have_peers_loaded_{false};
  std::atomic<bool> are_both_peers_serving_{false};
  std::atomic<bool> has_admitted_peer_{false};
  std::atomic<bool> is_peer_without_quorum_{false};
  std::array<std::atomic<bool>, kGroupSize> is_peer_starting_{};
  std::atomic<bool> has_load_failed_{false};
  std::mutex mutex_;
  std::optional<StateSummaries> peer_states_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::group
