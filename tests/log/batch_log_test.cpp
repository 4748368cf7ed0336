#include "log/batch_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ftnat::log {
namespace {

std::vector<std::uint8_t> build_filled_batch(LogPosition position, std::size_t body_bytes) {
  return build_batch({.kind = BatchKind::kPolicy, .position = position},
                     std::vector<std::uint8_t>(body_bytes, position.batch.get_value()));
}

TEST(BatchLogTest, KeepsEveryUnreleasedBatchWhileItWraps) {
  BatchLog log(16384);
  std::mt19937 random(1);
  std::vector<std::vector<std::uint8_t>> batches(1);
  std::size_t refusal_count = 0;
  for (int step = 0; step < 5000; ++step) {
    auto batch = build_filled_batch({1, BatchIndex{batches.size()}}, random() % 2 == 0 ? 0 : random() % 3000);
    if (log.append(BatchView(batch.data()))) {
      batches.push_back(std::move(batch));
    } else {
      ++refusal_count;
      log.release_batches(
          std::min<BatchIndex>(log.get_evictable_batch() + random() % 8, log.get_last_batch()));
    }
    ASSERT_LE(log.get_first_batch(), log.get_evictable_batch() + 1);
    for (BatchIndex index = log.get_first_batch(); index <= log.get_last_batch(); ++index) {
      ASSERT_TRUE(std::ranges::equal(log.get_batch(index).get_bytes(), batches[index.get_value()]));
    }
  }
  EXPECT_GT(refusal_count, 100);
  EXPECT_GT(log.get_first_batch(), 1000);
}

TEST(BatchLogTest, ExtendsOnlyARetainedPrefix) {
  BatchLog log(4096);
  log.reset({1, 10});
  ASSERT_TRUE(log.append(BatchView(build_filled_batch({2, 11}, 8).data())));
  EXPECT_TRUE(log.can_extend({1, 10}));
  EXPECT_TRUE(log.can_extend({2, 11}));
  EXPECT_FALSE(log.can_extend({1, 11}));
  EXPECT_FALSE(log.can_extend({1, 9}));
  EXPECT_FALSE(log.can_extend({2, 12}));
}

TEST(BatchViewTest, RejectsEveryBitFlipAndTruncation) {
  const auto batch = build_filled_batch({1, 1}, 24);
  ASSERT_TRUE(BatchView::parse(batch));
  for (std::size_t bit = 0; bit < batch.size() * 8; ++bit) {
    auto corrupt = batch;
    corrupt[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(BatchView::parse(corrupt)) << bit;
    EXPECT_FALSE(BatchView::parse(Bytes(batch).first(bit / 8)));
  }
}

TEST(BatchLog, TheSharedLimitIsTheLastPositionThatIsNotAfterTheEnd) {
  std::mt19937 random(1);
  BatchLog log(4096);
  std::vector<LogPosition> positions(1);  // By batch.
  for (int round = 0; round < 5000; ++round) {
    positions.push_back({positions.back().epoch + random() % 8 / 3, BatchIndex{positions.size()}});
    ASSERT_TRUE(log.append(BatchView(build_filled_batch(positions.back(), 8).data())));
    if (random() % 4 == 0) {
      positions.pop_back();
      log.truncate_after(positions.back().batch);
    }
    log.release_batches(log.get_last_batch());
    const LogPosition near =
        positions[positions.size() - 1 - random() % std::min<std::size_t>(positions.size(), 30)];
    const LogPosition end{near.epoch + random() % 4, near.batch + random() % 4};
    const LogPosition expected = *std::find_if(
        positions.rbegin(), positions.rend(),
        [&](LogPosition position) { return position.epoch <= end.epoch && position.batch <= end.batch; });
    ASSERT_EQ(log.find_shared_limit(end),
              expected.batch + 1 >= log.get_first_batch() ? std::optional(expected) : std::nullopt);
  }
}

}  // namespace
}  // namespace ftnat::log
