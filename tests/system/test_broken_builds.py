"""The bench fails each build with a defect, and names the defect."""

import pytest
from bench_process import FTNAT_MUTANT, BenchRun
from report_checks import (IS_QUIET_HOST, MIN_STALL_S, get_max_wait_s, get_median_loss_count,
                           list_failed_invariants)

STEADY_LOAD = "duration_s = 1.5"
SMALL_BURST = """
duration_s = 1.5
burst = [{ at_s = 0, duration_s = 1.5, kind = "scan", rate = 1_000_000 }]
"""
# Nothing delays the log, so only the kill itself can lose records.
CRASHES = """
duration_s = 1
fault_interval_s = 0.3
fault_sequence = [{ target = "primary", action = "kill", duration_s = 0.1, count = 4 }]
"""
PAUSE_BEFORE_TRANSMIT = """
duration_s = 1
fault_interval_s = 0.2
fault_sequence = [{ target = "primary", action = "pause", during = "transmit", duration_s = 0.6, count = 3 }]
"""
SMALL_WARM_UP = "live_connections = 500_000\nprefill_waiting_entries = false\n"
RUNS = {
    "correct": ("none", SMALL_WARM_UP + STEADY_LOAD),
    "drop_packets": ("drop_packets", STEADY_LOAD),
    "drop_packets_in_burst": ("drop_packets", SMALL_BURST),
    "skip_records": ("skip_records", STEADY_LOAD),
    "lose_counts": ("lose_counts", SMALL_WARM_UP + STEADY_LOAD),
    "lose_counts_and_crash": ("lose_counts", SMALL_WARM_UP + CRASHES),
    "release_before_commit": ("release_before_commit", CRASHES),
    "ring_ignores_fence": ("ring_ignores_fence", SMALL_WARM_UP + PAUSE_BEFORE_TRANSMIT),
}


def start_run(name):
    mutation, workload = RUNS[name]
    return BenchRun(workload, program=FTNAT_MUTANT, environment={"FTNAT_MUTATION": mutation})


def has_stall(report):
    return (get_max_wait_s(report, 0, report["duration_s"]) >= MIN_STALL_S or report["unplanned_outages"]
            or any((fault["outage_ms"] or 0) / 1000 >= MIN_STALL_S for fault in report["faults"])
            or report["full_queue_packets"] or report["nodes"]["drops"].get("disk_wait"))


def wait_for_failure(name, check, reason):
    with start_run(name) as run:
        report = run.wait_for_report(expected_exit_codes=(1,))
        assert reason in run.read_output().partition("FAILED: ")[2]
    assert report["passed"] is False and check in report["failed_checks"]
    return report


def test_the_correct_build_passes_with_exact_counters_on_every_node():
    with start_run("correct") as run:
        report = run.wait_for_report()
    assert get_median_loss_count(report) == 0
    assert report["slow_threshold_us"] >= 1000
    assert report["counters"]["checked_nodes"] == 3
    assert report["counters"]["missing_packets"] == report["counters"]["allowed_missing_packets"] == 0
    assert report["counters"]["extra_packets"] == 0


@pytest.mark.parametrize("name", ["drop_packets", "drop_packets_in_burst"])
def test_a_build_that_drops_one_percent_of_the_packets_fails(name):
    report = wait_for_failure(name, "loss", "above 0.001%")
    assert get_median_loss_count(report) > 0
    assert "loss" in list_failed_invariants(report) or has_stall(report)
    loss_share = report["lost_packets"] / report["valid_packets"]
    assert loss_share > 0.007 and (loss_share < 0.013 or not IS_QUIET_HOST)


def test_a_build_whose_replicas_skip_records_fails_without_a_fault():
    report = wait_for_failure("skip_records", "replay", "diverged from the log")
    assert "replay" in list_failed_invariants(report)


@pytest.mark.parametrize("name", ["lose_counts", "lose_counts_and_crash"])
def test_a_build_that_loses_traffic_counts_fails(name):
    report = wait_for_failure(name, "counters", "the subscribers' counters on node")
    assert "counters" in list_failed_invariants(report) or (report["faults"] and has_stall(report))
    assert not any(report["violations"].values())


def test_a_build_that_releases_packets_before_commit_fails_at_a_kill():
    report = wait_for_failure("release_before_commit", "violations", "broken_connections")
    assert report["violations"]["broken_connections"] > 0 and "violations" in list_failed_invariants(report)


def test_a_build_without_a_fence_fails_after_a_long_pause():
    wait_for_failure("ring_ignores_fence", "violations", "stale_epoch_packets")
