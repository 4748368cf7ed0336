#include "attach/routed/bgp_connections.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <algorithm>

#include "base/clock.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {
namespace {

struct ConnectionScan {
  const std::vector<Ipv4Address>& routers;
  std::optional<MonotonicNs> send_time_ns;
};

int visit_connection(nl_msg* message, void* argument) {
  constexpr std::uint16_t kBgpPort = 179;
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
  scan.send_time_ns =
      std::max(scan.send_time_ns, std::optional(get_monotonic_ns() - age_ns + kMaxJiffyErrorNs));
  return NL_OK;
}

}  // namespace

std::optional<MonotonicNs> read_bgp_send_time(const std::vector<Ipv4Address>& routers) {
  ConnectionScan scan{routers, std::nullopt};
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
  return is_complete ? scan.send_time_ns : std::nullopt;
}

}  // namespace ftnat::attach
