"""Faults on real processes under load, in every replication mode."""

import contextlib
import tomllib

import pytest
from bench_process import FTNAT_MUTANT, ROOT, BenchRun
from report_checks import IS_QUIET_HOST, get_median_loss_count, get_samples

SUITE_PATH = ROOT / "workloads/fault-suite.toml"
SUITE_SCALE = ("--scale", "0.0005", "--workers", "2", "--no-pin")
REPLICA_FAULTS = "\n".join(line for line in SUITE_PATH.read_text().splitlines()
                           if "target" not in line or 'target = "replica"' in line)
MAX_OPENING_ATTEMPT_COUNT = 4
OUTPUT_COMMITS = ["dependency", "all"]
# output_commit, standby and steering.
MODES = [(output_commit, standby, "primary")
         for output_commit in OUTPUT_COMMITS for standby in ("hot", "cold")]
MODES.append(("dependency", "hot", "spread"))
LOSSLESS_ACTIONS = ("switchover", "stop", "clock_jump", "force_election")
DISK_ACTIONS = ("full_disk", "slow_disk")
HOLD_LIMIT_MS = 750
IN_FLIGHT_S = 0.05  # The bench attributes the losses of this time before a fault to it.
MAX_FALSE_ALARM_S = 0.2
MAX_DEGRADATION_S = 1.5  # A late link or node is distrusted for up to 1 s after its recovery.
SPLIT_DATAGRAMS = """
duration_s = 2
hashes_fragment_ports = true
packet_extras = { fragmented = 0.1 }
"""
HALF_IPV6 = """
duration_s = 3
ipv6_share = 0.5
packet_extras = { fragmented = 0.02, icmp_error = 0.02 }
connection_extras = { hairpin = 0.05 }
fault = [{ at_s = 1.5, target = "primary", action = "kill" }]
"""
# The link holds the primary's log for 50 ms, so the crash loses the records of the last 50 ms. Every
# node's link is slow, since the group would otherwise replace the primary.
CRASH_WITH_LOG_IN_FLIGHT = """
duration_s = 2.5
fault = [
  { at_s = 0.2, target = "all", action = "slow_link", delay_ms = 50, duration_s = 0.9 },
  { at_s = 1, target = "primary", action = "kill" },
]
"""


def start_run(workload, *settings):
    run = BenchRun(workload, *(f"--set={setting}" for setting in settings), scale=SUITE_SCALE)
    run.wait_for_output("fault: ")  # Simultaneous warm-ups would take every CPU from the first fault.
    return run


def test_false_alarms_break_nothing_with_the_default_timeouts():
    with start_run(ROOT / "workloads/false-alarms.toml", "workload.fault_sequence_count=1") as run:
        report = run.wait_for_report()
    assert report["nodes"]["elections"] >= 7 and report["nodes"]["snapshot_fetches"] == 0
    assert len(report["faults"]) == 20 and get_median_loss_count(report) == 0
    if IS_QUIET_HOST:
        assert [fault["lost_packets"] for fault in report["faults"]] == [0] * 20


def test_fragments_that_reach_different_nodes_are_delivered():
    with BenchRun(SPLIT_DATAGRAMS, "--set", "datapath.steering=spread", scale=SUITE_SCALE) as run:
        report = run.wait_for_report()
    assert get_median_loss_count(report) == 0
    assert report["lost_packets"] == 0 or not IS_QUIET_HOST


def test_ipv6_subscribers_survive_a_crash():
    with BenchRun(HALF_IPV6, "--set", "datapath.steering=spread", scale=SUITE_SCALE) as run:
        report = run.wait_for_report()
    assert report["setup"]["ipv6_share"] == 0.5 and len(report["faults"]) == 1


def crash_with_log_in_flight(mutation, expected_exit_code):
    with BenchRun(CRASH_WITH_LOG_IN_FLIGHT, "--set", "replication.lease_ms=400",
                  program=FTNAT_MUTANT, environment={"FTNAT_MUTATION": mutation}) as run:
        return run.wait_for_report(expected_exit_codes=(expected_exit_code,))


def test_a_crash_that_loses_log_in_flight_breaks_nothing():
    report = crash_with_log_in_flight("none", expected_exit_code=0)
    assert report["nodes"]["takeovers"] >= 1
    assert not any(report["violations"].values())


def test_releasing_packets_before_commit_breaks_connections():
    report = crash_with_log_in_flight("release_before_commit", expected_exit_code=1)
    assert report["violations"]["broken_connections"] > 0


def has_election(report, start_s, end_s):
    return any(start_s <= election["at_s"] <= end_s for election in report["elections"])


def get_max_stall_ms(report, fault):
    """Scheduling gaps lengthen only outage_ms. A stall ends at most the hold limit after its last loss.

    A late election can lose packets that nothing held. The measured latency then replaces the hold limit.
    """
    start_s = fault["at_s"]
    stall_ms = min(fault["outage_ms"], fault["loss_ms"] + HOLD_LIMIT_MS)
    if not has_election(report, start_s + 1 - HOLD_LIMIT_MS / 1000, start_s + stall_ms / 1000):
        return stall_ms
    end_s = start_s + (fault["outage_ms"] + HOLD_LIMIT_MS) / 1000
    hold_ms = min(max(get_samples(report, "max_latency_us", start_s, end_s)) / 1000, HOLD_LIMIT_MS)
    return min(fault["outage_ms"], fault["loss_ms"] + hold_ms)


