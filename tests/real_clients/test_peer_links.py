"""Real loss, a real MTU limit and a real rate limit on one node's peer link, made with nftables."""
import contextlib
import math
import socket
import time

import pytest

from deadlines import IS_QUIET_HOST
from group import Group, GroupOptions
from network import NEAR_ADDRESSES, NODE_NAMES, SERVER_ADDRESS, Network, get_peer_address

SERVER_PORT = 5300
# A rate limit is a fault only once the log exceeds it. So the group's time to notice a fault starts when this
# many flows have been sent, which takes 0.5 s unless the host delays the test.
WARM_UP_FLOW_COUNT = 500
DETECTION_DURATION_S = 1.5
CHECK_DURATION_S = 2
MAX_FAULT_DURATION_S = 40  # Each flow needs a source port.
BURST_INTERVAL_S = 0.02
BURST_FLOW_COUNT = 20  # Their batch is longer than 600 bytes. The log has about 80,000 bytes a second.
MAX_OUTAGE_S = 0.8
DROP_CONDITIONS = {"loss": "numgen random mod 100 < 20",
                   "small_mtu": "meta length > 600",
                   "rate_limit": "meta l4proto tcp limit rate over 30 kbytes/second burst 2 kbytes"}


def impair_peer_link(network: Network, name: str, condition: str) -> None:
    """The rules are on the receiving machines, so that the sender's kernel does not learn of the drops."""
    for receiver in NODE_NAMES:
        # A packet that segmentation offload has not split would count as one.
        network.configure(receiver, "link set peers gso_max_segs 1")
        sender_match = "" if receiver == name else f"ip saddr {get_peer_address(name)}"
        network.run(receiver, "nft --file -", f"""table ip faults {{ chain input {{
            type filter hook input priority 0; iifname peers {sender_match} {condition} drop; }}; }}""")


def open_flows(network: Network, group: Group, primary: str) -> tuple[float, list[bool]]:
    """Returns the longest time without a new flow, and is_protected of `primary` per burst.

    The latter starts after DETECTION_DURATION_S. It ends once a flow passes after CHECK_DURATION_S more.
    """
    with network.enter("server"):
        server = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    server.bind((SERVER_ADDRESS, SERVER_PORT))
    server.setblocking(False)
    passed_s = start_s = time.time()
    outages = {}  # The end for each start.
    protection = []
    flow_count = 0
    check_start_s = math.inf
    while passed_s < check_start_s + CHECK_DURATION_S:
        assert time.time() < start_s + MAX_FAULT_DURATION_S, "no new flow passes"
        # A late burst is larger, or the log's rate could fall below that of "rate_limit".
        due_count = BURST_FLOW_COUNT * (1 + int((time.time() - start_s) / BURST_INTERVAL_S))
        with network.enter("near"):
            for flow_count in range(flow_count + 1, due_count + 1):
                with socket.socket(type=socket.SOCK_DGRAM) as client:
                    client.bind((NEAR_ADDRESSES[flow_count % len(NEAR_ADDRESSES)], 10_000 + flow_count))
                    client.sendto(b"x", (SERVER_ADDRESS, SERVER_PORT))
        if flow_count >= WARM_UP_FLOW_COUNT:
            check_start_s = min(check_start_s, time.time() + DETECTION_DURATION_S)
        time.sleep(BURST_INTERVAL_S)
        if time.time() >= check_start_s:
            protection.append(bool(group.get_status(primary).get("is_protected")))
        outages[passed_s] = time.time()
        with contextlib.suppress(BlockingIOError):
            while server.recv(1):
                passed_s = time.time()
    return max(end - start for start, end in outages.items()), protection


@pytest.mark.parametrize("is_primary", [True, False], ids=["primary", "replica"])
@pytest.mark.parametrize("fault", DROP_CONDITIONS)
def test_half_working_link(network: Network, fault: str, is_primary: bool) -> None:
    group = Group(network, GroupOptions(lease_ms=100))
    primary = group.wait_for_protection()
    replica = next(name for name in NODE_NAMES if name != primary)
    impair_peer_link(network, primary if is_primary else replica, DROP_CONDITIONS[fault])
    outage_s, protection = open_flows(network, group, primary)
    print(f"outage: {outage_s:.3f} s, protected at {sum(protection)} of {len(protection)} bursts")
    assert outage_s < MAX_OUTAGE_S or not IS_QUIET_HOST
    # A lossy link may carry the log in time for a while.
    assert sum(protection) <= (len(protection) // 4 if fault == "loss" else 0)
    for name in NODE_NAMES:
        network.run(name, "nft flush ruleset")
    group.wait_for_protection()
