"""IPv6-only subscribers behind routers: one that uses DNS64, and one with a CLAT."""
import contextlib
import ipaddress
import signal
import socket
import time
from typing import Iterator

import pytest

from conftest import run_network
from deadlines import PING_ONCE
from flows import FIRST_SERVER_PORT, Flow, create_socket
from group import PAUSING_NODE, Group, GroupOptions
from nat64_network import (NAT64_KEYS, NAT64_PREFIX, PHONE_ADDRESS, SERVER_NAME, SUBNETS, SUBSCRIBER_PREFIX,
                           Nat64DpdkNetwork, Nat64FrrNetwork, Nat64Network, embed_address)
from network import EXTERNAL_PREFIX, NODE_NAMES, SERVER_ADDRESS, SMALL_MTU, Network, wait_until
from routed_network import ROUTERS
from servers import FILE_CONTENTS, WebServer
from test_crashes import CURL, get_digest, get_tcp_counter, run_downloads
from test_fencing import PAUSE_MARKER

NETWORK_TYPES = {"bird": Nat64Network, "frr": Nat64FrrNetwork, "dpdk": Nat64DpdkNetwork}
REJECTED_PORT = 25
PHONE_RULE = f"""[[nat.class]]
name = "phones"
subscribers = ["{SUBNETS['phone']}/64"]
[[firewall.rule]]
class = "phones"
action = "reject"
destination_ports = [{REJECTED_PORT}]
"""


@pytest.fixture
def nat64_network(request: pytest.FixtureRequest,
                  tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(NETWORK_TYPES[getattr(request, "param", "bird")], tmp_path_factory)


def run_on_phone(network: Nat64Network, command: str) -> str:
    return network.run("phone", network.format_resolving_command(command))


def open_udp_connection(network: Network) -> tuple[Flow, Flow]:
    """From the phone. Returns the outbound flow and the inbound flow."""
    client, server = (network.enter_context(create_socket(network, host, family, socket.SOCK_DGRAM))
                      for host, family in (("phone", socket.AF_INET6), ("server", socket.AF_INET)))
    server.bind((SERVER_ADDRESS, FIRST_SERVER_PORT))
    outbound = Flow(client, server, (embed_address(SERVER_ADDRESS), FIRST_SERVER_PORT))
    outbound.deliver_payload(b"open")
    return outbound, Flow(server, client, outbound.source)


def check_fragments(flow: Flow) -> None:
    def pass_datagram() -> bool:
        flow.sender.sendto(FILE_CONTENTS[:3000], flow.destination)
        with contextlib.suppress(TimeoutError):
            return flow.receiver.recv(4000) == FILE_CONTENTS[:3000]
        return False

    flow.receiver.settimeout(0.5)
    wait_until(pass_datagram, "fragmented datagram")


def check_icmp_and_mtus(network: Nat64Network) -> None:
    run_on_phone(network, f"{PING_ONCE} {SERVER_NAME}")
    hops = run_on_phone(network, f"traceroute -6 -n -w 10 {SERVER_NAME}").splitlines()[1:]
    assert len(hops) == 6 and embed_address(SERVER_ADDRESS) in hops[-1]
    assert embed_address("198.51.100.2") in hops[-2]
    path = network.log_directory / "upload"
    path.write_bytes(FILE_CONTENTS)
    digest = run_on_phone(network, f"{CURL} --upload-file {path} http://small-mtu.test/")
    assert digest == get_digest(FILE_CONTENTS)
    assert f"mtu {SMALL_MTU + 20}" in network.run("phone", "ip -6 route show cache")
    network.configure("access", f"route add {PHONE_ADDRESS} dev phone mtu lock {SMALL_MTU}")
    run_on_phone(network, f"{CURL} --output {path} http://{SERVER_NAME}/file")
    assert path.read_bytes() == FILE_CONTENTS
    assert f"mtu {SMALL_MTU - 20}" in network.run("server", "ip -4 route show cache")


def check_phone_rule(network: Network) -> None:
    with network.enter("server"), socket.create_server((SERVER_ADDRESS, REJECTED_PORT)):
        with network.enter("clat"):
            socket.create_connection((SERVER_ADDRESS, REJECTED_PORT), timeout=120).close()
        with network.enter("phone"), pytest.raises(ConnectionRefusedError):
            socket.create_connection((embed_address(SERVER_ADDRESS), REJECTED_PORT), timeout=120)


@pytest.mark.parametrize("nat64_network", NETWORK_TYPES, indirect=True)
def test_ipv6_clients_keep_their_downloads_through_a_crash(nat64_network: Nat64Network) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS))
    group.reload_config("[replication]", PHONE_RULE + "[replication]")
    web_server = WebServer(network)
    endpoint = run_on_phone(network, f"{CURL} http://{SERVER_NAME}/endpoint").strip()
    assert ipaddress.ip_address(endpoint.split(":")[0]) in ipaddress.ip_network(EXTERNAL_PREFIX)
    flows = open_udp_connection(network)
    commands = {"phone": network.format_resolving_command(f"{CURL} --ipv6 http://{SERVER_NAME}"),
                "clat": f"{CURL} --ipv4 http://{SERVER_ADDRESS}"}
    with run_downloads(network, web_server, commands):
        name = group.crash_primary()
        wait_until(lambda: not network.is_announcing_ipv6(name), "withdrawal of the NAT64 prefix")
        for flow in flows:
            flow.deliver_payload(b"after the crash")
        check_phone_rule(network)
        group.restart_machine(name)
    assert f"{SUBNETS['phone']}/64" in group.run_command(f"lookup {endpoint} --at now")
    for host in SUBNETS:
        for counter in ("TcpEstabResets", "TcpInCsumErrors"):
            assert get_tcp_counter(network, host, counter) == 0
    if type(network) is Nat64Network:
        for flow in flows:
            check_fragments(flow)
        check_icmp_and_mtus(network)


