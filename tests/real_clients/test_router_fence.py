"""fence.nft, and routers that lack its rules for BFD."""
import select
import socket
from contextlib import ExitStack

import pytest

from flows import create_socket, open_connection
from group import Group, GroupOptions
from network import DEFAULT_TIMEOUT_S, EXTERNAL_PREFIX, NODE_NAMES, wait_until
from routed_network import FENCE_TABLE, ROUTERS, RoutedNetwork, get_edge_address, get_link_address
from test_routed import count_fenced_packets

# The first two bytes of a BFD control packet: the version and diagnostic, and the state.
BFD_UP, BFD_EXPIRED, BFD_ADMIN_DOWN = b"\x20\xc0", b"\x21\x40", b"\x27\x00"
BGP_OPEN, BGP_KEEPALIVE = (b"\xff" * 16 + b"\x00\x13" + message_type for message_type in (b"\x01", b"\x04"))
IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_PMTUDISC_DO = 10, 0, 2
LARGE_POOL = '", "'.join([EXTERNAL_PREFIX,
                          *(f"198.19.{index // 128}.{index % 128 * 2}/32" for index in range(4096))])


def test_an_expired_bfd_session_closes_the_fence_while_the_routes_stay(routed_network: RoutedNetwork) -> None:
    """Sockets stand for the daemons, and the router never removes the node's route."""
    network, node, router = routed_network, "a", "outside1"
    addresses = {host: get_link_address(node, "outside", host) for host in (node, router)}
    addresses["border"] = get_edge_address("outside", "border")
    for host in (node, router):
        network.kill_daemon(host)
    network.configure(node, f"route add {addresses['border']} via {addresses[router]}")
    network.configure(router, f"route add {addresses[node]} dev node-{node} table {FENCE_TABLE}")
    network.configure("border", f"route add {addresses[node]} via {get_edge_address('outside', router)}")
    # The daemons may have had a session.
    for set_name in ("bfd_up", "expired_at_node", "expired_at_router"):
        network.run(router, f"nft flush set ip ftnat_fence {set_name}")

    with ExitStack() as stack:
        def open_socket(host: str, socket_type: int, port: int) -> socket.socket:
            with network.enter(host):
                result = stack.enter_context(socket.socket(socket.AF_INET, socket_type))
            result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            result.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
            result.settimeout(DEFAULT_TIMEOUT_S)
            result.bind((addresses[host], port))
            return result

        bfd_sockets = {host: open_socket(host, socket.SOCK_DGRAM, 3784) for host in (node, router)}
        sender, receiver = (open_socket(host, socket.SOCK_DGRAM, 9000) for host in (node, "border"))
        listener = open_socket(node, socket.SOCK_STREAM, 179)
        listener.listen()
        router_bgp = open_socket(router, socket.SOCK_STREAM, 0)
        router_bgp.connect(listener.getsockname())
        node_bgp = stack.enter_context(listener.accept()[0])

        def send_bfd(host: str, header: bytes) -> None:
            peer = bfd_sockets[router if host == node else node]
            packet = header.ljust(24, b"\0")
            bfd_sockets[host].sendto(packet, peer.getsockname())
            while peer.recv(100) != packet:  # The other router still sends BFD.
                pass

        def send_bgp(message: bytes) -> None:
            router_bgp.sendall(message)
            assert node_bgp.recv(100) == message

        def check_fence(is_open: bool) -> None:
            fenced_count = count_fenced_packets(network)
            sender.sendto(str(is_open).encode(), receiver.getsockname())
            if is_open:
                assert receiver.recv(100) == b"True"
            else:
                wait_until(lambda: count_fenced_packets(network) > fenced_count, "fenced packet")

        for host, peer_host in ((node, router), (router, node)):
            send_bfd(host, BFD_EXPIRED)  # BFD has not been up.
            check_fence(is_open=True)
            send_bfd(router, BFD_UP)
            send_bfd(host, BFD_ADMIN_DOWN)
            check_fence(is_open=True)

            send_bfd(router, BFD_UP)
            send_bfd(host, BFD_EXPIRED)
            send_bfd(peer_host, BFD_UP)  # That end has not noticed yet.
            send_bgp(BGP_KEEPALIVE)
            check_fence(is_open=False)
            send_bfd(host, BFD_UP)
            check_fence(is_open=True)

            send_bfd(router, BFD_UP)
            send_bfd(host, BFD_EXPIRED)
            check_fence(is_open=False)
            send_bgp(BGP_OPEN)
            check_fence(is_open=True)


