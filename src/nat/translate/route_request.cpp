#include "nat/translate/route_request.h"

#include "nat/translate/hairpin.h"
#include "nat/translate/pcp_server.h"

namespace ftnat::nat {
namespace {

LocalVerdict refuse_unless_stale(packet::DropReason reason) {
  return {.kind = LocalVerdict::Kind::kRefusedUnlessStale, .drop_reason = reason};
}

LocalVerdict judge_without_connection(const NatState& state, const RouteRequest& request,
                                      BatchIndex readable_batch) {
  const packet::FlowKey& key = request.input.key;
  const Decision located = locate_subscriber(state, key);
  if (located.drop_reason != packet::DropReason::kNone) {
    if (key.side == Side::kOutside) return refuse_unless_stale(located.drop_reason);
    return {.kind = LocalVerdict::Kind::kDecided, .drop_reason = located.drop_reason};
  }
  if (!request.has_flag(RouteRequest::kMayCreate) && is_outbound_opening(request.input)) {
    // Only a SYN shows by itself that its connection is new.
    if (key.protocol != packet::Protocol::kTcp) return refuse_unless_stale(packet::DropReason::kOverload);
    return {.kind = LocalVerdict::Kind::kDecided, .drop_reason = packet::DropReason::kOverload};
  }
  if (key.side == Side::kOutside &&
      !state.get_policy().find_static_mapping(key.side, key.protocol, {key.local_address, key.local_port})) {
    const std::lock_guard guard(state.subscribers.get_derived(located.subscriber).lock);
    // The lock covers the permissions of a block only while the subscriber owns it.
    if (locate_subscriber(state, key).subscriber == located.subscriber &&
        state.subscribers.get_batch(located.subscriber) <= readable_batch &&
        !state.find_permitted_endpoint(located.subscriber, key))
      return refuse_unless_stale(packet::DropReason::kUnsolicited);
  }
  return {.subscriber = located.subscriber};
}

}  // namespace

bool is_own_destination(const NatState& state, const packet::FlowKey& key) {
  return state.own_addresses.contains(key.remote_address) &&
         !state.get_policy().is_external(key.remote_address);
}

ConnectionStatus find_connection_status(const NatState& state, const packet::FlowKey& key,
                                        BatchIndex readable_batch) {
  const auto get_status = [&](const FoundConnection& found) {
    if (found.slot == kNoSlot) return ConnectionStatus::kMissing;
    const bool is_terminated =
        found.version.batch <= readable_batch && found.version.row.has_flag(Connection::kTerminated);
    return is_terminated ? ConnectionStatus::kTerminated : ConnectionStatus::kPresent;
  };
  const FoundConnection found = state.find_connection(key);
  if (found.slot == kNoSlot || !state.get_policy().is_external(key.remote_address)) return get_status(found);
  return std::max(get_status(found),
                  get_status(state.find_connection(make_other_leg_key(found.version.row))));
}

// An ICMP error changes no state (RFC 5508 REQ-6). Only its quote is judged (RFC 4787 REQ-12a), since a
// router on either side may have any address.
Route decide_route(Executor& executor, IdentificationTable& identifications, const RouteRequest& request,
                   GroupTimeMs now_ms, std::uint32_t predicted_slot) {
  if (request.has_flag(RouteRequest::kIsPcp)) return decide_pcp_route(executor, request, now_ms);
  const Policy& policy = executor.get_policy();
  const bool is_icmp_error = request.has_flag(RouteRequest::kIsIcmpError);
  packet::FlowInput input = request.input;
  input.is_hint = request.has_flag(RouteRequest::kIsHint) && !request.has_flag(RouteRequest::kMayUndoReset);
  packet::FlowKey& key = input.key;
  Route route{.required_batch = policy.get_batch()};
  std::optional<Endpoint> hairpin_peer;
  const auto run_leg = [&](std::optional<Route::Leg>& leg) {
    const Decision decision =
        is_icmp_error ? executor.find(key, now_ms)
        : request.has_flag(RouteRequest::kIsReadOnly)
            ? executor.inspect_segment(input, now_ms)
            : executor.process(input, now_ms, request.has_flag(RouteRequest::kMayCreate), predicted_slot,
                               hairpin_peer);
    // A packet that waited for a later batch than its connection does would run after the next one.
    route.required_batch = decision.drop_reason == packet::DropReason::kDiskWait
                               ? decision.required_batch
                               : get_later_batch(route.required_batch, decision.required_batch);
    if (decision.drop_reason == packet::DropReason::kNone) {
      leg = {decision.translated, decision.subscriber};
    } else {
      route.drop_reason = is_icmp_error ? packet::DropReason::kIcmpNoState : decision.drop_reason;
      route.rule = decision.rule;
    }
  };
  if (key.side == Side::kInside) {
    const bool is_hairpin = policy.is_external(key.remote_address);
    if (!is_icmp_error && is_own_destination(executor.get_state(), key) &&
        executor.find(key, now_ms).drop_reason != packet::DropReason::kNone) {
      route.drop_reason = packet::DropReason::kInvalidDestination;
      return route;
    }
    if (needs_hairpin_rules(policy, key.remote_address))
      hairpin_peer = find_hairpin_peer(executor.get_state(), key);
    run_leg(route.outbound);
    if (!route.outbound) return route;
    const Endpoint external = route.outbound->translated;
    if (request.has_flag(RouteRequest::kLeavesAsFragments) && external.address != key.local_address)
      route.identification =
          identifications.allocate_identification(external, key.remote_address, request.label);
    if (!is_hairpin) return route;
    // A reload has put an exempt destination into the pool. An untranslated connection cannot be a hairpin.
    if (external.address == key.local_address && !is_icmp_error) {
      executor.execute({.type = RecordType::kTermination,
                        .subscriber = route.outbound->subscriber,
                        .input = {key},
                        .time_ms = now_ms});
    }
    hairpin_peer = {key.local_address, key.local_port};
    key = {key.remote_address, external.address, key.remote_port,
           external.port,      key.protocol,     Side::kOutside};
  }
  run_leg(route.inbound);
  if (route.leads_to_host()) {
    // A dry run logs no record, so its batch may precede the host's.
    const auto host = executor.get_state().bindings.load_host(
        route.inbound->translated.address, executor.is_dry_run() ? kMaxBatchIndex : route.required_batch);
    if (!host)
      return {.drop_reason = packet::DropReason::kUnsolicited, .required_batch = route.required_batch};
    route.host = *host;
  }
  if (is_icmp_error && route.inbound) {
    route.quoted_identification =
        identifications.find_original({key.local_address, key.local_port}, key.remote_address, request.label);
  }
  return route;
}

LocalVerdict judge_locally(const NatState& state, const RouteRequest& request, GroupTimeMs now_ms,
                           BatchIndex readable_batch, std::uint32_t predicted_slot) {
  if (request.has_flag(RouteRequest::kIsIcmpError | RouteRequest::kLeavesAsFragments | RouteRequest::kIsPcp))
    return {};
  const packet::FlowInput& input = request.input;
  const Side side = input.key.side;
  const auto [slot, version] = state.find_connection(input.key, predicted_slot);
  if (slot == kNoSlot) return judge_without_connection(state, request, readable_batch);
  const Connection& connection = version.row;
  LocalVerdict verdict{.subscriber = connection.subscriber};
  if (version.batch > readable_batch || state.get_policy().is_external(connection.remote_address))
    return verdict;
  const TimeoutTable& timeouts = state.get_policy().get_timeouts(connection);
  if (connection.is_steady(input, now_ms, timeouts)) {
    if (connection.has_flag(Connection::kExtended)) {
      const auto host =
          state.bindings.load_host(connection.get_local_endpoint(Side::kInside).address, version.batch);
      if (!host) return verdict;
      verdict.host = *host;
    }
    verdict.kind = LocalVerdict::Kind::kDecided;
    verdict.needs_hint = !connection.is_steady_without_hint(input, now_ms, timeouts);
    verdict.translated = connection.get_local_endpoint(get_opposite(side));
  } else if (is_refused_by_row(connection, input, now_ms)) {
    return refuse_unless_stale(packet::DropReason::kTcpOutOfWindow);
  }
  return verdict;
}

}  // namespace ftnat::nat
