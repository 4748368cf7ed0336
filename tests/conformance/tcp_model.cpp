#include "tests/conformance/tcp_model.h"

#include <algorithm>

namespace ftnat::test {
namespace {

constexpr std::uint32_t kMaxSegmentBytes = 60'000;
constexpr std::uint32_t kFastOpenBytes = 1000;

bool has_flag(const packet::TcpSegment& segment, std::uint8_t flag) { return (segment.flags & flag) != 0; }
bool is_before(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right) < 0;
}
std::uint32_t get_window(std::uint8_t window_scale) { return 65535U << window_scale; }
std::uint32_t get_end(const packet::TcpSegment& segment) {
  return segment.sequence + segment.payload_length + has_flag(segment, packet::kTcpFin | packet::kTcpSyn);
}

}  // namespace

bool TcpModel::is_in_window(const packet::TcpSegment& segment) const {
  return segment.sequence - receive_next_ < get_window(window_scale_) ||
         receive_next_ - segment.sequence < segment.payload_length;
}

bool TcpModel::acknowledges_own_syn(const packet::TcpSegment& segment) const {
  return has_flag(segment, packet::kTcpAck) && segment.acknowledgment - isn_ - 1 < send_next_ - isn_;
}

bool TcpModel::accepts(const packet::TcpSegment& segment) const {
  const bool is_syn = has_flag(segment, packet::kTcpSyn);
  const bool is_reset = has_flag(segment, packet::kTcpRst);
  switch (state_) {
    case State::kListen: {
      if (is_reset || is_syn) return is_syn && !has_flag(segment, packet::kTcpAck);
      const auto cookie = cookies_.find(segment.acknowledgment - 1);
      return cookie != cookies_.end() && segment.sequence == cookie->second.syn.sequence + 1;
    }
    case State::kSynSent:
      return has_flag(segment, packet::kTcpAck) ? (is_syn || is_reset) && acknowledges_own_syn(segment)
                                                : is_syn;
    case State::kSynReceived:
      if (is_syn) return segment.sequence + 1 == receive_next_ && acknowledges_own_syn(segment);
      return is_in_window(segment) && (is_reset || acknowledges_own_syn(segment));
    default:
      return !is_syn && is_in_window(segment) &&
             (is_reset || send_next_ - segment.acknowledgment <= 2 * get_window(peer_window_scale_));
  }
}

// Half of the ISNs are just past the previous connection's sequence numbers, as clock-driven ones are.
void TcpModel::choose_isn() {
  isn_ = send_unacknowledged_ = draw() % 2 == 0 ? draw() : send_next_ + 70'000 + draw() % 3'000'000;
  send_next_ = isn_ + 1;
  window_scale_ = draw() % 8;
}

void TcpModel::record_peer_syn(const packet::TcpSegment& syn, bool accepts_data) {
  receive_next_ = accepts_data ? get_end(syn) : syn.sequence + 1;
  peer_window_scale_ = syn.window_scale;
}

void TcpModel::send(std::uint8_t flags, std::uint32_t sequence, std::uint32_t length) {
  output.push_back({sequence, (flags & packet::kTcpAck) != 0 ? receive_next_ : 0,
                    static_cast<std::uint16_t>(length), flags, window_scale_});
}

void TcpModel::send_reset(const packet::TcpSegment& cause) {
  if (!has_flag(cause, packet::kTcpRst)) send(packet::kTcpRst, cause.acknowledgment);
}

void TcpModel::connect() {
  discard();
  choose_isn();
  if (draw() % 4 == 0) send_next_ += kFastOpenBytes;
  state_ = State::kSynSent;
  retransmit();
}

void TcpModel::send_data() {
  if (state_ < State::kSynReceived || has_sent_fin_) return;
  const std::uint32_t window = get_window(state_ == State::kEstablished ? peer_window_scale_ : 0);
  for (std::uint32_t count = 1 + draw() % 16; count > 0; --count) {
    const std::uint32_t length = kMaxSegmentBytes / (1 + draw() % 2);
    if (send_next_ + length - send_unacknowledged_ > window) return;
    send(packet::kTcpAck, send_next_, length);
    send_next_ += length;
  }
}

