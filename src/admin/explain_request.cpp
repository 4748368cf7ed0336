#include "admin/explain_request.h"

#include "admin/admin_queries.h"
#include "audit/request_members.h"
#include "nat/translate/explanation.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kQueryTimeout(500);

// "192.0.2.1" has the port 0.
Endpoint parse_endpoint_member(const nlohmann::json& request, const std::string& name, bool needs_port) {
  const std::string text = request.value(name, "");
  if (const auto endpoint = parse_endpoint(text)) return *endpoint;
  if (const auto address = parse_address(text); address && !needs_port) return {*address, 0};
  throw InputError(fmt::format("{}: expected {}, found \"{:.100}\"", name,
                               needs_port ? "ADDRESS:PORT" : "ADDRESS or ADDRESS:PORT", text));
}

// "2001:db8::1", "[2001:db8::1]:80", or a prefix, which stands for its first host. Empty for any other text.
std::optional<std::pair<Ipv6Address, std::uint16_t>> parse_ipv6_host(std::string_view text) {
  if (const auto prefix = parse_ipv6_prefix(text)) {
    const Ipv6Address first = prefix->address;
    return std::pair(Ipv6Address{first.high, first.low | (prefix->length < 128 ? 1 : 0)}, 0);
  }
  const std::size_t end = text.find("]:");
  if (!text.starts_with('[') || end == std::string_view::npos) return std::nullopt;
  const auto address = parse_ipv6_address(text.substr(1, end - 1));
  const auto port = parse_decimal(text.substr(end + 2), UINT16_MAX);
  if (!address || !port) return std::nullopt;
  return std::pair(*address, *port);
}

std::string format_inside_endpoint(Endpoint endpoint, std::optional<Ipv6Address> host) {
  return host ? fmt::format("[{}]:{}", to_string(*host), endpoint.port) : to_string(endpoint);
}

nat::FirstPacket parse_first_packet(const nlohmann::json& request) {
  constexpr std::uint16_t kMaxIpLength = 65'000;
  const packet::Protocol protocol = audit::parse_protocol_member(request);
  if (protocol == packet::Protocol::kNone) throw InputError(R"(the member "protocol" is missing)");
  if (request.contains("inside") == request.contains("external"))
    throw InputError(R"(expected either "inside" or "external")");
  const bool is_outbound = request.contains("inside");
  const bool has_ports = protocol == packet::Protocol::kTcp || protocol == packet::Protocol::kUdp;
  const auto host = parse_ipv6_host(request.value("inside", ""));
  const Endpoint local =
      host ? Endpoint{{}, host->second}
           : parse_endpoint_member(request, is_outbound ? "inside" : "external", has_ports && !is_outbound);
  return {packet::make_flow_key(local, parse_endpoint_member(request, "remote", has_ports && is_outbound),
                                protocol, is_outbound ? Side::kInside : Side::kOutside),
          static_cast<std::uint16_t>(
              audit::parse_integer_member(request, "size", 0, packet::kMinCommonBytes, kMaxIpLength)),
          host ? std::optional(host->first) : std::nullopt};
}

// Without a source port, it tries ephemeral ones until one has no mapping, as a new socket would have none.
nat::Explanation explain_with_free_port(nat::Explainer& explainer, nat::NatState& state,
                                        nat::FirstPacket& first_packet, GroupTimeMs now_ms) {
  constexpr std::uint16_t kFirstPort = 49'152;
  constexpr std::uint16_t kPortStep = 1021;
  constexpr int kAttemptCount = 16;
  packet::FlowKey& key = first_packet.key;
  std::uint16_t& port = key.side == Side::kInside ? key.local_port : key.remote_port;
  if (!packet::has_valid_protocol(key))
    throw InputError(fmt::format("{} has no ports", packet::get_name(key.protocol)));
  if (port != 0 || !packet::is_translated_protocol(key.protocol))
    return explainer.explain_packet(state, first_packet, now_ms);
  for (int attempt = 0;; ++attempt) {
    port = kFirstPort + attempt * kPortStep;
    nat::Explanation explanation = explainer.explain_packet(state, first_packet, now_ms);
    if (explanation.legs.empty() || attempt + 1 == kAttemptCount) return explanation;
    const nat::PlannedLeg& leg = explanation.legs.front();
    const bool shares_mapping = key.side == Side::kInside && leg.drop_reason == packet::DropReason::kNone &&
                                leg.connection.get_links().binds_port && !leg.has_new_port &&
                                !leg.reclaims_block && !leg.is_new_subscriber;
    if (!leg.is_open && !shares_mapping) return explanation;
  }
}

std::string_view get_mapping_kind(const nat::PlannedLeg& leg) {
  if (leg.connection.has_flag(nat::Connection::kExempt)) return "exempt";
  if (leg.connection.has_flag(nat::Connection::kStatic)) return "static";
  if (leg.connection.kind == nat::ConnectionKind::kSharedPortless) return "address";
  if (leg.takes_block || leg.reclaims_block) return "new_block";
  return leg.has_new_port ? "new_port" : "existing";
}