def count_fenced_ipv6_packets(network: Network) -> int:
    tables = (network.run(router, "nft list table ip6 ftnat_fence") for router in ROUTERS["inside"])
    return sum(int(table.split("counter packets ")[1].split()[0]) for table in tables)


# The node's BIRD keeps running. The stall timeout is too long to make the node withdraw.
def test_the_routers_fence_the_ipv6_frames_of_a_paused_node(nat64_network: Nat64Network) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS, run_command=PAUSING_NODE,
                                        worker_stall_timeout_ms=600_000))
    # Without a static route, the node loses its next hops with its sessions, and drops the packet itself.
    for number, name in enumerate(NODE_NAMES, 1):
        network.configure(name,
                          f"route add {SUBSCRIBER_PREFIX} via 2001:db8:0:{number}::2 table 101 metric 99")
    _, inbound = open_udp_connection(network)
    inbound.deliver_payload(b"first")
    name = group.pause_before_transmit(lambda: inbound.sender.sendto(PAUSE_MARKER, inbound.destination))
    wait_until(lambda: not network.is_announcing_ipv6(name), "withdrawal of the NAT64 prefix")
    fenced_count = count_fenced_ipv6_packets(network)
    group.resume_transmit(name)
    wait_until(lambda: count_fenced_ipv6_packets(network) > fenced_count, "fenced packet")
    assert PAUSE_MARKER not in inbound.deliver_payload(b"last")

    # A session over IPv6 would have kept the route.
    with network.enter("a"), socket.create_server(("2001:db8:0:1::1", 1790), family=socket.AF_INET6):
        with network.enter(ROUTERS["inside"][0]), pytest.raises(TimeoutError):
            socket.create_connection(("2001:db8:0:1::1", 1790), timeout=0.5)


