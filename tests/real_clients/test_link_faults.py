"""A part of the table of link faults, without time limits. measure_link_faults.py runs all of it."""
import itertools
import json
import time

import pytest

from group import Group, GroupOptions
from link_faults import FullSizeTraffic, LinkFault
from network import INSIDE_ADDRESS, NODE_NAMES, SIDES, Network, wait_until
from routed_network import CONFIG_DIRECTORY, FENCE_TABLE, RoutedNetwork, get_link_address


@pytest.mark.parametrize("fault", [LinkFault("tunnel", "tunnel", "lossy", "rx", "hot"),
                                   LinkFault("segment", "inside", "dead", "both", "cold"),
                                   LinkFault("segment", "outside", "mtu", "both", "cold"),
                                   LinkFault("unaddressed", "inside", "lossy", "tx", "hot"),
                                   LinkFault("routed", "inside", "mtu", "both", "hot")], ids=str)
def test_a_node_with_a_faulty_link_has_no_traffic_until_the_repair(
        fault: LinkFault, tmp_path_factory: pytest.TempPathFactory) -> None:
    with fault.run_group(tmp_path_factory) as group:
        traffic = FullSizeTraffic(group.network)
        name = group.wait_for_protection()
        with fault.impair_link(group.network, name):
            group.wait_for_reason(name, fault.get_expected_reason())
            assert not group.get_status(group.wait_for_primary(excluded_name=name)).get("is_protected")
            wait_until(lambda: traffic.measure_disruption_s(time.time(), 0.3) == 0, "intact traffic")
        group.wait_for_protection()


@pytest.mark.parametrize("port, link", [("tunnel", "tunnel"), ("segment", "inside")])
def test_a_deep_queue_toward_one_node_does_not_block_the_frames_to_the_others(
        port: str, link: str, tmp_path_factory: pytest.TempPathFactory) -> None:
    with LinkFault(port, link, "throttled", "rx", "hot").run_group(tmp_path_factory) as group:
        network = group.network
        traffic = FullSizeTraffic(network)
        name, *other_names = sorted(NODE_NAMES, key=group.wait_for_protection().__eq__)
        network.run("switch", f"tc qdisc add dev {name}-{link} root tbf rate 1kbit burst 2k limit 100m")

        def count_queued_frames() -> int:
            return json.loads(network.run("switch", f"tc -s -j qdisc show dev {name}-{link} root"))[0]["qlen"]

        wait_until(lambda: count_queued_frames() > 1000, "more queued frames than a default socket allows")
        for other_name in other_names:
            wait_until(lambda: group.get_status(other_name).get("health") == "healthy", "healthy node")
        wait_until(lambda: traffic.measure_disruption_s(time.time(), 0.3) == 0, "intact traffic")


def test_full_size_frames_pass_if_every_nodes_tunnel_has_a_low_mtu(
        tmp_path_factory: pytest.TempPathFactory) -> None:
    fault = LinkFault("tunnel", "tunnel", "mtu", "both", "hot")
    with fault.run_group(tmp_path_factory) as group, fault.impair_link(group.network, "gateway"):
        for name in NODE_NAMES:
            group.wait_for_reason(name, fault.get_expected_reason())
        traffic = FullSizeTraffic(group.network)
        wait_until(lambda: traffic.measure_disruption_s(time.time(), 0.3) == 0, "intact traffic")


def test_an_impaired_trunk_leaves_the_traffic_on_the_routers_switch(network: Network) -> None:
    network.configure("switch", "link add second up type bridge",
                      "link add trunk up master outside type veth peer name trunk-peer",
                      "link set trunk-peer up master second",
                      "link set a-outside master second", "link set b-outside master second")
    group = Group(network, GroupOptions())
    traffic = FullSizeTraffic(network)
    network.configure("switch", "link set trunk mtu 1400")
    for name in ("a", "b"):
        group.wait_for_reason(name, "MTU")
    wait_until(lambda: traffic.measure_disruption_s(time.time(), 0.3) == 0, "intact traffic")


