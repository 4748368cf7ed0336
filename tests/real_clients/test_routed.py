"""The routed attachment, behind two BIRD routers on each side."""
import signal
import time

import pytest

from deadlines import IS_QUIET_HOST
from flows import Flows, open_connection
from frr_network import FrrNetwork
from group import PAUSING_NODE, Group, GroupOptions
from network import ACCESS_ADDRESS, EXTERNAL_PREFIX, NODE_NAMES, SERVER_ADDRESS, wait_until
from routed_network import (CONFIG_DIRECTORY, FENCE_TABLE, ROUTER_NAMES, ROUTERS, RoutedNetwork,
                            get_link_address)
from servers import WebServer
from test_crashes import (check_echo, check_new_connections, get_tcp_counter, open_idle_connections,
                          run_downloads)
from test_fencing import PAUSE_MARKER

THREAD_PAUSE_MARKER = PAUSE_MARKER + b" in one thread"
BGP_RECONNECT_TIME_S = 5


@pytest.mark.parametrize("names", [NODE_NAMES, ROUTER_NAMES], ids=["nodes", "routers"])
def test_clients_survive_the_crash_of_each_machine(routed_network: RoutedNetwork,
                                                   names: tuple[str, ...]) -> None:
    group = Group(routed_network, GroupOptions())
    flows = Flows(routed_network, 30)

    def are_all_paths_used_asymmetrically() -> bool:
        paths = flows.trace_paths()
        nodes = [path & set(NODE_NAMES) for path in paths]
        return set().union(*paths) >= {*NODE_NAMES, *ROUTER_NAMES} and nodes[0::2] != nodes[1::2]

    connections = open_idle_connections(routed_network, 500)
    with run_downloads(routed_network, WebServer(routed_network)):
        for name in names:
            wait_until(are_all_paths_used_asymmetrically, "asymmetric flows through every machine")
            group.crash_machine(name)
            assert name not in set().union(*flows.trace_paths())
            check_echo(connections)
            group.restart_machine(name)
    check_new_connections(routed_network)
    for counter in ("TcpEstabResets", "TcpOutRsts", "TcpInCsumErrors"):
        assert get_tcp_counter(routed_network, "near", counter) == 0


def count_fenced_packets(network: RoutedNetwork) -> int:
    return sum(int(network.run(name, "nft list table ip ftnat_fence").split("counter packets ")[1].split()[0])
               for name in ROUTER_NAMES)


def test_the_fence_passes_a_source_that_an_inside_router_has_a_longer_route_to(
        routed_network: RoutedNetwork) -> None:
    Group(routed_network, GroupOptions())
    _, inbound = open_connection(routed_network)
    for name in ROUTERS["inside"]:
        with open(routed_network.log_directory / f"bird-{name}.conf", "a") as config:
            config.write(f"protocol static {{ ipv4; route {SERVER_ADDRESS}/32 via {ACCESS_ADDRESS}; }}\n")
        routed_network.signal_bird(name, signal.SIGHUP)
        wait_until(lambda: routed_network.run(name, f"ip route show {SERVER_ADDRESS} table {FENCE_TABLE}"),
                   "static route")
    inbound.deliver_payload(b"inbound")


def test_the_routers_use_a_node_whose_routes_have_another_origin(routed_network: RoutedNetwork) -> None:
    path, include_path = routed_network.log_directory / "bird-a.conf", CONFIG_DIRECTORY / "node.conf"
    node_config = include_path.read_text().replace("bgp_med =", "bgp_origin = ORIGIN_INCOMPLETE; bgp_med =")
    routed_network.kill_daemon("a")
    path.write_text(path.read_text().replace(f'include "{include_path}";', node_config))
    routed_network.start_daemon("a")
    Group(routed_network, GroupOptions())
    routed_network.wait_for_next_hops(set(NODE_NAMES))


