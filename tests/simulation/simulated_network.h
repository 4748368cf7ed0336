// One process's end of the peer network: lossy datagrams, and one ordered connection to each peer.
#pragma once

#include <deque>

#include "group/peer_network.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class SimulatedNetwork final : public group::PeerNetwork {
 public:
  SimulatedNetwork(World& world, Process& process, NodeIndex self)
      : world_(world), process_(process), self_(self) {}

  // Connects to the peers that are reachable and not yet connected.
  void connect_peers();
  // How long the last poll() would have blocked; 0 if it delivered anything.
  [[nodiscard]] std::uint32_t get_idle_us() const { return idle_us_; }

  void send_datagram(NodeIndex peer, Bytes payload) override;
  bool send_message(NodeIndex peer, Bytes header, Bytes body) override;
  void reset_connection(NodeIndex peer) override;
  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override;
  void wake() override {}
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex) override { return nullptr; }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t) override { return nullptr; }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex) const override { return std::nullopt; }

 private:
  // One direction of a connection.
  struct Pipe {
    std::weak_ptr<Process> receiver;
    std::deque<std::vector<std::uint8_t>> messages;  // In flight.
    std::size_t unread_bytes = 0;
    bool is_first_sent = false;      // The first message is in transit or awaits retransmission,
    MonotonicNs blocked_end_ns = 0;  // until this time.
  };
  struct Connection {
    std::shared_ptr<Pipe> outgoing;
    std::shared_ptr<Pipe> incoming;
  };
  struct Arrival {
    enum class Kind : std::uint8_t { kDatagram, kMessage, kReset } kind;
    NodeIndex peer;
    std::vector<std::uint8_t> payload;
    std::shared_ptr<Pipe> pipe;
  };

  void add_arrival(Arrival arrival);
  static void deliver_message(World& world, NodeIndex sender, NodeIndex receiver,
                              const std::shared_ptr<Pipe>& pipe);

  World& world_;
  Process& process_;
  NodeIndex self_;
  std::array<Connection, kGroupSize> connections_;
  std::vector<Arrival> arrivals_;
  std::uint32_t idle_us_ = 0;
};

}  // namespace ftnat::simulation
