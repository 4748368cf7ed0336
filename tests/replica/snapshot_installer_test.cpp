#include "recovery/snapshot_loader.h"
#include "tests/recovery/concurrent_nat.h"
#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

class SnapshotInstallerTest : public testing::Test {
 protected:
  void SetUp() override {
    primary_.open_epoch(1);
    reset_replica();
  }
  void reset_replica() {
    log_id_ = installer_.try_reset(primary_.log.get_position()).value_or(0);
    ASSERT_NE(log_id_, 0);
  }
  // Seals a batch of one packet on the primary, and returns the snapshot at it.
  std::vector<std::uint8_t> advance_primary(BatchIndex base_batch = 0) {
    primary_.send_packet(next_source_port_++);
    EXPECT_TRUE(primary_.writer.seal_batch());
    primary_.step_follower();
    recovery::SnapshotScanner scanner(primary_.rows, 0,
                                      {.position = primary_.log.get_position(), .base_batch = base_batch});
    return scan_snapshot(scanner);
  }
  recovery::SnapshotInfo load_rows(Bytes snapshot) {
    recovery::SnapshotLoader loader(replica_.rows);
    EXPECT_TRUE(state_.write_rows(log_id_, [&] {
      loader.load_snapshot(snapshot);
      ASSERT_TRUE(replica_.rows.rebuild_derived_state(1));
    }));
    return loader.get_info();
  }
  void fetch_state() {
    const recovery::SnapshotInfo info = load_rows(advance_primary());
    replica_.receive_log(primary_);
    ASSERT_TRUE(installer_.adopt_state(log_id_, info));
    replica_.step_follower();
  }
  void expect_state_of_primary() {
    replica_.commit_log();
    replica_.step_follower();
    EXPECT_EQ(state_.get_status(), group::StateStatus::kReady);
    EXPECT_EQ(replica_.rows.compute_digest(), primary_.rows.compute_digest());
    EXPECT_EQ(replica_.get_packet_count(), primary_.get_packet_count());
    EXPECT_EQ(replica_.log.get_evictable_batch(), primary_.log.get_last_batch());
  }

  LogNode primary_;
  LogNode replica_{config::Standby::kCold};
  ReplicaState& state_ = replica_.follower.state;
  transfer::SnapshotInstaller& installer_ = replica_.follower.installer;
  std::uint64_t log_id_ = 0;
  std::uint16_t next_source_port_ = 1000;
};

TEST_F(SnapshotInstallerTest, ResetEndsAllAccessUnderTheEarlierIdentity) {
  fetch_state();
  replica_.commit_log();
  const StateIdentity identity = state_.get_identity();
  reset_replica();
  EXPECT_FALSE(state_.read_rows(identity, [] {}));
  EXPECT_FALSE(state_.read_rows(state_.get_identity(), [] {}));
  EXPECT_FALSE(state_.write_rows(identity.log_id, [] {}));
  EXPECT_FALSE(installer_.get_held_snapshot());
  EXPECT_EQ(replica_.follower.dispatcher.get_committed_batch(), 0);
  EXPECT_EQ(replica_.audit_sink.skipped_position, primary_.log.get_position());
  installer_.report_failed_fetch(identity.log_id);
  replica_.step_follower();
  EXPECT_EQ(state_.get_status(), group::StateStatus::kLoading);
  EXPECT_FALSE(replica_.audit_sink.has_group());
  installer_.report_failed_fetch(log_id_);
  EXPECT_EQ(state_.get_status(), group::StateStatus::kMissing);
}

TEST_F(SnapshotInstallerTest, AdoptsRowsOnlyAtACutOfItsLog) {
  const recovery::SnapshotInfo info = load_rows(advance_primary());
  EXPECT_FALSE(installer_.adopt_state(log_id_, info));
  replica_.receive_log(primary_);
  recovery::SnapshotInfo other_epoch_info = info;
  other_epoch_info.position.epoch = 2;
  EXPECT_FALSE(installer_.adopt_state(log_id_, other_epoch_info));
  EXPECT_FALSE(installer_.adopt_state(log_id_ + 1, info));
  ASSERT_TRUE(installer_.adopt_state(log_id_, info));
  expect_state_of_primary();
}

TEST_F(SnapshotInstallerTest, AnIncrementReplacesReplayAndFolding) {
  fetch_state();
  const auto increment = advance_primary(state_.get_applied_batch());
  replica_.receive_log(primary_);
  installer_.compare_snapshot(increment);
  ASSERT_TRUE(installer_.update_state(log_id_));
  expect_state_of_primary();
  EXPECT_EQ(replica_.follower.replay.get_replayed_record_count(), 0);
  EXPECT_EQ(replica_.follower.replay.compute_lag_ratio(), 0);
}

TEST_F(SnapshotInstallerTest, RefusesAnIncrementOfASnapshotThatItDoesNotHold) {
  fetch_state();
  advance_primary();
  const auto increment = advance_primary(primary_.log.get_last_batch());
  replica_.receive_log(primary_);
  installer_.compare_snapshot(increment);
  EXPECT_FALSE(installer_.update_state(log_id_));
}

// Replay chooses its own slots, so the primary's increments no longer apply.
TEST_F(SnapshotInstallerTest, HoldsNoSnapshotAfterReplay) {
  fetch_state();
  advance_primary();
  replica_.receive_log(primary_);
  EXPECT_TRUE(installer_.get_held_snapshot());
  ASSERT_TRUE(replica_.follower.replay.replay_to_end());
  EXPECT_FALSE(installer_.get_held_snapshot());
  const auto increment = advance_primary(state_.get_applied_batch());
  replica_.receive_log(primary_);
  installer_.compare_snapshot(increment);
  EXPECT_FALSE(installer_.update_state(log_id_));
}

TEST_F(SnapshotInstallerTest, RefusesAnUpdateIfAPromotionFollowsTheComparison) {
  fetch_state();
  const auto snapshot = advance_primary();
  replica_.receive_log(primary_);
  installer_.compare_snapshot(snapshot);
  replica_.start_epoch(2);
  EXPECT_FALSE(installer_.update_state(log_id_));
}

TEST_F(SnapshotInstallerTest, RefusesAnUpdateOnceAPromotionIsRequested) {
  fetch_state();
  const auto snapshot = advance_primary();
  replica_.receive_log(primary_);
  replica_.start_epoch(2);
  installer_.compare_snapshot(snapshot);
  EXPECT_FALSE(installer_.update_state(log_id_));
}

}  // namespace
}  // namespace ftnat::replica
