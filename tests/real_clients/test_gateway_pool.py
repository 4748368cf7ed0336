"""A gateway on Linux interfaces, with a pool in the outside subnet."""
from flows import open_connection
from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, Network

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
