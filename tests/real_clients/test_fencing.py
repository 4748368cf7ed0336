"""A primary stops between its lease check and its transmit, and resumes after its read lease has ended."""
import time
from pathlib import Path

import pytest

from deadlines import IS_QUIET_HOST
from flows import Flow, open_connection
from group import PAUSING_NODE, READ_LEASE_S, Group, GroupOptions
from network import OUTSIDE_ADDRESS, Network, wait_until

PAUSE_MARKER = b"pause before transmit"  # See pausing_node.cpp.


def is_stopped(pid: int) -> bool:
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


# Without a fence the same packet arrives, which shows that the fence is what stops it.
@pytest.mark.parametrize("fence", ["switch_filter", "gateway", "none"])
def test_only_the_fence_stops_a_resumed_primary(network: Network, fence: str) -> None:
    group = Group(network, GroupOptions(has_switch_filter=fence == "switch_filter",
                                        gateway_count=int(fence == "gateway"), run_command=PAUSING_NODE))

    def is_address_at_primary() -> bool:
        mac = network.get_mac("gateway" if fence == "gateway" else group.wait_for_primary(), "outside")
        return mac in network.run("border", f"ip neighbour show {OUTSIDE_ADDRESS}")

    def check_pause(flow: Flow) -> bool:
        """Returns whether the primary paused, and its successor kept the role and the address.

        A stall of the host can change each of these, but not what the fence does.
        """
        primary = group.wait_for_protection()
        old_name = group.pause_before_transmit(lambda: flow.sender.sendto(PAUSE_MARKER, flow.destination))
        wait_until(lambda: is_stopped(group.processes[old_name].pid), "pause")
        time.sleep(READ_LEASE_S)
        new_name = group.wait_for_primary(excluded_name=old_name)
        group.resume_transmit(old_name)
        is_as_planned = (group.wait_for_protection() == new_name and old_name == primary
                         and is_address_at_primary())
        assert is_as_planned or not IS_QUIET_HOST
        wait_until(is_address_at_primary, "neighbour entry of the primary")
        payloads = flow.deliver_payload(f"last {time.monotonic_ns()}".encode())
        assert payloads.count(PAUSE_MARKER) == (fence == "none")
        return is_as_planned

    outbound, inbound = open_connection(network)
    inbound.deliver_payload(b"reply")
    for flow in (outbound, inbound):
        wait_until(lambda: check_pause(flow), "pause of the primary")
    if fence == "none":
        pytest.xfail("without a switch filter, a paused worker emits late frames")
