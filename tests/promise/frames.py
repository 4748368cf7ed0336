"""Builds and parses Ethernet frames. An endpoint is (address, port); ICMP's port is its identifier.

Each packet's payload is its serial number, so an emitted frame names the frame that was sent.
"""
import struct
from typing import NamedTuple

ICMP, TCP, UDP = 1, 6, 17
INSIDE, OUTSIDE = 0, 1
FIN, SYN, ACK = 1, 2, 16
ECHO_REPLY, UNREACHABLE, ECHO_REQUEST = 0, 3, 8
SENT, REFUSED, EMITTED = range(3)
ENTRY_HEADER = struct.Struct("<QQHHBBBB")  # wire.cpp's EntryHeader.
ANY_NODE = 3
ETHERNET_HEADER = bytes.fromhex("020000000001" "020000000002" "0800")
IP_HEADER = struct.Struct("!BBHHHBBHII")
CHECKSUM_OFFSETS = {ICMP: 2, TCP: 16, UDP: 6}


class Packet(NamedTuple):
    protocol: int
    source: tuple
    destination: tuple
    serial: int
    flags: int = 0  # TCP flags, or the ICMP type.
    sequence: int = 0
    acknowledgment: int = 0
    ttl: int = 64


def insert_checksum(data, offset, pseudo_header_sum=0):
    """RFC 1071: the one's complement sum of 16-bit words is the remainder modulo 0xFFFF."""
    checksum = 0xFFFF - (int.from_bytes(data, "big") + pseudo_header_sum) % 0xFFFF
    return data[:offset] + checksum.to_bytes(2, "big") + data[offset + 2:]


def get_pseudo_header_sum(protocol, source_address, destination_address, length):
    return 0 if protocol == ICMP else source_address + destination_address + protocol + length


def build_frame(packet):
    protocol, (source_address, source_port), (destination_address, destination_port) = packet[:3]
    if protocol == TCP:
        segment = struct.pack("!HHIIBBHI", source_port, destination_port, packet.sequence,
                              packet.acknowledgment, 0x50, packet.flags, 0xFFFF, 0)
    elif protocol == UDP:
        segment = struct.pack("!HHHH", source_port, destination_port, 28, 0)
    else:
        segment = struct.pack("!BBHHH", packet.flags, 0, 0, source_port or destination_port, 0)
    segment += packet.serial.to_bytes(20, "big")
    segment = insert_checksum(segment, CHECKSUM_OFFSETS[protocol], get_pseudo_header_sum(
        protocol, source_address, destination_address, len(segment)))
    header = IP_HEADER.pack(0x45, 0, 20 + len(segment), 0, 0x4000, packet.ttl, protocol, 0, source_address,
                            destination_address)
    return ETHERNET_HEADER + insert_checksum(header, 10) + segment


def parse_frame(frame):
    """Returns None for an ICMP destination unreachable error, which the NAT generates at a limit."""
    ttl, protocol, _, source_address, destination_address = IP_HEADER.unpack_from(frame, 14)[5:]
    flags = sequence = acknowledgment = 0
    if protocol == TCP:
        source_port, destination_port, sequence, acknowledgment, _, flags = struct.unpack_from(
            "!HHIIBB", frame, 34)
    elif protocol == UDP:
        source_port, destination_port = struct.unpack_from("!HH", frame, 34)
    else:
        flags, _, _, identifier = struct.unpack_from("!BBHH", frame, 34)
        if flags == UNREACHABLE:
            return None
        source_port, destination_port = (identifier, 0) if flags == ECHO_REQUEST else (0, identifier)
    return Packet(protocol, (source_address, source_port), (destination_address, destination_port),
                  int.from_bytes(frame[-20:], "big"), flags, sequence, acknowledgment, ttl)


def has_valid_checksums(frame):
    protocol, _, source_address, destination_address = IP_HEADER.unpack_from(frame, 14)[6:]
    pseudo_header_sum = get_pseudo_header_sum(protocol, source_address, destination_address, len(frame) - 34)
    return (int.from_bytes(frame[14:34], "big") % 0xFFFF == 0
            and (int.from_bytes(frame[34:], "big") + pseudo_header_sum) % 0xFFFF == 0)


def split_entries(data):
    """Returns the complete entries as (time_s, epoch, node, queue_index, side, kind, frame), and the rest."""
    entries, offset = [], 0
    while len(data) - offset >= ENTRY_HEADER.size:
        time_ns, epoch, _, length, queue_index, node, side, kind = ENTRY_HEADER.unpack_from(data, offset)
        end = offset + ENTRY_HEADER.size + length
        if end > len(data):
            break
        entries.append((time_ns / 1e9, epoch, node, queue_index, side, kind, data[end - length:end]))
        offset = end
    return entries, data[offset:]
