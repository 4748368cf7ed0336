// A tunnel session: the keys and addresses that one node process shares with one gateway process.
//
// The node dials the gateway's TCP port, both ends export keys from the TLS handshake, and the connection is
// closed. Everything else uses UDP. The node dials again whenever its reports go unanswered, since the
// gateway may have restarted. Each hello names the sender's current session; if both name the same, it
// continues, so a gateway that was only slow loses no frame to a change of keys. A node that dials from
// another address than before always gets a new session.
//
// A machine may be replaced by one with its host name, and then boot again. So while a session's reports
// arrive, a process at another address takes it over only if the group has admitted that process alone.
#pragma once

#include "peer/handshake_set.h"
#include "port/tunnel/protocol.h"

namespace ftnat::port {

// The gateway's index in handshakes and control datagrams.
constexpr NodeIndex kGatewayIndex = kGroupSize;
constexpr std::string_view kTunnelService = "tunnel";

using SessionId = std::uint64_t;
constexpr SessionId kNoSession = 0;

// The process that has a node's session at the gateway, if it is at another address than the dialer.
enum class OtherMachine : std::uint16_t { kNone, kRunning, kMember };

// What one end states about itself in its hello. Bytes that follow are ignored.
struct TunnelParameters {
  SessionId current_session_id = kNoSession;
  std::array<std::uint16_t, kMaxTunnelQueueCount> data_ports{};  // Of each queue.
  std::uint16_t control_port = 0;
  std::uint16_t mtu = 0;  // Of its route to the other end, at most tunnel.max_mtu.
  OtherMachine other_machine = OtherMachine::kNone;
  std::uint16_t has_peer_moved = 0;  // Not 0: the current session has another address for the other end.
  Epoch member_epoch = 0;  // From a node: of the serving primary that it is, or that answers it. Otherwise 0.
};
static_assert(std::has_unique_object_representations_v<TunnelParameters>);

struct TunnelSession {
  void send_message(const FileDescriptor& socket, NodeIndex source, Bytes message);
  // Decrypts in place. Empty unless `datagram` is a new, authentic Message of this session. It ignores what
  // follows the Message, which a later release may add. The members from min_bytes on keep their defaults if
  // an earlier release has not sent them.
  template <class Message>
  std::optional<Message> open_message(MutableBytes datagram, std::size_t min_bytes = sizeof(Message)) {
    const std::optional<Bytes> payload = control_codec.open_datagram(datagram);
    if (!payload || payload->size() < min_bytes) return std::nullopt;
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Message)>>(Message());
    std::copy_n(payload->begin(), payload->size() < sizeof(Message) ? min_bytes : sizeof(Message),
                bytes.begin());
    return std::bit_cast<Message>(bytes);
  }

  SessionId id;
  SessionId replaced_id;      // The current session of this end's hello.
  Endpoint control_endpoint;  // Of the other end.
  peer::DatagramCodec control_codec;
  std::vector<DataPath> paths;  // Of each queue.
};

// The settings on which the gateway and `node` must agree. The first is the node's address.
std::vector<peer::CompatibilityItem> get_tunnel_items(const TunnelOptions& options, NodeIndex node);
peer::Hello create_tunnel_hello(const TunnelOptions& options, NodeIndex node,
                                const TunnelParameters& parameters);

// Why a finished handshake is refused: the key or a setting differs, or another machine has the session.
std::optional<std::string> find_tunnel_refusal(const peer::Handshake& handshake);
// Empty if the handshake has failed or is refused, or if the current session continues.
std::optional<TunnelSession> create_tunnel_session(const peer::PendingConnection& connection);

}  // namespace ftnat::port
