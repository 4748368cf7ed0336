"""Unmodified Linux clients through two silent crashes of the primary, and through a switchover."""
import contextlib
import hashlib
import ipaddress
import json
import re
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

import pytest

from deadlines import DEFAULT_TIMEOUT_S, IS_QUIET_HOST, PING_ONCE, select_timeout_s
from flows import open_connection, receive_messages
from group import Group, GroupOptions
from network import (EXTERNAL_PREFIX, FAR_ADDRESS, FAR_SMALL_MTU_ADDRESS, NEAR_ADDRESSES, NODE_NAMES,
                     SERVER_ADDRESS, SERVER_SMALL_MTU_ADDRESS, SMALL_MTU, BORDER_ADDRESS, Network,
                     repeat_exchange, wait_until)
from servers import ECHO_PORT, FILE_CONTENTS, WebServer, raise_descriptor_limit, start_echo_server

IDLE_CONNECTION_COUNT = 10_000
CONNECT_BATCH_SIZE = 250
MAX_OUTAGE_S = 1.0
DATAGRAM_INTERVAL_S = 0.0005  # In each direction.
MIN_DATAGRAM_COUNT = 6000
IPERF_DURATION_S = 4
IPERF_PORTS = {"upload": 5201, "download": 5202}
CURL = f"curl --silent --show-error --fail --noproxy * --max-time {select_timeout_s(55)}"
SUBSCRIBER_HOSTS = ("near", "far")


def get_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def check_echo(connections: list[socket.socket]) -> None:
    for start in range(0, len(connections), CONNECT_BATCH_SIZE):
        batch = list(enumerate(connections[start:start + CONNECT_BATCH_SIZE], start))
        for index, connection in batch:
            connection.sendall(index.to_bytes(4))
        for index, connection in batch:
            assert connection.recv(4) == index.to_bytes(4), f"connection {index}"


def open_idle_connections(network: Network, count: int = IDLE_CONNECTION_COUNT) -> list[socket.socket]:
    raise_descriptor_limit()
    start_echo_server(network)
    with network.enter("near"):
        connections = [network.enter_context(socket.socket()) for _ in range(count)]
    for start in range(0, count, CONNECT_BATCH_SIZE):
        batch = connections[start:start + CONNECT_BATCH_SIZE]
        for index, connection in enumerate(batch):
            connection.bind((NEAR_ADDRESSES[index % len(NEAR_ADDRESSES)], 0))
            connection.setblocking(False)
            connection.connect_ex((SERVER_ADDRESS, ECHO_PORT))
            connection.settimeout(DEFAULT_TIMEOUT_S)
        check_echo(batch)
    return connections


def get_tcp_counter(network: Network, host: str, name: str) -> int:
    output = network.run(host, f"nstat --json --ignore --noupdate --zeros {name}")
    return int(json.loads(output)["kernel"][name])


@contextlib.contextmanager
def run_downloads(network: Network, web_server: WebServer,
                  commands: dict[str, str] | None = None) -> Iterator[None]:
    """One download for each host lasts as long as the context. Each command ends with the server's URL."""
    commands = commands or dict.fromkeys(SUBSCRIBER_HOSTS, f"{CURL} http://{SERVER_ADDRESS}")
    paths = {host: network.log_directory / f"{host}.download" for host in commands}
    processes = {host: network.start(host, f"{commands[host]}/stream/{host} --max-time 0 --output {path}",
                                     f"curl-{host}")
                 for host, path in paths.items()}
    wait_until(lambda: all(path.exists() for path in paths.values()), "first downloaded bytes")
    yield
    web_server.end_of_streams.set()
    for host, path in paths.items():
        wait_until(lambda: processes[host].poll() is not None, "end of the download")
        assert processes[host].returncode == 0, network.read_log(f"curl-{host}")
        assert get_digest(path.read_bytes()) == web_server.stream_digests[host].hexdigest()
        path.unlink()


@contextlib.contextmanager
def run_ping(network: Network) -> Iterator[None]:
    process = network.start("far", f"ping -n -D -i 0.01 {SERVER_ADDRESS}", "ping")
    wait_until(lambda: "icmp_seq" in network.read_log("ping"), "echo reply")
    yield
    reply_count = network.read_log("ping").count("bytes from")
    wait_until(lambda: network.read_log("ping").count("bytes from") > reply_count, "further echo reply")
    process.send_signal(signal.SIGINT)
    process.wait()
    output = network.read_log("ping")
    assert "DUP!" not in output and "errors" not in output and "wrong data" not in output
    times = [float(text) for text in re.findall(r"\[([\d.]+)\] \d+ bytes from", output)]
    max_gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    print(f"longest gap between echo replies: {max_gap_s:.3f} s")
    assert max_gap_s < MAX_OUTAGE_S or not IS_QUIET_HOST


