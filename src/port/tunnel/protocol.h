// The wire format between a node and the gateway. docs/internals/tunnel-protocol.md describes the protocol.
//
// A node sends a NodeReport with each heartbeat and gets a GatewayStatus back. Both are encrypted
// under the keys of its session (session.h), so nothing from an earlier process of either end is valid.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/forwarding.h"
#include "base/socket.h"
#include "peer/datagram_codec.h"
#include "port/traffic_port.h"

namespace ftnat::port {

constexpr std::size_t kMaxTunnelQueueCount = 64;
constexpr std::uint16_t kMinTunnelMtu = 576;
constexpr std::size_t kIpAndUdpHeaderBytes = 28;

// The settings of one group's tunnel. The gateway and the nodes use the same values.
struct TunnelOptions {
  std::vector<HostPort> gateways;  // At most kGroupSize: to its network port, a gateway is a node.
  peer::KeyRing key;
  // The nodes' peer addresses. They identify the nodes; the tunnel sends nothing to them.
  std::vector<HostPort> nodes;
  std::size_t queue_count = 1;
  std::uint16_t max_mtu = UINT16_MAX;      // The smaller of this and the route's MTU is used.
  std::uint32_t silence_timeout_ms = 200;  // Unanswered reports or probes are a path fault after this.
  // Hides the frames from the path, and protects them from changes. A hop then takes 1.4 to 3.6 times as long
  // (journal/tunnel.md, "Encrypting the frames"). The gateway refuses a node with the other value.
  bool encrypt_frames = true;
  // Of a gateway on Linux interfaces. It tells the nodes, and they tell it the pool's addresses in there, for
  // which it answers ARP.
  std::optional<Ipv4Prefix> outside_subnet;
};

inline SideMtus get_min_mtus(SideMtus first, SideMtus second) {
  return {std::min(first[0], second[0]), std::min(first[1], second[1])};
}

// The value of a message's last member if the sender's release lacks it. No epoch is higher.
constexpr Epoch kAbsentEpoch{UINT64_MAX};

struct NodeReport {
  std::uint64_t counter = 0;  // Counts the reports of a node process.
  Epoch primary_epoch = 0;
  MonotonicNs timeout_ns = 0;
  Health health = Health::kWithdrawn;
  std::uint8_t is_member = 0;  // Not 0: it has a TunnelParameters::member_epoch.
  // Not 0: no other gateway has answered this node for a read lease.
  std::uint8_t is_only_gateway = 0;
  std::uint8_t reserved = 0;
  SideMtus mtus{};  // Of the node's policy. Zeroes if it has none, and from earlier releases.
  Epoch durable_epoch = kAbsentEpoch;  // See SteeringHeartbeat.
};

struct GatewayInterfaces {
  // TunnelOptions::outside_subnet, or one that has no address of a pool.
  Ipv4Address outside_subnet_address;
  std::uint32_t outside_subnet_length = 32;
  SideMtus mtus = kUnlimitedMtus;
};

struct GatewayStatus {
  std::uint64_t counter = 0;       // Of the report that it answers.
  Epoch fence_epoch = 0;           // See Steering::get_fence_epoch.
  std::uint64_t pool_version = 0;  // The last of which all PoolChunks have arrived in this session.
  GatewayInterfaces interfaces;
  std::uint16_t has_path_fault = 0;    // Not 0: its own network port passes nothing.
  std::uint16_t is_impaired = 0;       // Not 0: that port fails a part of the traffic.
  Epoch durable_epoch = kAbsentEpoch;  // See Steering::get_durable_fence_epoch.
};
static_assert(std::has_unique_object_representations_v<NodeReport> &&
              std::has_unique_object_representations_v<GatewayStatus>);

// A part of the on-link pool of a node's policy. The node repeats all parts until a GatewayStatus has their
// version.
struct PoolChunk {
  static constexpr std::size_t kCapacity = 112;  // Fits kMinTunnelMtu.

  std::uint64_t version = 0;  // Counts the pools of a node process.
  std::uint32_t pool_address_count = 0;
  std::uint32_t index = 0;
  std::array<Ipv4Address, kCapacity> addresses{};  // The pool's, from index * kCapacity on.
};
static_assert(std::has_unique_object_representations_v<PoolChunk>);

// The size of the encrypted datagram with the largest message.
constexpr std::size_t kControlDatagramBytes = sizeof(peer::DatagramHeader) + sizeof(PoolChunk);
static_assert(kControlDatagramBytes + kIpAndUdpHeaderBytes <= kMinTunnelMtu);

// Starts each data datagram.
struct DataHeader {
  peer::Tag tag{};             // See DataCipher.
  std::uint64_t sequence = 0;  // Counts the datagrams of one direction of one DataPath.
  // On the gateway's clock. From the gateway: the current time. From a node: the fence token.
  MonotonicNs time_ns = 0;
  std::uint32_t acknowledged_sequence =
      0;                      // From the gateway: the low bits of the last `sequence` it received.
  std::uint16_t node = 0;     // The node at either end.
  std::uint8_t is_probe = 0;  // Not 0: a DataProbe and padding follow, instead of frames.
  std::uint8_t requests_min_mtu =
      0;  // In a node's probe. Not 0: the path passes no datagram of the full size.
};
static_assert(sizeof(DataHeader) == 40);

// A probe of a node's PathMeter, or the gateway's answer.
struct DataProbe {
  std::uint64_t sequence = 0;
  MonotonicNs sent_ns = 0;             // Of the probe, on the node's clock.
  std::uint32_t host_fault_count = 0;  // The sender's part. See PathMeter::handle_answer().
  std::uint32_t reserved = 0;
};

// One queue's share of a session, as one end sees it.
struct DataPath {
  peer::DatagramKeys keys;
  Endpoint destination;
  std::uint16_t mtu = 0;
};

}  // namespace ftnat::port
