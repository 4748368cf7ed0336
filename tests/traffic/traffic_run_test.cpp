#include "bench/traffic/traffic_run.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/clock.h"
#include "tests/traffic/lockstep_clock.h"
#include "tests/traffic/mock_nat.h"

namespace ftnat::bench {
namespace {

using namespace std::chrono_literals;
using testing::Each;

class TrafficRunTest : public testing::Test {
 protected:
  TrafficRunTest() {
    workload.subscriber_count = 200;
    workload.live_connections = 1000;
    workload.prefill_waiting_entries = false;
    workload.packets_per_second = 10'000;
    workload.connections_per_second = 500;
    workload.duration_s = 0.5;
    workload.round_trip_ms = 2;
    workload.server_count = 50;
    workload.frame_sizes = {{60, 1}, {64, 1}, {71, 1}, {577, 1}, {1514, 1}};
    workload.connection_extras = {.mapping_reuse = 0.1, .hairpin = 0.05, .denied = 0.05};
    workload.packet_extras = {.unsolicited = 0.03, .icmp_error = 0.03, .fragmented = 0.03, .malformed = 0.02};
    workload.nat.worker_count = 3;
    workload.nat.external_address_count = 4;
  }

  void start(Defect defect = Defect::kNone, const ProgressCallback& report_progress = {}) {
    const std::filesystem::path path = fmt::format("/dev/shm/ftnat-traffic-test-{}", getpid());
    port::RingLayout layout = plan_ring_layout(workload, options);
    layout.lane_count = 1;
    ring.emplace(path, layout);
    nat.emplace(workload, path);
    nat->set_defect(defect);
    run.emplace(workload, *ring, options);
    run->warm_up(report_progress);
  }

  void start_period() {
    run->start_period({workload.duration_s, workload.packets_per_second, workload.connections_per_second});
  }

  void finish() {
    period = run->finish_period(
        [this] { return std::vector<RefusalWindow>{{.count = nat->get_refusal_count()}}; });
    totals = run->finish_run({});
  }

  void run_workload() {
    start();
    start_period();
    finish();
  }

  // Returns how long the defect lasted, in milliseconds.
  double inject_defect(Defect defect, std::chrono::milliseconds duration, bool is_marked) {
    const PollingScope scope;
    poll_clock_for(200ms);
    const MonotonicNs start_ns = get_monotonic_ns();
    if (is_marked) run->mark_fault({start_ns});
    nat->set_defect(defect);
    poll_clock_for(duration);
    nat->set_defect(Defect::kNone);
    return static_cast<double>((get_monotonic_ns() - start_ns).get_value()) / 1e6;
  }

  void expect_no_violation() {
    EXPECT_THAT(totals.violations, Each(0U)) << fmt::format("{}", fmt::join(totals.violation_examples, "\n"));
    EXPECT_EQ(nat->get_bad_input_count(), 0U);
  }

  void expect_flawless_run() {
    expect_no_violation();
    EXPECT_EQ(period.lost_packets, 0U);
    EXPECT_EQ(totals.refused_connections, 0U);
  }

  [[nodiscard]] std::uint64_t get_count(Violation violation) const {
    return totals.violations[static_cast<std::size_t>(violation)];
  }

