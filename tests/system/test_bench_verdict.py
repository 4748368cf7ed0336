"""A failed check of the bench passes a system test only after a measured wait for a CPU."""

import pytest
from bench_verdict import get_max_stall_ms, list_unexplained_failures

OUTAGE = "service took 1500 ms to resume after the kill"
COUNTERS = "the subscribers' counters on node a lack 150 packets"
LOSS = "service lost 4 of 9,000 packets outside the faults' outages, above 0.001%"
AVOIDABLE_LOSS = "the switchover at 3.0 s lost 1 packets"


def make_report(output_commit="dependency", extra_count=0, loss_ms=5):
    return {"start_wall_time_ms": 100_000, "failures": [OUTAGE, COUNTERS, LOSS, AVOIDABLE_LOSS],
            "faults": [{"action": "kill", "at_s": 1, "outage_ms": 1500, "loss_ms": loss_ms}],
            "unplanned_outages": [], "is_overloaded_on_purpose": False, "offered_pps": 5000,
            "lost_packets": 4, "lost_first_packets": 4, "nodes": {"drops": {"overload": 4}},
            "setup": {"output_commit": output_commit},
            "counters": {"missing_packets": 150, "allowed_missing_packets": 60, "extra_packets": extra_count,
                         "allowed_extra_packets": 0}}


@pytest.mark.parametrize("report, waits, expected_failures", [
    (make_report(), [], [OUTAGE, COUNTERS, LOSS]),
    (make_report(), [(100.9, 101.6, 0.02)], []),
    (make_report(), [(100.9, 101.4, 0.015)], [OUTAGE, COUNTERS]),
    (make_report(), [(103, 105, 2)], [OUTAGE, COUNTERS]),
    (make_report(loss_ms=1400), [(100.9, 101.6, 0.02)], [OUTAGE]),
    (make_report(output_commit="all"), [(100.9, 101.6, 0.02)], [COUNTERS]),
    (make_report(extra_count=1), [(100.9, 101.6, 0.02)], [COUNTERS]),
])
def test_only_a_wait_at_the_right_time_explains_a_failure(report, waits, expected_failures):
    assert list_unexplained_failures(report, waits) == [*expected_failures, AVOIDABLE_LOSS]


@pytest.mark.parametrize("latency_ms, expected_ms", [(750, 1200), (40, 490)])
def test_a_late_loss_shows_a_stall_only_if_packets_were_held(latency_ms, expected_ms):
    report = {"time_series": {"interval_ms": 1, "max_latency_us": [100] * 2200 + [latency_ms * 1000]}}
    assert get_max_stall_ms(report, {"at_s": 1, "outage_ms": 1500, "loss_ms": 450}) == expected_ms
