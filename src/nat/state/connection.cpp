#include "nat/state/connection.h"

namespace ftnat::nat {
namespace {

constexpr std::uint16_t kDnsPort = 53;

TimeoutClass get_timeout_class(const Connection& connection) {
  if (connection.protocol == packet::Protocol::kIcmp) return TimeoutClass::kIcmp;
  if (connection.protocol == packet::Protocol::kUdp) {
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
  deadline_ms = (now + timeouts[timeout_class] + timeouts[timeout_class] / 8).get_value();
}

void Connection::refresh_timer(GroupTimeMs now, const TimeoutTable& timeouts) {
  if (now + timeouts[timeout_class] > deadline_ms) restart_timer(now, timeouts);
}

void Connection::open(const packet::FlowInput& input, GroupTimeMs now, const TimeoutTable& timeouts) {
  flags &= ~(kHasOutbound | kTerminated | kUnverified);
  flags |= input.key.side == Side::kInside ? kHasOutbound : kUnverified;
  tcp = protocol == packet::Protocol::kTcp ? TcpTracker::open(input.key.side, input.tcp) : TcpTracker{};
  restart_timer(now, timeouts);
}

packet::DropReason Connection::advance(const packet::FlowInput& input, GroupTimeMs now,
                                       const TimeoutTable& timeouts) {
  if (protocol == packet::Protocol::kTcp) return advance_tcp(input, now, timeouts);
  if (input.key.side == Side::kInside) {  // RFC 4787 REQ-6: outbound packets refresh.
    flags |= kHasOutbound;
    refresh_timer(now, timeouts);
  }
  return packet::DropReason::kNone;
}

packet::DropReason Connection::advance_tcp(const packet::FlowInput& input, GroupTimeMs now,
                                           const TimeoutTable& timeouts) {
  const bool had_both_syns = tcp.has_both_syns();
  const bool had_completed_handshake = tcp.has_completed_handshake();
  ChangeBudget budget(change_budget, now);
  if (const packet::DropReason reason = tcp.track(input.key.side, input.tcp, budget);
      reason != packet::DropReason::kNone)
    return reason;
  change_budget = budget.get_bits();
  const bool is_unverified = tcp.get_opener() == Side::kOutside && !tcp.has_completed_handshake();
  flags = is_unverified ? flags | kUnverified : flags & ~kUnverified;

  // RFC 7857 section 7.1: a RST is no use of the mapping.
  const bool is_reset = (input.tcp.flags & packet::kTcpRst) != 0;
  const bool is_use = input.key.side == Side::kInside && !is_reset;
  if (is_use) flags |= kHasOutbound;
  const TcpPhase phase = tcp.get_phase();
  const bool is_first_answer =
      tcp.has_both_syns() && (!had_both_syns || (had_completed_handshake && phase == TcpPhase::kOpening));
  if (is_first_answer || static_cast<std::uint8_t>(get_timeout_class(*this)) != timeout_class) {
    const GroupTimeMs old_deadline_ms{deadline_ms};
    restart_timer(now, timeouts);
    // Otherwise the remote host could keep a handshake open by resetting and reviving it.
    const bool may_extend = is_use || is_first_answer || (!is_reset && phase != TcpPhase::kOpening);
    if (!may_extend && old_deadline_ms < deadline_ms) deadline_ms = old_deadline_ms.get_value();
  } else if (is_use ? phase != TcpPhase::kClosed
                    : phase == TcpPhase::kEstablished &&
                          (input.tcp.flags & (packet::kTcpSyn | packet::kTcpRst)) == 0) {
    refresh_timer(now, timeouts);  // Inbound segments refresh only inside an established window.
  }
  return packet::DropReason::kNone;
}

}  // namespace ftnat::nat
