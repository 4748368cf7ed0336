"""Two gateways on a segment, one of which has a faulty link."""
import time

import pytest

from deadlines import DEFAULT_TIMEOUT_S
from group import Group, GroupOptions
from link_faults import FullSizeTraffic
from network import INSIDE_ADDRESS, NODE_NAMES, Network, repeat_exchange, wait_until
from test_real_time import TimedTraffic


@pytest.mark.parametrize("is_owner, match", [(False, "iifname {} ip length > 1000"),
                                             (True, "iifname {} ip length > 1000"),
                                             (True, "oifname {} ether type ip")])
def test_of_two_gateways_only_the_one_that_loses_ipv4_packets_is_impaired(
        network: Network, is_owner: bool, match: str) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    traffic = FullSizeTraffic(network)
    wait_until(lambda: traffic.measure_disruption_s(time.time(), 1) == 0, "intact traffic")
    neighbour = network.run("access", f"ip neighbour show {INSIDE_ADDRESS}")
    name = next(name for name in group.gateways if (network.get_mac(name, "inside") in neighbour) == is_owner)
    network.run("switch", "nft --file -", f"""table bridge fault {{ chain forward {{
        type filter hook forward priority 0; {match.format(f"{name}-inside")} drop; }}; }}""")
    wait_until(lambda: "the inside link" in network.read_log(f"node-{name}"), "faulty gateway's warning")
    wait_until(lambda: traffic.measure_disruption_s(time.time(), 1) == 0, "intact traffic")
    group.wait_for_primary_reason("its interface is faulty")


def test_the_stop_of_the_gateway_that_has_the_addresses_loses_no_packet(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    traffic = TimedTraffic(network)

    def stop_owner() -> bool:
        group.wait_for_protection()
        neighbour = network.run("access", f"ip neighbour show {INSIDE_ADDRESS}")
        owner = next(name for name in group.gateways if network.get_mac(name, "inside") in neighbour)
        with traffic.run():
            group.gateways[owner].terminate()
            assert group.gateways[owner].wait(DEFAULT_TIMEOUT_S) == 0
        group.start_gateway(owner)
        traffic.receive_datagrams()
        return traffic.send_times.keys() <= traffic.arrival_times.keys()

    # A stall of the sender can hide one stop's loss.
    repeat_exchange(lambda: stop_owner() and stop_owner(), "two stops without a loss")


def test_the_group_is_not_protected_while_its_only_gateway_has_a_low_mtu(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=1))
    [name] = group.gateways
    network.configure("switch", f"link set {name}-outside mtu 1400")
    wait_until(lambda: "the outside link has an MTU" in network.read_log(f"node-{name}"), "gateway's warning")
    group.wait_for_primary_reason("its interface is faulty")


def test_a_gateway_with_a_lossy_tunnel_yields_while_a_node_is_down(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    primary = group.wait_for_primary()
    group.crash_machine(next(name for name in NODE_NAMES if name != primary))
    traffic = FullSizeTraffic(network)
    neighbour = network.run("access", f"ip neighbour show {INSIDE_ADDRESS}")
    owner = next(name for name in group.gateways if network.get_mac(name, "inside") in neighbour)
    network.run("switch", "nft --file -", f"""table bridge fault {{ chain forward {{
        type filter hook forward priority 0; oifname {owner}-peers numgen random mod 5 == 0 drop; }}; }}""")
    wait_until(lambda: traffic.measure_disruption_s(time.time(), 1) == 0, "intact traffic")


def test_a_gateway_calibrates_its_probes_while_the_other_is_down(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    for name in group.gateways:
        group.crash_gateway(name)
    network.run("switch", "nft --file -", """table bridge probes { chain forward {
        type filter hook forward priority 0; iifname access-inside ip protocol 253 counter; }; }""")
    group.start_gateway(name)

    def count_probes() -> int:
        return int(network.run("switch", "nft list table bridge probes").split("packets ")[1].split()[0])

    wait_until(lambda: count_probes() > 50, "reflected probes")
