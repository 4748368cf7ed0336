#include <gtest/gtest.h>

#include "audit/audit_cursor.h"

namespace ftnat::audit {
namespace {

// The trail takes each event of a policy batch for a static port, and syncs its label for each such batch.
TEST(AuditCursor, HeldBatchesMoveToTheRecoverysBranchAndKeepTheirKind) {
  AuditCursor cursor;
  const log::BatchHeader tail{.position = {3, 1}};
  cursor.hold_batch({tail});
  log::BatchHeader recovery{.position = {1005, 2}};
  recovery.kind = log::BatchKind::kPolicy;
  recovery.flags = log::make_batch_flags(0, /*follows_recovery=*/true, 1000);
  const std::vector<BatchEvents> held = cursor.advance_to(recovery);
  ASSERT_EQ(held.size(), 1U);
  EXPECT_EQ(held[0].header.get_branch_id(), recovery.get_branch_id());
  EXPECT_EQ(held[0].header.position, tail.position);
  EXPECT_EQ(held[0].header.kind, tail.kind);
}

TEST(AuditCursor, AdoptsNoBatchesOfAnotherLog) {
  AuditCursor sender;
  sender.hold_batch({{.position = {3, 1}}});
  sender.hold_batch({{.position = {3, 2}}});
  AuditCursor receiver;
  receiver.skip_to({4, 2}, /*is_from_disk=*/false);
  EXPECT_FALSE(receiver.adopt_held_batches(sender.encode_state()));
  EXPECT_TRUE(receiver.advance_to({.position = {4, 3}}).empty());
}

TEST(AuditCursor, ASnapshotAtARecoverysOriginNamesTheParentBranch) {
  const log::BatchHeader origin{.position = {3, 2}, .flags = log::make_batch_flags(0, false, 500)};
  const log::BatchHeader recovery{.position = {1005, 3}, .flags = log::make_batch_flags(0, true, 1000)};
  AuditCursor sender;
  sender.advance_to(origin);
  AuditCursor receiver;
  receiver.skip_to(origin.position, /*is_from_disk=*/false);
  EXPECT_EQ(receiver.adopt_held_batches(sender.encode_state(std::vector<BatchEvents>{{recovery}})),
            get_trail_position(origin.position, origin.get_branch_id()));
  EXPECT_TRUE(receiver.advance_to(recovery).empty());
}

TEST(AuditCursor, AdoptedBatchesMoveToTheBranchOfARecoveryAmongThem) {
  const log::BatchHeader tail{.position = {3, 2}, .flags = log::make_batch_flags(0, false, 500)};
  const log::BatchHeader recovery{.position = {1005, 3}, .flags = log::make_batch_flags(0, true, 1000)};
  AuditCursor sender;
  sender.skip_to({3, 1}, /*is_from_disk=*/false);
  sender.hold_batch({tail});
  sender.hold_batch({recovery});
  AuditCursor receiver;
  receiver.skip_to(recovery.position, /*is_from_disk=*/false);
  EXPECT_EQ(receiver.adopt_held_batches(sender.encode_state()),
            get_trail_position({3, 1}, tail.get_branch_id()));
  const std::vector<BatchEvents> held = receiver.advance_to(
      {.position = {1005, 4}, .flags = log::make_batch_flags(recovery.get_branch_id(), false, 1001)});
  ASSERT_EQ(held.size(), 2U);
  EXPECT_EQ(held[0].header.get_branch_id(), recovery.get_branch_id());
}

}  // namespace
}  // namespace ftnat::audit