# The node's BIRD keeps running. The stall timeout is too long to make the node withdraw.
@pytest.mark.parametrize("marker", [PAUSE_MARKER, THREAD_PAUSE_MARKER], ids=["process", "worker"])
def test_the_routers_fence_a_node_that_paused_before_its_transmit(routed_network: RoutedNetwork,
                                                                  marker: bytes) -> None:
    group = Group(routed_network, GroupOptions(run_command=PAUSING_NODE, worker_stall_timeout_ms=600_000))
    # Without static routes, the node loses its next hops with its sessions, and drops the packet itself.
    for name in NODE_NAMES:
        routed_network.configure(name, *(
            f"route add default via {get_link_address(name, side, ROUTERS[side][0])} table {table} metric 99"
            for side, table in (("inside", 101), ("outside", 102))))
    for flow in open_connection(routed_network):
        group.wait_for_protection()
        flow.deliver_payload(b"first")
        name = group.pause_before_transmit(lambda: flow.sender.sendto(marker, flow.destination))
        routed_network.wait_for_next_hops(set(NODE_NAMES) - {name}, FENCE_TABLE)
        end_time = time.monotonic() + BGP_RECONNECT_TIME_S
        while time.monotonic() < end_time:
            assert name not in set().union(*routed_network.find_next_hops(FENCE_TABLE))
            time.sleep(0.2)
        fenced_count = count_fenced_packets(routed_network)
        group.resume_transmit(name)
        wait_until(lambda: count_fenced_packets(routed_network) > fenced_count, "fenced packet")
        assert marker not in flow.deliver_payload(b"last")


