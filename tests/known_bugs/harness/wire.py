"""Builds single packets, and exchanges them with the network end of a ring port."""
import os
import select
import socket
import struct
import subprocess
import time


PROMISE_WIRE = os.path.abspath(os.environ.get("PROMISE_WIRE", "build/release/tests/promise/promise_wire"))
INSIDE, OUTSIDE = 0, 1
ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
ENTRY_HEADER = struct.Struct("<qQHB?BBBB")
get_time = time.monotonic


def parse_address(text):
    return int.from_bytes(socket.inet_aton(text), "big")


def format_address(address):
    return socket.inet_ntoa(address.to_bytes(4, "big"))


def format_endpoint(endpoint):
    return f"{format_address(endpoint[0])}:{endpoint[1]}"


def compute_checksum(data):
    value = int.from_bytes(data + b"\0" * (len(data) % 2), "big")
    return 0xFFFF - (value % 0xFFFF or (0xFFFF if value else 0))


def build_ip(source, destination, protocol, body, identification=0, fragment_field=0, ttl=64):
    header = struct.pack(
        "!BBHHHBBHII",
        0x45,
        0,
        20 + len(body),
        identification,
        fragment_field,
        ttl,
        protocol,
        0,
        source,
        destination,
    )
    return header[:10] + compute_checksum(header).to_bytes(2, "big") + header[12:] + body


def build_transport(
    protocol,
    source,
    destination,
    payload=b"",
    flags=ACK,
    sequence=0,
    acknowledgment=0,
    is_reply=False,
    window_scale=None,
):
    if protocol == ICMP:
        body = (
            struct.pack("!BBHHH", 0 if is_reply else 8, 0, 0, (destination if is_reply else source)[1], 1)
            + payload
        )
        return body[:2] + compute_checksum(body).to_bytes(2, "big") + body[4:]
    if protocol == UDP:
        body, offset = struct.pack("!HHHH", source[1], destination[1], 8 + len(payload), 0) + payload, 6
    else:
        option = b"" if window_scale is None else bytes([1, 3, 3, window_scale])
        body, offset = (
            struct.pack(
                "!HHIIBBHHH",
                source[1],
                destination[1],
                sequence % 2**32,
                acknowledgment % 2**32,
                0x50 + 4 * len(option),
                flags,
                65535,
                0,
                0,
            )
            + option
            + payload,
            16,
        )
    checksum = compute_checksum(struct.pack("!IIHH", source[0], destination[0], protocol, len(body)) + body)
    return (
        body[:offset]
        + (checksum or (0xFFFF if protocol == UDP else 0)).to_bytes(2, "big")
        + body[offset + 2:]
    )


def build_packet(protocol, source, destination, ttl=64, fragment_field=0, **fields):
    return build_ip(
        source[0],
        destination[0],
        protocol,
        build_transport(protocol, source, destination, **fields),
        ttl=ttl,
        fragment_field=fragment_field,
    )


class Emission:
    """An emitted frame. packet_id is that of the sent frame that caused it."""

    __slots__ = (
        "time_s",
        "epoch",
        "node",
        "side",
        "packet_id",
        "ip",
        "protocol",
        "source",
        "destination",
        "is_generated",
    )

    def __init__(self, time_ns, epoch, node, side, frame):
        self.time_s, self.epoch, self.node, self.side = time_ns / 1e9, epoch, node, side
        # Both MAC addresses carry the ID. A generated ICMP error has them swapped.
        self.is_generated = frame[0] != 0x02
        self.packet_id = int.from_bytes(frame[1:6], "big")
        self.ip = ip = frame[14:14 + int.from_bytes(frame[16:18], "big")]
        self.protocol = ip[9]
        source, destination, source_port, destination_port, identifier = struct.unpack_from("!IIHHH", ip, 12)
        if self.protocol == ICMP:
            source_port, destination_port = (identifier, 0) if ip[20] == 8 else (0, identifier)
        self.source, self.destination = (source, source_port), (destination, destination_port)


class Wire:
    def __init__(self, ring_path, queue_count, steering, record_path):
        self.process = subprocess.Popen(
            [PROMISE_WIRE, ring_path, str(queue_count), steering, record_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            pipesize=1 << 20,
        )
        assert self.process.stdout.read(1) == b"\n"
        os.set_blocking(self.process.stdin.fileno(), False)
        self.queue_count, self.last_id, self.input, self.output = queue_count, 0, b"", bytearray()

    def queue_packet(self, side, packet, node=None, flow_hash=0):
        """With `node` (an index), the frame goes to that node, and otherwise where the router steers
        flow_hash."""
        self.last_id += 1
        id_bytes = self.last_id.to_bytes(5, "big")
        self.output += ENTRY_HEADER.pack(
            0,
            0,
            14 + len(packet),
            flow_hash % 256,
            node is not None,
            flow_hash % self.queue_count,
            node or 0,
            side,
            0,
        )
        self.output += b"\x02" + id_bytes + b"\x06" + id_bytes + b"\x08\x00" + packet
        return self.last_id

    def poll_emissions(self, timeout_s):
        if self.output:
            del self.output[:self.process.stdin.write(self.output) or 0]
        if not select.select([self.process.stdout], [], [], max(timeout_s, 0))[0]:
            return []
        data, offset, emissions = self.input + self.process.stdout.read(1 << 16), 0, []
        while len(data) - offset >= 24:
            time_ns, epoch, length, _, _, _, node, side, _ = ENTRY_HEADER.unpack_from(data, offset)
            if len(data) - offset < 24 + length:
                break
            emissions.append(Emission(time_ns, epoch, node, side, data[offset + 24:offset + 24 + length]))
            offset += 24 + length
        self.input = data[offset:]
        return emissions

    def exchange_packet(self, side, packet, timeout_s=0.8, **steering):
        """Sends one packet, and returns its first emission or None."""
        packet_id, deadline_s = self.queue_packet(side, packet, **steering), get_time() + timeout_s
        while get_time() < deadline_s:
            for emission in self.poll_emissions(deadline_s - get_time()):
                if emission.packet_id == packet_id:
                    return emission
        return None

    def exchange_packets(self, side, packets, timeout_s=0.8, **steering):
        """Returns each packet's translated emission, or None."""
        emissions = {self.queue_packet(side, packet, **steering): None for packet in packets}
        deadline_s = get_time() + timeout_s
        while get_time() < deadline_s and not all(emissions.values()):
            emissions.update(
                (emission.packet_id, emission)
                for emission in self.poll_emissions(0.002)
                if emission.packet_id in emissions and not emission.is_generated
            )
        return list(emissions.values())

    def open_udp_flows(self, indexes, **options):
        """Returns the external endpoint of each inside endpoint whose packet was emitted."""
        endpoints = [get_inside_endpoint(index) for index in indexes]
        emissions = self.exchange_packets(
            INSIDE, [build_packet(UDP, endpoint, REMOTE) for endpoint in endpoints], **options
        )
        return {endpoint: emission.source for endpoint, emission in zip(endpoints, emissions) if emission}

    def count_broken_flows(self, flows, **options):
        emissions = self.exchange_packets(
            OUTSIDE, [build_packet(UDP, REMOTE, external) for external in flows.values()], **options
        )
        return sum(
            not emission or emission.destination != inside for inside, emission in zip(flows, emissions)
        )


REMOTE = (parse_address("198.18.0.1"), 4000)


def get_inside_endpoint(index):
    return parse_address("100.64.0.0") + index % 200, 2000 + index // 200
