// The wire format between a node and the gateway. docs/tunnel.md describes the protocol.
//
// A node sends a NodeReport about every 10 ms and gets a GatewayStatus back. The first exchange starts a
// session: the node picks a random `session`, the gateway answers with a random `ticket`, and the node echoes
// it. Both go into the keys of the data datagrams, so nothing from an earlier process of either end is valid.
#pragma once

#include <optional>
#include <vector>

#include "base/socket.h"
#include "peer/authenticator.h"

namespace ftnat::port {

constexpr std::size_t kMaxTunnelQueueCount = 64;
constexpr std::uint8_t kNoNode = 0xFF;

// The settings of one group's tunnel. The gateway and the nodes use the same values.
struct TunnelOptions {
  HostPort gateway;
  peer::SharedKey key;
  // The nodes' peer addresses. They identify the nodes; the tunnel sends nothing to them.
  std::vector<HostPort> nodes;
  std::size_t queue_count = 1;
  std::uint16_t max_mtu = UINT16_MAX;  // The smaller of this and the route's MTU is used.
  std::uint32_t silence_timeout_ms =
      200;  // A primary that the gateway does not answer steps down after this.
};

enum class Request : std::uint8_t {
  kNone,
  kHold,     // As kRaise, but only if the gateway has not seen `epoch` raised: it has restarted.
  kRaise,    // Reject epochs below `epoch` and steer to this node.
  kAttract,  // Steer to this node, unless the fence is above `epoch`.
};

enum class Refusal : std::uint8_t { kNone, kAddress, kQueueCount };

struct ControlHeader {
  std::uint64_t tag = 0;
  std::array<char, 7> magic = {'F', 'T', 'N', 'A', 'T', 'T', 'U'};
  std::uint8_t version = 1;
  std::uint64_t session = 0;
  std::uint64_t ticket = 0;
  std::uint64_t counter = 0;  // Counts a session's reports. A status echoes the latest.
  std::array<std::uint16_t, kMaxTunnelQueueCount> ports{};  // The sender's data socket for each queue.
};

struct NodeReport {
  ControlHeader header;
  std::uint64_t address_digest = 0;
  Epoch promised_epoch = 0;
  Epoch epoch = 0;  // Of the request.
  std::uint16_t mtu = 0;
  std::uint16_t queue_count = 0;
  std::uint16_t node = 0;
  Request request = Request::kNone;
  std::uint8_t reserved = 0;
};

struct GatewayStatus {
  ControlHeader header;
  Epoch fence_epoch = 0;
  Epoch forwarded_epoch = 0;  // The only epoch whose frames pass, or 0.
  std::uint32_t time_ms = 0;  // The gateway's monotonic clock.
  std::uint16_t mtu = 0;
  std::uint8_t steered_node = kNoNode;
  Refusal refusal = Refusal::kNone;
};
static_assert(std::has_unique_object_representations_v<NodeReport> &&
              std::has_unique_object_representations_v<GatewayStatus>);
static_assert(sizeof(GatewayStatus) <= sizeof(NodeReport), "a reply must not amplify a replayed report");

// Starts each data datagram. The tag covers this header only.
struct DataHeader {
  std::uint64_t tag = 0;
  std::uint64_t sequence = 0;  // Counts the datagrams of one socket.
  Epoch epoch = 0;             // From a node.
  std::uint32_t time_ms = 0;   // From the gateway: its monotonic clock.
  std::uint32_t node = 0;      // The node at either end.
};
static_assert(sizeof(DataHeader) == 32);

// One queue's share of a session, as one end sees it.
struct DataPath {
  peer::SharedKey send_key;
  peer::SharedKey receive_key;
  Endpoint destination;
  std::uint16_t mtu = 0;
  bool operator==(const DataPath&) const = default;
};

enum class Direction : std::uint8_t { kToGateway, kToNode };

peer::SharedKey derive_control_key(const peer::SharedKey& key, Direction direction);
// `remote` is the other end's message, which came from `remote_address`.
DataPath create_data_path(const peer::SharedKey& key, Direction send_direction, const ControlHeader& remote,
                          Ipv4Address remote_address, std::size_t queue_index, std::uint16_t mtu);
std::uint64_t compute_address_digest(const HostPort& address);
std::uint64_t generate_nonce();
std::uint32_t get_tunnel_time_ms();

// The tag is the first field of each message type.
template <class Message>
std::uint64_t compute_message_tag(const peer::SharedKey& key, const Message& message) {
  return peer::compute_short_tag(key, get_object_bytes(message).subspan(sizeof(std::uint64_t)));
}

// Empty unless `datagram` is a Message of this version with a valid tag.
template <class Message>
std::optional<Message> decode_control_message(const peer::SharedKey& key, Bytes datagram) {
  if (datagram.size() != sizeof(Message)) return std::nullopt;
  const auto message = load_unaligned<Message>(datagram.data());
  const bool is_valid = message.header.tag == compute_message_tag(key, message) &&
                        message.header.version == ControlHeader().version;
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace ftnat::port
