// route_request.h for the outbound packets of an IPv6 host. Such a request has RouteRequest::kHasHost, and
// its key's local address means nothing: only the node that judges it may replace `host` with an ID.
#pragma once

#include "nat/translate/route_request.h"

namespace ftnat::nat {

// The key of the host's connection in this node's rows. If the host is not bound, no connection has it.
inline packet::FlowKey resolve_host(const NatState& state, packet::FlowKey key, Ipv6Address host) {
  key.local_address = get_host_id(state.bindings.find_host(host));
  key.reserved = 0;
  return key;
}

// decide_route(). It binds a new host.
Route decide_ipv6_route(Executor& executor, IdentificationTable& identifications, RouteRequest request,
                        Ipv6Address host, GroupTimeMs now_ms, std::uint32_t predicted_slot = kNoSlot);

inline Route decide_any_route(Executor& executor, IdentificationTable& identifications,
                              const RouteRequest& request, Ipv6Address host, GroupTimeMs now_ms,
                              std::uint32_t predicted_slot = kNoSlot) {
  return request.has_flag(RouteRequest::kHasHost)
             ? decide_ipv6_route(executor, identifications, request, host, now_ms, predicted_slot)
             : decide_route(executor, identifications, request, now_ms, predicted_slot);
}

// judge_locally(). The key of `request` is from resolve_host().
LocalVerdict judge_ipv6_locally(const NatState& state, const RouteRequest& request, Ipv6Address host,
                                GroupTimeMs now_ms, BatchIndex readable_batch,
                                std::uint32_t predicted_slot = kNoSlot);

}  // namespace ftnat::nat
