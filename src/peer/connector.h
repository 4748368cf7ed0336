// Establishes TLS connections on background threads, so that the link thread never waits for DNS,
// connect() or a handshake. Of each pair of nodes, the one with the lower index dials the link.
#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "base/futex_condition.h"
#include "base/hash.h"
#include "base/threads.h"
#include "base/watched_mutex.h"
#include "peer/acceptor.h"
#include "peer/datagram_codec.h"
#include "peer/key_selector.h"
#include "peer/message_stream.h"
#include "peer/socket_network.h"

namespace ftnat::peer {

// What the link thread must apply for one peer, in this order.
struct PeerUpdate {
  bool has_new_address = false;        // Forget the connection and the keys.
  std::optional<Endpoint> endpoint;    // Where datagrams go.
  std::optional<Session> session;      // Replaces the connection.
  std::optional<DatagramCodec> codec;  // Comes with `session`.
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

  // One step of opening a bulk connection, without waiting. `handshakes` starts empty, and holds the state
  // between calls. Throws std::runtime_error once the attempt has failed.
  std::optional<Session> advance_bulk_dial(NodeIndex peer, HandshakeSet& handshakes);
  std::optional<Session> accept_bulk_session(std::uint32_t timeout_ms);
  [[nodiscard]] const Counter& get_accept_step_counter() const {
    return acceptor_.value().get_step_counter();
  }

 private:
  struct Peer {
    HostPort address;
    std::optional<Endpoint> endpoint;  // What `address` last resolved to.
    bool has_link = false;
    Ipv4Address link_address;           // The other end of the last link.
    std::uint64_t link_process_id = 0;  // That process may dial from another address.
    bool has_other_dialer = false;      // One was refused since the last resolution began.
    KeySelector key_selector;
    PeerUpdate update;
    std::optional<std::string> refusal;
    MonotonicNs next_log_ns = 0;
  };

  [[nodiscard]] Handshake create_dialing_handshake(NodeIndex peer, Purpose purpose) const;
  [[nodiscard]] Hello create_accepting_hello(NodeIndex peer, const Endpoint& remote);
  // Resolves the peer's name while it has no link, or connects from another address. Nothing else waits for
  // DNS, so while that is slow or down, links and bulk channels go to the last known endpoint.
  void run_resolver(NodeIndex peer);
  void run_dialer(NodeIndex peer);
  // Dials until there is a link, or the endpoint changes.
  void dial_link(NodeIndex peer, const Endpoint& endpoint);
  // These need mutex_.
  [[nodiscard]] bool needs_link(NodeIndex peer) const;
  [[nodiscard]] std::vector<CompatibilityItem> list_items(NodeIndex peer) const;
  std::optional<Session> admit_connection(PendingConnection& connection);
  void deliver_connection(PendingConnection& connection);

  const TlsOptions tls_options_;
  const std::uint64_t process_id_ = generate_random_word() | 1;
  const std::vector<CompatibilityItem> group_items_;
  const Endpoint listen_endpoint_;
  const std::function<void()> notify_link_;

  mutable WatchedMutex mutex_;
  FutexCondition changed_;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::array<Peer, kGroupSize> peers_ GUARDED_BY(mutex_);
  std::deque<Session> bulk_sessions_ GUARDED_BY(mutex_);
  // Last: these threads use the members above.
  std::optional<Acceptor> acceptor_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat::peer
