// Obtains a node's tunnel sessions on a thread of its own, so that the link thread never waits for a
// handshake.
#pragma once

#include <condition_variable>
#include <mutex>

#include "base/threads.h"
#include "port/tunnel/session.h"

namespace ftnat::port {

class GatewayDialer {
 public:
  // Starts to dial at once.
  GatewayDialer(const TunnelOptions& options, NodeIndex self, HostPort address, const Endpoint& gateway,
                const TunnelParameters& parameters);

  // The dialer asks for a session while the gateway is silent. See TunnelParameters::member_epoch.
  void set_gateway_silent(bool is_silent, Epoch member_epoch);
  // The session that replaces the previous one, if there is a new one.
  std::optional<TunnelSession> take_session();

 private:
  void run_dialer(const std::stop_token& stop_token);
  // Returns after one finished handshake, or when none is needed any more.
  void dial_gateway(const std::stop_token& stop_token);
  void handle_connection(const peer::PendingConnection& connection);

  const TunnelOptions options_;
  const HostPort address_;
  const Endpoint gateway_;  // address_, resolved.
  const peer::TlsOptions tls_options_;
  // Only the dialer's thread uses these.
  TunnelParameters parameters_;
  MonotonicNs next_log_ns_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool should_dial_ GUARDED_BY(mutex_) = true;
  Epoch member_epoch_ GUARDED_BY(mutex_) = 0;
  std::optional<TunnelSession> new_session_ GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace ftnat::port
