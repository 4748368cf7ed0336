#include "io/tunnel/protocol.h"

#include "base/clock.h"

namespace ftnat {

SharedKey derive_control_key(const SharedKey& key, Direction direction) {
  return derive_key(key, "tunnel control", {get_object_bytes(direction)});
}

DataPath create_data_path(const SharedKey& key, Direction send_direction, const ControlHeader& remote,
                          Ipv4Address remote_address, std::size_t queue_index, std::uint16_t mtu) {
  constexpr std::uint16_t kMinMtu = 576;
  const std::array<std::uint64_t, 3> context = {remote.session, remote.ticket, queue_index};
  DataPath path{derive_key(key, "tunnel data to the gateway", {get_object_bytes(context)}),
                derive_key(key, "tunnel data to a node", {get_object_bytes(context)}),
                {remote_address, remote.ports[queue_index]},
                std::max(mtu, kMinMtu)};
  if (send_direction == Direction::kToNode) std::swap(path.send_key, path.receive_key);
  return path;
}

std::uint64_t compute_address_digest(const HostPort& address) {
  const std::string text = to_string(address);
  return compute_short_tag({}, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

std::uint64_t generate_nonce() {
  return load_unaligned<std::uint64_t>(generate_shared_key().bytes.data()) | 1;
}

std::uint32_t get_tunnel_time_ms() { return get_monotonic_ns() / 1'000'000; }

}  // namespace ftnat
