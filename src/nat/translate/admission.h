// The rules that admit a new connection. A Transaction applies them to any input, and a RecordGroup to the
// common one. The caller holds the lock of the connection's subscriber.
#pragma once

#include "nat/state/state.h"
#include "nat/translate/destination.h"

namespace ftnat::nat {

// Fills in what the key of the first packet tells about `connection`. A new row also gets its subscriber's
// class, which it keeps.
inline void set_first_key(Connection& connection, const packet::FlowKey& key, std::uint32_t subscriber,
                          const ClassPolicy& subscriber_class) {
  if (connection.protocol == packet::Protocol::kNone) {
    connection.class_index = subscriber_class.index;
    connection.is_logged = subscriber_class.logs_connections;
    connection.filtering = static_cast<std::uint8_t>(subscriber_class.filtering);
  }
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
// packet. subscriber_class is the subscriber's present one, since a row that opens again keeps its own.
inline std::uint32_t find_firewall_rule(const Policy& policy, const ClassPolicy& subscriber_class,
                                        const Connection& connection, Side opener, Endpoint remote) {
  if (policy.get_settings().firewall_rules.empty()) return kNoIndex;
  const Firewall& firewall = policy.get_firewall();
  const Endpoint inside = connection.get_local_endpoint(Side::kInside);
  const RuleSubscriber subscriber{policy.get_rule_class_id(subscriber_class),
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
inline bool is_within_connection_quota(const ClassPolicy& subscriber_class, const SubscriberUsage& usage,
                                       const Connection& connection, Side opener) {
  if (usage.verified_count.get(connection.protocol) >=
      subscriber_class.get_quota(connection.protocol).max_connections)
    return false;
  const std::uint32_t quota = subscriber_class.quota.max_connections;
  const std::uint32_t count = usage.connection_count.get();
  const std::uint32_t unverified_count = usage.count_unverified();
  if (opener == Side::kOutside) return count < quota && unverified_count < kMaxConnectionsPerSubscriber / 2;
  return count - unverified_count < quota && count < std::min(2 * quota, kMaxConnectionsPerSubscriber);
}

// For a connection that needs a new mapping.
inline bool is_within_port_quota(const ClassPolicy& subscriber_class, const SubscriberUsage& usage,
                                 const Connection& connection) {
  return usage.port_count.get() < subscriber_class.quota.max_ports &&
         usage.port_count.get(connection.protocol) <
             subscriber_class.get_quota(connection.protocol).max_ports;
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
