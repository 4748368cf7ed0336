// What the probes cost the traffic of a link that has little room for them.
#include <gtest/gtest.h>

#include <deque>

#include "port/path_judge.h"
#include "port/path_meter.h"

namespace ftnat::port {
namespace {

// A tail-drop queue of 40 ms in front of a link of 10 Mbit/s. With no delay, it is a policer.
class SlowLink {
 public:
  explicit SlowLink(bool has_delay) : has_delay_(has_delay) {}

  // The traffic takes load_percent of the link.
  void run_for_ms(int duration_ms, int load_percent) {
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms) {
      now_ns_ += kMillisecondNs;
      queued_bytes_ = std::max(0, queued_bytes_ - kBytesPerMs);
      for (due_bytes_ += kBytesPerMs * load_percent / 100; due_bytes_ >= 1500; due_bytes_ -= 1500)
        lost_packet_count += !enqueue_packet(1500);
      for (; !answers_.empty() && answers_.front().first <= now_ns_; answers_.pop_front())
        meter_.handle_answer(answers_.front().second, 0, now_ns_);
      while (const std::optional<std::uint64_t> sequence = meter_.take_due_probe(now_ns_)) {
        full_size_count += PathMeter::is_full_size(*sequence);
        if (enqueue_packet(PathMeter::is_full_size(*sequence) ? 1500 : 100))
          answers_.emplace_back(now_ns_ + kMillisecondNs * (has_delay_ ? queued_bytes_ : 0) / kBytesPerMs,
                                *sequence);
      }
      if (time_ms % 10 == 0) was_impaired |= is_faulty(meter_.measure_path());
    }
  }

  int lost_packet_count = 0;
  int full_size_count = 0;
  bool was_impaired = false;

 private:
  static constexpr int kBytesPerMs = 1250;

  bool enqueue_packet(int bytes) {
    if (queued_bytes_ + bytes > 40 * kBytesPerMs) return false;
    queued_bytes_ += bytes;
    return true;
  }

  const bool has_delay_;
  PathMeter meter_{1};
  MonotonicNs now_ns_ = 100 * kSecondNs;
  std::deque<std::pair<MonotonicNs, std::uint64_t>> answers_;  // With their arrival times.
  int queued_bytes_ = 0;
  int due_bytes_ = 0;
};

TEST(SlowLink, APolicerThatHasRoomForSingleProbesIsNoImpairment) {
  for (int load_percent = 0; load_percent <= 94; load_percent += 2) {
    SlowLink link(false);
    link.run_for_ms(60'000, load_percent);
    EXPECT_FALSE(link.was_impaired) << load_percent;
    EXPECT_LE(link.lost_packet_count, load_percent) << "over 0.2% of the packets";
  }
}

TEST(SlowLink, TheTrainsYieldBeforeAQueueOverflows) {
  for (int load_percent = 0; load_percent <= 94; load_percent += 2) {
    SlowLink link(true);
    link.run_for_ms(60'000, load_percent);
    EXPECT_FALSE(link.was_impaired) << load_percent;
    EXPECT_EQ(link.lost_packet_count, 0) << load_percent;
  }
}

TEST(SlowLink, ASaturatedOneIsImpairedAndGetsFewFullSizeProbes) {
  for (const bool has_delay : {true, false}) {
    SlowLink link(has_delay);
    link.run_for_ms(400, 0);
    link.run_for_ms(800, 130);
    EXPECT_TRUE(link.was_impaired) << has_delay;
    link.full_size_count = 0;
    link.run_for_ms(10'000, 130);
    EXPECT_LE(link.full_size_count, has_delay ? 260 : 400) << has_delay;
  }
}

}  // namespace
}  // namespace ftnat::port
