#include "port/path_monitor.h"

#include <bit>
#include <climits>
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

// In kLossWindow. Half as many suffice with a standing queue, or to prolong an impairment.
constexpr int kMinLossBurstCount = 4;
constexpr std::uint64_t kFullSizeLossWindow = 4 * kLossWindow;
constexpr int kMinInterruptionCount = 3;
// A far end that was paused answers its old probes all at once, and a standing queue does not.
constexpr std::uint64_t kMinLateIntervalCount = 5;

// In four intervals. At a loss of 5%, 600 ms pass without a lost one once in 10,000 times.
constexpr std::size_t kLinkFullSizeCount = 12;
constexpr unsigned kTrainLength = 8;
constexpr std::uint64_t kLossTestLength = 25;  // From the last loss.
constexpr std::uint64_t kTrainGapWindow = 56;
constexpr int kMinTrainGapCount = 6;
constexpr int kMinTailDropCount = 4;        // In eight trains, beyond those with a gap.
constexpr std::uint64_t kMinQueuedAge = 2;  // Beyond the path's minimum. Rounding alone can add 1.
constexpr std::uint64_t kMinQueuedIntervalCount = 3;
// The backoff time doubles if the last one ended at most kMaxBackoffLength ago.
constexpr std::uint64_t kMinBackoffLength = 64;
constexpr std::uint64_t kMaxBackoffLength = 2048;

constexpr MonotonicNs kMinHoldDownNs = kSecondNs;
constexpr MonotonicNs kMaxHoldDownNs = 16 * kSecondNs;
constexpr MonotonicNs kHoldDownResetNs = 10 * kSecondNs;

}  // namespace

std::optional<std::uint64_t> PathMonitor::start_probe(MonotonicNs now_ns, MonotonicNs interval_ns) {
  if (now_ns < next_probe_ns_) return std::nullopt;
  next_probe_ns_ = std::max(next_probe_ns_ + interval_ns, now_ns + interval_ns / 2);
  ++sent_sequence_;
  has_failed_loss_test_ &= get_impairment() != Impairment::kNone;
  return sent_sequence_;
}

// The regular probe is first, so that a limit on the rate drops the extra ones instead.
void PathMonitor::send_probes(const std::function<void(std::uint64_t sequence)>& send_probe) {
  // A link that is known to be congested gets a quarter of the regular full-size probes.
  const bool is_shortened = has_standing_queue() && get_impairment() != Impairment::kNone &&
                            is_full_size(sent_sequence_) && sent_sequence_ % (4 * kFullSizePeriod) != 0;
  const unsigned extra_count = count_due_extra_probes();
  trains_[sent_sequence_ % trains_.size()] = {sent_sequence_, is_shortened, extra_count,
                                              (1U << extra_count) - 1};
  send_probe(sent_sequence_ + (is_shortened ? kShortenedProbeOffset : 0));
  for (unsigned index = 1; index <= extra_count; ++index)
    send_probe(sent_sequence_ + index * kExtraProbeStride);
}

unsigned PathMonitor::count_due_extra_probes() const {
  if (sent_sequence_ - answered_sequence_ > kMaxAnswerAge || queued_interval_count_ != 0 ||
      sent_sequence_ < backoff_end_sequence_)
    return 0;
  if (sent_sequence_ < loss_test_end_sequence_) return kTrainLength;
  return is_working() ? (period_extra_count_ + sent_sequence_ % kFullSizePeriod) / kFullSizePeriod : 0;
}

void PathMonitor::share_link(std::size_t monitor_count) {
  period_extra_count_ = (kLinkFullSizeCount - 1) / monitor_count;
}

void PathMonitor::record_traffic(std::uint32_t packet_count, std::uint32_t gap_count) {
  const std::uint32_t new_packet_count = packet_count - std::exchange(traffic_packet_count_, packet_count);
  if (gap_count - std::exchange(traffic_gap_count_, gap_count) > new_packet_count / 100) start_loss_test();
}

void PathMonitor::start_loss_test() {
  if (get_impairment() == Impairment::kNone) confirm_loss();
}

void PathMonitor::confirm_loss() {
  if (sent_sequence_ >= backoff_end_sequence_) loss_test_end_sequence_ = sent_sequence_ + 1 + kLossTestLength;
}

bool PathMonitor::has_standing_queue() const { return queued_interval_count_ >= kMinQueuedIntervalCount; }

void PathMonitor::suspend_extra_probes() {
  if (sent_sequence_ >= backoff_end_sequence_) {
    const bool is_repeated = sent_sequence_ - backoff_end_sequence_ <= kMaxBackoffLength;
    backoff_length_ = std::clamp(is_repeated ? 2 * backoff_length_ : 0, kMinBackoffLength, kMaxBackoffLength);
  }
  backoff_end_sequence_ = sent_sequence_ + backoff_length_;
  loss_test_end_sequence_ = 0;
  tail_drop_mask_ = 0;
}

void PathMonitor::handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count) {
  sequence %= kShortenedProbeOffset;
  if (Train& train = trains_[sequence % trains_.size()];
      sequence >= kExtraProbeStride && train.sequence == sequence % kExtraProbeStride)
    train.pending_mask &= ~(1U << (sequence / kExtraProbeStride - 1));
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
  sequence %= kShortenedProbeOffset;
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
  return get_impairment() != Impairment::kNone || losses_.count_events(sent_sequence_, kLossWindow) != 0 ||
         (late_interval_count_ != 0 && sent_sequence_ - late_interval_sequence_ <= kLossWindow);
}

