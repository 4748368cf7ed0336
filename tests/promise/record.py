"""Loads a run's frames and events, and joins each emitted frame with the frame that was sent."""
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import settings
from frames import (ACK, EMITTED, FIN, FIRST_FRAGMENT, FRAGMENTATION_NEEDED, INSIDE, LAST_FRAGMENT, TCP,
                    Packet, get_datagram_key, get_fragment_field, get_serial, has_valid_checksums,
                    parse_frame, parse_reset, split_entries)

CLOCK_TOLERANCE_S = 0.005  # The group clock counts whole milliseconds, and a takeover rounds it up.
PROMPT_S = 0.04  # Well below the NAT's hold limit.
MAX_LOST_TAIL_S = 0.1  # From the last batch that a recovery has to the failure.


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
    epoch: int = 0  # The highest of any heartbeat at received_s, or at sent_s if it was not emitted.
    received_s: float = math.inf
    generation: int = 0  # The number of earlier recoveries that may have lost state.
    is_pinned: bool = False  # The sender chose the node, and not the router.
    datagram_key: bytes = None  # Of an emitted fragment.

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


def overlaps(event, start_s, end_s):
    return event["start_s"] <= end_s and start_s <= event["end_s"]


def get_complete_time(recovery):
    """The time until which `ftnat recover` said that it had every change."""
    return recovery.get("complete_until_s", recovery["start_s"] - MAX_LOST_TAIL_S) - CLOCK_TOLERANCE_S


def find_gaps(sent, emitted, answer_times_s=()):
    """(start_s, end_s) of each period over 20 ms with a transit of `sent` and no emission or answer."""
    times = sorted([(transit.sent_s, False) for transit in sent]
                   + [(transit.received_s, True) for transit in emitted]
                   + [(time_s, True) for time_s in answer_times_s])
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
        self.transits = {}  # By serial number. A datagram's transit is that of its first fragment.
        self.last_fragments = {}  # Their transits, by serial number.
        self.emissions = []  # The transits in the order of their emitted frames.
        self.invalid_frames = []
        self.refusal_times_s = []
        self.reset_times_s = {}  # By serial number: when the NAT answered that segment with a RST.
        entries, _ = split_entries((directory / "frames.bin").read_bytes())
        for time_s, epoch, is_pinned, queue_index, node, side, kind, frame in entries:
            is_last_fragment = get_fragment_field(frame) == LAST_FRAGMENT
            packet = None if is_last_fragment else parse_frame(frame)
            if kind != EMITTED:
                # A frame that the wire refused has no queue.
                (self.last_fragments if is_last_fragment else self.transits)[get_serial(frame)] = Transit(
                    packet, side, node, -1 if kind else queue_index, time_s, len(frame) - 14, epoch=epoch,
                    is_pinned=is_pinned)
            elif packet or is_last_fragment:
                self._add_emission(frame, packet, side, epoch, time_s)
            elif frame[23] == TCP:  # The NAT's RST. The segment that it answers counts as not emitted.
                self._add_reset(frame, side, time_s)
            elif side != INSIDE or frame[30:34] != frame[54:58]:  # Not to the source that it quotes.
                self.invalid_frames.append(frame)
            elif frame[35] != FRAGMENTATION_NEEDED:
                self.refusal_times_s.append(time_s)
        self.assign_generations()

    def _add_emission(self, frame, packet, side, epoch, time_s):
        transit = (self.transits if packet else self.last_fragments).get(get_serial(frame))
        if (not transit or transit.size_bytes != len(frame) - 14 or not has_valid_checksums(frame)
                or transit.datagram_key):
            self.invalid_frames.append(frame)
            return
        transit.emitted, transit.emitted_side, transit.epoch, transit.received_s = packet, side, epoch, time_s
        if get_fragment_field(frame) in (FIRST_FRAGMENT, LAST_FRAGMENT):
            transit.datagram_key = get_datagram_key(frame)
        if packet:
            self.emissions.append(transit)

    def _add_reset(self, frame, side, time_s):
        key = parse_reset(frame)
        transit = next((item for item in reversed(self.transits.values())
                        if (*item.outbound_key, item.sent.acknowledgment) == key and not item.emitted), None)
        if side != INSIDE or not has_valid_checksums(frame) or not transit:
            self.invalid_frames.append(frame)
        else:
            self.reset_times_s[transit.sent.serial] = time_s

    def get_generation(self, time_s):
        return sum(time_s >= recovery["request_s"] for recovery in self.lossy_recoveries)

    def assign_generations(self):
        self.lossy_recoveries = self.find_events("may_lose_state")
        for transit in self.emissions:
            transit.generation = self.get_generation(transit.received_s)

    def get_block_index(self, endpoint):
        return settings.get_block_index(endpoint[1], self.run["block_size"])

    def find_events(self, field):
        return [event for event in self.events if event.get(field)]

    def may_be_at(self, transit, node_names):
        """Behind a tunnel, the record does not show which node had a packet."""
        return any(self.run["port"] == "tunnel" or settings.NODE_NAMES.index(name) == transit.node
                   for name in node_names)

    def get_quarantine_end(self, recovery, protocol):
        """Until when a recovery withholds a port. `protocol` is TCP only between two TCP mappings."""
        if self.run["format_level"] == 0:  # An address that would refuse a mapping ends it early.
            is_long, min_duration_s = self.run["block_size"] <= settings.MAX_SPARSE_BLOCK_SIZE, 0
        else:
            is_long, min_duration_s = protocol == TCP, self.run["block_quarantine_s"]
        timeout_s = settings.ESTABLISHED_TIMEOUT_S if is_long else max(settings.TIMEOUTS_S.values())
        return recovery["request_s"] + max(timeout_s * 1.125, min_duration_s)

    def get_block_rest_end(self, recovery):
        """Until when a block with a withheld port keeps its subscriber."""
        if self.run["format_level"] == 0:
            return self.get_quarantine_end(recovery, TCP)
        return recovery["request_s"] + max(self.run["block_quarantine_s"], settings.MIN_RECOVERY_REST_S)

    def _get_expiry(self, transit):
        """Of the connection of an emitted outbound packet. The clients send an ACK only after a SYN-ACK."""
        if (transit.sent.protocol != TCP or transit.sent.flags != ACK
                or transit.sent.destination in self._closed_remotes):
            return transit.sent_s + settings.TIMEOUTS_S[transit.sent.protocol]
        return transit.sent_s + settings.ESTABLISHED_TIMEOUT_S

    @cached_property
    def _closed_remotes(self):
        return {transit.sent.destination for transit in self.transits.values()
                if transit.side == INSIDE and transit.sent.protocol == TCP and transit.sent.flags & FIN}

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
                expiry_s = min([self._get_expiry(transit), *ending_times_s])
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

        In a pool that the traffic exhausts, a refusal ends a gap too, since it is an answer from the log.
        """
        is_ample = self.run["block_size"] <= settings.MAX_AMPLE_BLOCK_SIZE
        first_emissions = {transit.outbound_key: transit for transit in reversed(self.emissions)
                           if transit.side == INSIDE}
        first_transits = {transit.outbound_key: transit for transit in reversed(self.transits.values())
                          if transit.side == INSIDE}
        return find_gaps(first_transits.values(), first_emissions.values(),
                         () if is_ample else self.refusal_times_s)
