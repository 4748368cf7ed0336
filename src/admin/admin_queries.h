// Reads the NAT's state for the operator, without locks and while the workers run. Each result carries the
// newest batch that it depends on, which must be committed before the result is shown.
#pragma once

#include <nlohmann/json.hpp>

#include "base/endpoint_filter.h"
#include "metrics/node_status.h"
#include "nat/subscriber_id.h"

namespace ftnat::admin {

struct ConnectionFilter {
  EndpointFilter inside;
  EndpointFilter external;
  EndpointFilter remote;
  std::string protocol;  // Empty: any.

  // From the request's members of these names.
  static ConnectionFilter parse(const nlohmann::json& request);
  [[nodiscard]] bool matches(const nat::Connection& connection) const;
};

template <class Value>
struct QueryResult {
  Value value;
  BatchIndex batch = 0;
};

// The slots that one read of the state scans.
constexpr std::uint32_t kScanSlotCount = 16384;

// The live connections that match, in slot_count slots from first_slot.
QueryResult<std::vector<nat::Connection>> find_connections(const nat::NatState& state,
                                                           const ConnectionFilter& filter, GroupTimeMs now,
                                                           std::uint32_t first_slot,
                                                           std::uint32_t slot_count);
// A JSON object.
std::string format_connection(const nat::Connection& connection, GroupTimeMs now);

// Throws InputError if `id` is not a subscriber's.
QueryResult<nlohmann::json> describe_subscriber(const nat::NatState& state, const nat::Policy& policy,
                                                nat::SubscriberId id, GroupTimeMs now);
metrics::PoolStatus describe_pool(const nat::NatState& state, const nat::Policy& policy, GroupTimeMs now);
// By rule index, for the rules that have matched.
metrics::NamedCounts get_firewall_hits(const nat::NatState& state, const nat::Policy& policy);

}  // namespace ftnat::admin
