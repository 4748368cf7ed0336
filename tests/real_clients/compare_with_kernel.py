#!/usr/bin/python3
"""Measures a protected group on AF_XDP against nftables SNAT on node a, over the same veth devices.

Run as root after scripts/test-real-clients. The two alternate, and every run is printed."""
import argparse
import json
import re
import tempfile
from pathlib import Path

from group import Group, GroupOptions
from network import INSIDE_ADDRESS, OUTSIDE_ADDRESS, BORDER_ADDRESS, Network, wait_until

FIRST_PORT = 5201
MAX_CLIENT_COUNT = 4
RULESET = """
    table ip nat {
        chain filter {
            type filter hook forward priority 0; policy drop
            ct state established,related accept
            iifname inside accept
        }
        chain translate {
            type nat hook postrouting priority 100
            snat to 203.0.113.0-203.0.113.7 persistent
        }
    }"""


def start_kernel_nat(network: Network) -> None:
    network.configure("a", f"address add {INSIDE_ADDRESS}/24 dev inside",
                      f"address add {OUTSIDE_ADDRESS}/24 dev outside")
    network.run("a", "sysctl net.ipv4.ip_forward=1")
    network.run("a", "nft --file -", RULESET)


def run_iperf(network: Network, client_count: int, arguments: str, duration_s: int) -> list[dict[str, float]]:
    """Returns what each client's receiver counted."""
    log_names = [f"iperf-{index}" for index in range(client_count)]
    processes = [network.start("near", f"iperf3 --json --client {BORDER_ADDRESS} --port {FIRST_PORT + index}"
                                       f" --time {duration_s} {arguments}", log_name)
                 for index, log_name in enumerate(log_names)]
    totals = []
    for process, log_name in zip(processes, log_names):
        process.wait(duration_s + 20)
        totals.append(json.loads(network.read_log(log_name))["end"]["sum_received"])
        (network.log_directory / f"{log_name}.log").unlink()
    return totals


def measure_network(network: Network, duration_s: int) -> dict[str, float]:
    for port in range(FIRST_PORT, FIRST_PORT + MAX_CLIENT_COUNT):
        network.start("border", f"iperf3 --server --port {port}", "iperf-server")
    wait_until(lambda: network.run("border", "ss -Hltn").count("\n") == MAX_CLIENT_COUNT, "iperf3 servers")
    output = network.run("near", f"ping -n -c 500 -i 0.001 {BORDER_ADDRESS}")
    round_trips_ms = sorted(float(text) for text in re.findall(r"time=([\d.]+)", output))
    figures = {"ping_median_us": round_trips_ms[len(round_trips_ms) // 2] * 1000}
    for count in (1, MAX_CLIENT_COUNT):
        totals = run_iperf(network, count, "", duration_s)
        figures[f"tcp_{count}_gbps"] = sum(total["bits_per_second"] for total in totals) / 1e9
        totals = run_iperf(network, count, "--udp --bitrate 0 --length 18", duration_s)  # 64-byte frames.
        figures[f"udp_{count}_kpps"] = sum(total["bytes"] / 18 / total["seconds"] for total in totals) / 1e3
    return figures


def compare_with_kernel() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=int, default=2, help="seconds for each iperf3 measurement")
    parser.add_argument("--workers", type=int, default=4, help="also the queue count")
    parser.add_argument("--busy-poll-us", type=int, default=200)
    arguments = parser.parse_args()
    options = GroupOptions(worker_count=arguments.workers, busy_poll_us=arguments.busy_poll_us)
    for name in ("kernel", "ftnat") * arguments.runs:
        with tempfile.TemporaryDirectory() as path, Network(Path(path), arguments.workers) as network:
            if name == "kernel":
                start_kernel_nat(network)
            else:
                Group(network, options)
            figures = measure_network(network, arguments.duration)
        print(f"{name:6}", *(f"{key}={value:.2f}" for key, value in figures.items()), flush=True)


if __name__ == "__main__":
    compare_with_kernel()
