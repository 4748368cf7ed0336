// Samples the peers' wall clocks, for a ClockVote. It decorates the peer network, and its datagrams never
// reach the group protocol. A datagram from a peer triggers each request, so it needs no timer.
#pragma once

#include "base/clock.h"
#include "base/hash.h"
#include "base/threads.h"
#include "group/peer_network.h"
#include "peer/clock_vote.h"

namespace ftnat::peer {

class ClockExchange final : public group::PeerNetwork, private group::PeerListener {
 public:
  // `nonce` differs for each run of the node.
  ClockExchange(std::unique_ptr<group::PeerNetwork> network, NodeIndex self,
                const Clock& clock = kSystemClock, std::uint64_t nonce = generate_random_word())
      : network_(std::move(network)), clock_(clock), nonce_(nonce), vote_(self) {}

  // Only the link thread calls it.
  [[nodiscard]] VotedTime get_time(MonotonicNs now_ns) const;
  // Any thread. How far this node's wall clock was ahead of the voted time at the last sample.
  [[nodiscard]] std::int64_t get_own_offset_ms() const { return own_offset_ms_.get(); }

  // Delivers no datagram before the first sample, so that no node becomes the primary without one.
  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override;

  bool send_message(NodeIndex peer, Bytes header, Bytes body) override {
    return network_->send_message(peer, header, body);
  }
  void flush_messages() override { network_->flush_messages(); }
  [[nodiscard]] group::SegmentCounts get_segment_counts(NodeIndex peer) const override {
    return network_->get_segment_counts(peer);
  }
  void reset_connection(NodeIndex peer) override { network_->reset_connection(peer); }
  void send_datagram(NodeIndex peer, Bytes payload) override { network_->send_datagram(peer, payload); }
  void wake() override { network_->wake(); }
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    return network_->open_bulk_channel(peer);
  }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    return network_->accept_bulk_channel(timeout_ms);
  }
  [[nodiscard]] const Counter* find_accept_step_counter() const override {
    return network_->find_accept_step_counter();
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return network_->get_refusal(peer);
  }
  void set_peer_address(NodeIndex peer, const std::string& host, std::uint16_t port) override {
    network_->set_peer_address(peer, host, port);
  }

 private:
  void handle_datagram(NodeIndex peer, Bytes payload) override;
  void handle_message(NodeIndex peer, Bytes payload) override { listener_->handle_message(peer, payload); }
  void handle_connection_reset(NodeIndex peer) override { listener_->handle_connection_reset(peer); }
  // Returns false if `payload` is not a clock datagram.
  bool handle_clock_datagram(NodeIndex peer, Bytes payload, MonotonicNs now_ns);

  const std::unique_ptr<group::PeerNetwork> network_;
  const Clock& clock_;
  const std::uint64_t nonce_;
  // Owned by the link thread.
  ClockVote vote_;
  Relaxed<std::int64_t> own_offset_ms_;
  group::PeerListener* listener_ = nullptr;
  std::array<MonotonicNs, kGroupSize> next_request_ns_{};
};

}  // namespace ftnat::peer
