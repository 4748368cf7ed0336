#include "port/path_monitor.h"

#include <bit>
#include <utility>

namespace ftnat::port {
namespace {

// These are numbers of probes.
constexpr std::uint64_t kReorderDistance =
    2;                                       // A probe is lost once one that is this much later is answered.
constexpr std::uint64_t kMaxAnswerAge = 25;  // Half of the age at which the fence drops a frame.
constexpr std::uint64_t kMaxQueueingDelay = 10;  // An answer's age beyond the path's minimum.
constexpr std::uint64_t kMinAgeLifetime = 6000;  // The minimum then follows a route that has become longer.
constexpr std::uint64_t kLossWindow = 128;  // Also the time for which an impairment outlasts its evidence.
constexpr std::uint64_t kMinLostFullSizeCount = 3;
constexpr std::uint64_t kMinAnsweredSmallCount = 8;
// An interruption is a longer loss burst, or a series of late answers. A link that fails whenever it gets
// traffic causes one each time.
constexpr std::uint64_t kMinInterruptionLength = 3;
constexpr std::uint64_t kInterruptionWindow = 3000;

constexpr int kMinLossBurstCount = 4;  // In kLossWindow. Half as many prolong an impairment.
constexpr std::uint64_t kFullSizeLossWindow = 4 * kLossWindow;
constexpr unsigned kExtraProbeCount = 4;  // In each interval of a loss test.
constexpr int kMinInterruptionCount = 3;
// A far end that was paused answers its old probes all at once, and a standing queue does not.
constexpr std::uint64_t kMinLateIntervalCount = 5;

constexpr MonotonicNs kMinHoldDownNs = kSecondNs;
constexpr MonotonicNs kMaxHoldDownNs = 16 * kSecondNs;
constexpr MonotonicNs kHoldDownResetNs = 10 * kSecondNs;

}  // namespace

std::optional<std::uint64_t> PathMonitor::start_probe(MonotonicNs now_ns, MonotonicNs interval_ns) {
  if (now_ns < next_probe_ns_) return std::nullopt;
  next_probe_ns_ = std::max(next_probe_ns_ + interval_ns, now_ns + interval_ns / 2);
  return ++sent_sequence_;
}

// The regular probe is last, so that a limit on the packet rate drops it too.
void PathMonitor::send_probes(const std::function<void(std::uint64_t sequence)>& send_probe) {
  if (std::uint8_t* mask = find_pending_mask(sent_sequence_); mask != nullptr && is_working()) {
    for (unsigned index = 1; index <= kExtraProbeCount; ++index) {
      *mask |= 1U << index;
      send_probe(sent_sequence_ + index * kExtraProbeStride);
    }
  }
  send_probe(sent_sequence_);
}

void PathMonitor::start_loss_test() {
  if (find_pending_mask(sent_sequence_ + 1) == nullptr && get_impairment() == Impairment::kNone &&
      !is_losing_small_probes())
    loss_test_ = {.first_sequence = sent_sequence_ + 1};
}

std::uint8_t* PathMonitor::find_pending_mask(std::uint64_t sequence) {
  const std::uint64_t index = sequence - loss_test_.first_sequence;
  return loss_test_.first_sequence != 0 && index < LossTest::kIntervalCount ? &loss_test_.pending_masks[index]
                                                                            : nullptr;
}

bool PathMonitor::is_losing_small_probes() const {
  return small_probe_losses_.count_events(sent_sequence_, kLossWindow) >= 2;
}

void PathMonitor::handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count) {
  if (std::uint8_t* mask = find_pending_mask(sequence % kExtraProbeStride))
    *mask &= ~(1U << sequence / kExtraProbeStride);
  if (sequence > sent_sequence_) return;
  if (sequence <= answered_sequence_) {
    if (const std::uint64_t distance = answered_sequence_ - sequence; distance < kReorderDistance)
      answer_mask_ |= std::uint64_t{1} << distance;
    return;
  }
  if (std::exchange(host_fault_count_, host_fault_count) != host_fault_count)
    discarded_sequence_ = sent_sequence_;
  if (sequence > discarded_sequence_) judge_delay(sequence);
  if (sequence - answered_sequence_ > kLossWindow)
    answered_sequence_ = sequence - kLossWindow;  // Bounds the loop.
  while (answered_sequence_ < sequence) {
    answer_mask_ <<= 1;
    if (++answered_sequence_ > discarded_sequence_ + kReorderDistance)
      judge_probe(answered_sequence_ - kReorderDistance, (answer_mask_ >> kReorderDistance & 1) != 0);
  }
  answer_mask_ |= 1;
}