def test_a_node_announces_routes_only_while_it_can_forward(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    flows = Flows(routed_network, 10)

    routed_network.configure("switch", "link set a-outside nomaster")  # The carrier stays up.
    routed_network.wait_for_next_hops({"b", "c"}, FENCE_TABLE)
    group.wait_for_reason("a", "no BFD session is up on the outside interface")
    flows.trace_paths()
    routed_network.configure("switch", "link set a-outside master outside-a")
    group.wait_for_protection()

    routed_network.run("b", f"birdc -s {routed_network.log_directory}/bird-b.sock disable inside_routes")
    routed_network.wait_for_next_hops({"a", "c"}, FENCE_TABLE)
    group.wait_for_reason("b", "inside.route_table has no route")

    group.processes["c"].send_signal(signal.SIGKILL)
    routed_network.wait_for_next_hops({"a"}, FENCE_TABLE)
    flows.trace_paths()


def test_the_announced_pool_follows_a_reload(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    flows = Flows(routed_network, 1)
    group.reload_pool("203.0.113.64/30")

    def list_announced_prefixes() -> list[str]:
        routes = routed_network.run("border", "ip -oneline route show root 203.0.113.0/24")
        return [line.split()[0] for line in routes.splitlines()]

    # The removed address that has a connection stays.
    wait_until(lambda: "203.0.113.64/30" in list_announced_prefixes(), "route to the added prefix")
    wait_until(lambda: EXTERNAL_PREFIX not in list_announced_prefixes(), "withdrawal of the unused addresses")
    flows.trace_paths()


def test_the_kernel_gets_ping_and_ipv6(routed_network: RoutedNetwork) -> None:
    Group(routed_network, GroupOptions())
    router = ROUTERS["inside"][0]
    for index, (host, link) in enumerate((("a", "inside"), (router, "node-a")), 1):
        routed_network.run(host, f"sysctl --quiet net.ipv6.conf.{link}.disable_ipv6=0")
        routed_network.configure(host, f"address add 2001:db8::{index}/64 dev {link} nodad")
    for address in (get_link_address("a", "inside", "a"), "2001:db8::1"):
        routed_network.run(router, f"ping -n -c 1 -w 20 {address}")


@pytest.mark.parametrize("intervals", ["interval 300 ms", "min rx interval 1000 ms; min tx interval 100 ms"],
                         ids=["both", "receive"])
def test_a_slow_bfd_session_is_no_protection(routed_network: RoutedNetwork, intervals: str) -> None:
    group = Group(routed_network, GroupOptions())
    path, include_path = routed_network.log_directory / "bird-outside2.conf", CONFIG_DIRECTORY / "router.conf"
    config = path.read_text()
    slow_config = include_path.read_text().replace(
        "protocol bfd {", f'protocol bfd {{ interface "node-b" {{ {intervals}; multiplier 3; }};')
    path.write_text(config.replace(f'include "{include_path}";', slow_config))
    routed_network.signal_bird("outside2", signal.SIGHUP)
    group.wait_for_primary_reason("node b, or its detection time exceeds 300 ms")
    router = get_link_address("b", "outside", "outside2")
    wait_until(lambda: f"the BFD session with {router} has" in routed_network.read_log("node-b"), "warning")
    assert not group.wait_for_status("b")["is_protected"]
    path.write_text(config)
    routed_network.signal_bird("outside2", signal.SIGHUP)
    group.wait_for_protection()


def test_a_backup_router_is_probed_and_needs_bfd(routed_network: RoutedNetwork) -> None:
    """Its longer AS path keeps it out of the nodes' tables, but it still sends them inbound traffic."""
    group = Group(routed_network, GroupOptions())
    path, include_path = routed_network.log_directory / "bird-outside2.conf", CONFIG_DIRECTORY / "router.conf"
    router_config = include_path.read_text().replace(
        "export where net ~ ROUTES_FOR_NODES;",
        "export filter { if net !~ ROUTES_FOR_NODES then reject; bgp_path.prepend(LOCAL_AS); accept; };")
    path.write_text(path.read_text().replace(f'include "{include_path}";', router_config))
    routed_network.signal_bird("outside2", signal.SIGHUP)
    router = get_link_address("b", "outside", "outside2")
    wait_until(lambda: router not in routed_network.run("b", "ip route show table 102"), "single upstream")

    routed_network.configure("switch", "link set outside2-node-b mtu 1400")
    group.wait_for_reason("b", "MTU")
    routed_network.wait_for_next_hops({"a", "c"})
    routed_network.configure("switch", "link set outside2-node-b mtu 1500")
    routed_network.wait_for_next_hops(set(NODE_NAMES))

    routed_network.run("outside2", "nft --file -", """table ip acl { chain input {
        type filter hook input priority 0; iifname node-b udp dport 3784 drop; }; }""")
    wait_until(lambda: f"no BFD session that is up: {router}" in routed_network.read_log("node-b"), "warning")
    group.wait_for_primary_reason("without BFD with node b")


def test_bfd_has_the_source_ports_of_rfc_5881(routed_network: RoutedNetwork) -> None:
    for name in ROUTER_NAMES:
        routed_network.run(name, "nft --file -", """table ip acl { chain input {
            type filter hook input priority 0; udp dport 3784 udp sport < 49152 counter drop; }; }""")
    group = Group(routed_network, GroupOptions())
    for name in ROUTER_NAMES:
        assert "packets 0 " in routed_network.run(name, "nft list table ip acl")
    routed_network.kill_daemon("a")
    routed_network.run("a", "sysctl --quiet net.ipv4.ip_local_port_range='32768 49151'")
    routed_network.start_daemon("a")
    group.wait_for_reason("a", "source port is below 49152")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["ended", "stalled"])
def test_a_node_that_is_killed_after_its_zebra_has_failed_has_no_routes(frr_network: FrrNetwork,
                                                                        signal_number: int) -> None:
    group = Group(frr_network, GroupOptions())
    flows = Flows(frr_network, 10)
    frr_network.frr_daemons["a", "zebra"].send_signal(signal_number)
    frr_network.wait_for_next_hops({"b", "c"}, FENCE_TABLE)
    group.wait_for_reason("a", "zebra is stalled or has ended")
    # The node reports the fault and resets its sessions before it adds the rules, two for each address.
    wait_until(lambda: frr_network.run("a", "ip rule").count("unreachable") == 4, "blocking rules")
    group.processes["a"].kill()
    group.processes["a"].wait()
    flows.trace_paths()
    assert "unreachable" in frr_network.run("a", "ip rule")
    group.start_node("a")
    group.wait_for_reason("a", "zebra is stalled or has ended")
    assert "a" not in set().union(*frr_network.find_next_hops(FENCE_TABLE))
    frr_network.wait_for_next_hops({"b", "c"}, FENCE_TABLE)
    frr_network.kill_daemon("a")
    frr_network.start_daemon("a")
    group.wait_for_protection()


def test_a_node_that_is_killed_together_with_its_zebra_gets_no_traffic(frr_network: FrrNetwork) -> None:
    group = Group(frr_network, GroupOptions())
    frr_network.frr_daemons["a", "zebra"].send_signal(signal.SIGSTOP)
    group.processes.pop("a").kill()
    time.sleep(2)  # Longer than the survivors outrank a node that one of them still reaches.
    frr_network.wait_for_next_hops({"b", "c"})
    group.start_node("a")
    frr_network.wait_for_next_hops({"b", "c"}, FENCE_TABLE)


def test_frr_needs_no_nexthop_compat_mode(frr_network: FrrNetwork) -> None:
    group = Group(frr_network, GroupOptions())
    for name in NODE_NAMES:
        frr_network.run(name, "sysctl --quiet net.ipv4.nexthop_compat_mode=0")
        assert "nhid" in frr_network.run(name, "ip route show table 102")
    group.crash_machine("outside1")
    Flows(frr_network, 10).trace_paths()


def test_each_node_keeps_a_route_to_an_address_whose_prefix_is_split(frr_network: FrrNetwork) -> None:
    """FRR sends a withdrawal before the routes that were added with it."""
    network = frr_network
    group = Group(network, GroupOptions())
    address = open_connection(network)[0].source[0]
    kept_prefix = "203.0.113.64/29"
    both_prefixes = f'{EXTERNAL_PREFIX}", "{kept_prefix}'
    network.start("outside1", "ip -4 -oneline monitor route", "routes")
    group.reload_pool(both_prefixes)

    def list_events() -> list[tuple[str, set[str]]]:
        """Each has a prefix and its new next hops."""
        return [(line.removeprefix("Deleted ").split()[0],
                 {name for name in NODE_NAMES if f"node-{name}" in line and "Deleted" not in line})
                for line in network.read_log("routes").splitlines() if f"table {FENCE_TABLE} " in line]

    def has_next_hops(prefix: str, names: set[str]) -> bool:
        return dict(list_events()).get(prefix) == names

    def list_settled_events() -> list[tuple[str, set[str]]]:
        events = list_events()
        return events if dict(events).get(kept_prefix) == set(NODE_NAMES) else []

    first_index = len(wait_until(list_settled_events, "routes to the added prefix"))
    group.reload_pool(kept_prefix, both_prefixes)
    wait_until(lambda: has_next_hops(EXTERNAL_PREFIX, set()) and has_next_hops(address, set(NODE_NAMES)),
               "replacement of the prefix")
    events = wait_until(list_settled_events, "routes to the kept prefix")[first_index:]
    # A stall can end a node's sessions. It then loses its route to kept_prefix too.
    expected_names = set(NODE_NAMES).intersection(
        *(names for prefix, names in events if prefix == kept_prefix and not IS_QUIET_HOST))
    next_hops = {EXTERNAL_PREFIX: set(NODE_NAMES), address: set()}
    for prefix, names in events:
        next_hops[prefix] = names
        assert next_hops[EXTERNAL_PREFIX] | next_hops[address] >= expected_names, events


def test_a_group_whose_router_has_no_bfd_is_never_protected(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    routed_network.run("inside1", "nft --file -", """table ip acl { chain input {
        type filter hook input priority 0; iifname != edge udp dport 3784 drop; }; }""")
    routed_network.kill_daemon("inside1")
    routed_network.start_daemon("inside1")
    group.processes["a"].terminate()
    group.processes["a"].wait()
    wait_until(lambda: routed_network.run("a", "ip route show table 101").count("nexthop") == 2, "routes")
    for name in ("b", "c"):  # Only a's session is left without BFD.
        routed_network.run("inside1", f"nft insert rule ip acl input iifname node-{name} accept")
    group.start_node("a")

    def is_fault_reported() -> bool:
        status = group.wait_for_status("a")
        assert not status["is_protected"]
        return "without BFD with node a" in status["reason"]

    wait_until(is_fault_reported, "missing BFD in a's status")
