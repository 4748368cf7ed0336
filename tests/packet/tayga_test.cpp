// Sends the same packets through tayga and through packet/nat64.h, and compares the results byte for byte.
// journal/nat64-packets.md explains each difference that is allowed for here.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <fstream>

#include "base/child_process.h"
#include "base/errors.h"
#include "tests/attach/network_namespace.h"
#include "tests/packet/nat64_fixture.h"

namespace ftnat::test {
namespace {

using Packets = std::vector<ByteVector>;
constexpr std::size_t kLinkBytes = packet::kEthernetHeaderBytes;

class TaygaTest : public attach::NetworkNamespaceTest {
 protected:
  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    std::ofstream(config_path_) << "tun-device nat64\nipv4-addr 203.0.113.254\nprefix "
                                << to_string(kNat64.prefix) << "\nmap " << to_string(kHostIpv4.address) << " "
                                << to_string(kHostIpv6) << "\n";
    attach::run_shell(
        "ip tuntap add nat64 mode tun; sysctl --quiet net.ipv6.conf.nat64.disable_ipv6=1; ip link set nat64 "
        "up");
    tayga_.emplace(std::vector<std::string>{"/usr/sbin/tayga", "--nodetach", "--config", config_path_});
    attach::run_shell(
        "for attempt in $(seq 3000); do ip link show nat64 | grep -q 'state UP' && exit; sleep 0.01; done; "
        "exit 1");
    socket_ = FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex("nat64"))};
    check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                      "bind");
  }
  void TearDown() override {
    tayga_.reset();
    std::filesystem::remove(config_path_);
    NetworkNamespaceTest::TearDown();
  }

  void send_frame(const ByteVector& frame) const {
    const sockaddr_ll address{AF_PACKET, load_unaligned<std::uint16_t>(&frame[kLinkBytes - 2]),
                              static_cast<int>(if_nametoindex("nat64"))};
    check_system_call(sendto(socket_.get(), &frame[kLinkBytes], frame.size() - kLinkBytes, 0,
                             reinterpret_cast<const sockaddr*>(&address), sizeof address),
                      "sendto");
  }

  // A second packet marks the end of tayga's output.
  [[nodiscard]] Packets translate_with_tayga(const ByteVector& frame) const {
    const PacketPair marker = make_inbound_pair({.ttl = 7});
    send_frame(frame);
    send_frame(build_frame(marker.ipv4));
    for (Packets packets;;) {
      ByteVector bytes(2048);
      bytes.resize(check_system_call(recv(socket_.get(), bytes.data(), bytes.size(), 0), "recv"));
      if (packet::is_ipv6_header_start(bytes[0]) && bytes[packet::kIpv6HopLimitOffset] == 6) return packets;
      packets.push_back(bytes);
    }
  }

  // Removes the permitted differences from an IPv4 header, whose checksum must be valid.
  static void erase_identification_and_flag(std::uint8_t* ip) {
    EXPECT_EQ(sum_words({ip, packet::kIpHeaderBytes}), 0xFFFF);
    if (!packet::is_ip_fragment(ip)) packet::store_be32(ip + packet::kIpIdentificationOffset, 0);
    packet::store_be16(ip + packet::kIpChecksumOffset, 0);
  }

  static Packets normalize_packets(Packets packets) {
    for (ByteVector& bytes : packets) {
      if (packet::is_ipv6_header_start(bytes[0])) continue;
      erase_identification_and_flag(bytes.data());
      const bool is_error = bytes[packet::kIpProtocolOffset] == 1 &&
                            packet::get_icmp_role(bytes[packet::kIpHeaderBytes]) == packet::IcmpRole::kError;
      if (is_error) erase_identification_and_flag(&bytes[packet::kIpHeaderBytes + packet::kIcmpHeaderBytes]);
    }
    return packets;
  }

  // The caller of nat64.h decrements the TTL, so it gets the packet with one less.
  template <class Spec>
  void compare_translations(const Spec& spec, std::size_t begin = 0, std::size_t end = SIZE_MAX) {
    const ByteVector frame = build_fragment_frame(spec.with(&PacketSpec::ttl, 63), begin, end);
    Packets expected =
        (std::is_same_v<Spec, Ipv6Spec> ? translate_outbound : translate_inbound)(frame, kNat64).frames;
    for (ByteVector& bytes : expected) bytes.erase(bytes.begin(), bytes.begin() + kLinkBytes);
    EXPECT_EQ(format_packets(normalize_packets(translate_with_tayga(build_fragment_frame(spec, begin, end)))),
              format_packets(normalize_packets(expected)))
        << format_packets({frame});
  }

  // For a packet that RFC 7915 translates, and tayga 0.9.2 drops. Nat64.* checks those.
  template <class Spec>
  void compare_unless_dropped(const Spec& spec, bool may_tayga_drop) {
    if (!may_tayga_drop || !translate_with_tayga(build_frame(spec)).empty()) compare_translations(spec);
  }

  static std::string format_packets(const Packets& packets) {
    std::string text;
    for (const ByteVector& bytes : packets) text += fmt::format("{:02x}\n", fmt::join(bytes, ""));
    return text;
  }

 private:
  const std::string config_path_ = testing::TempDir() + "ftnat-tayga-" + std::to_string(getpid());
  std::optional<ChildProcess> tayga_;
  FileDescriptor socket_;
};

