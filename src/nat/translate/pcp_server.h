// The server of the Port Control Protocol (RFC 6887). The node that has a request parses it and builds the
// response. In between, the request is a RouteRequest with kIsPcp, so its response waits for the commit like
// any other output.
//
// A MAP is a row of ConnectionKind::kPcpMapping. A PEER opens or refreshes an ordinary connection.
#pragma once

#include "nat/translate/route_request.h"

namespace ftnat::nat {

constexpr std::uint32_t kMinPcpLifetimeS = 120;
constexpr std::uint32_t kMaxPcpLifetimeS = 7200;  // A mapping can delay the end of a drain for this long.

inline bool is_pcp_request(const Policy& policy, const packet::FlowKey& key) {
  return key.remote_port == packet::kPcpServerPort && key.protocol == packet::Protocol::kUdp &&
         key.side == Side::kInside && policy.get_class_map().has_pcp() &&
         key.remote_address == policy.get_settings().pcp_address;
}

// For a valid `message` from inside_address. One that is invalid or has no protocol becomes an ANNOUNCE,
// since its response needs only the epoch.
packet::FlowInput make_pcp_input(const packet::PcpRequest& message, Ipv4Address inside_address);

// Like decide_route(). Without Route::pcp the request gets no response, so that its client repeats it.
// A MAP with DropReason::kDiskWait also sets *durable_route, which applies once the result's required_batch
// is durable. Running that MAP again would undo a later one for the same port.
Route decide_pcp_route(Executor& executor, const RouteRequest& request, GroupTimeMs now_ms,
                       std::optional<Route>* durable_route = nullptr);

// The response to `message`, whose route has `pcp`.
packet::PcpResponse make_pcp_response(const packet::PcpRequest& message, const Route& route);

}  // namespace ftnat::nat
