"""A node whose traffic path does not work while its peer links do, and the reverse."""
import time
from typing import Callable

import pytest

from deadlines import IS_QUIET_HOST
from group import FTNAT, READ_LEASE_S, Group, GroupOptions
from network import (INSIDE_ADDRESS, NODE_NAMES, OUTSIDE_ADDRESS, SERVER_ADDRESS, Network, get_peer_address,
                     wait_until)
from test_crashes import check_traceroute, run_ping


def drop_at_gateway(network: Network, name: str, condition: str) -> None:
    network.run("gateway", "nft --file -", f"""table ip faults {{ chain input {{
        type filter hook input priority 0; ip saddr {get_peer_address(name)} {condition} drop; }}; }}""")


def remove_filter(group: Group, name: str) -> None:
    group.network.run("switch", f"{FTNAT} switch-filter detach {name}-inside {name}-outside")


def block_switch_port(group: Group, name: str) -> None:
    group.network.configure("switch", f"link set {name}-outside nomaster")


def prevent_session(group: Group, name: str) -> None:
    drop_at_gateway(group.network, name, "meta l4proto tcp")
    group.crash_gateway("gateway")
    group.start_gateway("gateway")


def block_data_sockets(group: Group, name: str) -> None:
    drop_at_gateway(group.network, name, "udp dport != 7470")


# With the gateway count that each needs. None of these interrupts another node's traffic.
NODE_FAULTS = [(remove_filter, 0), (block_switch_port, 0), (block_data_sockets, 1)]


def find_address_owners(network: Network, names: tuple[str, ...]) -> set[str]:
    """The machines to which the two routers send the group's traffic."""
    entries = {"inside": network.run("access", f"ip neighbour show {INSIDE_ADDRESS}"),
               "outside": network.run("border", f"ip neighbour show {OUTSIDE_ADDRESS}")}
    return {name for name in names for side, entry in entries.items() if network.get_mac(name, side) in entry}


@pytest.mark.parametrize("inject_fault, gateway_count", [*NODE_FAULTS, (prevent_session, 1)])
def test_a_replica_that_cannot_forward_never_serves(
        network: Network, inject_fault: Callable[[Group, str], None], gateway_count: int) -> None:
    group = Group(network, GroupOptions(gateway_count=gateway_count))
    primary = group.wait_for_protection()
    faulty_name = next(name for name in NODE_NAMES if name != primary)
    inject_fault(group, faulty_name)
    wait_until(lambda: all(group.get_status(name).get("is_protected") is False for name in NODE_NAMES),
               "unprotected status")
    group.wait_for_primary_reason(f"{faulty_name} cannot forward")
    wait_until(lambda: any(group.get_status(name).get("can_take_over") for name in NODE_NAMES
                           if name != faulty_name), "replica that could take over")
    with pytest.raises(RuntimeError, match="exited with"):
        group.run_command(f"switchover --to {faulty_name}")
    with run_ping(network):
        group.crash_machine(group.wait_for_primary())
        assert group.wait_for_primary() != faulty_name
        check_traceroute(network)


@pytest.mark.parametrize("inject_fault, gateway_count", NODE_FAULTS)
def test_a_primary_that_cannot_forward_loses_its_traffic_and_its_role(
        network: Network, inject_fault: Callable[[Group, str], None], gateway_count: int) -> None:
    group = Group(network, GroupOptions(gateway_count=gateway_count))
    primary = group.wait_for_protection()
    with run_ping(network):
        inject_fault(group, primary)
        group.wait_for_primary(excluded_name=primary)
        check_traceroute(network)


@pytest.mark.parametrize("is_primary", [True, False], ids=["primary", "replica"])
def test_a_node_that_is_cut_from_its_peers_leaves_the_addresses(network: Network, is_primary: bool) -> None:
    group = Group(network, GroupOptions())
    primary = group.wait_for_protection()
    cut_name = next(name for name in NODE_NAMES if (name == primary) == is_primary)
    with run_ping(network):
        network.configure("switch", f"link set {cut_name}-peers nomaster")
        if not is_primary and not IS_QUIET_HOST:
            time.sleep(READ_LEASE_S)  # While its read lease lasts, a replica replaces an owner that is late.
        group.wait_for_primary(excluded_name=cut_name)
        wait_until(lambda: cut_name not in find_address_owners(network, NODE_NAMES), "other owner")
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            assert cut_name not in find_address_owners(network, NODE_NAMES)
        check_traceroute(network)


def test_the_tunnel_follows_a_changed_source_address(network: Network) -> None:
    Group(network, GroupOptions(gateway_count=1))
    for index, name in enumerate(NODE_NAMES):
        address = f"198.18.0.{101 + index}"
        network.configure(name, f"address add {address}/24 dev peers",
                          f"route add {get_peer_address('gateway')} dev peers src {address}")
        network.configure("gateway", f"route add blackhole {get_peer_address(name)}")
    network.run("far", f"ping -n -i 0.01 -c 20 -w 10 {SERVER_ADDRESS}")


def test_a_second_gateway_takes_over_with_spread_traffic(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2, steering="spread"))
    with run_ping(network):
        for _ in range(2):
            name = find_address_owners(network, tuple(group.gateways)).pop()
            group.crash_gateway(name)
            wait_until(lambda: name not in find_address_owners(network, (name,)), "other owner")
            check_traceroute(network)
            group.start_gateway(name)
