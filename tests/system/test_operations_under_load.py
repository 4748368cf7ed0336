"""A reload to 10,000 firewall rules, metrics scrapes and a listing of all connections lose no packet.

With FTNAT_FULL_SCALE=1 it runs at the stated load, on 32 cores.
"""

import json
import os
import subprocess
import time
import urllib.request

from bench_run import FTNAT, ROOT, SMALL_SCALE, BenchRun

IS_FULL_SCALE = os.environ.get("FTNAT_FULL_SCALE") == "1"
METRICS_ADDRESS = f"127.94.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}:9471"


def format_rule(index):
    """Each rule matches the workload in some fields and never in all, so no single field decides."""
    fields = [
        f'sources = "100.{64 + index % 32}.{index % 256}.0/24"\ndestinations = "10.0.{index % 256}.{index // 256}"',
        f'sources = "10.1.{index % 256}.{index // 256}"\ndestinations = "198.19.{index % 256}.0/24"',
    ][index % 2]
    return f'\n[[firewall.rule]]\naction = "deny"\n{fields}\ndestination_ports = "{index % 1000}-{index + 999}"\n'


def count_listed_connections(run):
    listing = subprocess.Popen([FTNAT, "connections", "--json", "--config", run.config_path], stdout=subprocess.PIPE)
    count = sum(chunk.count(b"\n") for chunk in iter(lambda: listing.stdout.read(1 << 20), b""))
    assert listing.wait() == 0
    return count


def test_operations_lose_no_packet():
    options = ("--duration", "40" if IS_FULL_SCALE else "4", "--set", f"node[0].metrics_address={METRICS_ADDRESS}")
    with BenchRun(ROOT / "workloads/kenmare.toml", *options, scale=() if IS_FULL_SCALE else SMALL_SCALE) as run:
        run.wait_for_output("measuring")
        start_s = time.monotonic()
        with open(run.config_path, "a") as config:
            config.writelines(format_rule(index) for index in range(10_000))
        assert json.loads(run.run_command("reload", "--json").stdout)[0]["is_applied"]
        reload_end_s = time.monotonic()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(10):
            assert b"ftnat_protected 1" in opener.open(f"http://{METRICS_ADDRESS}/metrics").read()
        scrape_end_s = time.monotonic()
        count = count_listed_connections(run)
        print(f"reload {reload_end_s - start_s:.2f} s, 10 scrapes {scrape_end_s - reload_end_s:.2f} s, "
              f"{count} connections listed in {time.monotonic() - scrape_end_s:.1f} s")
        report = run.wait_for_report()
    assert count >= report["live_connections"] * 0.9
    assert report["lost_packets"] == 0
    assert report["refused_connections"] == 0
