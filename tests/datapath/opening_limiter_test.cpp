// The OverloadDetector, the RefusalLatch and the OpeningLimiter on a model of a worker that defers openings,
// with simulated time. A connection has five packets, of which the last four arrive one and two round trips
// after an admitted opening.
#include "datapath/opening_limiter.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/overload_detector.h"
#include "datapath/opening_queue.h"
#include "datapath/refusal_latch.h"

namespace ftnat::datapath {
namespace {

constexpr double kOpeningCostUs = 1.2;
constexpr double kDeferralCostUs = 0.3;  // Part of that.
constexpr double kPacketCostUs = 0.6;
constexpr double kRefusalCostUs = 0.1;
constexpr double kStepCostUs = 2;
constexpr double kCapacityPerUs = 1 / (kOpeningCostUs + 4 * kPacketCostUs);
constexpr double kRoundTripUs = 20'000;
constexpr double kRetryIntervalUs = 1e6;
constexpr std::size_t kBurstSize = 256;
constexpr double kQueueCapacity = 80'000;  // 58 ms at the capacity.
constexpr std::size_t kMaxDeferredCount = 20'000;

class OverloadControl : public testing::TestWithParam<unsigned> {
 protected:
  struct Result {
    double opened_count = 0;
    double refused_count = 0;
    double late_packet_count = 0;  // Over 1 ms.
  };

  // `load` is in units of the capacity. Each cost is multiplied by `slowdown`.
  void run_worker(double duration_ms, double load, double slowdown = 1) {
    for (const double end_us = now_us_ + duration_ms * 1000; now_us_ < end_us;) {
      add_arrivals(load);
      const std::size_t count = std::min(queue_.size(), kBurstSize);
      const auto now_ns = kSecondNs + MonotonicNs{std::llround(now_us_ * 1000)};
      const std::size_t requested_count =
          count < kBurstSize ? std::min<std::size_t>(deferred_count_, 128) : 0;
      deferred_count_ -= requested_count;
      if (latch_.is_set() && deferred_count_ > OpeningQueue::kMaxOverloadFrameCount) {
        refuse_openings(requested_count, slowdown);
      } else {
        request_openings(requested_count, slowdown);
      }
      detector_.update(
          now_ns, static_cast<double>(count + requested_count) / kQueueCapacity,
          count == kBurstSize || deferred_count_ > 0, [&] {
            return (static_cast<double>(queue_.size() - count) + 2.5 * static_cast<double>(deferred_count_)) /
                   kQueueCapacity;
          });
      latch_.update(now_ns, {detector_.is_overloaded(now_ns), count == kBurstSize,
                             deferred_count_ >= kMaxDeferredCount * 15 / 16,
                             static_cast<double>(queue_.size()) / kQueueCapacity});
      std::size_t limit = kBurstSize;
      if (latch_.is_set()) {
        limit = limiter_.compute_limit(now_ns, detector_.get_delay_ns());
      } else if (detector_.is_growing() || detector_.is_overloaded(now_ns)) {
        limiter_.compute_limit(now_ns, 0);
      }
      const bool defers_openings = deferred_count_ > 0 || detector_.is_overloaded(now_ns) ||
                                   detector_.get_delay_ns() >= kMillisecondNs;
      const std::size_t opened_count = serve_burst(count, limit, slowdown);
      limiter_.record_openings(opened_count);
      deferred_count_ += opened_count;
      const std::size_t max_deferred_count = defers_openings ? kMaxDeferredCount : 0;
      request_openings(deferred_count_ - std::min(deferred_count_, max_deferred_count), slowdown);
      deferred_count_ = std::min(deferred_count_, max_deferred_count);
    }
  }
  void stall_worker(double duration_ms) { now_us_ += duration_ms * 1000; }
  // The successor has been idle, and gets the traffic that arrives after a gap.
  void replace_worker(double gap_ms) {
    detector_ = {};
    latch_ = {};
    limiter_ = {};
    deferred_count_ = 0;
    detector_.update(kSecondNs + MonotonicNs{std::llround(now_us_ * 1000)}, 0, false, [] { return 0.0; });
    stall_worker(gap_ms);
  }

