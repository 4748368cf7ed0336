"""Raw medians of what a crash and a switchover cost on each port, with the default timeouts.

A stall of the host changes single faults, not the median of nine. Each bound has a control: a slower build or
setting that must exceed it. tests/real_clients/test_real_time.py does the same on AF_XDP.
"""

import math
import statistics

import pytest
from bench_process import FTNAT_MUTANT, BenchRun
from report_checks import get_samples

# Values of `ftnat bench --port`, with their options.
PORTS = {"ring": [], "tunnel": [], "dpdk": ["--dpdk-device=vhost"]}
FAULT_COUNT = 9
CONTROL_FAULT_COUNT = 5
MAX_LOSS_MS = 100
MAX_DELAY_MS = 150
IN_FLIGHT_S = 0.05
FAULT_KEYS = {"crash": 'action = "crash", duration_s = 0.3', "switchover": 'action = "switchover"'}


def measure_fault(report, fault, end_s):
    """end_s is the start of the next fault. A fault that elected no node counts as the slowest."""
    if fault["election_ms"] is None:
        return {"loss_ms": math.inf, "lost_packets": math.inf, "delay_ms": math.inf}
    start_s, last_sent_s = fault["at_s"], fault["at_s"] + fault["election_ms"] / 1000 + IN_FLIGHT_S
    interval_s = report["time_series"]["interval_ms"] / 1000
    # Latencies are by the time of delivery. A first packet that is sent around the election waits for the
    # new primary, and is the slowest packet of its interval.
    latencies_us = [latency_us for index, latency_us
                    in enumerate(get_samples(report, "max_latency_us", start_s, end_s))
                    if start_s + index * interval_s - latency_us / 1e6 <= last_sent_s]
    return {"loss_ms": fault["loss_ms"], "delay_ms": max(latencies_us) / 1000,
            "lost_packets": sum(get_samples(report, "lost_packets", start_s - IN_FLIGHT_S, last_sent_s))}


def measure_medians(port, actions, fault_count, *options, mutation=None):
    """By action and figure. Two first packets are sent in each millisecond."""
    faults = ", ".join(f'{{ target = "primary", {FAULT_KEYS[action]}, count = {fault_count} }}'
                       for action in actions)
    workload = f"""
        duration_s = 1
        connections_per_second = 1_000_000
        live_connections = 2_000_000
        prefill_waiting_entries = false
        fault_interval_s = 0.5
        fault_sequence = [{faults}]"""
    with BenchRun(workload, "--port", port, *PORTS[port], *options, program=mutation and FTNAT_MUTANT,
                  environment={"FTNAT_MUTATION": mutation or "none"}) as run:
        report = run.read_report() if options or mutation else run.wait_for_report()
    ends_s = [fault["at_s"] for fault in report["faults"][1:]] + [report["duration_s"]]
    medians = {}
    for action in actions:
        figures = [measure_fault(report, fault, end_s)
                   for fault, end_s in zip(report["faults"], ends_s) if fault["action"] == action]
        assert len(figures) == fault_count
        medians[action] = {key: statistics.median(item[key] for item in figures) for key in figures[0]}
        print(f"{port} {action} {mutation or ' '.join(options)}: medians {medians[action]} of {figures}")
    return medians


@pytest.mark.parametrize("port", PORTS)
def test_crashes_and_switchovers_are_fast(port):
    medians = measure_medians(port, ["crash", "switchover"], FAULT_COUNT)
    assert medians["crash"]["loss_ms"] < MAX_LOSS_MS
    assert medians["crash"]["delay_ms"] < MAX_DELAY_MS
    assert medians["switchover"]["lost_packets"] == 0
    assert medians["switchover"]["delay_ms"] < MAX_DELAY_MS


@pytest.mark.parametrize("port", PORTS)
def test_control_a_slow_detection_exceeds_the_bound_on_the_loss(port):
    medians = measure_medians(port, ["crash"], CONTROL_FAULT_COUNT, "--set=replication.lease_ms=300")
    assert MAX_LOSS_MS <= medians["crash"]["loss_ms"] < math.inf


@pytest.mark.parametrize("port", PORTS)
def test_control_a_slow_promotion_exceeds_the_bounds_on_the_delay(port):
    medians = measure_medians(port, ["crash", "switchover"], CONTROL_FAULT_COUNT, mutation="delay_promotion")
    assert MAX_DELAY_MS <= medians["crash"]["delay_ms"] < math.inf
    assert MAX_DELAY_MS <= medians["switchover"]["delay_ms"] < math.inf


@pytest.mark.parametrize("port", PORTS)
def test_control_a_switchover_that_drops_held_packets_exceeds_the_bound_on_the_loss(port):
    medians = measure_medians(port, ["switchover"], CONTROL_FAULT_COUNT,
                              mutation="drop_held_at_slow_takeover")
    assert 0 < medians["switchover"]["lost_packets"] < math.inf
