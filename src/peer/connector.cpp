#include "peer/connector.h"

#include "base/clock.h"
#include "base/logging.h"
#include "base/name_resolution.h"
#include "base/threads.h"

namespace ftnat::peer {
namespace {

constexpr MonotonicNs kDialIntervalNs = 50 * kMillisecondNs;
constexpr std::chrono::nanoseconds kResolveInterval(kHandshakeTimeoutNs.get_value());
constexpr std::chrono::milliseconds kResolveRetryInterval(200);
constexpr std::size_t kMaxQueuedBulkCount = 16;

struct PeerParameters {
  std::uint64_t process_id = 0;
  std::uint32_t node = 0;
  // From an acceptor. If linked_process_id is not 0, it refuses every other process.
  Ipv4Address link_address;
  std::uint64_t linked_process_id = 0;
};
static_assert(std::has_unique_object_representations_v<PeerParameters>);

std::vector<std::uint8_t> encode_peer_parameters(const PeerParameters& parameters) {
  const Bytes bytes = get_object_bytes(parameters);
  return {bytes.begin(), bytes.end()};
}

PeerParameters parse_peer_parameters(const Hello& hello) {
  return hello.parameters.size() == sizeof(PeerParameters)
             ? load_unaligned<PeerParameters>(hello.parameters.data())
             : PeerParameters();
}

std::optional<std::string> find_refusal(const Handshake& handshake,
                                        const std::vector<CompatibilityItem>& items) {
  if (handshake.get_state() == Handshake::State::kRefused) return handshake.get_refusal();
  if (auto refusal = find_incompatibility(items, handshake.get_peer_hello().items)) return refusal;
  const PeerParameters local = parse_peer_parameters(handshake.get_local_hello());
  const PeerParameters remote = parse_peer_parameters(handshake.get_peer_hello());
  for (const auto& [acceptor, dialer] : {std::pair(local, remote), std::pair(remote, local)}) {
    if (acceptor.linked_process_id != 0 && acceptor.linked_process_id != dialer.process_id)
      return fmt::format("another machine, at {}, is connected as node {}", to_string(acceptor.link_address),
                         dialer.node);
  }
  return std::nullopt;
}

}  // namespace

Connector::Connector(const PeerNetworkOptions& options, std::function<void()> notify_link)
    : tls_options_{options.key, "peer", options.self},
      group_items_(options.compatibility_items),
      listen_endpoint_(get_listen_endpoint(options.addresses[options.self])),
      notify_link_(std::move(notify_link)) {
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) peers_[peer].address = options.addresses[peer];
  acceptor_.emplace(listen_endpoint_, tls_options_, std::bind_front(&Connector::create_accepting_hello, this),
                    [this](PendingConnection& connection) {
                      const std::lock_guard lock(mutex_);
                      deliver_connection(connection);
                    });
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
}

Handshake Connector::create_dialing_handshake(NodeIndex peer, Purpose purpose) const {
  const auto create_hello = [this, purpose](NodeIndex index) {
    const std::lock_guard lock(mutex_);
    return Hello{purpose, list_items(index), encode_peer_parameters({process_id_, tls_options_.self})};
  };
  std::unique_lock lock(mutex_);
  const TlsOptions options = peers_[peer].key_selector.select_key(tls_options_);
  lock.unlock();
  return {options, create_hello, peer};
}

// A machine may be replaced by one with its host name, and then boot again. DNS decides between the two.
Hello Connector::create_accepting_hello(NodeIndex peer, const Endpoint& remote) {
  const std::lock_guard lock(mutex_);
  Peer& state = peers_[peer];
  PeerParameters parameters{process_id_, tls_options_.self};
  if (state.has_link && state.endpoint && state.endpoint->address == state.link_address &&
      remote.address != state.link_address) {
    parameters.linked_process_id = state.link_process_id;
    parameters.link_address = state.link_address;
    state.has_other_dialer = true;
    changed_.notify_all();
  }
  return {.items = list_items(peer), .parameters = encode_peer_parameters(parameters)};
}

// Each end states both addresses. So a replaced machine that returns with the old one is refused, and knows.
std::vector<CompatibilityItem> Connector::list_items(NodeIndex peer) const {
  std::vector<CompatibilityItem> items = group_items_;
  for (const NodeIndex node : {peer, tls_options_.self})
    items.push_back({fmt::format("the address of node {}", node), to_string(peers_[node].address)});
  return items;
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
  if (peer == tls_options_.self || peers_[peer].address == address) return;
  peers_[peer] = {.address = address, .update = {.has_new_address = true}};
  changed_.notify_all();
  notify_link_();
}

