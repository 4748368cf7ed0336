#include "nat/connection_events.h"

namespace ftnat::nat {

std::string format_event_subscriber(const ConnectionEvent& event) {
  if (!event.is_ipv6()) return to_string(event.inside.address);
  return to_string(Ipv6Prefix{mask_address(event.ipv6_host, event.prefix_length), event.prefix_length});
}

std::string format_inside_address(const ConnectionEvent& event) {
  return event.is_ipv6() ? to_string(event.ipv6_host) : to_string(event.inside.address);
}

void extract_connection_events(log::BatchView batch, const RecordIndex& index,
                               std::vector<ConnectionEvent>& events) {
  const WallTimeMs wall_time_ms = batch.get_header().wall_time_ms;
  index.visit_side_records(batch, [&](std::uint8_t type, Bytes bytes) {
    const auto view = is_state_record(type) ? RowRecordView::parse(bytes) : std::nullopt;
    if (!view || !view->get_header().is_connection_event) return;
    // The removal of a GRE or ESP connection has its key for the audit trail.
    if (view->get_header().parts.connection_change == ConnectionChange::kRemove) return;
    const std::uint8_t* const data = &bytes[view->get_header().get_key_offset()];
    const auto key = load_unaligned<StoredKey>(data);
    const auto [external_address, inside_address] =
        load_unaligned<std::array<Ipv4Address, 2>>(data + sizeof key);
    ConnectionEvent& event = events.emplace_back();
    event.wall_time_ms = wall_time_ms;
    event.inside = {inside_address, key.local_ports[to_index(Side::kInside)]};
    event.external = {external_address, key.local_ports[to_index(Side::kOutside)]};
    event.remote = {key.remote_address, key.remote_port};
    event.protocol = key.protocol;
    event.is_inbound = view->get_header().parts.has_outside_key != 0;
    if (const Ipv6Identity identity = view->get_ipv6_identity(); identity.prefix_length != 0) {
      event.inside.address = {};
      event.ipv6_host = identity.get_address();
      event.prefix_length = identity.get_prefix().length;
    }
  });
}

}  // namespace ftnat::nat
