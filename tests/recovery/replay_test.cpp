#include <gtest/gtest.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat {

std::string_view enabled_mutation;
bool is_mutation_enabled(std::string_view name) { return name == enabled_mutation; }

namespace {

class ReplayTest : public testing::TestWithParam<Filtering> {
 protected:
  void SetUp() override {
    primary_.run_workers(1, 5000);
    batches_ = primary_.get_batches(0, primary_.log.get_last_batch());
  }
  void TearDown() override { enabled_mutation = {}; }

  // Merges the record batches into one, as a log that was sealed late would be. Replay then needs the
  // recorded order throughout, and the log is long enough for every thread.
  std::vector<std::uint8_t> merge_batches() {
    std::vector<std::uint8_t> body;
    for (const BatchView batch : batches_) {
      if (batch.get_header().kind == BatchKind::kRecords)
        body.insert(body.end(), batch.get_body().begin(), batch.get_body().end());
    }
    return build_batch({.position = {1, 2}}, body);
  }

  ConcurrentNat primary_{GetParam()};
  std::vector<BatchView> batches_;
};

TEST_P(ReplayTest, GivesTheSameDigestOnAnyThreadCount) {
  std::vector<NatEvent> events;
  for (const BatchView batch : batches_) extract_events(batch, events);
  ASSERT_GT(std::ranges::count(events, NatEventKind::kPortsReleased, &NatEvent::kind), 10);
  const auto merged = merge_batches();
  ASSERT_GT(merged.size(), std::size_t{16} * 65536);
  for (const auto& log : {batches_, std::vector{batches_[0], BatchView(merged.data())}}) {
    for (const std::size_t thread_count : {1, 4, 16}) {
      NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(Replayer(replica).replay(log, {.thread_count = thread_count}));
      EXPECT_EQ(replica.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";
      fold_counters(replica.counters, log);
      EXPECT_EQ(count_packets(replica), primary_.passed_count);
    }
  }
}

TEST_P(ReplayTest, GivesAnotherDigestIfTheOrderIsIgnored) {
  enabled_mutation = "ignore_recorded_order";
  NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  const auto merged = merge_batches();
  ASSERT_TRUE(
      Replayer(replica).replay(std::vector{batches_[0], BatchView(merged.data())}, {.thread_count = 4}));
  EXPECT_NE(replica.compute_digest(), primary_.state.compute_digest());
}

// The creations are in the first stream, so replay runs them before the removals that made room for them.
TEST(ReplayOfAFullTable, SurvivesABatchThatReplacesEveryConnection) {
  const NatLayout layout{.inside_prefixes = {{Ipv4Address{0x64400000}, 16}}, .max_connections = 1000};
  NatState primary(layout, 2);
  BatchLog log(std::size_t{1} << 20);
  Sequencer sequencer(2, Stream::kMaxCapacityBytes);
  sequencer.open_batch(1);
  const auto policy = derive_policy(primary, {.external_prefixes = {{Ipv4Address{0xC6120000}, 28}}}, {});
  append_policy(primary, sequencer, log, {.position = {1, 0}}, policy, encode_policy(policy->get_data()));
  Executor creator(primary, sequencer.get_stream(0), 0);
  Executor remover(primary, sequencer.get_stream(1), 1);
  std::uint32_t inside_address = 0x64400000;
  for (const GroupTimeMs now : {1, 1'000'000}) {
    Sweeper(remover, 0, 1, 0).sweep_all(now);
    for (std::uint32_t index = 0; index < layout.max_connections; ++index) {
      const FlowKey key{{++inside_address}, {0xC6130001}, 5000, 443, Protocol::kUdp};
      ASSERT_EQ(creator.process({key}, now, true).drop_reason, DropReason::kNone);
    }
    sequencer.seal_batch({.position = {1, 0}}, log);
  }
  NatState replica(layout, 2);
  ASSERT_TRUE(Replayer(replica).replay(std::vector{log.get_batch(1), log.get_batch(2), log.get_batch(3)}));
  EXPECT_EQ(replica.compute_digest(), primary.compute_digest());
}

TEST_P(ReplayTest, ReportsADecisionThatDiffersFromTheLog) {
  auto data = primary_.state.get_policy().get_data();
  data.hash_key[0] ^= 1;
  const auto barrier = build_batch(batches_[0].get_header(), encode_policy(data));
  batches_[0] = BatchView(barrier.data());
  NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  EXPECT_FALSE(Replayer(replica).replay(batches_, {.thread_count = 4}));
}

INSTANTIATE_TEST_SUITE_P(Concurrent, ReplayTest,
                         testing::Values(Filtering::kAddressAndPortDependent, Filtering::kAddressDependent,
                                         Filtering::kEndpointIndependent));

}  // namespace
}  // namespace ftnat
