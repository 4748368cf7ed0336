// One process's end of the peer network: lossy datagrams, one ordered connection to each peer, and bulk
// channels.
#pragma once

#include "group/peer_network.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class SimulatedNetwork final : public group::PeerNetwork {
 public:
  SimulatedNetwork(World& world, Process& process, NodeIndex self)
      : world_(world), process_(process), self_(self) {}
  ~SimulatedNetwork() override;

  // Connects to the peers that are reachable and not yet connected.
  void connect_peers();
  // Datagrams have passed in both directions since then.
  [[nodiscard]] MonotonicNs get_last_contact_ns() const { return std::min(last_sent_ns_, last_received_ns_); }

  void send_datagram(NodeIndex peer, Bytes payload) override;
  bool send_message(NodeIndex peer, Bytes header, Bytes body) override;
  [[nodiscard]] group::SegmentCounts get_segment_counts(NodeIndex peer) const override {
    return connections_[peer].outgoing ? connections_[peer].outgoing->get_segment_counts()
                                       : group::SegmentCounts();
  }
  void reset_connection(NodeIndex peer) override { replace_connection(peer, {}); }
  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override;
  void wake() override;
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override;
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override;
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return refusals_[peer];
  }
  void set_refusal(NodeIndex peer, std::string refusal) { refusals_[peer] = std::move(refusal); }

 private:
  class Channel;
  struct Connection {
    std::shared_ptr<SimulatedStream> outgoing;
    std::shared_ptr<SimulatedStream> incoming;
  };
  struct Arrival {
    enum class Kind : std::uint8_t { kDatagram, kMessage, kReset } kind;
    NodeIndex peer;
    Message datagram;
    std::shared_ptr<SimulatedStream> stream;  // That has the message.
  };

  [[nodiscard]] bool can_connect(NodeIndex peer) const;
  [[nodiscard]] Connection create_connection(NodeIndex peer, bool is_bulk) const;
  void replace_connection(NodeIndex peer, Connection connection);
  void add_arrival(Arrival arrival);

  World& world_;
  Process& process_;
  NodeIndex self_;
  std::array<Connection, kGroupSize> connections_;
  std::vector<Arrival> arrivals_;
  std::array<std::size_t, kGroupSize> unannounced_reset_counts_{};  // By peer.
  std::deque<std::unique_ptr<group::BulkChannel>> accepted_channels_;
  std::array<std::optional<std::string>, kGroupSize> refusals_;
  MonotonicNs last_sent_ns_ = 0;
  MonotonicNs last_received_ns_ = 0;
  bool is_woken_ = false;
};

}  // namespace ftnat::simulation