  Workload workload;
  TrafficOptions options{.thread_count = 2, .is_busy_polling = false, .identifies_nodes = true};
  std::optional<port::RingNetwork> ring;
  std::optional<MockNat> nat;
  std::optional<TrafficRun> run;
  PeriodResult period;
  RunResult totals;
};

// The NAT would count a keepalive that is in flight when the checker stops.
TEST_F(TrafficRunTest, SendsNothingAfterTheFinalProbe) {
  workload.nat.timeouts.udp = 2;
  start();
  std::uint64_t late_count = 0;
  run->finish_run([&](const Progress&) {
    const std::uint64_t delivered_count = run->get_delivered_count();
    poll_clock_for(800ms);
    late_count = run->get_delivered_count() - delivered_count;
  });
  EXPECT_EQ(late_count, 0U);
}

class FilteringTest : public TrafficRunTest, public testing::WithParamInterface<FilteringMode> {};

TEST_P(FilteringTest, CorrectNatGetsTheStatedLoadAndNoViolation) {
  workload.nat.filtering = GetParam();
  options.port_sample_count = 20;
  run_workload();
  expect_flawless_run();
  EXPECT_NEAR(period.offered_pps, 10'000, 300);
  EXPECT_NEAR(period.delivered_pps, 9500, 400);
  EXPECT_NEAR(period.connections_per_second, 475, 30);
  EXPECT_EQ(period.live_connections, 1000U);
  EXPECT_EQ(totals.probed_connections, 1000U);
  EXPECT_GE(period.latency_all.get_count(), period.valid_packets);
  EXPECT_GT(totals.checked_packets, period.valid_packets + 3000);
  EXPECT_EQ(totals.port_samples.size(), 20U);
  EXPECT_EQ(totals.external_addresses.size(), 4U);
}

INSTANTIATE_TEST_SUITE_P(TrafficRun, FilteringTest,
                         testing::Values(FilteringMode::kAddressAndPortDependent,
                                         FilteringMode::kAddressDependent,
                                         FilteringMode::kEndpointIndependent));

struct DefectCase {
  const char* name;
  Defect defect;
  Violation violation;
};

void PrintTo(const DefectCase& test_case, std::ostream* stream) { *stream << test_case.name; }

class DefectTest : public TrafficRunTest, public testing::WithParamInterface<DefectCase> {};

TEST_P(DefectTest, TripsItsCounter) {
  workload.connections_per_second = 1500;  // Enough that a random port hits a bound one.
  start();
  start_period();
  inject_defect(GetParam().defect, 300ms, false);
  finish();
  EXPECT_GT(get_count(GetParam().violation), 0U);
  if (GetParam().violation == Violation::kDoubleBoundPorts) return;  // A shared port also misdelivers.
  totals.violations[static_cast<std::size_t>(GetParam().violation)] = 0;
  expect_no_violation();
}

INSTANTIATE_TEST_SUITE_P(
    TrafficRun, DefectTest,
    testing::Values(DefectCase{"ChangesPort", Defect::kChangesPort, Violation::kChangedTranslations},
                    DefectCase{"PassesDenied", Defect::kPassesDenied, Violation::kWrongVerdicts},
                    DefectCase{"PassesUnsolicited", Defect::kPassesUnsolicited, Violation::kWrongVerdicts},
                    DefectCase{"PassesMalformed", Defect::kPassesMalformed, Violation::kWrongVerdicts},
                    DefectCase{"SharesPorts", Defect::kSharesPorts, Violation::kDoubleBoundPorts},
                    DefectCase{"ReusesPortsEarly", Defect::kReusesPortsEarly, Violation::kDoubleBoundPorts},
                    DefectCase{"Duplicates", Defect::kDuplicates, Violation::kDuplicatePackets},
                    DefectCase{"Reorders", Defect::kReorders, Violation::kMisorderedPackets},
                    DefectCase{"ChangesPayload", Defect::kChangesPayload, Violation::kCorruptPackets},
                    DefectCase{"ChangesChecksum", Defect::kChangesChecksum, Violation::kCorruptPackets},
                    DefectCase{"ChangesLength", Defect::kChangesLength, Violation::kCorruptPackets},
                    DefectCase{"Misdelivers", Defect::kMisdelivers, Violation::kCorruptPackets},
                    DefectCase{"LeaksInsideAddress", Defect::kLeaksInsideAddress, Violation::kCorruptPackets},
                    DefectCase{"SplitsFragmentIds", Defect::kSplitsFragmentIds, Violation::kCorruptPackets}));

TEST_F(TrafficRunTest, ForgottenEntriesBreakEveryOldConnection) {
  workload.connections_per_second = 0;
  workload.mix = {.tcp = 1, .udp = 0, .dns = 0, .icmp_echo = 0};
  start();
  start_period();
  inject_defect(Defect::kForgetsEntries, 100ms, false);
  finish();
  EXPECT_EQ(get_count(Violation::kBrokenConnections), 1000U);
}

TEST_F(TrafficRunTest, ConnectionThatGetsAResetIsBrokenAlthoughItsProbesWouldPass) {
  workload.mix = {.tcp = 1, .udp = 0, .dns = 0, .icmp_echo = 0};
  start();
  nat->set_defect(Defect::kResetsSome);
  start_period();
  period = run->finish_period();
  nat->set_defect(Defect::kNone);
  totals = run->finish_run({});
  EXPECT_THAT(totals.violation_examples, testing::Contains(testing::HasSubstr("with a RST")));
  EXPECT_EQ(get_count(Violation::kCorruptPackets), 0U);
}

TEST_F(TrafficRunTest, ConnectionThatIsNeverAnsweredIsBroken) {
  workload.live_connections = 20;
  workload.connections_per_second = 2000;
  workload.mix = {.tcp = 0.5, .udp = 0, .dns = 0.5, .icmp_echo = 0};
  start(Defect::kBlocksSomeInbound);
  start_period();
  run->finish_period();
  // Other packets show that the NAT is serving during the retries.
  run->start_period({.duration_s = 3.2, .packets_per_second = 1000});
  finish();
  EXPECT_THAT(totals.violation_examples, testing::Contains(testing::HasSubstr("never the answer")));
  EXPECT_THAT(get_count(Violation::kBrokenConnections), testing::AllOf(testing::Gt(0U), testing::Lt(40U)));
}

TEST_F(TrafficRunTest, LostDataPacketsDoNotExcuseAConnectionThatIsNeverAnswered) {
  workload.connections_per_second = 2000;
  workload.mix = {.tcp = 0, .udp = 0.5, .dns = 0.5, .icmp_echo = 0};
  workload.connection_extras = {.mapping_reuse = 0, .hairpin = 0, .denied = 0};
  workload.nat.timeouts.udp = 2;  // Keepalives show that the NAT is serving after the period.
  start(Defect::kBlocksSomeInbound);
  start_period();
  run->finish_period();
  // The blocked UDP connections lose data packets during the first four attempts.
  run->start_period({.duration_s = 3.2, .packets_per_second = 5000});
  finish();
  EXPECT_GT(period.lost_packets, 0U);
  EXPECT_THAT(totals.violation_examples, testing::Contains(testing::HasSubstr("never the answer")));
}

TEST_F(TrafficRunTest, ConnectionThatPassesOneWayIsBroken) {
  workload.connections_per_second = 0;
  start();
  nat->set_defect(Defect::kBlocksSomeInbound);
  start_period();
  finish();
  EXPECT_THAT(get_count(Violation::kBrokenConnections), testing::AllOf(testing::Gt(0U), testing::Lt(40U)));
}

TEST_F(TrafficRunTest, IgnoredQuotaIsAnOverrunForEachSubscriber) {
  workload.subscriber_count = 3;
  workload.nat.max_ports_per_subscriber = 100;
  start(Defect::kIgnoresQuota);
  start_period();
  finish();
  EXPECT_EQ(get_count(Violation::kQuotaOverruns), 3U);
}

TEST_F(TrafficRunTest, RefusalsAtTheQuotaAreNeitherViolationsNorLosses) {
  workload.nat.max_ports_per_subscriber = 100;
  workload.max_connections_per_subscriber = 20;
  workload.bursts = {
      {.duration_s = 0.3, .kind = BurstKind::kSynFlood, .rate = 1000, .subscriber_count = 1},
      {.duration_s = 0.3, .kind = BurstKind::kConnections, .rate = 1000, .subscriber_count = 1}};
  run_workload();
  expect_no_violation();
  EXPECT_EQ(period.lost_packets, 0U);
  EXPECT_GT(totals.refused_connections, 300U);
  EXPECT_EQ(totals.silent_period_refusals, totals.refused_connections) << "MockNat sends no ICMP answer";
}

TEST_F(TrafficRunTest, PortReuseAfterTimeoutsIsNoViolation) {
  workload.nat.timeouts = {
      .tcp_established = 1, .tcp_transitory = 1, .tcp_closed = 0.6, .udp = 1, .dns = 0.6, .icmp = 1};
  workload.prefill_waiting_entries = true;
  workload.duration_s = 2.5;
  workload.nat.max_ports_per_subscriber = 80;
  workload.max_connections_per_subscriber = 10;
  run_workload();
  expect_flawless_run();
  EXPECT_EQ(totals.probed_connections, 1000U) << "keepalives must outlast the timeouts";
}

TEST_F(TrafficRunTest, OutageLongerThanTheTimeoutsBreaksNothing) {
  workload.nat.timeouts.udp = workload.nat.timeouts.icmp = 0.8;
  workload.duration_s = 1.6;
  start();
  start_period();
  inject_defect(Defect::kDropsAll, 1100ms, true);
  finish();
  expect_no_violation();
}

TEST_F(TrafficRunTest, RetriedHandshakeThatClosesFreesItsPort) {
  workload.mix = {.tcp = 1, .udp = 0, .dns = 0, .icmp_echo = 0};
  workload.live_connections = 20;
  workload.round_trip_ms = 100;
  workload.nat.external_address_count = 1;
  workload.nat.timeouts.tcp_closed = 0.4;
  workload.duration_s = 2.5;
  start();
  start_period();
  inject_defect(Defect::kDropsAll, 100ms, true);
  finish();
  expect_no_violation();
}

TEST_F(TrafficRunTest, PrefillOpensTheWaitingEntries) {
  workload.prefill_waiting_entries = true;
  workload.connections_per_second = 100;
  workload.connection_extras = {0, 0, 0};
  start();
  // 100/s * (0.005 * 1800 s + 0.27 * 120 s + 0.01 * 60 s + 0.495 * 10 s + 0.22 * 10 s)
  EXPECT_NEAR(nat->get_created_mapping_count(), 1000 + 4915, 10);
  EXPECT_GE(estimate_table_entries(workload, options), nat->get_created_mapping_count());
}

TEST_F(TrafficRunTest, TableHoldsAFloodWhoseSourcePortsWrap) {
  const std::uint64_t base_count = estimate_table_entries(workload, options);
  workload.bursts = {{.duration_s = 10, .kind = BurstKind::kSynFlood, .rate = 64'512, .subscriber_count = 1}};
  EXPECT_GE(estimate_table_entries(workload, options) - base_count,
            10 * workload.nat.max_ports_per_subscriber);
}

TEST_F(TrafficRunTest, BurstsAddToTheBaseLoad) {
  workload.bursts = {
      {.at_s = 0.1, .duration_s = 0.2, .kind = BurstKind::kPackets, .rate = 5000},
      {.at_s = 0.1, .duration_s = 0.2, .kind = BurstKind::kPackets, .rate = 5000, .subscriber_count = 20},
      {.at_s = 0.1, .duration_s = 0.2, .kind = BurstKind::kScan, .rate = 5000}};
  run_workload();
  expect_flawless_run();
  EXPECT_NEAR(period.offered_pps * 0.5, 5000 + 3000, 200);
}

class OutageTest : public TrafficRunTest, public testing::WithParamInterface<Defect> {};

TEST_P(OutageTest, CoversTheFaultAndBreaksNothing) {
  workload.duration_s = 0.8;

  start();
  start_period();
  const double defect_ms = inject_defect(GetParam(), 200ms, true);
  finish();
  expect_flawless_run();
  ASSERT_EQ(period.faults.size(), 1U);
  EXPECT_GT(period.faults[0].outage_ms, defect_ms / 2);
  const bool is_lossy = GetParam() == Defect::kDropsAll || GetParam() == Defect::kRefusesNew;
  EXPECT_EQ(period.faults[0].lost_packets > 0, is_lossy);
  EXPECT_EQ(totals.probed_connections, 1000U);
}

INSTANTIATE_TEST_SUITE_P(TrafficRun, OutageTest,
                         testing::Values(Defect::kDropsAll, Defect::kRefusesNew, Defect::kStalls,
                                         Defect::kStallsOneQueue));

TEST_F(TrafficRunTest, HolePunchingThatAnOutageInterruptsDoesNotExtendIt) {
  workload.connection_extras.hairpin = 0.5;
  workload.round_trip_ms = 500;
  workload.duration_s = 1;
  start();
  start_period();
  const double defect_ms = inject_defect(Defect::kDropsAll, 50ms, true);
  finish();
  expect_flawless_run();
  EXPECT_LT(period.faults.at(0).outage_ms, defect_ms + 400);
}

TEST_F(TrafficRunTest, LossWithNoMarkedFaultIsCountedAndFound) {
  start();
  start_period();
  inject_defect(Defect::kDropsAll, 100ms, false);
  finish();
  expect_no_violation();
  EXPECT_GT(period.lost_packets, 500U);
  EXPECT_GT(period.lost_established_packets, period.lost_packets / 2);
  EXPECT_LE(period.lost_established_packets, period.lost_packets - period.lost_first_packets);
  EXPECT_EQ(period.unmarked_outages.size(), 1U);
}

TEST_F(TrafficRunTest, FirstPacketsThatNoQuotaRefusedAreLost) {
  start();
  start_period();
  inject_defect(Defect::kRefusesNew, 100ms, false);
  finish();
  EXPECT_GT(period.lost_packets, 20U);
  EXPECT_EQ(period.lost_first_packets, period.lost_packets);
  EXPECT_EQ(period.refusal_packets, 0U);
  EXPECT_EQ(period.lost_established_packets, 0U);
}

TEST_F(TrafficRunTest, RandomLossIsNoViolation) {
  start();
  start_period();
  inject_defect(Defect::kDropsSome, 300ms, false);
  finish();
  expect_no_violation();
  EXPECT_GT(period.lost_packets, 0U);
}

TEST_F(TrafficRunTest, RetriesAtAFullQueueDoNotHoldTheScheduleBack) {
  workload.subscriber_count = 2000;
  workload.packets_per_second = 60'000;
  workload.connections_per_second = 15'000;
  workload.duration_s = 3.5;
  workload.nat.external_address_count = 8;
  options.thread_count = 1;
  start();
  start_period();
  inject_defect(Defect::kStalls, 3500ms, true);
  finish();
  EXPECT_GT(period.full_queue_packets, 100'000U);
  EXPECT_FALSE(period.is_generator_behind) << period.max_generator_lag_ms;
}

TEST_F(TrafficRunTest, UnreachableRateIsReportedAsBehind) {
  start();
  run->start_period({.duration_s = 0.1, .packets_per_second = 1e10});
  EXPECT_TRUE(run->finish_period().is_generator_behind);
}

TEST_F(TrafficRunTest, PeriodCanBeStoppedAndAnotherStarted) {
  start();
  run->start_period({.duration_s = 3600, .packets_per_second = 1000});
  poll_clock_for(100ms);
  run->stop_period();
  EXPECT_LT(run->finish_period().duration_s, 60);
  start_period();
  finish();
  expect_flawless_run();
}

TEST_F(TrafficRunTest, WarmUpFailsIfNothingIsEmitted) {
  options.stall_timeout_s = 0.2;
  EXPECT_THROW(start(Defect::kDropsAll), std::runtime_error);
}

TEST_F(TrafficRunTest, WarmUpOutlastsRefusalsWithoutAnAnswer) {
  const MonotonicNs end_ns = get_monotonic_ns() + convert_s_to_ns(3.5);
  start(Defect::kRefusesNew, [&](const Progress&) {
    if (get_monotonic_ns() > end_ns) nat->set_defect(Defect::kNone);
  });
  totals = run->finish_run({});
  expect_flawless_run();
  EXPECT_EQ(totals.probed_connections, 1000U);
}

TEST_F(TrafficRunTest, FinalProbeEndsIfTheNatTakesNoPackets) {
  workload.connections_per_second = 0;
  options.stall_timeout_s = 2;
  start();
  nat->set_defect(Defect::kStalls);
  start_period();
  finish();
  EXPECT_FALSE(totals.is_probe_complete);
  EXPECT_EQ(totals.probed_connections, 0U);
}

TEST_F(TrafficRunTest, WarmUpWithNothingToOpenSucceeds) {
  workload.mix = {.tcp = 0, .udp = 0, .dns = 1, .icmp_echo = 0};
  run_workload();
  expect_flawless_run();
  EXPECT_NEAR(period.connections_per_second, 475, 30);
}

TEST_F(TrafficRunTest, TraceSendsEachFlowsPacketsAndBytes) {
  workload.packet_extras = {0, 0, 0, 0};
  workload.duration_s = 1;
  // The keepalive sweep then reaches no slot. It would add a packet for each direction with one in flight.
  workload.nat.timeouts.udp = workload.nat.timeouts.dns = workload.nat.timeouts.icmp = 1800;
  for (std::uint32_t index = 0; index < 90; ++index) {
    options.trace.push_back({.start_s = index * 0.002,
                             .duration_s = 0.1,
                             .protocol = static_cast<FlowProtocol>(index % 3),
                             .subscriber_index = index,
                             .server_index = index % 7,
                             .server_port = 80,
                             .outbound_packets = 10,
                             .inbound_packets = 20,
                             .outbound_bytes = 2000,
                             .inbound_bytes = 20'000});
  }
  options.trace.push_back(
      {.start_s = -5, .duration_s = 100, .server_port = 22, .outbound_packets = 4, .inbound_packets = 2});
  run_workload();
  expect_flawless_run();
  // A TCP flow that ends with a reset or in silence sends up to three packets less.
  EXPECT_NEAR(period.valid_packets, 90 * 30 - 15, 15);
  EXPECT_NEAR(period.delivered_gbps * period.duration_s / 8e-9, 90 * (22'000 + 30 * 14), 40'000);
  EXPECT_EQ(totals.probed_connections, 1U);
}

}  // namespace
}  // namespace ftnat::bench
