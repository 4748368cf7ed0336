// The wire format between a node and the gateway. docs/tunnel.md describes the protocol.
//
// A node sends a NodeReport with each heartbeat and gets a GatewayStatus back. Both are encrypted
// under the keys of its session (session.h), so nothing from an earlier process of either end is valid.
#pragma once

#include <optional>
#include <vector>

#include "base/forwarding.h"
#include "base/socket.h"
#include "peer/datagram_codec.h"

namespace ftnat::port {

constexpr std::size_t kMaxTunnelQueueCount = 64;
constexpr std::uint16_t kMinTunnelMtu = 576;
constexpr std::size_t kIpAndUdpHeaderBytes = 28;

// The settings of one group's tunnel. The gateway and the nodes use the same values.
struct TunnelOptions {
  std::vector<HostPort> gateways;  // At most kGroupSize: to its network port, a gateway is a node.
  peer::SharedKey key;
  // The nodes' peer addresses. They identify the nodes; the tunnel sends nothing to them.
  std::vector<HostPort> nodes;
  std::size_t queue_count = 1;
  std::uint16_t max_mtu = UINT16_MAX;      // The smaller of this and the route's MTU is used.
  std::uint32_t silence_timeout_ms = 200;  // Unanswered reports or probes are a path fault after this.
  // Hides the frames from the path, and protects them from changes. A hop then takes 1.4 to 3.6 times as long
  // (journal/tunnel.md, "Encrypting the frames"). The gateway refuses a node with the other value.
  bool encrypt_frames = true;
};

struct NodeReport {
  std::uint64_t counter = 0;  // Counts the reports of a node process.
  Epoch primary_epoch = 0;
  MonotonicNs timeout_ns = 0;
  Health health = Health::kWithdrawn;
  std::array<std::uint8_t, 7> reserved{};
};

struct GatewayStatus {
  std::uint64_t counter = 0;  // Of the report that it answers.
  Epoch fence_epoch = 0;      // See Steering::get_fence_epoch.
};
static_assert(std::has_unique_object_representations_v<NodeReport> &&
              std::has_unique_object_representations_v<GatewayStatus>);

// The size of the encrypted datagram with the larger message.
constexpr std::size_t kControlDatagramBytes = sizeof(peer::DatagramHeader) + sizeof(NodeReport);
static_assert(sizeof(GatewayStatus) <= sizeof(NodeReport));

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

// A probe of a node's PathMonitor, or the gateway's answer.
struct DataProbe {
  std::uint64_t sequence = 0;
  std::uint32_t socket_drop_count = 0;  // Of the sender's socket.
  std::uint32_t reserved = 0;
};

// One queue's share of a session, as one end sees it.
struct DataPath {
  peer::DatagramKeys keys;
  Endpoint destination;
  std::uint16_t mtu = 0;
};

}  // namespace ftnat::port
