#include "audit/syslog_encoder.h"

#include <fmt/compile.h>
#include <sys/utsname.h>

#include <algorithm>

#include "audit/wall_time.h"
#include "base/errors.h"

namespace ftnat::audit {
namespace {

// PRI is 8 * facility + severity.
constexpr int kLocal0Informational = 8 * 16 + 6;
constexpr int kLocal0Warning = 8 * 16 + 4;

// HOSTNAME is printable ASCII without spaces, or the nil value.
std::string read_syslog_host_name() {
  utsname system{};
  check_system_call(uname(&system), "uname");
  const std::string name = system.nodename;
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  return !name.empty() && std::ranges::all_of(name, is_printable) ? name : "-";
}

Bytes get_text_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::string_view get_message_id(const nat::NatEvent& event) {
  if (event.has_remote())
    return event.kind == nat::NatEventKind::kPortsAllocated ? "REMOTE_BOUND" : "REMOTE_RELEASED";
  if (event.assigned_block_size != 0)
    return event.kind == nat::NatEventKind::kPortsAllocated ? "RANGE_ASSIGNED" : "RANGE_RETIRED";
  const bool is_block = event.protocol == packet::Protocol::kNone;
  switch (event.kind) {
    case nat::NatEventKind::kPortsAllocated:
      return is_block ? "BLOCK_ALLOCATED" : "MAPPING_ADDED";
    case nat::NatEventKind::kPortsReleased:
      return is_block ? "BLOCK_RELEASED" : "MAPPING_REMOVED";
    case nat::NatEventKind::kPoolExhausted:
      return "POOL_EXHAUSTED";
    case nat::NatEventKind::kAddressExhausted:
      return "ADDRESS_EXHAUSTED";
    case nat::NatEventKind::kPortQuotaExceeded:
      return "PORT_QUOTA";
    case nat::NatEventKind::kConnectionQuotaExceeded:
      return "CONNECTION_QUOTA";
    default:
      break;
  }
  FTNAT_ASSERT(event.kind == nat::NatEventKind::kTableFull);
  return "TABLE_FULL";
}

std::string format_time_error(ClockError clock_error) {
  const WallTimeMs error_ms = get_exported_error_ms(clock_error);
  return error_ms == 0 ? "" : fmt::format(" time_error_ms={}", error_ms.get_value());
}

std::string format_syslog_message(const ExportedEvent& event, std::string_view host_name) {
  const bool has_ports = nat::is_port_event(event.kind);
  std::string message =
      fmt::format("<{}>1 {} {} ftnat - {} - {}={}", has_ports ? kLocal0Informational : kLocal0Warning,
                  format_wall_time(event.wall_time_ms), host_name, get_message_id(event),
                  event.assigned_block_size != 0 ? "first_subscriber" : "subscriber",
                  format_subscriber_name(event.get_subscriber()));
  if (event.external_address.value != 0) message += " external_address=" + to_string(event.external_address);
  if (event.has_remote()) message += " remote_address=" + to_string(event.remote_address);
  if (has_ports && !event.has_remote())
    message += fmt::format(" first_port={} last_port={}", event.first_port, event.last_port);
  if (event.assigned_block_size != 0)
    message += fmt::format(" ports_per_subscriber={}", event.assigned_block_size);
  if (event.protocol != packet::Protocol::kNone)
    message += fmt::format(" protocol={}", packet::get_name(event.protocol));
  if (event.limit != 0) message += fmt::format(" limit={}", event.limit);
  return message += format_time_error(event.clock_error);
}

}  // namespace

SyslogEncoder::SyslogEncoder(config::ExportTransport transport)
    : transport_(transport), host_name_(read_syslog_host_name()) {}

void SyslogEncoder::add_message(std::string_view message, const MessageSink& send_message) {
  if (transport_ == config::ExportTransport::kUdp) {
    send_message(get_text_bytes(message));  // RFC 5426: one message in each datagram.
  } else {
    frames_.append(std::to_string(message.size())).append(" ").append(message);  // RFC 6587: octet counting.
  }
}

void SyslogEncoder::send_frames(const MessageSink& send_message) {
  if (!frames_.empty()) send_message(get_text_bytes(frames_));
  frames_.clear();
}

void SyslogEncoder::encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) {
  for (const ExportedEvent& event : events)
    add_message(format_syslog_message(event, host_name_), send_message);
  send_frames(send_message);
}

void SyslogEncoder::encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                                       const MessageSink& send_message) {
  const std::string time_error = format_time_error(clock_error);
  std::string time;
  fmt::memory_buffer message;
  for (const nat::ConnectionEvent& event : events) {
    if (&event == events.data() || event.wall_time_ms != (&event)[-1].wall_time_ms)
      time = format_wall_time(event.wall_time_ms);
    message.clear();
    fmt::format_to(
        fmt::appender(message),
        FMT_COMPILE(
            "<{}>1 {} {} ftnat - CONNECTION_OPENED - subscriber={} inside_address={} inside_port={} "
            "external_address={} external_port={} remote_address={} remote_port={} protocol={} direction={}"),
        kLocal0Informational, time, host_name_, nat::format_event_subscriber(event),
        nat::format_inside_address(event), event.inside.port, to_string(event.external.address),
        event.external.port, to_string(event.remote.address), event.remote.port,
        packet::get_name(event.protocol), event.is_inbound ? "inbound" : "outbound");
    message.append(time_error);
    add_message({message.data(), message.size()}, send_message);
  }
  send_frames(send_message);
}

}  // namespace ftnat::audit
