"""Judges a shard's report of `ftnat bench --fleet`. cpu_waits is CpuWaitMonitor.waits, in wall time."""

from bench_verdict import DETECTION_MARGIN_S, MAX_DEGRADATION_S, MIN_BACKLOG_S, convert_to_period_time
from cpu_waits import sum_waits_s

MAX_GENERATOR_LAG_S = 0.5


def has_waited_for_cpus(cpu_waits, time_s):
    """Whether the waits before time_s explain a degraded shard or a change of its primary."""
    return sum_waits_s(cpu_waits, time_s - MAX_DEGRADATION_S, time_s + DETECTION_MARGIN_S) >= MIN_BACKLOG_S


def assert_shard_passes(shard, cpu_waits, allowed_loss_count=0):
    """Applies the bench's checks, less the measured waits. allowed_loss_count is for outside the outages."""
    assert not any(shard["violations"].values()), shard["violation_examples"]
    waits = convert_to_period_time(shard, [wait for wait in cpu_waits if wait[2] >= MIN_BACKLOG_S])
    lag_s = shard["max_generator_lag_ms"] / 1000
    lag_wait_s = max((sum_waits_s(waits, end_s - lag_s, end_s) for _, end_s, _ in waits), default=0)
    assert not shard["is_generator_behind"] or (lag_wait_s > 0 and lag_s - lag_wait_s <= MAX_GENERATOR_LAG_S)
    loss_count = shard["lost_packets"] - sum(outage["lost_packets"] for outage in shard["unplanned_outages"])
    wait_s = sum_waits_s(waits, 0, shard["duration_s"])
    assert loss_count <= allowed_loss_count + shard["offered_pps"] * wait_s, (loss_count, wait_s)


def assert_report_passes(report, cpu_waits, allowed_loss_count=0):
    """`report` has one or more shards. Only the failures that assert_shard_passes judges may occur."""
    assert all("outside outages" in failure or "the generator fell" in failure
               for failure in report["failures"]), report["failures"]
    for shard in report["shards"].values():
        assert_shard_passes(shard, cpu_waits, allowed_loss_count)
