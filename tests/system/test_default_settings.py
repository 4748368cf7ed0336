"""Crashes of the primary under traffic, with the timeouts and the polling that a user gets."""

import subprocess
import tomllib

from bench_process import FTNAT, BenchRun
from report_checks import IS_QUIET_HOST

CRASH_COUNT = 3
CRASHES = f"""
duration_s = 2
fault_sequence = [{{ target = "primary", action = "crash", duration_s = 0.5, count = {CRASH_COUNT} }}]
"""
MINIMAL_CONFIG = 'nat = { inside_prefixes = "100.64.0.0/24", external_prefixes = "203.0.113.1" }'


def read_settings(config_path):
    """The effective value of every key that is neither a path nor part of the workload."""
    text = subprocess.check_output([FTNAT, "check-config", "--print", config_path], text=True)
    tables = tomllib.loads(text)
    return {f"{table}.{key}": value for table in ("replication", "datapath", "telemetry")
            for key, value in tables[table].items() if not key.endswith("_file")}


def test_crashes_of_the_primary_break_nothing(tmp_path):
    (tmp_path / "minimal.toml").write_text(MINIMAL_CONFIG)
    defaults = read_settings(tmp_path / "minimal.toml")
    with BenchRun(CRASHES) as run:
        report = run.wait_for_report()
        assert read_settings(run.config_path) == defaults
    assert not any(report["violations"].values())
    assert report["nodes"]["takeovers"] >= CRASH_COUNT
    if IS_QUIET_HOST:
        assert [fault["lost_at_survivors"] for fault in report["faults"]] == [0] * CRASH_COUNT
    assert all(fault["redundancy_restored_s"] is not None for fault in report["faults"])
    assert report["is_probe_complete"] and report["probed_connections"] > 7000
