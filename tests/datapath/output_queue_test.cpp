#include "datapath/output_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace ftnat::datapath {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingQueue final : public port::PortQueue {
 public:
  std::size_t receive(std::span<Frame> /*frames*/) override { return 0; }
  std::size_t transmit(std::span<const Frame> frames, Epoch /*epoch*/) override {
    for (const Frame& frame : frames) emitted.push_back(frame.handle);
    return frames.size();
  }
  void release(std::span<const Frame> frames) override {
    for (const Frame& frame : frames) released.push_back(frame.handle);
  }
  std::optional<Frame> allocate() override { return std::nullopt; }
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  [[nodiscard]] double measure_backlog() const override { return 0; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 512; }

  std::vector<std::uint32_t> emitted;
  std::vector<std::uint32_t> released;
};

class OutputQueueTest : public testing::TestWithParam<bool> {
 protected:
  void flush(BatchIndex committed_batch, GroupTimeMs now) {
    output_.release_committed(committed_batch, now);
    output_.drop_expired(now);
    output_.transmit(1);
  }
  [[nodiscard]] std::uint64_t count_drops(packet::DropReason reason) const {
    return counters_.drops[static_cast<std::size_t>(reason)].get();
  }

  RecordingQueue port_;
  PacketCounters counters_;
  OutputQueue output_{port_, counters_, generate_random_word};
};

TEST_P(OutputQueueTest, EmitsEachFlowInOrderAndNothingBeforeItsCommit) {
  std::mt19937 random(1);
  std::array<BatchIndex, 8> flow_batches{};
  std::vector<std::pair<std::size_t, BatchIndex>> frames;  // The flow and the required batch, by handle.
  BatchIndex committed_batch = 1;
  std::map<std::size_t, std::uint32_t> last_handles;
  std::size_t emitted_count = 0;
  for (int round = 0; round < 5000; ++round) {
    output_.begin_burst(0, GetParam());
    for (std::size_t count = round < 4990 ? random() % 6 : 0; count > 0; --count) {
      const std::size_t flow = random() % flow_batches.size();
      if (random() % 3 == 0 || flow_batches[flow] == 0)
        flow_batches[flow] = std::max(flow_batches[flow], committed_batch + random() % 4);
      output_.emit({.handle = static_cast<std::uint32_t>(frames.size())}, flow_batches[flow]);
      frames.emplace_back(flow, flow_batches[flow]);
    }
    committed_batch += round < 4990 ? random() % 2 : 1;
    flush(committed_batch, 0);
    for (const std::uint32_t handle : std::exchange(port_.emitted, {})) {
      ASSERT_LE(frames[handle].second, committed_batch);
      ASSERT_GE(handle, std::exchange(last_handles[frames[handle].first], handle));
      ++emitted_count;
    }
  }
  EXPECT_EQ(emitted_count, frames.size());
}

TEST_P(OutputQueueTest, DropsAtTheHoldLimitEvenIfTheBatchCommitsThen) {
  output_.begin_burst(1000, GetParam());
  output_.emit({.handle = 1}, 5);
  flush(4, 1000 + kHoldLimitMs - 1);
  EXPECT_THAT(port_.released, IsEmpty());
  flush(5, 1000 + kHoldLimitMs);
  EXPECT_THAT(port_.emitted, IsEmpty());
  EXPECT_THAT(port_.released, ElementsAre(1));
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1);
}

TEST_P(OutputQueueTest, AnExpiredFrameTakesNoYoungerOneWithIt) {
  output_.begin_burst(1000, GetParam());
  output_.emit({.handle = 1}, 5);
  output_.begin_burst(1200, GetParam());
  output_.emit({.handle = 2}, 5);
  flush(5, 1000 + kHoldLimitMs);
  EXPECT_THAT(port_.emitted, ElementsAre(2));
  EXPECT_THAT(port_.released, ElementsAre(1));
}

TEST_P(OutputQueueTest, BoundsTheHeldFrames) {
  output_.begin_burst(0, GetParam());
  for (std::uint32_t handle = 0; handle < 300; ++handle) output_.emit({.handle = handle}, 5);
  EXPECT_EQ(output_.get_held_count(), 256);
  EXPECT_EQ(count_drops(packet::DropReason::kHoldQueueFull), 44);
}

INSTANTIATE_TEST_SUITE_P(HoldsAll, OutputQueueTest, testing::Bool());

}  // namespace
}  // namespace ftnat::datapath
