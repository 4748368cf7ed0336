// A node's session with one gateway: its heartbeats, and what their answers and the queues' probes show. Only
// the link thread uses it, except where a method says otherwise.
#pragma once

#include "base/background_loop.h"
#include "port/path_judge.h"
#include "port/tunnel/gateway_dialer.h"
#include "port/tunnel/tunnel_queue.h"

namespace ftnat::port {

class GatewayClient {
 public:
  // Each is true if it is for any other gateway. One whose port has a fault may still serve on-link hosts.
  struct OtherGateways {
    bool is_answering = false;
    bool is_intact = false;
  };

  // `connections` has each queue's connection to that gateway.
  GatewayClient(const TunnelOptions& options, std::size_t gateway_index, NodeIndex self,
                std::vector<QueueConnection*> connections);

  // Reports a lower health than `heartbeat` has if the path to this gateway is late, impaired or faulty.
  void send_heartbeat(const SteeringHeartbeat& heartbeat, OtherGateways others, MonotonicNs now_ns);
  // The pool thread calls it in each iteration. policy_count changes with `pool`.
  void update_pool(const AddressSet& pool, std::uint64_t policy_count);
  // The same thread calls it with the policy's MTUs, which each report states.
  void set_mtus(SideMtus mtus) { policy_mtus_.set(mtus); }
  // Any thread calls these three. The first is from the gateway's last answer.
  [[nodiscard]] SideMtus get_max_mtus() const { return max_mtus_.get(); }
  [[nodiscard]] bool can_gateway_forward() const { return can_gateway_forward_.get(); }
  // Whether it can forward, and neither its port nor the tunnel to it is impaired.
  [[nodiscard]] bool is_gateway_intact() const { return is_gateway_intact_.get(); }
  // These have the contracts of Steering.
  [[nodiscard]] std::string_view get_path_fault() const;
  [[nodiscard]] PathQuality get_path_quality() const { return quality_; }
  [[nodiscard]] Epoch get_fence_epoch() const { return fence_epoch_; }
  [[nodiscard]] Epoch get_durable_fence_epoch() const { return durable_fence_epoch_; }

 private:
  [[nodiscard]] TunnelParameters create_parameters() const;
  void update_session(MonotonicNs now_ns);
  void receive_statuses();
  void send_pool_if_due(MonotonicNs now_ns);
  void update_quality(const SteeringHeartbeat& heartbeat, bool has_intact_gateway, MonotonicNs now_ns);
  [[nodiscard]] MonotonicNs get_data_silence_ns() const;
  [[nodiscard]] Health get_path_health() const;
  void log_lasting_fault(MonotonicNs now_ns);

  const HostPort address_;
  const NodeIndex self_;
  const MonotonicNs silence_timeout_ns_;
  const std::vector<QueueConnection*> connections_;
  const FileDescriptor socket_;
  std::optional<TunnelSession> session_;
  MonotonicNs session_start_ns_ = 0;
  std::uint64_t report_count_ = 0;
  bool was_answered_ = false;
  bool is_report_pending_ = false;
  SilenceTimer silence_;  // Since the first unanswered report.
  SilenceTimer other_gateways_outage_;
  PathJudge judge_;
  PathQuality quality_;
  SharedValue<std::vector<PoolChunk>> pool_chunks_;
  Counter pool_version_;  // Follows pool_chunks_, whose lock orders its contents.
  Relaxed<Ipv4Prefix> outside_subnet_;
  Relaxed<SideMtus> max_mtus_;
  Relaxed<SideMtus> policy_mtus_;
  bool has_gateway_fault_ = false;
  bool is_gateway_impaired_ = false;
  Relaxed<bool> can_gateway_forward_;
  Relaxed<bool> is_gateway_intact_;
  // Only the pool thread uses these two: what pool_chunks_ were made from.
  std::uint64_t policy_count_ = 0;
  Ipv4Prefix pool_subnet_;
  std::uint64_t acknowledged_pool_version_ = 0;
  MonotonicNs next_pool_send_ns_ = 0;
  Epoch fence_epoch_ = 0;
  Epoch durable_fence_epoch_ = 0;
  MonotonicNs next_log_ns_ = 0;
  GatewayDialer dialer_;  // After socket_, whose port it announces.
};

}  // namespace ftnat::port
