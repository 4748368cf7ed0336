#include "recovery/snapshot_diff.h"

#include <gtest/gtest.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/sample_history.h"

namespace ftnat::recovery {
namespace {

bool apply_snapshot(nat::NatState& state, Bytes snapshot) {
  static const ReplayOptions options{.thread_count = 4};
  SnapshotDiff diff(state);
  diff.compute(snapshot, options.thread_count);
  return diff.apply([]() -> const ReplayOptions& { return options; });
}

void load_snapshot(nat::NatState& state, Bytes snapshot) {
  SnapshotLoader(state).load_snapshot(snapshot);
  ASSERT_TRUE(state.rebuild_derived_state(1));
}

class SnapshotDiffTest : public testing::TestWithParam<nat::Filtering> {
 protected:
  // Runs the primary, and returns a snapshot of its state.
  std::vector<std::uint8_t> advance_primary(std::size_t input_count, BatchIndex base) {
    const BatchIndex start_batch = cut_;
    primary_.run_workers(cut_.get_value(), input_count);
    primary_.seal_batch();
    cut_ = primary_.log.get_last_batch();
    fold_counters(primary_.state.counters, primary_.get_batches(start_batch, cut_));
    SnapshotScanner scanner(primary_.state, 0, {.position = primary_.log.get_position(), .base_batch = base});
    return scan_snapshot(scanner);
  }

  void check_replica() {
    EXPECT_EQ(replica_.compute_digest(), primary_.state.compute_digest());
    EXPECT_EQ(replica_.slots.get_used_count(), primary_.state.slots.get_used_count());
    EXPECT_EQ(count_packets(replica_), count_packets(primary_.state));
  }

  ConcurrentNat primary_{GetParam()};
  nat::NatState replica_{primary_.state.layout, 4};
  BatchIndex cut_ = 0;
};

// Replay reads every index.
TEST_P(SnapshotDiffTest, TheStateIsReadyToReplayAfterEachSnapshot) {
  load_snapshot(replica_, advance_primary(100, 0));
  for (int round = 0; round < 3; ++round) {
    for (const std::size_t input_count : {10, 60, 300}) {
      ASSERT_TRUE(apply_snapshot(replica_, advance_primary(input_count, cut_)));
      check_replica();
    }
    const BatchIndex start_batch = cut_;
    advance_primary(300, 0);
    const auto batches = primary_.get_batches(start_batch, cut_);
    ASSERT_TRUE(Replayer(replica_).replay(batches, {.thread_count = 4}));
    fold_counters(replica_.counters, batches);
    check_replica();
    ASSERT_TRUE(apply_snapshot(replica_, advance_primary(20, 0)));
    check_replica();
  }
}

TEST_P(SnapshotDiffTest, ARunningSnapshotOfTheReplicaKeepsItsCut) {
  load_snapshot(replica_, advance_primary(100, 0));
  nat::NatState loaded(primary_.state.layout, 1);
  BatchIndex base = 0;
  for (const bool is_full : {false, true, false}) {
    const std::uint64_t expected_digest = replica_.compute_digest();
    const std::uint64_t expected_packet_count = count_packets(replica_);
    SnapshotScanner scanner(replica_, 0, {.position = {1, cut_}, .base_batch = std::exchange(base, cut_)});
    ASSERT_TRUE(apply_snapshot(replica_, advance_primary(100, is_full ? 0 : cut_)));
    ASSERT_TRUE(apply_snapshot(loaded, scan_snapshot(scanner)));
    EXPECT_EQ(loaded.compute_digest(), expected_digest);
    EXPECT_EQ(count_packets(loaded), expected_packet_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Filterings, SnapshotDiffTest,
                         testing::Values(nat::Filtering::kEndpointIndependent,
                                         nat::Filtering::kAddressDependent,
                                         nat::Filtering::kAddressAndPortDependent));

class SnapshotDiffHistoryTest : public testing::Test {
 protected:
  SnapshotDiffHistoryTest() {
    history_.run_batch();
    load_snapshot(replica_, history_.take_snapshot(0));
  }

  SampleHistory history_;
  nat::NatState replica_{SampleHistory::get_layout(), 1};
};

TEST_F(SnapshotDiffHistoryTest, InstallsAPolicyWithOtherAddresses) {
  nat::NatState& primary = history_.nat.get_state();
  for (std::uint32_t round = 1; round < 8; ++round) {
    const BatchIndex base = history_.nat.get_log().get_last_batch();
    nat::NatSettings settings = primary.get_policy().get_settings();
    settings.external_prefixes = {{Ipv4Address{0xC6120000 + 2 * (round / 2)}, 31}};
    history_.nat.reload(settings);
    history_.run_batch();
    ASSERT_TRUE(apply_snapshot(replica_, history_.take_snapshot(base)));
    EXPECT_EQ(replica_.compute_digest(), primary.compute_digest());
  }
  EXPECT_TRUE(Replayer(replica_).replay(std::array{history_.run_batch()}));
}

TEST_F(SnapshotDiffHistoryTest, ACorruptSnapshotChangesNothing) {
  const std::uint64_t expected_digest = replica_.compute_digest();
  history_.run_batch();
  const auto snapshot = history_.take_snapshot(0);
  for (std::size_t offset = 0; offset < snapshot.size(); offset += 37) {
    auto corrupt = snapshot;
    corrupt[offset] ^= 1;
    EXPECT_THROW(apply_snapshot(replica_, corrupt), SnapshotError);
    EXPECT_THROW(apply_snapshot(replica_, Bytes(snapshot).first(offset)), SnapshotError);
  }
  EXPECT_EQ(replica_.compute_digest(), expected_digest);
}

TEST_F(SnapshotDiffHistoryTest, RejectsABlockThatIsReleasedUnderAConnection) {
  nat::NatState& primary = history_.nat.get_state();
  std::uint32_t block = 0;
  while (primary.pool.count_bound_ports(block) == 0) ++block;
  primary.pool.blocks.restore(block, {}, 1);
  EXPECT_FALSE(apply_snapshot(replica_, history_.take_snapshot(0)));
}

}  // namespace
}  // namespace ftnat::recovery
