#include "log/sequencer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <mutex>

#include "base/threads.h"

namespace ftnat::log {
namespace {

struct NumberedRecord {
  RecordHeader header{1, 1};
  std::uint16_t reserved = 0;
  std::uint32_t number = 0;
};

// All writers number their records under one lock, so a batch is dependency-closed only if it holds the next
// consecutive numbers.
TEST(ConcurrentSequencerTest, EveryBatchIsDependencyClosed) {
  constexpr std::size_t kWriterCount = 6;
  constexpr std::uint32_t kRecordCount = 100'000;
  Sequencer sequencer(kWriterCount, 4096);
  sequencer.open_batch(1);
  BatchLog log(1 << 20);
  std::mutex mutex;
  std::vector<BatchIndex> reported_batches{0};
  std::vector<BatchIndex> sealed_batches(kRecordCount + 1);
  run_on_threads(kWriterCount + 1, [&](std::size_t thread_index) {
    for (std::uint32_t count = 0; thread_index == kWriterCount && count < kRecordCount;
         std::this_thread::yield()) {
      log.release_batches(log.get_last_batch());
      ASSERT_TRUE(sequencer.seal_batch({}, log));
      log.get_batch(log.get_last_batch()).visit_segments([&](Bytes segment) {
        visit_records(segment, [&](std::uint8_t, Bytes record) {
          sealed_batches.at(load_unaligned<NumberedRecord>(record.data()).number) = log.get_last_batch();
          ++count;
        });
      });
    }
    for (; thread_index < kWriterCount; std::this_thread::yield()) {
      Stream& stream = sequencer.get_stream(thread_index);
      const std::lock_guard guard(mutex);
      if (reported_batches.size() > kRecordCount) return;
      if (!stream.has_space(sizeof(NumberedRecord))) continue;
      const NumberedRecord record{.number = static_cast<std::uint32_t>(reported_batches.size())};
      reported_batches.push_back(stream.append(get_object_bytes(record), reported_batches.back()));
    }
  });
  EXPECT_EQ(sealed_batches, reported_batches);
  EXPECT_TRUE(std::ranges::is_sorted(sealed_batches));
}

TEST(SequencerTest, KeepsTheSealedRecordsWhileTheLogIsFull) {
  Sequencer sequencer(1, 4096);
  sequencer.open_batch(1);
  BatchLog log(4096);
  while (sequencer.seal_batch({}, log))
    sequencer.get_stream(0).append(get_object_bytes(NumberedRecord{.number = 7}), 0);
  const BatchIndex later_batch =
      sequencer.get_stream(0).append(get_object_bytes(NumberedRecord{.number = 8}), 0);
  log.release_batches(log.get_last_batch());
  for (const std::uint32_t number : {7, 8}) {
    ASSERT_TRUE(sequencer.has_records());
    ASSERT_TRUE(sequencer.seal_batch({}, log));
    const Bytes body = log.get_batch(log.get_last_batch()).get_body();
    ASSERT_EQ(body.size(), sizeof(SegmentHeader) + sizeof(NumberedRecord));
    EXPECT_EQ(load_unaligned<NumberedRecord>(&body[sizeof(SegmentHeader)]).number, number);
  }
  EXPECT_EQ(log.get_last_batch(), later_batch);
  EXPECT_FALSE(sequencer.has_records());
}

}  // namespace
}  // namespace ftnat::log
