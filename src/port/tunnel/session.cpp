#include "port/tunnel/session.h"

#include <algorithm>

namespace ftnat::port {

void TunnelSession::send_message(const FileDescriptor& socket, NodeIndex source, Bytes message) {
  std::array<std::uint8_t, kControlDatagramBytes> buffer;
  send_datagram_to(socket, control_codec.seal_datagram(source, message, buffer), control_endpoint);
}

std::vector<peer::CompatibilityItem> get_tunnel_items(const TunnelOptions& options, NodeIndex node) {
  return {{"the address of node " + std::to_string(node),
           node < options.nodes.size() ? to_string(options.nodes[node]) : "none"},
          peer::make_version_item("the tunnel protocol", 1, 1),
          {"datapath.worker_count", std::to_string(options.queue_count)},
          {"tunnel.encrypt_frames", options.encrypt_frames ? "true" : "false"}};
}

peer::Hello create_tunnel_hello(const TunnelOptions& options, NodeIndex node,
                                const TunnelParameters& parameters) {
  const Bytes bytes = get_object_bytes(parameters);
  return {.items = get_tunnel_items(options, node), .parameters = {bytes.begin(), bytes.end()}};
}

std::optional<std::string> find_tunnel_refusal(const peer::Handshake& handshake) {
  if (handshake.get_state() == peer::Handshake::State::kRefused) return handshake.get_refusal();
  if (handshake.get_state() != peer::Handshake::State::kAuthenticated) return std::nullopt;
  const peer::Hello& local_hello = handshake.get_local_hello();
  const peer::Hello& remote_hello = handshake.get_peer_hello();
  if (auto refusal = peer::find_incompatibility(local_hello.items, remote_hello.items)) return refusal;
  if (remote_hello.parameters.size() < sizeof(TunnelParameters)) return std::nullopt;
  const auto local = load_unaligned<TunnelParameters>(local_hello.parameters.data());
  const auto remote = load_unaligned<TunnelParameters>(remote_hello.parameters.data());
  if (local.current_session_id == remote.current_session_id) return std::nullopt;  // The process has moved.
  // Only the gateway sets the first, and only the node the second.
  const OtherMachine other_machine = std::max(local.other_machine, remote.other_machine);
  const bool is_dialer_member = std::max(local.member_epoch, remote.member_epoch) != 0;
  if (other_machine == OtherMachine::kMember ||
      (other_machine == OtherMachine::kRunning && !is_dialer_member))
    return "another machine is connected as the same node";
  return std::nullopt;
}

std::optional<TunnelSession> create_tunnel_session(const peer::PendingConnection& connection) {
  const peer::Handshake& handshake = connection.handshake;
  if (handshake.get_state() != peer::Handshake::State::kAuthenticated || find_tunnel_refusal(handshake) ||
      handshake.get_peer_hello().parameters.size() < sizeof(TunnelParameters)) {
    return std::nullopt;
  }
  const auto local = load_unaligned<TunnelParameters>(handshake.get_local_hello().parameters.data());
  const auto remote = load_unaligned<TunnelParameters>(handshake.get_peer_hello().parameters.data());
  if (local.current_session_id != kNoSession && local.current_session_id == remote.current_session_id &&
      local.has_peer_moved == 0 && remote.has_peer_moved == 0) {
    return std::nullopt;
  }
  const peer::TlsSession& tls = handshake.get_tls_session();
  const peer::DatagramKeys id_keys = tls.export_keys("session id");
  TunnelSession session{.id = (load_unaligned<SessionId>(id_keys.send.bytes.data()) ^
                               load_unaligned<SessionId>(id_keys.receive.bytes.data())) |
                              1,
                        .replaced_id = local.current_session_id,
                        .control_endpoint = {connection.remote.address, remote.control_port},
                        .control_codec = peer::DatagramCodec(tls.export_keys("control"))};
  const std::uint16_t mtu = std::max(std::min(local.mtu, remote.mtu), kMinTunnelMtu);
  for (std::uint32_t queue = 0; queue < kMaxTunnelQueueCount && local.data_ports[queue] != 0; ++queue) {
    session.paths.push_back(
        {tls.export_keys("data", queue), {connection.remote.address, remote.data_ports[queue]}, mtu});
  }
  return session;
}

}  // namespace ftnat::port
