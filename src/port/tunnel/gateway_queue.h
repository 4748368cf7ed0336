// Forwards one queue's frames between the gateway's network port and the nodes, in both directions.
#pragma once

#include "base/threads.h"
#include "port/path_meter.h"
#include "port/router.h"
#include "port/stale_queue_detector.h"
#include "port/tunnel/data_socket.h"
#include "port/tunnel/drop_monitor.h"

namespace ftnat::port {

struct GatewayOptions {
  TunnelOptions tunnel;
  std::size_t thread_count = 1;  // Thread t serves the queues q with q % thread_count == t.
  std::uint32_t batch_us =
      300;  // Frames wait this long after the previous train, so that they share datagrams.
  std::uint32_t busy_poll_us = 200;
  SteeringMode steering = SteeringMode::kPrimary;
  NodeIndex gateway_index = 0;  // In tunnel.gateways.
  ForwardingLimits limits;

  [[nodiscard]] const HostPort& get_address() const { return tunnel.gateways.at(gateway_index); }
};

// One queue's path to each node that has a session.
using NodePaths = std::array<std::optional<DataPath>, kGroupSize>;

// Each counts what its name says; any thread reads them.
struct GatewayCounters {
  Counter frames_to_nodes;
  Counter frames_from_nodes;
  Counter frames_without_node;
  Counter expired_frames;
  Counter frames_refused_by_socket;
  Counter frames_refused_by_network;
  Counter incomplete_frames;
  Counter fenced_datagrams;
  Counter unauthenticated_datagrams;  // Replayed and duplicated ones too.
};

// One thread uses a queue.
class GatewayQueue {
 public:
  static constexpr std::size_t kBurstSize = 128;

  GatewayQueue(const GatewayOptions& options, PortQueue& network);

  void set_paths(const NodePaths& paths);
  // Forwards one burst. Returns whether it was a full one.
  bool forward_to_nodes(ForwarderSet forwarders, MonotonicNs now_ns);
  // Returns how many frames it has read.
  std::size_t forward_to_network();

  [[nodiscard]] const DataSocket& get_socket() const { return socket_; }
  [[nodiscard]] const GatewayCounters& get_counters() const { return counters_; }
  // Any thread. See DropMonitor.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_.get(); }

 private:
  bool accept_datagram(const DataHeader& header, MutableBytes datagram);
  void send_frames(std::span<const Frame> frames, NodeIndex node, MonotonicNs now_ns);
  void flush_frames(MonotonicNs now_ns);
  void sample_drops(MonotonicNs now_ns);
  [[nodiscard]] DataHeader create_header(NodeIndex node, MonotonicNs now_ns) const;

  PortQueue& network_;
  const MonotonicNs batch_ns_;
  const MonotonicNs read_lease_ns_;
  const bool encrypt_frames_;
  const SteeringMode steering_;
  DataSocket socket_;
  std::array<std::unique_ptr<DataChannel>, kGroupSize> channels_;  // Null for a node without a session.
  std::array<std::uint32_t, kGroupSize> received_sequences_{};
  // When the oldest frame of each pending train was received. The train carries that time, so that the node
  // sees a stall between this queue's receive and its send.
  std::array<MonotonicNs, kGroupSize> train_start_times_ns_{};
  StaleQueueDetector stale_detector_;
  MonotonicNs oldest_token_ns_ = 0;  // Of the accepted datagrams of the socket's last read.
  PauseCounter pause_counter_;
  DropMonitor drop_monitor_;
  Relaxed<bool> is_overloaded_;
  MonotonicNs next_flush_ns_ = 0;
  std::array<Frame, kBurstSize> frames_;
  GatewayCounters counters_;
};

}  // namespace ftnat::port
