#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/mutants/mutant_switch.h"
#include "tests/recovery/concurrent_nat.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/record_parts.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {

namespace {

class ReplayTest : public testing::TestWithParam<nat::Filtering> {
 protected:
  void SetUp() override {
    primary_.run_workers(1, 5000);
    batches_ = primary_.get_batches(0, primary_.log.get_last_batch());
  }

  // Merges the record batches, as a log that was sealed late would be, as far as no slot is both freed and
  // reused in one. Replay then needs the recorded order throughout. Each slot's age becomes the least.
  std::vector<log::BatchView> merge_batches() {
    std::vector<log::BatchView> merged{batches_[0]};
    std::vector<std::uint8_t> body;
    std::set<std::uint32_t> freed_slots;
    const auto finish_batch = [&] {
      const log::BatchHeader header{.position = {1, BatchIndex{merged.size() + 1}}};
      merged.emplace_back(
          merged_bytes_.emplace_back(log::build_batch(header, std::exchange(body, {}))).data());
      freed_slots.clear();
    };
    for (const log::BatchView batch : std::span(batches_).subspan(1)) {
      std::vector<std::uint8_t> bytes(batch.get_body().begin(), batch.get_body().end());
      std::set<std::uint32_t> removed_slots;
      visit_slot_records(batch, [&](nat::RowRecordView record) {
        const nat::RowRecordHeader& header = record.get_header();
        const std::uint32_t slot = record.get_slot_part().slot;
        if (header.parts.connection_change == nat::ConnectionChange::kRemove) removed_slots.insert(slot);
        if (header.parts.connection_change != nat::ConnectionChange::kInsert) return;
        if (freed_slots.contains(slot)) finish_batch();
        const std::size_t offset =
            record.get_bytes().data() - batch.get_body().data() + header.get_slot_offset();
        std::ranges::copy(get_object_bytes(std::uint16_t{1}),
                          &bytes[offset + offsetof(nat::SlotPart, order)]);
      });
      freed_slots.merge(removed_slots);
      body.insert(body.end(), bytes.begin(), bytes.end());
    }
    finish_batch();
    return merged;
  }

