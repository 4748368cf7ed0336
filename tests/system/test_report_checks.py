"""A system test passes a failed check of the bench only if a stall of the host alone can fail it."""

import pytest
from report_checks import get_median_loss_count, list_failed_invariants


def make_report(check, failure="", action="kill", output_commit="dependency", wait_ms=300, **counters):
    """One packet is lost in the middle of 3 s, and one waits for `wait_ms` just before."""
    return {"failed_checks": [check], "failures": [failure], "is_probe_complete": True, "offered_pps": 1000,
            "faults": [{"action": action, "at_s": 1.5, "outage_ms": 5}] if action else [], "duration_s": 3,
            "setup": {"output_commit": output_commit, "port": "ring"}, "nodes": {"drops": {}},
            "unplanned_outages": [], "full_queue_packets": 0,
            "time_series": {"interval_ms": 100, "lost_packets": [0] * 15 + [1] + [0] * 14,
                            "max_latency_us": [100] * 14 + [wait_ms * 1000] + [100] * 15},
            "counters": {"missing_packets": 510, "allowed_missing_packets": 10, "extra_packets": 0,
                         "allowed_extra_packets": 0, **counters}}


@pytest.mark.parametrize("report", [
    make_report("outage"), make_report("loss"), make_report("resumption"), make_report("counters"),
    make_report("loss", action=None, wait_ms=10), make_report("counters", wait_ms=1, missing_packets=29),
    make_report("faults", "the switchover failed: no replica is caught up and could forward")])
def test_a_check_of_timing_is_no_invariant(report):
    assert list_failed_invariants(report) == []


@pytest.mark.parametrize("report", [
    make_report("violations"), make_report("replay"), make_report("a_new_check"),
    make_report("resumption") | {"is_probe_complete": False},
    make_report("counters", missing_packets=511),
    make_report("counters", wait_ms=1, missing_packets=31),
    make_report("loss", action=None, wait_ms=9),
    make_report("counters", missing_packets=10),  # Only the bytes differ.
    make_report("counters", extra_packets=1),
    make_report("counters", action="pause"),
    make_report("counters", output_commit="all"),
    make_report("counters") | {"counters": None},
    make_report("faults", "the switchover failed: connection refused"),
    make_report("faults", "the kill failed: the group was not protected within 60 s"),
    make_report("faults", "1 of 2 faults did not start before the end of the period")])
def test_every_other_check_is_an_invariant(report):
    assert list_failed_invariants(report) == report["failed_checks"]


@pytest.mark.parametrize("lossy_ms, expected_count", [(400, 0), (500, 100)])
def test_the_median_shows_a_loss_that_lasts_for_half_of_the_time(lossy_ms, expected_count):
    series = {"interval_ms": 1, "lost_packets": [1] * lossy_ms + [0] * (900 - lossy_ms)}
    assert get_median_loss_count({"duration_s": 0.9, "time_series": series}) == expected_count
