#include "nat/events.h"

namespace ftnat::nat {
namespace {

constexpr std::uint8_t kIpv6KindBit = 0x80;
constexpr unsigned kPackedTimeBitCount = 48;

}  // namespace

std::optional<SubscriberName> parse_subscriber_name(std::string_view text) {
  if (const auto address = parse_address(text)) return *address;
  const std::optional<Ipv6Prefix> prefix = parse_ipv6_prefix(text);
  if (!prefix || prefix->length == 0) return std::nullopt;
  return Ipv6Prefix{{prefix->address.high, 0}, std::min<std::uint8_t>(prefix->length, 64)};
}

std::string format_subscriber_name(const SubscriberName& name) {
  return name.is_ipv6() ? to_string(name.get_prefix()) : to_string(name.get_address());
}

PackedEvent pack_event(const NatEvent& event) {
  PackedEvent packed{static_cast<std::uint64_t>(event.wall_time_ms.get_value()),
                     event.inside_address.value,
                     event.external_address,
                     event.first_port,
                     event.last_port,
                     static_cast<std::uint8_t>(event.kind),
                     static_cast<std::uint8_t>(event.protocol),
                     event.assigned_block_size};
  if (event.has_remote()) {
    packed.first_port = event.remote_address.value >> 16;
    packed.last_port = event.remote_address.value;
  }
  if (event.prefix_length == 0) return packed;
  const unsigned shortening = 64 - event.prefix_length;  // 0 to 32.
  packed.time = (packed.time << 16 >> 16) | event.prefix_bits << kPackedTimeBitCount;
  packed.inside_bits = event.prefix_bits >> 32;
  packed.middle_bits = event.prefix_bits >> 16;
  packed.kind |= kIpv6KindBit | (shortening >> 3) << 4;
  packed.protocol |= (shortening & 7) << 5;
  return packed;
}

NatEvent unpack_event(const PackedEvent& packed) {
  NatEvent event{WallTimeMs{static_cast<std::int64_t>(packed.time)},
                 {packed.inside_bits},
                 packed.external_address,
                 packed.first_port,
                 packed.last_port,
                 static_cast<NatEventKind>(packed.kind),
                 static_cast<packet::Protocol>(packed.protocol)};
  if ((packed.kind & kIpv6KindBit) == 0) {
    event.assigned_block_size = packed.middle_bits;
    if (packet::is_shareable_protocol(event.protocol)) {
      event.remote_address = {std::uint32_t{packed.first_port} << 16 | packed.last_port};
      event.first_port = event.last_port = 0;
    }
    return event;
  }
  event.wall_time_ms = WallTimeMs{static_cast<std::int64_t>(packed.time << 16) >> 16};
  event.kind = static_cast<NatEventKind>(packed.kind & 15);
  event.protocol = static_cast<packet::Protocol>(packed.protocol & 31);
  const std::uint64_t bits = std::uint64_t{packed.inside_bits} << 32 |
                             std::uint64_t{packed.middle_bits} << 16 | packed.time >> kPackedTimeBitCount;
  const unsigned shortening = (packed.kind >> 4 & 7) << 3 | packed.protocol >> 5;
  event.set_subscriber(Ipv6Prefix{{bits, 0}, static_cast<std::uint8_t>(64 - shortening)});
  return event;
}

}  // namespace ftnat::nat
