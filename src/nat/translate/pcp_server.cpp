#include "nat/translate/pcp_server.h"

#include <xxhash.h>

#include "nat/translate/admission.h"

namespace ftnat::nat {
namespace {

using packet::PcpOpcode, packet::PcpResult;

// How long a client should expect the same error.
constexpr std::uint16_t kShortErrorLifetimeS = 30;
constexpr std::uint16_t kLongErrorLifetimeS = 1800;

// Empty for a refusal that ends within moments.
std::optional<PcpResult> get_pcp_result(packet::DropReason reason) {
  using enum packet::DropReason;
  switch (reason) {
    case kNone:
      return PcpResult::kSuccess;
    case kPcpRefused:
    case kFirewallDenied:
    case kFirewallRejected:
      return PcpResult::kNotAuthorized;
    case kInvalidDestination:
      return PcpResult::kMalformedRequest;
    case kPortQuota:
    case kConnectionQuota:
    case kConnectionRate:
      return PcpResult::kUserExceededQuota;
    case kAddressExhausted:
    case kAddressDraining:
    case kPoolExhausted:
    case kTableFull:
    case kMappingRemoved:
      return PcpResult::kNoResources;
    default:
      return std::nullopt;
  }
}

class PcpDecider {
 public:
  PcpDecider(Executor& executor, const RouteRequest& request, std::uint32_t subscriber, GroupTimeMs now_ms)
      : executor_(executor),
        key_(request.input.key),
        input_(std::bit_cast<PcpInput>(request.input.tcp)),
        may_create_(request.has_flag(RouteRequest::kMayCreate)),
        subscriber_(subscriber),
        now_ms_(now_ms) {}

  Route decide() {
    if (!state_.find_class(subscriber_).allows_pcp || input_.opcode > PcpOpcode::kPeer)
      return make_route({.drop_reason = packet::DropReason::kPcpRefused});
    if (input_.opcode == PcpOpcode::kAnnounce) return make_route({});
    return input_.opcode == PcpOpcode::kMap ? decide_map() : decide_peer();
  }
  [[nodiscard]] const std::optional<Route>& get_durable_route() const { return durable_route_; }

 private:
  [[nodiscard]] std::optional<StaticMapping> find_static_mapping() const {
    return policy_.find_static_mapping(Side::kInside, key_.protocol, {key_.local_address, key_.local_port});
  }

  [[nodiscard]] std::uint16_t get_remaining_s(const Connection& row) const {
    return std::clamp<std::int64_t>(row.get_remaining_ms(now_ms_) / 1000, 0, UINT16_MAX);
  }

  [[nodiscard]] Route make_route(const Decision& decision, std::uint16_t lifetime_s = 0) const {
    Route route{.drop_reason = decision.drop_reason,
                .rule = decision.rule,
                .required_batch = decision.drop_reason == packet::DropReason::kDiskWait
                                      ? decision.required_batch
                                      : get_later_batch(decision.required_batch, policy_.get_batch())};
    const std::optional<PcpResult> result = get_pcp_result(decision.drop_reason);
    if (!result) return route;
    if (*result == PcpResult::kSuccess) {
      route.outbound = {decision.translated, subscriber_};
    } else if (lifetime_s == 0) {
      const bool is_transient =
          *result == PcpResult::kNoResources || *result == PcpResult::kUserExceededQuota;
      lifetime_s = is_transient ? kShortErrorLifetimeS : kLongErrorLifetimeS;
    }
    const Tick tick = get_current_tick(now_ms_);
    const GroupTimeMs epoch_ms =
        kTickMs * std::uint64_t{tick - std::min(tick, policy_.get_data().recovery_tick)};
    route.pcp = {static_cast<std::uint32_t>(epoch_ms.get_value() / 1000), lifetime_s, *result};
    return route;
  }

  // A client relies on a success for its whole lifetime, so it must survive a power loss.
  Route make_durable_route(Decision decision, BatchIndex batch) {
    decision.drop_reason = packet::DropReason::kNone;
    const Route route = make_route(decision, input_.lifetime_s);
    if (batch <= executor_.get_durable_batch()) return route;
    durable_route_ = route;
    return make_route({.drop_reason = packet::DropReason::kDiskWait, .required_batch = batch});
  }

  Route decide_map() {
    if (const auto mapping = find_static_mapping()) {
      if (input_.lifetime_s == 0) return make_route({.drop_reason = packet::DropReason::kPcpRefused});
      return make_durable_route({.translated = mapping->external},
                                policy_.get_mapping_batch(key_.protocol, mapping->external));
    }
    StateRecord record{.type = RecordType::kPcpMap,
                       .subscriber = subscriber_,
                       .input = {make_pcp_mapping_key(key_), std::bit_cast<packet::TcpSegment>(input_)},
                       .time_ms = now_ms_};
    const Decision decision = executor_.process_locked(record, may_create_, {});
    const auto [slot, version] = state_.find_connection(record.input.key);
    // Without a row, the subscriber's last batch covers an earlier deletion that no disk may have yet.
    if (decision.drop_reason == packet::DropReason::kNone ||
        decision.drop_reason == packet::DropReason::kDiskWait)
      return make_durable_route(decision, slot == kNoSlot ? decision.required_batch : version.batch);
    // Another nonce has the mapping until then. A lifetime_s of 0 would select the long error lifetime.
    const bool is_taken = decision.drop_reason == packet::DropReason::kPcpRefused && slot != kNoSlot;
    return make_route(decision, is_taken ? std::max<std::uint16_t>(get_remaining_s(version.row), 1) : 0);
  }

