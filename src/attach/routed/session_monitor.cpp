#include "attach/routed/session_monitor.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include "base/socket.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kSessionCheckIntervalNs = 10 * kMillisecondNs;
// From the end of a session until the daemon has removed its routes, and KernelRoutes has seen that.
constexpr MonotonicNs kRouteRemovalTimeoutNs = 200 * kMillisecondNs;
constexpr MonotonicNs kRouteRewriteNs = kMillisecondNs;  // Adds to that for each next hop of a route.
// From a change of the announced routes until the daemon sends it. kRouteRewriteNs adds to that too.
constexpr MonotonicNs kUpdateTimeoutNs = 250 * kMillisecondNs;
// BFD may start after BGP, with up to a second between its packets.
constexpr MonotonicNs kBfdStartTimeoutNs = 2 * kSecondNs;
constexpr MonotonicNs kConnectionScanIntervalNs = 250 * kMillisecondNs;  // A scan visits all TCP sockets.
constexpr MonotonicNs kBfdWarningIntervalNs = 60 * kSecondNs;
constexpr std::uint32_t kBfdCaptureBytes = 64;

// Gets the single-hop BFD packets of both directions, from their IPv4 header on. Subscribers can reach the
// interface's address, but not with a TTL of 255, so they cannot fill the socket.
FileDescriptor open_bfd_capture(const port::Interface& interface) {
  FileDescriptor capture(check_system_call(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                           "opening a packet socket, which needs CAP_NET_RAW"));
  std::array<sock_filter, 8> instructions = {{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, ETH_P_IP, 0, 5),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(iphdr, ttl)),  // And the protocol.
      BPF_JUMP(BPF_JMP | BPF_JEQ, MAXTTL << 8 | IPPROTO_UDP, 0, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, sizeof(iphdr) + offsetof(udphdr, dest)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kBfdPort, 0, 1),
      BPF_STMT(BPF_RET, kBfdCaptureBytes),
      BPF_STMT(BPF_RET, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(capture.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
                    "attaching a filter to a packet socket");
  // Only a socket for all protocols gets outgoing packets.
  const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), interface.index};
  check_system_call(bind(capture.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "binding a packet socket to " + interface.name);
  return capture;
}

}  // namespace

SessionMonitor::SessionMonitor(const port::XdpDevices& devices, Side side, const KernelRoutes& routes,
                               const RouteAnnouncer& announcer)
    : devices_(devices),
      side_(side),
      own_addresses_(devices.get_interfaces()[to_index(side)].addresses),
      routes_(routes),
      announcer_(announcer),
      bfd_socket_(open_bfd_capture(devices.get_interfaces()[to_index(side)])) {}

MonotonicNs SessionMonitor::step(MonotonicNs now_ns) {
  const std::vector<Ipv4Address> routers = routes_.list_gateways();
  update_stale_routes(routers, now_ns);
  receive_bfd_packets(now_ns);
  check_bfd(routers, now_ns);
  const std::int64_t route_count = routes_.get_next_hop_count() + announcer_.get_prefix_count();
  unsent_change_.set(daemon_monitor_.check_daemon(
      announcer_.get_transition(), [&] { return read_bgp_output(routers); },
      kUpdateTimeoutNs + kRouteRewriteNs * route_count, now_ns));
  progress_count_.add();
  return now_ns + kSessionCheckIntervalNs;
}

void SessionMonitor::receive_bfd_packets(MonotonicNs now_ns) {
  constexpr int kMaxPacketCount = 1024;
  std::array<std::uint8_t, kBfdCaptureBytes> buffer{};
  for (int index = 0; index < kMaxPacketCount; ++index) {
    sockaddr_ll source{};
    socklen_t source_bytes = sizeof source;
    const ssize_t packet_bytes = recvfrom(bfd_socket_.get(), buffer.data(), buffer.size(), 0,
                                          reinterpret_cast<sockaddr*>(&source), &source_bytes);
    if (packet_bytes < 0) break;
    bfd_sessions_.record_packet(Bytes(buffer).first(packet_bytes), source.sll_pkttype == PACKET_OUTGOING,
                                load_unaligned<port::MacAddress>(source.sll_addr), now_ns);
  }
  bfd_sessions_.expire_sessions(now_ns);
  active_routers_.set(bfd_sessions_.list_active_routers(now_ns));
}

