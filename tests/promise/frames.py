"""Builds and parses Ethernet frames. An endpoint is (address, port); ICMP's port is its identifier.

Each packet's payload repeats its serial number, so an emitted frame or fragment names the one that was sent.
"""
import struct
from typing import NamedTuple

ICMP, TCP, UDP = 1, 6, 17
INSIDE, OUTSIDE = 0, 1
FIN, SYN, RST, ACK = 1, 2, 4, 16
ECHO_REPLY, UNREACHABLE, ECHO_REQUEST = 0, 3, 8
SENT, REFUSED, EMITTED = range(3)
ENTRY_HEADER = struct.Struct("<QQHB?BBBB")  # wire.cpp's EntryHeader.
ETHERNET_HEADER = bytes.fromhex("020000000001" "020000000002" "0800")
IP_HEADER = struct.Struct("!BBHHHBBHII")
CHECKSUM_OFFSETS = {ICMP: 2, TCP: 16, UDP: 6}
FRAGMENTATION_NEEDED = 4
FIRST_FRAGMENT_BYTES = 16  # A UDP header and two serial numbers.
# The values of the IP header's flags and fragment offset.
WHOLE, FIRST_FRAGMENT, LAST_FRAGMENT = 0x4000, 0x2000, FIRST_FRAGMENT_BYTES // 8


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


def build_frame(packet, payload_bytes=20):
    protocol, (source_address, source_port), (destination_address, destination_port) = packet[:3]
    if protocol == TCP:
        segment = struct.pack("!HHIIBBHI", source_port, destination_port, packet.sequence,
                              packet.acknowledgment, 0x50, packet.flags, 0xFFFF, 0)
    elif protocol == UDP:
        segment = struct.pack("!HHHH", source_port, destination_port, 8 + payload_bytes, 0)
    else:
        segment = struct.pack("!BBHHH", packet.flags, 0, 0, source_port or destination_port, 0)
    segment += packet.serial.to_bytes(4, "big") * (payload_bytes // 4)
    segment = insert_checksum(segment, CHECKSUM_OFFSETS[protocol], get_pseudo_header_sum(
        protocol, source_address, destination_address, len(segment)))
    header = IP_HEADER.pack(0x45, 0, 20 + len(segment), 0, 0x4000, packet.ttl, protocol, 0, source_address,
                            destination_address)
    return ETHERNET_HEADER + insert_checksum(header, 10) + segment


def split_frame(frame, identification):
    """The two fragments of a UDP frame."""
    fields, fragments = list(IP_HEADER.unpack_from(frame, 14)), []
    for part, data in [(FIRST_FRAGMENT, frame[34:34 + FIRST_FRAGMENT_BYTES]),
                       (LAST_FRAGMENT, frame[34 + FIRST_FRAGMENT_BYTES:])]:
        fields[2:5], fields[7] = (20 + len(data), identification, part), 0
        fragments.append(ETHERNET_HEADER + insert_checksum(IP_HEADER.pack(*fields), 10) + data)
    return fragments


def get_fragment_field(frame):
    return frame[20] << 8 | frame[21]


def get_datagram_key(frame):
    """What a receiver reassembles by: the identification, the protocol and the addresses."""
    return frame[18:20] + frame[23:24] + frame[26:34]


def get_serial(frame):
    return int.from_bytes(frame[-4:], "big")


def parse_frame(frame):
    """Returns None for an ICMP destination unreachable error or an empty RST, which the NAT generates."""
    ttl, protocol, _, source_address, destination_address = IP_HEADER.unpack_from(frame, 14)[5:]
    flags = sequence = acknowledgment = 0
    if protocol == TCP:
        source_port, destination_port, sequence, acknowledgment, _, flags = struct.unpack_from(
            "!HHIIBB", frame, 34)
        if flags & RST and len(frame) == 54:
            return None
    elif protocol == UDP:
        source_port, destination_port = struct.unpack_from("!HH", frame, 34)
    else:
        flags, _, _, identifier = struct.unpack_from("!BBHH", frame, 34)
        if flags == UNREACHABLE:
            return None
        source_port, destination_port = (identifier, 0) if flags == ECHO_REQUEST else (0, identifier)
    return Packet(protocol, (source_address, source_port), (destination_address, destination_port),
                  get_serial(frame), flags, sequence, acknowledgment, ttl)


def parse_reset(frame):
    """The protocol, the source, the destination and the acknowledgment of the segment that a RST answers."""
    remote_address, inside_address, remote_port, inside_port, sequence = struct.unpack_from(
        "!IIHHI", frame, 26)
    return TCP, (inside_address, inside_port), (remote_address, remote_port), sequence


def has_valid_checksums(frame):
    protocol, _, source_address, destination_address = IP_HEADER.unpack_from(frame, 14)[6:]
    part = get_fragment_field(frame)
    segment = frame[34:] + frame[-4:] * (3 if part == FIRST_FRAGMENT else 0)
    pseudo_header_sum = get_pseudo_header_sum(protocol, source_address, destination_address, len(segment))
    return int.from_bytes(frame[14:34], "big") % 0xFFFF == 0 and (
        segment == frame[-4:] * 3 if part == LAST_FRAGMENT
        else (int.from_bytes(segment, "big") + pseudo_header_sum) % 0xFFFF == 0)


def split_entries(data):
    """Returns each whole (time_s, epoch, is_pinned, queue_index, node, side, kind, frame), and the rest."""
    entries, offset = [], 0
    while len(data) - offset >= ENTRY_HEADER.size:
        time_ns, epoch, length, _, *fields = ENTRY_HEADER.unpack_from(data, offset)
        end = offset + ENTRY_HEADER.size + length
        if end > len(data):
            break
        entries.append((time_ns / 1e9, epoch, *fields, data[end - length:end]))
        offset = end
    return entries, data[offset:]
