// The rows of IPv6 prefixes and hosts reach every other state, while their slots are reused.
#include <gtest/gtest.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/snapshot_diff.h"
#include "recovery/state_loader.h"
#include "tests/base/test_support.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

class BindingsTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void run_steps(int count) {
    while (count-- > 0) primary_.run_step([&](log::BatchView batch) { batches_.push_back(batch); });
  }
  void TearDown() override {
    std::uint32_t max_sequence = 0;
    for (std::uint32_t slot = 0; slot < primary_.state.bindings.hosts.get_slot_count(); ++slot)
      max_sequence = std::max(max_sequence, primary_.state.bindings.hosts.load(slot).row.sequence);
    EXPECT_GE(max_sequence, 10U) << "too few reuses of a host's slot";
  }

  const nat::NatLayout layout_ =
      RandomPrimary::create_layout(64, static_cast<nat::Filtering>(GetParam() % 3));
  RandomPrimary primary_{layout_, RandomPrimary::kFirstIpv6Seed + GetParam()};
  std::vector<log::BatchView> batches_{primary_.log.get_batch(1)};
};

TEST_P(BindingsTest, ReplayInLanesOrdersTheReuseOfSlots) {
  run_steps(100);
  // Only a long round is divided among lanes, and a policy batch ends a round.
  for (int step = 0; step < 500; ++step)
    primary_.run_step([&](log::BatchView batch) { batches_.push_back(batch); }, /*may_log_policy=*/false);
  for (const ReplayMode mode : {ReplayMode::kApply, ReplayMode::kExecute}) {
    for (const std::size_t thread_count : {1, 4}) {
      nat::NatState replica(layout_, 4);
      ASSERT_TRUE(
          Replayer(replica, mode).replay(batches_, {.thread_count = thread_count, .always_divides = true}));
      EXPECT_EQ(replica.compute_digest(), primary_.state.compute_digest());
    }
  }
}

TEST_P(BindingsTest, SnapshotDifferencesRelinkTheRows) {
  nat::NatState replica(layout_, 1);
  ASSERT_TRUE(Replayer(replica).replay(batches_));
  const ReplayOptions options;
  for (int round = 0; round < 30; ++round) {
    run_steps(1 + round);
    SnapshotScanner scanner(primary_.state, 1, {.position = primary_.log.get_position()});
    const auto snapshot = scan_snapshot(scanner);
    SnapshotDiff diff(replica);
    diff.compute(snapshot, 1);
    ASSERT_TRUE(diff.apply([&]() -> const ReplayOptions& { return options; }));
    ASSERT_EQ(replica.compute_digest(), primary_.state.compute_digest());
  }
}

TEST_P(BindingsTest, LogOnDiskLoadsWithoutInputs) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = open_directory(directory.get_path());
  DiskStore store(*files);
  store_snapshot(store, primary_.state, batches_.front());
  run_steps(400);
  for (const log::BatchView batch : std::span(batches_).subspan(1))
    store_batch(store, batch, /*keeps_counts=*/true);
  nat::NatState loaded(layout_, 1);
  EXPECT_EQ(
      load_state(*files, loaded, {}, [](LogPosition, log::BatchView, const nat::NatState&) {}).end.position,
      primary_.log.get_position());
  EXPECT_EQ(loaded.compute_digest(), primary_.state.compute_digest());
}

TEST_P(BindingsTest, ALogWithoutCountsHidesNoLaterTrafficOfAReusedSlot) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = open_directory(directory.get_path());
  DiskStore store(*files);
  store_snapshot(store, primary_.state, batches_.front());
  for (int step = 0; step < 400; ++step) {
    primary_.run_step([&](log::BatchView batch) {
      fold_counters(primary_.state.counters, std::span(&batch, 1));
      store_batch(store, batch, /*keeps_counts=*/false);
    });
  }
  nat::NatState loaded(layout_, 1);
  load_state(*files, loaded, {}, [](LogPosition, log::BatchView, const nat::NatState&) {});
  const nat::Policy& policy = loaded.get_policy();
  std::size_t reused_count = 0;
  for (std::uint32_t slot = 1; slot < policy.get_prefix_end_slot(); ++slot) {
    if (loaded.bindings.prefixes.load(slot).row.counter_bases[0].packet_count == 0) continue;
    ++reused_count;
    const std::uint32_t subscriber = policy.get_prefix_subscriber(slot);
    const std::uint32_t index = nat::get_traffic_counter(subscriber, Side::kInside);
    const nat::CounterRow total = loaded.counters.load(index);
    loaded.counters.restore(index, {total.packet_count + 1, total.byte_count + 100});
    EXPECT_EQ(loaded.load_traffic(policy, subscriber, Side::kInside).byte_count, 100);
  }
  EXPECT_GT(reused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BindingsTest, testing::Range<std::uint64_t>(0, 6));

}  // namespace
}  // namespace ftnat::recovery
