"""Hairpins to an on-link subscriber of another VLAN, or with --control of the same.

The receiver is a packet socket, so the kernel needs no VLAN devices. It has a static mapping, and answers ARP
in its VLAN.
"""
import contextlib
import ctypes
import socket
import struct
import time

from harness.case import IS_CONTROL
from harness.network import NODES, SIDES, SegmentNetwork

RECEIVER, RECEIVER_MAC, EXTERNAL = "100.64.0.20", bytes.fromhex("020000000b01"), ("203.0.113.1", 5000)
VLAN_ID = 0 if IS_CONTROL else 20
TAG = struct.pack("!HH", 0x8100, VLAN_ID) if VLAN_ID else b""
PACKET_COUNT = 20


def open_socket(host, *arguments):
    library = ctypes.CDLL(None)
    with open("/proc/self/ns/net") as origin, open(f"/run/netns/{host}") as target:
        library.setns(target.fileno(), 0)
        result = socket.socket(*arguments)
        library.setns(origin.fileno(), 0)
    return result


def send_arp(link, operation, target_mac, target_address):
    link.send(
        target_mac
        + RECEIVER_MAC
        + TAG
        + struct.pack("!HHHBBH", 0x806, 1, 0x800, 6, 4, operation)
        + RECEIVER_MAC
        + socket.inet_aton(RECEIVER)
        + target_mac
        + target_address
    )


def check_hairpins(directory, is_receiver_known):
    network = SegmentNetwork(directory)
    for name in NODES:
        for side in SIDES:
            network.run(name, f"ethtool -K {side} rxvlan off rx-vlan-stag-hw-parse off")
    network.configure(
        "switch", "link add second-inside up master inside type veth peer name second netns near"
    )
    network.configure("near", f"link set second address {RECEIVER_MAC.hex(':')} arp off up")
    network.start_group(
        xdp="vlans = [0, 20]",
        nat=(
            f'static_mapping = [{{protocol = "udp", inside = "{RECEIVER}:5000", external ='
            f' "{EXTERNAL[0]}:{EXTERNAL[1]}"}}]'
        ),
    )
    link = open_socket("near", socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    link.setsockopt(263, 8, 1)  # SOL_PACKET, PACKET_AUXDATA
    link.bind(("second", 3))
    link.settimeout(0.02)
    if is_receiver_known:  # The nodes learn its address and VLAN.
        send_arp(link, 1, b"\xff" * 6, socket.inet_aton("100.64.0.1"))
    sender = open_socket("near", socket.AF_INET, socket.SOCK_DGRAM)
    received_count, request_vlans = 0, set()
    for _ in range(PACKET_COUNT):
        sender.sendto(b"hairpin", EXTERNAL)
        end_s = time.monotonic() + 0.1
        while time.monotonic() < end_s:
            with contextlib.suppress(TimeoutError):
                frame, messages, _, address = link.recvmsg(2048, 64)
                vlan_id = struct.unpack_from("H", messages[0][2], 16)[0] & 0xFFF
                is_request = (
                    frame[12:14] == b"\x08\x06"
                    and frame[21] == 1
                    and frame[38:42] == socket.inet_aton(RECEIVER)
                )
                if is_request:
                    request_vlans.add(vlan_id)
                if is_request and vlan_id == VLAN_ID:
                    send_arp(link, 2, frame[22:28], frame[28:32])
                received_count += vlan_id == VLAN_ID and frame[:6] == RECEIVER_MAC and b"hairpin" in frame
    drops = {key: count for key, count in network.get_status(network.find_owner())["drops"].items() if count}
    return (
        received_count < PACKET_COUNT // 2,
        (
            f"{received_count} of {PACKET_COUNT} hairpins reached VLAN {VLAN_ID}; ARP requests came in the"
            f" VLANs {sorted(request_vlans)}; drops {drops}"
        ),
    )
