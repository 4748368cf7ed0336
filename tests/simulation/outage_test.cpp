// The group clock does not count an outage that the primary's process lives through.
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class OutageTest : public MemberTest {
 protected:
  static constexpr MonotonicNs kOutageNs = 5 * kSecondNs;

  explicit OutageTest(const WorldSettings& settings = {}) {
    start_group(settings);
    start_time_ms_ = get_committed_time_ms();
  }
  GroupTimeMs get_committed_time_ms() { return world_.log_checker.get_committed_batch().time.latest_ms; }
  // Expects that the clock has counted little more than one read lease, and runs again.
  void check_clock_after_outage() {
    const LogPosition position = world_.log_checker.get_committed_position();
    ASSERT_TRUE(world_.run_until(
        [&] { return world_.log_checker.get_committed_position().batch > position.batch + 50; }, kOutageNs));
    run_rounds(2);
    const GroupTimeMs resumed_ms = get_committed_time_ms();
    EXPECT_LT(resumed_ms, start_time_ms_ + 900);
    world_.scheduler.run_for(kSecondNs);
    EXPECT_GT(get_committed_time_ms(), resumed_ms + 900);
  }

  GroupTimeMs start_time_ms_ = 0;
};

TEST_F(OutageTest, AllLinksAreCut) {
  for (const NodeIndex node : {0, 1})
    world_.change_links(node, true, true, [](Link& link) { link.is_cut = true; });
  world_.scheduler.run_for(kOutageNs);
  world_.links = {};
  check_clock_after_outage();
}

TEST_F(OutageTest, OnlyTheHeartbeatsAreLost) {
  for (const NodeIndex node : {0, 1})
    world_.change_links(node, true, true, [](Link& link) { link.drops_datagrams = true; });
  world_.scheduler.run_for(kOutageNs);
  world_.links = {};
  check_clock_after_outage();
}

TEST_F(OutageTest, AllNodesArePaused) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).pause(kOutageNs);
  world_.scheduler.run_for(kOutageNs);
  check_clock_after_outage();
}

TEST_F(OutageTest, NoNodeHasATrafficPath) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).get_port().drop_carrier(kOutageNs);
  world_.scheduler.run_for(kOutageNs);
  check_clock_after_outage();
}

// The crash makes the primary scan for RSTs, which is no reason for the clock to run.
TEST_F(OutageTest, OneNodeCrashesAndTheOthersHaveNoTrafficPath) {
  get_process(2).crash();
  for (const NodeIndex node : {0, 1}) get_process(node).get_port().drop_carrier(kOutageNs);
  world_.scheduler.run_for(kOutageNs);
  check_clock_after_outage();
}

TEST_F(OutageTest, TheGatewaysPortIsDown) {
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    get_process(node).get_port().drop_carrier(kOutageNs, true);
  world_.scheduler.run_for(kOutageNs);
  check_clock_after_outage();
}

class OneSidedOutageTest : public OutageTest, public testing::WithParamInterface<bool> {
 protected:
  // The clock runs for one more read lease, which the UDP flows must outlast with their timeout of 400 ms.
  OneSidedOutageTest()
      : OutageTest({.limits = {.read_lease_ns = 200 * kMillisecondNs}, .waits_for_disk = GetParam()}) {}
};
INSTANTIATE_TEST_SUITE_P(WaitsForDisk, OneSidedOutageTest, testing::Bool());

TEST_P(OneSidedOutageTest, InboundPacketsAreServedButDoNotRunTheClock) {
  const auto count_packets = [&] {
    std::pair<std::uint64_t, std::uint64_t> counts;
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      const datapath::PacketStatistics statistics =
          get_process(node).get_components().workers.get_statistics();
      counts.first += statistics.emitted_count;
      counts.second += statistics.drop_counts[static_cast<std::size_t>(packet::DropReason::kHoldTimeout)];
    }
    return counts;
  };
  world_.disconnected_side = Side::kInside;
  world_.scheduler.run_for(kSecondNs);
  const auto [emitted_count, timeout_count] = count_packets();
  world_.scheduler.run_for(kSecondNs);
  EXPECT_GT(count_packets().first, emitted_count);
  EXPECT_EQ(count_packets().second, timeout_count);
  world_.disconnected_side.reset();
  check_clock_after_outage();
}

// Their connections would otherwise fill the table.
TEST_P(OneSidedOutageTest, OutboundPacketsRestartTheClock) {
  world_.disconnected_side = Side::kInside;
  world_.scheduler.run_for(kSecondNs);
  start_time_ms_ = get_committed_time_ms();
  world_.disconnected_side = Side::kOutside;
  world_.scheduler.run_for(kSecondNs);
  EXPECT_GT(get_committed_time_ms(), start_time_ms_ + 900);
}

TEST_F(OutageTest, AReloadWithoutATrafficPathLetsTheClockRun) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).get_port().drop_carrier(kOutageNs);
  world_.scheduler.run_for(kSecondNs);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (get_status(node).role == group::Role::kPrimary)
      get_process(node).change_settings(create_nat_settings(1), [](const Process::Refusal&) {});
  }
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_GT(get_committed_time_ms(), start_time_ms_ + 2500);
}

TEST_F(OutageTest, OneReplicaIsDownAndTheOtherIsStopped) {
  get_process(1).crash();
  run_rounds(8);
  get_process(2).stop_cleanly();
  wait_for_exit(world_, 2);
  start_time_ms_ = get_committed_time_ms();
  world_.scheduler.run_for(kOutageNs);
  world_.start_process(2);
  check_clock_after_outage();
}

class DiskOutageTest : public OutageTest {
 protected:
  DiskOutageTest() : OutageTest({.log_bytes = 1 << 20, .waits_for_disk = true}) {
    for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).stall_disk(kOutageNs);
  }
};

TEST_F(DiskOutageTest, TheClockStopsThoughBatchesCommit) {
  world_.scheduler.run_for(kOutageNs);
  check_clock_after_outage();
}

TEST_F(DiskOutageTest, ThePrimaryStopsProducingAnswersThatItMustKeep) {
  const auto count_record_bytes = [&] {
    std::uint64_t size_bytes = 0;
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      for (std::size_t worker = 0; worker < kWorkerCount; ++worker)
        size_bytes += get_process(node).get_components().sequencer.get_stream(worker).get_appended_bytes();
    }
    return size_bytes;
  };
  world_.scheduler.run_for(kSecondNs);
  const std::uint64_t size_bytes = count_record_bytes();
  world_.scheduler.run_for(3 * kSecondNs);
  EXPECT_EQ(count_record_bytes(), size_bytes);
}

TEST(GroupClockTest, AReadingFromBeforeAnOutageDoesNotStepBack) {
  datapath::GroupClock clock;
  clock.continue_after(999, 0);
  EXPECT_EQ(clock.get_time(kSecondNs), 1000);
  clock.extend_limit(kSecondNs, 800 * kMillisecondNs);
  EXPECT_EQ(clock.get_time(100 * kSecondNs), 1900);
  clock.extend_limit(100 * kSecondNs, 800 * kMillisecondNs);
  EXPECT_EQ(clock.get_time(2 * kSecondNs), 1900);
  EXPECT_EQ(clock.get_time(100'100 * kMillisecondNs), 2000);
}

}  // namespace
}  // namespace ftnat::simulation
