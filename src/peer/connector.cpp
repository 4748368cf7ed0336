#include "peer/connector.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::peer {
namespace {

// A new attempt starts at this interval while older ones continue, so that neither TCP's SYN back-off nor a
// long round trip delays a reconnection.
constexpr MonotonicNs kDialIntervalNs = 50'000'000;
constexpr std::chrono::nanoseconds kResolveInterval(kHandshakeTimeoutNs);
constexpr std::chrono::milliseconds kResolveRetryInterval(200);
constexpr std::size_t kMaxQueuedBulkCount = 16;

// Each node states its own address. A replaced machine that returns states the old one, and is refused.
std::vector<CompatibilityItem> add_address_item(std::vector<CompatibilityItem> items, NodeIndex node,
                                                const HostPort& address) {
  items.push_back({fmt::format("the address of node {}", node), to_string(address)});
  return items;
}

}  // namespace

Connector::Connector(const PeerNetworkOptions& options, std::function<void()> notify_link)
    : identity_{options.self, options.key,
                add_address_item(options.compatibility_items, options.self, options.addresses[options.self])},
      group_items_(options.compatibility_items),
      listen_endpoint_(get_listen_endpoint(options.addresses[options.self])),
      listener_(create_bound_socket(SOCK_STREAM, listen_endpoint_)),
      notify_link_(std::move(notify_link)) {
  check_system_call(listen(listener_.get(), SOMAXCONN), "listen on " + to_string(listen_endpoint_));
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) peers_[peer].address = options.addresses[peer];
  threads_.emplace_back([this] { run_acceptor(); });
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    if (peer == options.self) continue;
    threads_.emplace_back([this, peer] { run_resolver(peer); });
    if (options.self < peer) threads_.emplace_back([this, peer] { run_dialer(peer); });
  }
}

Connector::~Connector() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  shutdown(listener_.get(), SHUT_RDWR);  // Wakes the acceptor.
}

PeerUpdate Connector::take_update(NodeIndex peer) {
  const std::lock_guard lock(mutex_);
  return std::exchange(peers_[peer].update, {});
}

void Connector::report_lost_link(NodeIndex peer) {
  const std::lock_guard lock(mutex_);
  peers_[peer].has_link = peers_[peer].update.session.has_value();
  changed_.notify_all();
}

void Connector::set_peer_address(NodeIndex peer, const HostPort& address) {
  const std::lock_guard lock(mutex_);
  if (peer == identity_.index || peers_[peer].address == address) return;
  peers_[peer] = {.address = address, .update = {.has_new_address = true}};
  changed_.notify_all();
  notify_link_();
}

std::optional<std::string> Connector::get_refusal(NodeIndex peer) const {
  const std::lock_guard lock(mutex_);
  return peers_[peer].refusal;
}

Session Connector::dial_bulk_session(NodeIndex peer) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kResolveRetryInterval, [&] { return peers_[peer].endpoint.has_value(); });
  const HostPort address = peers_[peer].address;
  const std::optional<Endpoint> endpoint = peers_[peer].endpoint;
  lock.unlock();
  HandshakeSet handshakes;
  if (endpoint) {
    handshakes.dial_peer(listen_endpoint_.address, *endpoint, Handshake(identity_, peer, Purpose::kBulk));
  }
  std::optional<PendingConnection> connection;
  while (!connection && !handshakes.is_empty()) connection = handshakes.advance_handshakes(kDialIntervalNs);
  lock.lock();
  if (auto session = connection ? admit_connection(*connection) : std::nullopt) return std::move(*session);
  throw std::runtime_error(fmt::format("cannot connect to node {} at {}: {}", peer, to_string(address),
                                       peers_[peer].refusal.value_or("no answer")));
}

std::optional<Session> Connector::accept_bulk_session(std::uint32_t timeout_ms) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, std::chrono::milliseconds(timeout_ms),
                         [this] { return !bulk_sessions_.empty(); })) {
    return std::nullopt;
  }
  Session session = std::move(bulk_sessions_.front());
  bulk_sessions_.pop_front();
  return session;
}