  Result result_;
  int max_retry_count_ = 0;  // Of a refused opening.

 private:
  struct Arrival {
    double time_us;
    bool is_opening;
    int retry_count = 0;  // So far.
  };

  void add_arrivals(double load) {
    for (;;) {
      auto& replies = *std::ranges::min_element(replies_, {}, [](const std::deque<double>& times_us) {
        return times_us.empty() ? HUGE_VAL : times_us.front();
      });
      if (!replies.empty() && replies.front() <= std::min(now_us_, next_opening_us_)) {
        queue_.insert(queue_.end(), 2, {replies.front(), false});
        replies.pop_front();
      } else if (next_opening_us_ <= now_us_) {
        for (; !retries_.empty() && retries_.front().time_us <= next_opening_us_; retries_.pop_front())
          queue_.push_back(retries_.front());
        queue_.push_back({next_opening_us_, true});
        next_opening_us_ += std::exponential_distribution(load * kCapacityPerUs)(random_);
      } else {
        return;
      }
    }
  }

  void refuse_openings(std::size_t count, double slowdown) {
    now_us_ += static_cast<double>(count) * (kOpeningCostUs - kDeferralCostUs) * slowdown;
    result_.refused_count += static_cast<double>(count);
    for (; count > 0; --count) schedule_retry({now_us_, true});
  }

  void schedule_retry(const Arrival& opening) {
    if (opening.retry_count < max_retry_count_)
      retries_.push_back({opening.time_us + kRetryIntervalUs, true, opening.retry_count + 1});
  }

  void request_openings(std::size_t count, double slowdown) {
    limiter_.record_requests(count);
    result_.opened_count += static_cast<double>(count);
    for (; count > 0; --count) {
      now_us_ += (kOpeningCostUs - kDeferralCostUs) * slowdown;
      replies_[0].push_back(now_us_ + kRoundTripUs);
      replies_[1].push_back(now_us_ + 2 * kRoundTripUs);
    }
  }

  // Returns the count of admitted openings.
  std::size_t serve_burst(std::size_t count, std::size_t limit, double slowdown) {
    std::size_t opened_count = 0;
    now_us_ += kStepCostUs * slowdown;
    for (; count > 0; --count, queue_.pop_front()) {
      if (!queue_.front().is_opening) {
        now_us_ += kPacketCostUs * slowdown;
        result_.late_packet_count += now_us_ - queue_.front().time_us > 1000 ? 1 : 0;
      } else if (opened_count < limit) {
        now_us_ += kDeferralCostUs * slowdown;
        ++opened_count;
      } else {
        now_us_ += kRefusalCostUs * slowdown;
        ++result_.refused_count;
        schedule_retry(queue_.front());
      }
    }
    return opened_count;
  }

