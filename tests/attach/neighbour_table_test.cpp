#include "attach/segment/neighbour_table.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

constexpr port::NextHop kHop{{1}};
constexpr port::MacAddress kMac = {2, 0, 0, 0, 0, 1};
constexpr port::MacAddress kOtherMac = {2, 0, 0, 0, 0, 2};

TEST(NeighbourTable, RetriesARequestUntilItsTimeout) {
  NeighbourTable table;
  EXPECT_TRUE(table.look_up(kHop, 0).needs_request);
  EXPECT_FALSE(table.look_up(kHop, 0).needs_request);
  EXPECT_EQ(table.run_timers(NeighbourTable::kRetryIntervalNs), std::vector{kHop});
  const std::uint64_t version = table.get_version();
  EXPECT_TRUE(table.run_timers(NeighbourTable::kResolveTimeoutNs + 1).empty());
  EXPECT_NE(table.get_version(), version);
  EXPECT_TRUE(table.look_up(kHop, NeighbourTable::kResolveTimeoutNs + 1).needs_request);
}

TEST(NeighbourTable, UnrequestedPacketUpdatesButDoesNotCreate) {
  NeighbourTable table;
  table.learn(kHop, kMac, false, 0);
  EXPECT_FALSE(table.look_up(kHop, 0).mac);
  table.learn(kHop, kMac, false, 0);
  EXPECT_EQ(table.look_up(kHop, 0).mac, kMac);
  const std::uint64_t version = table.get_version();
  table.learn(kHop, kOtherMac, false, 0);
  EXPECT_NE(table.get_version(), version);
  EXPECT_EQ(table.look_up(kHop, 0).mac, kOtherMac);
  EXPECT_FALSE(table.look_up({kHop.address, {port::make_vlan_tag(port::kEtherTypeVlan, 5)}}, 0).mac);
}

TEST(NeighbourTable, RefreshesAUsedEntryAndExpiresAnIdleOne) {
  NeighbourTable table;
  table.learn(kHop, kMac, true, 0);
  const MonotonicNs time = 2 * NeighbourTable::kRefreshIntervalNs;
  EXPECT_TRUE(table.run_timers(time).empty());
  EXPECT_EQ(table.look_up(kHop, time).mac, kMac);
  EXPECT_EQ(table.run_timers(time), std::vector{kHop});
  table.run_timers(time + NeighbourTable::kIdleTimeoutNs + 1);
  EXPECT_FALSE(table.look_up(kHop, time + NeighbourTable::kIdleTimeoutNs + 1).mac);
}

TEST(NeighbourTable, BoundsTheRequestsOfAScan) {
  NeighbourTable table;
  std::size_t request_count = 0;
  for (std::uint32_t address = 0; address < 100'000; ++address) {
    request_count += table.look_up({{address}}, 0).needs_request ? 1 : 0;
  }
  EXPECT_EQ(request_count, NeighbourTable::kMaxUnresolvedCount);
}

TEST(NeighbourTable, SilentNeighboursDoNotKeepOthersFromBeingResolved) {
  NeighbourTable table;
  std::size_t request_count = 0;
  for (std::uint32_t time_ms = 0; time_ms < 5000; time_ms += 50) {
    const MonotonicNs now = convert_ms_to_ns(time_ms);
    table.expire_first_requests(now);
    if (time_ms % 250 == 0) request_count += table.run_timers(now).size();
    for (std::uint32_t address = 0; address < 4000; ++address)
      request_count += table.look_up({{address}}, now).needs_request;
    if (time_ms < 250) continue;
    const port::NextHop hop{{100'000 + time_ms}};
    ASSERT_TRUE(table.look_up(hop, now).needs_request) << time_ms;
    table.learn(hop, kMac, false, now);
  }
  EXPECT_LE(request_count, 4000 + 20 * 1280);
}

TEST(NeighbourTable, SharesOnlyUsedEntriesAndAsksAgainAfterAConflict) {
  const port::NextHop hop{{1}};
  const port::MacAddress old_mac = {2, 1};
  const port::MacAddress new_mac = {2, 2};
  NeighbourTable table;
  const MonotonicNs now = 1000 * kSecondNs;
  table.add_shared_entry({hop, old_mac}, now);
  table.add_shared_entry({hop, new_mac}, now);
  EXPECT_TRUE(table.take_entries_to_share(now).empty() && table.run_timers(now).empty());
  EXPECT_EQ(table.look_up(hop, now).mac, new_mac);
  EXPECT_EQ(table.take_entries_to_share(now).size(), 1U);
  EXPECT_TRUE(table.take_entries_to_share(now).empty());
  table.learn(hop, new_mac, false, now);
  table.add_shared_entry({hop, old_mac}, now);
  EXPECT_EQ(table.look_up(hop, now).mac, new_mac);
  EXPECT_EQ(table.run_timers(now), std::vector{hop});
  table.run_timers(now + 2 * NeighbourTable::kIdleTimeoutNs);
  EXPECT_FALSE(table.look_up(hop, now + 2 * NeighbourTable::kIdleTimeoutNs).mac);
}

}  // namespace
}  // namespace ftnat::attach
