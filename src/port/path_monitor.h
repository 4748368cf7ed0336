// Judges whether a path that answers probes also passes what traffic needs. The tunnel, the shared segment
// and the routed attachment all use it. No I/O and no clock.
//
// The owner sends a numbered probe every 10 ms, and the far end returns it at the same size. Every fourth
// probe is as large as the largest packet. Mere silence is no impairment: each port has its own timeout for
// that.
//
//   if (monitor.start_probe(now_ns)) monitor.send_probes([](auto sequence) { ... is_full_size(sequence) });
//   monitor.handle_answer(sequence, host_fault_count);  // As they arrive.
//   const Impairment impairment = monitor.get_impairment();
//
// Bit errors mostly hit large packets, and 25 a second take seconds to show a loss of 5%. So extra full-size
// probes follow the regular one. The loss of any probe starts a loss test, with a train of eight extra ones
// in each interval. A gap in a train is random loss, whereas a full queue or a policer drops the train's
// tail.
//
// The extra probes yield to the traffic: a standing queue or dropped tails suspend them for a backoff time.
//
// Time is counted in probes, so a pause of the owner does not age them. Consecutive losses are one loss
// burst, so a single outage is no impairment either.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <string_view>

#include "base/forwarding.h"

namespace ftnat::port {

// A greater value is the more specific diagnosis.
enum class Impairment : std::uint8_t { kNone, kLoss, kDelay, kMtu };

// One port's description of each Impairment, for the status.
struct ImpairmentTexts {
  std::string_view loss;
  std::string_view delay;
  std::string_view mtu;

  [[nodiscard]] constexpr std::string_view get_text(Impairment impairment) const {
    return std::array{std::string_view(), loss, delay, mtu}[static_cast<std::size_t>(impairment)];
  }
};

class PathMonitor {
 public:
  static constexpr MonotonicNs kProbeIntervalNs = 10 * kMillisecondNs;

  // The probes' numbers follow initial_sequence. A random one keeps recorded answers from
  // counting.
  explicit PathMonitor(std::uint64_t initial_sequence = 0)
      : sent_sequence_(initial_sequence % (kExtraProbeStride / 2)), answered_sequence_(sent_sequence_) {}

  static constexpr bool is_full_size(std::uint64_t sequence) {
    return sequence < kExtraProbeStride ? sequence % kFullSizePeriod == 0 : sequence < kShortenedProbeOffset;
  }

  // The sequence number of the probe to send, if one is due.
  std::optional<std::uint64_t> start_probe(MonotonicNs now_ns, MonotonicNs interval_ns = kProbeIntervalNs);
  // Calls send_probe with the number of that probe, and then with that of each extra probe that is due.
  void send_probes(const std::function<void(std::uint64_t sequence)>& send_probe);
  // Adds extra probes outside loss tests, so that monitor_count monitors of one link send 300 full-size
  // probes a second in total.
  void share_link(std::size_t monitor_count);
  // For an owner that numbers its traffic, instead of share_link(). The counts are totals of both directions.
  // Starts a loss test if 1% of the packets since the last call have followed a gap.
  void record_traffic(std::uint32_t packet_count, std::uint32_t gap_count);
  // Does nothing while the path is impaired, or during a backoff time.
  void start_loss_test();
  // The same for an impaired path too.
  void confirm_loss();
  // Counts the loss tests that this monitor's own probes have started.
  [[nodiscard]] std::uint64_t get_loss_test_count() const { return loss_test_count_; }
  // host_fault_count is the sum of both sockets' drop counters and the far end's PauseCounter. If it has
  // changed, a thread has not kept up, which is no fault of the path.
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count);
  // For a monitor of one direction, instead of the methods above: a probe of the far end's monitor has
  // arrived.
  void handle_far_probe(std::uint64_t sequence, std::uint32_t host_fault_count);
  // Shows that the far end runs and can be heard, so that its overdue answers count as lost.
  void record_heartbeat();
  // The probes up to the next answer do not count. For a far end that has restarted.
  void discard_pending_probes() { host_fault_count_.reset(); }

  [[nodiscard]] Impairment get_impairment() const {
    if (sent_sequence_ < impairment_end_sequence_) return impairment_;
    return sent_sequence_ < full_size_loss_end_sequence_ ? Impairment::kLoss : Impairment::kNone;
  }
  // During the current impairment. A limit on the rate does not cause that.
  [[nodiscard]] bool has_failed_loss_test() const { return has_failed_loss_test_; }
  // Whether a loss test is the only evidence of the impairment.
  [[nodiscard]] bool has_only_failed_loss_test() const {
    return sent_sequence_ >= impairment_end_sequence_ && has_failed_loss_test();
  }
  // Whether the path answers in time, and is not impaired.
  [[nodiscard]] bool is_working() const;
  // Whether any recent probe was lost or late, even if too few were for an impairment.
  [[nodiscard]] bool has_recent_failure() const;
  // The same for the last 200 ms. A standing queue counts too.
  [[nodiscard]] bool is_failing() const;
  // Within the last max_age probes.
  [[nodiscard]] bool has_interruption(std::uint64_t max_age) const {
    return interruptions_.count_events(sent_sequence_, max_age) != 0;
  }
  [[nodiscard]] bool has_lost_small_probe() const;
  [[nodiscard]] bool has_lost_full_size_probe() const;
  [[nodiscard]] std::uint64_t get_total_lost_count() const { return total_lost_count_; }

 private:
  static constexpr std::uint64_t kFullSizePeriod = 4;
  // An extra probe's number is that of its interval's regular probe plus a multiple of this.
  static constexpr std::uint64_t kExtraProbeStride = std::uint64_t{1} << 60;
  // Added to the number of a regular probe that is sent small instead of at the full size.
  static constexpr std::uint64_t kShortenedProbeOffset = 15 * kExtraProbeStride;

