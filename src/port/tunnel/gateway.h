// The stateless gateway: sends a network port's frames to the primary through the tunnel, and emits the
// frames of the newest epoch only. It keeps nothing that it cannot learn again from the nodes.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "peer/acceptor.h"
#include "port/tunnel/gateway_queue.h"
#include "port/tunnel/session.h"

namespace ftnat::port {

struct GatewayOptions {
  TunnelOptions tunnel;
  std::size_t thread_count = 1;  // Thread t serves the queues q with q % thread_count == t.
  std::uint32_t batch_us = 300;
  std::uint32_t busy_poll_us = 200;
};

class Gateway {
 public:
  // `network` has tunnel.queue_count queues. Throws std::system_error if the port of
  // tunnel.gateway is in use.
  Gateway(const GatewayOptions& options, const TrafficPort& network);

  // One bounded step of one thread's work; thread 0 also answers the nodes. Waits up to timeout_us for a
  // node, but cannot wait for the network port. Returns whether there was traffic.
  bool poll(std::size_t thread_index, std::uint32_t timeout_us);
  // Calls poll() on thread_count new threads, until they are destroyed.
  [[nodiscard]] std::vector<std::jthread> start_threads(const std::vector<int>& cpus = {});

  // Any thread calls the rest.
  // Machine replacement: only a node that is configured with `address` counts as `node` from now on.
  void set_node_address(NodeIndex node, const HostPort& address);
  // What every thread and the network port have applied.
  [[nodiscard]] SteeringState get_steering() const;
  [[nodiscard]] std::map<std::string, std::uint64_t> get_counters() const;

 private:
  struct alignas(kCacheLineBytes) Thread {
    std::vector<std::size_t> queue_indexes;
    std::vector<pollfd> descriptors;  // The queues' sockets, and for thread 0 the control socket.
    std::uint64_t frame_count = 0;
    std::atomic<std::uint64_t> applied_version{0};
  };

  void apply_routing(Thread& thread);
  // The acceptor's thread calls these.
  [[nodiscard]] peer::Hello create_hello(NodeIndex node, const Endpoint& remote) const;
  void handle_connection(const peer::PendingConnection& connection);
  // These need mutex_.
  [[nodiscard]] SessionId get_session_id(NodeIndex node) const;
  void replace_session(NodeIndex node, std::optional<TunnelSession> session);
  void receive_reports();
  void handle_report(MutableBytes datagram);
  void publish_routing();
  void confirm_routing(MonotonicNs now_ns);
  void send_status(NodeIndex node);

  const std::uint32_t busy_poll_us_;
  const TrafficPort network_;
  const peer::TlsOptions tls_options_;
  const FileDescriptor control_socket_;
  std::deque<GatewayQueue> queues_;
  TunnelParameters parameters_;  // create_hello() adapts a copy to each node.
  std::deque<Thread> threads_;
  // Of routings_; changes under mutex_. Sequentially consistent, like applied_version: a thread's last frame
  // of the old epoch happens before the confirmation of the new one.
  std::atomic<std::uint64_t> version_{0};
  // Thread 0 only.
  std::uint64_t confirmed_version_ = 0;
  MonotonicNs next_maintenance_ns_ = 0;
  MonotonicNs next_announcement_ns_ = 0;
  // The acceptor's thread only.
  MonotonicNs next_log_ns_ = 0;

  mutable std::mutex mutex_;
  TunnelOptions options_ GUARDED_BY(mutex_);  // With the nodes' current addresses.
  std::array<std::optional<TunnelSession>, kGroupSize> sessions_ GUARDED_BY(mutex_);
  GatewayControl control_ GUARDED_BY(mutex_);
  std::vector<QueueRouting> routings_ GUARDED_BY(mutex_);
  SteeringState confirmed_steering_ GUARDED_BY(mutex_);
  std::optional<peer::Acceptor> acceptor_;  // Last: its thread uses the members above.
};

}  // namespace ftnat::port
