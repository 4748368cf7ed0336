"""A primary stops between its lease check and its transmit, and resumes after its read lease has ended."""
import socket
import time
from pathlib import Path

import pytest

from group import PAUSING_NODE, Group, GroupOptions
from host_delays import was_disturbed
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

    def check_pause(sender: socket.socket, receiver: socket.socket, destination: tuple[str, int]) -> bool:
        """Returns whether the paused node was the primary. A delayed primary can lose its traffic."""
        start_time = time.time() - 1
        primary = group.wait_for_protection()
        old_name = group.pause_before_transmit(lambda: sender.sendto(PAUSE_MARKER, destination))
        wait_until(lambda: is_stopped(group.processes[old_name].pid), "pause")
        assert old_name == primary or was_disturbed(start_time)
        time.sleep(READ_LEASE_S)
        new_name = group.wait_for_primary(excluded_name=old_name)
        group.resume_transmit(old_name)
        assert group.wait_for_protection() == new_name or was_disturbed(start_time)

        def is_address_at_primary() -> bool:
            mac = network.get_mac("gateway" if fence == "gateway" else group.wait_for_primary(), "outside")
            return mac in network.run("border", f"ip neighbour show {OUTSIDE_ADDRESS}")

        assert is_address_at_primary() or was_disturbed(start_time)
        wait_until(is_address_at_primary, "neighbour entry of the primary")
        sender.sendto(b"last", destination)
        payloads = list(iter(lambda: receiver.recv(100), b"last"))
        assert payloads == ([PAUSE_MARKER] if fence == "none" else [])
        return old_name == primary

    for direction in ((client, server, SERVER_ENDPOINT), (server, client, external_endpoint)):
        wait_until(lambda: check_pause(*direction), "pause of the primary")
    if fence == "none":
        pytest.xfail("without a switch filter, a paused worker emits late frames")
