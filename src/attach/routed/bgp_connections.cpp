#include "attach/routed/bgp_connections.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {
namespace {

// The kernel's tcp_info, of which the C library declares only the start.
struct TcpTotals {
  std::array<std::uint8_t, 144> first_members;
  std::uint32_t notsent_bytes, min_rtt, data_segs_in, data_segs_out;
  std::array<std::uint8_t, 40> further_members;
  std::uint64_t bytes_sent;
};
static_assert(offsetof(TcpTotals, bytes_sent) == 200);

struct BgpConnection {
  Ipv4Address local_address;
  Ipv4Address remote_address;
  std::uint32_t last_send_age_ms = 0;
  TcpTotals totals{};  // All zeros if the kernel's tcp_info is shorter.
  inet_diag_sockid socket_id{};
};

int add_bgp_connection(nl_msg* message, void* connections) {
  const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(message), sizeof(inet_diag_msg), INET_DIAG_INFO);
  if (attribute == nullptr) return NL_OK;
  const auto& socket = *static_cast<const inet_diag_msg*>(nlmsg_data(nlmsg_hdr(message)));
  if (ntohs(socket.id.idiag_sport) != kBgpPort && ntohs(socket.id.idiag_dport) != kBgpPort) return NL_OK;
  tcp_info info{};
  nla_memcpy(&info, attribute, sizeof info);
  // Data that waits for the router or the link is not the daemon's fault.
  BgpConnection connection{{ntohl(socket.id.idiag_src[0])},
                           {ntohl(socket.id.idiag_dst[0])},
                           socket.idiag_wqueue != 0 ? 0 : info.tcpi_last_data_sent};
  if (nla_memcpy(&connection.totals, attribute, sizeof(TcpTotals)) != sizeof(TcpTotals))
    connection.totals = {};
  connection.socket_id = socket.id;
  static_cast<std::vector<BgpConnection>*>(connections)->push_back(connection);
  return NL_OK;
}

// The established ones. Empty if the dump fails.
std::vector<BgpConnection> dump_bgp_connections() {
  std::vector<BgpConnection> connections;
  inet_diag_req_v2 request{.sdiag_family = AF_INET,
                           .sdiag_protocol = IPPROTO_TCP,
                           .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                           .idiag_states = 1U << TCP_ESTABLISHED};
  const port::NetlinkPointer<nl_sock> socket(nl_socket_alloc());
  const bool is_complete =
      socket && nl_connect(socket.get(), NETLINK_SOCK_DIAG) >= 0 &&
      nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, add_bgp_connection, &connections) >= 0 &&
      nl_send_simple(socket.get(), SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, &request, sizeof request) >= 0 &&
      nl_recvmsgs_default(socket.get()) >= 0;
  if (!is_complete) connections.clear();
  return connections;
}

// A KEEPALIVE is the shortest message (RFC 4271), so only a segment with another one adds to this.
std::uint64_t count_update_bytes(const TcpTotals& totals) {
  constexpr std::uint64_t kKeepaliveBytes = 19;
  return totals.bytes_sent + totals.notsent_bytes - kKeepaliveBytes * totals.data_segs_out;
}

}  // namespace

BgpOutput read_bgp_output(const std::vector<Ipv4Address>& routers) {
  constexpr MonotonicNs kMaxJiffyErrorNs = 20 * kMillisecondNs;
  const std::vector<BgpConnection> connections = dump_bgp_connections();
  BgpOutput output{.read_ns = get_monotonic_ns()};
  for (const BgpConnection& connection : connections) {
    if (!std::ranges::binary_search(routers, connection.remote_address)) continue;
    const MonotonicNs send_ns = output.read_ns - convert_ms_to_ns(connection.last_send_age_ms);
    output.send_time_ns = std::max(output.send_time_ns, std::optional(send_ns + kMaxJiffyErrorNs));
    output.update_bytes += count_update_bytes(connection.totals);
  }
  return output;
}

std::set<Ipv4Address> list_bgp_peers(const std::vector<Ipv4Address>& local_addresses) {
  // An OPEN and a KEEPALIVE. Any host can connect, but the daemon sends a stranger at most a NOTIFICATION.
  constexpr std::uint32_t kMinSentSegmentCount = 2;
  std::set<Ipv4Address> peers;
  for (const BgpConnection& connection : dump_bgp_connections()) {
    if (connection.totals.data_segs_out >= kMinSentSegmentCount &&
        std::ranges::binary_search(local_addresses, connection.local_address))
      peers.insert(connection.remote_address);
  }
  return peers;
}

// The kernel handles each request within the send call. A connection may have ended since the dump, so the
// answers are not read.
void reset_bgp_connections(const std::vector<Ipv4Address>& local_addresses) {
  const port::NetlinkPointer<nl_sock> socket(nl_socket_alloc());
  if (!socket || nl_connect(socket.get(), NETLINK_SOCK_DIAG) < 0) return;
  for (const BgpConnection& connection : dump_bgp_connections()) {
    if (std::ranges::count(local_addresses, connection.local_address) == 0) continue;
    inet_diag_req_v2 request{
        .sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .id = connection.socket_id};
    nl_send_simple(socket.get(), SOCK_DESTROY, 0, &request, sizeof request);
  }
}

}  // namespace ftnat::attach
