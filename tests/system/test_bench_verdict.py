"""A failed check of the bench passes a system test only after a measured wait for a CPU."""

import pytest
from bench_verdict import (LATE_COUNTS, count_unattributed_losses, get_max_stall_ms,
                           is_degradation_explained, list_unexplained_failures)

OUTAGE = "service took 1500 ms to resume after the kill"
COUNTERS = "the subscribers' counters on node a lack 150 packets"
LOSS = "service lost 4 of 9,000 packets outside the faults' outages, above 0.001%"
AVOIDABLE_LOSS = "the switchover at 3.0 s lost 1 packets"


def make_report(output_commit="dependency", extra_count=0, loss_ms=5):
    return {"start_wall_time_ms": 100_000, "failures": [OUTAGE, COUNTERS, LOSS, AVOIDABLE_LOSS],
            "faults": [{"action": "kill", "at_s": 1, "outage_ms": 1500, "loss_ms": loss_ms}],
            "unplanned_outages": [], "is_overloaded_on_purpose": False, "offered_pps": 5000,
            "lost_packets": 4, "lost_first_packets": 4, "nodes": {"drops": {"overload": 4}},
            "time_series": {"interval_ms": 1, "lost_packets": []},
            "failed_checks": ["outage", "counters", "loss"], "setup": {"output_commit": output_commit},
            "counters": {"missing_packets": 150, "allowed_missing_packets": 60, "extra_packets": extra_count,
                         "allowed_extra_packets": 0, "unpinned_allowance_packets": 10}}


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


@pytest.mark.parametrize("missing_count, waits, expected_failures", [
    (50, [], []), (51, [], [LATE_COUNTS]), (51, [(100.9, 101, 0.001)], [])])
def test_an_unpinned_node_loses_more_counts_only_after_a_wait(missing_count, waits, expected_failures):
    report = {**make_report(), "failures": [], "failed_checks": []}
    report["counters"]["missing_packets"] = missing_count
    assert list_unexplained_failures(report, waits) == expected_failures


def test_no_wait_explains_missing_bytes_alone():
    report = {**make_report(), "failures": [COUNTERS]}
    report["counters"]["missing_packets"] = 55
    assert list_unexplained_failures(report, [(100.9, 101, 0.02)]) == [COUNTERS]


@pytest.mark.parametrize("loss_ms, earlier_outage_ms, expected_count", [
    (990, 0, 1), (940, 0, 0), (990, 495, 0)])
def test_a_loss_just_before_a_fault_without_an_outage_is_found(loss_ms, earlier_outage_ms, expected_count):
    faults = [{"at_s": 0.5, "outage_ms": earlier_outage_ms}, {"at_s": 1, "outage_ms": 0, "lost_packets": 0}]
    report = {"faults": faults, "lost_packets": 1,
              "time_series": {"interval_ms": 1, "lost_packets": [0] * loss_ms + [1]}}
    assert count_unattributed_losses(report, faults[1]) == expected_count


@pytest.mark.parametrize("election_s, waits, is_expected", [
    (1, [], False), (4, [], True), (6, [], False),
    (1, [(4, 4.1, 0.02)], True), (1, [(4, 4.1, 0.002)], False)])
def test_a_degraded_group_needs_a_recent_election_or_wait(election_s, waits, is_expected):
    assert is_degradation_explained({"elections": [{"at_s": election_s}]}, waits, 5) == is_expected


@pytest.mark.parametrize("latency_ms, election_s, expected_ms", [
    (750, 1.46, 1200), (40, 1.46, 490), (40, 1.05, 1200), (40, 2.4, 1200)])
def test_only_a_late_election_excuses_a_late_loss(latency_ms, election_s, expected_ms):
    report = {"time_series": {"interval_ms": 1, "max_latency_us": [100] * 2200 + [latency_ms * 1000]},
              "elections": [{"at_s": election_s}]}
    assert get_max_stall_ms(report, {"at_s": 1, "outage_ms": 1500, "loss_ms": 450}) == expected_ms