def test_a_node_whose_port_lacks_a_vlan_hands_over(network: Network) -> None:
    for name, side in itertools.product(NODE_NAMES, SIDES):
        network.run(name, f"ethtool -K {side} rxvlan off")
        network.run("switch", f"ethtool -K {name}-{side} txvlan off")
    group = Group(network, GroupOptions(vlans=(0, 20)))
    name = group.wait_for_protection()
    network.run("switch", "nft --file -", f"""table bridge fault {{ chain forward {{
        type filter hook forward priority 0; oifname {name}-inside vlan id 20 drop; }}; }}""")
    group.wait_for_reason(name, "the inside link does not pass every VLAN")
    assert not group.get_status(group.wait_for_primary(excluded_name=name)).get("is_protected")
    network.run("switch", "nft delete table bridge fault")
    group.wait_for_protection()


def test_a_node_whose_port_loses_only_ipv4_packets_hands_over(network: Network) -> None:
    group = Group(network, GroupOptions())
    name = group.wait_for_protection()
    network.run("switch", "nft --file -", f"""table bridge fault {{ chain forward {{
        type filter hook forward priority 0; oifname {name}-inside ip length > 1000 drop; }}; }}""")
    group.wait_for_reason(name, "MTU")
    group.wait_for_primary(excluded_name=name)


def test_a_port_that_has_never_passed_an_ipv4_packet_is_impaired(network: Network) -> None:
    group = Group(network, GroupOptions())
    group.crash_machine("c")
    network.run("switch", "nft --file -", """table bridge fault { chain forward {
        type filter hook forward priority 0; oifname c-inside ether type ip drop; }; }""")
    group.start_machine("c")
    group.wait_for_reason("c", "the inside link loses packets")
    network.run("switch", "nft delete table bridge fault")
    group.wait_for_protection()


def test_a_port_without_room_for_two_vlan_tags_is_impaired(network: Network) -> None:
    for name, side in itertools.product(NODE_NAMES, SIDES):
        network.configure(name, f"link set {side} mtu 1504")  # A veth allows 4 bytes more.
        network.configure("switch", f"link set {name}-{side} mtu 1504")
        network.run(name, f"ethtool -K {side} rxvlan off")
        network.run("switch", f"ethtool -K {name}-{side} txvlan off tx-vlan-stag-hw-insert off")
    group = Group(network, GroupOptions(vlans=(0, [100, 200])))
    network.configure("switch", "link set a-inside mtu 1500")
    group.wait_for_reason("a", "the inside link does not pass every VLAN")
    network.configure("switch", "link set a-inside mtu 1504")
    group.wait_for_protection()


def test_a_switch_that_drops_the_ipv4_probes_impairs_no_node(network: Network) -> None:
    network.run("switch", "nft --file -", """table bridge acl { chain forward {
        type filter hook forward priority 0; ip protocol 253 drop; }; }""")
    group = Group(network, GroupOptions())
    time.sleep(1)
    group.wait_for_protection()


def test_a_switch_that_begins_to_drop_the_ipv4_probes_impairs_no_node_for_long(network: Network) -> None:
    group = Group(network, GroupOptions())
    network.run("switch", "nft --file -", """table bridge acl { chain forward {
        type filter hook forward priority 0; ip protocol 253 drop; }; }""")
    time.sleep(1)
    group.wait_for_protection()


