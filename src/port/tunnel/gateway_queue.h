// Forwards one queue's frames between the gateway's network port and the nodes, in both directions.
#pragma once

#include "base/threads.h"
#include "port/tunnel/data_socket.h"
#include "port/tunnel/gateway_control.h"

namespace ftnat::port {

struct QueueRouting {
  SteeringState steering;
  std::array<std::optional<DataPath>, kGroupSize> paths;
};

// Each counts what its name says; any thread reads them.
struct GatewayCounters {
  Counter frames_to_nodes;
  Counter frames_from_nodes;
  Counter frames_without_primary;
  Counter frames_refused_by_socket;
  Counter frames_refused_by_network;
  Counter incomplete_frames;
  Counter fenced_datagrams;
  Counter unauthenticated_datagrams;  // Replayed and duplicated ones too.
};

// One thread uses a queue.
class GatewayQueue {
 public:
  // Frames for a node wait up to batch_ns after the previous train, so that they share datagrams.
  GatewayQueue(const TunnelOptions& options, PortQueue& network, MonotonicNs batch_ns);

  // First forwards, under the old routing, what the nodes have already sent: a switchover loses nothing.
  void set_routing(const QueueRouting& routing);
  // Bounded work. Each returns whether it should be called again without waiting.
  bool forward_to_node(MonotonicNs now_ns);
  bool forward_to_network();

  [[nodiscard]] const DataSocket& get_socket() const { return socket_; }
  [[nodiscard]] const GatewayCounters& get_counters() const { return counters_; }

 private:
  bool accept_datagram(const DataHeader& header, MutableBytes datagram);
  void flush_frames();

  PortQueue& network_;
  const MonotonicNs batch_ns_;
  const bool encrypt_frames_;
  DataSocket socket_;
  SteeringState steering_;
  std::array<std::unique_ptr<DataChannel>, kGroupSize> channels_;  // Null for a node without a session.
  DataHeader header_;                                              // For the pending train.
  MonotonicNs next_flush_ns_ = 0;
  std::array<Frame, 128> frames_;
  GatewayCounters counters_;
};

}  // namespace ftnat::port
