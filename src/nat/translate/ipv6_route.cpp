#include "nat/translate/ipv6_route.h"

#include "nat/translate/destination.h"
#include "nat/translate/host_binder.h"

namespace ftnat::nat {
namespace {

// Why a request of a host without any connection is refused, or kNone if it may open one.
packet::DropReason judge_unbound_host(const Policy& policy, const RouteRequest& request, Ipv6Address host) {
  if (request.has_flag(RouteRequest::kIsIcmpError)) return packet::DropReason::kIcmpNoState;
  if (!policy.get_settings().nat64.is_inside(host)) return packet::DropReason::kSourceNotInside;
  const Ipv4Address remote = request.input.key.remote_address;
  if (!is_valid_destination(policy, remote) || !is_valid_ipv6_remote(policy, remote))
    return packet::DropReason::kInvalidDestination;
  if (!is_outbound_opening(request.input) || request.has_flag(RouteRequest::kIsReadOnly))
    return packet::DropReason::kTcpNoState;
  return request.has_flag(RouteRequest::kMayCreate) ? packet::DropReason::kNone
                                                    : packet::DropReason::kOverload;
}

}  // namespace

Route decide_ipv6_route(Executor& executor, IdentificationTable& identifications, RouteRequest request,
                        Ipv6Address host, GroupTimeMs now_ms, std::uint32_t predicted_slot) {
  const Bindings& bindings = executor.get_state().bindings;
  HostPin pin(bindings, host);
  if (!pin) {
    packet::DropReason reason = judge_unbound_host(executor.get_policy(), request, host);
    if (reason == packet::DropReason::kNone) reason = bind_host(executor, host, now_ms, pin);
    if (reason != packet::DropReason::kNone) {
      return {.drop_reason = reason,
              .required_batch =
                  get_later_batch(executor.get_policy().get_batch(), get_last_binding_batch(bindings))};
    }
  }
  request.input.key.local_address = pin ? pin.get_id() : executor.get_planned_host().id;
  return decide_route(executor, identifications, request, now_ms, predicted_slot);
}

LocalVerdict judge_ipv6_locally(const NatState& state, const RouteRequest& request, Ipv6Address host,
                                GroupTimeMs now_ms, BatchIndex readable_batch, std::uint32_t predicted_slot) {
  const Ipv4Address host_id = request.input.key.local_address;
  if (get_host_slot(host_id) == kNoSlot) {
    const packet::DropReason reason = judge_unbound_host(state.get_policy(), request, host);
    // As in judge_locally(). Any other refusal needs the primary, which may have bound the host.
    if (reason == packet::DropReason::kOverload && request.input.key.protocol != packet::Protocol::kTcp)
      return {.kind = LocalVerdict::Kind::kRefusedUnlessStale, .drop_reason = reason};
    if (reason == packet::DropReason::kOverload || reason == packet::DropReason::kSourceNotInside)
      return {.kind = LocalVerdict::Kind::kDecided, .drop_reason = reason};
    return {};
  }
  const LocalVerdict verdict = judge_locally(state, request, now_ms, readable_batch, predicted_slot);
  // The host's row is loaded after the connection's, so it shows whether the slot had this host then.
  return state.bindings.load_host(host_id, readable_batch) == host ? verdict : LocalVerdict{};
}

}  // namespace ftnat::nat
