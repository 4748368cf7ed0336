#include "recovery/migration/version1_connection.h"

#include <algorithm>

namespace ftnat::recovery::version1 {
namespace {

constexpr std::uint16_t kDnsPort = 53;

bool has_flag(const TcpState& tcp, std::uint8_t flag, unsigned side) {
  return (tcp.flags & flag << side) != 0;
}
bool has_both_flags(const TcpState& tcp, std::uint8_t flag) { return (tcp.flags & 3 * flag) == 3 * flag; }

std::uint8_t get_phase(const TcpState& tcp) {
  if ((tcp.flags & TcpState::kReset) != 0 || has_both_flags(tcp, TcpState::kFin))
    return ConnectionRow::kTcpClosed;
  return has_both_flags(tcp, TcpState::kSyn) ? ConnectionRow::kTcpEstablished : ConnectionRow::kTcpOpening;
}

bool acknowledges_syn(const Segment& segment, std::uint32_t syn_sequence) {
  return (segment.flags & Segment::kAck) != 0 && segment.acknowledgment - syn_sequence - 1 <= UINT16_MAX;
}

std::int64_t get_window(const TcpState& tcp, unsigned sender) {
  return std::int64_t{1} << std::clamp(16 + tcp.window_scales[sender ^ 1], 20, 30);
}

bool is_in_window(const TcpState& tcp, unsigned sender, std::uint32_t sequence) {
  const std::int64_t window = get_window(tcp, sender);
  const std::int64_t distance = static_cast<std::int32_t>(sequence - tcp.watermarks[sender]);
  return distance >= -2 * window && distance <= window + window / 2;
}

void record_syn(TcpState& tcp, unsigned side, const Segment& segment) {
  tcp.watermarks[side] = segment.sequence;
  tcp.window_scales[side] = segment.window_scale == 0xFF ? 0 : segment.window_scale;
  tcp.flags |= TcpState::kSyn << side;
}

TcpState open_tcp(unsigned side, const Segment& segment) {
  TcpState tcp{};
  record_syn(tcp, side, segment);
  return tcp;
}

void track_syn(TcpState& tcp, unsigned side, const Segment& segment) {
  const unsigned other = side ^ 1;
  const std::uint8_t phase = get_phase(tcp);
  if (has_flag(tcp, TcpState::kPendingSyn, other) && acknowledges_syn(segment, tcp.pending_sequence)) {
    tcp = open_tcp(other, {.sequence = tcp.pending_sequence, .window_scale = tcp.pending_window_scale});
    record_syn(tcp, side, segment);
  } else if ((segment.flags & Segment::kAck) != 0) {
    const bool is_first = phase == ConnectionRow::kTcpOpening && has_flag(tcp, TcpState::kSyn, other) &&
                          acknowledges_syn(segment, tcp.watermarks[other]);
    const bool is_repeated = phase == ConnectionRow::kTcpEstablished &&
                             (tcp.flags & TcpState::kAdvanced) == 0 &&
                             segment.acknowledgment == tcp.watermarks[other] + 1;
    if (is_first || is_repeated) record_syn(tcp, side, segment);
  } else if (phase == ConnectionRow::kTcpOpening) {
    record_syn(tcp, side, segment);
  } else if (phase == ConnectionRow::kTcpClosed && side == kInside) {
    tcp = open_tcp(side, segment);
  } else if (phase == ConnectionRow::kTcpClosed || segment.sequence != tcp.watermarks[side]) {
    tcp.pending_sequence = segment.sequence;
    tcp.pending_window_scale = segment.window_scale;
    tcp.flags = (tcp.flags & ~(TcpState::kPendingSyn << other)) | TcpState::kPendingSyn << side;
  }
}

void track_segment(TcpState& tcp, unsigned side, const Segment& segment) {
  if ((segment.flags & Segment::kSyn) != 0) return track_syn(tcp, side, segment);
  const bool is_reset = (segment.flags & Segment::kRst) != 0;
  if (!has_both_flags(tcp, TcpState::kSyn)) {
    const bool is_valid = has_flag(tcp, TcpState::kSyn, side)
                              ? segment.sequence - tcp.watermarks[side] <= UINT16_MAX
                              : acknowledges_syn(segment, tcp.watermarks[side ^ 1]);
    if (is_reset && is_valid) tcp.flags |= TcpState::kReset;
    return;
  }
  if (!is_in_window(tcp, side, segment.sequence)) return;  // A RST that refuses a pending SYN.
  tcp.flags = is_reset ? tcp.flags | TcpState::kReset : tcp.flags & ~TcpState::kReset;
  if (is_reset || (side == kOutside && !is_in_window(tcp, kInside, segment.acknowledgment))) return;
  if ((segment.flags & Segment::kFin) != 0) tcp.flags |= TcpState::kFin << side;
  if (static_cast<std::int32_t>(segment.sequence - tcp.watermarks[side]) > get_window(tcp, side) / 2) {
    tcp.watermarks[side] = segment.sequence;
    tcp.flags |= TcpState::kAdvanced;
  }
}

std::uint8_t get_timeout_class(const ConnectionRow& connection) {
  if (connection.protocol == kTcp) return get_phase(connection.tcp);
  if (connection.protocol == kIcmp) return ConnectionRow::kIcmpTimeout;
  return connection.remote_port == kDnsPort ? ConnectionRow::kDnsTimeout : ConnectionRow::kUdpTimeout;
}

std::uint64_t get_timeout_ms(const Timeouts& timeouts, std::uint8_t timeout_class) {
  return std::array{timeouts.tcp_transitory_ms,
                    timeouts.tcp_established_ms,
                    timeouts.tcp_closed_ms,
                    timeouts.udp_ms,
                    timeouts.dns_ms,
                    timeouts.icmp_ms}[timeout_class];
}

void restart_timer(ConnectionRow& connection, std::uint64_t time_ms, const Timeouts& timeouts) {
  connection.timeout_class = get_timeout_class(connection);
  const std::uint64_t timeout_ms = get_timeout_ms(timeouts, connection.timeout_class);
  connection.deadline_ms = time_ms + timeout_ms + timeout_ms / 8;
}

}  // namespace

void open_connection(ConnectionRow& connection, const Record& record, const Timeouts& timeouts) {
  connection.flags &= ~(ConnectionRow::kHasOutbound | ConnectionRow::kTerminated);
  if (record.side == kInside) connection.flags |= ConnectionRow::kHasOutbound;
  connection.tcp = connection.protocol == kTcp ? open_tcp(record.side, record.tcp) : TcpState{};
  restart_timer(connection, record.time_ms, timeouts);
}

void advance_connection(ConnectionRow& connection, const Record& record, const Timeouts& timeouts) {
  if (connection.protocol == kTcp) track_segment(connection.tcp, record.side, record.tcp);
  if (record.side == kInside) connection.flags |= ConnectionRow::kHasOutbound;
  const std::uint8_t timeout_class = get_timeout_class(connection);
  const bool refreshes = timeout_class == ConnectionRow::kTcpEstablished ||
                         (record.side == kInside && timeout_class != ConnectionRow::kTcpClosed);
  if (timeout_class != connection.timeout_class ||
      (refreshes && record.time_ms + get_timeout_ms(timeouts, timeout_class) > connection.deadline_ms)) {
    restart_timer(connection, record.time_ms, timeouts);
  }
}

}  // namespace ftnat::recovery::version1
