#include <gtest/gtest.h>

#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

class SimulationTest : public testing::TestWithParam<Schedule> {
 protected:
  static std::uint64_t get_seed(std::uint64_t index) {
    return get_schedule_seeds(GetParam()).get_seed(index);
  }
};

// `simulate --seed N --trace` shows a failing run.
TEST_P(SimulationTest, KeepsEveryPromise) {
  constexpr std::uint64_t kSeedCount = 60;
  std::uint64_t emitted_count = 0;
  std::uint64_t epoch_count = 0;
  for (std::uint64_t index = 0; index < kSeedCount; ++index) {
    const RunResult result = run_seed(get_seed(index));
    EXPECT_EQ(result.violation, "") << "seed " << get_seed(index);
    emitted_count += result.emitted_count;
    epoch_count += result.epoch_count;
  }
  EXPECT_GT(emitted_count, 100 * kSeedCount);
  EXPECT_GT(epoch_count, kSeedCount * 3 / 2);
}

TEST_P(SimulationTest, KeepsEveryPromiseWithIpv6Subscribers) {
  for (std::uint64_t index = 0; index < 15; ++index) {
    const RunResult result = run_seed(get_seed(index), {}, TraceLevel::kNone, /*has_ipv6=*/true);
    EXPECT_EQ(result.violation, "") << "seed " << get_seed(index) << " with --ipv6";
  }
}

TEST_P(SimulationTest, ReplaysASeedExactly) {
  RunResult previous;
  for (std::uint64_t index = 0; index < 10; ++index) {
    const RunResult result = run_seed(get_seed(index));
    EXPECT_NE(result, std::exchange(previous, result));
    EXPECT_EQ(run_seed(get_seed(index)), result) << "seed " << get_seed(index);
  }
}

TEST(RecoveryFaults, KeepEveryPromiseWithoutAnOperator) {
  constexpr std::uint64_t kSeedCount = 40;
  std::uint64_t recovery_count = 0;
  for (std::uint64_t seed = kFirstRecoverySeed; seed < kFirstRecoverySeed + kSeedCount; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(result.violation, "") << "seed " << seed;
    recovery_count += result.automatic_recovery_count;
  }
  EXPECT_GT(recovery_count, kSeedCount / 2);
}

// A node's fetch from a crashed primary ends only after its timeout.
TEST(SingleSeed, AnAutomaticRecoveryWaitsForAFetchToFail) {
  EXPECT_EQ(run_seed(5000000001523).violation, "");
}

TEST(SingleSeed, ANodeWhoseFetchEndsAfterItsRequestToLoadItsDiskStillRestarts) {
  EXPECT_EQ(run_seed(9000000001252).violation, "");
}

// The bulk thread of a cold group's primary stalls within the lock that sealing needs.
TEST(SingleSeed, AStallAtASnapshotsCutStaysWithinItsBound) { EXPECT_EQ(run_seed(45020640).violation, ""); }

TEST(SingleSeed, ARecoveryThatEndsWithTheDemandForASourceSucceedsWithOne) {
  EXPECT_EQ(run_seed(1000077000306).violation, "");
}

// The last stops drain for the hold limit, and their nodes then restart with damaged disks.
TEST(SingleSeed, DisksThatAreLostAfterALongDrainGetTheirRecovery) {
  for (const std::uint64_t seed : {70003556, 70019026}) EXPECT_EQ(run_seed(seed).violation, "") << seed;
}

// A link thread stalls for 1.5 s between creating a steering heartbeat and sending it.
TEST(SingleSeed, AStaleHeartbeatAttractsNoPacket) { EXPECT_EQ(run_seed(77300345).violation, ""); }

// A joining node's log grows by over 4 MB/s for 40 ms.
TEST(SingleSeed, PollingUnderABusyLogIsNoSpin) {
  EXPECT_EQ(run_seed(200002555, {}, TraceLevel::kNone, /*has_ipv6=*/true).violation, "");
}