def count_unattributed_losses(report, fault):
    """The packets lost just before a fault without an outage, at nodes that it did not hit."""
    if fault["outage_ms"] > 0 or fault["lost_packets"] > 0:
        return 0
    outage_ends_s = [other["at_s"] + other["outage_ms"] / 1000
                     for other in report["faults"] if other["at_s"] < fault["at_s"]]
    start_s = max([fault["at_s"] - IN_FLIGHT_S, *outage_ends_s])
    return min(report["lost_packets"], sum(get_samples(report, "lost_packets", start_s, fault["at_s"])))


def assert_losses_are_allowed(report, mode, fault):
    assert count_unattributed_losses(report, fault) == 0, fault
    if mode[1] == "hot" and fault["is_single_failure"]:
        assert fault["lost_at_survivors"] == 0, fault
    # A false alarm can elect a replica between its choice and its fault.
    may_be_elected = fault["was_primary"] or has_election(report, fault["at_s"] - MAX_FALSE_ALARM_S,
                                                          fault["at_s"])
    is_idle_replica = fault["target"] == "replica" and mode[1] == "cold" and not may_be_elected
    if fault["target"] == "all" and fault["action"] in DISK_ACTIONS:
        # Without two working disks, a new connection that has no reserved port must wait.
        assert fault["lost_established_packets"] == 0, fault
        assert fault["lost_packets"] <= MAX_OPENING_ATTEMPT_COUNT * report["nodes"]["disk_waits"], fault
    elif is_idle_replica or fault["target"] == "all" or fault["action"] in LOSSLESS_ACTIONS:
        assert fault["lost_packets"] == 0, fault
    elif fault["target"] == "replica":
        is_short_pause = fault["action"] == "pause" and fault["duration_s"] <= MAX_FALSE_ALARM_S
        # An election is logged when it ends.
        may_have_traffic = mode[2] == "spread" or has_election(report, fault["at_s"] - MAX_DEGRADATION_S,
                                                               fault["at_s"] + 0.1)
        if is_short_pause or not may_have_traffic:
            assert fault["lost_packets"] == 0, fault


def assert_worst_cases(report, mode):
    assert report["lost_established_packets"] == 0
    # A false alarm can move the role between the choice of a node and its fault.
    assert sum(not fault["was_primary"] for fault in report["faults"] if fault["target"] != "replica") <= 2
    for fault in report["faults"]:
        assert_losses_are_allowed(report, mode, fault)
        if fault["target"] in ("replica", "all"):
            continue
        if fault["target"] == "primary" and not fault["was_primary"]:
            assert has_election(report, fault["at_s"] - 1, fault["at_s"] + 1), fault
        if fault["action"].startswith("partition"):
            assert fault["elections"] >= 1 or not fault["was_primary"], fault
        elif fault["action"] in ("lossy_link", "small_mtu", "throttled_link"):
            assert get_max_stall_ms(report, fault) < 1000, fault


def assert_faults_are_survived(report):
    planned_faults = tomllib.loads(SUITE_PATH.read_text())["fault_sequence"]
    assert ([(fault["action"], fault["target"]) for fault in report["faults"]]
            == [(fault["action"], fault["target"]) for fault in planned_faults])
    assert report["probed_connections"] > 3500
    assert get_median_loss_count(report) == 0
    hits = [fault["was_primary"] for fault in report["faults"] if fault["target"] == "primary"]
    assert sum(hits) > len(hits) / 2
    for fault in report["faults"]:
        assert fault["redundancy_restored_s"] is not None, fault
        if fault["action"] in ("kill", "crash") and fault["target"] != "replica":
            assert fault["elections"] >= 1 or not fault["was_primary"], fault


@pytest.mark.parametrize("standby", ["hot", "cold"])
def test_every_fault_is_survived(standby):
    with contextlib.ExitStack() as stack:
        runs = {mode: stack.enter_context(start_run(
                    SUITE_PATH, f"replication.output_commit={mode[0]}", f"replication.standby={standby}",
                    f"datapath.steering={mode[2]}")) for mode in MODES if mode[1] == standby}
        reports = {mode: run.wait_for_report() for mode, run in runs.items()}
    for report in reports.values():
        assert_faults_are_survived(report)
    if IS_QUIET_HOST:
        for mode, report in reports.items():
            assert_worst_cases(report, mode)
        for faults in zip(*(report["faults"] for report in reports.values())):
            assert faults[0]["target"] == "replica" or any(fault["was_primary"] for fault in faults), faults


@pytest.mark.skipif(not IS_QUIET_HOST, reason="a stall of the primary gives a replica traffic")
@pytest.mark.parametrize("output_commit", OUTPUT_COMMITS)
def test_a_hot_replica_that_gets_no_traffic_fails_without_loss(output_commit):
    # With the adaptive timeout, a hot replica gets traffic whenever the primary waits for a CPU.
    with start_run(REPLICA_FAULTS, f"replication.output_commit={output_commit}",
                   "replication.lease_ms=200") as run:
        report = run.wait_for_report()
    assert [fault["lost_packets"] for fault in report["faults"]] == [0] * REPLICA_FAULTS.count("target")
    assert report["lost_packets"] == report["lost_first_packets"]