constexpr std::array kProtocols = {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp};

TEST_F(TaygaTest, WholePacketsAndFragmentsAgree) {
  for (const packet::Protocol protocol : kProtocols) {
    for (const std::size_t payload_bytes : {0, 33, 1200, 1440}) {
      const PacketSpec spec = {.protocol = protocol,
                               .type_of_service = 0xB9,
                               .dont_fragment = true,
                               .payload = make_payload(payload_bytes)};
      compare_translations(make_outbound_pair(spec).ipv6);
      compare_translations(make_inbound_pair(spec).ipv4);
    }
    const PacketSpec spec = {.protocol = protocol, .payload = make_payload(100)};
    compare_translations(make_outbound_pair(spec).ipv6.with(&Ipv6Spec::extensions, {{0}, {60}, {43}}));
    compare_translations(make_inbound_pair(spec).ipv4.with(&PacketSpec::ip_options, ByteVector(8, 1)));
    compare_translations(make_inbound_pair(spec).ipv4);
    compare_translations(make_inbound_pair(spec.with(&PacketSpec::payload, make_payload(1400))).ipv4);
    for (const std::size_t begin : {0, 48, 96}) {
      compare_translations(make_outbound_pair(spec).ipv6.with(&Ipv6Spec::fragment_identification, 0xABCD1234),
                           begin, begin + 48);
      compare_translations(make_inbound_pair(spec).ipv4, begin, begin + 48);
    }
  }
  compare_unless_dropped(make_inbound_pair({.has_udp_checksum = false}).ipv4, true);
}

TEST_F(TaygaTest, IcmpErrorsAgree) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec spec = {.protocol = protocol, .dont_fragment = true, .payload = make_payload(4)};
    for (const std::uint8_t type : {3, 4, 5, 11, 12}) {
      for (int code = 0; code < (protocol == packet::Protocol::kUdp ? 17 : 1); ++code) {
        PacketSpec error = make_icmp_error({0xC0000201}, type, code, make_outbound_pair(spec).ipv4);
        if (type == 3 && code == 4) error.icmp_sequence_or_mtu = 1400;
        compare_unless_dropped(error, type == 12);
      }
    }
    for (const std::uint8_t type : {1, 2, 3, 4}) {
      for (int code = 0; code < (protocol == packet::Protocol::kUdp ? 6 : 1); ++code) {
        compare_unless_dropped(make_icmp_error(kHostIpv6, type, code, make_inbound_pair(spec).ipv6)
                                   .with(&Ipv6Spec::icmp_parameter, type == 2   ? 1400
                                                                    : type == 4 ? 6
                                                                                : 0),
                               type == 4 || (type == 1 && code == 3) || protocol == packet::Protocol::kIcmp);
      }
    }
  }
}

}  // namespace
}  // namespace ftnat::test
