// Builds test frames from a description, with checksums computed from scratch. It shares no code with
// src/packet, so a test compares a translated frame byte for byte with a frame built from the expected
// fields.
#pragma once

#include <algorithm>
#include <vector>

#include "packet/flow.h"

namespace ftnat::test {

using ByteVector = std::vector<std::uint8_t>;

inline void append_be(ByteVector& bytes, std::uint64_t value, int byte_count) {
  while (byte_count-- > 0) bytes.push_back(value >> (8 * byte_count));
}

inline void append_bytes(ByteVector& bytes, Bytes suffix) {
  bytes.resize(bytes.size() + suffix.size());
  std::copy_backward(suffix.begin(), suffix.end(), bytes.end());
}

inline std::uint32_t read_be(Bytes bytes, std::size_t offset, int byte_count) {
  std::uint32_t value = 0;
  for (const std::uint8_t byte : bytes.subspan(offset, byte_count)) value = value << 8 | byte;
  return value;
}

inline void write_be16(ByteVector& bytes, std::size_t offset, std::uint16_t value) {
  bytes.at(offset) = value >> 8;
  bytes.at(offset + 1) = value;
}

// The one's complement sum of big-endian words, added to `sum`.
inline std::uint16_t sum_words(Bytes bytes, std::uint64_t sum = 0) {
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  while (sum > 0xFFFF) sum = (sum & 0xFFFF) + (sum >> 16);
  return sum;
}

inline ByteVector make_payload(std::size_t size) {
  ByteVector payload(size);
  for (std::size_t index = 0; index < size; ++index) payload[index] = index * 7 + index / 256 + 1;
  return payload;
}

// The identifier of an ICMP echo request is source.port, and that of an echo reply destination.port.
struct PacketSpec {
  packet::Protocol protocol = packet::Protocol::kUdp;
  Endpoint source;
  Endpoint destination;
  std::uint8_t ttl = 64;
  std::uint8_t type_of_service = 0;
  std::uint16_t identification = 0x1234;
  bool dont_fragment = false;
  bool has_udp_checksum = true;
  std::uint8_t tcp_flags = packet::kTcpSyn;
  std::uint32_t sequence = 1000;
  std::uint32_t acknowledgment = 0;
  std::uint16_t tcp_window = 0xFFFF;
  std::uint8_t icmp_type = 8;
  std::uint8_t icmp_code = 0;
  std::uint16_t icmp_sequence_or_mtu = 0;
  std::vector<std::uint16_t> vlan_ether_types;
  ByteVector ip_options;   // A multiple of 4 bytes.
  ByteVector tcp_options;  // A multiple of 4 bytes.
  ByteVector payload;
  std::size_t padding_bytes = 0;

