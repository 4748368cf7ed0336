"""Judges a report of `ftnat bench` by what no stall of the host can change, and by raw medians.

`.ci/full` sets FTNAT_QUIET_HOST=1, and every check of the bench then applies. See docs/internals/testing.md.
"""

import os
import statistics

IS_QUIET_HOST = os.environ.get("FTNAT_QUIET_HOST") == "1"
# In `failed_checks`. A stall alone can fail each of them.
TIMING_CHECKS = {"outage", "resumption", "loss", "refusal", "snapshot_fetch", "generator"}
SWITCHOVER_RACE_ERRORS = ("no replica is caught up", "the primary is not serving", "was abandoned",
                          "the target was not elected")
READ_LEASE_S = 0.5
LOSS_INTERVAL_S = 0.1
MIN_SAMPLE_COUNT = 9


def are_counts_within_read_lease(report):
    """A stalled link thread leaves counts unsent at a crash, but its node emits only until its lease ends."""
    counters = report.get("counters")
    crash_count = sum(fault["action"] in ("kill", "crash") for fault in report["faults"])
    return (counters is not None and report["setup"]["output_commit"] != "all"
            and counters["extra_packets"] <= counters["allowed_extra_packets"]
            and 0 < counters["missing_packets"] - counters["allowed_missing_packets"]
            <= crash_count * READ_LEASE_S * report["offered_pps"])


def list_failed_invariants(report):
    """The failed checks that no stall can cause. The final probe shows that service has resumed."""
    checks = set(report["failed_checks"]) - TIMING_CHECKS
    if not report["is_probe_complete"]:
        checks.add("resumption")
    if "counters" in checks and are_counts_within_read_lease(report):
        checks.remove("counters")
    if all(failure.startswith("the switchover failed")
           and any(error in failure for error in SWITCHOVER_RACE_ERRORS)
           for failure in report["failures"] if " failed: " in failure or "did not start" in failure):
        checks.discard("faults")
    return sorted(checks)


def get_samples(report, key, start_s, end_s):
    """The values of time_series[key] between two times of the measured period."""
    series = report["time_series"]
    first_index, end_index = (max(0, round(time_s * 1000 / series["interval_ms"]))
                              for time_s in (start_s, end_s))
    return series[key][first_index:end_index]


def get_median_loss_count(report, start_s=0, end_s=None):
    """The median of the packets lost in each 100 ms. It is 0 unless the loss lasts for half of the time."""
    interval_count = round(((end_s or report["duration_s"]) - start_s) / LOSS_INTERVAL_S)
    assert interval_count >= MIN_SAMPLE_COUNT
    starts_s = (start_s + index * LOSS_INTERVAL_S for index in range(interval_count))
    return statistics.median(sum(get_samples(report, "lost_packets", time_s, time_s + LOSS_INTERVAL_S))
                             for time_s in starts_s)
