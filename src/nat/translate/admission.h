// The rules that admit a new connection. An *opening* is a packet that starts one: in a new row, in an ended
// or expired row, or by a SYN that reuses a live row. Every opening passes admit_connection() under the
// policy in force, in a Transaction or in a RecordGroup. The caller holds the lock of the connection's
// subscriber.
#pragma once

#include "nat/state/state.h"
#include "nat/translate/destination.h"

namespace ftnat::nat {

// Fills in what the key of the first packet tells about `connection`, and its class. Only a new row gets the
// filtering here: see Transaction::take_present_class().
inline void set_first_key(Connection& connection, const packet::FlowKey& key, std::uint32_t subscriber,
                          const ClassPolicy& connection_class) {
  if (connection.protocol == packet::Protocol::kNone)
    connection.filtering = static_cast<std::uint8_t>(connection_class.filtering);
  connection.class_index = connection_class.index;
  connection.is_logged = connection_class.logs_connections;
  connection.remote_address = key.remote_address;
  connection.remote_port = key.remote_port;
  connection.protocol = key.protocol;
  connection.subscriber = subscriber;
  connection.set_local_endpoint(key.side, {key.local_address, key.local_port});
}

// Marks the connection of an IPv6 host. Returns false if that may not have its remote address.
inline bool admit_host(const Policy& policy, Connection& connection) {
  if (!is_host_id(connection.get_local_endpoint(Side::kInside).address)) [[likely]]
    return true;
  connection.flags |= Connection::kExtended;
  return is_valid_ipv6_remote(policy, connection.remote_address);
}

// The first rule that matches `connection` with the endpoint `remote`, or kNoIndex. `opener` sent the first
// packet.
inline std::uint32_t find_firewall_rule(const Policy& policy, const ClassPolicy& connection_class,
                                        const Connection& connection, Side opener, Endpoint remote) {
  if (policy.get_settings().firewall_rules.empty()) return kNoIndex;
  const Firewall& firewall = policy.get_firewall();
  const Endpoint inside = connection.get_local_endpoint(Side::kInside);
  const RuleSubscriber subscriber{policy.get_rule_class_id(connection_class),
                                  connection.has_flag(Connection::kExtended)};
  if (opener == Side::kInside)
    return firewall.find_rule(opener, connection.protocol, inside, remote, subscriber).value_or(kNoIndex);
  return firewall
      .find_inbound_rule(policy.get_settings().firewall_rules, connection.protocol, remote,
                         connection.get_local_endpoint(Side::kOutside), inside, subscriber)
      .value_or(kNoIndex);
}

inline bool is_allowed_by_rule(const Policy& policy, std::uint32_t rule) {
  return rule == kNoIndex || policy.get_settings().firewall_rules[rule].is_allowed;
}

inline packet::DropReason get_rule_verdict(const Policy& policy, std::uint32_t rule) {
  if (is_allowed_by_rule(policy, rule)) return packet::DropReason::kNone;
  return policy.get_settings().firewall_rules[rule].notifies_sender ? packet::DropReason::kFirewallRejected
                                                                    : packet::DropReason::kFirewallDenied;
}

// The firewall, and whether the sender or receiver is still a subscriber. connection_class is the present
// NatState::find_connection_class(). Sets `rule` to the one that matches, or to kNoIndex.
inline packet::DropReason judge_by_rules(const Policy& policy, const ClassPolicy& connection_class,
                                         const Connection& connection, Side opener,
                                         const std::optional<Endpoint>& hairpin_peer, std::uint32_t& rule) {
  if (connection_class.is_removed())
    return opener == Side::kInside ? packet::DropReason::kSourceNotInside : packet::DropReason::kUnsolicited;
  rule = find_firewall_rule(policy, connection_class, connection, opener,
                            {connection.remote_address, connection.remote_port});
  if (hairpin_peer && !is_ipv6_id(hairpin_peer->address))
    rule = std::min(rule, find_firewall_rule(policy, connection_class, connection, opener, *hairpin_peer));
  return get_rule_verdict(policy, rule);
}

// RFC 6888 REQ-5, by the generic cell rate algorithm with a burst of one second. Each direction has the
// whole rate, so that remote hosts cannot use up the subscriber's. Beyond the rate it changes nothing.
inline bool try_charge_arrival(RateArrivals& arrivals_us, Side opener, std::uint64_t rate,
                               GroupTimeMs now_ms) {
  constexpr std::uint64_t kSecondUs = 1'000'000;
  const std::uint64_t now_us = now_ms.get_value() * 1000;
  const std::uint64_t start_us = std::max(arrivals_us[to_index(opener)], now_us);
  // The interval is 1 / rate seconds, rounded up or down by the position of start_us in its second, so that
  // `rate` successive intervals take a whole second.
  const std::uint64_t index = ((start_us % kSecondUs + 1) * rate - 1) / kSecondUs;
  const std::uint64_t arrival_us = start_us + (index + 1) * kSecondUs / rate - index * kSecondUs / rate;
  if (arrival_us > now_us + kSecondUs) return false;
  arrivals_us[to_index(opener)] = arrival_us;
  return true;
}

// Unverified connections count only against further inbound ones, so a flood leaves the subscriber its quota.
// old_row is the row that opens again, which does not count, or an unused one.
inline bool is_within_connection_quota(const ClassPolicy& subscriber_class, const SubscriberUsage& usage,
                                       const Connection& connection, const Connection& old_row, Side opener) {
  const std::uint32_t own_count = old_row.protocol != packet::Protocol::kNone ? 1 : 0;
  const std::uint32_t own_unverified_count = old_row.has_flag(Connection::kUnverified) ? 1 : 0;
  if (usage.verified_count.get(connection.protocol) - (own_count - own_unverified_count) >=
      subscriber_class.get_quota(connection.protocol).max_connections)
    return false;
  const std::uint32_t quota = subscriber_class.quota.max_connections;
  const std::uint32_t count = usage.connection_count.get() - own_count;
  const std::uint32_t unverified_count = usage.count_unverified() - own_unverified_count;
  if (opener == Side::kOutside) return count < quota && unverified_count < kMaxConnectionsPerSubscriber / 2;
  return count - unverified_count < quota && count < std::min(2 * quota, kMaxConnectionsPerSubscriber);
}

// For a connection that needs a new mapping. With own_count 1, for one that keeps a mapping from ending.
inline bool is_within_port_quota(const ClassPolicy& subscriber_class, const SubscriberUsage& usage,
                                 const Connection& connection, std::uint32_t own_count = 0) {
  return usage.port_count.get() < subscriber_class.quota.max_ports + own_count &&
         usage.port_count.get(connection.protocol) <
             subscriber_class.get_quota(connection.protocol).max_ports + own_count;
}

struct AdmissionInput {
  const Connection& connection;
  const Connection& old_row;  // Unused, unless a row opens again.
  const ClassPolicy& subscriber_class;
  const ClassPolicy& connection_class;
  const SubscriberUsage& usage;
  Side opener;
  GroupTimeMs time_ms;
  std::optional<Endpoint> hairpin_peer;
  bool skips_rules = false;
};

// edit_arrivals() returns the planned RateArrivals of the subscriber. Sets `rule` as judge_by_rules() does.
// RFC 6888 REQ-11: at a limit the packet is dropped, and nothing is evicted.
template <class EditArrivals>
[[gnu::always_inline]] inline packet::DropReason admit_connection(const Policy& policy,
                                                                  const AdmissionInput& input,
                                                                  std::uint32_t& rule,
                                                                  const EditArrivals& edit_arrivals) {
  if (!input.skips_rules) {
    const packet::DropReason reason = judge_by_rules(policy, input.connection_class, input.connection,
                                                     input.opener, input.hairpin_peer, rule);
    if (reason != packet::DropReason::kNone) return reason;
  }
  if (const std::uint32_t rate = input.subscriber_class.max_connection_rate;
      rate != 0 && !try_charge_arrival(edit_arrivals(), input.opener, rate, input.time_ms))
    return packet::DropReason::kConnectionRate;
  return is_within_connection_quota(input.subscriber_class, input.usage, input.connection, input.old_row,
                                    input.opener)
             ? packet::DropReason::kNone
             : packet::DropReason::kConnectionQuota;
}

// Whether the outbound `key`, if it has no row and its subscriber no ended one, needs no more than
// admit_connection() and a dynamic mapping. Any state that is local to the primary and can refuse an opening
// belongs here, since replay would not notice its omission.
inline bool is_plain_opening(const NatState& state, const packet::FlowKey& key) {
  const Policy& policy = state.get_policy();
  return packet::is_translated_protocol(key.protocol) && !state.closed_mappings.is_active() &&
         is_valid_destination(policy, key.remote_address) && !policy.is_external(key.remote_address) &&
         !policy.is_exempt(key.remote_address) && !state.own_addresses.contains(key.remote_address) &&
         !policy.find_static_mapping(Side::kInside, key.protocol, {key.local_address, key.local_port});
}

// For a refusal with `reason`: whether the subscriber has reached a quota of `protocol` that is below its
// total.
inline bool is_at_protocol_quota(const ClassPolicy& subscriber_class, const SubscriberUsage& usage,
                                 packet::Protocol protocol, packet::DropReason reason) {
  const Quota& quota = subscriber_class.get_quota(protocol);
  if (reason == packet::DropReason::kPortQuota)
    return quota.max_ports < subscriber_class.quota.max_ports &&
           usage.port_count.get(protocol) >= quota.max_ports;
  return reason == packet::DropReason::kConnectionQuota &&
         quota.max_connections < subscriber_class.quota.max_connections &&
         usage.verified_count.get(protocol) >= quota.max_connections;
}

// SlotPart::order of an insertion into the free `slot`, whose record is not in a batch before open_batch.
inline std::uint16_t compute_slot_age(const ConnectionTable& table, std::uint32_t slot,
                                      BatchIndex open_batch) {
  return std::min<std::uint64_t>((open_batch - table.get_batch(slot)).get_value(), UINT16_MAX);
}

}  // namespace ftnat::nat