void TcpModel::send_fin() {
  if (state_ != State::kEstablished || has_sent_fin_) return;
  has_sent_fin_ = true;
  send(packet::kTcpFin | packet::kTcpAck, send_next_++);
}

void TcpModel::retransmit() {
  const std::uint32_t outstanding = send_next_ - send_unacknowledged_;
  if (state_ == State::kSynSent) {
    send(packet::kTcpSyn, isn_, outstanding - 1);
  } else if (state_ == State::kSynReceived) {
    send(packet::kTcpSyn | packet::kTcpAck, isn_);
  } else if (state_ == State::kEstablished && outstanding > 0) {
    const std::uint32_t length = std::min(outstanding - has_sent_fin_, kMaxSegmentBytes);
    send(length == 0 ? packet::kTcpFin | packet::kTcpAck : packet::kTcpAck, send_unacknowledged_, length);
  }
}

void TcpModel::abort() {
  if (state_ >= State::kSynReceived) send(packet::kTcpRst | packet::kTcpAck, send_next_);
  discard();
}

void TcpModel::discard() {
  state_ = State::kListen;
  cookies_.clear();
  early_segments_.clear();
  has_sent_fin_ = has_peer_fin_ = false;
}

void TcpModel::receive_in_listen(const packet::TcpSegment& segment) {
  if (!accepts(segment)) return send_reset(segment);
  if (!has_flag(segment, packet::kTcpSyn)) {
    const Cookie cookie = cookies_.at(segment.acknowledgment - 1);
    isn_ = segment.acknowledgment - 1;
    send_unacknowledged_ = send_next_ = segment.acknowledgment;
    window_scale_ = cookie.window_scale;
    record_peer_syn(cookie.syn, false);
    state_ = State::kEstablished;
    return receive_data(segment);
  }
  const std::uint32_t choice = draw() % 16;
  if (choice == 0)
    return output.push_back({.acknowledgment = get_end(segment), .flags = packet::kTcpRst | packet::kTcpAck});
  const bool uses_cookie = choice < 12;
  choose_isn();
  record_peer_syn(segment, !uses_cookie);
  send(packet::kTcpSyn | packet::kTcpAck, isn_);
  if (uses_cookie) {
    cookies_[isn_] = {segment, window_scale_};
  } else {
    state_ = State::kSynReceived;
  }
}

void TcpModel::receive_in_syn_sent(const packet::TcpSegment& segment) {
  if (!accepts(segment)) {
    if (!acknowledges_own_syn(segment)) send_reset(segment);
    return;
  }
  if (has_flag(segment, packet::kTcpRst)) return discard();
  record_peer_syn(segment, false);
  if (has_flag(segment, packet::kTcpAck)) {
    state_ = State::kEstablished;
    send_unacknowledged_ = send_next_ = segment.acknowledgment;
    send_keepalive();
  } else {
    state_ = State::kSynReceived;  // A simultaneous open.
    retransmit();
  }
}

void TcpModel::receive_data(const packet::TcpSegment& segment) {
  if (is_before(send_unacknowledged_, segment.acknowledgment)) send_unacknowledged_ = segment.acknowledgment;
  if (get_end(segment) == segment.sequence) return;
  early_segments_.push_back(segment);
  const auto consume = [&](const packet::TcpSegment& early) {
    if (is_before(receive_next_, early.sequence)) return false;
    if (is_before(receive_next_, get_end(early))) receive_next_ = get_end(early);
    has_peer_fin_ |= has_flag(early, packet::kTcpFin);
    return true;
  };
  while (std::erase_if(early_segments_, consume) > 0) continue;
  send_keepalive();
}

void TcpModel::receive(const packet::TcpSegment& segment) {
  if (state_ == State::kListen) return receive_in_listen(segment);
  if (state_ == State::kSynSent) return receive_in_syn_sent(segment);
  const bool is_reset = has_flag(segment, packet::kTcpRst);
  if (accepts(segment)) {
    if (is_reset) return discard();
    state_ = State::kEstablished;
    receive_data(segment);
  } else if (state_ == State::kSynReceived && !has_flag(segment, packet::kTcpSyn) && is_in_window(segment)) {
    send_reset(segment);
  } else if (!is_reset && get_end(segment) != segment.sequence) {
    send_keepalive();  // A challenge ACK.
  }
}

}  // namespace ftnat::test