void PathMonitor::handle_far_probe(std::uint64_t sequence, std::uint32_t host_fault_count) {
  if (sequence >= kExtraProbeStride) return;
  if (std::max(sequence, sent_sequence_) - std::min(sequence, sent_sequence_) > kInterruptionWindow)
    *this = PathMonitor();  // The far end has restarted.
  sent_sequence_ = std::max(sent_sequence_, sequence);
  handle_answer(sequence, host_fault_count);
}

void PathMonitor::record_heartbeat() {
  if (sent_sequence_ - answered_sequence_ <= kMaxAnswerAge) {
    overdue_interval_count_ = 0;
  } else if (std::exchange(overdue_interval_sequence_, sent_sequence_) != sent_sequence_ &&
             ++overdue_interval_count_ >= kMinLateIntervalCount) {
    set_impairment(std::max(get_impairment(), Impairment::kLoss));
  }
}

bool PathMonitor::is_working() const {
  return answer_mask_ != 0 && sent_sequence_ - answered_sequence_ <= kMaxAnswerAge &&
         get_impairment() == Impairment::kNone;
}

bool PathMonitor::has_recent_failure() const {
  return get_impairment() != Impairment::kNone ||
         loss_bursts_.count_events(sent_sequence_, kLossWindow) != 0 ||
         (late_interval_count_ != 0 && sent_sequence_ - late_interval_sequence_ <= kLossWindow);
}

bool PathMonitor::has_lost_small_probe() const {
  return small_probe_losses_.count_events(sent_sequence_, 2 * kLossWindow) != 0;
}

bool PathMonitor::has_lost_full_size_probe() const {
  return full_size_loss_bursts_.count_events(sent_sequence_, kFullSizeLossWindow) != 0;
}

void PathMonitor::judge_probe(std::uint64_t sequence, bool is_answered) {
  total_lost_count_ += !is_answered;
  lost_count_ = is_answered ? 0 : lost_count_ + 1;
  if (is_full_size(sequence)) {
    lost_full_size_count_ = is_answered ? 0 : lost_full_size_count_ + 1;
  } else {
    answered_small_count_ = is_answered ? answered_small_count_ + 1 : 0;
    if (!is_answered) small_probe_losses_.add_event(sequence);
  }
  judge_full_size_loss(sequence);
  if (lost_count_ == kMinInterruptionLength) record_interruption(Impairment::kLoss);
  if (lost_count_ != 1) return;
  loss_bursts_.add_event(sequence);
  if (is_full_size(sequence)) full_size_loss_bursts_.add_event(sequence);
  // Bit errors mostly hit large packets, so those have a window of as many probes.
  const std::ptrdiff_t burst_count =
      std::max(loss_bursts_.count_events(sequence, kLossWindow),
               full_size_loss_bursts_.count_events(sequence, kFullSizeLossWindow));
  if (lost_full_size_count_ >= kMinLostFullSizeCount && answered_small_count_ >= kMinAnsweredSmallCount) {
    set_impairment(Impairment::kMtu);
  } else if (burst_count >=
             (get_impairment() == Impairment::kNone ? kMinLossBurstCount : kMinLossBurstCount / 2)) {
    set_impairment(Impairment::kLoss);
  }
}

