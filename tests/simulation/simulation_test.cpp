#include <gtest/gtest.h>

#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

std::uint64_t get_seed(Schedule schedule, std::uint64_t index) {
  return index * kScheduleCount + static_cast<std::uint64_t>(schedule);
}

class SimulationTest : public testing::TestWithParam<Schedule> {};

// `simulate --seed N --trace` shows a failing run.
TEST_P(SimulationTest, KeepsEveryPromise) {
  constexpr std::uint64_t kSeedCount = 60;
  std::uint64_t emitted_count = 0;
  std::uint64_t epoch_count = 0;
  for (std::uint64_t index = 0; index < kSeedCount; ++index) {
    const RunResult result = run_seed(get_seed(GetParam(), index));
    EXPECT_EQ(result.violation, "") << "seed " << get_seed(GetParam(), index);
    emitted_count += result.emitted_count;
    epoch_count += result.epoch_count;
  }
  EXPECT_GT(emitted_count, 100 * kSeedCount);
  EXPECT_GT(epoch_count, kSeedCount * 3 / 2);
}

TEST_P(SimulationTest, ReplaysASeedExactly) {
  const RunResult result = run_seed(get_seed(GetParam(), 1));
  EXPECT_NE(run_seed(get_seed(GetParam(), 2)), result);
  EXPECT_EQ(run_seed(get_seed(GetParam(), 1)), result);
}

std::string get_schedule_name(const testing::TestParamInfo<Schedule>& test) {
  return std::array{"SingleFaults", "OverlappingFaults", "PartitionRounds", "ScriptedFaults"}.at(test.index);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SimulationTest,
                         testing::Values(Schedule::kSingleFaults, Schedule::kOverlappingFaults,
                                         Schedule::kPartitionRounds, Schedule::kScriptedFaults),
                         get_schedule_name);

struct Mutant {
  const char* name;
  Schedule schedule;
  const char* promise;  // The one that breaks without the rule.
};

void PrintTo(const Mutant& mutant, std::ostream* stream) { *stream << mutant.name; }

class MutantTest : public testing::TestWithParam<Mutant> {};

TEST_P(MutantTest, BreaksAPromiseThatTheRuleKeeps) {
  const auto [name, schedule, promise] = GetParam();
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const std::uint64_t seed = get_seed(schedule, index);
    if (!run_seed(seed, name).violation.starts_with(promise)) continue;
    EXPECT_EQ(run_seed(seed).violation, "") << "seed " << seed;
    return;
  }
  FAIL() << "no seed breaks " << promise << " with the mutation " << name;
}

constexpr Schedule kScripted = Schedule::kScriptedFaults;
constexpr Schedule kOverlapping = Schedule::kOverlappingFaults;

// docs/guarantees.md states each rule.
INSTANTIATE_TEST_SUITE_P(
    Simulation, MutantTest,
    testing::Values(
        Mutant{"skip_unstored_batch", kScripted, "P2"}, Mutant{"seal_open_cut", kScripted, "P2"},
        Mutant{"ignore_recorded_order", kOverlapping, "P5"}, Mutant{"commit_without_ack", kScripted, "P1"},
        Mutant{"commit_earlier_epoch", kScripted, "P1"}, Mutant{"emit_before_epoch_commit", kScripted, "P1"},
        Mutant{"extend_log_by_length", kScripted, "P2"}, Mutant{"request_unanswered_lease", kScripted, "P5"},
        Mutant{"renew_lease_without_commit", kScripted, "P5"},
        Mutant{"wait_for_stalled_promotion", kScripted, "P5"},
        Mutant{"count_lease_from_receipt", kScripted, "P6"}, Mutant{"ignore_clock_drift", kOverlapping, "P6"},
        Mutant{"vote_during_grant", kScripted, "P6"}, Mutant{"win_without_vote", kScripted, "P2"},
        Mutant{"vote_for_older_log", kScripted, "P2"}, Mutant{"store_after_vote", kScripted, "P2"},
        Mutant{"take_epoch_before_cut", kScripted, "P2"},
        Mutant{"vote_with_empty_log_during_fetch", kScripted, "P2"},
        Mutant{"admit_with_one_peer", kScripted, "P6"}, Mutant{"admit_without_nonce", kScripted, "P6"},
        Mutant{"forget_adopted_epoch", kScripted, "P6"}, Mutant{"catch_up_from_old_primary", kScripted, "P6"},
        Mutant{"vote_before_catch_up", kScripted, "P2"}, Mutant{"vote_right_after_restart", kScripted, "P6"},
        Mutant{"accept_any_witness", kScripted, "P2"},
        Mutant{"trust_witness_without_memory", kScripted, "P2"}, Mutant{"trust_stale_disk", kScripted, "P2"},
        Mutant{"accept_old_incarnation", kScripted, "P6"}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace ftnat::simulation
