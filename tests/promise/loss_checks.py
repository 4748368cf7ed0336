"""The checks of packets that were sent and not emitted. checks.py has the others."""
import bisect
import heapq
import math
from collections import Counter, defaultdict
from itertools import accumulate

import settings
from frames import INSIDE, OUTSIDE, TCP
from record import CLOCK_TOLERANCE_S, PROMPT_S, get_complete_time, overlaps

MAX_DELAY_S = settings.READ_LEASE_S * 0.8  # A node that is later than this may have lost its lease.
MIN_TCP_WINDOW_BYTES = 1 << 20
MIN_MTU_BYTES = 576


def find_lost_packets(record):
    """Yields (transit, binding) for each packet that was not emitted although `binding` admits it."""
    timeline = heapq.merge(
        ((binding.transit.received_s, binding) for binding in record.bindings if binding.expiry_s > 0),
        ((transit.sent_s, transit) for transit in record.transits.values()
         if not transit.emitted and transit.size_bytes <= MIN_MTU_BYTES),
        key=lambda item: item[0])
    latest = {}
    for time_s, item in timeline:
        if hasattr(item, "expiry_s"):
            protocol = item.transit.sent.protocol
            latest[protocol, item.inside, item.remote] = latest[protocol, item.remote, item.external] = item
        elif not (item.side == INSIDE and item.is_inbound) and (binding := latest.get(item.sent[:3])):
            if time_s + PROMPT_S + CLOCK_TOLERANCE_S < binding.expiry_s:
                yield item, binding


def find_rolled_back_connections(record):
    """Maps each TCP connection whose window a lost tail may have moved to when it proved to be intact.

    The key is (generation, inside, remote, TCP). The recovered window can be too far behind in one direction
    while the other still passes, so the proof is a packet in each direction.
    """
    recoveries = record.find_events("may_lose_state")
    first_times_s = {(binding.transit.generation, binding.inside, binding.remote, binding.expiry_s > 0):
                     binding.transit.received_s
                     for binding in reversed(record.bindings) if binding.transit.sent.protocol == TCP}
    return {(generation, binding.inside, binding.remote, TCP):
            max(first_times_s.get((generation, binding.inside, binding.remote, is_outbound), math.inf)
                for is_outbound in (False, True))
            for index, recovery in enumerate(recoveries) for binding in record.bindings
            if binding.transit.sent.protocol == TCP and binding.transit.generation == index
            and get_complete_time(recovery) < binding.transit.received_s
            for generation in range(index + 1, len(recoveries) + 1)}


def find_openers(record):
    """By queue, the emitted packets that opened a connection and so waited for a commit."""
    openers, seen_keys = defaultdict(list), set()
    for transit in record.transits.values():
        if transit.emitted and transit.side == INSIDE and transit.outbound_key not in seen_keys:
            openers[transit.queue].append(transit)
        seen_keys.add(transit.sent[:3])
    return openers