std::string get_schedule_name(const testing::TestParamInfo<Schedule>& test) {
  return std::array{"SingleFaults", "OverlappingFaults", "PartitionRounds", "ScriptedFaults", "PowerLosses"}
      .at(test.index);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SimulationTest,
                         testing::Values(Schedule::kSingleFaults, Schedule::kOverlappingFaults,
                                         Schedule::kPartitionRounds, Schedule::kScriptedFaults,
                                         Schedule::kPowerLosses),
                         get_schedule_name);

struct Mutant {
  const char* name;
  SeedSequence seeds;
  const char* promise;  // The one that breaks without the rule.
};

void PrintTo(const Mutant& mutant, std::ostream* stream) { *stream << mutant.name; }

class MutantTest : public testing::TestWithParam<Mutant> {};

TEST_P(MutantTest, BreaksAPromiseThatTheRuleKeeps) {
  const auto [name, seeds, promise] = GetParam();
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const std::uint64_t seed = seeds.get_seed(index);
    if (!run_seed(seed, name).violation.starts_with(promise)) continue;
    EXPECT_EQ(run_seed(seed).violation, "") << "seed " << seed;
    return;
  }
  FAIL() << "no seed breaks " << promise << " with the mutation " << name;
}

// tests/mutants/README.md states each rule.
std::vector<Mutant> list_mutants() {
  const SeedSequence single = get_schedule_seeds(Schedule::kSingleFaults);
  const SeedSequence power_losses = get_schedule_seeds(Schedule::kPowerLosses);
  return {
      {"skip_unstored_batch", get_script_seeds("fill_replica_log"), "P2"},
      {"seal_open_cut", get_script_seeds("restart_beside_old_primary"), "P2"},
      {"ignore_recorded_order", power_losses, "P5"},
      {"commit_without_ack", get_script_seeds("stall_primary_log"), "P1"},
      {"commit_earlier_epoch", get_script_seeds("replace_resent_batches"), "P2"},
      {"commit_earlier_epoch_on_replica", get_script_seeds("replace_resent_batches"), "P2"},
      {"extend_log_by_length", get_script_seeds("restart_beside_old_primary"), "P2"},
      {"deliver_before_commit", get_script_seeds("crash_with_uncommitted_changes"), "P2"},
      {"scan_before_cut", get_script_seeds("restart_beside_old_primary"), "P2"},
      {"finish_snapshot_before_commit", get_script_seeds("crash_with_uncommitted_changes"), "P2"},
      {"adopt_snapshot_beyond_log", get_script_seeds("lose_acknowledged_batches"), "P2"},
      {"win_without_vote", get_script_seeds("lose_acknowledged_batches"), "P2"},
      {"vote_for_older_log", get_script_seeds("take_over_with_lagging_replica"), "P2"},
      {"store_after_vote", get_script_seeds("deliver_batches_after_vote"), "P2"},
      {"take_epoch_before_cut", get_script_seeds("take_over_with_lagging_replica"), "P2"},
      {"vote_with_empty_log_during_fetch", get_script_seeds("lose_acknowledged_batches"), "P2"},
      {"follow_primary_without_commit", get_script_seeds("stall_primary_log"), "P5"},
      {"wait_for_stalled_promotion", get_script_seeds("stall_promotion"), "P5"},
      {"ignore_stalled_dispatcher", get_script_seeds("stall_primary_dispatcher"), "P5"},
      {"degrade_before_election", single, "P5"},
      {"admit_with_one_peer", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"admit_without_nonce", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"forget_adopted_epoch", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"catch_up_from_old_primary", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"vote_before_catch_up", get_script_seeds("lose_acknowledged_batches"), "P2"},
      {"trust_stale_disk", get_script_seeds("lose_acknowledged_batches"), "P2"},
      {"accept_any_witness", get_script_seeds("restore_disk_from_before_unseen_run"), "P2"},
      {"trust_witness_without_memory", get_script_seeds("restore_disk_from_before_unseen_run"), "P2"},
      {"recover_from_one_state", {kFirstHistorySeed}, "P2"},
      {"recover_behind_fence", {kFirstHistorySeed}, "P2"},
      {"recover_without_voter", {kFirstRecoverySeed}, "P2"},
      {"accept_old_incarnation", get_script_seeds("wake_replaced_replica"), "P6"},
      {"count_lease_from_receipt", get_script_seeds("outlast_read_lease"), "P6"},
      {"renew_lease_at_commit_index", get_script_seeds("truncate_beside_unknown_commits"), "P6"},
      {"renew_lease_before_replay", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"renew_lease_without_peer", get_script_seeds("restart_beside_old_primary"), "P6"},
      {"emit_before_promotion", get_script_seeds("stall_promotion"), "P6"},
      {"ignore_clock_drift", get_script_seeds("outlast_read_lease"), "P6"},
      {"stop_clock_at_barrier", get_script_seeds("outlast_read_lease"), "P1"},
      {"emit_without_lease_check", get_script_seeds("outlast_read_lease"), "P6"},
      {"transmit_without_fence", get_script_seeds("pause_before_transmit"), "P6"},
      {"read_uncommitted_row", get_script_seeds("stall_primary_log"), "P1"},
      {"use_uncommitted_policy", get_script_seeds("crash_with_uncommitted_changes"), "P1"},
      {"emit_before_refresh", get_script_seeds("stall_primary_log"), "P1"},
      {"release_before_commit", get_script_seeds("stall_primary_log"), "P1"},
      {"release_before_sync", power_losses, "P2"},
      {"ignore_lagging_disks", power_losses, "P3"},
      {"confirm_before_durable", power_losses, "P2"},
      {"use_unsynced_port", power_losses, "P3"},
      {"answer_without_ending_disk_wait", power_losses, "P1"},
      {"recover_without_quarantine", power_losses, "P3"},
      {"drop_miss_at_once", get_script_seeds("lose_answers"), "P2"},
      {"read_clock_before_request", get_script_seeds("stall_workers"), "P1"},
      {"run_request_twice", get_script_seeds("lose_answers"), "P2"},
      {"answer_by_index", get_script_seeds("restart_beside_old_primary"), "P2"},
      {"repeat_before_epoch_commit", get_script_seeds("depose_primaries_with_tails"), "P2"},
      {"drop_fragment_reports", single, "P5"},
      {"drop_held_at_takeover", single, "P5"},
      {"drop_counts_at_takeover", get_script_seeds("depose_primaries_with_tails"), "P2"},
      {"overtake_held_frames", get_script_seeds("lose_answers"), "P4"},
      {"ignore_hold_limit", get_script_seeds("deliver_batches_after_vote"), "P4"},
      {"free_port_after_hold_limit", get_script_seeds("free_ports"), "P3"},
      {"free_port_before_visible", get_script_seeds("free_ports"), "P3"},
      {"confirm_reload_before_commit", get_script_seeds("crash_with_uncommitted_changes"), "P2"},
      {"confirm_before_visible", get_script_seeds("outlast_read_lease"), "P2"},
      {"truncate_to_commit_index", get_script_seeds("truncate_beside_unknown_commits"), "P2"},
      {"discard_state_at_divergence", single, "P5"},
      {"keep_lost_rows", get_script_seeds("restart_beside_old_primary"), "P5"},
      {"keep_lost_counts", get_script_seeds("restart_beside_old_primary"), "P2"},
      {"keep_lost_snapshot", get_script_seeds("delay_undo"), "P2"},
      {"read_lost_tail", get_script_seeds("delay_undo"), "P1"},
      {"replay_uncommitted", get_script_seeds("replace_resent_batches"), "P5"},
      {"raise_without_minimum_level", {kFirstUpgradeSeed}, "P5"},
      {"raise_with_majority", {kFirstUpgradeSeed}, "P5"},
      {"start_below_minimum_level", {kFirstUpgradeSeed}, "P5"},
      {"promote_without_pre_images", get_script_seeds("replace_resent_batches"), "P5"},
  };
}

INSTANTIATE_TEST_SUITE_P(Simulation, MutantTest, testing::ValuesIn(list_mutants()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace ftnat::simulation
