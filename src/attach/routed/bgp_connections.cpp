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

struct ConnectionScan {
  const std::vector<Ipv4Address>& routers;
  BgpOutput output;
};

// The kernel's tcp_info, of which the C library declares only the start.
struct TcpTotals {
  std::array<std::uint8_t, 144> first_members;
  std::uint32_t notsent_bytes, min_rtt, data_segs_in, data_segs_out;
  std::array<std::uint8_t, 40> further_members;
  std::uint64_t bytes_sent;
};
static_assert(offsetof(TcpTotals, bytes_sent) == 200);

// A KEEPALIVE is the shortest message (RFC 4271), so only a segment with another one adds to this.
std::uint64_t count_update_bytes(const nlattr* attribute) {
  constexpr std::uint64_t kKeepaliveBytes = 19;
  TcpTotals totals{};
  if (nla_memcpy(&totals, attribute, sizeof totals) != sizeof totals) return 0;
  return totals.bytes_sent + totals.notsent_bytes - kKeepaliveBytes * totals.data_segs_out;
}

int visit_connection(nl_msg* message, void* argument) {
  constexpr MonotonicNs kMaxJiffyErrorNs = 20 * kMillisecondNs;
  auto& scan = *static_cast<ConnectionScan*>(argument);
  const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(message), sizeof(inet_diag_msg), INET_DIAG_INFO);
  if (attribute == nullptr) return NL_OK;
  const auto& connection = *static_cast<const inet_diag_msg*>(nlmsg_data(nlmsg_hdr(message)));
  if ((ntohs(connection.id.idiag_sport) != kBgpPort && ntohs(connection.id.idiag_dport) != kBgpPort) ||
      !std::ranges::binary_search(scan.routers, Ipv4Address{ntohl(connection.id.idiag_dst[0])}))
    return NL_OK;
  tcp_info info{};
  nla_memcpy(&info, attribute, sizeof info);
  // Data that waits for the router or the link is not the daemon's fault.
  const MonotonicNs age_ns = convert_ms_to_ns(connection.idiag_wqueue != 0 ? 0 : info.tcpi_last_data_sent);
  scan.output.send_time_ns =
      std::max(scan.output.send_time_ns, std::optional(get_monotonic_ns() - age_ns + kMaxJiffyErrorNs));
  scan.output.update_bytes += count_update_bytes(attribute);
  return NL_OK;
}

}  // namespace

BgpOutput read_bgp_output(const std::vector<Ipv4Address>& routers) {
  ConnectionScan scan{routers, {}};
  inet_diag_req_v2 request{.sdiag_family = AF_INET,
                           .sdiag_protocol = IPPROTO_TCP,
                           .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                           .idiag_states = 1U << TCP_ESTABLISHED};
  const port::NetlinkPointer<nl_sock> socket(nl_socket_alloc());
  const bool is_complete =
      socket && nl_connect(socket.get(), NETLINK_SOCK_DIAG) >= 0 &&
      nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, visit_connection, &scan) >= 0 &&
      nl_send_simple(socket.get(), SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, &request, sizeof request) >= 0 &&
      nl_recvmsgs_default(socket.get()) >= 0;
  if (!is_complete) scan.output = {};
  scan.output.read_ns = get_monotonic_ns();
  return scan.output;
}

}  // namespace ftnat::attach