def count_iperf_bytes(network: Network, direction: str) -> int:
    """Those that the receiver's TCP has got on the data connection."""
    host, port_name = ("server", "sport") if direction == "upload" else ("far", "dport")
    output = network.run(host, f"ss -Htni state established {port_name} = {IPERF_PORTS[direction]}")
    return max(map(int, re.findall(r"bytes_received:(\d+)", output)), default=0)


@contextlib.contextmanager
def run_iperf(network: Network, run_name: str) -> Iterator[None]:
    """Unpaced TCP in both directions, for as long as the context and at least IPERF_DURATION_S."""
    clients, servers = {}, {}
    for direction, port in IPERF_PORTS.items():
        servers[direction] = network.start_server(f"iperf3 --server --one-off --port {port}", port,
                                                  f"iperf-server-{run_name}-{direction}")
    for direction, port in IPERF_PORTS.items():
        clients[direction] = network.start("far", f"iperf3 --client {SERVER_ADDRESS} --port {port} --time 0"
                                                  f"{' --reverse' * (direction == 'download')}",
                                           f"iperf-{run_name}-{direction}")
    end_time = time.monotonic() + IPERF_DURATION_S
    for direction in IPERF_PORTS:
        wait_until(lambda: count_iperf_bytes(network, direction) > 10_000, f"iperf3 {direction}")
    time.sleep(0.3)
    yield
    time.sleep(max(0, end_time - 1 - time.monotonic()))
    byte_counts = {direction: count_iperf_bytes(network, direction) for direction in IPERF_PORTS}
    wait_until(lambda: all(count_iperf_bytes(network, direction) > byte_count
                           for direction, byte_count in byte_counts.items()), "resumed iperf3",
               select_timeout_s(1))
    time.sleep(max(0, end_time - time.monotonic()))
    # An interrupted receiver would reset the data connection. A sender reports on the control connection.
    for sender, receiver, log_name in (
            (clients["upload"], servers["upload"], f"iperf-server-{run_name}-upload"),
            (servers["download"], clients["download"], f"iperf-{run_name}-download")):
        assert sender.poll() is None and receiver.poll() is None, network.read_log(log_name)
        sender.send_signal(signal.SIGINT)
        wait_until(lambda: None not in (sender.poll(), receiver.poll()), "exit of iperf3")
        assert "has terminated" in network.read_log(log_name)


def trace_hop(network: Network, host: str, method: str, ttl: int) -> str:
    def send_probe() -> str:
        output = network.run(host, f"traceroute -n -q 1 -w 3 -f {ttl} -m {ttl} {method} {SERVER_ADDRESS}")
        # "!" marks an unreachable error, as from a router whose BFD session has expired in a stall.
        return "" if "*" in output or "!" in output else output

    return repeat_exchange(send_probe, f"reply from hop {ttl} to `traceroute {method}` on {host}")


def check_traceroute(network: Network) -> None:
    # --tcp reads a raw socket, which gets every TCP segment of its host and overflows during a download.
    for host, method, inside_hops in (("far", "", ["100.64.1.1"]), ("far", "--icmp", ["100.64.1.1"]),
                                      ("access", "--tcp", [])):
        # One process for each hop. After an ICMP error, Linux can leave POLLERR set with an empty error
        # queue, and traceroute 2.1.2 then reads no further reply from that socket.
        output = [trace_hop(network, host, method, ttl)
                  for ttl in range(1, len(inside_hops) + (6 if network.is_routed else 4))]
        hops = [text.splitlines()[1].split()[1] for text in output]
        if network.is_routed:  # One of two routers precedes the NAT, and one of two follows it.
            assert hops.pop(-5).startswith("100.64.0.") and hops.pop(-3).startswith("198.18.2"), output
        *first_hops, nat_hop, border_hop, server_hop = hops
        assert (first_hops, border_hop, server_hop) == (inside_hops, BORDER_ADDRESS, SERVER_ADDRESS), output
        assert ipaddress.ip_address(nat_hop) in ipaddress.ip_network(EXTERNAL_PREFIX), output


def check_path_mtu(network: Network) -> None:
    """Each sender learns a router's smaller MTU from an ICMP error that the NAT has to translate."""
    path = network.log_directory / "file"
    network.run("far", f"{CURL} --interface {FAR_SMALL_MTU_ADDRESS} --output {path}"
                       f" http://{SERVER_ADDRESS}/file")
    assert get_digest(path.read_bytes()) == get_digest(FILE_CONTENTS)
    assert f"mtu {SMALL_MTU}" in network.run("server", "ip route show cache")
    # The server's cached MTU would lower its MSS, because two subscribers may share an external address.
    network.configure("server", "route flush cache")
    answer = network.run("far", f"{CURL} --interface {FAR_ADDRESS} --upload-file {path}"
                                f" http://{SERVER_SMALL_MTU_ADDRESS}/")
    assert answer == get_digest(FILE_CONTENTS)
    assert f"mtu {SMALL_MTU}" in network.run("far", f"ip route get {SERVER_SMALL_MTU_ADDRESS}")
    network.configure("far", "route flush cache")