void PathMonitor::judge_full_size_loss(std::uint64_t sequence) {
  const std::uint8_t* mask = find_pending_mask(sequence);
  const int lost_extra_count = mask == nullptr ? 0 : std::popcount(*mask);
  // The regular probes judge a loss of all sizes, at the pace that the owners' rules for the blame expect. If
  // most of an interval's extra probes are lost, the cause is an outage, a policer or the test's own load.
  if (sequence - loss_test_.first_sequence < kLossWindow &&
      (is_losing_small_probes() || lost_extra_count > 2)) {
    loss_test_ = {};
    full_size_loss_end_sequence_ = 0;
  } else if (lost_extra_count != 0 && ++loss_test_.lossy_interval_count >= kMinLossBurstCount) {
    full_size_loss_end_sequence_ = sent_sequence_ + kFullSizeLossWindow;
  }
  if (!is_full_size(sequence) || lost_count_ != 1 || lost_full_size_count_ != 1) return;
  if (sent_sequence_ < full_size_loss_end_sequence_)
    full_size_loss_end_sequence_ = sent_sequence_ + kFullSizeLossWindow;
  const std::uint64_t first_sequence = loss_test_.first_sequence;
  start_loss_test();
  loss_test_count_ += loss_test_.first_sequence != first_sequence;
}

void PathMonitor::judge_delay(std::uint64_t sequence) {
  const std::uint64_t age = sent_sequence_ - sequence;
  if (age <= min_age_ || sequence >= min_age_expiry_sequence_) {
    // It rises by a step at a time, since this answer may be an outlier.
    min_age_ = std::min(age, min_age_ + kMaxQueueingDelay / 2);
    min_age_expiry_sequence_ = sequence + kMinAgeLifetime;
  }
  if (age <= std::min(min_age_ + kMaxQueueingDelay, kMaxAnswerAge)) {
    late_interval_count_ = 0;
  } else if (std::exchange(late_interval_sequence_, sent_sequence_) != sent_sequence_) {
    if (++late_interval_count_ == 1 && age > kMaxAnswerAge) record_interruption(Impairment::kDelay);
    if (late_interval_count_ >= kMinLateIntervalCount) set_impairment(Impairment::kDelay);
  }
}

void PathMonitor::record_interruption(Impairment impairment) {
  if (interruptions_.count_events(sent_sequence_, kMaxAnswerAge) != 0) return;  // The same one.
  interruptions_.add_event(sent_sequence_);
  if (interruptions_.count_events(sent_sequence_, kInterruptionWindow) >= kMinInterruptionCount)
    set_impairment(impairment);
}

// Only a full-size answer refutes kMtu.
void PathMonitor::set_impairment(Impairment impairment) {
  if (get_impairment() != Impairment::kMtu || lost_full_size_count_ < kMinLostFullSizeCount)
    impairment_ = impairment;
  impairment_end_sequence_ = sent_sequence_ + kLossWindow;
}

void HoldDownTimer::update_impairment(std::string_view measured_impairment, MonotonicNs now_ns) {
  is_measured_ = !measured_impairment.empty();
  if (!is_measured_) {
    if (now_ns >= end_ns_) impairment_ = {};
    return;
  }
  if (impairment_.empty()) {
    duration_ns_ = now_ns < end_ns_ + kHoldDownResetNs
                       ? std::clamp(2 * duration_ns_, kMinHoldDownNs, kMaxHoldDownNs)
                       : kMinHoldDownNs;
  }
  // Under congestion the diagnosis alternates, and each change is logged.
  if (impairment_.empty() || now_ns >= next_text_change_ns_) {
    impairment_ = measured_impairment;
    next_text_change_ns_ = now_ns + kSecondNs;
  }
  end_ns_ = now_ns + duration_ns_;
}

}  // namespace ftnat::port