def test_an_impaired_gateway_protects_nothing(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    for name in group.gateways:
        network.configure("switch", f"link set {name}-outside mtu 1400")
        wait_until(lambda: "has an MTU below" in network.read_log(f"node-{name}"), "gateway's warning")
        group.wait_for_primary_reason("its interface is faulty")
        network.configure("switch", f"link set {name}-outside mtu 1500")
        group.wait_for_protection()


def test_of_two_gateways_the_one_that_receives_no_large_frame_yields(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    traffic = FullSizeTraffic(network)
    neighbour = network.run("access", f"ip neighbour show {INSIDE_ADDRESS}")
    owner = next(name for name in group.gateways if network.get_mac(name, "inside") in neighbour)
    network.run("switch", "nft --file -", f"""table bridge fault {{ chain forward {{
        type filter hook forward priority 0; oifname {owner}-inside meta length > 1000 drop; }}; }}""")
    wait_until(lambda: traffic.measure_disruption_s(time.time(), 0.3) == 0, "intact traffic")


@pytest.mark.parametrize("limit",
                         ["50/second", "150/second", "300/second burst 30 packets", "200 kbytes/second"])
def test_a_routers_limit_on_echo_replies_is_no_impairment(routed_network: RoutedNetwork, limit: str) -> None:
    routed_network.run("outside1", "nft --file -", f"""table ip policer {{ chain input {{
        type filter hook input priority 0; icmp type echo-request limit rate over {limit} drop; }}; }}""")
    group = Group(routed_network, GroupOptions())
    time.sleep(1)
    group.wait_for_protection()


@pytest.mark.parametrize("side, standby", [("outside", "cold"), ("inside", "hot")])
def test_a_router_that_drops_echo_requests_at_random_hides_no_impairment(
        routed_network: RoutedNetwork, side: str, standby: str) -> None:
    group = Group(routed_network, GroupOptions(standby=standby))
    routed_network.run(f"{side}1", "nft --file -", """table ip policer { chain input {
        type filter hook input priority 0; icmp type echo-request numgen random mod 100 < 15 drop; }; }""")
    time.sleep(3)
    name = group.wait_for_protection()
    routed_network.configure("switch", f"link set {name}-{side} mtu 1400")
    group.wait_for_reason(name, "MTU")
    wait_until(lambda: all(hops and name not in hops for hops in routed_network.find_next_hops()),
               "routes through the other nodes")


def test_a_routed_link_that_loses_only_ipv4_packets_is_impaired(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    routed_network.run("switch", "nft --file -", """table bridge fault { chain forward {
        type filter hook forward priority 0;
        iifname a-inside ether type ip numgen random mod 100 < 15 drop; }; }""")
    group.wait_for_reason("a", "loses packets")
    routed_network.wait_for_next_hops({"b", "c"})


def test_impaired_nodes_lose_their_traffic_only_to_a_better_one(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    for name, expected_names in (("a", {"b", "c"}), ("b", {"c"}), ("c", set(NODE_NAMES))):
        routed_network.configure("switch", f"link set {name}-inside mtu 1400")
        group.wait_for_reason(name, "MTU")
        routed_network.wait_for_next_hops(expected_names)
    group.switch_over()


@pytest.mark.parametrize("missing_prefix", ["100.64.2.0/24", "100.64.1.0/24"], ids=["disjoint", "specific"])
def test_a_routed_node_with_fewer_routes_than_a_peer_has_no_traffic(
        routed_network: RoutedNetwork, missing_prefix: str) -> None:
    group = Group(routed_network, GroupOptions(inside_prefix="100.64.0.0/22"))

    def add_route(name: str, prefix: str) -> None:
        router = get_link_address(name, "inside", "inside1")
        routed_network.configure(name, f"route add {prefix} via {router} table 101")

    add_route("c", "100.64.4.0/24")  # No subscriber is there.
    for name in ("b", "c"):
        add_route(name, missing_prefix)
    group.wait_for_reason("a", "route tables lack destinations")
    routed_network.wait_for_next_hops({"b", "c"})
    routed_network.wait_for_next_hops(set(NODE_NAMES), FENCE_TABLE)
    add_route("a", missing_prefix)
    group.wait_for_protection()


def test_the_packaged_frr_configuration_delays_no_first_update() -> None:
    instances = (CONFIG_DIRECTORY / "frr.conf").read_text().split("\nrouter bgp ")[1:]
    assert len(instances) == 2 and all("\n coalesce-time 0\n" in instance for instance in instances)


def test_a_router_without_bfd_is_reported_and_hides_no_impairment(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    primary = group.wait_for_protection()
    replica = next(name for name in NODE_NAMES if name != primary)
    routed_network.run("inside1", "nft --file -", f"""table ip acl {{ chain input {{
        type filter hook input priority 0; iifname node-{replica} udp dport 3784 drop; }}; }}""")
    wait_until(lambda: "degraded: a router has a BGP session" in group.run_command("status"), "summary")
    group.wait_for_primary_reason(f"without BFD with node {replica}")
    wait_until(lambda: not any(group.wait_for_status(name)["is_protected"] for name in NODE_NAMES),
               "agreement")
    routed_network.run("inside1", "nft add rule ip acl input iifname != edge udp dport 3784 drop")
    for name in NODE_NAMES:
        group.wait_for_reason(name, "BGP session without BFD")
    routed_network.run("switch", "nft --file -", """table bridge fault { chain forward {
        type filter hook forward priority 0; iifname a-outside meta length > 1414 drop; }; }""")
    routed_network.wait_for_next_hops({"b", "c"})
