#include "port/tunnel/gateway_dialer.h"

#include "base/clock.h"
#include "base/logging.h"

namespace ftnat::port {
namespace {

// Adds to the outage of a gateway's restart.
constexpr MonotonicNs kDialIntervalNs = 5 * kMillisecondNs;
// Limits the handshakes with a gateway that refuses the node, or whose datagrams do not arrive.
constexpr std::chrono::milliseconds kHandshakeInterval(20);

}  // namespace

GatewayDialer::GatewayDialer(const TunnelOptions& options, NodeIndex self, HostPort address,
                             const Endpoint& gateway, const TunnelParameters& parameters)
    : options_(options),
      address_(std::move(address)),
      gateway_(gateway),
      tls_options_{options.key, kTunnelService, self},
      parameters_(parameters),
      thread_([this](const std::stop_token& stop_token) { run_dialer(stop_token); }) {}

void GatewayDialer::set_gateway_silent(bool is_silent, Epoch member_epoch) {
  const std::lock_guard lock(mutex_);
  member_epoch_ = member_epoch;
  should_dial_ = is_silent && !new_session_;
  if (should_dial_) changed_.notify_one();
}

std::optional<TunnelSession> GatewayDialer::take_session() {
  const std::lock_guard lock(mutex_);
  return std::exchange(new_session_, std::nullopt);
}

void GatewayDialer::run_dialer(const std::stop_token& stop_token) {
  configure_thread("tunnel-dial", {});
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop_token, [this] { return should_dial_; }) && !stop_token.stop_requested()) {
    lock.unlock();
    dial_gateway(stop_token);
    lock.lock();
    changed_.wait_for(lock, stop_token, kHandshakeInterval, [] { return false; });
  }
}

void GatewayDialer::dial_gateway(const std::stop_token& stop_token) {
  const auto create_hello = [this](NodeIndex) {
    const std::lock_guard lock(mutex_);
    parameters_.member_epoch = member_epoch_;
    return create_tunnel_hello(options_, tls_options_.self, parameters_);
  };
  peer::dial_until(
      get_listen_endpoint(address_).address, gateway_, kDialIntervalNs,
      [&] { return peer::Handshake(tls_options_, create_hello, kGatewayIndex); },
      [&](std::optional<peer::PendingConnection> connection) {
        if (connection) handle_connection(*connection);
        const std::lock_guard lock(mutex_);
        return connection || !should_dial_ || stop_token.stop_requested();
      });
}

void GatewayDialer::handle_connection(const peer::PendingConnection& connection) {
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