  // Only the present mapping of the inside endpoint can follow a suggestion.
  [[nodiscard]] bool can_follow_suggestion() const {
    const Endpoint suggested = input_.get_suggestion();
    if (suggested == Endpoint{}) return true;
    std::optional<Endpoint> external;
    if (const auto [slot, version] = state_.find_connection(key_); slot != kNoSlot) {
      external = version.row.get_local_endpoint(Side::kOutside);
    } else if (const auto mapping = find_static_mapping()) {
      external = mapping->external;
    } else {
      Connection row{};
      set_first_key(row, key_, subscriber_, state_.find_class(subscriber_));
      const std::lock_guard guard(state_.subscribers.get_derived(subscriber_).lock);
      external = state_.mappings.find(get_mapping_key(row));
    }
    return external && (suggested.port == 0 || suggested.port == external->port) &&
           (suggested.address == Ipv4Address{} || suggested.address == external->address);
  }

  Route decide_peer() {
    // A hairpin's connection is judged with its peer, which only a packet finds.
    if (policy_.is_external(key_.remote_address) || is_own_destination(state_, key_))
      return make_route({.drop_reason = packet::DropReason::kPcpRefused});
    Decision decision = executor_.find(key_, now_ms_);
    if (decision.drop_reason != packet::DropReason::kNone) {
      // Only a new connection depends on the suggestion (RFC 6887, section 12.3).
      if (!can_follow_suggestion()) {
        Route route = make_route({.drop_reason = packet::DropReason::kPcpRefused}, kShortErrorLifetimeS);
        route.pcp->result = PcpResult::kCannotProvideExternal;
        return route;
      }
      // The host's own SYN replaces this initial sequence number.
      packet::FlowInput input{key_};
      if (key_.protocol == packet::Protocol::kTcp)
        input.tcp = {.flags = packet::kTcpSyn, .window_scale = packet::kNoWindowScale};
      decision = executor_.process(input, now_ms_, may_create_);
      if (decision.drop_reason != packet::DropReason::kNone) return make_route(decision);
    } else if (const Connection row = state_.find_connection(key_).version.row;
               row.get_peer_nonce() != 0 && row.get_peer_nonce() != input_.get_peer_nonce()) {
      decision.drop_reason = packet::DropReason::kPcpRefused;  // RFC 6887, section 12.3.
      return make_route(decision, std::max<std::uint16_t>(get_remaining_s(row), 1));
    }
    executor_.execute({.type = RecordType::kPcpPeer,
                       .subscriber = subscriber_,
                       .input = {key_, std::bit_cast<packet::TcpSegment>(input_)},
                       .time_ms = now_ms_});
    const auto [slot, version] = state_.find_connection(key_);
    if (slot == kNoSlot) return make_route({.drop_reason = packet::DropReason::kUnsolicited});
    decision.required_batch = get_later_batch(decision.required_batch, version.batch);
    return make_route(decision, get_remaining_s(version.row));
  }

  Executor& executor_;
  NatState& state_ = executor_.get_state();
  const Policy& policy_ = executor_.get_policy();
  packet::FlowKey key_;
  PcpInput input_;
  bool may_create_;
  std::uint32_t subscriber_;
  GroupTimeMs now_ms_;
  std::optional<Route> durable_route_;
};

}  // namespace

packet::FlowInput make_pcp_input(const packet::PcpRequest& message, Ipv4Address inside_address) {
  if (message.error != PcpResult::kSuccess || message.protocol == packet::Protocol::kNone)
    return {packet::make_flow_key({inside_address}, {}, packet::Protocol::kUdp, Side::kInside)};
  PcpInput input{.opcode = message.opcode};
  const std::uint64_t nonce_hash = XXH3_64bits(message.nonce.data(), message.nonce.size());
  if (message.opcode == PcpOpcode::kPeer) {
    const auto peer_nonce = static_cast<std::uint32_t>(nonce_hash % UINT16_MAX + 1);
    input.words = {message.suggested.address.value, peer_nonce << 16 | message.suggested.port};
    input.lifetime_s = std::min<std::uint32_t>(message.lifetime_s, UINT16_MAX);
  } else {
    input.words = std::bit_cast<std::array<std::uint32_t, 2>>(nonce_hash);
    if (message.lifetime_s != 0)
      input.lifetime_s = std::clamp(message.lifetime_s, kMinPcpLifetimeS, kMaxPcpLifetimeS);
  }
  return {packet::make_flow_key({inside_address, message.internal_port}, message.remote, message.protocol,
                                Side::kInside),
          std::bit_cast<packet::TcpSegment>(input)};
}

Route decide_pcp_route(Executor& executor, const RouteRequest& request, GroupTimeMs now_ms,
                       std::optional<Route>* durable_route) {
  const packet::FlowKey& key = request.input.key;
  const bool is_valid = key.side == Side::kInside && !is_host_id(key.local_address) &&
                        (key.protocol == packet::Protocol::kTcp || key.protocol == packet::Protocol::kUdp);
  const auto subscriber = is_valid ? executor.get_state().find_subscriber(key.local_address) : std::nullopt;
  if (!subscriber || executor.get_state().find_class(*subscriber).is_removed())
    return {.drop_reason = packet::DropReason::kSourceNotInside,
            .required_batch = executor.get_policy().get_batch()};
  PcpDecider decider(executor, request, *subscriber, now_ms);
  const Route route = decider.decide();
  if (durable_route != nullptr) *durable_route = decider.get_durable_route();
  return route;
}

packet::PcpResponse make_pcp_response(const packet::PcpRequest& message, const Route& route) {
  if (message.error != PcpResult::kSuccess) return {message.error, kLongErrorLifetimeS, route.pcp->epoch_s};
  return {
      route.pcp->result, route.pcp->lifetime_s, route.pcp->epoch_s,
      route.outbound && !message.is_deletion() ? std::optional(route.outbound->translated) : std::nullopt};
}

}  // namespace ftnat::nat
