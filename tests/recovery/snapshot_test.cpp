#include <gtest/gtest.h>

#include <future>

#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/concurrent_nat.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

// Takes a snapshot while the workers run. The scan starts late, so that many rows come from pre-images.
std::vector<std::uint8_t> take_snapshot_under_load(ConcurrentNat& primary, std::uint64_t seed,
                                                   BatchIndex base) {
  std::optional<SnapshotScanner> scanner;
  std::future<std::vector<std::uint8_t>> snapshot;
  const std::uint64_t start_count = primary.passed_count;
  const auto start_scan = [&] {
    if (scanner || primary.passed_count < start_count + 1000) return;
    scanner.emplace(primary.state, 0,
                    SnapshotInfo{.position = {1, primary.sequencer.get_open_batch()}, .base_batch = base});
    primary.seal_batch();
    snapshot = std::async(std::launch::async, [&] {
      primary.wait_for_running_inputs();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      return scan_snapshot(*scanner);
    });
  };
  primary.run_workers(seed, 1500, start_scan);
  start_scan();
  return snapshot.get();
}

std::uint64_t compute_digest_at(const ConcurrentNat& primary, BatchIndex cut) {
  nat::NatState state(primary.state.layout, 1);
  EXPECT_TRUE(Replayer(state).replay(primary.get_batches(0, cut)));
  return state.compute_digest();
}

TEST(ConcurrentSnapshotTest, FullAndIncrementalSnapshotsEqualTheStateAtTheirCut) {
  ConcurrentNat primary(nat::Filtering::kAddressDependent);
  std::vector<std::vector<std::uint8_t>> chain;
  BatchIndex cut = 0;
  for (std::uint64_t round = 0; round < 4; ++round) {
    chain.push_back(take_snapshot_under_load(primary, 100 * round, cut));
    for (const bool is_restart : {false, true}) {
      nat::NatState replica(primary.state.layout, 4);
      for (const auto& snapshot : chain) {
        SnapshotLoader loader(replica);
        loader.load_snapshot(snapshot, 4);
        cut = loader.get_info().position.batch;
      }
      ASSERT_TRUE(replica.rebuild_derived_state(4));
      EXPECT_EQ(replica.compute_digest(), compute_digest_at(primary, cut));
      const auto batches = primary.get_batches(cut, primary.log.get_last_batch());
      ASSERT_TRUE(is_restart ? load_disk_batches(replica, batches, {.thread_count = 4})
                             : Replayer(replica).replay(batches, {.thread_count = 4}));
      EXPECT_EQ(replica.compute_digest(), primary.state.compute_digest());
      EXPECT_EQ(replica.slots.get_used_count(), primary.state.slots.get_used_count());
    }
  }
}

TEST(SnapshotTest, RejectsEveryTruncationAndBitFlip) {
  ConcurrentNat primary(nat::Filtering::kAddressAndPortDependent);
  primary.run_workers(1, 20);
  SnapshotScanner scanner(primary.state, 0, {.position = primary.log.get_position()});
  const auto snapshot = scan_snapshot(scanner);
  nat::NatState replica(primary.state.layout, 1);
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    auto corrupt = snapshot;
    corrupt[random() % corrupt.size()] ^= 1U << (random() % 8);
    EXPECT_THROW(SnapshotLoader(replica).load_snapshot(corrupt), SnapshotError);
    EXPECT_THROW(SnapshotLoader(replica).load_snapshot(Bytes(snapshot).first(random() % snapshot.size())),
                 SnapshotError);
  }
  SnapshotLoader(replica).load_snapshot(snapshot);
  ASSERT_TRUE(replica.rebuild_derived_state(1));
  EXPECT_EQ(replica.compute_digest(), primary.state.compute_digest());
}

TEST(SnapshotTest, ARepeatedLoadCompilesNoRules) {
  ConcurrentNat primary(nat::Filtering::kAddressAndPortDependent);
  SnapshotScanner scanner(primary.state, 0, {.position = primary.log.get_position()});
  const auto snapshot = scan_snapshot(scanner);
  nat::NatState replica(primary.state.layout, 1);
  SnapshotLoader(replica).load_snapshot(snapshot);
  const auto first_policy = replica.share_policy();
  replica.clear();
  EXPECT_EQ(replica.share_policy(), nullptr);
  SnapshotLoader(replica).load_snapshot(snapshot);
  EXPECT_EQ(&replica.get_policy().get_firewall(), &first_policy->get_firewall());
}

TEST(SnapshotTest, RebuildRejectsAPortWithTwoInsideEndpoints) {
  ConcurrentNat primary(nat::Filtering::kAddressAndPortDependent);
  primary.run_workers(1, 20);
  SnapshotScanner scanner(primary.state, 0, {.position = primary.log.get_position()});
  nat::NatState replica(primary.state.layout, 1);
  SnapshotLoader(replica).load_snapshot(scan_snapshot(scanner));
  const std::uint32_t end_slot = replica.get_connection_end_slot();
  std::uint32_t slot = 1;
  while (replica.connections.load(slot).row.protocol == packet::Protocol::kNone) ++slot;
  nat::Connection duplicate = replica.connections.load(slot).row;
  duplicate.local_ports[0] = 9999;
  replica.slots.extend_to(end_slot + 1);
  replica.connections.restore(end_slot, duplicate, 1);
  EXPECT_FALSE(replica.rebuild_derived_state(1));
}

}  // namespace
}  // namespace ftnat::recovery
