#include "attach/routed/zebra_monitor.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

TEST(ZebraMonitor, FindsOnlyTheSocketOfZebra) {
  // The kernel, `ip monitor`, zebra's socket for interfaces, and another protocol.
  const std::string table =
      "sk               Eth Pid        Groups   Rmem     Wmem     Dump  Locks    Drops    Inode\n"
      "000000002ac62cb4 0   0          00000000 0        0        0     2        0        130525\n"
      "00000000d83c36ea 0   10629      9d8607f5 1        0        0     2        0        130545\n"
      "000000006e42be13 0   3321115320 11800111 2        0        0     2        0        130560\n"
      "000000006e42be14 15  10630      800405f5 4        0        0     2        0        130561\n";
  EXPECT_EQ(find_zebra_backlog_bytes(table), std::nullopt);
  EXPECT_EQ(
      find_zebra_backlog_bytes(
          table + "00000000d771aa36 0   10627      800405f5 1664     0        0     2        0        1\n"),
      1664);
}

TEST(ZebraMonitor, FindsOnlyTheListeningSocketOfBgpd) {
  const std::string table =
      "Num       RefCount Protocol Flags    Type St Inode Path\n"
      "000000002ac62cb4: 00000002 00000000 00010000 0001 01 4100 /run/frr/bfdd.vty\n"
      "00000000d83c36ea: 00000003 00000000 00000000 0001 03 4200 /run/frr/bgpd.vty\n";
  EXPECT_EQ(find_daemon_inode(table, "bgpd"), std::nullopt);
  EXPECT_EQ(
      find_daemon_inode(
          table + "000000006e42be13: 00000002 00000000 00010000 0001 01  4300 /run/frr/bgpd.vty\n", "bgpd"),
      4300);
}

TEST(ZebraMonitor, OnlyTheBgpdThatOutlivedAZebraIsOrphaned) {
  OrphanedBgpdDetector detector;
  const auto record_daemons = [&](bool has_zebra, std::optional<std::uint64_t> bgpd_inode) {
    detector.record_daemons(has_zebra, detector.needs_bgpd_inode(has_zebra) ? bgpd_inode : std::nullopt);
    return detector.is_orphaned();
  };
  EXPECT_FALSE(record_daemons(false, 1));  // bgpd starts first.
  EXPECT_FALSE(record_daemons(true, 1));
  EXPECT_TRUE(record_daemons(false, 1));
  EXPECT_TRUE(record_daemons(true, 1));  // zebra restarts alone.
  EXPECT_FALSE(record_daemons(true, 2));

  EXPECT_TRUE(record_daemons(false, 2));
  EXPECT_FALSE(record_daemons(false, 3));  // Both restart, bgpd first.
  EXPECT_FALSE(record_daemons(true, 3));
}

TEST(ZebraMonitor, AStallLastsWhileTheBacklogDoesNotShrink) {
  ZebraMonitor monitor;
  MonotonicNs now_ns = kSecondNs;
  const auto record_backlog = [&](std::uint64_t backlog_bytes, int interval_ms) {
    monitor.record_backlog(backlog_bytes, now_ns += convert_ms_to_ns(interval_ms));
    return convert_to_whole_ms(monitor.get_stall_ns());
  };
  EXPECT_EQ(record_backlog(800, 50), 0);
  EXPECT_FALSE(monitor.has_progress());  // So the rules of an earlier process stay.
  EXPECT_EQ(record_backlog(800, 50), 50);
  EXPECT_EQ(record_backlog(1600, 50), 100);
  EXPECT_EQ(record_backlog(1600, 5000), 200);  // A pause of the machine.
  EXPECT_EQ(record_backlog(800, 50), 0);
  EXPECT_TRUE(monitor.has_progress());
  EXPECT_EQ(record_backlog(0, 50), 0);
  EXPECT_EQ(record_backlog(0, 50), 0);
  EXPECT_TRUE(monitor.has_progress());
}

TEST(ZebraMonitor, AStalledZebraBlocksBgpUnlessTheGroupDependsOnTheNode) {
  ZebraMonitor monitor;
  for (int time_ms = 0; time_ms < 500; time_ms += 50) monitor.record_backlog(800, convert_ms_to_ns(time_ms));
  EXPECT_FALSE(monitor.should_block_bgp(false, true, NodeNeed::kReplaceable));
  EXPECT_TRUE(monitor.should_block_bgp(true, false, NodeNeed::kUseful));  // An earlier process blocked it.

  monitor.record_backlog(800, 500 * kMillisecondNs);
  EXPECT_TRUE(monitor.should_block_bgp(false, false, NodeNeed::kReplaceable));  // It could be killed next.
  EXPECT_FALSE(monitor.should_block_bgp(false, false, NodeNeed::kUseful));
  EXPECT_TRUE(monitor.should_block_bgp(false, true, NodeNeed::kUseful));
  EXPECT_FALSE(monitor.should_block_bgp(true, true, NodeNeed::kNeeded));

  monitor.record_backlog(0, 550 * kMillisecondNs);
  EXPECT_FALSE(monitor.should_block_bgp(true, true, NodeNeed::kReplaceable));
}

}  // namespace
}  // namespace ftnat::attach
