"""One command names each fault that a subscriber's sockets meet, whichever node has dropped the packets."""
import concurrent.futures
import contextlib
import csv
import json
import socket
import subprocess
from typing import Any

import pytest

from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, NEAR_ADDRESSES, NODE_NAMES, SERVER_ADDRESS, Network, wait_until
from test_tcp import SERVER_ENDPOINT, accept_connection, bind_socket, open_listener

DENIED, LIMITED, CROWDED, NEIGHBOUR, LARGE, SERVED = NEAR_ADDRESSES[:6]
SMALL_POOL_ADDRESS = "203.0.113.7"
FORWARD = ("203.0.113.1", 80)
POLICY = f"""
    [[nat.pool]]
    name = "small"
    prefixes = ["{SMALL_POOL_ADDRESS}"]
    port_block_size = 32256
    [[nat.class]]
    name = "limited"
    subscribers = ["{LIMITED}"]
    max_udp_ports_per_subscriber = 3
    [[nat.class]]
    name = "crowded"
    subscribers = ["{CROWDED}", "{NEIGHBOUR}"]
    pool = "small"
    max_ports_per_subscriber = 64512
    max_udp_ports_per_subscriber = 64512
    max_connections_per_subscriber = 100000
    [[nat.static_mapping]]
    protocol = "tcp"
    inside = "{SERVED}:8080"
    external = "{FORWARD[0]}:{FORWARD[1]}"
    [[firewall.rule]]
    name = "no-tftp"
    action = "deny"
    destination_ports = [69]
"""
IP_MTU_DISCOVER, IP_PMTUDISC_PROBE = 10, 3


def send_datagrams(network: Network, source: str, ports: range, server_port: int = 9, size: int = 1) -> None:
    with network.enter("near"):
        for port in ports:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
                sender.bind((source, port))
                sender.sendto(bytes(size), (SERVER_ADDRESS, server_port))


def query(group: Group, arguments: str) -> Any:
    return json.loads(group.run_command(f"{arguments} --json"))


def wait_for_drop(group: Group, command: str, reason: str, packet_count: int = 1) -> Any:
    return wait_until(lambda: next((drop for drop in query(group, command)["drops"]
                                    if drop["reason"] == reason and drop["packets"] >= packet_count), None),
                      f"{packet_count} drops as {reason}")


def read_capture(path: str) -> list[list[str]]:
    fields = ("frame.interface_name", "ip.src", "udp.dstport", "frame.comment")
    output = subprocess.run(["tshark", "-r", path, "-Y", "udp && !icmp", "-T", "fields",
                             *(f"-e{field}" for field in fields)],
                            check=True, capture_output=True, text=True).stdout
    return [line.split("\t") for line in output.splitlines()]