@pytest.mark.parametrize("adds_second_address", [False, True])
def test_a_node_delays_its_sessions_while_its_ipv6_address_is_tentative(nat64_network: Nat64Network,
                                                                        adds_second_address: bool) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS))
    group.processes["a"].kill()
    group.processes["a"].wait()
    network.kill_daemon("a")
    # One a second. With a longer retrans_time_ms, one lost solicitation would leave a router unresolved.
    network.run("a", "sysctl --quiet net.ipv6.conf.inside.dad_transmits=255")
    address = "2001:db8:0:1::1/64 dev inside"
    network.configure("a", f"address delete {address}", f"address add {address}")
    group.start_node("a")
    group.wait_for_reason("a", "IPv6 address is tentative")
    network.start_daemon("a")
    time.sleep(3)  # BIRD would connect after a second.
    assert not network.run("a", "ip route show table 101 proto bird")
    if adds_second_address:
        network.configure("a", f"address add {address.replace('::1/', '::9/')} nodad")
    else:
        network.configure("a", f"address delete {address}", f"address add {address} nodad")
    group.wait_for_protection()


def test_the_routers_learn_a_nodes_new_ipv6_address(nat64_network: Nat64Network) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS))
    network.configure("a", "address add 2001:db8:0:1::9/64 dev inside nodad",
                      "address delete 2001:db8:0:1::1/64 dev inside")
    for router in ROUTERS["inside"]:
        wait_until(lambda: "via 2001:db8:0:1::9" in network.run(router, "ip -6 route"), "new next hop")
    group.wait_for_protection()


def test_the_removal_of_an_unused_ipv6_address_restarts_no_session(nat64_network: Nat64Network) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS))
    for action in ("add", "delete"):
        network.configure("a", f"address {action} fd00:1::9/64 dev inside nodad")
        time.sleep(1)  # The node reads its addresses every 100 ms.
    group.wait_for_protection()
    assert "has just changed" not in network.read_log("node-a")


@pytest.mark.parametrize("nat64_network", ["bird", "dpdk"], indirect=True)
def test_a_node_that_does_not_announce_the_nat64_prefix_is_not_protected(nat64_network: Nat64Network) -> None:
    network = nat64_network
    group = Group(network, GroupOptions(nat64_keys=NAT64_KEYS))
    path = network.log_directory / "bird-a.conf"
    config = path.read_text()
    session = "from inside_nat64_router {"
    path.write_text(config.replace(session, session + " ipv6 { export none; };", 1))  # To one of two routers.
    network.signal_bird("a", signal.SIGHUP)
    group.wait_for_reason("a", "may not announce the NAT64 prefix")
    network.wait_for_next_hops({"b", "c"})
    assert not group.wait_for_status(group.wait_for_primary(excluded_name="a"))["is_protected"]
    path.write_text(config)
    network.signal_bird("a", signal.SIGHUP)
    group.wait_for_protection()


def test_a_router_that_forwards_no_probe_impairs_no_nat64_node(nat64_network: Nat64Network) -> None:
    nat64_network.run("inside1", "nft --file -", """table inet acl { chain forward {
        type filter hook forward priority 0; iifname "node-*" oifname "node-*" drop; }; }""")
    group = Group(nat64_network, GroupOptions(nat64_keys=NAT64_KEYS))
    time.sleep(2)
    group.wait_for_protection()


def test_nat64_starts_by_a_restart_and_a_reload_and_follows_the_routes(nat64_network: Nat64Network) -> None:
    network = nat64_network
    network.expects_nat64 = False
    group = Group(network, GroupOptions())
    with pytest.raises(RuntimeError, match="restart it with"):
        group.reload_config("[replication]", f"[nat64]\n{NAT64_KEYS}\n[replication]")
    for name in NODE_NAMES:
        group.restart_node(name)
    group.run_command("reload")
    network.expects_nat64 = True
    group.wait_for_protection()
    flows = open_udp_connection(network)

    network.run("b", f"birdc -s {network.log_directory}/bird-b.sock disable inside_routes6")
    group.wait_for_reason("b", "inside.route_table has no IPv6 route")
    network.wait_for_next_hops({"a", "c"})
    for flow in flows:
        flow.deliver_payload(b"without b")

    group.reload_config(NAT64_PREFIX, "2001:db8:65::/96")
    wait_until(lambda: network.run("access", "ip -6 route show 2001:db8:65::/96"), "route to the new prefix")
    wait_until(lambda: not any(network.find_ipv6_next_hops()), "withdrawal of the old prefix")
