// What the state machine knows of a packet. All fields are in host byte order.
#pragma once

#include <array>
#include <bit>

#include "base/address.h"

namespace ftnat::packet {

// Any IP protocol number.
enum class Protocol : std::uint8_t { kNone = 0, kIcmp = 1, kTcp = 6, kUdp = 17, kGre = 47, kEsp = 50 };
inline constexpr std::array kNamedProtocols = {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp,
                                               Protocol::kGre, Protocol::kEsp};

// "any" for kNone, and the number of a protocol that has no name.
inline std::string_view get_name(Protocol protocol) {
  static const auto kNames = [] {
    std::array<std::string, UINT8_MAX + 1> names;
    for (std::size_t number = 0; number < names.size(); ++number) names[number] = std::to_string(number);
    const std::array<const char*, kNamedProtocols.size()> words = {"tcp", "udp", "icmp", "gre", "esp"};
    for (std::size_t index = 0; index < words.size(); ++index)
      names[static_cast<std::size_t>(kNamedProtocols[index])] = words[index];
    names[0] = "any";
    return names;
  }();
  return kNames[static_cast<std::size_t>(protocol)];
}

// One of kNamedProtocols.
inline std::optional<Protocol> parse_protocol(std::string_view name) {
  for (const Protocol protocol : kNamedProtocols) {
    if (get_name(protocol) == name) return protocol;
  }
  return std::nullopt;
}

// Whether its ports, or its query identifiers, are translated. Both ports are 0 in any other protocol's key.
constexpr bool is_translated_protocol(Protocol protocol) {
  return protocol == Protocol::kTcp || protocol == Protocol::kUdp || protocol == Protocol::kIcmp;
}

// Those without ports that pass on a shared address too.
constexpr bool is_shareable_protocol(Protocol protocol) {
  return protocol == Protocol::kGre || protocol == Protocol::kEsp;
}

constexpr std::uint8_t kTcpFin = 0x01;
constexpr std::uint8_t kTcpSyn = 0x02;
constexpr std::uint8_t kTcpRst = 0x04;
constexpr std::uint8_t kTcpAck = 0x10;
constexpr std::uint8_t kNoWindowScale = 0xFF;

// One direction of a connection, as its packets arrive. "Local" is the subscriber's end: the source of an
// outbound packet (an inside endpoint) or the destination of an inbound one (an external endpoint). The
// identifier of an ICMP query is the port of the end that sends the request, and the other port is 0.
struct FlowKey {
  Ipv4Address local_address;
  Ipv4Address remote_address;
  std::uint16_t local_port = 0;
  std::uint16_t remote_port = 0;
  Protocol protocol = Protocol::kNone;
  Side side = Side::kInside;
  std::uint16_t reserved = 0;  // Zero, so that the key is two whole words.
  bool operator==(const FlowKey&) const = default;
};
static_assert(sizeof(FlowKey) == 16);

constexpr bool has_valid_protocol(const FlowKey& key) {
  return is_translated_protocol(key.protocol) ||
         (key.protocol != Protocol::kNone && key.local_port == 0 && key.remote_port == 0);
}

// Builds the key in registers, as the two words that a hash reads: those loads would wait for stores of
// single fields.
inline FlowKey make_flow_key(Endpoint local, Endpoint remote, Protocol protocol, Side side) {
  return std::bit_cast<FlowKey>(std::array<std::uint64_t, 2>{
      local.address.value | std::uint64_t{remote.address.value} << 32,
      local.port | std::uint64_t{remote.port} << 16 | static_cast<std::uint64_t>(protocol) << 32 |
          static_cast<std::uint64_t>(side) << 40});
}

// All zero unless the protocol is TCP.
struct TcpSegment {
  std::uint32_t sequence = 0;
  std::uint32_t acknowledgment = 0;
  std::uint16_t payload_length = 0;
  std::uint8_t flags = 0;
  std::uint8_t window_scale = 0;  // With kTcpSyn: the option's shift count (0 to 14), or kNoWindowScale.
};
static_assert(sizeof(TcpSegment) == 12);

struct FlowInput {
  FlowKey key;
  TcpSegment tcp;
  bool is_hint = false;  // The packet has left already. See nat/state/connection.h.
};

}  // namespace ftnat::packet
