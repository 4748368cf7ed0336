// Finds a routing daemon that does not pass the start or the drain of this node's routes on to the routers.
// BGP's hold time shows that only after seconds. No I/O and no clock.
//
// A daemon that runs sends an UPDATE for either change. So it is stalled if it has an established connection
// and has sent nothing but KEEPALIVEs since the change, as FRR's bgpd does while zebra is stalled.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "attach/routed/bgp_connections.h"
#include "attach/routed/route_announcer.h"
#include "port/silence_timer.h"

namespace ftnat::attach {

// The oldest change that the daemon has not sent.
enum class UnsentChange : std::uint8_t { kNone, kStart, kDrain };

class DaemonMonitor {
 public:
  using OutputReader = std::function<BgpOutput()>;

  // Call it every 10 ms. Returns kNone until a change has been unsent for timeout_ns.
  UnsentChange check_daemon(const RouteTransition& transition, const OutputReader& read_output,
                            MonotonicNs timeout_ns, MonotonicNs now_ns) {
    if (transition.is_drain != transition_.is_drain &&
        (!is_pending_ || silence_.get_silence_ns() < timeout_ns)) {
      transition_ = transition;
      is_pending_ = !is_pending_;  // A daemon need not send a change that is undone at once.
      silence_.restart(now_ns);
    }
    if (!is_pending_ && now_ns >= samples_[0].read_ns + kSampleIntervalNs)
      samples_ = {read_output(), samples_[0]};
    if (!is_pending_ || silence_.advance_to(now_ns, kMaxStepNs) < timeout_ns) return UnsentChange::kNone;
    if (now_ns >= next_read_ns_) {
      const BgpOutput output = read_output();
      is_pending_ =
          output.send_time_ns && (*output.send_time_ns < transition_.time_ns || lacks_update(output));
      next_read_ns_ = now_ns + kReadIntervalNs;
    }
    if (!is_pending_) return UnsentChange::kNone;
    return transition_.is_drain ? UnsentChange::kDrain : UnsentChange::kStart;
  }

 private:
  // A daemon that resumes after a start and its drain has nothing to send, so a KEEPALIVE counts after this.
  static constexpr MonotonicNs kMaxUpdateWaitNs = 5 * kSecondNs;
  static constexpr MonotonicNs kSampleIntervalNs = kSecondNs;
  static constexpr MonotonicNs kMaxStepNs = 20 * kMillisecondNs;
  static constexpr MonotonicNs kReadIntervalNs = 100 * kMillisecondNs;  // A read scans all TCP sockets.

  [[nodiscard]] bool lacks_update(const BgpOutput& output) const {
    const BgpOutput& sample = samples_[samples_[0].read_ns < transition_.time_ns ? 0 : 1];
    return sample.read_ns < transition_.time_ns && output.read_ns < transition_.time_ns + kMaxUpdateWaitNs &&
           output.update_bytes != 0 && output.update_bytes == sample.update_bytes;
  }

  std::array<BgpOutput, 2> samples_;  // The newer one first. It may be from after the start of transition_.
  RouteTransition transition_;
  bool is_pending_ = false;
  port::SilenceTimer silence_;
  MonotonicNs next_read_ns_ = 0;
};

}  // namespace ftnat::attach
