// Establishes authenticated connections on background threads, so that the link thread never waits for DNS,
// connect() or a handshake. Of each pair of nodes, the one with the lower index dials the link.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "peer/handshake_set.h"
#include "peer/socket_network.h"

namespace ftnat::peer {

// What the link thread must apply for one peer, in this order.
struct PeerUpdate {
  bool has_new_address = false;      // Forget the connection and the keys.
  std::optional<Endpoint> endpoint;  // Where datagrams go.
  std::optional<Session> session;    // Replaces the connection.
};

// Any thread calls any method.
class Connector {
 public:
  // `notify_link` is called when take_update() has something new.
  Connector(const PeerNetworkOptions& options, std::function<void()> notify_link);
  ~Connector();

  PeerUpdate take_update(NodeIndex peer);
  void report_lost_link(NodeIndex peer);
  void set_peer_address(NodeIndex peer, const HostPort& address);
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const;

  // Throws std::runtime_error.
  Session dial_bulk_session(NodeIndex peer);
  std::optional<Session> accept_bulk_session(std::uint32_t timeout_ms);

 private:
  struct Peer {
    HostPort address;
    std::optional<Endpoint> endpoint;  // What `address` last resolved to.
    bool has_link = false;
    PeerUpdate update;
    std::optional<std::string> refusal;
    MonotonicNs next_log_ns = 0;
  };

  void run_acceptor();
  // Resolves the peer's name while it has no link. Nothing else waits for DNS, so while that is slow or down,
  // links and bulk channels go to the last known endpoint.
  void run_resolver(NodeIndex peer);
  void run_dialer(NodeIndex peer);
  // Dials until there is a link, or the endpoint changes.
  void dial_link(NodeIndex peer, const Endpoint& endpoint);
  // These need mutex_.
  [[nodiscard]] bool needs_link(NodeIndex peer) const;
  std::optional<Session> admit_connection(PendingConnection& connection);
  void deliver_connection(PendingConnection& connection);

  Identity identity_;
  const std::vector<CompatibilityItem> group_items_;
  const Endpoint listen_endpoint_;
  const FileDescriptor listener_;
  const std::function<void()> notify_link_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  bool is_stopping_ = false;
  std::array<Peer, kGroupSize> peers_;
  std::deque<Session> bulk_sessions_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat::peer
