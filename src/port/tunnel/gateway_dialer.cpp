#include "port/tunnel/gateway_dialer.h"

#include "base/clock.h"
#include "base/logging.h"
#include "base/name_resolution.h"
#include "port/tunnel/data_socket.h"

namespace ftnat::port {
namespace {

// Adds to the outage of a gateway's restart.
constexpr MonotonicNs kDialIntervalNs = 5 * kMillisecondNs;
// Limits the handshakes with a gateway that refuses the node, or whose datagrams do not arrive.
constexpr std::chrono::milliseconds kHandshakeInterval(20);
constexpr std::chrono::milliseconds kGatewayResolveInterval(500);

}  // namespace

GatewayDialer::GatewayDialer(const TunnelOptions& options, NodeIndex self, HostPort address,
                             const TunnelParameters& parameters)
    : options_(options),
      address_(std::move(address)),
      tls_options_{options.key, kTunnelService, self},
      parameters_(parameters),
      resolver_thread_([this] { run_resolver(); }),
      thread_([this] { run_dialer(); }) {}

GatewayDialer::~GatewayDialer() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void GatewayDialer::set_gateway_silent(bool is_silent, Epoch member_epoch) {
  const std::lock_guard lock(mutex_);
  member_epoch_ = member_epoch;
  if (!std::exchange(should_dial_, is_silent && !new_session_) && should_dial_) changed_.notify_all();
}

std::optional<TunnelSession> GatewayDialer::take_session() {
  const std::lock_guard lock(mutex_);
  return std::exchange(new_session_, std::nullopt);
}

void GatewayDialer::run_resolver() {
  configure_thread("tunnel-resolve", {});
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, [this] { return is_stopping_ || should_dial_; }), !is_stopping_) {
    lock.unlock();
    const std::optional<Endpoint> gateway = resolve_endpoint(address_, [this] {
      const std::lock_guard guard(mutex_);
      return is_stopping_;
    });
    is_unresolved_.set(!gateway);
    lock.lock();
    if (gateway) gateway_ = gateway;
    changed_.notify_all();
    changed_.wait_for(lock, kGatewayResolveInterval, [this] { return is_stopping_; });
  }
}

void GatewayDialer::run_dialer() {
  configure_thread("tunnel-dial", {});
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, [this] { return is_stopping_ || (should_dial_ && gateway_); }), !is_stopping_) {
    const Endpoint gateway = gateway_.value_or(Endpoint());
    lock.unlock();
    dial_gateway(gateway);
    lock.lock();
    changed_.wait_for(lock, kHandshakeInterval, [this] { return is_stopping_; });
  }
}

void GatewayDialer::dial_gateway(const Endpoint& gateway) {
  parameters_.mtu = find_route_mtu(gateway, options_.max_mtu);
  const auto create_hello = [this](NodeIndex) {
    const std::lock_guard lock(mutex_);
    parameters_.member_epoch = member_epoch_;
    return create_tunnel_hello(options_, tls_options_.self, parameters_);
  };
  peer::dial_until(
      get_listen_endpoint(address_).address, gateway, kDialIntervalNs,
      [&] { return peer::Handshake(key_selector_.select_key(tls_options_), create_hello, kGatewayIndex); },
      [&](std::optional<peer::PendingConnection> connection) {
        if (connection) handle_connection(*connection);
        const std::lock_guard lock(mutex_);
        return connection || !should_dial_ || gateway_ != gateway || is_stopping_;
      });
}

void GatewayDialer::handle_connection(const peer::PendingConnection& connection) {
  if (key_selector_.record_handshake(connection.handshake, tls_options_.key)) return;
  if (const std::optional<std::string> refusal = find_tunnel_refusal(connection.handshake)) {
    if (get_monotonic_ns() < next_log_ns_) return;
    next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
    log_warning("tunnel: the gateway at {} refuses this node: {}", to_string(address_), *refusal);
  } else if (std::optional<TunnelSession> session = create_tunnel_session(connection)) {
    parameters_.current_session_id = session->id;
    const std::lock_guard lock(mutex_);
    new_session_ = std::move(session);
    should_dial_ = false;
  }
}

}  // namespace ftnat::port
