"""A primary stops between its lease check and its transmit, and resumes after its read lease has ended."""
import signal
import socket
import time
from pathlib import Path

import pytest

from group import PAUSING_NODE, Group, GroupOptions
from network import OUTSIDE_ADDRESS, SERVER_ADDRESS, Network, wait_until

PAUSE_MARKER = b"pause before transmit"  # See pausing_node.cpp.
SERVER_ENDPOINT = (SERVER_ADDRESS, 9000)
READ_LEASE_S = 0.5


def is_stopped(pid: int) -> bool:
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def open_socket(network: Network, host: str) -> socket.socket:
    with network.enter(host):
        datagram_socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    datagram_socket.settimeout(5)
    return datagram_socket


# Without a fence the same packet arrives, which shows that the fence is what stops it.
@pytest.mark.parametrize("fence", ["switch_filter", "gateway", "none"])
def test_only_the_fence_stops_a_resumed_primary(network: Network, fence: str) -> None:
    group = Group(network, GroupOptions(has_switch_filter=fence == "switch_filter",
                                        gateway_count=int(fence == "gateway"), run_command=PAUSING_NODE))
    client, server = open_socket(network, "far"), open_socket(network, "server")
    server.bind(SERVER_ENDPOINT)
    client.sendto(b"open", SERVER_ENDPOINT)
    _, external_endpoint = server.recvfrom(100)
    server.sendto(b"reply", external_endpoint)
    assert client.recv(100) == b"reply"

    directions = ((client, server, SERVER_ENDPOINT), (server, client, external_endpoint))
    for sender, receiver, destination in directions:
        old_name = group.wait_for_protection()
        old_process = group.processes[old_name]
        transmit_count = network.read_log(f"node-{old_name}").count("transmitted after the pause")
        sender.sendto(PAUSE_MARKER, destination)
        wait_until(lambda: is_stopped(old_process.pid), "pause")
        time.sleep(READ_LEASE_S)
        new_name = group.wait_for_primary(excluded_name=old_name)
        old_process.send_signal(signal.SIGCONT)
        wait_until(lambda: network.read_log(f"node-{old_name}").count("transmitted after the pause")
                   > transmit_count, "transmit of the old primary")
        assert group.wait_for_protection() == new_name

        new_mac = network.get_mac("gateway" if fence == "gateway" else new_name, "outside")
        assert new_mac in network.run("border", f"ip neighbour show {OUTSIDE_ADDRESS}")
        sender.sendto(b"last", destination)
        payloads = list(iter(lambda: receiver.recv(100), b"last"))
        assert payloads == ([PAUSE_MARKER] if fence == "none" else [])
    if fence == "none":
        pytest.xfail("without a switch filter, a paused worker emits late frames")
