#include "replica/log_follower.h"

#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "nat/records.h"
#include "packet/wire.h"
#include "tests/base/test_support.h"

namespace ftnat::replica {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

// A cold replica that gets no snapshot. The test's thread stands in for the link thread.
class ColdFollowerTest : public testing::Test, private CommitListener {
 protected:
  // Its thread calls this object's virtual functions, so it must end before the destructors run.
  void TearDown() override { follower_.reset(); }

  void start_follower(std::size_t log_bytes) {
    state_.install_policy(nat::derive_policy(state_, {.external_prefixes = {{{0xC6120001}, 32}}}, {}));
    log_ = std::make_unique<log::BatchLog>(log_bytes);
    CommitListener& listener = *this;
    follower_ = std::make_unique<LogFollower>(state_, *log_, recovery::StatePosition{}, listener,
                                              TransitionalOptions{.standby = config::Standby::kCold});
    follower_->start_thread();
  }

  // Appends and commits size_bytes of traffic records, in batches of record_count. Returns false if the log
  // stays full.
  bool append_batches(std::size_t size_bytes, std::uint32_t record_count = 32) {
    std::vector<std::uint8_t> body(sizeof(log::SegmentHeader) + record_count * log::kMaxRecordBytes);
    packet::store_unaligned(
        body.data(),
        log::SegmentHeader{.size_bytes = static_cast<std::uint32_t>(record_count * log::kMaxRecordBytes)});
    for (std::size_t offset = sizeof(log::SegmentHeader); offset < body.size();
         offset += log::kMaxRecordBytes)
      packet::store_unaligned(&body[offset], nat::TrafficHeader{.word_count = UINT8_MAX});
    for (std::size_t count = size_bytes / (sizeof(log::BatchHeader) + body.size()); count > 0; --count) {
      const auto batch = log::build_batch({.position = {1, log_->get_last_batch() + 1}}, body);
      if (!wait_until([&] { return log_->append(log::BatchView(batch.data())); })) return false;
      follower_->set_committed_batch(log_->get_last_batch());
    }
    return true;
  }

  nat::NatState state_{{.inside_prefixes = {{{0x64400000}, 24}}, .max_connections = 1000}, 1};
  std::unique_ptr<log::BatchLog> log_;
  std::unique_ptr<LogFollower> follower_;

 private:
  void handle_committed_batches(std::span<const log::BatchView> /*batches*/,
                                std::uint64_t /*log_id*/) override {}
  void handle_log_reset(LogPosition /*position*/) override {}
};

// A snapshot is adopted only once the log has reached its cut, so a full log would never be released.
TEST_F(ColdFollowerTest, ReplaysWhenItsLogFills) {
  start_follower(kMebibyte);
  EXPECT_TRUE(append_batches(4 * kMebibyte));
  EXPECT_EQ(follower_->get_status(), group::StateStatus::kReady);
}

TEST_F(ColdFollowerTest, ReplaysWhenSmallBatchesFillTheIndexOfItsLog) {
  start_follower(kMebibyte);
  EXPECT_TRUE(append_batches(kMebibyte, 0));
}

TEST_F(ColdFollowerTest, ReplaysWhenALargeBatchDoesNotFitItsLog) {
  start_follower(kMebibyte);
  ASSERT_TRUE(append_batches(kMebibyte * 74 / 100, 1));
  EXPECT_TRUE(append_batches(kMebibyte / 2, kMebibyte / 3 / log::kMaxRecordBytes));
}

TEST_F(ColdFollowerTest, ReportsADebtThatWouldDelayATakeover) {
  start_follower(80 * kMebibyte);
  ASSERT_TRUE(append_batches(40 * kMebibyte));
  ASSERT_TRUE(wait_until([&] { return follower_->get_replay_debt_bytes() > 39 * kMebibyte; }));
  EXPECT_FALSE(follower_->has_excessive_debt());
  ASSERT_TRUE(append_batches(10 * kMebibyte));
  EXPECT_TRUE(wait_until([&] { return follower_->has_excessive_debt(); }));
  follower_->report_failed_update();
  EXPECT_TRUE(wait_until([&] { return follower_->get_replay_debt_bytes() == 0; }));
}

}  // namespace
}  // namespace ftnat::replica
