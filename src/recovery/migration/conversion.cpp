#include "recovery/migration/conversion.h"

#include "recovery/migration/version2_tcp.h"
#include "recovery/migration/version4_rows.h"

namespace ftnat::recovery {
namespace {

Endpoint convert(const version1::Endpoint& endpoint) { return {{endpoint.address}, endpoint.port}; }
Ipv4Prefix convert(const version1::Prefix& prefix) { return {prefix.address, prefix.length}; }
nat::PortRange convert(const version1::PortRange& range) { return {range.first, range.last}; }
nat::PoolRange convert(const version1::PoolRange& range) {
  return {{range.first}, range.count, static_cast<nat::AddressState>(range.state)};
}
nat::StaticMapping convert(const version1::StaticMapping& mapping) {
  return {static_cast<packet::Protocol>(mapping.protocol), convert(mapping.inside),
          convert(mapping.external)};
}
nat::FirewallRule convert(const version1::FirewallRule& rule);

template <class Element>
auto convert_list(const std::vector<Element>& elements) {
  std::vector<decltype(convert(elements[0]))> converted;
  converted.reserve(elements.size());
  for (const Element& element : elements) converted.push_back(convert(element));
  return converted;
}

nat::FirewallRule convert(const version1::FirewallRule& rule) {
  return {.is_allowed = rule.is_allowed,
          .direction = static_cast<nat::RuleDirection>(rule.direction),
          .protocol = static_cast<packet::Protocol>(rule.protocol),
          .sources = convert_list(rule.sources),
          .destinations = convert_list(rule.destinations),
          .source_ports = convert_list(rule.source_ports),
          .destination_ports = convert_list(rule.destination_ports)};
}

nat::NatSettings convert(const version1::Settings& settings) {
  return {.external_prefixes = convert_list(settings.external_prefixes),
          .exempt_destinations = convert_list(settings.exempt_destinations),
          .max_ports_per_subscriber = settings.max_ports_per_subscriber,
          .max_connections_per_subscriber = settings.max_connections_per_subscriber,
          .max_connection_rate_per_subscriber = settings.max_connection_rate_per_subscriber,
          .inside_mtu = settings.inside_mtu,
          .outside_mtu = settings.outside_mtu,
          .timeouts = {.tcp_established_ms = settings.timeouts.tcp_established_ms,
                       .tcp_transitory_ms = settings.timeouts.tcp_transitory_ms,
                       .tcp_closed_ms = settings.timeouts.tcp_closed_ms,
                       .udp_ms = settings.timeouts.udp_ms,
                       .dns_ms = settings.timeouts.dns_ms,
                       .icmp_ms = settings.timeouts.icmp_ms,
                       .port_block_quarantine_ms = settings.timeouts.port_block_quarantine_ms},
          .static_mappings = convert_list(settings.static_mappings),
          .firewall_rules = convert_list(settings.firewall_rules)};
}

nat::PolicyData convert(const version1::PolicyData& data) {
  return {.hash_key = data.hash_key,
          .settings = convert(data.settings),
          .address_ranges = convert_list(data.address_ranges),
          .recovery = {.generation = data.recovery.generation, .end_tick = data.recovery.end_tick},
          .resets_rule_counters = data.resets_rule_counters,
          .added_mappings = convert_list(data.added_mappings),
          .removed_mappings = convert_list(data.removed_mappings)};
}

// Version 1 does not store which side opened a connection, and calls it established after a SYN from each
// side.
nat::TcpTracker convert(const version1::TcpState& tcp) {
  using Old = version1::TcpState;
  using New = version2::TcpState;
  const auto has_flags = [&](unsigned flags) { return (tcp.flags & flags) == flags; };
  New converted{.watermarks = tcp.watermarks, .alternate_sequence = tcp.watermarks[0]};
  for (const unsigned side : {0, 1}) {
    converted.window_scales |= std::min<int>(tcp.window_scales[side], 14) << (4 * side);
    if (has_flags(Old::kSyn << side)) converted.flags |= New::kSyn << side;
    if (has_flags(Old::kFin << side)) converted.flags |= New::kFin << side;
    if (has_flags(Old::kPendingSyn << side)) converted.flags |= New::kAlternate << side;
  }
  if (!has_flags(Old::kSyn)) converted.flags |= New::kOpenedFromOutside;
  if (has_flags(3 * Old::kSyn)) converted.flags |= 3 * New::kAcknowledged;
  if (has_flags(Old::kReset)) converted.flags |= New::kReset << to_index(Side::kOutside) | New::kWasReset;
  if (has_flags(Old::kAdvanced)) converted.flags |= New::kAdvanced;
  return version2::convert_tcp_state(converted);
}

nat::Connection convert(const version1::ConnectionRow& row) {
  nat::Connection connection{};
  // The high bits of its deadline are an unused budget.
  std::memcpy(static_cast<void*>(&connection), &row, sizeof row);
  const bool is_tcp = connection.protocol == packet::Protocol::kTcp;
  if (is_tcp) connection.tcp = convert(row.tcp);
  if (is_tcp ? connection.tcp.get_opener() == Side::kOutside
             : !connection.has_flag(nat::Connection::kHasOutbound))
    connection.flags |= nat::Connection::kUnverified;
  return connection;
}

nat::BlockRow convert(const version1::BlockRow& row) {
  if (row.owner == 0) return {};
  return {.owner = row.owner, .generation = row.generation, .quarantine_end_tick = row.quarantine_end_tick};
}

}  // namespace

void convert_rows(const version1::Rows& rows, nat::NatState& state) {
  const BatchIndex batch{rows.info.batch};
  const auto policy = std::make_shared<nat::Policy>(state.layout, convert(rows.policy->get_data()));
  policy->set_batch(BatchIndex{rows.info.policy_batch});
  state.install_policy(policy);
  std::uint32_t slot = 1;
  for (std::uint32_t index = 0; index < rows.subscribers.size(); ++index) {
    const version1::Subscriber& subscriber = rows.subscribers[index];
    if (const version1::SubscriberRow& row = subscriber.row; !log::is_unused_row(row)) {
      state.subscribers.restore(index, {.sequence = row.sequence, .paired_address = row.paired_address},
                                batch);
      state.subscriber_details.restore(index, {.rate_arrivals_us = {row.rate_arrival_us, 0}}, batch);
    }
    for (const auto& row : subscriber.connections)
      state.connections.restore(slot++, version4::add_filtering(state, convert(row)), batch);
  }
  state.slots.extend_to(slot);
  for (std::uint32_t index = 0; index < rows.address_sequences.size(); ++index)
    state.pool.addresses.restore(index, {.sequence = rows.address_sequences[index]}, batch);
  for (std::uint32_t index = 0; index < rows.blocks.size(); ++index)
    state.pool.blocks.restore(index, convert(rows.blocks[index]), batch);
  for (std::uint32_t index = 0; index < rows.counters.size(); ++index)
    state.counters.restore(index, {rows.counters[index].packet_count, rows.counters[index].byte_count});
}

log::BatchHeader convert_batch_header(const version1::Batch& batch) {
  // Format 1 has no flag for a recovery. The only trace of one is that it skipped this many epochs.
  constexpr Epoch kVersion1RecoveryEpochGap = 1000;
  const version1::BatchHeader& header = batch.header;
  const bool follows_recovery =
      header.batch > 1 && header.epoch >= batch.predecessor_epoch + kVersion1RecoveryEpochGap;
  return {.kind = header.kind == version1::BatchHeader::kPolicy ? log::BatchKind::kPolicy
                                                                : log::BatchKind::kRecords,

          .position = {Epoch{header.epoch}, BatchIndex{header.batch}},
          .group_time_ms = GroupTimeMs{header.group_time_ms},
          .wall_time_ms = WallTimeMs{header.wall_time_ms},
          .flags = follows_recovery ? log::BatchHeader::kFollowsRecovery : 0};
}

// Releases come first: a block that one batch both releases and allocates was released first.
std::vector<nat::NatEvent> convert_batch_events(const version1::Batch& batch) {
  std::vector<nat::NatEvent> events;
  const WallTimeMs time_ms{batch.header.wall_time_ms};
  for (const bool is_release : {true, false}) {
    const auto kind = is_release ? nat::NatEventKind::kPortsReleased : nat::NatEventKind::kPortsAllocated;
    for (const version1::Record& record : batch.records) {
      if (!record.has_block() || (record.type == version1::Record::kBlockRelease) != is_release) continue;
      events.push_back({time_ms,
                        {record.inside_address},
                        {record.external_address},
                        record.first_port,
                        record.last_port,
                        kind});
    }
    if (batch.policy == nullptr) continue;
    for (const nat::StaticMapping& mapping :
         convert_list(is_release ? batch.policy->removed_mappings : batch.policy->added_mappings))
      events.push_back(nat::make_mapping_event(mapping, kind, time_ms));
  }
  return events;
}

}  // namespace ftnat::recovery
