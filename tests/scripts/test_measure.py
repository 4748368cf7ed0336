"""scripts/measure with a mock of `ftnat bench` that writes a given report."""

import json
import subprocess
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts/measure"
REPORT = {
    "failed_checks": [],
    "violations": {"broken_connections": 0},
    "lost_packets": 7,
    "faults": [{"outage_ms": outage_ms, "lost_packets": 1000} for outage_ms in (2.04, 30.0, 3.51)],
    "latency_us": {"all": {"p50": 2.14, "p99": 1200.4}, "first_packet": {"p50": 80.6}},
    "nodes": {"elections": 4, "snapshot_fetches": 2, "total_cores": 7.84, "cpu_us_per_connection": 6.24,
              "drops": {"overload": 1200}},
    "max_rate_pps": 21_340_000,
    "max_rate_limit": "nat",
    "connections_per_second": 1_256_000.0,
}


def run_measure(directory, options, report, exit_code=0):
    """Returns the script's exit code and the cells of the table's body. A `report` of None is not written."""
    program = directory / "ftnat"
    write_command = "" if report is None else f"echo '{json.dumps(report)}' > \"${{@: -1}}\""
    program.write_text(f'#!/bin/bash\ntest -f "$2" || exit 2\n{write_command}\nexit {exit_code}\n')
    program.chmod(0o755)
    result = subprocess.run([SCRIPT_PATH, "--program", program, "--output-directory", directory, *options],
                            stdout=subprocess.PIPE, text=True)
    return result.returncode, [line.strip("| ").split(" | ") for line in result.stdout.splitlines()[4:]]


def test_every_row_is_formatted_and_its_report_kept(tmp_path):
    exit_code, rows = run_measure(tmp_path, [], REPORT)
    crashes = "median 3.5 ms, worst 30.0 ms in 3 crashes; 3,007 packets lost, 0 connections broken"
    assert exit_code == 0
    assert [row[1] for row in rows] == [
        crashes,
        "median 2.1 us, p99 1,200 us; first packets: median 81 us",
        "3 faults, 4 elections: 3,007 packets lost, 2 snapshots fetched",
        crashes,
        "21.3 Mpps, on 7.8 cores of all nodes",
        "1.26M/s, on 7.8 cores of all nodes, 6.2 us each",
    ]
    assert [json.loads(path.read_text()) for path in tmp_path.glob("*/*.json")] == [REPORT] * 6


def test_the_largest_loads_run_on_request(tmp_path):
    report = REPORT | {"faults": [{"outage_ms": 4.26, "lost_packets": 3, "catch_up_s": 11.04}],
                       "latency_us": {"established": {"p99": 840.2}}, "delivered_gbps": 101.26,
                       "refused_packets": 34, "lost_established_packets": 5}
    _, rows = run_measure(tmp_path, ["--rows", "reconnect-storm", "carrier-dpdk", "overload"], report)
    load = ("101.3 Gbps, 1.26M/s, 1,234 refusals; 4.3 ms; 10 packets lost, 0 connections broken; "
            "caught up in 11.0 s")
    assert [row[1:] for row in rows] == [
        [load, "`workloads/reconnect-storm.toml`, with `TMPDIR=/dev/shm`"],
        [load, "`workloads/carrier.toml --port dpdk`"],
        ["1.26M/s accepted; established packets: p99 840 us, 5 lost outside the outage",
         "`workloads/overload-crash.toml`"],
    ]


def test_options_select_rows_and_reach_the_bench(tmp_path):
    options = ["--rows", "packet-rate", "--scale", "0.5", "--workers", "2", "--runs", "2"]
    _, [(_, results, arguments)] = run_measure(tmp_path, options, REPORT)
    assert results.split("<br>") == ["21.3 Mpps, on 7.8 cores of all nodes"] * 2
    assert arguments.endswith("--hold-connection-rate --workers 2 --scale 0.5`")


@pytest.mark.parametrize("report, bench_exit_code, expected_text", [
    (REPORT | {"max_rate_limit": "generator"}, 0,
     "at least 1.26M/s, on 7.8 cores of all nodes, 6.2 us each"),
    (REPORT | {"max_rate_pps": 0, "failed_checks": ["max_rate"]}, 1, "no rate held (**failed:** max_rate)"),
    (None, 2, "**no report: exit code 2**"),
])
def test_lower_bounds_and_failures_are_marked(tmp_path, report, bench_exit_code, expected_text):
    exit_code, [(_, text, _)] = run_measure(tmp_path, ["--rows", "connection-rate"], report, bench_exit_code)
    assert (exit_code, text) == (min(bench_exit_code, 1), expected_text)
