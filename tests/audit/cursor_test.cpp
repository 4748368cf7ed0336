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

}  // namespace
}  // namespace ftnat::audit
