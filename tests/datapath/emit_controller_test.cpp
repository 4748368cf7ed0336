#include "datapath/emit_controller.h"

#include <gtest/gtest.h>

namespace ftnat::datapath {
namespace {

class EmitControllerTest : public testing::Test {
 protected:
  // Batches 1 to 10 are of epoch 3, and 11 to 20 of epoch 6.
  EmitControllerTest() {
    for (BatchIndex batch = 1; batch <= 20; ++batch) {
      const auto bytes = log::build_batch({.position = {Epoch{batch <= 10 ? 3U : 6U}, batch}}, {});
      FTNAT_ASSERT(log_.append(log::BatchView(bytes.data())));
    }
  }

  const ForwardingLimits limits_;
  log::BatchLog log_{std::size_t{1} << 16};
};

TEST_F(EmitControllerTest, ALeaseRunsFromTheStartOfItsBarrier) {
  EmitController controller({}, limits_, log_);
  const EmitPermission& permission = controller.get_permission();
  EXPECT_FALSE(permission.has_lease(100));
  controller.set_read_barrier(group::ReadBarrier{100, 7 * kSecondNs});
  EXPECT_TRUE(permission.has_lease(99 + limits_.get_usable_lease_ns()));
  EXPECT_FALSE(permission.has_lease(100 + limits_.get_usable_lease_ns()));
  EXPECT_EQ(permission.estimate_group_time(100 + 400 * kMillisecondNs), 7408U);
  controller.revoke_all();
  EXPECT_FALSE(permission.has_lease(100));
}

// A worker reads its clock and is descheduled. The group clock then stands still for 50 ms of an outage.
TEST_F(EmitControllerTest, ALaterBarrierDoesNotMoveAGroupTimeBack) {
  EmitController controller({}, limits_, log_);
  controller.set_read_barrier(group::ReadBarrier{kSecondNs, 7 * kSecondNs});
  const GroupTimeMs arrival_ms = controller.get_permission().estimate_group_time(kSecondNs);
  controller.set_read_barrier(group::ReadBarrier{1200 * kMillisecondNs, 7150 * kMillisecondNs});
  EXPECT_GE(controller.get_permission().estimate_group_time(kSecondNs), arrival_ms);
}

TEST_F(EmitControllerTest, ReleasesOnlyWhatCommitsInItsOwnEpoch) {
  EmitController controller({}, limits_, log_);
  const EmitPermission& permission = controller.get_permission();
  controller.set_committed_batch(10);
  controller.release_batches(20);
  EXPECT_EQ(permission.get_released_batch(3), 10U);
  EXPECT_EQ(permission.get_released_batch(6), 0U);
  EXPECT_EQ(permission.get_readable_batch(), 10U);
  controller.set_committed_batch(20);
  controller.release_batches(15);
  EXPECT_EQ(permission.get_released_batch(3), 0U);
  EXPECT_EQ(permission.get_released_batch(6), 20U);
  EXPECT_EQ(permission.get_readable_batch(), 15U);
}

TEST_F(EmitControllerTest, WithWaitForDiskABatchMustBeCommittedAndSynced) {
  EmitController controller({.wait_for_disk = true}, limits_, log_);
  const auto release_after_sync = [&](BatchIndex synced_batch) {
    controller.set_durable_batch(synced_batch);
    controller.release_batches(20);
    return controller.get_permission().get_released_batch(3);
  };
  controller.set_committed_batch(10);
  EXPECT_EQ(release_after_sync(0), 0U);
  EXPECT_EQ(release_after_sync(7), 7U);
  EXPECT_EQ(release_after_sync(12), 10U);
}

TEST_F(EmitControllerTest, WithoutReplicationNothingIsHeld) {
  EmitController controller({.enabled = false}, limits_, log_);
  controller.set_committed_batch(1);
  controller.release_batches(1);
  EXPECT_EQ(controller.get_permission().get_released_batch(3), kMaxBatchIndex);
}

TEST_F(EmitControllerTest, ABatchIsReclaimableOnceNoStaleFrameCanLeave) {
  EmitController controller({}, limits_, log_);
  const MonotonicNs min_age_ns = limits_.read_lease_ns + limits_.get_max_emit_delay_ns();
  controller.set_committed_batch(10);
  controller.age_commits(0);
  controller.set_committed_batch(20);
  controller.age_commits(min_age_ns - 1);
  EXPECT_EQ(controller.get_permission().get_reclaimable_batch(), 0U);
  controller.age_commits(min_age_ns);
  EXPECT_EQ(controller.get_permission().get_reclaimable_batch(), 10U);
}

}  // namespace
}  // namespace ftnat::datapath
