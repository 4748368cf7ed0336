"""Prints what crashes, false alarms and cuts cost behind BGP routers, with the default election timeout.

pytest collects this file only if it is named: scripts/test-real-clients measure_routed.py -s -n 0
"""
import contextlib
import itertools
import os
import signal
import statistics
import time
from datetime import datetime
from typing import Callable, Iterator

import pytest

from flows import Flows
from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, NODE_NAMES, get_peer_address, wait_until
from routed_network import RoutedNetwork

CONNECTION_COUNT = 8
OTHER_NETWORKS = ("198.19", "203.1")  # One below EXTERNAL_PREFIX, and one above.
CRASH_COUNT = int(os.environ.get("CRASH_COUNT", 20))
QUIET_DURATION_S = int(os.environ.get("QUIET_DURATION_S", 600))
SETTLE_TIME_S = 1  # A node that has rejoined is `recovering` at first.
DEFAULT_OPTIONS = GroupOptions(lease_ms=0)  # The defaults of the program.


def choose_node(group: Group, is_primary: bool) -> str:
    primary = group.wait_for_primary()
    return primary if is_primary else NODE_NAMES[NODE_NAMES.index(primary) - 1]


def format_values(values: list[float]) -> str:
    return (f"median {statistics.median(values):.1f}, worst {max(values):.1f} of "
            + " ".join(f"{value:.1f}" for value in values))


@contextlib.contextmanager
def record_routes(network: RoutedNetwork, host: str) -> Iterator[list[tuple[float, str]]]:
    """At the end, the list has the time and the text of each default route that `host` has added."""
    routes: list[tuple[float, str]] = []
    log_name = f"routes-{host}-{time.monotonic_ns()}"
    monitor = network.start(host, "ip -4 -oneline -tshort monitor route", log_name)
    time.sleep(0.1)
    yield routes
    monitor.terminate()
    for line in network.read_log(log_name).splitlines():
        timestamp, _, route = line[1:].partition("] ")
        if route.startswith("default"):
            routes.append((datetime.fromisoformat(timestamp).timestamp(), route))


@pytest.mark.parametrize(("fixture", "prefix_count"),
                         [("routed_network", 1), ("routed_network", 1000), ("frr_network", 1)],
                         ids=["bird", "prefixes", "frr"])
def test_crashes(request: pytest.FixtureRequest, fixture: str, prefix_count: int) -> None:
    """The primary and a replica crash in turn. The survivors write the prefixes from opposite ends, so the
    flows use the middle one, which moves last."""
    network = request.getfixturevalue(fixture)
    group = Group(network, DEFAULT_OPTIONS)
    flows = Flows(network, CONNECTION_COUNT)
    prefixes = [f"{OTHER_NETWORKS[index % 2]}.{index // 256}.{index % 256 // 2 * 2}/32"
                for index in range(prefix_count - 1)]
    group.reload_pool('", "'.join([*prefixes, EXTERNAL_PREFIX]))
    gaps_ms: list[float] = []
    while len(gaps_ms) < CRASH_COUNT:
        wait_until(lambda: sum(network.run("border", f"ip route show root {other}.0.0/16").count("nexthop")
                               for other in OTHER_NETWORKS) == 2 * len(prefixes), "routes to the pool")
        time.sleep(SETTLE_TIME_S)
        name = choose_node(group, len(gaps_ms) % 2 == 0)
        if name not in set().union(*flows.trace_paths()):
            flows = Flows(network, CONNECTION_COUNT, flows.end_port)
            continue
        gaps_ms.append(1000 * max(flows.measure_gaps(lambda: group.crash_machine(name)))[0])
        group.restart_machine(name)
    print(f"\n{request.node.name}: longest gap in ms: {format_values(gaps_ms)}")
    if fixture == "routed_network" and prefix_count == 1:
        assert statistics.median(gaps_ms) <= 10 and max(gaps_ms) <= 25


def test_false_alarms(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, DEFAULT_OPTIONS)
    flows = Flows(routed_network, CONNECTION_COUNT)
    gaps_ms, lost_counts = [], []
    for pause_ms, is_primary in itertools.product((10, 20, 50, 90), (True, False)):
        time.sleep(SETTLE_TIME_S)
        process = group.processes[choose_node(group, is_primary)]

        def pause_node() -> None:
            process.send_signal(signal.SIGSTOP)
            time.sleep(pause_ms / 1000)
            process.send_signal(signal.SIGCONT)

        results = flows.measure_gaps(pause_node)
        gaps_ms.append(1000 * max(results)[0])
        lost_counts.append(sum(count for _, count in results))
        group.wait_for_protection()
    print(f"\npauses: lost {lost_counts}; longest gap in ms: {format_values(gaps_ms)}")
    assert not any(lost_counts)


def test_cuts(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, DEFAULT_OPTIONS)
    flows = Flows(routed_network, CONNECTION_COUNT)

    def measure_lone_forwarder_ms(run_fault: Callable[[], None]) -> float:
        with record_routes(routed_network, "inside1") as routes:
            run_fault()
        counts = [(route_time, route.count("node-")) for route_time, route in routes if "table" not in route]
        return 1000 * max((end - start for (start, count), (end, _) in itertools.pairwise(counts)
                           if count == 1), default=0)

    durations_ms, lost_counts = [], []
    # A cut drops what the first node gets from the others, and maybe what it sends them. 0 is the primary.
    for (first, *others), is_two_way in itertools.product(((0, 1), (1, 0), (1, 2), (0, 1, 2), (1, 0, 2)),
                                                          (True, False)):
        time.sleep(SETTLE_TIME_S)
        names = sorted(NODE_NAMES, key=group.wait_for_primary().__ne__)
        addresses = ", ".join(get_peer_address(names[index]) for index in others)
        rules = f"""table ip cut {{
            chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
            chain output {{ type filter hook output priority 0
                ip daddr {{ {addresses} }} {"drop" if is_two_way else "accept"}; }}; }}"""

        def run_cut() -> None:
            def cut_links() -> None:
                routed_network.run(names[first], "nft --file -", rules)

            lost_counts.append(sum(count for _, count in flows.measure_gaps(cut_links)))
            routed_network.run(names[first], "nft delete table ip cut")
            group.wait_for_protection()

        durations_ms.append(measure_lone_forwarder_ms(run_cut))
    print(f"\ncuts: lost {lost_counts}; one node had all traffic, in ms: {format_values(durations_ms)}")
    assert max(durations_ms) <= 10


def test_quiet_period(routed_network: RoutedNetwork) -> None:
    Group(routed_network, DEFAULT_OPTIONS)
    flows = Flows(routed_network, CONNECTION_COUNT)
    time.sleep(SETTLE_TIME_S)
    interval_results = []
    with contextlib.ExitStack() as stack:
        records = [stack.enter_context(record_routes(routed_network, name)) for name in NODE_NAMES]
        end_time = time.monotonic() + QUIET_DURATION_S
        while time.monotonic() < end_time:
            interval_results.append(flows.measure_gaps(lambda: None))
    change_counts = [sum("ftnat" in route for _, route in routes) for routes in records]
    gaps_ms = sorted((1000 * max(results)[0] for results in interval_results), reverse=True)
    print(f"\n{QUIET_DURATION_S} s without a fault: MED changes {change_counts}; lost"
          f" {sum(count for results in interval_results for _, count in results)}; longest gaps in ms:",
          *(f"{gap_ms:.1f}" for gap_ms in gaps_ms[:12]))
    assert not any(change_counts)
