// Finds a routing daemon that does not pass the start or the drain of this node's routes on to the routers.
// BGP's hold time shows that only after seconds. No I/O and no clock.
//
// A daemon that runs sends an UPDATE for either change. So it is stalled if it has an established connection
// and has sent nothing since the change.
#pragma once

#include <functional>
#include <optional>

#include "attach/routed/route_announcer.h"
#include "port/silence_timer.h"

namespace ftnat::attach {

// The oldest change that the daemon has not sent.
enum class UnsentChange : std::uint8_t { kNone, kStart, kDrain };

class DaemonMonitor {
 public:
  // Returns when the daemon last sent data, or nothing if it has no connection.
  using SendTimeReader = std::function<std::optional<MonotonicNs>()>;

  // Call it every 10 ms. Returns kNone until a change has been unsent for timeout_ns.
  UnsentChange check_daemon(const RouteTransition& transition, const SendTimeReader& read_send_time,
                            MonotonicNs timeout_ns, MonotonicNs now_ns) {
    if (transition.is_drain != transition_.is_drain &&
        (!is_pending_ || silence_.get_silence_ns() < timeout_ns)) {
      transition_ = transition;
      is_pending_ = !is_pending_;  // A daemon need not send a change that is undone at once.
      silence_.restart(now_ns);
    }
    if (!is_pending_ || silence_.advance_to(now_ns, kMaxStepNs) < timeout_ns) return UnsentChange::kNone;
    if (now_ns >= next_read_ns_) {
      const std::optional<MonotonicNs> send_time_ns = read_send_time();
      is_pending_ = send_time_ns && *send_time_ns < transition_.time_ns;
      next_read_ns_ = now_ns + kReadIntervalNs;
    }
    if (!is_pending_) return UnsentChange::kNone;
    return transition_.is_drain ? UnsentChange::kDrain : UnsentChange::kStart;
  }

 private:
  static constexpr MonotonicNs kMaxStepNs = 20 * kMillisecondNs;
  static constexpr MonotonicNs kReadIntervalNs = 100 * kMillisecondNs;  // A read scans all TCP sockets.

  RouteTransition transition_;
  bool is_pending_ = false;
  port::SilenceTimer silence_;
  MonotonicNs next_read_ns_ = 0;
};

}  // namespace ftnat::attach
