#!/usr/bin/python3
"""Measures a protected group on AF_XDP against nftables SNAT on node a, over the same veth devices.

Run as root after scripts/test-real-clients. The two alternate, and every run is printed."""
import argparse
import json
import os
import re
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from group import Group, GroupOptions
from network import BORDER_ADDRESS, INSIDE_ADDRESS, NODE_PORTS, OUTSIDE_ADDRESS, Network, wait_until

FIRST_PORT = 5201
MAX_CLIENT_COUNT = 4
UDP_FLOW_COUNT = 64
UDP_PAYLOAD_BYTES = 18
UDP_SEGMENT = 103  # The socket option, from linux/udp.h.
SEGMENT_COUNT = 32
UDP_SINK_RULESET = """
    table netdev sink {
        chain discard {
            type filter hook ingress device outside priority 0
            ip protocol udp drop
        }
    }"""
NAT_RULESET = """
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
    network.run("a", "nft --file -", NAT_RULESET)


def enable_packet_steering(network: Network) -> None:
    """Moves the work of the switch and the endpoints off the CPU that transmits to them, as a wire would."""
    cpu_mask = sum(1 << cpu for cpu in os.sched_getaffinity(0) if cpu < 32)
    for port in NODE_PORTS:
        paths = f"/sys/class/net/{port}/queues/rx-*/rps_cpus"
        network.run_script("switch", f"echo {cpu_mask:x} | tee {paths} > /dev/null")


def measure_tcp_gbps(network: Network, client_count: int, duration_s: int) -> float:
    def run_client(port: int) -> float:
        output = network.run("near", f"iperf3 --json -c {BORDER_ADDRESS} --port {port} --time {duration_s}")
        return float(json.loads(output)["end"]["sum_received"]["bits_per_second"])

    with ThreadPoolExecutor(client_count) as executor:
        return sum(executor.map(run_client, range(FIRST_PORT, FIRST_PORT + client_count))) / 1e9


def measure_udp_mpps(network: Network, sender_count: int, duration_s: int) -> float:
    """64-byte frames as fast as the senders can go. Segmentation offload makes a sender's own cost small."""
    def send_datagrams(flows: list[socket.socket]) -> None:
        payload = bytes(UDP_PAYLOAD_BYTES * SEGMENT_COUNT)
        while time.monotonic() < deadline:
            for flow in flows:
                flow.sendto(payload, (BORDER_ADDRESS, FIRST_PORT))

    def get_delivered_count() -> int:
        statistics = json.loads(network.run("border", "ip -json -statistics link show outside"))
        return int(statistics[0]["stats64"]["rx"]["packets"])

    with network.enter("near"):
        flows = [network.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(UDP_FLOW_COUNT)]
    for flow in flows:
        flow.setsockopt(socket.SOL_UDP, UDP_SEGMENT, UDP_PAYLOAD_BYTES)
        flow.sendto(b"open", (BORDER_ADDRESS, FIRST_PORT))
    first_count = get_delivered_count()
    start_time = time.monotonic()
    deadline = start_time + duration_s
    with ThreadPoolExecutor(sender_count) as executor:
        list(executor.map(send_datagrams, (flows[index::sender_count] for index in range(sender_count))))
    return (get_delivered_count() - first_count) / (time.monotonic() - start_time) / 1e6


def measure_network(network: Network, duration_s: int) -> dict[str, float]:
    for port in range(FIRST_PORT, FIRST_PORT + MAX_CLIENT_COUNT):
        network.start("border", f"iperf3 --server --port {port}", "iperf-server")
    wait_until(lambda: network.run("border", "ss -Hltn").count("\n") == MAX_CLIENT_COUNT, "iperf3 servers")
    network.run("border", "nft --file -", UDP_SINK_RULESET)
    output = network.run("near", f"ping -n -c 500 -i 0.002 {BORDER_ADDRESS}")
    figures = {"ping_us": median(float(text) for text in re.findall(r"time=([\d.]+)", output)) * 1000}
    for count in (1, MAX_CLIENT_COUNT):
        figures[f"tcp_{count}_gbps"] = measure_tcp_gbps(network, count, duration_s)
        figures[f"udp_{count}_mpps"] = measure_udp_mpps(network, count, duration_s)
    return figures


def compare_with_kernel() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=int, default=2, help="seconds for each rate measurement")
    parser.add_argument("--workers", type=int, default=4, help="also the queue count")
    parser.add_argument("--busy-poll-us", type=int, default=200)
    parser.add_argument("--output-commit", choices=("dependency", "all"), default="dependency")
    parser.add_argument("--rps", action="store_true", help="receive packet steering on the switch's ports")
    arguments = parser.parse_args()
    options = GroupOptions(worker_count=arguments.workers, busy_poll_us=arguments.busy_poll_us,
                           output_commit=arguments.output_commit)
    for name in ("kernel", "ftnat") * arguments.runs:
        with tempfile.TemporaryDirectory() as path, Network(Path(path), arguments.workers) as network:
            if name == "kernel":
                start_kernel_nat(network)
            else:
                Group(network, options)
            if arguments.rps:
                enable_packet_steering(network)
            figures = measure_network(network, arguments.duration)
        print(f"{name:6}", *(f"{key}={value:.2f}" for key, value in figures.items()), flush=True)


if __name__ == "__main__":
    compare_with_kernel()
