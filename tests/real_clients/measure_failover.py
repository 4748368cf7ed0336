"""Crashes each machine in turn, and prints how long its flows and the other flows were interrupted.

pytest collects this file only if it is named: scripts/test-real-clients measure_failover.py -s -n 0
"""
import signal
import statistics
import time

from flows import Flows
from group import Group, GroupOptions
from network import NODE_NAMES, Network, wait_until
from routed_network import FENCE_TABLE, ROUTER_NAMES, RoutedNetwork

CONNECTION_COUNT = 8
BFD_DETECTION_TIME_MS = 300
READ_LEASE_MS = 500


def measure_crashes(group: Group, names: tuple[str, ...]) -> list[float]:
    """Returns each crash's longest gap, in ms."""
    flows = Flows(group.network, CONNECTION_COUNT)
    gaps_ms = []
    other_lost_count = 0
    for name in names:
        time.sleep(2)  # A node that has rejoined is `recovering` at first.
        paths = flows.trace_paths()
        results = flows.measure_gaps(lambda: group.crash_machine(name))
        own, other = ([result for result, path in zip(results, paths) if (name in path) == is_own]
                      for is_own in (True, False))
        for label, selected in ((f"crash of {name}: its", own), ("    the other", other)):
            print(f"{label} {len(selected)} flows lost {sum(count for _, count in selected)} packets;"
                  f" longest gap {max(selected, default=(0, 0))[0] * 1000:.1f} ms")
        if own:
            gaps_ms.append(max(own)[0] * 1000)
        other_lost_count += sum(count for _, count in other)
        group.restart_machine(name)
    print(f"median {statistics.median(gaps_ms):.1f} ms, range {min(gaps_ms):.1f}-{max(gaps_ms):.1f} ms")
    assert other_lost_count == 0
    return gaps_ms


def test_shared_segment(network: Network) -> None:
    network.spread_routes()
    group = Group(network, GroupOptions(address_count=3, steering="spread", has_switch_filter=False,
                                        lease_ms=0))
    assert statistics.median(measure_crashes(group, NODE_NAMES * 4)) <= 10


def test_routers(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions(lease_ms=0))
    assert max(measure_crashes(group, ROUTER_NAMES)) <= BFD_DETECTION_TIME_MS + 20


def test_fence_delay(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions(lease_ms=0))
    for name in NODE_NAMES * 3:
        start_time = time.monotonic()
        group.processes[name].send_signal(signal.SIGSTOP)
        wait_until(lambda: name not in set().union(*routed_network.find_next_hops(FENCE_TABLE)), "fence")
        delay_ms = (time.monotonic() - start_time) * 1000
        print(f"all routers fence {name} at most {delay_ms:.0f} ms after its pause")
        assert delay_ms < READ_LEASE_MS
        group.processes[name].send_signal(signal.SIGCONT)
        group.wait_for_protection()