def make_loss_report(sent_ms, first_packet_count=0, latency_ms=1, **fault_fields):
    """One packet is lost outside the outage of a fault at 1 s."""
    fault = {"action": "kill", "target": "primary", "at_s": 1, "duration_s": 1.2, "outage_ms": 5,
             **fault_fields}
    return {"start_wall_time_ms": 0, "failures": [LOSS], "faults": [fault], "lost_packets": 1,
            "lost_first_packets": first_packet_count, "nodes": {"drops": {}, "disk_waits": 1},
            "time_series": {"interval_ms": 1, "lost_packets": [0] * sent_ms + [1],
                            "max_latency_us": [latency_ms * 1000] * 3000}}


SHORT_WAITS = [(index / 50, index / 50 + 0.02, 0.02) for index in range(200)]


@pytest.mark.parametrize("report, waits, expected_failures", [
    (make_loss_report(900), [(0.9, 1, 0.06)], []),
    (make_loss_report(900), [(0.5, 0.8, 0.3)], [LOSS]),
    (make_loss_report(900), SHORT_WAITS, [LOSS]),
    (make_loss_report(900, latency_ms=60), SHORT_WAITS, []),
    (make_loss_report(900, latency_ms=60), [(0.9, 1, 0.04)], [LOSS]),
    (make_loss_report(1100, latency_ms=60), SHORT_WAITS, [LOSS]),
    (make_loss_report(900, action="switchover"), [(0.9, 1, 0.06)], [LOSS]),
    (make_loss_report(900, action="pause", duration_s=0.01), [(0.9, 1, 0.06)], [LOSS]),
    (make_loss_report(900, target="all", action="slow_link"), [(0.9, 1, 0.06)], [LOSS]),
])
def test_only_waits_keep_a_packet_in_flight_until_a_failure(report, waits, expected_failures):
    assert list_unexplained_failures(report, waits) == expected_failures


@pytest.mark.parametrize("waits, expected_failures", [
    ([(2, 2.3, 0.21)], []), ([(2, 2.3, 0.19), (2.3, 2.5, 0.19)], [LOSS]), ([(3, 3.3, 0.21)], [LOSS])])
def test_only_a_single_wait_beyond_a_false_alarm_is_a_fault(waits, expected_failures):
    assert list_unexplained_failures(make_loss_report(2000), waits) == expected_failures


@pytest.mark.parametrize("latency_ms, waits, has_split_datagrams, expected_failures", [
    (230, [(2, 2.1, 0.1)], True, []), (190, [(2, 2.1, 0.1)], True, [LOSS]),
    (230, SHORT_WAITS, True, [LOSS]), (230, [(2, 2.1, 0.1)], False, [LOSS])])
def test_only_a_stall_and_a_high_latency_lose_a_datagram(latency_ms, waits, has_split_datagrams,
                                                         expected_failures):
    report = make_loss_report(2000, latency_ms=latency_ms)
    assert list_unexplained_failures(report, waits, has_split_datagrams) == expected_failures


@pytest.mark.parametrize("fields, wait_s, expected_failures", [
    ({}, 0.1, []), ({}, 0.04, [LOSS]), ({"first_packet_count": 0}, 0.1, [LOSS]),
    ({"target": "primary"}, 0.1, [LOSS]), ({"redundancy_restored_s": 1.5}, 0.1, [LOSS])])
def test_only_stalls_prolong_a_first_packets_wait_for_the_disks(fields, wait_s, expected_failures):
    defaults = {"first_packet_count": 1, "redundancy_restored_s": 2, "target": "all"}
    report = make_loss_report(2100, action="full_disk", **defaults | fields)
    assert list_unexplained_failures(report, [(2.2, 2.4, wait_s)]) == expected_failures


@pytest.mark.parametrize("lag_ms, waits, is_explained", [
    (799, [(1, 2, 0.8)], True), (799, [(1, 2, 0.7)], False), (799, [(1, 2, 0.5), (3, 4, 0.5)], False),
    (799, [(-2, -1, 0.8)], False), (799, SHORT_WAITS, False), (1100, [(1, 3, 2)], False)])
def test_only_stalls_of_its_length_explain_the_generators_lag(lag_ms, waits, is_explained):
    report = {"start_wall_time_ms": 0, "failures": ["the generator fell behind"],
              "max_generator_lag_ms": lag_ms}
    assert (list_unexplained_failures(report, waits) == []) == is_explained