def test_a_large_pool_needs_the_fence_that_closes_with_bfd(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions(nat_keys="port_block_size = 4096"))
    group.edit_config(EXTERNAL_PREFIX, LARGE_POOL)

    def is_refused() -> bool:
        try:
            group.run_command("reload --dry-run")
        except RuntimeError as error:
            assert "announce 4097 prefixes" in str(error)
            return True
        return False

    def set_fence(has_mark: bool) -> None:
        routed_network.run("outside2", "nft flush chain ip ftnat_fence record_router_bfd")
        if has_mark:
            routed_network.run("outside2", "nft add rule ip ftnat_fence record_router_bfd ip id set 0x6674")

    wait_until(lambda: not is_refused(), "accepted file")
    set_fence(has_mark=False)
    wait_until(is_refused, "refused file")
    with pytest.raises(RuntimeError, match="announce 4097 prefixes"):
        group.run_command("reload")
    set_fence(has_mark=True)
    wait_until(lambda: not is_refused(), "accepted file")
    group.run_command("reload")
    set_fence(has_mark=False)
    router = get_link_address("a", "outside", "outside2")
    wait_until(lambda: f"the router {router} has not loaded" in routed_network.read_log("node-a"), "warning")
    assert not group.wait_for_status("a")["is_protected"]


def test_a_large_pools_packets_avoid_a_dead_node_while_its_routes_stay(routed_network: RoutedNetwork) -> None:
    """A static route stands for one that BIRD has not rewritten yet."""
    network = routed_network
    group = Group(network, GroupOptions(nat_keys="port_block_size = 4096"))
    _, inbound = open_connection(network)
    group.reload_pool(LARGE_POOL)
    for name in NODE_NAMES:
        group.wait_for_protection()
        for router in ROUTERS["outside"]:
            gateway = get_link_address(name, "outside", name)
            network.configure(router, f"route replace {inbound.destination[0]} via {gateway}")
            command = "nft list map ip ftnat_fence member_ids"
            wait_until(lambda: f"node-{name}" in network.run(router, command), "member ID")
        group.processes[name].kill()
        group.processes[name].wait()
        inbound.deliver_payload(name.encode())
        group.start_node(name)


def test_a_running_node_keeps_the_packets_that_a_redirect_would_make_unfragmentable(
        routed_network: RoutedNetwork) -> None:
    """Sockets stand for the nodes, and lasting set elements for their probes. Only b attracts traffic."""
    network, router, endpoint = routed_network, "outside1", ("203.0.113.1", 9000)
    addresses = {name: get_link_address(name, "outside", name) for name in "ab"}
    network.configure("border", f"route add {endpoint[0]} via {get_edge_address('outside', router)}")
    network.configure(router, f"route add {endpoint[0]} via {addresses['a']}")
    network.run(router, "nft --file -", f"""
        add element ip ftnat_fence member_ids {{ "node-a" timeout 1h : 0x00010100 }}
        add element ip ftnat_fence current_members {{ "node-a" . 0x00010100 timeout 1h }}
        add element ip ftnat_fence attracting_members {{ 0x01010101 timeout 1h : {addresses['b']} }}""")
    sender, *receivers = (
        network.enter_context(create_socket(network, host, socket.AF_INET, socket.SOCK_DGRAM))
        for host in ("border", *addresses))
    for name, receiver in zip(addresses, receivers):
        network.configure(name, f"address add {endpoint[0]} dev lo")
        network.run(name, "sysctl --quiet net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.outside.rp_filter=0")
        receiver.bind(endpoint)

    def find_receiver(discovery_mode: int, payload_size: int) -> str:
        sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, discovery_mode)
        sender.sendto(bytes(payload_size), endpoint)
        [receiver] = select.select(receivers, [], [], DEFAULT_TIMEOUT_S)[0]
        assert len(receiver.recv(2000)) == payload_size
        return "ab"[receivers.index(receiver)]

    assert find_receiver(IP_PMTUDISC_DO, 1472) == "b"
    # The last size has a large and a small fragment.
    assert [find_receiver(IP_PMTUDISC_DONT, size) for size in (548, 549, 1472, 1500)] == ["b", "a", "a", "a"]
    network.run(router, "nft flush set ip ftnat_fence current_members")
    assert [find_receiver(IP_PMTUDISC_DONT, size) for size in (549, 1500)] == ["b", "b"]
