"""What gateways on Linux interfaces and the nodes tell each other."""
import signal

import pytest

from flows import open_connection
from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, NODE_NAMES, Network, wait_until

ON_LINK_ADDRESS = "198.51.100.64"


def test_the_gateway_answers_arp_for_added_and_draining_addresses(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=1))
    group.reload_pool(ON_LINK_ADDRESS)
    outbound, inbound = open_connection(network)
    assert outbound.source[0] == ON_LINK_ADDRESS
    inbound.deliver_payload(b"added")

    group.reload_pool(EXTERNAL_PREFIX, old_prefix=ON_LINK_ADDRESS)
    group.crash_gateway("gateway")
    group.start_gateway("gateway")
    network.configure("border", "neighbour flush dev outside")
    inbound.deliver_payload(b"draining")


def test_a_gateway_without_nodes_answers_arp_for_no_pool_address(network: Network) -> None:
    def is_address_resolved() -> bool:
        network.configure("border", "neighbour flush dev outside")
        network.run("border", f"sh -c 'ping -c 1 -W 0.5 {ON_LINK_ADDRESS} || true'")
        return "lladdr" in network.run("border", f"ip neighbour show {ON_LINK_ADDRESS}")
    group = Group(network, GroupOptions(gateway_count=1))
    group.reload_pool(ON_LINK_ADDRESS)
    wait_until(is_address_resolved, "the gateway answers")
    for name in NODE_NAMES:
        group.processes[name].send_signal(signal.SIGSTOP)
    wait_until(lambda: not is_address_resolved(), "the gateway stops answering")
    for name in NODE_NAMES:
        group.processes[name].send_signal(signal.SIGCONT)
    wait_until(is_address_resolved, "the gateway answers again")


def test_a_gateway_that_restarts_with_a_wider_subnet_gets_its_pool(network: Network) -> None:
    address = "198.51.101.64"
    group = Group(network, GroupOptions(gateway_count=1))
    group.reload_pool(address)
    network.configure("border", f"route add {address} dev outside")
    group.crash_gateway("gateway")
    group.edit_config("198.51.100.1/24", "198.51.100.1/23")
    group.start_gateway("gateway")
    open_connection(network)[1].deliver_payload(b"reply")


def test_a_reload_refuses_an_mtu_that_a_gateway_could_not_start_with(network: Network) -> None:
    network.configure("gateway", "link set inside mtu 1600")
    group = Group(network, GroupOptions(gateway_count=1))
    group.reload_config("[nat]", "[nat]\ninside_mtu = 1600")
    with pytest.raises(RuntimeError, match="a gateway's inside interface has MTU 1600"):
        group.reload_config("1600", "1601")


def test_a_node_raises_no_mtu_until_each_gateway_has_answered(network: Network) -> None:
    for name in ("gateway", "spare"):
        network.configure(name, "link set inside mtu 1600")
    group = Group(network, GroupOptions(gateway_count=2))
    group.crash_gateway("spare")
    group.processes["b"].terminate()
    group.processes["b"].wait()
    group.start_node("b")
    for name in NODE_NAMES:
        group.wait_for_reason(name, "a gateway")
    primary = group.wait_for_primary()
    wait_until(lambda: all(peer["is_caught_up"] for peer in group.wait_for_status(primary)["peers"]),
               "catch-up")
    with pytest.raises(RuntimeError, match="a gateway has not answered"):
        group.reload_config("[nat]", "[nat]\ninside_mtu = 1600")


def test_a_group_is_not_protected_while_its_standby_gateway_could_not_forward(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    network.configure("switch", "link set spare-inside down")
    for name in NODE_NAMES:
        group.wait_for_reason(name, "a gateway")
    network.configure("switch", "link set spare-inside up")
    primary = group.wait_for_protection()
    group.crash_gateway("spare")
    group.wait_for_reason(primary, "a gateway")
    assert not group.wait_for_status(primary)["is_protected"]
    group.switch_over()
