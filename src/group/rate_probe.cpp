#include "group/rate_probe.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace ftnat::group {
namespace {

constexpr int kRateSamplesPerSecond = 4;
constexpr MonotonicNs kTrainIntervalNs = kSecondNs;
constexpr MonotonicNs kSharedBottleneckIntervalNs = 5 * kSecondNs;
// After a train that was cancelled, the rate rises over this time, so that a shared queue is noticed before
// it overflows.
constexpr MonotonicNs kRampNs = 250 * kMillisecondNs;
constexpr std::uint64_t kMinTrainBytes = std::uint64_t{4} << 20;
// The queue grows by a quarter of the train's duration on a link that has exactly the log's rate.
constexpr int kMinTrainTimeoutCount = 4;
// Until the end of the next train.
constexpr MonotonicNs kSlowRateHoldNs = 2 * kTrainIntervalNs;

}  // namespace

void RateProbe::update_log_rate(std::uint64_t log_bytes, MonotonicNs now_ns) {
  if (now_ns < next_sample_ns_) return;
  next_sample_ns_ = now_ns + kSecondNs / kRateSamplesPerSecond;
  std::shift_right(sample_bytes_.begin(), sample_bytes_.end(), 1);
  sample_bytes_[0] = log_bytes - std::exchange(sampled_log_bytes_, log_bytes);
}

// Without the largest sample, which may be a reload, or the backlog after a pause.
std::uint64_t RateProbe::get_log_bytes_per_second() const {
  const std::uint64_t total_bytes = std::reduce(sample_bytes_.begin(), sample_bytes_.end());
  return (total_bytes - std::ranges::max(sample_bytes_)) * kRateSamplesPerSecond / (sample_bytes_.size() - 1);
}

std::uint64_t RateProbe::schedule_probes(std::uint64_t sent_number, MonotonicNs now_ns,
                                         MonotonicNs timeout_ns) {
  if (!train_ && (echoed_number_ != sent_number || now_ns < next_train_ns_)) return sent_number;
  if (!train_ || now_ns - train_->start_ns >= kTrainIntervalNs)
    train_ = Train{.start_ns = now_ns,
                   .ramp_ns = train_ ? 0 : kRampNs,
                   .bytes_per_second = get_log_bytes_per_second() * 5 / 4};
  const std::uint64_t last_number = std::max(sent_number, pending_.empty() ? 0 : pending_.back().number);
  const MonotonicNs duration_ns = now_ns - train_->start_ns;
  if (train_->due_bytes >= kMinTrainBytes &&
      duration_ns - train_->ramp_ns > kMinTrainTimeoutCount * timeout_ns)
    return last_number;
  const MonotonicNs full_rate_ns = duration_ns < train_->ramp_ns
                                       ? duration_ns * duration_ns.get_value() / (2 * kRampNs.get_value())
                                       : duration_ns - train_->ramp_ns / 2;
  const std::uint64_t due_bytes = train_->bytes_per_second * convert_to_whole_us(full_rate_ns) / 1'000'000;
  const std::uint64_t count = (due_bytes - train_->due_bytes) / sizeof(Padding);
  train_->due_bytes += count * sizeof(Padding);
  if (count != 0) pending_.push_back({last_number + count, now_ns, echoed_number_});
  return last_number + count;
}

void RateProbe::judge_echo(std::uint64_t echoed_number, MonotonicNs answer_ns, MonotonicNs timeout_ns) {
  echoed_number_ = echoed_number;
  while (!pending_.empty() && pending_.front().number <= echoed_number) pending_.pop_front();
  if (pending_.empty() || answer_ns - pending_.front().due_ns <= timeout_ns) return;
  const PendingProbe overdue = pending_.front();
  cancel_train();
  const std::uint64_t passed_bytes = (echoed_number - overdue.echoed_number) * sizeof(Padding);
  if (passed_bytes * 1'000'000 / convert_to_whole_us(answer_ns - overdue.due_ns) <
      get_log_bytes_per_second()) {
    slow_end_ns_ = answer_ns + kSlowRateHoldNs;
  } else {
    next_train_ns_ = answer_ns + kTrainIntervalNs;
  }
}

void RateProbe::suspend_trains(MonotonicNs now_ns, MonotonicNs timeout_ns) {
  if (train_) next_train_ns_ = now_ns + kTrainIntervalNs;
  if (!pending_.empty() && now_ns - pending_.front().due_ns > timeout_ns / 8 && !is_link_slow(now_ns))
    next_train_ns_ = now_ns + kSharedBottleneckIntervalNs;
  cancel_train();
}

void RateProbe::cancel_train() {
  train_.reset();
  pending_.clear();
}

}  // namespace ftnat::group