// `host` is that of an IPv6 subscriber.
nlohmann::json describe_leg(const nat::NatState& state, const nat::PlannedLeg& leg, packet::Protocol protocol,
                            std::optional<Ipv6Address> host, GroupTimeMs now_ms) {
  const nat::Policy& policy = state.get_policy();
  const nat::ClassPolicy& subscriber_class = host && leg.is_new_subscriber
                                                 ? policy.get_class_map().find_ipv6_class(*host)
                                                 : state.find_class(leg.subscriber);
  const nat::SubscriberUsage& usage = state.subscribers.get_derived(leg.subscriber);
  nlohmann::json description = {
      {"subscriber", host ? to_string(policy.get_settings().nat64.get_subscriber_prefix(*host))
                          : state.format_subscriber(policy, leg.subscriber)},
      {"is_new_subscriber", leg.is_new_subscriber},
      {"is_open", leg.is_open},
      {"protocol_use", describe_protocol_use(subscriber_class, usage, protocol)}};
  description.update(describe_quota_use(policy, subscriber_class, usage));
  if (leg.rule != nat::kNoIndex) {
    const nat::FirewallRule& rule = policy.get_settings().firewall_rules[leg.rule];
    description["rule"] = rule.name.empty() ? std::to_string(leg.rule) : rule.name;
    description["action"] = rule.is_allowed ? "allow" : rule.notifies_sender ? "reject" : "deny";
  }
  if (leg.drop_reason != packet::DropReason::kNone || leg.is_new_subscriber) {
    if (leg.full_address != nat::kNoIndex)
      description["full_address"] = to_string(policy.get_address(leg.full_address));
    return description;
  }
  description["inside"] = format_inside_endpoint(leg.connection.get_local_endpoint(Side::kInside), host);
  const Endpoint external = leg.connection.get_local_endpoint(Side::kOutside);
  description["external"] = leg.reclaims_block ? to_string(external.address) : to_string(external);
  description["mapping"] = get_mapping_kind(leg);
  description["expires_in_s"] = static_cast<double>(leg.connection.get_remaining_ms(now_ms)) / 1000;
  return description;
}

nlohmann::json describe_explanation(const nat::NatState& state, const nat::FirstPacket& first_packet,
                                    const nat::Explanation& explanation, GroupTimeMs now_ms) {
  const packet::FlowKey& key = first_packet.key;
  const nat::NatSettings& settings = state.get_policy().get_settings();
  const packet::DropReason reason = explanation.route.drop_reason;
  nlohmann::json reply = {{"protocol", packet::get_name(key.protocol)},
                          {key.side == Side::kInside ? "inside" : "external",
                           format_inside_endpoint({key.local_address, key.local_port}, first_packet.host)},
                          {"remote", to_string(Endpoint{key.remote_address, key.remote_port})},
                          {"is_allowed", reason == packet::DropReason::kNone},
                          {"inside_mtu", settings.inside_mtu},
                          {"outside_mtu", settings.outside_mtu},
                          {"legs", nlohmann::json::array()}};
  if (reason != packet::DropReason::kNone) reply["reason"] = packet::get_name(reason);
  for (const nat::PlannedLeg& leg : explanation.legs) {
    const bool is_outbound = reply["legs"].empty() && key.side == Side::kInside;
    std::optional<Ipv6Address> host = is_outbound ? first_packet.host : std::nullopt;
    if (!is_outbound && explanation.route.leads_to_host()) host = explanation.route.host;
    nlohmann::json description = describe_leg(state, leg, key.protocol, host, now_ms);
    description["direction"] = is_outbound ? "outbound" : "inbound";
    reply["legs"].push_back(description);
  }
  return reply;
}

}  // namespace

nlohmann::json explain_connection(NodeControl& node, const nlohmann::json& request) {
  nat::FirstPacket first_packet = parse_first_packet(request);
  node.wait_for_read_barrier();
  // Shared, since a stalled worker runs the query after this call has given up.
  const auto explainer = std::make_shared<nat::Explainer>();
  const auto reply = std::make_shared<nlohmann::json>();
  datapath::Diagnostics::StateQuery query([=, now_ms = node.get_group_time()](nat::NatState* state) mutable {
    if (state == nullptr) return;
    const nat::Explanation explanation = explain_with_free_port(*explainer, *state, first_packet, now_ms);
    *reply = describe_explanation(*state, first_packet, explanation, now_ms);
  });
  std::future<void> result = query.get_future();
  node.get_diagnostics().post_query(std::move(query));
  if (result.wait_for(kQueryTimeout) != std::future_status::ready)
    throw NotPrimaryError("no worker of this node answers");
  result.get();
  if (reply->is_null()) throw NotPrimaryError("this node is not the serving primary");
  return *reply;
}

}  // namespace ftnat::admin
