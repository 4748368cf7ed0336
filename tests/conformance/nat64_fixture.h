// Conformance tests with IPv6 subscribers.
#pragma once

#include "tests/conformance/fixture.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::test {

inline Ipv6Address make_ipv6_address(std::string_view text) { return parse_ipv6_address(text).value(); }
inline Ipv6Prefix make_ipv6_prefix(std::string_view text) { return parse_ipv6_prefix(text).value(); }

// kHostA and kSecondHostA are of one subscriber.
constexpr Ipv6Address kHostA = {0x2001'0DB8'0100'0A00, 1};  // 2001:db8:100:a00::1
constexpr Ipv6Address kSecondHostA = {0x2001'0DB8'0100'0A01, 1};
constexpr Ipv6Address kHostB = {0x2001'0DB8'0100'0B00, 1};
constexpr std::uint16_t kHostPort = 40000;

class Nat64 : public Stateful {
 protected:
  Nat64() {
    settings.nat64 = {.prefix = make_ipv6_prefix("2001:db8:64::/96"),
                      .inside_prefixes = {make_ipv6_prefix("2001:db8:100::/40")},
                      .subscriber_prefix_length = 56,
                      .max_subscribers = 16};
  }

  // In the PacketSpec of an IPv6 packet, the host's IPv4 address is unused.
  static PacketSpec make_opening(packet::Protocol protocol, Endpoint remote = kServer,
                                 std::uint16_t port = kHostPort) {
    return make_request(protocol, {{}, port}, remote);
  }
  static PacketSpec make_datagram(Endpoint remote = kServer, std::uint16_t port = kHostPort) {
    return make_opening(packet::Protocol::kUdp, remote, port);
  }
  [[nodiscard]] Ipv6Address embed_address(Ipv4Address address) const {
    return embed_ipv4_address(settings.nat64.prefix, address);
  }
  [[nodiscard]] Ipv6Spec make_outbound(Ipv6Address host, const PacketSpec& spec) const {
    return make_ipv6_spec(spec, host, embed_address(spec.destination.address));
  }
  // What the host should receive of the IPv4 packet `spec`.
  [[nodiscard]] Ipv6Spec make_delivered(PacketSpec spec, Ipv6Address host,
                                        std::uint16_t port = kHostPort) const {
    spec.destination.port = port;
    --spec.ttl;
    return make_ipv6_spec(spec, embed_address(spec.source.address), host);
  }

  // Of the last frame: the drop reason, followed by "+reply" if the sender got one, or else "".
  [[nodiscard]] std::string describe_drop() const {
    if (result.drops.empty()) return "";
    return std::string(packet::get_name(result.drops[0])) + (result.frames.empty() ? "" : "+reply");
  }
  [[nodiscard]] std::string compare_output(const ByteVector& expected, Side side) const {
    if (!result.drops.empty()) return describe_drop();
    if (result.frames.size() != 1 || result.frames[0].side != side)
      return "not exactly one output on that side";
    if (result.frames[0].bytes == expected) return "pass";
    return "expected " + testing::PrintToString(expected) + ", emitted " +
           testing::PrintToString(result.frames[0].bytes);
  }
  // Like send(), from an IPv6 host. `received` is the IPv4 packet.
  std::string send_from(Ipv6Address host, const PacketSpec& spec, Side egress = Side::kOutside) {
    take_over();
    send_frame(build_frame(make_outbound(host, spec)), Side::kInside);
    if (!result.drops.empty() || result.frames.size() != 1) return compare_output({}, egress);
    const ByteVector& frame = result.frames[0].bytes;
    received = read_translation(spec, frame);
    received.identification = read_be(frame, spec.get_ip_offset() + 4, 2);
    received.dont_fragment = frame.size() - spec.get_ip_offset() > 1260;  // RFC 7915, section 5.1.
    if (egress == Side::kOutside && received.destination != spec.destination)
      return "remote endpoint changed";
    return compare_output(build_frame(received), egress);
  }
  PacketSpec deliver_from(Ipv6Address host, const PacketSpec& spec = make_datagram()) {
    EXPECT_EQ(send_from(host, spec), "pass") << to_string(host);
    return received;
  }
  // "pass" if exactly the translation of the IPv4 packet `spec` reached that endpoint.
  std::string send_to(Ipv6Address host, const PacketSpec& spec, std::uint16_t port = kHostPort) {
    take_over();
    send_frame(build_frame(spec), Side::kOutside);
    return compare_output(build_frame(make_delivered(spec, host, port)), Side::kInside);
  }

  [[nodiscard]] std::uint32_t count_hosts() { return get_state().bindings.get_used_hosts().get_count(); }
  [[nodiscard]] std::uint32_t count_prefixes() {
    return get_state().bindings.get_used_prefixes().get_count();
  }
  [[nodiscard]] std::uint32_t find_subscriber(Ipv6Address host) {
    return get_state().find_subscriber(nat::get_host_id(get_state().bindings.find_host(host))).value();
  }
};

}  // namespace ftnat::test
