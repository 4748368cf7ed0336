#include "nat/state/reset_reclaim.h"

#include <algorithm>

namespace ftnat::nat {

std::array<ResourceUsage, 6> get_resource_usages(const NatState& state, const Connection& connection) {
  const Policy& policy = state.get_policy();
  const std::uint32_t subscriber = connection.subscriber;
  const SubscriberUsage& usage = state.subscribers.get_derived(subscriber);
  const ClassPolicy& subscriber_class = state.find_class(subscriber);
  const Quota& own_quota = subscriber_class.get_quota(connection.protocol);
  std::array<ResourceUsage, 6> usages{
      {{subscriber, usage.connection_count.get(), subscriber_class.quota.max_connections},
       {subscriber, usage.verified_count.get(connection.protocol), own_quota.max_connections},
       {0, state.slots.get_used_count(), policy.get_max_connections()}}};
  if (connection.has_flag(Connection::kStatic | Connection::kExempt))
    return usages;  // It has no dynamic port.
  usages[3] = {subscriber, usage.port_count.get(), subscriber_class.quota.max_ports};
  usages[4] = {subscriber, usage.port_count.get(connection.protocol), own_quota.max_ports};
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  if (const auto address_index = policy.find_address_index(external.address)) {
    const std::uint32_t block = policy.find_block(external);
    const std::uint32_t port_count =
        block == kNoIndex ? 0 : state.pool.count_bound_ports(policy.get_blocks(), block);
    usages[5] = {*address_index,
                 state.pool.count_used_blocks(*address_index) - state.pool.count_spare_blocks(*address_index),
                 policy.get_blocks().get_blocks_per_address(*address_index), 1.0 / std::max(port_count, 1U)};
  }
  return usages;
}

bool is_short_of_room(const NatState& state, const Connection& connection) {
  return std::ranges::any_of(get_resource_usages(state, connection),
                             [](const ResourceUsage& usage) { return usage.is_nearly_full(); });
}

}  // namespace ftnat::nat
