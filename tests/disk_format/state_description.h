// What a fixture's expected.txt says of its state: one line for each row and audit event.
#pragma once

#include <fmt/format.h>

#include "nat/state/state.h"

namespace ftnat {

inline nat::NatLayout get_fixture_layout() {
  return {.max_connections = 2000,
          .unlogged_settings = {{{{Ipv4Address{0x64400000}, 27}}, 200, nat::Filtering::kAddressDependent}}};
}

inline std::string describe_events(log::BatchView batch) {
  std::vector<nat::NatEvent> events;
  nat::extract_events(batch, events);
  std::string text;
  for (const nat::NatEvent& event : events) {
    text += fmt::format("event {} at {}: {} {}-{}\n", static_cast<int>(event.kind), event.wall_time_ms,
                        to_string(event.inside_address),
                        to_string(Endpoint{event.external_address, event.first_port}), event.last_port);
  }
  return text;
}

inline std::string describe_state(const nat::NatState& state, LogPosition position, std::uint64_t digest) {
  std::vector<std::string> lines;
  for (std::uint32_t slot = 0; slot < state.get_connection_end_slot(); ++slot) {
    const nat::Connection row = state.connections.load(slot).row;
    if (row.protocol == packet::Protocol::kNone) continue;
    lines.push_back(fmt::format(
        "connection {} {} {} {} flags {} deadline {} tcp {}", packet::get_name(row.protocol),
        to_string(row.get_local_endpoint(Side::kInside)), to_string(row.get_local_endpoint(Side::kOutside)),
        to_string(Endpoint{row.remote_address, row.remote_port}), row.flags, GroupTimeMs{row.deadline_ms},
        fmt::join(std::bit_cast<std::array<std::uint32_t, 4>>(row.tcp), " ")));
  }
  for (std::uint32_t index = 0; index < state.get_numbering().get_count(); ++index) {
    const nat::SubscriberRow row = state.subscribers.load(index).row;
    const nat::SubscriberDetailRow details = state.subscriber_details.load(index).row;
    const auto sets = state.load_reservations(index).row.sets;
    lines.push_back(fmt::format(
        "subscriber {} sequence {} paired {} arrivals {} reserved {}:{:x} {}:{:x} packets {}", index,
        row.sequence, std::uint32_t{row.paired_address}, fmt::join(details.rate_arrivals_us, " "),
        sets[0].group, sets[0].bits, sets[1].group, sets[1].bits,
        state.counters.load(nat::get_traffic_counter(index, Side::kInside)).packet_count));
  }
  for (std::uint32_t block = 0; block < state.pool.get_block_count(); ++block) {
    const nat::BlockRow row = state.pool.blocks.load(block).row;
    if (row.owner == 0) continue;
    lines.push_back(fmt::format("block {} subscriber {} generation {} end {}", block, row.owner - 1,
                                std::uint32_t{row.generation}, row.quarantine_end_tick));
  }
  for (std::uint32_t group = 0; group < state.pool.get_quarantined_group_count(); ++group) {
    if (const std::uint64_t bits = state.pool.quarantined_ports.load(group).row.bits)
      lines.push_back(fmt::format("quarantine {}:{:x}", group, bits));
  }
  std::ranges::sort(lines);
  return fmt::format("{}\nbatch {} digest {:016x}\n", fmt::join(lines, "\n"), position.batch, digest);
}

}  // namespace ftnat
