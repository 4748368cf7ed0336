// A PCP client's side of the wire format. It shares no code with src/packet/pcp.cpp.
#pragma once

#include "tests/packet/packet_builder.h"

namespace ftnat::test {

constexpr Endpoint kPcpServer = {{0xC0000009}, 5351};

struct PcpSpec {
  Endpoint inside;
  packet::Protocol protocol = packet::Protocol::kUdp;
  std::uint32_t lifetime_s = 600;
  std::uint8_t last_nonce_byte = 1;
  std::optional<Endpoint> remote;  // With it a PEER, and otherwise a MAP.
  Endpoint suggested;
};

inline PacketSpec make_pcp_request(const PcpSpec& spec) {
  ByteVector bytes = {2, static_cast<std::uint8_t>(spec.remote ? 2 : 1), 0, 0};
  const auto append_address = [&](Ipv4Address address) {
    append_be(bytes, 0, 8);
    append_be(bytes, std::uint64_t{0xFFFF} << 32 | address.value, 8);
  };
  append_be(bytes, spec.lifetime_s, 4);
  append_address(spec.inside.address);
  append_be(bytes, 0x0123456789ABCDEF, 8);
  append_be(bytes, spec.last_nonce_byte, 4);
  append_be(bytes, static_cast<std::uint32_t>(spec.protocol) << 24, 4);
  append_be(bytes, spec.inside.port, 2);
  append_be(bytes, spec.suggested.port, 2);
  append_address(spec.suggested.address);
  if (spec.remote) {
    append_be(bytes, std::uint32_t{spec.remote->port} << 16, 4);
    append_address(spec.remote->address);
  }
  return {.source = {spec.inside.address, 5350}, .destination = kPcpServer, .payload = bytes};
}

struct PcpReply {
  std::uint32_t result = 0;
  std::uint32_t lifetime_s = 0;
  std::uint32_t epoch_s = 0;
  // The rest are zero without a MAP's or a PEER's body.
  std::uint32_t last_nonce_byte = 0;
  std::uint16_t inside_port = 0;
  Endpoint external;
};

constexpr std::size_t kUdpPayloadOffset = 42;  // Without VLAN tags and IP options.

inline PcpReply read_pcp_reply(Bytes frame) {
  const Bytes bytes = frame.subspan(kUdpPayloadOffset);
  PcpReply reply{bytes[3], read_be(bytes, 4, 4), read_be(bytes, 8, 4)};
  if (bytes.size() < 60) return reply;
  reply.last_nonce_byte = bytes[35];
  reply.inside_port = read_be(bytes, 40, 2);
  reply.external = {{read_be(bytes, 56, 4)}, static_cast<std::uint16_t>(read_be(bytes, 42, 2))};
  return reply;
}

}  // namespace ftnat::test
