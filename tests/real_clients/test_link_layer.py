"""Priority tags, a hairpin between VLANs, and a peer network that shares a traffic segment."""
import itertools
import select
import socket
import struct

from flows import ETH_P_ALL, create_socket, receive_messages
from group import Group, GroupOptions
from network import (FAR_ADDRESS, INSIDE_ADDRESS, NODE_NAMES, SERVER_ADDRESS, SIDES, Network,
                     get_peer_address, wait_until)
from routed_network import RoutedNetwork, get_link_address

PRIORITY_TAG = bytes.fromhex("8100a000")
SOL_PACKET, PACKET_AUXDATA = 263, 8


def get_mac_bytes(network: Network, host: str, link: str) -> bytes:
    return bytes.fromhex(network.get_mac(host, link).replace(":", ""))


def open_link_socket(network: Network, host: str, link: str) -> socket.socket:
    link_socket = network.enter_context(
        create_socket(network, host, socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)))
    link_socket.bind((link, ETH_P_ALL))
    return link_socket


def build_udp_packet(source: str, destination: str, port: int, payload: bytes) -> bytes:
    """From its EtherType on."""
    header = bytearray(struct.pack("!BBHHHBBH", 0x45, 0, 28 + len(payload), 1, 0, 64, socket.IPPROTO_UDP, 0)
                       + socket.inet_aton(source) + socket.inet_aton(destination))
    total = sum(struct.unpack("!10H", header))
    header[10:12] = struct.pack("!H", ~(total + (total >> 16)) & 0xFFFF)
    return b"\x08\x00" + header + struct.pack("!4H", 5000, port, 8 + len(payload), 0) + payload


def test_a_routed_node_accepts_priority_tags(routed_network: RoutedNetwork) -> None:
    network = routed_network
    network.run("a", "ethtool -K inside rxvlan off")
    network.run("switch", "ethtool -K a-inside txvlan off")
    Group(network, GroupOptions())
    link = open_link_socket(network, "inside1", "node-a")
    header = get_mac_bytes(network, "a", "inside") + get_mac_bytes(network, "inside1", "node-a")
    router_address, node_address = (get_link_address("a", "inside", host) for host in ("inside1", "a"))
    for host, source, destination in (("server", FAR_ADDRESS, SERVER_ADDRESS),
                                      ("a", router_address, node_address)):
        receiver = network.enter_context(create_socket(network, host, socket.AF_INET, socket.SOCK_DGRAM))
        receiver.bind((destination, 9000))

        def pass_datagram() -> bool:
            link.send(header + PRIORITY_TAG + build_udp_packet(source, destination, 9000, b"tagged" * 4))
            return any(payload == b"tagged" * 4 for payload, _, _ in receive_messages(receiver))

        wait_until(pass_datagram, f"tagged datagram at {host}")


def test_a_hairpin_reaches_an_on_link_subscriber_of_another_vlan(network: Network) -> None:
    """A packet socket stands for that subscriber, so that the kernel needs no VLAN devices."""
    address, mac, vlan_id = "100.64.0.20", bytes.fromhex("020000000b01"), 20
    external_endpoint = ("203.0.113.1", 5000)
    for name, side in itertools.product(NODE_NAMES, SIDES):
        network.run(name, f"ethtool -K {side} rxvlan off")
        network.run("switch", f"ethtool -K {name}-{side} txvlan off")
    network.configure("switch", "link add second-port up master inside type veth peer name second",
                      f"link set second address {mac.hex(':')} arp off up")
    Group(network, GroupOptions(vlans=(0, vlan_id), nat_keys=f"""static_mapping = [
        {{protocol = "udp", inside = "{address}:5000", external = "{external_endpoint[0]}:5000"}}]"""))
    link = open_link_socket(network, "switch", "second")
    link.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
    sender = network.enter_context(create_socket(network, "near", socket.AF_INET, socket.SOCK_DGRAM))
    arp_request = (b"\xff" * 6 + mac + struct.pack("!5H2BH", 0x8100, vlan_id, 0x806, 1, 0x800, 6, 4, 1)
                   + mac + socket.inet_aton(address) + bytes(6) + socket.inet_aton(INSIDE_ADDRESS))

    def pass_hairpin() -> bool:
        link.send(arp_request)
        sender.sendto(b"hairpin", external_endpoint)
        while select.select([link], [], [], 0)[0]:
            frame, messages, _, _ = link.recvmsg(2048, 256)
            if frame.startswith(mac) and b"hairpin" in frame:
                [metadata] = (data for level, _, data in messages if level == SOL_PACKET)
                assert struct.unpack_from("H", metadata, 16) == (vlan_id,) and frame[12:14] == b"\x08\x00"
                return True
        return False

    wait_until(pass_hairpin, "hairpin in the other VLAN")


def test_a_first_start_corrects_the_peers_that_a_traffic_interface_has_answered(network: Network) -> None:
    for name, peer in itertools.permutations(NODE_NAMES, 2):
        network.run(name, "sysctl --quiet net.ipv4.conf.outside.arp_ignore=0"
                          " net.ipv4.neigh.peers.base_reachable_time_ms=3600000")
        network.configure(name, f"neighbour replace {get_peer_address(peer)} dev peers nud reachable"
                                f" lladdr {network.get_mac(peer, 'outside')}")
    Group(network, GroupOptions())
    for name, peer in itertools.permutations(NODE_NAMES, 2):
        assert network.get_mac(peer, "peers") in network.run(name, "ip neighbour show dev peers")
