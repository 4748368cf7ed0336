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
MIN_STALL_S = 0.01
STALL_DISTANCE_S = 0.5


def get_max_wait_s(report, start_s, end_s):
    """The longest wait of a packet that was emitted between two times of the measured period."""
    return max(get_samples(report, "max_latency_us", start_s, end_s), default=0) / 1e6


def are_counts_lost_in_stalls(report):
    """A stalled link thread leaves counts unsent at a crash, but it delays the new connections as long.

    Its node emits only until its lease ends.
    """
    def get_stall_s(fault):
        wait_s = get_max_wait_s(report, fault["at_s"] - READ_LEASE_S, fault["at_s"] + READ_LEASE_S)
        return min(READ_LEASE_S, 2 * max(wait_s, (fault["outage_ms"] or 0) / 1000) + MIN_STALL_S)

    counters = report.get("counters")
    stall_s = sum(get_stall_s(fault) for fault in report["faults"] if fault["action"] in ("kill", "crash"))
    return (counters is not None and report["setup"]["output_commit"] != "all"
            and counters["extra_packets"] <= counters["allowed_extra_packets"]
            and 0 < counters["missing_packets"] - counters["allowed_missing_packets"]
            <= stall_s * report["offered_pps"])


def has_loss_without_stall(report):
    """Whether a run without a fault lost or refused a packet although no packet near it was delayed.

    The ring and the hold queue outlast a stall of MIN_STALL_S. A wait for the disks delays no other packet.
    """
    if (report.get("setup", {}).get("port") != "ring" or report["faults"] or report["unplanned_outages"]
            or report["full_queue_packets"] or report["nodes"]["drops"].get("disk_wait")):
        return False
    series = report["time_series"]
    times_s = [index * series["interval_ms"] / 1000
               for index, count in enumerate(series["lost_packets"]) if count]
    # The period's ends hide the delays beyond them.
    return any(STALL_DISTANCE_S <= time_s <= report["duration_s"] - STALL_DISTANCE_S
               and get_max_wait_s(report, time_s - STALL_DISTANCE_S, time_s + STALL_DISTANCE_S) < MIN_STALL_S
               for time_s in times_s)


def list_failed_invariants(report):
    """The failed checks that no stall can cause. The final probe shows that service has resumed."""
    checks = set(report["failed_checks"]) - TIMING_CHECKS
    if not report["is_probe_complete"]:
        checks.add("resumption")
    if "counters" in checks and are_counts_lost_in_stalls(report):
        checks.remove("counters")
    if "loss" in report["failed_checks"] and has_loss_without_stall(report):
        checks.add("loss")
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
