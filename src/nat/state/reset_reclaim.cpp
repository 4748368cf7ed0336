#include "nat/state/reset_reclaim.h"

namespace ftnat::nat {

bool is_short_of_room(const NatState& state, const Connection& connection) {
  const auto is_nearly_full = [](std::uint64_t count, std::uint64_t limit) { return 4 * count > 3 * limit; };
  const Policy& policy = state.get_policy();
  const SubscriberUsage& usage = state.subscribers.get_derived(connection.subscriber);
  const ClassPolicy& subscriber_class = state.find_class(connection.subscriber);
  const Quota& own_quota = subscriber_class.get_quota(connection.protocol);
  if (is_nearly_full(usage.connection_count.get(), subscriber_class.quota.max_connections) ||
      is_nearly_full(usage.verified_count.get(connection.protocol), own_quota.max_connections) ||
      is_nearly_full(state.slots.get_used_count(), policy.get_max_connections()))
    return true;
  if (connection.has_flag(Connection::kStatic | Connection::kExempt))
    return false;  // It has no dynamic port.
  const auto address_index = policy.find_address_index(connection.get_local_endpoint(Side::kOutside).address);
  return is_nearly_full(usage.port_count.get(), subscriber_class.quota.max_ports) ||
         is_nearly_full(usage.port_count.get(connection.protocol), own_quota.max_ports) ||
         (address_index && is_nearly_full(state.pool.count_used_blocks(*address_index) -
                                              state.pool.count_spare_blocks(*address_index),
                                          policy.get_blocks().get_blocks_per_address(*address_index)));
}

}  // namespace ftnat::nat