def check_new_connections(network: Network) -> None:
    check_traceroute(network)
    check_path_mtu(network)
    network.run("near", f"{PING_ONCE} -s 5000 {SERVER_ADDRESS}")  # Four fragments each way.


def test_clients_survive_two_crashes(network: Network) -> None:
    group = Group(network, GroupOptions())
    web_server = WebServer(network)
    connections = open_idle_connections(network)
    check_new_connections(network)
    with run_ping(network), run_downloads(network, web_server):
        for crash_name in ("first", "second"):
            group.wait_for_protection()
            with run_iperf(network, crash_name):
                crashed_name = group.crash_primary(takeover_timeout_s=select_timeout_s(2))
            check_new_connections(network)
            group.restart_machine(crashed_name)
    check_echo(connections)
    # iperf3 and traceroute reset their own connections; `near` runs neither.
    assert get_tcp_counter(network, "near", "TcpEstabResets") == 0
    assert get_tcp_counter(network, "near", "TcpOutRsts") == 0
    for host in (*SUBSCRIBER_HOSTS, "access", "server"):
        assert get_tcp_counter(network, host, "TcpInCsumErrors") == 0


def test_clients_survive_a_power_loss_without_an_operator(network: Network) -> None:
    group = Group(network, GroupOptions())
    web_server = WebServer(network)
    connections = open_idle_connections(network, 1000)
    with run_downloads(network, web_server):
        # A reload ends only once two disks have the log, and so every connection above.
        group.wait_for_protection()
        group.reload_config("[replication]", "[nat.timeouts]\nicmp = 61\n[replication]")
        group.cut_power()
        for name in NODE_NAMES:
            group.start_machine(name)
        assert group.get_status(group.wait_for_protection())["recovery"]["automatic_count"] == 1
        check_new_connections(network)
    check_echo(connections)
    assert get_tcp_counter(network, "near", "TcpEstabResets") == 0


def test_clients_survive_a_crash_behind_the_gateway(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=1))
    with run_ping(network), run_downloads(network, WebServer(network)):
        group.crash_primary()
        check_new_connections(network)


def test_loss_of_a_traffic_link_causes_a_takeover(network: Network) -> None:
    group = Group(network, GroupOptions())
    with run_downloads(network, WebServer(network)):
        for side in ("inside", "outside"):
            name = group.wait_for_protection()
            network.configure("switch", f"link set {name}-{side} down")
            group.wait_for_primary(excluded_name=name)
            group.wait_for_primary_reason(f"{name} cannot forward")
            check_traceroute(network)
            network.configure("switch", f"link set {name}-{side} up")


@pytest.mark.skipif(not IS_QUIET_HOST, reason="a stall can lose a packet; test_real_time.py has the median")
def test_switchover_loses_no_packet(network: Network) -> None:
    group = Group(network, GroupOptions())
    flows = open_connection(network)
    received_payloads: list[set[bytes]] = [set() for _ in flows]
    has_switched = threading.Event()

    def receive_datagrams() -> None:
        for flow, payloads in zip(flows, received_payloads):
            payloads.update(payload for payload, _, _ in receive_messages(flow.receiver) if payload.isdigit())

    def send_datagrams() -> int:
        start_time, sent_count = time.monotonic(), 0
        while sent_count < MIN_DATAGRAM_COUNT or not has_switched.is_set():
            time.sleep(max(0, start_time + sent_count * DATAGRAM_INTERVAL_S - time.monotonic()))
            for flow in flows:
                flow.sender.sendto(b"%0100d" % sent_count, flow.destination)
            sent_count += 1
            if sent_count % 100 == 0:
                receive_datagrams()
        return sent_count

    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_datagrams)
        try:
            wait_until(lambda: all(len(payloads) > 250 for payloads in received_payloads), "traffic")
            for _ in range(2):
                group.wait_for_protection()
                group.switch_over()
        finally:
            has_switched.set()

    def count_missing_datagrams() -> list[int]:
        receive_datagrams()
        return [sender.result() - len(payloads) for payloads in received_payloads]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_missing_datagrams() == [0, 0], "last datagram", timeout_s=1)
    assert count_missing_datagrams() == [0, 0], [group.get_status(name) for name in group.processes]