def check_live_connections(record):
    """No early expiry, and no connection or verdict is forgotten: a packet of a live connection passes.

    A packet may be lost in a failure. It was certainly judged, though, if its queue served an earlier packet
    in the same epoch as a later one that opened a connection, and so waited for a commit, without delay.
    Behind the backlog of a pause it may instead have found the hold queue full. Each drop that the nodes
    counted for that reason at the time explains one such packet. While all three nodes stop, the primary
    can steer packets to a switchover's target, and serve its queue again in the same epoch once that ends.
    """
    emitted, openers = defaultdict(list), find_openers(record)
    for transit in record.transits.values():
        if transit.emitted:
            emitted[transit.queue].append(transit)
    backlog_ends_s = {
        index: list(accumulate((item.received_s if item.received_s - item.sent_s > PROMPT_S else 0
                                for item in items), max))
        for index, items in emitted.items()}
    overflows = [dict(period) for period in record.run.get("hold_queue_overflows", [])]
    loss_counts, intact_times_s = Counter(), find_rolled_back_connections(record)
    group_stops, judge = record.find_events("stopped_s"), LossJudge(record)
    for transit, binding in find_lost_packets(record) if record.run["identifies_queues"] else []:
        if any(stop["start_s"] < transit.sent_s < stop["stopped_s"] for stop in group_stops):
            continue
        earlier, later = emitted[transit.queue], openers[transit.queue]
        earlier_count, later_index = (
            bisect.bisect(items, transit.sent.serial, key=lambda item: item.sent.serial)
            for items in (earlier, later))
        if earlier_count == 0 or later_index == len(later):
            continue
        before, after = earlier[earlier_count - 1], later[later_index]
        # A node that regains its lease emits the packets that it held, and discards a stale queue.
        has_lease = any(PROMPT_S < transit.sent_s - item.received_s < 2 * PROMPT_S
                        for item in earlier[max(0, earlier_count - 1000):earlier_count])
        is_held = any(overlaps(event, transit.sent_s + settings.HOLD_LIMIT_S - PROMPT_S, after.received_s)
                      and record.may_be_at(transit, event["holding_nodes"])
                      for event in record.find_events("holding_nodes"))
        if is_held or not has_lease and judge.has_failed(transit, transit.sent_s):
            continue
        if (before.epoch == after.epoch and after.received_s - before.sent_s < PROMPT_S
                and after.generation == binding.transit.generation
                and transit.sent_s > intact_times_s.get(
                    (after.generation, binding.inside, binding.remote, transit.sent.protocol), 0)):
            is_behind_backlog = transit.sent_s <= backlog_ends_s[transit.queue][earlier_count - 1]
            overflow = next((period for period in overflows if period["count"] > 0
                             and overlaps(period, transit.sent_s, after.received_s)), None)
            if is_behind_backlog and overflow:
                overflow["count"] -= 1
                continue
            loss_counts[transit.sent[:3]] += 1
            if loss_counts[transit.sent[:3]] == (3 if record.run["is_remote"] else 1):
                yield f"dropped {transit} despite {binding}"


def check_resets(record):
    """No failure excuses a RST to a live connection, except a recovery that may have lost its state."""
    for transit, binding in find_lost_packets(record) if record.reset_times_s else []:
        reset_s = record.reset_times_s.get(transit.sent.serial, math.inf)
        if (reset_s + CLOCK_TOLERANCE_S < binding.expiry_s
                and record.get_generation(reset_s) == binding.transit.generation):
            yield f"answered {transit} with a RST despite {binding}"


