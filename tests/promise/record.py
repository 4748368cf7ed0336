"""Loads a run's frames and events, and joins each emitted frame with the frame that was sent."""
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import settings
from frames import EMITTED, INSIDE, Packet, has_valid_checksums, parse_frame, split_entries


@dataclass(slots=True)
class Transit:
    """One sent packet. The NAT processed it, if at all, between sent_s and received_s."""
    sent: Packet
    side: int
    node: int  # Behind a tunnel, the gateway's index.
    queue_index: int
    sent_s: float
    size_bytes: int
    emitted: Packet = None
    emitted_side: int = None
    epoch: int = 0  # The highest of any heartbeat at received_s.
    received_s: float = math.inf
    generation: int = 0  # The number of earlier recoveries that may have lost state.

    @property
    def queue(self):
        return self.node, self.queue_index

    @property
    def is_inbound(self):
        """True for a hairpin too."""
        return self.sent.destination[0] == settings.EXTERNAL_ADDRESS

    @property
    def outbound_key(self):
        """The connection of an outbound packet: (protocol, inside endpoint, remote endpoint)."""
        return self.sent[:3]

    @property
    def inbound_key(self):
        """The connection of an emitted inbound packet."""
        return self.sent.protocol, self.emitted.destination, self.emitted.source


@dataclass(slots=True)
class Binding:
    """An emitted packet's evidence that `inside` had `external`. The promises keep that until expiry_s."""
    transit: Transit
    inside: tuple
    external: tuple
    remote: tuple
    expiry_s: float


def find_gaps(sent, emitted):
    """(start_s, end_s) of each period over 20 ms with a transit of `sent` and none of `emitted`."""
    times = sorted([(transit.sent_s, False) for transit in sent]
                   + [(transit.received_s, True) for transit in emitted])
    gaps, start_s = [], None
    for time_s, is_emission in times + [(times[-1][0], True)]:
        if is_emission and start_s and time_s - start_s > 0.02:
            gaps.append((start_s, time_s))
        start_s = None if is_emission else start_s or time_s
    return gaps


class Record:
    def __init__(self, directory):
        self.run = json.loads((directory / "run.json").read_text())
        self.events = self.run["events"]
        self.transits = {}  # By serial number.
        self.emissions = []  # The transits in the order of their emitted frames.
        self.invalid_frames = []
        self.error_count = 0
        entries, _ = split_entries((directory / "frames.bin").read_bytes())
        for time_s, epoch, node, queue_index, side, kind, frame in entries:
            packet = parse_frame(frame)
            if kind != EMITTED:
                # A frame that the wire refused has no queue.
                self.transits[packet.serial] = Transit(packet, side, node, -1 if kind else queue_index,
                                                       time_s, len(frame) - 14)
            elif packet is None and side == INSIDE and frame[30:34] == frame[54:58]:
                self.error_count += 1  # Addressed to the source that it quotes.
            elif packet is None or packet.serial not in self.transits or not has_valid_checksums(frame):
                self.invalid_frames.append(frame)
            else:
                transit = self.transits[packet.serial]
                transit.emitted, transit.emitted_side = packet, side
                transit.epoch, transit.received_s = epoch, time_s
                self.emissions.append(transit)
        self.assign_generations()

    def assign_generations(self):
        recovery_times_s = [event["request_s"] for event in self.find_events("may_lose_state")]
        for transit in self.emissions:
            transit.generation = sum(transit.received_s >= time_s for time_s in recovery_times_s)

    def get_block_index(self, endpoint):
        return settings.get_block_index(endpoint[1], self.run["block_size"])

    def find_events(self, field):
        return [event for event in self.events if event.get(field)]

    @cached_property
    def bindings(self):
        """In the order of emission. Only outbound packets are certain to refresh a connection."""
        endings = defaultdict(list)
        for event in self.find_events("subscriber"):
            endings[event["subscriber"]].append(event)
        bindings = []
        for transit in self.emissions:
            sent, emitted = transit.sent, transit.emitted
            if transit.side == INSIDE:
                ending_times_s = [event["start_s"] for event in endings[sent.source[0]]
                                  if transit.sent_s < event["end_s"]]
                expiry_s = min([transit.sent_s + settings.TIMEOUTS_S[sent.protocol], *ending_times_s])
                bindings.append(Binding(transit, sent.source, emitted.source, sent.destination, expiry_s))
            if transit.is_inbound:
                bindings.append(Binding(transit, emitted.destination, sent.destination, emitted.source,
                                        -math.inf))
        return bindings

    @cached_property
    def gaps(self):
        return find_gaps(self.transits.values(), self.emissions)

    @cached_property
    def opening_gaps(self):
        """The gaps among the packets that open a connection. Established flows hide a stalled log.

        There are none in a pool that the traffic exhausts, since it refuses connections at any time.
        """
        if self.run["block_size"] > settings.MAX_AMPLE_BLOCK_SIZE:
            return []
        first_emissions = {transit.outbound_key: transit for transit in reversed(self.emissions)
                           if transit.side == INSIDE}
        first_transits = {transit.outbound_key: transit for transit in reversed(self.transits.values())
                          if transit.side == INSIDE}
        return find_gaps(first_transits.values(), first_emissions.values())
