"""The clients and servers on both sides of the NAT. They react to what arrives and judge nothing."""
import fcntl
import heapq
import itertools
import os
import random
import subprocess
import threading
import time
from dataclasses import dataclass, field

import settings
from frames import (ACK, ECHO_REPLY, ECHO_REQUEST, ENTRY_HEADER, FIN, ICMP, INSIDE, LAST_FRAGMENT, OUTSIDE,
                    SENT, SYN, TCP, UDP, Packet, build_frame, get_fragment_field, parse_frame, split_entries,
                    split_frame)

FLOW_COUNT = 240
ACTIVE_SUBSCRIBER_COUNT = 36  # A window that slides over the subscribers, so that blocks change their owner.
SUBSCRIBER_COUNT = 128
SUBSCRIBERS_PER_S = 8
CLOSED_LOOP_SUBSCRIBERS = range(200, 204)  # One packet in flight, so their counters have tight bounds.
RETRY_S = 0.25
PINNED_SHARE = 0.1  # Of the packets: these go to a random node, whatever its state.
FRAGMENTED_SHARE = 0.05  # Of the UDP packets.
NODE_PROBE_INTERVAL_S = 0.01
INBOUND_PROBE_ADDRESS, MTU_PROBE_ADDRESS = settings.INSIDE_BASE + 210, settings.INSIDE_BASE + 211


@dataclass
class Flow:
    protocol: int
    inside: tuple
    remote: tuple
    end_time_s: float
    external: tuple = None
    is_established: bool = False
    is_closed_loop: bool = False
    send_time_s: float = 0  # Of the last outbound packet.
    sequences: list = field(default_factory=lambda: [0, 0])  # The highest delivered, by the sender's side.