  OverloadDetector detector_;
  RefusalLatch latch_;
  OpeningLimiter limiter_;
  std::mt19937 random_{GetParam()};
  std::size_t deferred_count_ = 0;
  double now_us_ = 0;
  double next_opening_us_ = 0;
  std::deque<Arrival> queue_;
  std::deque<Arrival> retries_;
  std::array<std::deque<double>, 2> replies_;
};

TEST_P(OverloadControl, StallsAtFourFifthsOfTheCapacityRefuseNothing) {
  for (const double stall_ms : {15, 50, 30, 50}) {
    run_worker(400, 0.8);
    stall_worker(stall_ms);
  }
  run_worker(400, 0.8);
  EXPECT_EQ(result_.refused_count, 0);
}

TEST_P(OverloadControl, HalfOfTheSpeedForFortyMillisecondsRefusesNothing) {
  run_worker(100, 0.8);
  run_worker(40, 0.8, 2);
  run_worker(300, 0.8);
  EXPECT_EQ(result_.refused_count, 0);
}

// The detector reports an overload, but the deferred openings stay within their limit.
TEST_P(OverloadControl, HalfOfTheSpeedForAHundredMillisecondsRefusesNothing) {
  run_worker(100, 0.8);
  run_worker(100, 0.8, 2);
  run_worker(800, 0.8);
  EXPECT_EQ(result_.refused_count, 0);
}

TEST_P(OverloadControl, ATakeoverAtFourFifthsOfTheCapacityRefusesNothing) {
  run_worker(100, 0.8);
  replace_worker(10);
  run_worker(20, 0.8, 2);  // Its caches are cold.
  run_worker(300, 0.8);
  EXPECT_EQ(result_.refused_count, 0);
}

// The connections that were opened before the overload began must still be served.
TEST_P(OverloadControl, TwiceTheCapacityDelaysEstablishedPacketsOnlyAtItsOnsetAndAfterATakeover) {
  run_worker(100, 0.2);
  result_ = {};
  for (const double transient_ms : {110, 130}) {
    run_worker(transient_ms, 2);
    result_.late_packet_count = 0;
    run_worker(1500 - transient_ms, 2);
    EXPECT_EQ(result_.late_packet_count, 0) << transient_ms;
    replace_worker(3);
  }
  EXPECT_GT(result_.opened_count, 0.9 * kCapacityPerUs * 3e6);
}

TEST_P(OverloadControl, OnlyTheExcessIsRefused) {
  for (const double load : {1.1, 1.5, 4.0}) {
    run_worker(600, load);
    result_ = {};
    run_worker(500, load);
    EXPECT_GT(result_.opened_count, 0.85 * kCapacityPerUs * 5e5) << load;
    EXPECT_EQ(result_.late_packet_count, 0) << load;
  }
}

TEST_P(OverloadControl, AStallDoesNotEndTheControlOfAnOverload) {
  run_worker(500, 3);
  stall_worker(30);
  run_worker(100, 3);
  result_ = {};
  run_worker(300, 3);
  EXPECT_GT(result_.opened_count, 0.85 * kCapacityPerUs * 3e5);
  EXPECT_EQ(result_.late_packet_count, 0);
}

TEST_P(OverloadControl, RefusalsEndSoonAfterTheOverload) {
  run_worker(500, 2, 4);
  run_worker(60, 0.7);
  result_ = {};
  run_worker(300, 0.7);
  EXPECT_EQ(result_.refused_count, 0);
}

// The retries outlast the burst, but they are finite, and the worker opens more than arrives.
TEST_P(OverloadControl, RetriesDoNotSustainAnOverloadAtSevenTenthsOfTheCapacity) {
  max_retry_count_ = 3;
  run_worker(2000, 3);
  result_ = {};
  run_worker(3000, 0.7);
  EXPECT_GT(result_.refused_count, 0);
  run_worker(5000, 0.7);
  result_ = {};
  run_worker(1500, 0.7);
  EXPECT_EQ(result_.refused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadControl, testing::Range(0U, 2U));

TEST(RefusalLatch, AnOverloadSetsItOnceDeferralDoesNotSufficeAndItsEndClearsIt) {
  using Signs = RefusalLatch::Signs;
  for (const auto& [signs, delay_ms] : {std::pair(Signs{.is_deferral_exhausted = true}, 1),
                                        {Signs{.port_backlog = 0.75}, 1},
                                        {Signs{.is_burst_full = true}, 60}}) {
    RefusalLatch latch;
    MonotonicNs now_ns = kSecondNs;
    latch.update(now_ns, {.is_overloaded = true});
    Signs overload_signs = signs;
    overload_signs.is_overloaded = true;
    for (int step = 0; step < delay_ms; ++step) {
      EXPECT_FALSE(latch.is_set());
      latch.update(now_ns += kMillisecondNs, overload_signs);
    }
    latch.update(now_ns, {.is_overloaded = true});
    EXPECT_TRUE(latch.is_set());
    latch.update(now_ns, signs);
    EXPECT_FALSE(latch.is_set());
  }
}

}  // namespace
}  // namespace ftnat::datapath
