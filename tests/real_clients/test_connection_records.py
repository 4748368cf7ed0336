"""Every connection that a server has seen is in the files and at both collectors, through two crashes."""
import concurrent.futures
import contextlib
import itertools
import json
import re
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path

from group import Group, GroupOptions
from network import NEAR_ADDRESSES, NODE_NAMES, SERVER_ADDRESS, Network, get_peer_address, wait_until

COLLECTOR_HOST = "spare"
SERVER_PORT = 9000
Connection = tuple[str, int, str, int]  # The inside and the external endpoint.
IPFIX_FIELDS = ("sourceIPv4Address", "sourceTransportPort", "postNATSourceIPv4Address",
                "postNAPTSourceTransportPort")


def start_collector(network: Network, port: int) -> Path:
    """Returns the directory that gets a file for each connection."""
    directory = network.log_directory / f"collector-{port}"
    directory.mkdir()
    file_numbers = itertools.count()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with open(directory / str(next(file_numbers)), "wb", buffering=0) as output:
                with contextlib.suppress(OSError):
                    while data := self.request.recv(1 << 16):
                        output.write(data)

    with network.enter(COLLECTOR_HOST):
        server = network.enter_context(socketserver.ThreadingTCPServer(("", port), Handler))
    server.daemon_threads = True  # A crashed machine never closes its connection.
    threading.Thread(target=server.serve_forever).start()
    network.callback(server.shutdown)
    return directory


def read_ipfix(directory: Path) -> set[Connection]:
    connections = set()
    for path in directory.iterdir():
        output = subprocess.run(["ipfixDump", "--data", "--in", path], capture_output=True, text=True).stdout
        for record in output.split("--- data record")[1:]:
            fields = dict(re.findall(r"(\w+) : (\S+)", record))
            if fields.get("natEvent") == "4" and fields["destinationIPv4Address"] == SERVER_ADDRESS:
                inside, inside_port, external, external_port = (fields[name] for name in IPFIX_FIELDS)
                connections.add((inside, int(inside_port), external, int(external_port)))
    return connections


def read_syslog(directory: Path) -> set[Connection]:
    pattern = (r"CONNECTION_OPENED - subscriber=(\S+) inside_address=\1 inside_port=(\d+) "
               rf"external_address=(\S+) external_port=(\d+) remote_address={SERVER_ADDRESS} ")
    return {(inside, int(inside_port), external, int(external_port)) for path in directory.iterdir()
            for inside, inside_port, external, external_port in re.findall(pattern, path.read_text())}


def look_up(group: Group, start_s: float, end_s: float, options: str = "") -> set[Connection]:
    answer = json.loads(group.run_command(
        f"lookup --remote {SERVER_ADDRESS} --at @{start_s:.3f} --until @{end_s:.3f} --limit 100000 --json"
        f" --lookback 0 {options}"))
    endpoints = (f"{row['inside']}:{row['external']}".split(":") for row in answer["connections"])
    return {(inside, int(inside_port), external, int(external_port))
            for inside, inside_port, external, external_port in endpoints}


def test_every_connection_has_a_record_through_crashes(network: Network) -> None:
    address = get_peer_address(COLLECTOR_HOST)
    group = Group(network, GroupOptions(
        nat_keys=f'log_connections = true\n[telemetry]\nipfix_collector = ["{address}:4739"]\n'
                 f'syslog_collector = ["{address}:6514"]'))
    ipfix_directory = start_collector(network, 4739)
    with network.enter("server"):
        server = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    server.bind((SERVER_ADDRESS, SERVER_PORT))
    server.setblocking(False)
    seen: set[Connection] = set()
    is_finished = threading.Event()

    def open_connections() -> None:
        with network.enter("near"):
            for port, source in itertools.product(range(2000, 5500), NEAR_ADDRESSES):
                with socket.socket(type=socket.SOCK_DGRAM) as client:
                    client.bind((source, port))
                    client.sendto(f"{source} {port}".encode(), (SERVER_ADDRESS, SERVER_PORT))
                with contextlib.suppress(BlockingIOError):
                    while True:
                        payload, external = server.recvfrom(64)
                        seen.add((payload.split()[0].decode(), int(payload.split()[1]), *external))
                if is_finished.wait(0.002):
                    return

    def wait_for_connections() -> None:
        count = len(seen)
        wait_until(lambda: len(seen) > count + 100, "new connections")

    # Each node has records from before the traffic, whichever two disks are lost.
    wait_until(lambda: all(group.get_status(name).get("connection_records", {}).get("size_bytes")
                           for name in NODE_NAMES), "first block on every node")
    start_s = time.time()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        traffic = executor.submit(open_connections)
        try:
            wait_for_connections()
            for _ in range(2):
                crashed_name = group.crash_primary()
                wait_for_connections()
                group.restart_machine(crashed_name)
        finally:
            is_finished.set()
    traffic.result()
    end_s = time.time()

    # This collector has been down through all of it.
    syslog_directory = start_collector(network, 6514)
    for name in NODE_NAMES:
        assert not seen - look_up(group, start_s, end_s, f"--node {name}")
    inside, _, external, external_port = connection = min(seen)
    assert look_up(group, start_s, end_s, f"{external}:{external_port} --subscriber {inside}") == {connection}
    wait_until(lambda: seen <= read_ipfix(ipfix_directory), "IPFIX record of every connection")
    wait_until(lambda: seen <= read_syslog(syslog_directory), "syslog record of every connection")
    group.cut_power()
    assert not seen - look_up(group, start_s, end_s)