class LossJudge:
    """Decides whether a failure explains that a frame was not emitted."""

    def __init__(self, record):
        self._record, self._openers = record, find_openers(record)
        self._emissions = sorted(record.emissions, key=lambda transit: transit.received_s)
        self._served_times_s = defaultdict(list)  # By queue: when each emitted frame was sent.
        for transit in sorted(record.emissions, key=lambda transit: transit.sent_s):
            self._served_times_s[transit.queue].append(transit.sent_s)
        # The host stalled a node to which no fault was applied.
        self._stall_times_s = sorted(transit.sent_s for transit in record.emissions
                                     if transit.received_s - transit.sent_s > MAX_DELAY_S
                                     and not self.has_failed(transit, transit.received_s, PROMPT_S))

    def get_verdict_time(self, transit):
        """When its node had judged the frame: a later packet of its queue had been answered by the log."""
        openers = self._openers[transit.queue]
        index = bisect.bisect(openers, transit.sent_s, key=lambda item: item.sent_s)
        return min(openers[index].received_s + PROMPT_S if index < len(openers) else math.inf,
                   transit.sent_s + MAX_DELAY_S)

    def has_failed(self, transit, end_s, margin_s=0):
        """Its node had a fault that may lose it, or that ended at most margin_s before it was sent.

        A node that stops cleanly serves what the router sent it.
        """
        keys = ["failed_nodes", "stopped_nodes"] if transit.is_pinned else ["failed_nodes"]
        return any(event.get("may_stop_service") or self._record.may_be_at(transit, event.get(key, []))
                   for event in self._record.events
                   if overlaps(event, transit.sent_s - margin_s, end_s)
                   or event.get("may_stop_service") and self._may_be_in_stale_queue(transit, event)
                   for key in keys)

    def _may_be_in_stale_queue(self, transit, event):
        """After a double failure a worker may still discard its queue when the group is protected again.

        That has ended once the queue passes a packet. Only a ring shows the queues.
        """
        return 0 < transit.sent_s - event["end_s"] <= PROMPT_S and not (
            self._record.run["port"] == "ring"
            and bisect.bisect_right(self._served_times_s[transit.queue], event["end_s"])
            < bisect.bisect_left(self._served_times_s[transit.queue], transit.sent_s))

    def is_explained(self, transit, end_s):
        index = bisect.bisect(self._stall_times_s, transit.sent_s - 2 * settings.HOLD_LIMIT_S)
        return (self._record.run["is_remote"] or self.has_failed(transit, end_s)
                or any(time_s < end_s for time_s in self._stall_times_s[index:index + 1])
                or self._record.run["standby"] == "cold" and self._may_be_at_cold_standby(transit, end_s))

    def _may_be_at_cold_standby(self, transit, end_s):
        """A cold standby does not forward, so only a switchover changes the primary without loss."""
        start_s = transit.sent_s - MAX_DELAY_S
        first, last = (self._emissions[bisect.bisect(self._emissions, time_s, hi=len(self._emissions) - 1,
                                                     key=lambda item: item.received_s)]
                       for time_s in (start_s, end_s + MAX_DELAY_S))
        return transit.is_pinned or last.epoch - first.epoch > sum(
            event["epoch_step"] for event in self._record.find_events("epoch_step")
            if overlaps(event, start_s, end_s + MAX_DELAY_S))


def check_losses(record):
    """A live connection's packet is lost only at a node that fails.

    So a reply is never refused, and elections, switchovers, short pauses and clean stops lose nothing.
    """
    judge, segments = LossJudge(record), defaultdict(list)
    intact_times_s = find_rolled_back_connections(record)
    for transit in record.transits.values():
        if transit.sent.protocol == TCP and transit.side == OUTSIDE:
            segments[transit.sent[:3]].append(transit)
    for transit, binding in find_lost_packets(record):
        verdict_s, generation = judge.get_verdict_time(transit), record.get_generation(transit.sent_s)
        if (verdict_s + CLOCK_TOLERANCE_S > binding.expiry_s or generation != binding.transit.generation
                or judge.is_explained(transit, verdict_s)):
            continue
        key = generation, binding.inside, binding.remote, transit.sent.protocol
        # Other nodes have moved the window while this segment waited in its queue.
        is_stale = any(transit.sent_s < later.sent_s < verdict_s and later.node != transit.node
                       and max((later.sent.sequence - transit.sent.sequence) % 2**32,
                               (later.sent.acknowledgment - transit.sent.acknowledgment) % 2**32)
                       >= MIN_TCP_WINDOW_BYTES for later in segments[transit.sent[:3]])
        if transit.sent_s > intact_times_s.get(key, 0) and not is_stale:
            yield f"lost {transit} despite {binding}"


def check_fragments(record):
    """A datagram's fragments leave with the same addresses and identification, or neither leaves."""
    judge = LossJudge(record)
    for serial, last in record.last_fragments.items():
        first = record.transits[serial]
        if (first.datagram_key, first.emitted_side) == (last.datagram_key, last.emitted_side):
            continue
        verdict_s = max(map(judge.get_verdict_time, (first, last)))
        is_explained = any(judge.is_explained(transit, verdict_s) for transit in (first, last)) or any(
            first.datagram_key and event["start_s"] <= verdict_s
            and first.sent_s - PROMPT_S <= event.get("backoff_end_s", event["end_s"])
            and record.may_be_at(first, [sender]) and record.may_be_at(last, [receiver])
            for event in record.find_events("slow_links")
            for link in event["slow_links"] for sender, receiver in (link, link[::-1]))
        if first.datagram_key and last.datagram_key or not is_explained:
            yield f"the last fragment of {first} is {last}"
