// Reads the NAT's state for the operator, without locks and while the workers run. Each result carries the
// newest batch that it depends on, which must be committed before the result is shown.
#pragma once

#include <nlohmann/json.hpp>

#include "base/endpoint_filter.h"
#include "metrics/node_status.h"
#include "nat/subscriber_id.h"

namespace ftnat::admin {

// An EndpointFilter, or an IPv6 address or prefix, also as "[2001:db8::1]:80".
struct InsideFilter {
  EndpointFilter ipv4;  // Its port applies to both families.
  std::optional<Ipv6Prefix> ipv6_prefix;
  bool has_ipv4_prefix = false;

  // Throws InputError. An empty text matches everything.
  static InsideFilter parse(std::string_view text);
  [[nodiscard]] bool matches(Endpoint endpoint) const { return !ipv6_prefix && ipv4.matches(endpoint); }
  [[nodiscard]] bool matches(Ipv6Address host, std::uint16_t port) const {
    return (ipv6_prefix ? ipv6_prefix->contains(host) : !has_ipv4_prefix) && ipv4.port.value_or(port) == port;
  }
};

// A row, with what it means under the other rows of its time.
struct ListedConnection : nat::Connection {
  Ipv6Address host;  // With kExtended.
  bool has_draining_mapping = false;
};

// Empty if the row is unused, or has been removed meanwhile.
std::optional<ListedConnection> resolve_connection(const nat::NatState& state, const nat::Policy& policy,
                                                   const nat::ConnectionTable::Version& version);

struct ConnectionFilter {
  InsideFilter inside;
  EndpointFilter external;
  EndpointFilter remote;
  std::string protocol;  // Empty: any.

  // From the request's members of these names.
  static ConnectionFilter parse(const nlohmann::json& request);
  [[nodiscard]] bool matches(const ListedConnection& connection) const;
};

template <class Value>
struct QueryResult {
  Value value;
  BatchIndex batch = 0;
};

// The slots that one read of the state scans.
constexpr std::uint32_t kScanSlotCount = 16384;

// The live connections that match, in slot_count slots from first_slot.
QueryResult<std::vector<ListedConnection>> find_connections(const nat::NatState& state,
                                                            const nat::Policy& policy,
                                                            const ConnectionFilter& filter, GroupTimeMs now,
                                                            std::uint32_t first_slot,
                                                            std::uint32_t slot_count);
// A JSON object.
std::string format_connection(const ListedConnection& connection, GroupTimeMs now);

// The subscriber's connections and ports with their quotas, and its class and pool unless it is removed.
nlohmann::json describe_quota_use(const nat::Policy& policy, const nat::ClassPolicy& subscriber_class,
                                  const nat::SubscriberUsage& usage);
// The counts and quotas of one protocol.
nlohmann::json describe_protocol_use(const nat::ClassPolicy& subscriber_class,
                                     const nat::SubscriberUsage& usage, packet::Protocol protocol);
// `address` is an IPv4 one, or an IPv6 address or prefix. Throws InputError if it is not a subscriber's.
QueryResult<nlohmann::json> describe_subscriber(const nat::NatState& state, const nat::Policy& policy,
                                                std::string_view address, GroupTimeMs now);
// The members "outbound" and "inbound" for `address`, which is as for describe_subscriber().
nlohmann::json describe_subscriber_traffic(const nat::NatState& state, const nat::Policy& policy,
                                           std::string_view address);
// Why the address gives no port block to any pool, or nothing if it does.
enum class UnpooledState : std::uint8_t { kDraining, kStatic, kQuarantined, kExcluded };
std::optional<UnpooledState> find_unpooled_state(const nat::Policy& policy, std::uint32_t address_index);
metrics::PoolStatus describe_pool(const nat::NatState& state, const nat::Policy& policy, GroupTimeMs now);
// By rule index, for the rules that have matched.
metrics::NamedCounts get_firewall_hits(const nat::NatState& state, const nat::Policy& policy);

}  // namespace ftnat::admin
