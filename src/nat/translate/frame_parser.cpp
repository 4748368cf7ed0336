#include "nat/translate/frame_parser.h"

#include "packet/fragment.h"

namespace ftnat::nat {

packet::DropReason parse_ipv6_frame(const Policy& policy, const Frame& frame, packet::Packet& packet) {
  constexpr std::uint32_t kFirstTag = 0xF000'0000;
  const Nat64Settings& settings = policy.get_settings().nat64;
  if (!settings.is_enabled()) return packet::DropReason::kIpv6;
  const packet::DropReason reason = packet::parse_ipv6_packet(frame, settings.prefix, packet);
  // The Translator refuses another protocol, and notifies its sender.
  const bool is_other_protocol =
      reason == packet::DropReason::kUnsupportedProtocol && packet.kind == packet::PacketKind::kPortless;
  if (reason != packet::DropReason::kNone && !is_other_protocol) return reason;
  const Ipv6Address source = packet::get_ipv6_source(frame, packet);
  const std::uint64_t hash = policy.get_sender_hash()(settings.get_subscriber_prefix(source).address.high, 0);
  packet.flow.key.local_address = {kFirstTag | static_cast<std::uint32_t>(hash)};
  if (packet::is_fragmented(frame, packet))
    packet.flow.key.reserved = policy.get_sender_hash()(source.low, source.high);
  return packet::DropReason::kNone;
}

}  // namespace ftnat::nat