std::optional<std::string> Connector::get_refusal(NodeIndex peer) const {
  const std::lock_guard lock(mutex_);
  return peers_[peer].refusal;
}

std::optional<Session> Connector::advance_bulk_dial(NodeIndex peer, HandshakeSet& handshakes) {
  std::unique_lock lock(mutex_);
  const std::optional<Endpoint> endpoint = peers_[peer].endpoint;
  if (!endpoint && !peers_[peer].refusal) return std::nullopt;  // The resolver has no result yet.
  lock.unlock();
  if (endpoint && handshakes.is_empty()) {
    handshakes.dial_peer(listen_endpoint_.address, *endpoint, create_dialing_handshake(peer, Purpose::kBulk));
  }
  std::optional<PendingConnection> connection = handshakes.advance_handshakes(0);
  if (!handshakes.is_empty()) return std::nullopt;
  lock.lock();
  if (auto session = connection ? admit_connection(*connection) : std::nullopt) return session;
  throw std::runtime_error(fmt::format("cannot connect to node {} at {}: {}", peer,
                                       to_string(peers_[peer].address),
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

void Connector::run_resolver(NodeIndex peer) {
  configure_thread("peer-resolve", {});
  Peer& state = peers_[peer];
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const HostPort address = state.address;
    state.has_other_dialer = false;
    const auto is_outdated = [&] { return is_stopping_ || address != state.address; };
    lock.unlock();
    const auto endpoint = resolve_endpoint(address, [this] {
      const std::lock_guard guard(mutex_);
      return is_stopping_;
    });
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
    changed_.wait(lock, [&] {
      return is_outdated() || !state.has_link || !state.endpoint ||
             state.endpoint->address != state.link_address || state.has_other_dialer;
    });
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
  dial_until(
      listen_endpoint_.address, endpoint, kDialIntervalNs,
      [&] { return create_dialing_handshake(peer, Purpose::kLink); },
      [&](std::optional<PendingConnection> connection) {
        const std::lock_guard lock(mutex_);
        if (connection) deliver_connection(*connection);
        return !needs_link(peer) || peers_[peer].endpoint != endpoint;
      });
}

std::optional<Session> Connector::admit_connection(PendingConnection& connection) {
  Handshake& handshake = connection.handshake;
  if (handshake.get_state() == Handshake::State::kMalformed) return std::nullopt;
  const NodeIndex index = handshake.get_peer();
  Peer& peer = peers_[index];
  if (peer.key_selector.record_handshake(handshake, tls_options_.key)) return std::nullopt;
  const std::optional<std::string> refusal = find_refusal(handshake, list_items(index));
  const MonotonicNs now_ns = get_monotonic_ns();
  if (!refusal) {
    peer.refusal.reset();
    return Session{std::move(connection.socket), handshake.take_tls_session(), now_ns - connection.start_ns,
                   index, is_loopback_address(connection.remote.address)};
  }
  if (!peer.has_link) peer.refusal = refusal;
  if (now_ns >= peer.next_log_ns) {
    peer.next_log_ns = now_ns + kSocketLogIntervalNs;
    log_warning("refused a connection with node {}: {}", index, *refusal);
  }
  return std::nullopt;
}

void Connector::deliver_connection(PendingConnection& connection) {
  std::optional<Session> session = admit_connection(connection);
  if (!session) return;
  if (connection.handshake.get_peer_hello().purpose == Purpose::kBulk) {
    if (bulk_sessions_.size() == kMaxQueuedBulkCount) bulk_sessions_.pop_front();
    bulk_sessions_.push_back(std::move(*session));
    changed_.notify_all();
    return;
  }
  Peer& peer = peers_[connection.handshake.get_peer()];
  peer.update.codec.emplace(session->tls.export_keys("datagram"));
  peer.update.session = std::move(session);
  peer.has_link = true;
  peer.link_address = connection.remote.address;
  peer.link_process_id = parse_peer_parameters(connection.handshake.get_peer_hello()).process_id;
  changed_.notify_all();
  notify_link_();
}

}  // namespace ftnat::peer
