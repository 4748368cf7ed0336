#include "peer/clock_exchange.h"

namespace ftnat::peer {
namespace {

constexpr MonotonicNs kSampleIntervalNs = 100 * kMillisecondNs;
constexpr MonotonicNs kRetryIntervalNs = 2 * kMillisecondNs;
constexpr std::uint64_t kRequestMagic = 0x3F4B434F4C435446;  // "FTCLOCK?"
constexpr std::uint64_t kReplyMagic = 0x214B434F4C435446;    // "FTCLOCK!"
constexpr WallTimeMs kMaxWallMs{std::int64_t{1} << 48};

struct ClockDatagram {
  std::uint64_t magic = kRequestMagic;
  std::uint64_t nonce = 0;     // Of the requester's run: a reboot restarts its monotonic clock.
  MonotonicNs request_ns = 0;  // On the requester's clock.
  WallTimeMs wall_ms = 0;      // Of the replier.
};

}  // namespace

VotedTime ClockExchange::get_time(MonotonicNs now_ns) const {
  return vote_.get_time(now_ns, clock_.get_wall_time_ms());
}

bool ClockExchange::poll(group::PeerListener& listener, std::uint32_t timeout_us) {
  listener_ = &listener;
  return network_->poll(*this, timeout_us);
}

void ClockExchange::handle_datagram(NodeIndex peer, Bytes payload) {
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  const bool is_clock_datagram = handle_clock_datagram(peer, payload, now_ns);
  if (now_ns >= next_request_ns_[peer]) {
    next_request_ns_[peer] = now_ns + kRetryIntervalNs;
    network_->send_datagram(peer, get_object_bytes(ClockDatagram{.nonce = nonce_, .request_ns = now_ns}));
  }
  if (!is_clock_datagram && vote_.has_sample()) listener_->handle_datagram(peer, payload);
}

bool ClockExchange::handle_clock_datagram(NodeIndex peer, Bytes payload, MonotonicNs now_ns) {
  if (payload.size() != sizeof(ClockDatagram)) return false;
  auto datagram = load_unaligned<ClockDatagram>(payload.data());
  if (datagram.magic == kRequestMagic) {
    datagram.magic = kReplyMagic;
    datagram.wall_ms = clock_.get_wall_time_ms();
    network_->send_datagram(peer, get_object_bytes(datagram));
    return true;
  }
  if (datagram.magic != kReplyMagic) return false;
  if (datagram.nonce == nonce_ && datagram.request_ns >= 0 && datagram.request_ns <= now_ns &&
      datagram.wall_ms > -kMaxWallMs && datagram.wall_ms < kMaxWallMs) {
    vote_.add_sample(peer, datagram.request_ns, now_ns, datagram.wall_ms);
    const WallTimeMs own_wall_ms = clock_.get_wall_time_ms();
    own_offset_ms_.set(
        (own_wall_ms - vote_.get_time(clock_.get_monotonic_ns(), own_wall_ms).wall_ms).get_value());
    next_request_ns_[peer] = std::max(next_request_ns_[peer], datagram.request_ns + kSampleIntervalNs);
  }
  return true;
}

}  // namespace ftnat::peer
