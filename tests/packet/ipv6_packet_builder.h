// Builds IPv6 test frames, like packet_builder.h and with checksums computed from scratch.
#pragma once

#include <optional>

#include "base/ipv6_address.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {

struct ExtensionHeader {
  std::uint8_t type = 0;
  ByteVector content = ByteVector(6);  // After the next header and the length: 6 bytes, or 8 more at a time.
};

struct Ipv6Spec {
  // Its addresses, identification, DF and IP options are unused, and its icmp_type is that of ICMPv6.
  PacketSpec fields;
  Ipv6Address source;
  Ipv6Address destination;
  std::vector<ExtensionHeader> extensions;
  std::optional<std::uint32_t> fragment_identification;  // If set, the packet has a Fragment header.
  std::optional<std::uint32_t> icmp_parameter;           // Replaces the second word of the ICMPv6 header.

  template <class Field, class Value = Field>
  [[nodiscard]] Ipv6Spec with(Field Ipv6Spec::*field, const Value& value) const {
    Ipv6Spec changed = *this;
    changed.*field = value;
    return changed;
  }
  template <class Field, class Value = Field>
  [[nodiscard]] Ipv6Spec with(Field PacketSpec::*field, const Value& value) const {
    return with(&Ipv6Spec::fields, fields.with(field, value));
  }
  [[nodiscard]] std::uint8_t get_protocol() const {
    return fields.protocol == packet::Protocol::kIcmp ? 58 : static_cast<std::uint8_t>(fields.protocol);
  }
};

// `fields` between two IPv6 addresses. An ICMP echo type becomes that of ICMPv6.
inline Ipv6Spec make_ipv6_spec(PacketSpec fields, Ipv6Address source, Ipv6Address destination) {
  fields.icmp_type = fields.icmp_type == 8 ? 128 : fields.icmp_type == 0 ? 129 : fields.icmp_type;
  return {.fields = fields, .source = source, .destination = destination};
}

inline void append_addresses(ByteVector& bytes, const Ipv6Spec& spec) {
  for (const std::uint64_t word :
       {spec.source.high, spec.source.low, spec.destination.high, spec.destination.low})
    append_be(bytes, word, 8);
}

inline ByteVector build_transport(const Ipv6Spec& spec) {
  const packet::Protocol protocol = spec.fields.protocol;
  ByteVector bytes = build_transport(spec.fields);
  if (protocol == packet::Protocol::kIcmp && spec.fields.icmp_type == 129)
    write_be16(bytes, 4, spec.fields.destination.port);
  if (spec.icmp_parameter) {
    write_be16(bytes, 4, *spec.icmp_parameter >> 16);
    write_be16(bytes, 6, *spec.icmp_parameter);
  }
  const bool is_udp = protocol == packet::Protocol::kUdp;
  const std::size_t checksum_offset = is_udp ? 6 : protocol == packet::Protocol::kTcp ? 16 : 2;
  write_be16(bytes, checksum_offset, 0);
  ByteVector addresses;
  append_addresses(addresses, spec);
  const std::uint16_t checksum = ~sum_words(bytes, sum_words(addresses, spec.get_protocol() + bytes.size()));
  if (!is_udp || spec.fields.has_udp_checksum)
    write_be16(bytes, checksum_offset, is_udp && checksum == 0 ? 0xFFFF : checksum);
  return bytes;
}

inline ByteVector build_fragment_frame(const Ipv6Spec& spec, std::size_t begin, std::size_t end) {
  const ByteVector transport = build_transport(spec);
  end = std::min(end, transport.size());
  std::vector<ExtensionHeader> extensions = spec.extensions;
  if (spec.fragment_identification) {
    extensions.push_back({44, {}});
    append_be(extensions.back().content, begin | (end < transport.size() ? 1 : 0), 2);
    append_be(extensions.back().content, *spec.fragment_identification, 4);
  }
  const auto get_type = [&](std::size_t index) {
    return index < extensions.size() ? extensions[index].type : spec.get_protocol();
  };
  ByteVector payload;
  for (std::size_t index = 0; index < extensions.size(); ++index) {
    append_be(payload, get_type(index + 1) << 8 | extensions[index].content.size() / 8, 2);
    append_bytes(payload, extensions[index].content);
  }
  append_bytes(payload, Bytes(transport).subspan(begin, end - begin));

  ByteVector bytes = build_frame(spec.fields);
  bytes.resize(spec.fields.get_ip_offset() - 2);
  append_be(bytes, 0x86DD, 2);
  append_be(bytes, (0x600U | spec.fields.type_of_service) << 20, 4);
  append_be(bytes, payload.size() << 16 | get_type(0) << 8 | spec.fields.ttl, 4);
  append_addresses(bytes, spec);
  append_bytes(bytes, payload);
  bytes.resize(bytes.size() + spec.fields.padding_bytes, 0xEE);
  return bytes;
}

inline ByteVector build_frame(const Ipv6Spec& spec) { return build_fragment_frame(spec, 0, SIZE_MAX); }

// An ICMPv6 error from `reporter` to the source of `quoted`, with at most quoted_bytes of its IP packet.
inline Ipv6Spec make_icmp_error(Ipv6Address reporter, std::uint8_t type, std::uint8_t code,
                                const Ipv6Spec& quoted, std::size_t quoted_bytes = 1232) {
  const ByteVector frame = build_frame(quoted.with(&PacketSpec::padding_bytes, 0));
  const Bytes ip = Bytes(frame).subspan(quoted.fields.get_ip_offset());
  Ipv6Spec error = {.fields = {.protocol = packet::Protocol::kIcmp,
                               .icmp_type = type,
                               .icmp_code = code,
                               .vlan_ether_types = quoted.fields.vlan_ether_types},
                    .source = reporter,
                    .destination = quoted.source};
  append_bytes(error.fields.payload, ip.first(std::min(quoted_bytes, ip.size())));
  return error;
}

}  // namespace ftnat::test
