"""Faults on real processes under load, in every replication mode."""

import itertools
import tomllib

import pytest
from bench_process import FTNAT_MUTANT, ROOT, BenchRun, LazyRuns
from bench_verdict import (DISK_ACTIONS, LOSSLESS_ACTIONS, MAX_FALSE_ALARM_S, convert_to_period_time,
                           count_unattributed_losses, get_max_stall_ms, has_election, has_host_fault,
                           is_degradation_explained, is_loss_explained)
from cpu_waits import sum_stalls_s

SUITE_PATH = ROOT / "workloads/fault-suite.toml"
SUITE_SCALE = ("--scale", "0.0005", "--workers", "2", "--no-pin")
REPLICA_FAULTS = "\n".join(line for line in SUITE_PATH.read_text().splitlines()
                           if "target" not in line or 'target = "replica"' in line)
MAX_OPENING_ATTEMPT_COUNT = 4
OUTPUT_COMMITS = ["dependency", "all"]
MODES = list(itertools.product(OUTPUT_COMMITS, ["hot", "cold"], ["primary"]))
MODES.append(("dependency", "hot", "spread"))
MODES.sort(key=lambda mode: mode[1])
SPLIT_DATAGRAMS = """
duration_s = 2
hashes_fragment_ports = true
packet_extras = { fragmented = 0.1 }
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
    # A stall of the host's disk would be a fault of all three disks beside the planned one.
    run = BenchRun(workload, *(f"--set={setting}" for setting in settings), scale=SUITE_SCALE,
                   parent_directory="/dev/shm")
    run.wait_for_output("fault: ")  # Simultaneous warm-ups would take every CPU from the first fault.
    return run


def start_suite(mode):
    return start_run(SUITE_PATH, f"replication.output_commit={mode[0]}", f"replication.standby={mode[1]}",
                     f"datapath.steering={mode[2]}")


@pytest.fixture(scope="module")
def runs():
    with LazyRuns(start_suite) as lazy_runs:
        yield lazy_runs


def start_suites(runs, standby):
    """The suites of one kind of standby run side by side."""
    return [runs[mode] for mode in MODES if mode[1] == standby]


@pytest.fixture(scope="module")
def replica_runs():
    # With the adaptive timeout, a hot replica gets traffic whenever the primary waits for a CPU.
    with LazyRuns(lambda mode: start_run(REPLICA_FAULTS, f"replication.output_commit={mode}",
                                         "replication.lease_ms=200")) as lazy_runs:
        yield {mode: lazy_runs[mode] for mode in OUTPUT_COMMITS}


def test_false_alarms_cost_nothing_with_the_default_timeouts():
    with BenchRun(ROOT / "workloads/false-alarms.toml", "--set", "workload.fault_sequence_count=1",
                  scale=SUITE_SCALE) as run:
        report = run.wait_for_report()
    assert [fault["lost_packets"] for fault in report["faults"]] == [0] * 20
    assert report["nodes"]["elections"] >= 7 and report["nodes"]["snapshot_fetches"] == 0


def test_fragments_that_reach_different_nodes_are_delivered():
    with BenchRun(SPLIT_DATAGRAMS, "--set", "datapath.steering=spread", scale=SUITE_SCALE) as run:
        report = run.wait_for_report(has_split_datagrams=True)
    waits = convert_to_period_time(report, run.cpu_waits)
    assert report["lost_packets"] == 0 or is_loss_explained(report, waits, has_split_datagrams=True)
    assert not any(report["violations"].values())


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


def assert_losses_are_allowed(report, waits, mode, fault):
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
        may_have_traffic = mode[2] == "spread" or is_degradation_explained(report, waits, fault["at_s"])
        if is_short_pause or not may_have_traffic:
            assert fault["lost_packets"] == 0, fault


@pytest.mark.parametrize("mode", MODES, ids="-".join)
def test_every_fault_is_survived(runs, mode):
    start_suites(runs, mode[1])
    report = runs[mode].wait_for_report()
    waits = convert_to_period_time(report, runs[mode].cpu_waits)
    assert not any(report["violations"].values())
    assert report["probed_connections"] > 3500
    assert report["lost_established_packets"] == 0 or is_loss_explained(report, waits)
    planned_faults = tomllib.loads(SUITE_PATH.read_text())["fault_sequence"]
    assert len(report["faults"]) == len(planned_faults)
    # A false alarm can move the role between the choice of a node and its fault.
    assert sum(not fault["was_primary"] for fault in report["faults"] if fault["target"] != "replica") <= 2
    for planned, fault in zip(planned_faults, report["faults"]):
        assert (fault["action"], fault["target"]) == (planned["action"], planned["target"])
        if fault["target"] == "primary" and not fault["was_primary"]:
            assert has_election(report, fault["at_s"] - 1, fault["at_s"] + 1), fault
        assert fault["has_service_resumed"] and fault["redundancy_restored_s"] is not None, fault
        loss_times_s = fault["at_s"], fault["at_s"] + fault["loss_ms"] / 1000
        if not has_host_fault(waits, *loss_times_s):
            assert_losses_are_allowed(report, waits, mode, fault)
        if fault["target"] in ("replica", "all"):
            continue
        if fault["action"] in ("kill", "crash", "partition", "partition_one_way", "partition_inbound"):
            assert fault["elections"] >= 1 or not fault["was_primary"], fault
        elif fault["action"] in ("lossy_link", "small_mtu", "throttled_link"):
            assert get_max_stall_ms(report, fault) - 1000 * sum_stalls_s(waits, *loss_times_s) < 1000, fault


def test_every_fault_of_the_primary_hits_it_with_each_kind_of_standby(runs):
    for standby in ("hot", "cold"):
        fault_lists = [run.read_report()["faults"] for run in start_suites(runs, standby)]
        for faults in zip(*fault_lists):
            assert faults[0]["target"] == "replica" or any(fault["was_primary"] for fault in faults), faults


@pytest.mark.parametrize("output_commit", OUTPUT_COMMITS)
def test_a_hot_replica_that_gets_no_traffic_fails_without_loss(replica_runs, output_commit):
    report = replica_runs[output_commit].wait_for_report()
    assert [fault["lost_packets"] for fault in report["faults"]] == [0] * REPLICA_FAULTS.count("target")
    assert report["lost_packets"] == report["lost_first_packets"]
