#include "packet/rewrite.h"

#include "packet/icmp_type.h"

namespace ftnat::packet {
namespace {

// Besides TCP and UDP, these two have a checksum that covers the addresses (RFC 4340, RFC 3828).
constexpr Protocol kDccp{33};
constexpr Protocol kUdpLite{136};
constexpr std::size_t kPortlessChecksumOffset = 6;

void adjust_portless_checksum(Protocol protocol, MutableBytes transport, ChecksumDelta address_delta) {
  if ((protocol != kDccp && protocol != kUdpLite) || transport.size() < kPortlessChecksumOffset + 2) return;
  std::uint8_t* field = &transport[kPortlessChecksumOffset];
  if (adjust_checksum(field, address_delta) == 0 && protocol == kUdpLite)
    store_unaligned<std::uint16_t>(field, 0xFFFF);
}

}  // namespace

ChecksumDelta replace_any_endpoint(std::uint8_t* ip, MutableBytes transport, PacketEnd end,
                                   Endpoint endpoint) {
  const auto protocol = static_cast<Protocol>(ip[kIpProtocolOffset]);
  const ChecksumDelta address_delta = replace_address(ip, end, endpoint.address);
  if (!is_translated_protocol(protocol)) {
    adjust_portless_checksum(protocol, transport, address_delta);
    return address_delta;
  }
  if (protocol == Protocol::kIcmp &&
      (get_icmp_role(transport[0]) == IcmpRole::kRequest) != (end == PacketEnd::kSource))
    return address_delta;
  const TransportLayout& layout = get_transport_layout(protocol);
  const ChecksumDelta port_delta = replace_port(transport.data(), layout, end, endpoint.port);
  // A short quote ends before the TCP checksum.
  if (transport.size() >= layout.checksum_offset + 2U)
    adjust_transport_checksum(transport.data(), layout, address_delta, port_delta);
  return address_delta;
}

}  // namespace ftnat::packet
