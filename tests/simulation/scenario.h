// The fault schedules. A seed chooses the schedule, the settings and every random event of a run.
#pragma once

#include "group/member.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

// A seed's remainder modulo kScheduleCount chooses its schedule.
enum class Schedule : std::uint8_t {
  kSingleFaults,
  kOverlappingFaults,
  kPartitionRounds,
  kScriptedFaults,
  kPowerLosses
};
constexpr std::uint64_t kScheduleCount = 5;
// The seeds from these on have the schedules run_history_faults(), run_recovery_faults() and
// run_start_faults().
constexpr std::uint64_t kFirstHistorySeed = 1'000'000'000'000;
constexpr std::uint64_t kFirstRecoverySeed = 5'000'000'000'000;
constexpr std::uint64_t kFirstStartSeed = 9'000'000'000'000;
constexpr std::uint64_t kFirstUpgradeSeed = 10'000'000'000'000;  // run_upgrade_faults()
constexpr std::uint64_t kFirstMappingSeed = 45'000'000'000'000;  // run_mapping_faults()
constexpr std::uint64_t kFirstTailSeed = 90'000'000'000'000;     // run_tail_faults()

struct SeedSequence {
  std::uint64_t first_seed = 0;
  std::uint64_t step = 1;

  [[nodiscard]] std::uint64_t get_seed(std::uint64_t index) const { return first_seed + index * step; }
};

inline SeedSequence get_schedule_seeds(Schedule schedule) {
  return {static_cast<std::uint64_t>(schedule), kScheduleCount};
}
// `name` is that of a function in scripted_faults.cpp.
SeedSequence get_script_seeds(std::string_view name);

struct RunResult {
  std::string violation;  // Empty if every promise held.
  std::uint64_t emitted_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t fault_count = 0;
  std::uint64_t recovery_count = 0;  // Of the operator's.
  std::uint64_t automatic_recovery_count = 0;
  std::uint64_t operation_count = 0;     // Reloads and terminations that succeeded.
  std::uint64_t static_use_count = 0;    // Packets that used a static mapping.
  std::uint64_t assigned_use_count = 0;  // The same for a deterministic pool's assigned blocks.
  std::uint64_t portless_use_count = 0;  // The same for GRE on a shared address.
  std::uint64_t pcp_check_count = 0;     // PCP responses that were compared with a confirmed mapping.
  std::uint64_t truncation_count = 0;
  std::uint64_t tail_fetch_count = 0;
  MonotonicNs simulated_ns = 0;
  std::uint64_t last_random_word = 0;  // Differs if two runs differ in any event.
  bool operator==(const RunResult&) const = default;
};

enum class TraceLevel : std::uint8_t { kNone, kFaults, kPackets };

// `mutation` names the one rule that is switched off (see tests/mutants), or is empty.
RunResult run_seed(std::uint64_t seed, std::string_view mutation = {},
                   TraceLevel trace_level = TraceLevel::kNone, bool has_ipv6 = false);

// Starts the three nodes, one of them with the bootstrap flag, and waits until the group is protected.
void bootstrap_group(World& world);
// Throws Violation unless all three nodes become protected and packets leave.
void wait_for_protection(World& world);

// One fault at a time on a protected group. Checks outages, lost packets and needless takeovers as well.
void run_single_faults(World& world, RunResult& result);
// Overlapping faults on any nodes. Checks safety throughout, and liveness after they end.
void run_overlapping_faults(World& world, RunResult& result);

// Rounds of partitions and restarts. The same checks.
void run_partition_rounds(World& world, RunResult& result);

// One scripted sequence of faults. The same checks.
void run_scripted_faults(World& world, RunResult& result);

// All three machines lose power. Checks what the recovery must keep.
void run_power_losses(World& world, RunResult& result);

// Nodes start from stale and foreign disks. Checks that the last confirmed reload survives.
void run_history_faults(World& world, RunResult& result);

// Power losses, and crashes during a rolling restart. The group must recover by itself.
void run_recovery_faults(World& world, RunResult& result);

// A cleanly stopped group starts with stalled fetches and further faults. It must need no recovery.
void run_start_faults(World& world, RunResult& result);

// Upgrades, rollbacks and changes of the table, while `ftnat upgrade finalize` races with crashes.
void run_upgrade_faults(World& world, RunResult& result);

// Port forwards, a static address and a deterministic pool come and go among crashes, elections, cuts and
// power losses.
void run_mapping_faults(World& world, RunResult& result);
// Power losses, and faults while the replicas continue their loaded states.
void run_tail_faults(World& world, RunResult& result);

// The faults of a link whose heartbeats still pass.
enum class LinkFault : std::uint8_t { kLoss, kSmallMtu, kThrottle };
constexpr std::uint64_t kLinkFaultCount = 3;
Link create_half_working_link(LinkFault fault);
// Runs for duration_ns. Returns the longest time for which a sealed batch of the newest epoch stayed
// uncommitted and no later epoch committed, or for which nobody served.
MonotonicNs measure_commit_delay(World& world, MonotonicNs duration_ns);

// Any task of `process`. Workers and replay are the most likely.
std::string draw_task_name(Scheduler& scheduler, Process& process);
// The disk of `process` hangs, is full or fails now and then, for duration_ns.
void inject_disk_fault(World& world, Process& process, MonotonicNs duration_ns);

// Throws Violation after 1 s.
void wait_for_exit(World& world, NodeIndex node);
// The same for every node that was asked to stop. That second omits up to 6 s in which a cold standby replays
// for a stopping primary, and up to 20 s in which a node fetches the state: a stop waits for both.
void wait_for_clean_stops(World& world);
// The replicas of `primary` miss its heartbeats until another node has won an election, or for kMaxOutageNs.
void force_election(World& world, NodeIndex primary);

// These two do nothing while either is running.
// Starts `ftnat reload` on `process`. It denies one more port.
void start_reload(World& world, Process& process, RunResult& result);
// Starts `ftnat connections --end` for one flow.
void start_termination(World& world, Process& process, RunResult& result);
// What a link task does for `ftnat recover`. Returns why it refuses.
std::optional<std::string> start_recovery(World& world, group::Member& member, RunResult& result, Loss loss);
// Runs `ftnat recover` on `process`, and returns why it refuses.
std::optional<std::string> request_recovery(World& world, Process& process, RunResult& result,
                                            Loss loss = Loss::kEverything);
// Runs until the group has a primary, or no node has announced an automatic recovery for a second.
void wait_for_automatic_recovery(World& world);
// After the last fault. If may_need_recovery and no primary appears, a status must ask for a recovery.
void restore_service(World& world, RunResult& result, bool may_need_recovery);
// Pauses the traffic of a protected group until the last packets have left, which takes up to extra_delay_ns
// more than usual. Every node must then have the counts that the CountChecker expects.
void check_traffic_counts(World& world, MonotonicNs extra_delay_ns = 0);
// Pauses the traffic too. The nodes must then have the same counters, whatever a recovery has lost.
void check_equal_counters(World& world);
// Leaves the disk of a node that is down as it is, empties it, corrupts it, or restores `backup`.
void change_disk(World& world, NodeIndex node, const DiskImage& backup);

}  // namespace ftnat::simulation