def test_one_command_names_each_fault(network: Network) -> None:
    group = Group(network, GroupOptions(nat_keys="outside_mtu = 1400"))
    group.reload_pool("203.0.113.0/30")
    group.edit_config("[replication]", f"{POLICY}\n[replication]")
    wait_until(lambda: "does not apply" not in group.run_command("reload --dry-run --json"),
               f"drained addresses of {EXTERNAL_PREFIX}")
    group.run_command("reload")

    # A deny rule, on two nodes in turn.
    send_datagrams(network, DENIED, range(2000, 2005), 69)
    wait_for_drop(group, f"subscriber {DENIED}", "firewall_denied", 5)
    group.switch_over()
    group.wait_for_protection()
    send_datagrams(network, DENIED, range(2000, 2005), 69)
    for name in NODE_NAMES:
        drop = wait_for_drop(group, f"subscriber {DENIED} --node {name}", "firewall_denied", 10)
        assert (drop["packets"], drop["rule"], drop["remote"]) == (10, "no-tftp", f"{SERVER_ADDRESS}:69")
        reply = query(group, f"explain udp {DENIED} {SERVER_ADDRESS}:69 --node {name}")
        assert (reply["reason"], reply["legs"][0]["rule"]) == ("firewall_denied", "no-tftp")
    assert query(group, f"explain udp {DENIED} {SERVER_ADDRESS}:53")["is_allowed"]
    assert query(group, f"subscriber {DENIED}")["connections"] == 0

    # A quota.
    send_datagrams(network, LIMITED, range(2000, 2005))
    assert wait_for_drop(group, f"subscriber {LIMITED}", "port_quota", 2)["packets"] == 2
    assert "port_quota" in group.run_command(f"explain udp {LIMITED} {SERVER_ADDRESS}:9")

    # A packet above the MTU.
    send_datagrams(network, LARGE, range(2000, 2001), size=1450)
    wait_for_drop(group, f"subscriber {LARGE}", "too_big")
    assert query(group, f"explain udp {LARGE} {SERVER_ADDRESS}:9 --size 1478")["reason"] == "too_big"

    # A full address, which has two blocks.
    send_datagrams(network, NEIGHBOUR, range(2000, 2001))
    wait_until(lambda: query(group, f"subscriber {NEIGHBOUR}")["blocks"], "neighbour's block")

    def fill_address() -> bool:
        send_datagrams(network, CROWDED, range(1024, 34000))
        return "address_exhausted" in group.run_command(f"subscriber {CROWDED}")

    wait_until(fill_address, "full address")
    leg = query(group, f"explain udp {CROWDED}:1000 {SERVER_ADDRESS}:9")["legs"][0]
    fullest = query(group, "pool")["items"][0]
    assert leg["full_address"] == fullest["address"] == SMALL_POOL_ADDRESS
    assert (fullest["state"], fullest["used_ports"], leg["ports"]) == ("full", 32257, 32256)
    assert [row["address"] for row in query(group, "subscribers --sort ports --limit 2")["items"]] == [
        CROWDED, LIMITED]
    holders = query(group, f"subscribers --external {SMALL_POOL_ADDRESS}")["items"]
    assert [row["address"] for row in holders] == [CROWDED, NEIGHBOUR]
    rows = {row["subscriber"]: row for row in csv.DictReader(group.run_command("counters").splitlines())}
    assert (rows[LIMITED]["outbound_packets"], rows[LIMITED]["outbound_bytes"]) == ("3", str(3 * 29))

    # An attacked address.
    listener = open_listener(network, "near", (SERVED, 8080))
    accept_connection(listener, bind_socket(network, "server", SERVER_ENDPOINT), FORWARD).close()
    group.reload_config("[replication]", '[[firewall.rule]]\nname = "attack"\naction = "reject"\n'
                        f'direction = "inbound"\ndestinations = ["{FORWARD[0]}"]\n[replication]')
    with pytest.raises(ConnectionRefusedError):
        bind_socket(network, "server", (SERVER_ADDRESS, 9001)).connect(FORWARD)
    for command in (f"pool {FORWARD[0]}", f"subscriber {SERVED}"):
        drop = wait_for_drop(group, command, "firewall_rejected")
        assert (drop["rule"], drop["direction"]) == ("attack", "inbound")

    # A capture, with one node gone.
    crashed_name = group.crash_primary()
    path = str(network.log_directory / "capture.pcapng")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        command = f"capture --inside {DENIED} --seconds 60 --count 40 -w {path}"
        capture = executor.submit(query, group, command)
        while not capture.done():
            for source, server_port in ((DENIED, 9), (DENIED, 69), (LARGE, 9)):
                send_datagrams(network, source, range(3000, 3001), server_port)
            with contextlib.suppress(concurrent.futures.TimeoutError):
                capture.result(0.02)
    assert [node["node"] for node in capture.result()["absent_nodes"]] == [crashed_name]
    external = query(group, f"subscriber {DENIED}")["blocks"][0]["external_address"]
    assert {(interface.split("/")[1], *fields) for interface, *fields in read_capture(path)} == {
        ("inside", DENIED, "9", ""), ("outside", external, "9", ""), ("inside", DENIED, "69", ""),
        ("inside", DENIED, "69", "dropped: firewall_denied, rule no-tftp")}
