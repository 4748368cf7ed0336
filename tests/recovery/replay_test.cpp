#include <gtest/gtest.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/mutants/mutant_switch.h"
#include "tests/recovery/concurrent_nat.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {

namespace {

class ReplayTest : public testing::TestWithParam<nat::Filtering> {
 protected:
  void SetUp() override {
    primary_.run_workers(1, 5000);
    batches_ = primary_.get_batches(0, primary_.log.get_last_batch());
  }

  // Merges the record batches into one, as a log that was sealed late would be. Replay then needs the
  // recorded order throughout, and the log is long enough for every thread.
  std::vector<std::uint8_t> merge_batches() {
    std::vector<std::uint8_t> body;
    for (const log::BatchView batch : batches_) {
      if (batch.get_header().kind == log::BatchKind::kRecords)
        body.insert(body.end(), batch.get_body().begin(), batch.get_body().end());
    }
    return log::build_batch({.position = {1, 2}}, body);
  }

  ConcurrentNat primary_{GetParam()};
  std::vector<log::BatchView> batches_;
};

TEST_P(ReplayTest, GivesTheSameDigestOnAnyThreadCount) {
  std::vector<nat::NatEvent> events;
  for (const log::BatchView batch : batches_) nat::extract_events(batch, events);
  ASSERT_GT(std::ranges::count(events, nat::NatEventKind::kPortsReleased, &nat::NatEvent::kind), 10);
  const auto merged = merge_batches();
  ASSERT_GT(merged.size(), std::size_t{16} * 65536);
  for (const auto& log : {batches_, std::vector{batches_[0], log::BatchView(merged.data())}}) {
    for (const std::size_t thread_count : {1, 4, 16}) {
      nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(Replayer(replica).replay(log, {.thread_count = thread_count}));
      EXPECT_EQ(replica.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";
      fold_counters(replica.counters, log);
      EXPECT_EQ(count_packets(replica), primary_.passed_count);

      nat::NatState restarted(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(load_disk_batches(restarted, log, {.thread_count = thread_count}));
      EXPECT_EQ(restarted.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";
    }
  }
}

TEST_P(ReplayTest, GivesAnotherDigestIfTheOrderIsIgnored) {
  const mutants::ScopedMutant mutant("ignore_recorded_order");
  nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  const auto merged = merge_batches();
  ASSERT_TRUE(
      Replayer(replica).replay(std::vector{batches_[0], log::BatchView(merged.data())}, {.thread_count = 4}));
  EXPECT_NE(replica.compute_digest(), primary_.state.compute_digest());
}

// The creations are in the first stream, so replay runs them before the removals that made room for them.
TEST(ReplayOfAFullTable, SurvivesABatchThatReplacesEveryConnection) {
  const nat::NatLayout layout{.inside_prefixes = {{Ipv4Address{0x64400000}, 16}}, .max_connections = 1000};
  nat::NatState primary(layout, 2);
  log::BatchLog log(std::size_t{1} << 20);
  log::Sequencer sequencer(2, log::Stream::kMaxCapacityBytes);
  sequencer.open_batch(1);
  const auto policy = nat::derive_policy(primary, {.external_prefixes = {{Ipv4Address{0xC6120000}, 28}}}, {});
  nat::append_policy(primary, sequencer, log, {.position = {1, 0}}, policy,
                     nat::encode_policy(policy->get_data()));
  nat::Executor creator(primary, sequencer.get_stream(0), 0);
  nat::Executor remover(primary, sequencer.get_stream(1), 1);
  std::uint32_t inside_address = 0x64400000;
  for (const GroupTimeMs now : {GroupTimeMs{1}, GroupTimeMs{1'000'000}}) {
    nat::Sweeper(remover, 0, 1, 0).sweep_all(now);
    for (std::uint32_t index = 0; index < layout.max_connections; ++index) {
      const packet::FlowKey key{{++inside_address}, {0xC6130001}, 5000, 443, packet::Protocol::kUdp};
      ASSERT_EQ(creator.process({key}, now, true).drop_reason, packet::DropReason::kNone);
    }
    sequencer.seal_batch({.position = {1, 0}}, log);
  }
  nat::NatState replica(layout, 2);
  ASSERT_TRUE(Replayer(replica).replay(std::vector{log.get_batch(1), log.get_batch(2), log.get_batch(3)}));
  EXPECT_EQ(replica.compute_digest(), primary.compute_digest());
}

TEST_P(ReplayTest, ReportsADecisionThatDiffersFromTheLog) {
  auto data = primary_.state.get_policy().get_data();
  data.hash_key[0] ^= 1;
  const auto barrier = log::build_batch(batches_[0].get_header(), nat::encode_policy(data));
  batches_[0] = log::BatchView(barrier.data());
  nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  EXPECT_FALSE(Replayer(replica).replay(batches_, {.thread_count = 4}));
}

INSTANTIATE_TEST_SUITE_P(Concurrent, ReplayTest,
                         testing::Values(nat::Filtering::kAddressAndPortDependent,
                                         nat::Filtering::kAddressDependent,
                                         nat::Filtering::kEndpointIndependent));

}  // namespace
}  // namespace ftnat::recovery
