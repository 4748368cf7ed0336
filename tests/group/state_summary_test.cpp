#include "group/state_summary.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ftnat::group {
namespace {

StateSummary create_migrated_state(LogPosition position, WallTimeMs branch_start_ms) {
  return {{.group_id = 1, .bootstrap_time_ms = branch_start_ms}, position, position, branch_start_ms};
}

// The peers went on to epoch 7 while the group stopped, and node 0 then ran alone in epoch 6.
TEST(StateSummaryTest, AMigratedStateDoesNotCoverOneWhoseBranchBeganLater) {
  const StateSummary peer = create_migrated_state({7, 100}, WallTimeMs{1000});
  const StateSummary lone = create_migrated_state({6, 900}, WallTimeMs{2000});
  EXPECT_FALSE(covers_state(1, peer, 0, lone));
  EXPECT_FALSE(covers_state(0, lone, 1, peer));
  EXPECT_NE(peer.history.get_lineage_id(), lone.history.get_lineage_id());
  for (const std::int64_t start_ms : {0, 500, 1000})
    EXPECT_TRUE(covers_state(1, peer, 0, create_migrated_state({6, 90}, WallTimeMs{start_ms})));
}

// Node 0 ran alone under 0.1.0 or 0.2.0 and crashed. Those files have no time of a branch's start.
TEST(StateSummaryTest, ExpectedFailureAPeerCoversTheLoneRunOfAnEarlyRelease) {
  const StateSummary peer = create_migrated_state({7, 100}, WallTimeMs{0});
  const StateSummary lone = create_migrated_state({6, 900}, WallTimeMs{0});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(covers_state(1, peer, 0, lone)), "covers_state");
}

}  // namespace
}  // namespace ftnat::group
