#include "datapath/disk_wait_queue.h"

#include <gmock/gmock.h>

namespace ftnat::datapath {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DiskWaitQueueTest : public testing::Test, public nat::FrameSink {
 protected:
  void emit(Frame /*frame*/, BatchIndex /*required_batch*/) override { ADD_FAILURE(); }
  void wait_for_disk(Frame /*frame*/, Ipv4Address /*local_address*/, BatchIndex /*batch*/) override {
    ADD_FAILURE();
  }
  void drop(Frame /*frame*/, packet::DropReason reason) override { count_drop(reason); }
  void discard(Frame /*frame*/) override {}
  void count_drop(packet::DropReason reason) override { drops_.push_back(reason); }
  std::optional<Frame> allocate() override {
    if (allocated_count_ == buffers_.size()) return std::nullopt;
    return Frame{buffers_[allocated_count_++].data(), 0, 1500};
  }

  void push_frame(std::uint8_t tag, BatchIndex batch, std::uint32_t address = 1, GroupTimeMs now = 0) {
    std::vector<std::uint8_t> bytes(1000, tag);
    queue_.push({bytes.data(), 0, 1000, Side::kOutside}, {address}, batch, now);
  }

  std::vector<std::uint8_t> pop_tags(BatchIndex durable_batch) {
    std::array<Frame, 8> frames;
    std::vector<std::uint8_t> tags;
    allocated_count_ = 0;
    for (const Frame& frame : std::span(frames).first(queue_.pop_synced(durable_batch, frames))) {
      EXPECT_EQ(frame.length, 1000);
      EXPECT_EQ(frame.side, Side::kOutside);
      tags.push_back(frame.data[999]);
    }
    return tags;
  }

  DiskWaitQueue queue_{*this, generate_random_word};
  std::vector<packet::DropReason> drops_;
  std::array<std::array<std::uint8_t, 1500>, 3> buffers_{};
  std::size_t allocated_count_ = 0;
};

TEST_F(DiskWaitQueueTest, ReturnsEachBatchInOrderOnceItIsDurableAndBuffersAreFree) {
  for (std::uint8_t tag = 0; tag < 8; ++tag) push_frame(tag, BatchIndex{10 + tag % 2});
  EXPECT_THAT(pop_tags(9), IsEmpty());
  EXPECT_THAT(pop_tags(10), ElementsAre(0, 2, 4));
  EXPECT_TRUE(queue_.has_synced_frames(10));
  EXPECT_THAT(pop_tags(10), ElementsAre(6));
  EXPECT_FALSE(queue_.has_synced_frames(10));
  EXPECT_THAT(pop_tags(11), ElementsAre(1, 3, 5));
  EXPECT_THAT(drops_, IsEmpty());
}

TEST_F(DiskWaitQueueTest, OneAddressCannotFillIt) {
  for (int count = 0; count < 20'000; ++count) push_frame(0, 10);
  EXPECT_GT(std::exchange(drops_, {}).size(), 20'000 - DiskWaitQueue::kCapacityBytes / 2 / 1000);
  for (std::uint32_t address = 2; address < 1002; ++address) push_frame(1, 10, address);
  EXPECT_LT(drops_.size(), 30);  // One address in 256 shares the first one's bucket.
}

TEST_F(DiskWaitQueueTest, CountsWhatItDrops) {
  push_frame(0, 10, 1, 0);
  push_frame(1, 11, 1, 1);
  queue_.drop_expired(DiskWaitQueue::kTimeoutMs);
  queue_.drop_all(packet::DropReason::kNotPrimary);
  EXPECT_THAT(drops_, ElementsAre(packet::DropReason::kDiskWait, packet::DropReason::kNotPrimary));
  EXPECT_TRUE(queue_.is_empty());
}

}  // namespace
}  // namespace ftnat::datapath
