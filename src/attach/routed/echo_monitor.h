// A PathMonitor for ICMP echo requests to one router, at a rate below that router's limit on its replies. No
// I/O and no clock.
#pragma once

#include <utility>

#include "base/hash.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class EchoMonitor {
 public:
  // router_count routers share the node's link.
  void send_due_requests(const std::function<void(std::uint64_t sequence)>& send_request,
                         std::size_t router_count, MonotonicNs now_ns) {
    const std::optional<std::uint64_t> sequence = monitor_.start_probe(now_ns, interval_ns_);
    if (!sequence) return;
    ++sample_.request_count;
    sent_sequence_ = *sequence;
    // Extra probes would exceed the limit.
    if (is_slowed()) return send_request(*sequence);
    monitor_.share_link(router_count);
    monitor_.send_probes(send_request);
  }
  void handle_reply(std::uint64_t sequence, std::uint32_t host_fault_count) {
    ++sample_.reply_count;
    if (sequence <= sent_sequence_) record_regular_reply(sequence);
    monitor_.handle_answer(sequence, host_fault_count);
  }
  [[nodiscard]] bool has_delay() const { return monitor_.get_impairment() == port::Impairment::kDelay; }
  [[nodiscard]] bool has_failed_loss_test() const { return monitor_.has_failed_loss_test(); }
  [[nodiscard]] bool has_lost_small_request() const { return monitor_.has_lost_small_probe(); }
  // ARP probes that start after an interruption cannot confirm it, so they go on until the next one.
  [[nodiscard]] bool needs_arp_probes() const {
    return has_lost_small_request() || monitor_.has_recent_failure() ||
           monitor_.has_interruption(kInterruptionWindowNs / interval_ns_);
  }

  // Call it after send_due_requests().
  port::Impairment judge_path(bool do_arp_probes_pass, MonotonicNs now_ns) {
    const port::Impairment impairment = monitor_.get_impairment();
    if (!do_arp_probes_pass || monitor_.has_failed_loss_test() || impairment == port::Impairment::kNone ||
        impairment == port::Impairment::kDelay) {
      sample_ = {};
      if (is_slowed() && impairment == port::Impairment::kNone && now_ns >= slow_end_ns_) {
        set_interval(port::PathMonitor::kProbeIntervalNs, now_ns);
        retry_end_ns_ = now_ns + kRetryDurationNs;
      }
      return impairment;
    }
    if (!has_lost_small_request()) {
      test_for_byte_limit(now_ns);
      return now_ns < retry_end_ns_ ? port::Impairment::kNone : impairment;
    }
    monitor_.confirm_loss();
    if (sample_.request_count < kSampleCount) return port::Impairment::kNone;
    const Sample sample = std::exchange(sample_, {});
    // The losses have ended, so they were not the router's limit.
    if (sample.request_count - sample.regular_reply_count < kMinLimitedCount) return port::Impairment::kNone;
    // Loss at the lowest rate needs another loss test.
    set_interval(interval_ns_ == kSecondNs ? port::PathMonitor::kProbeIntervalNs
                                           : compute_interval(sample.request_count, sample.reply_count),
                 now_ns);
    return port::Impairment::kNone;
  }

 private:
  // Since the limit began to explain an impairment.
  struct Sample {
    int request_count = 0;
    int reply_count = 0;
    // These omit the extra probes.
    int regular_reply_count = 0;
    int full_size_reply_count = 0;
    int full_size_gap_count = 0;
  };

  static constexpr int kSampleCount = 100;
  static constexpr int kMinLimitedCount = 3;  // Of losses in a sample.
  static constexpr int kFullSizePeriod = 4;
  static constexpr MonotonicNs kMaxByteLimitIntervalNs = 50 * kMillisecondNs;
  static constexpr MonotonicNs kInterruptionWindowNs = 30 * kSecondNs;
  static constexpr MonotonicNs kRetryDurationNs = 5 * kSecondNs;   // Until a lasting limit is measured again.
  static constexpr MonotonicNs kSlowDurationNs = 600 * kSecondNs;  // The limit may be lifted.

  [[nodiscard]] bool is_slowed() const { return interval_ns_ != port::PathMonitor::kProbeIntervalNs; }
  // For two thirds of the replies' rate.
  [[nodiscard]] MonotonicNs compute_interval(int request_count, int reply_count) const {
    return interval_ns_ * 3 * request_count / (2 * std::clamp(reply_count, 1, request_count));
  }
  // A limit in bytes passes the small requests and part of the full-size ones. So does a policed link while
  // it has traffic, so the impairment stands until the requests have slowed down.
  void test_for_byte_limit(MonotonicNs now_ns) {
    if (sample_.full_size_gap_count >= 2) monitor_.confirm_loss();
    if (sample_.request_count < 2 * kSampleCount) return;
    const Sample sample = std::exchange(sample_, {});
    if (sample.full_size_gap_count >= kMinLimitedCount && interval_ns_ < kMaxByteLimitIntervalNs)
      set_interval(compute_interval(sample.request_count / kFullSizePeriod, sample.full_size_reply_count),
                   now_ns);
  }
  void record_regular_reply(std::uint64_t sequence) {
    ++sample_.regular_reply_count;
    if (!port::PathMonitor::is_full_size(sequence)) return;
    ++sample_.full_size_reply_count;
    sample_.full_size_gap_count += sequence > std::exchange(full_size_sequence_, sequence) + kFullSizePeriod;
  }
  void set_interval(MonotonicNs interval_ns, MonotonicNs now_ns) {
    interval_ns_ = std::min(interval_ns, kSecondNs);
    slow_end_ns_ = now_ns + kSlowDurationNs;
    monitor_ = port::PathMonitor(generate_random_word());
  }

  port::PathMonitor monitor_{generate_random_word()};
  MonotonicNs interval_ns_ = port::PathMonitor::kProbeIntervalNs;
  MonotonicNs slow_end_ns_ = 0;
  MonotonicNs retry_end_ns_ = 0;
  std::uint64_t sent_sequence_ = 0;
  std::uint64_t full_size_sequence_ = 0;  // Of the last such reply.
  Sample sample_;
};

}  // namespace ftnat::attach
