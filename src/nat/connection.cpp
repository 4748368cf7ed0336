#include "nat/connection.h"

namespace ftnat {
namespace {

constexpr std::uint16_t kDnsPort = 53;

TimeoutClass get_timeout_class(const Connection& connection) {
  if (connection.protocol == Protocol::kIcmp) return TimeoutClass::kIcmp;
  if (connection.protocol == Protocol::kUdp) {
    return connection.remote_port == kDnsPort ? TimeoutClass::kDns : TimeoutClass::kUdp;  // RFC 4787 REQ-5a.
  }
  const TcpPhase phase = connection.tcp.get_phase();
  if (phase == TcpPhase::kOpening) return TimeoutClass::kTcpOpening;
  return phase == TcpPhase::kEstablished ? TimeoutClass::kTcpEstablished : TimeoutClass::kTcpClosed;
}

}  // namespace

TimeoutTable build_timeout_table(const Timeouts& timeouts) {
  return {timeouts.tcp_transitory_ms,
          timeouts.tcp_established_ms,
          timeouts.tcp_closed_ms,
          timeouts.udp_ms,
          timeouts.dns_ms,
          timeouts.icmp_ms};
}

void Connection::restart_timer(GroupTimeMs now, const TimeoutTable& timeouts) {
  timeout_class = static_cast<std::uint8_t>(get_timeout_class(*this));
  deadline_ms = now + timeouts[timeout_class] + timeouts[timeout_class] / 8;
}

void Connection::open(const FlowInput& input, GroupTimeMs now, const TimeoutTable& timeouts) {
  flags &= ~(kHasOutbound | kTerminated);
  if (input.key.side == Side::kInside) flags |= kHasOutbound;
  tcp = protocol == Protocol::kTcp ? TcpTracker::open(input.key.side, input.tcp) : TcpTracker{};
  restart_timer(now, timeouts);
}

DropReason Connection::advance(const FlowInput& input, GroupTimeMs now, const TimeoutTable& timeouts) {
  if (protocol == Protocol::kTcp) {
    if (const DropReason reason = tcp.track(input.key.side, input.tcp); reason != DropReason::kNone)
      return reason;
  }
  const bool is_outbound = input.key.side == Side::kInside;
  if (is_outbound) flags |= kHasOutbound;
  // RFC 4787 REQ-6: outbound packets refresh. Inbound ones do so only inside an established TCP window.
  const TimeoutClass new_class = get_timeout_class(*this);
  const bool refreshes =
      new_class == TimeoutClass::kTcpEstablished || (is_outbound && new_class != TimeoutClass::kTcpClosed);
  if (static_cast<std::uint8_t>(new_class) != timeout_class ||
      (refreshes && now + timeouts[timeout_class] > deadline_ms)) {
    restart_timer(now, timeouts);
  }
  return DropReason::kNone;
}

}  // namespace ftnat