class Traffic:
    """A context manager that sends `rate` packets a second on its own thread while is_paused is false."""

    def __init__(self, options):
        self.is_paused = True
        self.policy_version = 0
        self.refreshes_inbound_probe = True
        self.block_transfer_event = threading.Event()  # Set whenever a block is seen with another owner.
        self._block_owners = {}
        self._block_size = options.block_size
        self._rate = options.rate
        self._random = random.Random(options.seed)
        self._is_stopping = False
        self._serial = 0
        self._output = []
        self._pending = {}  # Serial number to (flow, side).
        self._probes = []
        self._remote_offsets = itertools.cycle(range(256, 1 << 17))  # Live flows never share a 5-tuple.
        self._now_s = self._start_s = time.monotonic()
        self._flows = [self._create_flow() for _ in range(FLOW_COUNT)]
        self._closed_loop_flows = [
            Flow(UDP, (settings.INSIDE_BASE + index, 999), (settings.REMOTE_BASE + index, 999), 0,
                 is_closed_loop=True) for index in CLOSED_LOOP_SUBSCRIBERS]
        self._can_pin = options.port == "ring"
        self._node_probe_s = 0
        self._has_received_since_probe = False
        self.probe_round_count = 0  # Only those between which the wire returned a frame.
        self._inbound_probe_flow, self._mtu_probe_flow = (
            Flow(UDP, (address, 999), (settings.REMOTE_BASE + address % 256, 999), 0)
            for address in (INBOUND_PROBE_ADDRESS, MTU_PROBE_ADDRESS))
        self._wire = subprocess.Popen(
            [options.wire, options.directory / "group.ring", str(settings.WORKER_COUNT), options.steering,
             options.directory / "frames.bin"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert os.read(self._wire.stdout.fileno(), 1) == b"\n", f"{options.wire} did not start"
        for pipe in self._wire.stdin, self._wire.stdout:
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)
        os.set_blocking(self._wire.stdout.fileno(), False)
        self._thread = threading.Thread(target=self._exchange_frames)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopping = True
        self._thread.join()
        os.set_blocking(self._wire.stdout.fileno(), True)
        self._wire.communicate()
        assert self._wire.returncode == 0, f"promise_wire exited with {self._wire.returncode}"

    def get_active_subscriber(self, offset):
        first = int((self._now_s - self._start_s) * SUBSCRIBERS_PER_S)
        return settings.INSIDE_BASE + 1 + (first + offset) % SUBSCRIBER_COUNT

    def replace_active_subscribers(self):
        self._start_s -= ACTIVE_SUBSCRIBER_COUNT / SUBSCRIBERS_PER_S

    def _exchange_frames(self):
        remainder, credit = b"", 0.0
        while not self._is_stopping:
            time.sleep(0.001)
            previous_s, self._now_s = self._now_s, time.monotonic()
            entries, remainder = split_entries(remainder + (self._wire.stdout.read() or b""))
            self._has_received_since_probe |= bool(entries)
            for *_, frame in entries:
                if get_fragment_field(frame) != LAST_FRAGMENT:
                    self._receive_packet(parse_frame(frame))
            if not self.is_paused:
                credit = min(credit + (self._now_s - previous_s) * self._rate, self._rate / 50)
                for _ in range(int(credit)):
                    self._advance_flow(self._random.randrange(FLOW_COUNT))
                credit %= 1
                self._send_due_packets()
            self._wire.stdin.write(b"".join(self._output))
            self._wire.stdin.flush()
            self._output.clear()

    def _create_flow(self):
        choose = self._random
        end_time_s = self._now_s + (choose.uniform(0.1, 0.8) if choose.random() < 0.93
                                    else choose.uniform(2, 6))
        protocol = choose.choice([UDP, UDP, TCP, TCP, ICMP])
        inside = (self.get_active_subscriber(choose.randrange(ACTIVE_SUBSCRIBER_COUNT)),
                  choose.randint(1, 12))
        port = 443 if choose.random() < 0.85 else (
            settings.FIRST_DENIED_PORT + max(0, self.policy_version + choose.randint(-1, 1)))
        remote = (settings.REMOTE_BASE + next(self._remote_offsets), 0 if protocol == ICMP else port)
        return Flow(protocol, inside, remote, end_time_s,
                    sequences=[choose.getrandbits(32) for _ in range(2)])

    def _advance_flow(self, index):
        flow, choice = self._flows[index], self._random.random()
        if self._now_s > flow.end_time_s or (not flow.external and flow.send_time_s and choice < 0.4):
            self._retire_flow(flow)
            flow = self._flows[index] = self._create_flow()
        if not flow.external or flow.remote[0] == settings.EXTERNAL_ADDRESS:
            self._send_packet(flow, INSIDE)
        elif choice < 0.02:  # Unsolicited: the right mapping, but another remote address.
            self._send_packet(Flow(flow.protocol, flow.inside, (flow.remote[0] ^ 1 << 17, flow.remote[1]), 0,
                                   flow.external), OUTSIDE)
        elif choice < 0.02 + 300 / self._rate and flow.protocol == UDP:
            self._start_hairpin(index, self._random.randrange(FLOW_COUNT))
        else:
            is_outbound = self._random.random() < 0.5 and (flow.protocol != TCP or flow.is_established)
            self._send_packet(flow, INSIDE if is_outbound else OUTSIDE)

    def _start_hairpin(self, *indexes):
        flows = [self._flows[index] for index in indexes]
        if all(flow.protocol == UDP and flow.external and flow.remote[1] == 443 for flow in flows):
            for index, flow, peer in zip(indexes, flows, reversed(flows)):
                self._flows[index] = Flow(UDP, flow.inside, peer.external, self._now_s + 0.6, flow.external)

    def _retire_flow(self, flow):
        """Closes the flow, or leaves it idle and probes it once: before its timeout, or well after."""
        if not flow.external or flow.remote[0] == settings.EXTERNAL_ADDRESS:
            return
        if flow.protocol == TCP and flow.is_established and self._random.random() < 0.5:
            for side in INSIDE, OUTSIDE:
                self._send_packet(flow, side, FIN)
            return
        timeout_s = settings.TIMEOUTS_S[flow.protocol]
        delay_s = self._random.choice([timeout_s * 0.7, timeout_s - 0.06, timeout_s * 1.125 + 1.5])
        heapq.heappush(self._probes, (flow.send_time_s + delay_s, id(flow), flow))

    def _send_due_packets(self):
        while self._probes and self._probes[0][0] <= self._now_s:
            self._send_packet(heapq.heappop(self._probes)[2], OUTSIDE)
        for flow in self._closed_loop_flows:
            if self._now_s > flow.end_time_s:
                flow.end_time_s = self._now_s + RETRY_S
                self._send_packet(flow, OUTSIDE if flow.is_established else INSIDE)
                flow.is_established = False
        if self._now_s > self._node_probe_s:
            self._node_probe_s = self._now_s + NODE_PROBE_INTERVAL_S
            self._probe_nodes()
            self.probe_round_count += self._has_received_since_probe
            self._has_received_since_probe = False

    def _probe_nodes(self):
        """Sends each node two packets that it could pass alone, one of them only by the previous policy."""
        if self.refreshes_inbound_probe:
            self._send_packet(self._inbound_probe_flow, INSIDE)
        self._send_packet(self._mtu_probe_flow, INSIDE)
        for node in range(len(settings.NODE_NAMES)):
            if self._inbound_probe_flow.external:
                self._send_packet(self._inbound_probe_flow, OUTSIDE, node=node)
            self._send_packet(self._mtu_probe_flow, INSIDE, node=node,
                              payload_bytes=settings.get_outside_mtu(self.policy_version - 1) - 28)

    def _send_packet(self, flow, side, extra_flags=0, node=None, payload_bytes=20):
        flags = sequence = acknowledgment = 0
        if flow.protocol == ICMP:
            flags = ECHO_REQUEST if side == INSIDE else ECHO_REPLY
        elif flow.protocol == TCP:
            sequence, acknowledgment = flow.sequences[side], flow.sequences[1 - side] + 1
            if flow.is_established:  # Long steps, so that the logged watermarks move.
                flags, sequence = ACK | extra_flags, sequence + 150_000
            else:
                flags = SYN if side == INSIDE else SYN | ACK
        endpoints = (flow.inside, flow.remote) if side == INSIDE else (flow.remote, flow.external)
        if side == INSIDE:
            flow.send_time_s = self._now_s
        self._serial += 1
        self._pending[self._serial] = flow, side, sequence
        self._pending.pop(self._serial - 100_000, None)
        frame = build_frame(
            Packet(flow.protocol, *endpoints, self._serial, flags, sequence % 2**32, acknowledgment % 2**32),
            payload_bytes)
        frames, is_ordinary = [frame], node is None and not flow.is_closed_loop
        if is_ordinary and flow.protocol == UDP and self._random.random() < FRAGMENTED_SHARE:
            frames = self._random.sample(split_frame(frame, self._serial & 0xFFFF), 2)
        is_scattered = is_ordinary and self._random.random() < PINNED_SHARE
        for frame in frames:
            if is_scattered:
                node = self._random.randrange(len(settings.NODE_NAMES))
            # The directions of a connection, and the fragments of a datagram, are steered independently.
            flow_hash = hash((endpoints, get_fragment_field(frame) == LAST_FRAGMENT))
            self._output.append(
                ENTRY_HEADER.pack(0, 0, len(frame), flow_hash & 0xFF, self._can_pin and node is not None,
                                  flow_hash % settings.WORKER_COUNT, node or 0, side, SENT) + frame)

    def _receive_packet(self, packet):
        if packet is None or packet.serial not in self._pending:
            return
        flow, side, sequence = self._pending.pop(packet.serial)
        flow.sequences[side] = max(flow.sequences[side], sequence)
        if side == INSIDE:
            flow.external = packet.source
            block = settings.get_block_index(packet.source[1], self._block_size)
            if self._block_owners.setdefault(block, flow.inside[0]) != flow.inside[0]:
                self._block_owners[block] = flow.inside[0]
                self.block_transfer_event.set()
        if flow.is_closed_loop:
            flow.is_established, flow.end_time_s = side == INSIDE, 0
        elif side == OUTSIDE:
            flow.is_established = True