std::set<Ipv4Address> SessionMonitor::list_peers_without_bfd() const {
  std::set<Ipv4Address> peers = bgp_peers_;
  std::erase_if(peers, [&](Ipv4Address peer) { return bfd_sessions_.is_session_up(peer); });
  return peers;
}

// A gateway of static routes has no BGP connection, and needs no BFD. A change of the gateways or of a BFD
// session suggests that a connection has begun or ended, so it causes a scan at once.
void SessionMonitor::update_peers_without_bfd(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns) {
  if (now_ns < next_connection_scan_ns_ && routers == scanned_routers_ &&
      list_peers_without_bfd() == peers_without_bfd_)
    return;
  next_connection_scan_ns_ = now_ns + kConnectionScanIntervalNs;
  scanned_routers_ = routers;
  bgp_peers_ = list_bgp_peers(own_addresses_);
  peers_without_bfd_ = list_peers_without_bfd();
}

void SessionMonitor::check_bfd(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns) {
  const std::optional<Ipv4Address> slow_router = bfd_sessions_.find_slow_router();
  update_peers_without_bfd(routers, now_ns);
  // The inside has one route.
  const std::optional<Ipv4Address> route_fence_router =
      side_ == Side::kOutside ? bfd_sessions_.find_router_without_bfd_fence() : std::nullopt;
  has_route_fence_.set(route_fence_router.has_value());
  const std::int64_t prefix_count = announcer_.get_prefix_count();
  const bool is_fence_slow = route_fence_router && prefix_count > kMaxRouteFencedPrefixCount;
  lacks_bfd_.set(slow_router || is_fence_slow || !peers_without_bfd_.empty());
  has_invalid_bfd_port_.set(bfd_sessions_.has_invalid_source_port());
  if (!lacks_bfd()) return bfd_warning_ns_.reset();
  if (!bfd_warning_ns_) bfd_warning_ns_ = now_ns + kBfdStartTimeoutNs;  // A new session starts slowly.
  if (now_ns < *bfd_warning_ns_) return;
  bfd_warning_ns_ = now_ns + kBfdWarningIntervalNs;
  if (slow_router) {
    log_warning(
        "the BFD session with {} has a detection time above {} ms; at both ends, set intervals of 100 ms, a "
        "multiplier of 3, and neither echo nor demand mode",
        to_string(*slow_router), convert_to_whole_ms(kMaxBfdDetectionTimeNs));
  } else if (is_fence_slow) {
    log_warning(
        "the router {} has not loaded this release's fence.nft, and may not remove the {} announced prefixes "
        "within a paused node's lease; load that file, or announce at most {} prefixes",
        to_string(*route_fence_router), prefix_count, kMaxRouteFencedPrefixCount);
  } else {
    std::string addresses;
    for (const Ipv4Address router : peers_without_bfd_) addresses += " " + to_string(router);
    log_warning("BGP is established with these routers, which have no BFD session that is up:{}{}", addresses,
                has_invalid_bfd_port() ? "; it may require net.ipv4.ip_local_port_range = 49152 65535" : "");
  }
}

void SessionMonitor::update_stale_routes(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns) {
  std::erase_if(removal_deadlines_ns_, [&](const auto& entry) {
    if (std::ranges::binary_search(routers, entry.first)) return false;
    devices_.forget_bgp_session(entry.first);
    return true;
  });
  const std::int64_t next_hop_count = routes_.get_next_hop_count();
  const bool is_removing_routes = next_hop_count < std::exchange(next_hop_count_, next_hop_count);
  std::size_t stale_count = 0;
  for (const Ipv4Address router : routers) {
    MonotonicNs& deadline_ns = removal_deadlines_ns_[router];
    if (!devices_.has_bgp_session_ended(router) || is_removing_routes) {
      deadline_ns = now_ns + kRouteRemovalTimeoutNs + kRouteRewriteNs * next_hop_count;
    } else {
      stale_count += now_ns >= deadline_ns;
    }
  }
  stale_routes_.set(stale_count == 0               ? StaleRoutes::kNone
                    : stale_count < routers.size() ? StaleRoutes::kSome
                                                   : StaleRoutes::kAll);
}

}  // namespace ftnat::attach
