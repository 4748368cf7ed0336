#include "port/probe_pacer.h"

#include <algorithm>
#include <utility>

namespace ftnat::port {
namespace {

// With the small probes of up to five streams, or with a second kind that yields, this is 3.6 Mbit/s at an
// MTU of 1,500.
constexpr double kFullSizeProbesPerSecond = 264;
constexpr double kYieldingFullSizeProbesPerSecond = 25;
constexpr MonotonicNs kYieldNs = 320 * kMillisecondNs;
// A policer gives no warning, so each retry costs a few packets. The time between them doubles.
constexpr MonotonicNs kMinBackoffNs = 640 * kMillisecondNs;
constexpr MonotonicNs kMaxBackoffNs = 20 * kSecondNs;
// A retry also costs the probes of the nodes that share a low limit.
constexpr MonotonicNs kMaxSlowBackoffNs = 600 * kSecondNs;
constexpr MonotonicNs kBackoffResetNs = 10 * kSecondNs;
constexpr MonotonicNs kRetryDurationNs = 2 * kSecondNs;
constexpr MonotonicNs kLimitMemoryNs = 30 * kSecondNs;  // Other nodes may exhaust a shared limit later.
constexpr MonotonicNs kMaxSingleIntervalNs = 500 * kMillisecondNs;
constexpr int kSampleSize = 16;
constexpr int kProvenProbeCount = 2 * kSampleSize;
constexpr MonotonicNs kRestoreDelayNs = 10 * kSecondNs;

}  // namespace

ProbePacer::RoundPlan ProbePacer::plan_round(const Evidence& evidence, MonotonicNs now_ns) {
  update_yielding(evidence, now_ns);
  const bool is_testing = std::exchange(is_test_requested_, false) || evidence.has_undecided_loss;
  const auto take_credit = [this](double round_credit) {
    const bool is_due = train_credit_ >= 1;
    train_credit_ += round_credit - is_due;
    return is_due;
  };
  if (is_yielding_) {
    const double share = kYieldingFullSizeProbesPerSecond * convert_to_s(single_interval_ns_);
    // A queue already shows the congestion, so the streams share these too.
    const bool is_full_size =
        take_credit(std::min(share, 0.5) / (evidence.has_queue ? static_cast<double>(stream_count_) : 1));
    return {.interval_ns = single_interval_ns_,
            .full_size_count = is_full_size,
            .has_small_probe = !is_full_size};
  }
  const bool has_train = take_credit(kFullSizeProbesPerSecond * convert_to_s(kIntervalNs) /
                                     kRegularTrainLength / static_cast<double>(stream_count_));
  return {.interval_ns = kIntervalNs,
          .full_size_count = is_testing ? kTestTrainLength : has_train * kRegularTrainLength,
          .is_retry = backoff_ns_ != 0 && now_ns < backoff_end_ns_ + kLimitMemoryNs};
}

void ProbePacer::update_yielding(const Evidence& evidence, MonotonicNs now_ns) {
  if (evidence.has_dropped_tails && !is_yielding_) {
    const MonotonicNs max_ns = single_interval_ns_ > kIntervalNs ? kMaxSlowBackoffNs : kMaxBackoffNs;
    backoff_ns_ = now_ns < backoff_end_ns_ + kBackoffResetNs
                      ? std::clamp(2 * backoff_ns_, kMinBackoffNs, max_ns)
                      : kMinBackoffNs;
    yield_end_ns_ = now_ns + backoff_ns_;
    is_backing_off_ = true;
  }
  // A retry would spoil a trial's sample.
  if (evidence.has_queue || evidence.is_overdue || is_on_trial_)
    yield_end_ns_ = std::max(yield_end_ns_, now_ns + kYieldNs);
  if (is_backing_off_) backoff_end_ns_ = yield_end_ns_;
  is_yielding_ = now_ns < yield_end_ns_ || !options_.sends_trains;
  if (is_yielding_) return;
  is_backing_off_ = false;
  sample_ = {};
  lossy_sample_count_ = 0;
  if (now_ns >= yield_end_ns_ + kRetryDurationNs) {  // The trains pass, so there is no limit.
    single_interval_ns_ = kIntervalNs;
    proven_interval_ns_.reset();
  }
}

bool ProbePacer::record_single_probe(bool is_answered, bool is_full_size, bool is_path_lossy,
                                     MonotonicNs now_ns) {
  if (!options_.can_slow_down) return false;
  ++sample_.sent_count;
  sample_.lost_count += !is_answered;
  sample_.has_full_size_answer |= is_answered && is_full_size;
  const bool has_slowed_down = single_interval_ns_ > kIntervalNs;
  if (sample_.sent_count < (has_slowed_down ? 1 : 3) * kSampleSize) return false;
  const Sample sample = std::exchange(sample_, {});
  // A limit passes some full-size probes.
  const bool may_be_limited = sample.lost_count != 0 && is_path_lossy && sample.has_full_size_answer;
  lossy_sample_count_ = may_be_limited ? lossy_sample_count_ + 1 : 0;
  if (sample.lost_count == 0) return record_passed_sample(sample, now_ns);
  if (is_path_lossy) {
    update_trial(sample, now_ns);
  } else if (has_slowed_down && sample.lost_count > 1) {
    // The nodes that share a limit have together come too close to it.
    set_single_interval(single_interval_ns_ * 5 / 4);
  }
  return false;
}

bool ProbePacer::record_passed_sample(const Sample& sample, MonotonicNs now_ns) {
  passed_count_ += sample.sent_count;
  if (is_on_trial_) {
    restore_ns_ = now_ns + kRestoreDelayNs;
    backoff_ns_ = std::max(backoff_ns_, kMaxBackoffNs);
    yield_end_ns_ = std::max(yield_end_ns_, now_ns + kMaxBackoffNs);
  }
  if (proven_interval_ns_ && now_ns >= restore_ns_)
    set_single_interval(*std::exchange(proven_interval_ns_, std::nullopt));
  return std::exchange(is_on_trial_, false);
}

void ProbePacer::update_trial(const Sample& sample, MonotonicNs now_ns) {
  // The first sample may hold the end of a fault. Two slower ones that fail too show the link's loss.
  constexpr int kFirstTrialSample = 2;
  constexpr int kFailedTrialSample = 4;
  is_on_trial_ = lossy_sample_count_ >= kFirstTrialSample && now_ns >= next_trial_ns_ &&
                 single_interval_ns_ < kMaxSingleIntervalNs;
  if (!is_on_trial_) return;
  if (proven_interval_ns_ && lossy_sample_count_ >= kFailedTrialSample && passed_count_ == 0) {
    set_single_interval(*std::exchange(proven_interval_ns_, std::nullopt));
    passed_count_ = kProvenProbeCount;
    next_trial_ns_ = now_ns + kRestoreDelayNs;
    is_on_trial_ = false;
    return;
  }
  if (passed_count_ >= kProvenProbeCount && !proven_interval_ns_) proven_interval_ns_ = single_interval_ns_;
  // About two thirds of the rate that has passed.
  set_single_interval(single_interval_ns_ * 3 * sample.sent_count /
                      (2 * (sample.sent_count - sample.lost_count + 1)));
}

void ProbePacer::set_single_interval(MonotonicNs interval_ns) {
  single_interval_ns_ = std::min(interval_ns, kMaxSingleIntervalNs);
  passed_count_ = 0;
}

}  // namespace ftnat::port
