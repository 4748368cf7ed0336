// Tests whether the link to the other replica has the bandwidth for the log, which it carries after a
// takeover.
//
// It paces full-size probes at 5/4 of the rate at which the log arrives. On a slower link a queue builds up
// until a probe is overdue. A slow log is matched without a pause, which
// also empties a deep token bucket. A fast one is matched in one train a second, which is long enough to make
// a probe overdue on a link that is any slower than the log.
//
// Probes that delay the log to their receiver share a bottleneck with it, such as that node's port. A
// takeover frees the log's part of it, so such a train ends without a verdict.
//
// All times are in GroupContext::running_ns.
#pragma once

#include <array>
#include <deque>

#include "group/messages.h"

namespace ftnat::group {

class RateProbe {
 public:
  // Samples the total size of the batches that this node has received.
  void update_log_rate(std::uint64_t log_bytes, MonotonicNs now_ns);
  // Returns the number of the last probe that is due. A probe is overdue timeout_ns later.
  std::uint64_t schedule_probes(std::uint64_t sent_number, MonotonicNs now_ns, MonotonicNs timeout_ns);
  // The peer's last answer arrived at answer_ns, and acknowledges the probes up to echoed_number.
  void judge_echo(std::uint64_t echoed_number, MonotonicNs answer_ns, MonotonicNs timeout_ns);
  // Ends the train without a verdict on the probes in flight. The next one starts once they have arrived.
  void cancel_train();
  // The same, because the log reaches the peer late. If the probes were late too, the next train waits
  // longer.
  void suspend_trains(MonotonicNs now_ns, MonotonicNs timeout_ns);

  [[nodiscard]] bool is_link_slow(MonotonicNs now_ns) const { return now_ns < slow_end_ns_; }

 private:
  struct PendingProbe {
    std::uint64_t number;
    MonotonicNs due_ns;
    std::uint64_t echoed_number;  // At due_ns.
  };
  struct Train {
    MonotonicNs start_ns = 0;
    MonotonicNs ramp_ns = 0;
    std::uint64_t bytes_per_second = 0;
    std::uint64_t due_bytes = 0;
  };

  [[nodiscard]] std::uint64_t get_log_bytes_per_second() const;

  std::array<std::uint64_t, 4> sample_bytes_{};  // Of the last intervals, the newest first.
  std::uint64_t sampled_log_bytes_ = 0;
  MonotonicNs next_sample_ns_ = 0;
  std::optional<Train> train_;
  std::deque<PendingProbe> pending_;
  std::uint64_t echoed_number_ = 0;
  MonotonicNs next_train_ns_ = 0;
  MonotonicNs slow_end_ns_ = 0;
};

}  // namespace ftnat::group
