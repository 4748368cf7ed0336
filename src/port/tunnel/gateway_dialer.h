// Obtains a node's tunnel sessions on a thread of its own, so that the link thread never waits for a
// handshake. Another thread resolves the gateway's host name while the gateway is silent. Nothing waits for
// that one, so while DNS is slow or down, the last address is dialed.
#pragma once

#include <mutex>

#include "base/futex_condition.h"
#include "base/threads.h"
#include "peer/key_selector.h"
#include "port/tunnel/session.h"

namespace ftnat::port {

class GatewayDialer {
 public:
  // Starts to dial at once.
  GatewayDialer(const TunnelOptions& options, NodeIndex self, HostPort address,
                const TunnelParameters& parameters);
  ~GatewayDialer();

  // The dialer asks for a session while the gateway is silent. See TunnelParameters::member_epoch.
  void set_gateway_silent(bool is_silent, Epoch member_epoch);
  // The session that replaces the previous one, if there is a new one.
  std::optional<TunnelSession> take_session();
  // Whether the last resolution of the host name has failed.
  [[nodiscard]] bool is_unresolved() const { return is_unresolved_.get(); }

 private:
  void run_resolver();
  void run_dialer();
  // Returns after one finished handshake, or when none is needed any more.
  void dial_gateway(const Endpoint& gateway);
  void handle_connection(const peer::PendingConnection& connection);

  const TunnelOptions options_;
  const HostPort address_;
  const peer::TlsOptions tls_options_;
  // Only the dialer's thread uses these.
  TunnelParameters parameters_;
  peer::KeySelector key_selector_;
  MonotonicNs next_log_ns_ = 0;

  std::mutex mutex_;
  FutexCondition changed_;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  bool should_dial_ GUARDED_BY(mutex_) = true;
  Epoch member_epoch_ GUARDED_BY(mutex_) = 0;
  std::optional<TunnelSession> new_session_ GUARDED_BY(mutex_);
  std::optional<Endpoint> gateway_ GUARDED_BY(mutex_);  // What address_ last resolved to.
  Relaxed<bool> is_unresolved_;
  std::jthread resolver_thread_;
  std::jthread thread_;
};

}  // namespace ftnat::port
