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
// Bit errors mostly hit large packets, and 25 a second take seconds to show a loss of 5%. So the loss of one
// starts a loss test: for 400 ms, four extra full-size probes precede each regular one.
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
    return sequence % 4 == 0 || sequence >= kExtraProbeStride;
  }

  // The sequence number of the probe to send, if one is due.
  std::optional<std::uint64_t> start_probe(MonotonicNs now_ns, MonotonicNs interval_ns = kProbeIntervalNs);
  // Calls send_probe with the sequence number of each extra probe that is due, and then with that one.
  void send_probes(const std::function<void(std::uint64_t sequence)>& send_probe);
  // Does nothing during a loss test, or while the path is impaired or loses small probes.
  void start_loss_test();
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
  // Whether the path answers in time, and is not impaired.
  [[nodiscard]] bool is_working() const;
  // Whether any recent probe was lost or late, even if too few were for an impairment.
  [[nodiscard]] bool has_recent_failure() const;
  [[nodiscard]] bool has_lost_small_probe() const;
  [[nodiscard]] bool has_lost_full_size_probe() const;
  [[nodiscard]] std::uint64_t get_total_lost_count() const { return total_lost_count_; }

 private:
  // An extra probe's number is that of the next regular probe plus a multiple of this.
  static constexpr std::uint64_t kExtraProbeStride = std::uint64_t{1} << 60;

  struct LossTest {
    static constexpr std::size_t kIntervalCount = 40;

    std::uint64_t first_sequence = 0;
    std::array<std::uint8_t, kIntervalCount> pending_masks{};  // Each interval's unanswered extra probes.
    int lossy_interval_count = 0;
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
    std::array<std::uint64_t, 4> sequences_{};
  };

  void judge_probe(std::uint64_t sequence, bool is_answered);
  void judge_full_size_loss(std::uint64_t sequence);
  // Null unless the regular probe `sequence` is in the loss test.
  std::uint8_t* find_pending_mask(std::uint64_t sequence);
  [[nodiscard]] bool is_losing_small_probes() const;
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
  // The same for the intervals with a heartbeat, since the answers became overdue.
  std::uint64_t overdue_interval_count_ = 0;
  std::uint64_t overdue_interval_sequence_ = 0;
  EventHistory loss_bursts_;
  EventHistory full_size_loss_bursts_;
  EventHistory small_probe_losses_;
  EventHistory interruptions_;
  Impairment impairment_ = Impairment::kNone;
  std::uint64_t impairment_end_sequence_ = 0;
  LossTest loss_test_;  // The latest. Its first_sequence is 0 if it was abandoned.
  std::uint64_t loss_test_count_ = 0;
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
