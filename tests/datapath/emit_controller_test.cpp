#include "datapath/emit_controller.h"

#include <gtest/gtest.h>

namespace ftnat::datapath {
namespace {

TEST(EmitController, NeedsALeaseAndTheFenceOfTheCurrentEpoch) {
  EmitController controller(config::ReplicationConfig{});
  const EmitPermission& permission = controller.get_permission();
  controller.begin_epoch(6);
  controller.set_lease_deadline(100);
  controller.confirm_fence(3);  // A late answer for an earlier epoch.
  EXPECT_FALSE(permission.may_emit(99));
  controller.confirm_fence(6);
  EXPECT_TRUE(permission.may_emit(99));
  EXPECT_FALSE(permission.may_emit(100));
  controller.end_epoch();
  EXPECT_FALSE(permission.may_emit(99));
}

TEST(EmitController, ReleasesOnlyWhatCommitsInItsOwnEpoch) {
  EmitController controller(config::ReplicationConfig{});
  controller.begin_epoch(3);
  controller.set_committed_batch(10);
  controller.end_epoch();
  controller.set_committed_batch(20);
  EXPECT_EQ(controller.get_permission().get_released_batch(), 10U);
  controller.begin_epoch(6);
  EXPECT_EQ(controller.get_permission().get_released_batch(), 0U);
}

TEST(EmitController, WithWaitForDiskABatchMustBeCommittedAndSynced) {
  EmitController controller(config::ReplicationConfig{.wait_for_disk = true});
  const EmitPermission& permission = controller.get_permission();
  controller.begin_epoch(3);
  controller.set_committed_batch(10);
  EXPECT_EQ(permission.get_released_batch(), 0U);
  controller.set_synced_batch(7);
  controller.set_synced_batch(5);
  EXPECT_EQ(permission.get_released_batch(), 7U);
  controller.set_synced_batch(12);
  EXPECT_EQ(permission.get_released_batch(), 10U);
}

TEST(EmitController, WithoutReplicationNothingIsHeld) {
  EmitController controller(config::ReplicationConfig{.enabled = false});
  controller.begin_epoch(3);
  controller.set_committed_batch(1);
  EXPECT_GE(controller.get_permission().get_released_batch(), kMaxBatchIndex);
}

}  // namespace
}  // namespace ftnat::datapath
