// The stateless gateway: steers a network port's frames to the nodes through the tunnel, and emits those that
// return with a recent fence token. It keeps nothing that it cannot learn again from the nodes.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "peer/acceptor.h"
#include "port/hold_down_timer.h"
#include "port/tunnel/gateway_queue.h"
#include "port/tunnel/pool_transfer.h"
#include "port/tunnel/session.h"

namespace ftnat::port {

class Gateway {
 public:
  // `network` has tunnel.queue_count queues. Throws std::system_error if the gateway's port is in use.
  Gateway(const GatewayOptions& options, const TrafficPort& network);

  // One bounded step of one thread's work; thread 0 also answers the nodes. Waits up to timeout_us for a
  // node, but cannot wait for the network port. Returns whether there was traffic.
  bool poll(std::size_t thread_index, std::uint32_t timeout_us);
  // Calls poll() on thread_count new threads, until they are destroyed.
  [[nodiscard]] std::vector<std::jthread> start_threads(const std::vector<int>& cpus = {});

  // Any thread calls the rest.
  // Machine replacement: only a node that is configured with `address` counts as `node` from now on, unless
  // another one shows that the group has admitted it.
  void set_node_address(NodeIndex node, const HostPort& address);
  // Leaves the network's traffic to another gateway, and forwards what still arrives. Returns false, and
  // does nothing, if the group has no other.
  bool withdraw();
  [[nodiscard]] const TrafficPort& get_network() const { return network_; }
  // The union of the on-link pools of the nodes that may be forwarding. Empty while no such node has sent
  // one.
  [[nodiscard]] std::optional<AddressSet> collect_on_link_pool() const;
  [[nodiscard]] ForwarderSet get_forwarders() const { return forwarders_; }
  [[nodiscard]] std::map<std::string, std::uint64_t> get_counters() const;

 private:
  struct alignas(kCacheLineBytes) Thread {
    std::vector<std::size_t> queue_indexes;
    std::vector<pollfd> descriptors;  // The queues' sockets, and for thread 0 the control socket.
    std::uint64_t frame_count = 0;
    std::uint64_t session_version = 0;  // The last that its queues have applied.
  };

  struct NodePool {
    PoolAssembler assembler;
    MonotonicNs expiry_ns = 0;  // A withdrawn node's pool may be outdated.
  };

  void apply_sessions(Thread& thread);
  // The acceptor's thread calls these.
  [[nodiscard]] peer::Hello create_hello(NodeIndex node, const Endpoint& remote) const;
  void handle_connection(const peer::PendingConnection& connection);
  // These need mutex_.
  [[nodiscard]] SessionId get_session_id(NodeIndex node) const;
  [[nodiscard]] std::vector<peer::CompatibilityItem> get_node_items(NodeIndex node) const;
  bool learn_node_address(const peer::Handshake& handshake);
  void replace_session(NodeIndex node, std::optional<TunnelSession> session);
  void receive_reports(MonotonicNs now_ns);
  void handle_report(MutableBytes datagram, MonotonicNs now_ns);
  void update_only_gateway(MonotonicNs now_ns);
  void update_required_mtus(MonotonicNs now_ns);
  // Thread 0 calls these.
  // Of the network port, with the gateway's own impairments.
  [[nodiscard]] PathQuality get_quality() const;
  void update_steering(MonotonicNs now_ns);
  void send_network_heartbeat(MonotonicNs now_ns);

  const NodeIndex gateway_index_;
  const std::uint32_t busy_poll_us_;
  const TrafficPort network_;
  const peer::TlsOptions tls_options_;
  const FileDescriptor control_socket_;
  std::deque<GatewayQueue> queues_;
  TunnelParameters parameters_;  // create_hello() adapts a copy to each node.
  std::deque<Thread> threads_;
  // Sequentially consistent: a thread that sees a node among the forwarders also sees its session.
  std::atomic<std::uint64_t> session_version_{0};  // Counts the changes of sessions_.
  std::atomic<ForwarderSet> forwarders_;
  Relaxed<bool> is_withdrawn_;
  // Thread 0 only.
  Router router_;
  ForwarderState reported_state_;  // In the last heartbeat to the network port.
  MonotonicNs next_heartbeat_ns_ = 0;
  MonotonicNs only_gateway_end_ns_ = 0;  // SteeringHeartbeat::is_only_gateway is true until then.
  SideMtus required_mtus_{};             // Of the nodes' policy, which may differ from the gateway's file.
  HoldDownTimer overload_hold_down_;
  std::string_view logged_impairment_;
  MonotonicNs impairment_log_ns_ = 0;
  ForwarderSet logged_forwarders_;
  MonotonicNs next_steering_log_ns_ = 0;
  // The acceptor's thread only.
  MonotonicNs next_log_ns_ = 0;

  mutable std::mutex mutex_;
  TunnelOptions options_ GUARDED_BY(mutex_);  // With the nodes' current addresses.
  std::array<NodePool, kGroupSize> pools_ GUARDED_BY(mutex_);
  std::array<std::optional<TunnelSession>, kGroupSize> sessions_ GUARDED_BY(mutex_);
  std::array<std::uint64_t, kGroupSize> report_counters_
      GUARDED_BY(mutex_) = {};                                          // The highest in each session.
  std::array<SideMtus, kGroupSize> node_mtus_ GUARDED_BY(mutex_) = {};  // Of each node's last report.
  // By node. If not empty, it overrides the address of options_.
  std::array<std::string, kGroupSize> learned_addresses_ GUARDED_BY(mutex_);
  // By node: until then, its session counts as that of a node with a read lease.
  std::array<MonotonicNs, kGroupSize> forwarding_end_ns_ GUARDED_BY(mutex_) = {};
  // The same for a process that runs, and for one that the group has admitted.
  std::array<MonotonicNs, kGroupSize> running_end_ns_ GUARDED_BY(mutex_) = {};
  std::array<MonotonicNs, kGroupSize> membership_end_ns_ GUARDED_BY(mutex_) = {};
  std::array<bool, kGroupSize> has_other_gateway_ GUARDED_BY(mutex_) = {};  // By each node's last report.
  Epoch highest_epoch_ GUARDED_BY(mutex_) = 0;                              // Of router_.
  Epoch durable_epoch_ GUARDED_BY(mutex_) = 0;                              // The highest of any report.
  std::optional<peer::Acceptor> acceptor_;  // Last: its thread uses the members above.
};

}  // namespace ftnat::port
