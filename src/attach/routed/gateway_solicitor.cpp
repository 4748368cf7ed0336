#include "attach/routed/gateway_solicitor.h"

#include <endian.h>
#include <netinet/icmp6.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/errors.h"

namespace ftnat::attach {
namespace {

struct NeighbourSolicitation {
  nd_neighbor_solicit header;
  nd_opt_hdr option;
  port::MacAddress source_mac;
};
static_assert(sizeof(NeighbourSolicitation) == 32);

in6_addr convert_to_in6_addr(Ipv6Address address) {
  return std::bit_cast<in6_addr>(std::array{htobe64(address.high), htobe64(address.low)});
}

// The kernel adds the checksum. The next interval retries a failure.
void send_neighbour_solicitation(const FileDescriptor& socket, const port::Interface& interface,
                                 Ipv6Address source, Ipv6Address target) {
  NeighbourSolicitation solicitation{.option = {ND_OPT_SOURCE_LINKADDR, 1}, .source_mac = interface.mac};
  solicitation.header.nd_ns_type = ND_NEIGHBOR_SOLICIT;
  solicitation.header.nd_ns_target = convert_to_in6_addr(target);
  const Ipv6Address solicited_node_group{0xFF02'0000'0000'0000, 0x1'FF00'0000 | (target.low & 0xFF'FFFF)};
  sockaddr_in6 destination{.sin6_family = AF_INET6, .sin6_addr = convert_to_in6_addr(solicited_node_group)};
  iovec payload{&solicitation, sizeof solicitation};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  const msghdr message{.msg_name = &destination,
                       .msg_namelen = sizeof destination,
                       .msg_iov = &payload,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  const cmsghdr header{CMSG_LEN(sizeof(in6_pktinfo)), IPPROTO_IPV6, IPV6_PKTINFO};
  const in6_pktinfo origin{convert_to_in6_addr(source), static_cast<unsigned>(interface.index)};
  std::memcpy(control.data(), &header, sizeof header);
  std::memcpy(control.data() + CMSG_LEN(0), &origin, sizeof origin);
  sendmsg(socket.get(), &message, MSG_DONTWAIT);
}

}  // namespace

GatewaySolicitor::GatewaySolicitor(const port::Interface& interface)
    : interface_(interface),
      socket_(check_system_call(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMPV6),
                                "opening an ICMPv6 socket, which needs CAP_NET_RAW")) {
  constexpr int kHopLimit = 255;  // A receiver ignores any other.
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  check_system_call(setsockopt(socket_.get(), IPPROTO_ICMPV6, ICMP6_FILTER, &filter, sizeof filter),
                    "setting ICMP6_FILTER");
  check_system_call(
      setsockopt(socket_.get(), IPPROTO_IPV6, IPV6_MULTICAST_HOPS, &kHopLimit, sizeof kHopLimit),
      "setting IPV6_MULTICAST_HOPS");
}

void GatewaySolicitor::solicit_gateways(const std::map<Ipv6Address, port::MacAddress>& gateways,
                                        const std::vector<Ipv6Address>& sources, MonotonicNs now_ns) {
  std::erase_if(next_times_ns_,
                [&](const auto& entry) { return now_ns >= entry.second || !gateways.contains(entry.first); });
  for (const auto& [gateway, mac] : gateways) {
    if (!next_times_ns_.emplace(gateway, now_ns + kSecondNs).second) continue;
    for (const Ipv6Address source : sources)
      send_neighbour_solicitation(socket_, interface_, source, gateway);
  }
}

}  // namespace ftnat::attach
