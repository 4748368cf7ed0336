"""`ftnat bench` as a user runs it."""

import re
import signal
import subprocess
from pathlib import Path

import pytest
from bench_process import FTNAT, ROOT, SMALL_SCALE, BenchRun, wait_until
from report_checks import IS_QUIET_HOST, get_median_loss_count

REFERENCE_PATH = ROOT / "workloads/kenmare.toml"
CRASH = """
duration_s = 2.5
fault_interval_s = 0.5
fault_sequence = [{ target = "primary", action = "kill", duration_s = 0.5, disk = "empty" }]
"""


def test_the_report_describes_the_load_and_the_crash():
    # The report must show a loss. With the adaptive timeout, the traffic can move to another node between
    # the cut of the links and the kill, and then no established packet is lost.
    with BenchRun(CRASH, "--html", "report.html", "--samples", "samples.csv", "--sample-count", "50",
                  "--set", "replication.lease_ms=100") as run:
        report = run.wait_for_report()
        assert "kill primary" in (run.directory / "report.html").read_text()
        assert len((run.directory / "samples.csv").read_text().splitlines()) == 51
        assert ("PASSED" if report["passed"] else "FAILED") in run.read_output()
    assert report["offered_pps"] == pytest.approx(5000, rel=0.1)
    assert report["delivered_pps"] == pytest.approx(5000, rel=0.2)
    assert report["connections_per_second"] == pytest.approx(200, rel=0.2)
    assert report["live_connections"] == pytest.approx(8000, rel=0.05)
    assert report["checked_packets"] > 30_000 and report["delivered_gbps"] > 0.02
    assert get_median_loss_count(report) == 0
    for latency in report["latency_us"].values():
        assert 0 < latency["p50"] <= latency["p99"] <= latency["p999"] <= latency["max"]
    (fault,) = report["faults"]
    assert fault["outage_ms"] >= report["setup"]["lease_ms"] / 2
    assert fault["was_primary"] and fault["elections"] >= 1 and fault["election_ms"] > 0
    if IS_QUIET_HOST:
        assert report["lost_packets"] == report["refused_connections"] == fault["lost_at_survivors"] == 0
    assert 0 < fault["lost_established_packets"] <= fault["lost_packets"]
    assert any(election["node"] != fault["node"] for election in report["elections"])
    assert sum(report["emitted_packets_by_node"].values()) == pytest.approx(
        report["delivered_pps"] * report["duration_s"], rel=0.01)
    assert 0 < fault["loss_ms"] <= fault["outage_ms"] and fault["is_single_failure"]
    assert fault["redundancy_restored_s"] > 0.5
    nodes = report["nodes"]
    assert nodes["takeovers"] > nodes["unplanned_takeovers"] and nodes["snapshot_fetches"] <= 1
    assert nodes["total_cores"] > nodes["primary_cores"] and nodes["max_replay_lag_ms"] > 0
    # The warm-up's 8,000 connections must not count.
    assert 0 <= nodes["disk_waits"] <= nodes["created_connections"] < 800 * report["duration_s"]
    assert nodes["table_entries"] > report["live_connections"]
    assert all(nodes[key] > 0 for key in ("primary_cores", "replica_cores", "resident_bytes",
                                          "log_bytes_per_second"))


def test_connections_that_reuse_source_ports_toward_few_servers_stay_distinct():
    workload = """
        duration_s = 1
        subscriber_count = 25_000
        live_connections = 100_000
        packets_per_second = 5000
        connections_per_second = 200
        server_count = 4
        connection_extras.mapping_reuse = 0.9
        nat.external_address_count = 200"""
    with BenchRun(workload, scale=("--workers", "2", "--no-pin")) as run:
        report = run.wait_for_report()
    assert report["probed_connections"] == 100_000 and not any(report["violations"].values())


def test_a_single_failure_that_takes_over_a_second_fails_the_run():
    workload = """
        duration_s = 5
        fault = [{ at_s = 0.2, target = "primary", action = "pause", duration_s = 1.2 }]"""
    with BenchRun(workload, "--set", "replication.enabled=false") as run:
        report = run.wait_for_report(expected_exit_codes=(1,))
        assert re.search(r"to resume after the pause at 0\.\d s, above 1000 ms", run.read_output())
    assert "outage" in report["failed_checks"] and not any(report["violations"].values())


def test_service_that_does_not_resume_fails_the_run():
    workload = """
        duration_s = 1
        fault = [{ at_s = 0.5, target = "primary", action = "pause", duration_s = 0.8 }]"""
    with BenchRun(workload, "--set", "replication.enabled=false", "--set", "workload.live_connections=0",
                  "--set", "workload.prefill_waiting_entries=false") as run:
        report = run.wait_for_report(expected_exit_codes=(1,))
        assert "FAILED: service did not resume after the pause" in run.read_output()
    assert not any(report["violations"].values())


def test_a_written_trace_replays(tmp_path):
    trace_path = tmp_path / "flows.csv"
    subprocess.run([FTNAT, "bench", REFERENCE_PATH, *SMALL_SCALE, "--duration", "1",
                    "--write-trace", trace_path], check=True)
    workload = f"duration_s = 1\ntrace = '{trace_path}'\nnat.external_address_count = 16"
    with BenchRun(workload, scale=("--workers", "2", "--no-pin")) as run:
        report = run.wait_for_report()
    assert report["live_connections"] == pytest.approx(8000, rel=0.05)
    assert report["connections_per_second"] == pytest.approx(200, rel=0.3)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_leaves_no_process_and_no_file(tmp_path, signal_number):
    with subprocess.Popen([FTNAT, "bench", REFERENCE_PATH, *SMALL_SCALE], stderr=subprocess.PIPE, text=True,
                          env={"TMPDIR": tmp_path}) as process:
        assert any("warming up" in line for line in process.stderr)
        (config_path,) = tmp_path.glob("*/ftnat.toml")
        ring_path = Path(re.search('ring_file = "(.*)"', config_path.read_text())[1])
        child_pids = [pid for path in Path(f"/proc/{process.pid}/task").glob("*/children")
                      for pid in path.read_text().split()]
        assert len(child_pids) == 4 and ring_path.exists()
        process.send_signal(signal_number)
    wait_until(lambda: not list(tmp_path.iterdir()) and not ring_path.parent.exists())
    # A process that has ended, reaped or not, has no executable.
    wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in child_pids))


@pytest.mark.parametrize("options, message", [
    (["--set", "replication.standby=warm"], "replication.standby: expected one of"),
    (["--set", "workload.seeds=1"], "seeds: unknown key"),
    (["--set", "nat.max_connections=1073741824", "--set", "replication.log_buffer_mb=65536"], "GB of memory"),
    (["--report", "/nonexistent/report.json"], "cannot write /nonexistent/report.json"),
    (["--scale", "3"], "subscriber_count would be 6000000"),
])
def test_bad_options_are_refused_before_anything_starts(tmp_path, options, message):
    result = subprocess.run([FTNAT, "bench", REFERENCE_PATH, *options], capture_output=True, text=True,
                            env={"TMPDIR": tmp_path}, timeout=10)
    assert result.returncode == 2 and message in result.stderr
    assert not list(tmp_path.iterdir())
