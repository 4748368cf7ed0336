#include "nat/state/connection.h"

#include <gtest/gtest.h>

namespace ftnat::test {
namespace {

TEST(Connection, AOneWayInboundStreamIsSteadyUntilItsDeadline) {
  const nat::TimeoutTable timeouts = nat::build_timeout_table({});
  const packet::FlowInput inbound{{.side = Side::kOutside}};
  nat::Connection row{.protocol = packet::Protocol::kUdp};
  row.open(inbound, 0, timeouts);
  EXPECT_TRUE(row.is_steady_without_hint(inbound, 1, timeouts));
  EXPECT_FALSE(row.is_steady(inbound, GroupTimeMs{row.deadline_ms}, timeouts));
  EXPECT_FALSE(row.is_steady({{.side = Side::kInside}}, 1, timeouts));
}

}  // namespace
}  // namespace ftnat::test
