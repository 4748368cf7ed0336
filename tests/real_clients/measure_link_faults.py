"""The whole table of link faults. Every flow must be intact within a second, and the status must say why.

pytest collects this file only if it is named: scripts/test-real-clients measure_link_faults.py -s -n 0
"""
import re
import time

import pytest

from group import Group, GroupOptions
from link_faults import LINK_FAULTS, FullSizeTraffic, LinkFault
from network import INSIDE_ADDRESSES, NODE_NAMES, Network


@pytest.mark.parametrize("fault", LINK_FAULTS, ids=str)
def test_service_resumes_within_a_second(fault: LinkFault, tmp_path_factory: pytest.TempPathFactory) -> None:
    with fault.run_group(tmp_path_factory) as group:
        traffic = FullSizeTraffic(group.network)
        assert traffic.measure_disruption_s(time.time(), 0.5) == 0
        name = group.wait_for_protection()
        with fault.impair_link(group.network, name):
            start_time = time.time()
            group.wait_for_reason(name, fault.get_expected_reason())
            disruption_s = traffic.measure_disruption_s(start_time, 2.5)
        print(f"{fault}: {disruption_s * 1000:.0f} ms")
        assert disruption_s < 1


def test_congestion_of_all_links_moves_no_address(network: Network) -> None:
    network.run("access", "sysctl --quiet --ignore net.ipv4.fib_multipath_hash_policy=3"
                          " net.ipv4.fib_multipath_hash_fields=55")
    network.configure("access", "route replace default nexthop via " + " nexthop via ".join(INSIDE_ADDRESSES))
    group = Group(network, GroupOptions(steering="spread", address_count=3))
    FullSizeTraffic(network)
    time.sleep(1)
    network.start("access", "ip monitor neigh dev inside", "neighbours")
    entries = network.run("access", "ip neighbour show dev inside")
    network.run("switch", "tc -batch -", "".join(
        f"qdisc add dev {name}-inside root tbf rate 3mbit burst 5k latency 30ms\n" for name in NODE_NAMES))
    for name in NODE_NAMES:
        group.wait_for_reason(name, "the inside link")
    time.sleep(1)
    pattern = re.compile(r"^(\S+) .*lladdr (\S+)", re.MULTILINE)
    assert set(pattern.findall(network.read_log("neighbours"))) <= set(pattern.findall(entries))
