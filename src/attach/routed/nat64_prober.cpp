#include "attach/routed/nat64_prober.h"

#include <net/ethernet.h>
#include <netinet/icmp6.h>
#include <netinet/ip6.h>

#include <algorithm>

#include "packet/checksum.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kNat64ProbeIntervalNs = 20 * kMillisecondNs;
constexpr MonotonicNs kNat64ProbeTimeoutNs = 500 * kMillisecondNs;
constexpr std::size_t kNonceOffset = sizeof(ip6_hdr) + sizeof(icmp6_hdr);
constexpr std::size_t kNat64ProbeBytes = kNonceOffset + sizeof(std::uint64_t);

// Its identifier and sequence number are the last four bytes of the sender's MAC address: see
// is_nat64_frame().
void send_nat64_probe(PaddedFrameSender& sender, const port::MacAddress& router, Ipv6Address source,
                      Ipv6Address destination, std::uint64_t nonce) {
  port::EthernetHeader header = sender.create_header(router);
  header.ether_type = ETHERTYPE_IPV6;
  std::array<std::uint8_t, kNat64ProbeBytes> packet{};
  packet::store_be16(&packet[offsetof(ip6_hdr, ip6_plen)], kNat64ProbeBytes - sizeof(ip6_hdr));
  store_ipv6_address(&packet[offsetof(ip6_hdr, ip6_src)], source);
  store_ipv6_address(&packet[offsetof(ip6_hdr, ip6_dst)], destination);
  packet[sizeof(ip6_hdr)] = ICMP6_ECHO_REPLY;
  std::ranges::copy(std::span(header.source).last<4>(), &packet[kNonceOffset - 4]);
  packet::store_unaligned(&packet[kNonceOffset], nonce);
  // With the next header in this byte, the header has the sum of the pseudo-header (RFC 8200, section 8.1).
  packet[offsetof(ip6_hdr, ip6_hlim)] = IPPROTO_ICMPV6;
  packet::fill_checksum(packet, sizeof(ip6_hdr) + offsetof(icmp6_hdr, icmp6_cksum));
  packet[0] = 6 << 4;
  packet[offsetof(ip6_hdr, ip6_nxt)] = IPPROTO_ICMPV6;
  packet[offsetof(ip6_hdr, ip6_hlim)] = kProbeTtl;
  sender.send_frame(build_control_frame(header, packet), packet.size());
}

}  // namespace

void Nat64Prober::send_due_probes(PaddedFrameSender& sender, const Nat64Paths& paths,
                                  const std::vector<port::MacAddress>& forwarding_macs, MonotonicNs now_ns) {
  if (paths.own_addresses.empty()) return routers_.clear();
  std::erase_if(routers_,
                [&](const auto& entry) { return std::ranges::count(paths.router_macs, entry.first) == 0; });
  if (now_ns < next_probe_ns_) return;
  next_probe_ns_ = now_ns + kNat64ProbeIntervalNs;
  const Ipv6Address destination = paths.own_addresses[round_count_++ % paths.own_addresses.size()];
  for (const port::MacAddress& mac : paths.router_macs) {
    const auto [entry, is_new] = routers_.try_emplace(mac);
    Router& router = entry->second;
    if (is_new) router.nonce = random_();
    if (is_new || std::ranges::count(forwarding_macs, mac) == 0) router.silence.restart(now_ns);
    router.silence.advance_to(now_ns, 2 * kNat64ProbeIntervalNs);
    send_nat64_probe(sender, mac, paths.source, destination, router.nonce);
  }
}

void Nat64Prober::handle_frame(const port::EthernetFrame& frame, MonotonicNs now_ns) {
  if (frame.header.ether_type != ETHERTYPE_IPV6 || frame.payload.size() < kNat64ProbeBytes ||
      frame.payload[sizeof(ip6_hdr)] != ICMP6_ECHO_REPLY)
    return;
  const auto nonce = load_unaligned<std::uint64_t>(&frame.payload[kNonceOffset]);
  for (auto& [mac, router] : routers_) {
    if (router.nonce == nonce) router.silence.restart(now_ns);
  }
}

bool Nat64Prober::is_fenced() const {
  return std::ranges::any_of(routers_, [](const auto& entry) {
    return entry.second.silence.get_silence_ns() >= kNat64ProbeTimeoutNs;
  });
}

}  // namespace ftnat::attach
