#include "bench/workload_file.h"

#include <gmock/gmock.h>

#include <set>

#include "base/errors.h"
#include "bench/faults/fault_plan.h"

namespace ftnat::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path kWorkloadDirectory = WORKLOAD_DIRECTORY;

Workload parse_text(std::string_view text) { return parse_workload(text, "/loads/w.toml"); }

TEST(WorkloadFile, AnEmptyFileIsTheReferenceLoad) {
  EXPECT_EQ(parse_text(""), load_workload(kWorkloadDirectory / "kenmare.toml"));
}

TEST(WorkloadFile, ReadsEveryShippedWorkload) {
  std::size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(kWorkloadDirectory)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(load_workload(entry)) << entry;
    ++file_count;
  }
  EXPECT_GE(file_count, 6);
}

TEST(WorkloadFile, DefaultsApplyKeyByKey) {
  Workload expected;
  expected.nat.timeouts.udp = 0.5;
  expected.mix.tcp = 0.4;
  expected.mix.udp = 0.37;
  expected.trace = "/loads/flows.csv";
  expected.faults = {{.at_s = 1.5, .action = FaultAction::kSlowLink, .duration_s = 2, .delay_ms = 7}};
  EXPECT_EQ(parse_text("\xEF\xBB\xBFtrace = 'flows.csv'\r\n[mix]\r\ntcp = 0.4\r\nudp = 0.37\r\n"
                       "[nat.timeouts]\r\nudp = 0.5\r\n[[fault]]\r\nat_s = 1.5\r\ntarget = 'Primary'\r\n"
                       "action = 'slow_link'\r\nduration_s = 2\r\ndelay_ms = 7"),
            expected);
}

TEST(WorkloadFile, ErrorsNameTheLineAndTheKey) {
  const std::string kill = "[[fault]]\nat_s = 1\ntarget = 'replica'\naction = 'kill'\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\nsubscribers = 5", "w.toml:2: subscribers: unknown key"},
      {"subscriber_count = 4_000_001", "subscriber_count: expected an integer from 1 to 4000000"},
      {"subscriber_count = 10", "live_connections: expected at most"},
      {"duration_s = nan", "duration_s: expected"},
      {"[mix]\ntcp = 1", "w.toml:1: mix: expected shares that sum to 1, found 1.5"},
      {"[mix]\ntpc = 0.4\nudp = 0.37", "mix.tpc: unknown key"},
      {"[packet_extras]\nmalformed = 1", "packet_extras: expected shares that sum to at most 1"},
      {"frame_sizes = [[9000, 1]]", "frame_sizes[0]: expected [bytes, weight] with bytes from 60 to 1514"},
      {"frame_sizes = []", "frame_sizes: expected at least one"},
      {"[[burst]]\nat_s = 1\nduration_s = 1\nkind = 'scan'", "burst[0].rate: missing"},
      {"[[fault]]\nat_s = 1\ntarget = 'primary'\naction = 'slow_link'", "fault[0].delay_ms: missing"},
      {"duration_s = 1\n" + kill, "w.toml:3: fault[0].at_s: expected a time below duration_s"},
      {kill + "cuts_one_peer = true", "fault[0].cuts_one_peer: has no meaning"},
      {"[[fault]]\nat_s = 1\ntarget = 'primary'\naction = 'intermittent_pause'\npause_ms = 5\nperiod_ms = 5",
       "fault[0].period_ms: expected a time above pause_ms"},
      {kill + "delay_ms = 5", "fault[0].delay_ms: has no meaning"},
      {kill + "during = 'takeover'", "fault[0].target: expected \"primary\""},
      {"[[fault_sequence]]\ntarget = 'primary'\naction = 'kill'", "fault_sequence[0].duration_s: missing"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_text(test_case.first); }, ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST(WorkloadFile, ScalingChangesCountsAndRatesOnly) {
  const Workload original = load_workload(kWorkloadDirectory / "connection-storm.toml");
  Workload expected = original;
  expected.subscriber_count = 250'000;
  expected.live_connections = 1'000'000;
  expected.nat.external_address_count = 2048;
  expected.packets_per_second = 625'000;
  expected.connections_per_second = 25'000;
  expected.bursts[0].rate = 225'000;
  expected.bursts[0].subscriber_count = 250'000;
  EXPECT_EQ(scale_workload(original, 0.125), expected);
  EXPECT_EQ(scale_workload(original, 1e-9).nat.external_address_count, 1);
  EXPECT_THAT([&] { scale_workload(original, 3); }, ThrowsMessage<InputError>(HasSubstr("subscriber_count")));
  EXPECT_THROW(scale_workload(original, 0), InputError);
}

TEST(FaultPlan, ASequenceRepeatsEachFaultItsCountOfTimes) {
  EXPECT_EQ(list_sequential_faults(load_workload(kWorkloadDirectory / "thirty-crashes.toml")).size(), 30);
}

TEST(FaultPlan, RandomFaultsFollowTheSeedAndCoverEveryAction) {
  const std::vector<Fault> faults = list_all_faults(parse_text("[random_faults]\ncount = 100\nseed = 7"));
  ASSERT_EQ(faults.size(), 100);
  EXPECT_EQ(faults, list_all_faults(parse_text("seed = 7\n[random_faults]\ncount = 100")));
  EXPECT_NE(faults, list_all_faults(parse_text("[random_faults]\ncount = 100\nseed = 8")));
  std::set<FaultAction> actions;
  for (const Fault& fault : faults) actions.insert(fault.action);
  EXPECT_EQ(actions.size(), static_cast<std::size_t>(FaultAction::kStallWorker) + 1);
}

}  // namespace
}  // namespace ftnat::bench
