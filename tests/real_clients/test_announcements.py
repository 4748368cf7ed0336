"""Which routes a routed node announces and uses, and when."""
import re
import signal
import time
from ipaddress import ip_network

import pytest

from deadlines import DEFAULT_TIMEOUT_S
from flows import Flows, open_connection
from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, FAR_ADDRESS, SERVER_ADDRESS, wait_until
from routed_network import FENCE_TABLE, ROUTERS, RoutedNetwork

DRAIN_DURATION_S = 0.75


def test_an_exempt_destination_is_reached_through_the_fence(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    group.reload_config("[nat]", f'[nat]\nexempt_destinations = ["{SERVER_ADDRESS}"]')
    outbound, inbound = open_connection(routed_network)
    assert outbound.source[0] == FAR_ADDRESS
    inbound.deliver_payload(b"reply")


def test_an_exempt_connection_outlives_the_last_exemption(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    exemption = f'exempt_destinations = ["{SERVER_ADDRESS}"]'
    group.reload_config("[nat]", f"[nat]\n{exemption}")
    flows = open_connection(routed_network)
    group.reload_config(exemption, "")
    for flow in flows:
        flow.deliver_payload(b"after the reload")
    group.run_command("connections --end --all")
    wait_until(lambda: "100.64." not in routed_network.run("a", "ip route show table 102"), "withdrawal")


def test_a_growing_pool_keeps_its_prefix(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())

    def wait_for_route(prefix: str) -> str:
        command = "ip route show table 102"
        return wait_until(lambda: routes if prefix in (routes := routed_network.run("a", command)) else "",
                          f"route to {prefix}")

    two_prefixes = f'{EXTERNAL_PREFIX}", "203.0.113.8/29'
    group.reload_pool(two_prefixes)
    assert EXTERNAL_PREFIX in wait_for_route("203.0.113.8/29")
    start_time = time.monotonic()
    group.reload_pool("203.0.113.0/28", two_prefixes)
    wait_until(lambda: EXTERNAL_PREFIX not in wait_for_route("203.0.113.0/28"), "end of the longer prefix")
    assert time.monotonic() - start_time > 1.5


@pytest.mark.parametrize("length", [30, 31, 32])
def test_one_nodes_longer_prefixes_do_not_fence_the_others(
        routed_network: RoutedNetwork, length: int) -> None:
    Group(routed_network, GroupOptions())
    prefixes = list(ip_network(EXTERNAL_PREFIX).subnets(new_prefix=length))
    routed_network.configure("a", *(f"route add {prefix} dev ftnat0 table 102" for prefix in prefixes))
    for router in ROUTERS["outside"]:
        command = f"ip -oneline route show table {FENCE_TABLE} root {EXTERNAL_PREFIX}"
        wait_until(lambda: len(routed_network.run(router, command).splitlines()) > len(prefixes), "routes")
    flows = Flows(routed_network, 32)
    wait_until(lambda: any("a" not in path for path in flows.trace_paths()[::2]), "outbound flow on b or c")


def test_bird_buffers_a_burst_of_routes(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    prefixes = [f"198.19.{index // 128}.{2 * index % 256}" for index in range(1024)]
    routed_network.signal_bird("a", signal.SIGSTOP)
    routed_network.configure("a", *(f"route add {prefix} dev ftnat0 table 102" for prefix in prefixes))
    routed_network.signal_bird("a", signal.SIGCONT)
    command = f"birdc -s {group.network.log_directory}/bird-a.sock show route table outside"
    wait_until(lambda: routed_network.run("a", command).count("198.19.") == len(prefixes), "complete table")
    assert "Kernel dropped" not in routed_network.read_log("bird-a")


def test_a_node_drains_before_it_stops_and_returns_at_its_worst_metric(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    routed_network.start("a", "ip monitor route", "routes")
    start_time = time.monotonic()
    group.processes["a"].terminate()
    assert group.processes["a"].wait(DEFAULT_TIMEOUT_S) == 0
    assert time.monotonic() - start_time > 0.9 * DRAIN_DURATION_S
    log_length = len(routed_network.read_log("routes"))
    routed_network.disconnect_machine("a")
    group.restart_machine("a")
    metrics = re.findall(r"^default dev ftnat.* metric (\d+)", routed_network.read_log("routes")[log_length:],
                         re.MULTILINE)
    assert metrics[0] == "40"