  // What send_probes() has sent with the regular probe `sequence`.
  struct Train {
    std::uint64_t sequence = 0;
    bool is_shortened = false;
    unsigned extra_count = 0;
    unsigned pending_mask = 0;  // Bit i: extra probe i is unanswered.
  };

  // The sequence numbers at the latest events of one kind, newest first.
  class EventHistory {
   public:
    void add_event(std::uint64_t sequence) {
      std::shift_right(sequences_.begin(), sequences_.end(), 1);
      sequences_[0] = sequence;
    }
    // Those at most max_age probes before `sequence`.
    [[nodiscard]] std::ptrdiff_t count_events(std::uint64_t sequence, std::uint64_t max_age) const {
      return std::ranges::count_if(
          sequences_, [=](std::uint64_t event) { return event != 0 && sequence - event <= max_age; });
    }

   private:
    std::array<std::uint64_t, 6> sequences_{};
  };

  void judge_probe(std::uint64_t sequence, bool is_answered);
  void judge_train(const Train& train);
  void record_loss();
  [[nodiscard]] unsigned count_due_extra_probes() const;
  [[nodiscard]] bool has_standing_queue() const;
  void suspend_extra_probes();
  void judge_delay(std::uint64_t sequence);
  void record_interruption(Impairment impairment);
  void set_impairment(Impairment impairment);

  MonotonicNs next_probe_ns_ = 0;
  std::uint64_t sent_sequence_;
  std::uint64_t answered_sequence_;       // The highest.
  std::uint64_t answer_mask_ = 0;         // Bit i: answered_sequence_ - i is answered.
  std::uint64_t discarded_sequence_ = 0;  // The probes up to this one do not count.
  std::optional<std::uint32_t> host_fault_count_;
  std::uint64_t total_lost_count_ = 0;
  // These three count consecutive probes.
  std::uint64_t lost_count_ = 0;
  std::uint64_t lost_full_size_count_ = 0;
  std::uint64_t answered_small_count_ = 0;
  std::uint64_t min_age_ = UINT32_MAX;  // Of the recent answers, in probes.
  std::uint64_t min_age_expiry_sequence_ = 0;
  // The probe intervals with a late answer since the last timely one, and sent_sequence_ in the last of them.
  std::uint64_t late_interval_count_ = 0;
  std::uint64_t late_interval_sequence_ = 0;
  // The same for the answers that have waited in a queue.
  std::uint64_t queued_interval_count_ = 0;
  std::uint64_t queued_interval_sequence_ = 0;
  // The same for the intervals with a heartbeat, since the answers became overdue.
  std::uint64_t overdue_interval_count_ = 0;
  std::uint64_t overdue_interval_sequence_ = 0;
  EventHistory loss_bursts_;
  EventHistory full_size_loss_bursts_;
  EventHistory small_probe_losses_;
  EventHistory interruptions_;
  Impairment impairment_ = Impairment::kNone;
  std::uint64_t impairment_end_sequence_ = 0;
  std::array<Train, 32> trains_;     // By sequence number, modulo the size.
  unsigned period_extra_count_ = 0;  // In kFullSizePeriod intervals, outside loss tests.
  EventHistory losses_;              // Of any probe.
  EventHistory train_gaps_;
  std::uint8_t tail_drop_mask_ = 0;  // Bit i: the loss test's train before the last i lost only its tail.
  std::uint32_t traffic_packet_count_ = 0;
  std::uint32_t traffic_gap_count_ = 0;
  std::uint64_t backoff_length_ = 0;
  std::uint64_t backoff_end_sequence_ = 0;
  std::uint64_t loss_test_end_sequence_ = 0;
  std::uint64_t loss_test_count_ = 0;
  bool has_failed_loss_test_ = false;
  std::uint64_t full_size_loss_end_sequence_ = 0;  // Of the impairment that a loss test has found.
};

// Counts the pauses of the thread that answers probes.
class PauseCounter {
 public:
  // Call it at least every 10 ms, and before each answer. Returns the count.
  std::uint32_t count_pauses(MonotonicNs now_ns) {
    constexpr MonotonicNs kMinPauseNs = 50 * kMillisecondNs;
    count_ += now_ns - last_call_ns_ > kMinPauseNs;
    last_call_ns_ = std::max(last_call_ns_, now_ns);
    return count_;
  }

 private:
  MonotonicNs last_call_ns_ = 0;
  std::uint32_t count_ = 0;
};

// Prolongs an impairment, since a throttled link passes every probe once its traffic has moved. The hold-down
// time doubles whenever the impairment returns soon after it has ended.
class HoldDownTimer {
 public:
  // measured_impairment is a constant text, or empty if the probes show none.
  void update_impairment(std::string_view measured_impairment, MonotonicNs now_ns);
  [[nodiscard]] std::string_view get_impairment() const { return impairment_; }
  // Congestion looks like any impairment, and fewer than two other nodes could not carry the load either.
  // A node that has kept its traffic gives it up only on current evidence. Otherwise the last one whose
  // hold-down runs would congest the others again.
  [[nodiscard]] PathQuality create_quality(const SteeringHeartbeat& heartbeat) {
    should_keep_traffic_ =
        heartbeat.unimpaired_peer_count < kGroupSize - 1 || (should_keep_traffic_ && !is_measured_);
    return {.impairment = impairment_, .should_keep_traffic = should_keep_traffic_};
  }

 private:
  std::string_view impairment_;
  MonotonicNs next_text_change_ns_ = 0;
  MonotonicNs duration_ns_ = 0;
  MonotonicNs end_ns_ = 0;
  bool is_measured_ = false;
  bool should_keep_traffic_ = false;
};

}  // namespace ftnat::port
