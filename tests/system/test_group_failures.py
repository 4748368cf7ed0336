"""Beyond one failure, and beyond the NAT's capacity."""

import json
import time

from bench_process import BenchRun, wait_until
from report_checks import IS_QUIET_HOST, get_median_loss_count

WORKLOADS = {
    "clean_restart": """
        duration_s = 1
        fault_interval_s = 0.5
        fault_sequence = [{ target = "all", action = "stop", duration_s = 0.2 }]""",
    "unprotected": """
        duration_s = 1
        fault = [{ at_s = 0.2, target = "primary", action = "kill", duration_s = 0.1, disk = "empty" }]""",
    # The sequence waits for protection, so the period lasts until the test has run `ftnat recover`.
    "two_nodes_lost": """
        duration_s = 6
        fault_sequence = [{ target = "replica", action = "clock_jump", offset_s = 0, duration_s = 0 }]
        fault = [
          { at_s = 0.5, target = "replica", action = "kill", duration_s = 0.6, disk = "empty" },
          { at_s = 0.8, target = "primary", action = "kill", duration_s = 0.3, disk = "empty" },
        ]""",
    "wait_for_full_disk": """
        duration_s = 3
        fault = [{ at_s = 1, duration_s = 1.5, target = "primary", action = "full_disk" }]""",
    # One external address of 64,512 ports, and a burst that asks for more.
    "pool_exhausted": """
        duration_s = 4
        subscriber_count = 900_000
        live_connections = 2_000_000
        nat.external_address_count = 1000
        burst = [{ at_s = 0.1, duration_s = 3, kind = "connections", rate = 30_000_000 }]
        fault = [{ at_s = 2.8, target = "primary", action = "kill" }]""",
    # Each of the six workers carries at most 2,500 packets/s, and the burst brings the load to 45,000.
    "overload": """
        duration_s = 5
        burst = [{ at_s = 0.2, duration_s = 3, kind = "packets", rate = 40_000_000 }]
        fault = [{ at_s = 0.2, duration_s = 3, target = "all", action = "slow_workers", delay_ms = 0.4 }]
        """,
    "syn_flood_and_scan": """
        duration_s = 3
        burst = [
          { at_s = 0.2, duration_s = 2, kind = "syn_flood", rate = 20_000_000, subscriber_count = 5000 },
          { at_s = 0.2, duration_s = 2, kind = "scan", rate = 20_000_000 },
        ]""",
}
OPTIONS = {"unprotected": ("--set", "replication.enabled=false"),
           "wait_for_full_disk": ("--set", "replication.wait_for_disk=true")}


def start_run(name):
    return BenchRun(WORKLOADS[name], *OPTIONS.get(name, ()))


def run_workload(name, expected_exit_code=0):
    with start_run(name) as run:
        return run.wait_for_report(expected_exit_codes=(expected_exit_code,))


def get_node_statuses(run):
    result = run.run_command("status", "--json")
    return json.loads(result.stdout)["nodes"] if result.stdout else []


def test_losing_two_nodes_stops_service_until_recover():
    with start_run("two_nodes_lost") as run:
        run.wait_for_output("fault: kill primary")
        wait_until(lambda: "ftnat recover" in run.run_command("status").stdout
                   and sum("role" in status for status in get_node_statuses(run)) == 3)
        time.sleep(0.5)
        assert not any(status.get("is_serving") for status in get_node_statuses(run))
        result = run.run_command("recover")
        assert result.returncode == 0, result.stderr
        # The survivor was the primary's only replica, so it holds every committed record.
        report = run.wait_for_report()
    assert report["probed_connections"] > 7000 and report["faults"][1]["outage_ms"] > 500


def test_a_clean_stop_and_start_of_the_group_keeps_every_connection():
    report = run_workload("clean_restart")
    assert report["faults"][0]["outage_ms"] > 200
    assert report["probed_connections"] > 7000 and not any(report["violations"].values())


def test_wait_for_disk_loses_nothing_while_the_primarys_disk_is_full():
    report = run_workload("wait_for_full_disk")
    (fault,) = report["faults"]
    # The fault lasts twice as long as a packet may be held, so the packets of its first half would expire.
    assert get_median_loss_count(report, fault["at_s"], fault["at_s"] + 0.9) == 0
    if IS_QUIET_HOST:
        assert fault["lost_packets"] == report["refused_connections"] == 0


def test_a_crash_with_the_pool_exhausted_breaks_nothing():
    report = run_workload("pool_exhausted")
    drops = report["nodes"]["drops"]
    assert drops.get("pool_exhausted", 0) + drops.get("address_exhausted", 0) > 0
    assert report["faults"][0]["elections"] >= 1 and not any(report["violations"].values())


def test_a_syn_flood_and_a_scan_cost_other_traffic_nothing():
    report = run_workload("syn_flood_and_scan")
    assert report["nodes"]["drops"]["port_quota"] > 0 and report["nodes"]["drops"]["unsolicited"] > 10_000
    assert report["nodes"]["snapshot_fetches"] == 0
    assert report["nodes"]["table_entries"] <= report["setup"]["max_connections"]
    if IS_QUIET_HOST:
        assert report["nodes"]["drops"]["unsolicited"] > 30_000
        assert report["lost_packets"] == report["lost_first_packets"], "established connections lost packets"


def test_overload_refuses_new_connections_first_and_costs_no_node_its_state():
    report = run_workload("overload")
    assert report["nodes"]["drops"]["overload"] > 0 and sum(report["time_series"]["lost_packets"]) > 0
    # A stall can move the burst out of the fault's period, or end the outage that the losses count toward.
    assert report["faults"][0]["lost_packets"] > 10_000 or not IS_QUIET_HOST
    assert report["nodes"]["snapshot_fetches"] == 0 and not any(report["violations"].values())
    assert report["nodes"]["resident_bytes"] < 400e6


def test_an_unprotected_node_that_crashes_breaks_its_connections():
    report = run_workload("unprotected", expected_exit_code=1)
    assert report["setup"]["node_count"] == 1
    assert report["violations"]["broken_connections"] > 5000