void Connector::run_acceptor() {
  configure_thread("peer-accept", {});
  HandshakeSet handshakes;
  while (true) {
    auto connection = handshakes.advance_handshakes(kHandshakeTimeoutNs / 4, listener_.get());
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) return;
      if (connection) deliver_connection(*connection);
    }
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      handshakes.add_connection(std::move(socket), Handshake(identity_));
    } else if (errno == EMFILE || errno == ENFILE) {
      wait_for_events({}, kDialIntervalNs);  // The listener stays readable.
    }
  }
}

void Connector::run_resolver(NodeIndex peer) {
  configure_thread("peer-resolve", {});
  Peer& state = peers_[peer];
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const HostPort address = state.address;
    const auto is_outdated = [&] { return is_stopping_ || address != state.address; };
    lock.unlock();
    const auto endpoint = resolve_endpoint(address);
    lock.lock();
    if (is_outdated()) continue;
    if (endpoint) {
      state.endpoint = state.update.endpoint = endpoint;
      changed_.notify_all();
      notify_link_();
    } else if (!state.has_link) {
      state.refusal = fmt::format("cannot resolve the host name {}", address.host);
    }
    changed_.wait_for(lock, endpoint ? kResolveInterval : kResolveRetryInterval, is_outdated);
    changed_.wait(lock, [&] { return is_outdated() || !state.has_link || !state.endpoint; });
  }
}

void Connector::run_dialer(NodeIndex peer) {
  configure_thread("peer-dial", {});
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, [&] { return is_stopping_ || needs_link(peer); }), !is_stopping_) {
    const Endpoint endpoint = peers_[peer].endpoint.value_or(Endpoint());
    lock.unlock();
    dial_link(peer, endpoint);
    lock.lock();
  }
}

bool Connector::needs_link(NodeIndex peer) const {
  return !is_stopping_ && !peers_[peer].has_link && peers_[peer].endpoint;
}

void Connector::dial_link(NodeIndex peer, const Endpoint& endpoint) {
  HandshakeSet handshakes;
  for (MonotonicNs next_dial_ns = 0;;) {
    const MonotonicNs now_ns = get_monotonic_ns();
    if (now_ns >= next_dial_ns) {
      next_dial_ns = now_ns + kDialIntervalNs;
      handshakes.dial_peer(listen_endpoint_.address, endpoint, Handshake(identity_, peer, Purpose::kLink));
    }
    auto connection = handshakes.advance_handshakes(next_dial_ns - now_ns);
    const std::lock_guard lock(mutex_);
    if (connection) deliver_connection(*connection);
    if (!needs_link(peer) || peers_[peer].endpoint != endpoint) return;
  }
}

std::optional<Session> Connector::admit_connection(PendingConnection& connection) {
  const Handshake& handshake = connection.handshake;
  if (handshake.get_state() == Handshake::State::kMalformed) return std::nullopt;
  const NodeIndex index = handshake.get_peer();
  Peer& peer = peers_[index];
  const std::optional<std::string> refusal =
      handshake.get_state() == Handshake::State::kRefused
          ? handshake.get_refusal()
          : find_incompatibility(add_address_item(group_items_, index, peer.address),
                                 handshake.get_peer_items());
  const MonotonicNs now_ns = get_monotonic_ns();
  if (!refusal) {
    peer.refusal.reset();
    return Session{std::move(connection.socket), handshake.derive_session_keys(),
                   now_ns - connection.start_ns};
  }
  if (!peer.has_link) peer.refusal = refusal;
  if (now_ns >= peer.next_log_ns) {
    peer.next_log_ns = now_ns + kSocketLogIntervalNs;
    spdlog::warn("refused a connection with node {}: {}", index, *refusal);
  }
  return std::nullopt;
}

void Connector::deliver_connection(PendingConnection& connection) {
  std::optional<Session> session = admit_connection(connection);
  if (!session) return;
  if (connection.handshake.get_purpose() == Purpose::kBulk) {
    if (bulk_sessions_.size() == kMaxQueuedBulkCount) bulk_sessions_.pop_front();
    bulk_sessions_.push_back(std::move(*session));
    changed_.notify_all();
    return;
  }
  Peer& peer = peers_[connection.handshake.get_peer()];
  peer.update.session = std::move(session);
  peer.has_link = true;
  notify_link_();
}

}  // namespace ftnat::peer