  std::deque<std::vector<std::uint8_t>> merged_bytes_;
  ConcurrentNat primary_{GetParam()};
  std::vector<log::BatchView> batches_;
};

TEST_P(ReplayTest, GivesTheSameDigestOnAnyThreadCount) {
  std::vector<nat::NatEvent> events;
  for (const log::BatchView batch : batches_) nat::extract_events(batch, events);
  ASSERT_GT(std::ranges::count(events, nat::NatEventKind::kPortsReleased, &nat::NatEvent::kind), 10);
  ASSERT_GT(primary_.log.count_bytes_after(1), std::size_t{16} * 65536);  // Enough for every thread.
  for (const auto& log : {batches_, merge_batches()}) {
    for (const std::size_t thread_count : {1, 4, 16}) {
      nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(Replayer(replica).replay(log, {.thread_count = thread_count}));
      EXPECT_EQ(replica.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";
      fold_counters(replica.counters, log);
      EXPECT_EQ(count_packets(replica), primary_.passed_count);

      nat::NatState applier(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(Replayer(applier, ReplayMode::kApply)
                      .replay(log, {.thread_count = (thread_count + 1) / 2,
                                    .borrowed_thread_count = thread_count / 2}));
      EXPECT_EQ(applier.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";

      nat::NatState restarted(primary_.state.layout, ConcurrentNat::kWorkerCount);
      ASSERT_TRUE(load_disk_batches(restarted, log, {.thread_count = thread_count}));
      EXPECT_EQ(restarted.compute_digest(), primary_.state.compute_digest()) << thread_count << " threads";
    }
  }
}

TEST_P(ReplayTest, FailsOrGivesAnotherDigestIfTheOrderIsIgnored) {
  const mutants::ScopedMutant mutant("ignore_recorded_order");
  nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  EXPECT_FALSE(Replayer(replica).replay(merge_batches(), {.thread_count = 4}) &&
               replica.compute_digest() == primary_.state.compute_digest());
}

TEST_P(ReplayTest, FailsIfASlotsReuseDoesNotWaitForItsRemoval) {
  const mutants::ScopedMutant mutant("reuse_slot_before_removal");
  for (const ReplayMode mode : {ReplayMode::kExecute, ReplayMode::kApply}) {
    nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
    EXPECT_FALSE(Replayer(replica, mode).replay(batches_, {.always_divides = true}));
  }
}

// A later batch would make a new primary's connections wait for the disks, and an earlier one not wait.
// Returns the number of sets that are older than their subscriber's last change.
std::size_t compare_reservation_batches(const nat::NatState& primary, const nat::NatState& replica) {
  std::size_t older_set_count = 0;
  for (std::uint32_t subscriber = 0; subscriber < replica.get_numbering().get_count(); ++subscriber) {
    const auto [expected, batch] = primary.load_reservations(subscriber);
    const nat::Reservations applied = replica.load_reservations(subscriber).row;
    EXPECT_EQ(applied.unsynced_batch, expected.unsynced_batch);
    for (const std::size_t index : {0, 1}) {
      EXPECT_EQ(applied.sets[index].batch_low_bits, expected.sets[index].batch_low_bits);
      older_set_count +=
          expected.sets[index].bits != 0 && expected.sets[index].get_batch(batch) < batch ? 1 : 0;
    }
  }
  return older_set_count;
}

TEST(AppliedRows, EqualThePrimarysThroughReloadsAndRecoveries) {
  std::size_t older_set_count = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    RandomPrimary primary(
        RandomPrimary::create_layout(seed % 2 == 0 ? 64 : 2500, static_cast<nat::Filtering>(seed % 3)), seed);
    nat::NatState replica(primary.state.layout, 1);
    Replayer replayer(replica, ReplayMode::kApply);
    std::vector batches{primary.log.get_batch(1)};
    for (std::uint64_t step = 0; step < 300; ++step) {
      primary.run_step([&](log::BatchView batch) { batches.push_back(batch); });
      if (step % (1 + seed % 4) != 0) continue;
      ASSERT_TRUE(replayer.replay(std::exchange(batches, {}))) << seed;
      ASSERT_EQ(replica.compute_digest(), primary.state.compute_digest()) << seed;
      older_set_count += compare_reservation_batches(primary.state, replica);
    }
  }
  EXPECT_GT(older_set_count, 1000U);
}

TEST_P(ReplayTest, StoresTheLoggedRowsOfOtherRules) {
  auto data = primary_.state.get_policy().get_data();
  data.hash_key[0] ^= 1;  // These rules choose other ports.
  const auto barrier = log::build_batch(batches_[0].get_header(), nat::encode_policy(data));
  batches_[0] = log::BatchView(barrier.data());
  nat::NatState replica(primary_.state.layout, ConcurrentNat::kWorkerCount);
  replica.rules_id = nat::kRulesId + 1;
  ASSERT_TRUE(Replayer(replica).replay(batches_, {.thread_count = 4}));
  replica.install_policy(primary_.state.share_policy());
  EXPECT_EQ(replica.compute_digest(), primary_.state.compute_digest());
}

// The creations are in the first stream, so replay runs them before the removals that made room for them
// under the limit.
TEST(ReplayOfAFullTable, SurvivesABatchThatReplacesEveryConnection) {
  const nat::NatLayout layout{.max_connections = 1000};
  nat::NatState primary(layout, 2);
  log::BatchLog log(std::size_t{1} << 20);
  log::Sequencer sequencer(2, log::Stream::kMaxCapacityBytes);
  sequencer.open_batch(1);
  const auto policy = nat::derive_policy(primary,
                                         {.inside_prefixes = {{Ipv4Address{0x64400000}, 16}},
                                          .external_prefixes = {{Ipv4Address{0xC6120000}, 28}}},
                                         {});
  nat::append_policy(primary, sequencer, log, {.position = {1, 0}, .flags = nat::kRulesFlags}, policy,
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
    sequencer.seal_batch({.position = {1, 0}, .flags = nat::kRulesFlags}, log);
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

// On a log of one thread, since the sample may miss every new mapping of another.
TEST(AppliedRows, TheirSampleReportsADecisionThatDiffersFromTheLog) {
  RandomPrimary primary(RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), 1);
  auto data = primary.state.get_policy().get_data();
  data.hash_key[0] ^= 1;
  const auto barrier = log::build_batch(primary.log.get_batch(1).get_header(), nat::encode_policy(data));
  std::vector batches{log::BatchView(barrier.data())};
  for (int step = 0; step < 1000; ++step)
    primary.run_step([&](log::BatchView batch) { batches.push_back(batch); }, /*may_log_policy=*/false);
  nat::NatState unsampled(primary.state.layout, 1);
  EXPECT_TRUE(LogApplier(unsampled).apply_batches(batches));
  nat::NatState sampled(primary.state.layout, 1);
  EXPECT_FALSE(Replayer(sampled, ReplayMode::kApply).replay(batches));
}

INSTANTIATE_TEST_SUITE_P(Concurrent, ReplayTest,
                         testing::Values(nat::Filtering::kAddressAndPortDependent,
                                         nat::Filtering::kAddressDependent,
                                         nat::Filtering::kEndpointIndependent));

}  // namespace
}  // namespace ftnat::recovery
