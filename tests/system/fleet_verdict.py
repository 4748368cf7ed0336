"""Judges a shard's report of `ftnat bench --fleet`. cpu_waits is CpuWaitMonitor.waits, in wall time."""

from bench_verdict import (DETECTION_MARGIN_S, MAX_DEGRADATION_S, MIN_BACKLOG_S, convert_to_period_time,
                           is_generator_lag_explained)
from cpu_waits import MIN_STALL_S, sum_stalls_s, sum_waits_s

SILENCE_TIMEOUT_S = 0.2  # A node then gives up its path to the gateway. lease_ms is longer.
MAX_STALL_LOSS_SHARE = 0.01


def has_waited_for_cpus(cpu_waits, time_s):
    """Whether the waits before time_s explain a degraded shard, or traffic at a replica."""
    return sum_waits_s(cpu_waits, time_s - MAX_DEGRADATION_S, time_s + DETECTION_MARGIN_S) >= MIN_BACKLOG_S


def has_stalled_for_a_timeout(cpu_waits, time_s):
    """Whether the stalls before time_s explain an election or an outage."""
    stall_s = sum_stalls_s(cpu_waits, time_s - MAX_DEGRADATION_S, time_s + DETECTION_MARGIN_S)
    return stall_s >= SILENCE_TIMEOUT_S


def assert_shard_passes(shard, cpu_waits, allowed_loss_count=0):
    """Applies the bench's checks, less the measured stalls. allowed_loss_count is for outside the outages."""
    assert not any(shard["violations"].values()), shard["violation_examples"]
    waits = convert_to_period_time(shard, cpu_waits)
    assert not shard["is_generator_behind"] or is_generator_lag_explained(shard, waits)
    # A shard's report has no time series, so only the sum of the losses can be compared with the stalls.
    loss_count = shard["lost_packets"] - sum(outage["lost_packets"] for outage in shard["unplanned_outages"])
    long_waits = [wait for wait in waits if wait[2] >= MIN_STALL_S]
    timeout_waits = [wait for wait in long_waits if has_stalled_for_a_timeout(long_waits, wait[1])]
    stall_s = min(sum_stalls_s(timeout_waits, 0, shard["duration_s"]),
                  MAX_STALL_LOSS_SHARE * shard["duration_s"])
    refusal_count = min(shard["lost_first_packets"],
                        shard["connections_per_second"] * sum_stalls_s(waits, 0, shard["duration_s"]))
    assert loss_count <= allowed_loss_count + refusal_count + shard["offered_pps"] * stall_s, loss_count


def assert_report_passes(report, cpu_waits, allowed_loss_count=0):
    """`report` has one or more shards. Only the failures that assert_shard_passes judges may occur."""
    assert all("outside outages" in failure or "the generator fell" in failure
               for failure in report["failures"]), report["failures"]
    for shard in report["shards"].values():
        assert_shard_passes(shard, cpu_waits, allowed_loss_count)