  template <class Field, class Value = Field>
  [[nodiscard]] PacketSpec with(Field PacketSpec::*field, const Value& value) const {
    PacketSpec changed = *this;
    changed.*field = value;
    return changed;
  }
  [[nodiscard]] std::size_t get_ip_offset() const { return 14 + 4 * vlan_ether_types.size(); }
};

inline bool is_icmp_reply(const PacketSpec& spec) {
  return spec.icmp_type == 0 || spec.icmp_type == 14 || spec.icmp_type == 18;
}

constexpr packet::Protocol kUdpLite{136};

// The payload is all that a protocol without ports has. That of UDP-Lite includes its header.
inline ByteVector build_portless_transport(const PacketSpec& spec) {
  ByteVector bytes = spec.payload;
  if (spec.protocol != kUdpLite) return bytes;
  write_be16(bytes, 6, 0);
  write_be16(bytes, 6,
             ~sum_words(bytes, std::uint64_t{spec.source.address.value} + spec.destination.address.value +
                                   static_cast<std::uint8_t>(kUdpLite) + bytes.size()));
  return bytes;
}

inline ByteVector build_transport(const PacketSpec& spec) {
  if (!packet::is_translated_protocol(spec.protocol)) return build_portless_transport(spec);
  ByteVector bytes;
  std::size_t checksum_offset = 2;
  if (spec.protocol == packet::Protocol::kIcmp) {
    append_be(bytes, spec.icmp_type << 8 | spec.icmp_code, 2);
    append_be(bytes, is_icmp_reply(spec) ? spec.destination.port : spec.source.port, 4);
    append_be(bytes, spec.icmp_sequence_or_mtu, 2);
  } else {
    append_be(bytes, spec.source.port, 2);
    append_be(bytes, spec.destination.port, 2);
  }
  if (spec.protocol == packet::Protocol::kTcp) {
    append_be(bytes, std::uint64_t{spec.sequence} << 32 | spec.acknowledgment, 8);
    append_be(bytes, (20 + spec.tcp_options.size()) / 4 << 12 | spec.tcp_flags, 2);
    append_be(bytes, std::uint64_t{spec.tcp_window} << 32, 6);  // And the checksum and urgent pointer.
    append_bytes(bytes, spec.tcp_options);
    checksum_offset = 16;
  } else if (spec.protocol == packet::Protocol::kUdp) {
    append_be(bytes, (8 + spec.payload.size()) << 16, 4);
    checksum_offset = 6;
  }
  append_bytes(bytes, spec.payload);
  const std::uint64_t pseudo_header_sum = std::uint64_t{spec.source.address.value} +
                                          spec.destination.address.value +
                                          static_cast<std::uint8_t>(spec.protocol) + bytes.size();
  std::uint16_t checksum =
      ~sum_words(bytes, spec.protocol == packet::Protocol::kIcmp ? 0 : pseudo_header_sum);
  if (spec.protocol == packet::Protocol::kUdp)
    checksum = !spec.has_udp_checksum ? 0 : checksum == 0 ? 0xFFFF : checksum;
  write_be16(bytes, checksum_offset, checksum);
  return bytes;
}

// The frame of the fragment that carries bytes `begin` to `end` of the transport header and payload.
inline ByteVector build_fragment_frame(const PacketSpec& spec, std::size_t begin, std::size_t end) {
  const ByteVector transport = build_transport(spec);
  end = std::min(end, transport.size());
  ByteVector bytes;
  append_be(bytes, 0x02'00'00'00'00'01, 6);
  append_be(bytes, 0x02'00'00'00'00'02, 6);
  for (const std::uint32_t ether_type : spec.vlan_ether_types) append_be(bytes, ether_type << 16 | 42, 4);
  append_be(bytes, 0x0800, 2);
  const std::size_t header_length = 20 + spec.ip_options.size();
  append_be(bytes, (0x40 + header_length / 4) << 8 | spec.type_of_service, 2);
  append_be(bytes, header_length + end - begin, 2);
  append_be(bytes, spec.identification, 2);
  append_be(bytes, (spec.dont_fragment ? 0x4000 : 0) | (end < transport.size() ? 0x2000 : 0) | begin / 8, 2);
  append_be(bytes, spec.ttl << 8 | static_cast<std::uint8_t>(spec.protocol), 2);
  append_be(bytes, spec.source.address.value, 6);  // After the checksum.
  append_be(bytes, spec.destination.address.value, 4);
  append_bytes(bytes, spec.ip_options);
  write_be16(bytes, spec.get_ip_offset() + 10, ~sum_words(Bytes(bytes).subspan(spec.get_ip_offset())));
  append_bytes(bytes, Bytes(transport).subspan(begin, end - begin));
  bytes.resize(bytes.size() + spec.padding_bytes, 0xEE);
  return bytes;
}

inline ByteVector build_frame(const PacketSpec& spec) { return build_fragment_frame(spec, 0, SIZE_MAX); }

// `spec` with the endpoints of `frame`, after one hop.
inline PacketSpec read_translation(PacketSpec spec, Bytes frame) {
  const Bytes ip = frame.subspan(spec.get_ip_offset());
  const Bytes transport = ip.subspan(20 + spec.ip_options.size());
  spec.source.address = {read_be(ip, 12, 4)};
  spec.destination.address = {read_be(ip, 16, 4)};
  if (spec.protocol == packet::Protocol::kIcmp) {
    (is_icmp_reply(spec) ? spec.destination : spec.source).port = read_be(transport, 4, 2);
  } else if (packet::is_translated_protocol(spec.protocol)) {
    spec.source.port = read_be(transport, 0, 2);
    spec.destination.port = read_be(transport, 2, 2);
  }
  --spec.ttl;
  return spec;
}

// An ICMP error from `reporter` to the source of `quoted`, with at most quoted_bytes of its IP packet.
inline PacketSpec make_icmp_error(Ipv4Address reporter, std::uint8_t type, std::uint8_t code,
                                  const PacketSpec& quoted, std::size_t quoted_bytes = 548) {
  const ByteVector frame = build_frame(quoted.with(&PacketSpec::padding_bytes, 0));
  const Bytes ip = Bytes(frame).subspan(quoted.get_ip_offset());
  PacketSpec error = {.protocol = packet::Protocol::kIcmp,
                      .source = {reporter},
                      .destination = {quoted.source.address},
                      .icmp_type = type,
                      .icmp_code = code,
                      .vlan_ether_types = quoted.vlan_ether_types};
  append_bytes(error.payload, ip.first(std::min(quoted_bytes, ip.size())));
  return error;
}

}  // namespace ftnat::test
