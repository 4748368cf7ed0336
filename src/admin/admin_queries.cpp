#include "admin/admin_queries.h"

#include <fmt/format.h>

#include <set>

#include "admin/mapping_requests.h"
#include "base/errors.h"
#include "nat/pool/recovery_quarantine.h"
#include "nat/records.h"

namespace ftnat::admin {
namespace {

std::string_view get_state_name(const nat::Connection& connection) {
  if (connection.kind == nat::ConnectionKind::kPcpMapping) return "pcp";
  if (connection.protocol != packet::Protocol::kTcp) return "open";
  if (connection.has_unconfirmed_reset) return "established";
  const nat::TcpPhase phase = connection.tcp.get_phase();
  return phase == nat::TcpPhase::kOpening       ? "opening"
         : phase == nat::TcpPhase::kEstablished ? "established"
                                                : "closed";
}

double get_seconds_until(GroupTimeMs time_ms, GroupTimeMs now) {
  return (std::max(time_ms, now) - now).get_value() / 1000.0;
}

nlohmann::json describe_block(const nat::PortPool& pool, const nat::Policy& policy, std::uint32_t block,
                              const nat::BlockRow& row, GroupTimeMs now) {
  const nat::BlockLayout& blocks = policy.get_blocks();
  const std::uint16_t used_port_count = pool.count_bound_ports(blocks, block);
  nlohmann::json description = {
      {"external_address", to_string(policy.get_address(blocks.get_address_index(block)))},
      {"first_port", blocks.get_first_port(block)},
      {"last_port", blocks.get_last_port(block)},
      {"used_ports", used_port_count}};
  if (used_port_count == 0 && !pool.is_spare(block))
    description["released_in_s"] = get_seconds_until(row.quarantine_end_tick * nat::kTickMs, now);
  return description;
}

// ADDRESS or PREFIX/LENGTH, either of them also as [...]:PORT.
std::optional<InsideFilter> parse_ipv6_filter(std::string_view text) {
  InsideFilter filter;
  if (const std::size_t end = text.find("]:"); text.starts_with('[') && end != std::string_view::npos) {
    filter.ipv4.port = parse_decimal(text.substr(end + 2), UINT16_MAX);
    if (!filter.ipv4.port) return std::nullopt;
    text = text.substr(1, end - 1);
  }
  filter.ipv6_prefix = parse_ipv6_prefix(text);
  return filter.ipv6_prefix ? std::optional(filter) : std::nullopt;
}

std::uint32_t find_named_subscriber(const nat::NatState& state, const nat::Policy& policy,
                                    std::string_view text) {
  if (const auto address = parse_address(text)) {
    if (const auto index = policy.get_numbering().find_index(*address)) return *index;
    throw InputError(fmt::format("{} is not in nat.inside_prefixes", text));
  }
  const std::optional<Ipv6Prefix> prefix = parse_ipv6_prefix(text);
  if (!prefix)
    throw InputError(
        fmt::format("expected an IPv4 address, or an IPv6 address or prefix, found \"{:.100}\"", text));
  const auto index = state.find_ipv6_subscriber(policy, prefix->address);
  if (const auto own = index ? state.find_prefix(policy, *index) : std::nullopt) {
    if (own->length <= prefix->length) return *index;
    throw InputError(fmt::format("{} has several subscribers, such as {}", text, to_string(*own)));
  }
  throw InputError(policy.get_settings().nat64.is_inside(prefix->address)
                       ? fmt::format("{} has no state: it has opened no connection recently", text)
                       : fmt::format("{} is not in nat64.inside_prefixes", text));
}

nlohmann::json describe_use(std::uint32_t connection_count, std::uint32_t port_count,
                            const nat::Quota& quota) {
  return {{"connections", connection_count},
          {"max_connections", quota.max_connections},
          {"ports", port_count},
          {"max_ports", quota.max_ports}};
}

}  // namespace

InsideFilter InsideFilter::parse(std::string_view text) {
  if (const auto filter = parse_ipv6_filter(text)) return *filter;
  return {.ipv4 = EndpointFilter::parse(text), .has_ipv4_prefix = !text.empty() && !text.starts_with(':')};
}

ConnectionFilter ConnectionFilter::parse(const nlohmann::json& request) {
  const std::string external = request.value("external", "");
  const std::string remote = request.value("remote", "");
  if (parse_ipv6_filter(external) || parse_ipv6_filter(remote))
    throw InputError("only the inside filter may be IPv6; name a remote host by its IPv4 address");
  return {InsideFilter::parse(request.value("inside", "")), EndpointFilter::parse(external),
          EndpointFilter::parse(remote), request.value("protocol", "")};
}

std::optional<ListedConnection> resolve_connection(const nat::NatState& state, const nat::Policy& policy,
                                                   const nat::ConnectionTable::Version& version) {
  const nat::Connection& row = version.row;
  if (row.protocol == packet::Protocol::kNone) return std::nullopt;
  const std::optional<Ipv6Address> host =
      row.has_flag(nat::Connection::kExtended)
          ? state.bindings.load_host(row.get_local_endpoint(Side::kInside).address, version.batch)
          : Ipv6Address();
  if (!host) return std::nullopt;
  return ListedConnection{row, *host,
                          policy.is_draining_mapping(row, row.get_local_endpoint(Side::kOutside).address,
                                                     state.find_class(policy, row.subscriber))};
}

bool ConnectionFilter::matches(const ListedConnection& connection) const {
  const Endpoint endpoint = connection.get_local_endpoint(Side::kInside);
  return (connection.has_flag(nat::Connection::kExtended) ? inside.matches(connection.host, endpoint.port)
                                                          : inside.matches(endpoint)) &&
         external.matches(connection.get_local_endpoint(Side::kOutside)) &&
         remote.matches({connection.remote_address, connection.remote_port}) &&
         (protocol.empty() || protocol == packet::get_name(connection.protocol));
}

QueryResult<std::vector<ListedConnection>> find_connections(const nat::NatState& state,
                                                            const nat::Policy& policy,
                                                            const ConnectionFilter& filter, GroupTimeMs now,
                                                            std::uint32_t first_slot,
                                                            std::uint32_t slot_count) {
  QueryResult<std::vector<ListedConnection>> result;
  const std::uint32_t end_slot = std::min(first_slot + slot_count, state.get_connection_end_slot());
  for (std::uint32_t slot = first_slot; slot < end_slot; ++slot) {
    const auto version = state.connections.load(slot);
    result.batch = std::max(result.batch, version.batch);
    if (!version.row.is_live(now)) continue;
    const auto connection = resolve_connection(state, policy, version);
    if (connection && filter.matches(*connection)) result.value.push_back(*connection);
  }
  return result;
}

std::string format_connection(const ListedConnection& connection, GroupTimeMs now) {
  const Endpoint inside = connection.get_local_endpoint(Side::kInside);
  return fmt::format(
      R"({{"protocol":"{}","inside":"{}","external":"{}","remote":"{}","state":"{}","expires_in_s":{}}})",
      packet::get_name(connection.protocol),
      connection.has_flag(nat::Connection::kExtended)
          ? fmt::format("[{}]:{}", to_string(connection.host), inside.port)
          : to_string(inside),
      to_string(connection.get_local_endpoint(Side::kOutside)),
      to_string(Endpoint{connection.remote_address, connection.remote_port}), get_state_name(connection),
      get_seconds_until(GroupTimeMs{connection.deadline_ms}, now));
}

nlohmann::json describe_quota_use(const nat::Policy& policy, const nat::ClassPolicy& subscriber_class,
                                  const nat::SubscriberUsage& usage) {
  nlohmann::json use =
      describe_use(usage.connection_count.get(), usage.port_count.get(), subscriber_class.quota);
  if (subscriber_class.is_removed()) return use;
  use["class"] = policy.get_class_name(subscriber_class.index);
  use["pool"] = policy.get_pool_name(subscriber_class.pool);
  return use;
}

nlohmann::json describe_protocol_use(const nat::ClassPolicy& subscriber_class,
                                     const nat::SubscriberUsage& usage, packet::Protocol protocol) {
  return describe_use(usage.verified_count.get(protocol), usage.port_count.get(protocol),
                      subscriber_class.get_quota(protocol));
}

QueryResult<nlohmann::json> describe_subscriber(const nat::NatState& state, const nat::Policy& policy,
                                                std::string_view address, GroupTimeMs now) {
  const std::uint32_t index = find_named_subscriber(state, policy, address);
  const nat::SubscriberUsage& usage = state.subscribers.get_derived(index);
  const nat::ClassPolicy& subscriber_class = state.find_class(policy, index);
  QueryResult<nlohmann::json> result{{{"address", state.format_subscriber(policy, index)},
                                      {"is_draining", subscriber_class.is_removed()},
                                      {"blocks", nlohmann::json::array()},
                                      {"spare_blocks", nlohmann::json::array()}}};
  result.value.update(describe_quota_use(policy, subscriber_class, usage));
  if (const std::uint32_t slot = policy.find_prefix_slot(index); slot != nat::kNoSlot) {
    result.value["hosts"] = state.bindings.prefixes.get_derived(slot).host_count.get();
    result.value["max_hosts"] = policy.get_settings().nat64.max_hosts_per_subscriber;
  }
  for (const auto protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    result.value["protocols"][std::string(packet::get_name(protocol))] =
        describe_protocol_use(subscriber_class, usage, protocol);
  }
  result.value.update(describe_subscriber_mappings(policy, result.value["address"]));
  // The subscriber's BlockTree needs its lock, so this scans the pool. A later policy may reuse a retired
  // index.
  const nat::PortPool& pool = state.pool;
  const std::uint32_t block_count = policy.get_blocks().get_block_count();
  for (std::uint32_t block = 0; block < block_count && usage.root_block.get() != nat::kNoIndex; ++block) {
    const nat::BlockRow row = pool.blocks.load(block).row;
    if (row.owner == index + 1 &&
        policy.get_address_state(policy.get_blocks().get_address_index(block)) != nat::AddressState::kRetired)
      result.value[pool.is_spare(block) ? "spare_blocks" : "blocks"].push_back(
          describe_block(pool, policy, block, row, now));
  }
  result.batch = std::max(policy.get_batch(), state.subscribers.get_batch(index));
  return result;
}

nlohmann::json describe_subscriber_traffic(const nat::NatState& state, const nat::Policy& policy,
                                           std::string_view address) {
  const std::uint32_t index = find_named_subscriber(state, policy, address);
  nlohmann::json traffic;
  for (const auto& [name, side] : {std::pair("outbound", Side::kInside), {"inbound", Side::kOutside}}) {
    const nat::CounterRow counter = state.load_traffic(policy, index, side);
    traffic[name] = {{"packets", counter.packet_count}, {"bytes", counter.byte_count}};
  }
  return traffic;
}

std::optional<UnpooledState> find_unpooled_state(const nat::Policy& policy, std::uint32_t address_index) {
  if (policy.get_pool(address_index) != nat::kNoPool) return std::nullopt;
  if (policy.get_address_state(address_index) != nat::AddressState::kActive) return UnpooledState::kDraining;
  const Ipv4Address address = policy.get_address(address_index);
  if (policy.is_static_address(Side::kOutside, address)) return UnpooledState::kStatic;
  return std::ranges::binary_search(policy.get_data().quarantined_blocks, Endpoint{address, 0}, {},
                                    &nat::QuarantinedBlock::first_port)
             ? UnpooledState::kQuarantined
             : UnpooledState::kExcluded;
}

metrics::PoolStatus describe_pool(const nat::NatState& state, const nat::Policy& policy, GroupTimeMs now) {
  const bool has_pinned_blocks = nat::get_current_tick(now) < nat::get_pin_end_tick(policy);
  metrics::PoolStatus status;
  status.recovery_quarantine_s = get_seconds_until(policy.get_recovery().end_tick * nat::kTickMs, now);
  status.has_unknown_ports = policy.get_recovery().prefers_upper_half(now);
  for (std::size_t pool = 0; pool < policy.get_pool_count(); ++pool)
    status.pools.emplace_back().name = policy.get_pool_name(pool);
  // Adds to the total, and to the address's pool.
  const auto add_count = [&](std::uint32_t index, std::uint64_t metrics::PoolCounts::*member,
                             std::uint64_t count) {
    status.*member += count;
    if (const nat::PoolIndex pool = policy.get_pool(index); pool != nat::kNoPool)
      status.pools[pool].*member += count;
  };
  for (std::uint32_t index = 0; index < policy.get_address_count(); ++index) {
    const std::uint32_t owned_count = state.pool.addresses.get_derived(index).owned_block_count.get();
    const bool is_active = policy.get_pool(index) != nat::kNoPool;
    // A recovery quarantine keeps spare blocks on a removed address, which is not free for reuse until then.
    const std::uint32_t spare_count =
        !is_active && has_pinned_blocks ? 0 : std::min(owned_count, state.pool.count_spare_blocks(index));
    add_count(index, &metrics::PoolCounts::spare_blocks, spare_count);
    // Spare blocks fill at most 90% of an address, so those taken since the recovery raise no false alarm.
    // An idle subscriber reserves a block of one or two ports whole, so TCP lacks it until the quarantine
    // ends.
    const bool has_withheld_blocks =
        policy.get_recovery().is_active(now) && policy.get_blocks().find_address_range(index).block_size <= 2;
    if (has_pinned_blocks || has_withheld_blocks)
      add_count(index, &metrics::PoolCounts::unavailable_blocks, spare_count);
    if (is_active) {
      add_count(index, &metrics::PoolCounts::addresses, 1);
      add_count(index, &metrics::PoolCounts::total_blocks, policy.get_blocks().get_blocks_per_address(index));
      add_count(index, &metrics::PoolCounts::used_blocks, owned_count - spare_count);
      const std::uint32_t assigned_count = policy.count_assigned_blocks(index);
      const std::uint32_t first_block = policy.get_blocks().get_first_block(index);
      std::uint32_t taken_count = 0;
      for (std::uint32_t block = first_block; block < first_block + assigned_count; ++block) {
        // is_allocated() would need the owner's lock.
        if (state.pool.blocks.load(block).row.owner != 0 &&
            (has_pinned_blocks || has_withheld_blocks || !state.pool.is_spare(block)))
          ++taken_count;
      }
      add_count(index, &metrics::PoolCounts::assigned_blocks, assigned_count);
      add_count(index, &metrics::PoolCounts::taken_assigned_blocks, taken_count);
    } else {
      status.excluded_addresses += find_unpooled_state(policy, index) == UnpooledState::kExcluded ? 1 : 0;
      const bool is_draining = owned_count != spare_count ||
                               state.pool.count_portless_connections(index) != 0 ||
                               (policy.get_address_state(index) != nat::AddressState::kRetired &&
                                nat::has_ownerless_quarantine(state, policy, index, now));
      status.draining_addresses += is_draining ? 1 : 0;
      status.draining_blocks += owned_count - spare_count;
    }
  }
  std::set<std::uint32_t> static_blocks;
  for (const nat::StaticMapping& mapping : policy.get_static_mappings()) {
    if (mapping.is_static_address()) continue;
    for (auto [block, end] = policy.find_blocks(mapping); block < end; ++block) static_blocks.insert(block);
  }
  for (const std::uint32_t block : static_blocks) {
    if (const std::uint32_t index = policy.get_blocks().get_address_index(block);
        policy.get_pool(index) != nat::kNoPool) {
      add_count(index, &metrics::PoolCounts::unavailable_blocks, 1);
      add_count(index, &metrics::PoolCounts::taken_assigned_blocks, policy.is_assigned_block(block) ? 1 : 0);
    }
  }
  for (const nat::PoolRange& range : policy.get_data().subscriber_ranges)
    status.draining_subscribers += range.state == nat::AddressState::kDraining ? range.count : 0;
  return status;
}

metrics::NamedCounts get_firewall_hits(const nat::NatState& state, const nat::Policy& policy) {
  metrics::NamedCounts hits;
  const std::vector<nat::FirewallRule>& rules = policy.get_settings().firewall_rules;
  for (std::uint32_t rule = 0; rule < rules.size(); ++rule) {
    if (const std::uint64_t count = state.counters.load(rule).packet_count)
      hits[rules[rule].name.empty() ? std::to_string(rule) : rules[rule].name] = count;
  }
  return hits;
}

}  // namespace ftnat::admin
