#include "bench/group/large_policy.h"

#include <bit>
#include <random>

#include "bench/group/group_config.h"
#include "bench/traffic/ipv6_plan.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kPrefixesPerClass = 16;  // At least, if there are enough subscribers.
// No synthetic packet has a destination port in this range.
constexpr nat::PortRange kUnusedPorts{100, 400};

// The index-th of 65,536 disjoint /24 prefixes from 16.0.0.0 to 79.255.255.255, where no packet has an
// address.
Ipv4Prefix draw_unused_prefix(std::uint32_t index, std::mt19937& random) {
  return {{0x10000000 + (index << 14) + static_cast<std::uint32_t>(random() % 64 << 8)}, 24};
}

// The pools have equal shares of the addresses, and the default one has the remainder too. Every second one
// has blocks of twice the size and preferred pairing.
void add_pools(const Workload& workload, Ipv4Address first_external, nat::NatSettings& settings) {
  const std::uint32_t address_count = workload.nat.external_address_count;
  const std::uint32_t pool_count =
      std::min({workload.nat.pool_count, workload.nat.class_count, address_count});
  const std::uint32_t size = address_count / pool_count;
  const std::uint32_t default_size = address_count - (pool_count - 1) * size;
  for (std::uint32_t index = 1; index < pool_count; ++index) {
    settings.pools.push_back(
        {.name = "pool" + std::to_string(index),
         .prefixes = cover_addresses({first_external.value + default_size + (index - 1) * size}, size),
         .port_block_size = std::min(settings.port_block_size << index % 2, nat::kDynamicPortCount),
         .pairing = index % 2 == 0 ? nat::Pairing::kStrict : nat::Pairing::kPreferred});
  }
  nat::set_external_prefixes(settings, cover_addresses(first_external, default_size));
}

// The classes take turns, and the default one takes the remainder of the subscribers too.
void add_classes(const Workload& workload, Ipv4Address first_subscriber, nat::NatSettings& settings) {
  const std::uint32_t class_count = workload.nat.class_count;
  const std::uint32_t size =
      std::bit_floor(std::max(workload.subscriber_count / (kPrefixesPerClass * class_count), 1U));
  for (std::uint32_t index = 1; index < class_count && (index + 1) * size <= workload.subscriber_count;
       ++index) {
    nat::SubscriberClass& added = settings.classes.emplace_back(nat::make_class(settings));
    added.name = "class" + std::to_string(index);
    if (const std::size_t pool = index % (settings.pools.size() + 1); pool != 0)
      added.pool = settings.pools[pool - 1].name;
    for (std::uint32_t first = index * size; first + size <= workload.subscriber_count;
         first += class_count * size) {
      added.subscribers.push_back(
          {{first_subscriber.value + first}, static_cast<std::uint8_t>(32 - std::countr_zero(size))});
      if (workload.ipv6_share > 0)
        added.ipv6_subscribers.push_back(Ipv6Plan::get_prefix(added.subscribers.back()));
    }
  }
}

// Four kinds take turns: a blocked destination, a blocked source, and a port of one subscriber or one server.
nat::FirewallRule draw_rule(std::uint32_t index, const Workload& workload, const AddressPlan& addresses,
                            std::mt19937& random) {
  const auto draw_host = [&](Ipv4Address first, std::uint32_t count) {
    return Ipv4Prefix{{first.value + static_cast<std::uint32_t>(random() % count)}, 32};
  };
  if (index % 4 == 0) return {.destinations = {draw_unused_prefix(random() % 65'536, random)}};
  if (index % 4 == 1) return {.sources = {draw_unused_prefix(random() % 65'536, random)}};
  const std::uint16_t port = kUnusedPorts.first + random() % (kUnusedPorts.last - kUnusedPorts.first + 1);
  nat::FirewallRule rule{.direction = nat::RuleDirection::kOutbound,
                         .protocol = packet::Protocol::kTcp,
                         .destination_ports = {{port, port}}};
  if (index % 4 == 2) rule.sources = {draw_host(addresses.first_subscriber, workload.subscriber_count)};
  if (index % 4 == 3) rule.destinations = {draw_host(addresses.first_server, workload.server_count)};
  return rule;
}

}  // namespace

void add_large_policy(const Workload& workload, const AddressPlan& addresses, nat::NatSettings& settings) {
  std::mt19937 random(workload.seed);
  add_pools(workload, addresses.first_external, settings);
  add_classes(workload, addresses.first_subscriber, settings);
  for (std::uint32_t index = 1; index < workload.nat.firewall_rule_count; ++index)
    settings.firewall_rules.push_back(draw_rule(index, workload, addresses, random));
  for (std::uint32_t index = 0; index < workload.nat.exempt_prefix_count; ++index)
    settings.exempt_destinations.push_back(draw_unused_prefix(index, random));
}

}  // namespace ftnat::bench
