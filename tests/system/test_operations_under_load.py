"""Reloads, metrics scrapes and a listing of all connections lose no packet.

With FTNAT_FULL_SCALE=1 it runs at the stated load, on 32 cores.
"""

import json
import os
import subprocess
import time
import tomllib
import urllib.request

from bench_process import FTNAT, ROOT, SMALL_SCALE, BenchRun, wait_until
from report_checks import IS_QUIET_HOST, get_median_loss_count

IS_FULL_SCALE = os.environ.get("FTNAT_FULL_SCALE") == "1"
MAX_DURATION_S = 120


def format_rule(index):
    """Each rule matches the workload in some fields and never in all, so no single field decides."""
    source, destination = [
        (f"100.{64 + index % 32}.{index % 256}.0/24", f"10.0.{index % 256}.{index // 256}"),
        (f"10.1.{index % 256}.{index // 256}", f"198.19.{index % 256}.0/24"),
    ][index % 2]
    return (f'\n[[firewall.rule]]\naction = "deny"\nsources = "{source}"\ndestinations = "{destination}"\n'
            f'destination_ports = "{index % 1000}-{index + 999}"\n')


def count_listed_connections(run):
    arguments = [FTNAT, "connections", "--json", "--config", run.config_path]
    listing = subprocess.Popen(arguments, stdout=subprocess.PIPE)
    count = sum(chunk.count(b"\n") for chunk in iter(lambda: listing.stdout.read(1 << 20), b""))
    assert listing.wait() == 0
    return count


def run_under_load(run_operations, duration_s):
    """Calls run_operations(run) in the measured period, and returns the report.

    The bench stops the group after the period. If a slow host gets there first, a longer period follows.
    """
    scale, duration_s = ((), 45) if IS_FULL_SCALE else (SMALL_SCALE, duration_s)
    for period_s in (duration_s, MAX_DURATION_S):
        with BenchRun(ROOT / "workloads/kenmare.toml", "--duration", str(period_s), scale=scale) as run:
            run.wait_for_output("measuring")
            end_s = time.monotonic() + period_s
            try:
                run_operations(run)
            except (AssertionError, OSError):
                if IS_QUIET_HOST or period_s == MAX_DURATION_S or time.monotonic() < end_s - 1:
                    raise
                run.wait_for_report()
            else:
                return run.wait_for_report()


def test_operations_lose_no_packet():
    unprotected_times_s, listed_counts = [], []

    def run_operations(run):
        nodes = tomllib.loads(run.config_path.read_text())["node"]
        start_s = time.monotonic()
        with open(run.config_path, "a") as config:
            config.writelines(format_rule(index) for index in range(10_000))
        result = run.run_command("reload", "--json")
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)[0]["is_applied"]
        reload_end_s = time.monotonic()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for url in [f"http://{node['metrics_address']}/metrics" for node in nodes] * 3:
            if b"ftnat_protected 1" not in opener.open(url).read():
                unprotected_times_s.append(time.time())
                wait_until(lambda: b"ftnat_protected 1" in opener.open(url).read(),
                           timeout_s=3 if IS_QUIET_HOST else 120)
        scrape_end_s = time.monotonic()
        listed_counts.append(count_listed_connections(run))
        print(f"reload {reload_end_s - start_s:.2f} s, 9 scrapes {scrape_end_s - reload_end_s:.2f} s, "
              f"{listed_counts[-1]} connections listed in {time.monotonic() - scrape_end_s:.1f} s")

    report = run_under_load(run_operations, 20)
    assert listed_counts[-1] >= report["live_connections"] * 0.9
    assert get_median_loss_count(report) == 0
    if IS_QUIET_HOST:
        assert report["lost_packets"] == report["refused_connections"] == 0
        # A late node is distrusted for up to 1 s after its recovery. An election is logged when it ends.
        for time_s in unprotected_times_s:
            period_time_s = time_s - report["start_wall_time_ms"] / 1000
            assert any(-0.1 <= period_time_s - election["at_s"] <= 1.5 for election in report["elections"])


def test_reloads_of_the_inside_prefixes_pools_and_classes_lose_no_packet():
    def run_operations(run):
        original_text = run.config_path.read_text()
        # The generator knows one pool and one filtering mode, so its subscribers change only their class.
        grown_text = original_text.replace("inside_prefixes = [", 'inside_prefixes = ["10.0.0.0/16", ') + """
            [[nat.pool]]
            name = "business"
            prefixes = ["203.0.113.0/24"]
            port_block_size = 512
            [[nat.class]]
            name = "business"
            subscribers = ["10.0.0.0/16"]
            pool = "business"
            filtering = "endpoint_independent"
            [[nat.class]]
            name = "households"
            subscribers = ["100.64.0.0/10"]
            """
        for text in (grown_text, original_text):
            run.config_path.write_text(text)
            result = run.run_command("reload", "--json")
            assert result.returncode == 0, result.stderr
            assert any(change["key"].startswith("nat.inside_prefixes")
                       for change in json.loads(result.stdout)[0]["changes"])

    report = run_under_load(run_operations, 15)
    print(f"{report['lost_packets']} packets lost, {report['refused_connections']} connections refused")
    assert get_median_loss_count(report) == 0
    if IS_QUIET_HOST:
        assert report["lost_packets"] == report["refused_connections"] == 0