bool PathMonitor::is_failing() const {
  constexpr std::uint64_t kMaxLossAge = 20;
  return get_impairment() != Impairment::kNone || has_standing_queue() ||
         losses_.count_events(sent_sequence_, kMaxLossAge) != 0;
}

bool PathMonitor::has_lost_small_probe() const {
  return small_probe_losses_.count_events(sent_sequence_, 2 * kLossWindow) != 0;
}

bool PathMonitor::has_lost_full_size_probe() const {
  return full_size_loss_bursts_.count_events(sent_sequence_, kFullSizeLossWindow) != 0;
}

void PathMonitor::judge_probe(std::uint64_t sequence, bool is_answered) {
  Train train = trains_[sequence % trains_.size()];
  if (train.sequence != sequence) train = {};
  judge_train(train);
  if (sequence <= discarded_sequence_) return;
  const bool was_full_size = is_full_size(sequence) && !train.is_shortened;
  total_lost_count_ += !is_answered;
  lost_count_ = is_answered ? 0 : lost_count_ + 1;
  if (was_full_size) {
    lost_full_size_count_ = is_answered ? 0 : lost_full_size_count_ + 1;
  } else {
    answered_small_count_ = is_answered ? answered_small_count_ + 1 : 0;
    if (!is_answered) small_probe_losses_.add_event(sequence);
  }
  if (lost_count_ == kMinInterruptionLength) record_interruption(Impairment::kLoss);
  if (lost_count_ != 1) return;
  record_loss();
  loss_bursts_.add_event(sequence);
  if (was_full_size) full_size_loss_bursts_.add_event(sequence);
  if (was_full_size && sent_sequence_ < full_size_loss_end_sequence_)
    full_size_loss_end_sequence_ = sent_sequence_ + kFullSizeLossWindow;
  // Bit errors mostly hit large packets, so those have a window of as many probes.
  const std::ptrdiff_t burst_count =
      std::max(loss_bursts_.count_events(sequence, kLossWindow),
               full_size_loss_bursts_.count_events(sequence, kFullSizeLossWindow));
  const bool has_other_evidence = get_impairment() != Impairment::kNone || has_standing_queue();
  if (lost_full_size_count_ >= kMinLostFullSizeCount && answered_small_count_ >= kMinAnsweredSmallCount) {
    set_impairment(Impairment::kMtu);
  } else if (burst_count >= (has_other_evidence ? kMinLossBurstCount / 2 : kMinLossBurstCount)) {
    set_impairment(Impairment::kLoss);
    // The small probes show the repair sooner.
    if (small_probe_losses_.count_events(sequence, kLossWindow) >= kMinLossBurstCount)
      full_size_loss_end_sequence_ = 0;
  }
}

void PathMonitor::judge_train(const Train& train) {
  if (train.extra_count == 0 || sent_sequence_ < backoff_end_sequence_) return;
  const unsigned mask = train.pending_mask;
  const bool has_gap =
      mask != 0 && std::cmp_less(std::countr_zero(mask) + std::popcount(mask), train.extra_count);
  if (mask != 0) record_loss();
  if (has_gap) {
    train_gaps_.add_event(train.sequence);
    if (train_gaps_.count_events(train.sequence, kTrainGapWindow) >= kMinTrainGapCount) {
      full_size_loss_end_sequence_ = sent_sequence_ + kFullSizeLossWindow;
      has_failed_loss_test_ = true;
      loss_test_end_sequence_ = 0;
    }
  }
  tail_drop_mask_ = tail_drop_mask_ << 1 | (mask != 0 && !has_gap && train.extra_count == kTrainLength);
  if (std::popcount(tail_drop_mask_) < kMinTailDropCount + train_gaps_.count_events(train.sequence, CHAR_BIT))
    return;
  // The extra probes may have caused the regular ones' losses too, so those start again without them.
  suspend_extra_probes();
  discarded_sequence_ = sent_sequence_ + kFullSizePeriod;
  loss_bursts_ = full_size_loss_bursts_ = {};
  lost_full_size_count_ = 0;
}

void PathMonitor::record_loss() {
  losses_.add_event(sent_sequence_);
  const bool was_testing = sent_sequence_ < loss_test_end_sequence_;
  start_loss_test();
  loss_test_count_ += !was_testing && sent_sequence_ < loss_test_end_sequence_;
}

void PathMonitor::judge_delay(std::uint64_t sequence) {
  const std::uint64_t age = sent_sequence_ - sequence;
  if (age <= min_age_ || sequence >= min_age_expiry_sequence_) {
    // It rises by a step at a time, since this answer may be an outlier.
    min_age_ = std::min(age, min_age_ + kMaxQueueingDelay / 2);
    min_age_expiry_sequence_ = sequence + kMinAgeLifetime;
  }
  if (age < min_age_ + kMinQueuedAge) {
    queued_interval_count_ = 0;
  } else if (std::exchange(queued_interval_sequence_, sent_sequence_) != sent_sequence_) {
    ++queued_interval_count_;
    if (has_standing_queue()) suspend_extra_probes();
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
