#include "port/tunnel/protocol.h"

#include "base/clock.h"

namespace ftnat::port {

peer::SharedKey derive_control_key(const peer::SharedKey& key, Direction direction) {
  return peer::derive_key(key, "tunnel control", {get_object_bytes(direction)});
}

DataPath create_data_path(const peer::SharedKey& key, Direction send_direction, const ControlHeader& remote,
                          Ipv4Address remote_address, std::size_t queue_index, std::uint16_t mtu) {
  constexpr std::uint16_t kMinMtu = 576;
  const std::array<std::uint64_t, 3> context = {remote.session, remote.ticket, queue_index};
  DataPath path{peer::derive_key(key, "tunnel data to the gateway", {get_object_bytes(context)}),
                peer::derive_key(key, "tunnel data to a node", {get_object_bytes(context)}),
                {remote_address, remote.ports[queue_index]},
                std::max(mtu, kMinMtu)};
  if (send_direction == Direction::kToNode) std::swap(path.send_key, path.receive_key);
  return path;
}

std::uint64_t compute_address_digest(const HostPort& address) {
  const std::string text = to_string(address);
  return peer::compute_short_tag({}, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

std::uint64_t generate_nonce() {
  return load_unaligned<std::uint64_t>(peer::generate_shared_key().bytes.data()) | 1;
}

std::uint32_t get_tunnel_time_ms() { return get_monotonic_ns() / 1'000'000; }

}  // namespace ftnat::port
