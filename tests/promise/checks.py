"""One function for each promise. Each yields a description of every violation in a Record.

A packet's processing time is known only as an interval, so each check takes the end of the interval that
favors the NAT. A slow machine therefore cannot cause a violation, except of the outage bound.
"""
import bisect
import heapq
import ipaddress
import math
from collections import Counter, defaultdict
from itertools import accumulate

import settings
from frames import ICMP, INSIDE, OUTSIDE, TCP, UDP

CLOCK_TOLERANCE_S = 0.005  # The group clock counts whole milliseconds, and a takeover rounds it up.
PROMPT_S = 0.04  # Well below the NAT's hold limit.
MAX_QUEUEING_S = 0.5  # Beyond the gaps in service: for a packet that was processed late and then lost.
MAX_LOST_TAIL_S = 0.1  # From the last batch that a recovery has to the failure.


def overlaps(event, start_s, end_s):
    return event["start_s"] <= end_s and start_s <= event["end_s"]


def check_frames(record):
    """Every emitted frame is a sent frame with only its local endpoints, TTL and checksums changed."""
    yield from (f"unknown or corrupt frame {frame.hex()}" for frame in record.invalid_frames)
    for transit in record.emissions:
        sent, emitted = transit.sent, transit.emitted
        expected = sent._replace(ttl=sent.ttl - 1)
        if transit.side == INSIDE:
            expected = expected._replace(source=(settings.EXTERNAL_ADDRESS, max(1024, emitted.source[1])))
        if transit.is_inbound:
            expected = expected._replace(destination=emitted.destination)
        if emitted != expected or transit.emitted_side != (INSIDE if transit.is_inbound else OUTSIDE):
            yield f"wrong rewrite: {transit}"


def check_duplicates(record):
    counts = Counter(transit.sent.serial for transit in record.emissions)
    yield from (f"emitted {count} times: {record.transits[serial]}"
                for serial, count in counts.items() if count > 1)


def check_order(record):
    """Frames of one flow and direction leave a node in order."""
    last_serials = {}
    for transit in record.emissions:
        key = transit.node, transit.sent[:3]
        if transit.sent.serial < last_serials.get(key, 0):
            yield f"emitted after serial {last_serials[key]} of its flow: {transit}"
        last_serials[key] = transit.sent.serial


def find_conflicts(record, get_key, get_value, extra_s=0.0):
    """Yields each binding whose key certainly had another value at the time, extended by extra_s."""
    latest = defaultdict(dict)  # Key to value to the binding that expires last.
    for binding in record.bindings:
        transit, value = binding.transit, get_value(binding)
        holders = latest[get_key(binding)]
        for other_value, other in list(holders.items()):
            if transit.received_s + CLOCK_TOLERANCE_S >= other.expiry_s + extra_s:
                del holders[other_value]
            elif other_value != value and other.transit.received_s < max(
                    transit.sent_s, binding.expiry_s + extra_s):
                yield f"{binding} conflicts with {other}"
        if value not in holders or binding.expiry_s > holders[value].expiry_s:
            holders[value] = binding


def check_translations(record):
    """A recovery that loses a connection may give its inside endpoint another port."""
    return find_conflicts(
        record, lambda binding: (binding.transit.generation, binding.transit.sent.protocol, binding.inside),
        lambda binding: binding.external)


def check_double_binding(record):
    """Also across a power loss: the port of a connection that it lost goes to no other endpoint."""
    return find_conflicts(record, lambda binding: (binding.transit.sent.protocol, binding.external),
                          lambda binding: binding.inside)


def check_quarantine(record):
    return find_conflicts(record, lambda binding: record.get_block_index(binding.external),
                          lambda binding: binding.inside[0], settings.QUARANTINE_S)


def check_recovery_quarantine(record):
    """A port that was live at a power loss keeps its endpoint, and its block its subscriber, after it.

    `double_binding` counts the outage toward a timeout, so a long outage leaves it nothing to compare.
    """
    for recovery in record.find_events("may_lose_state"):
        end_s = recovery["request_s"] + max(settings.TIMEOUTS_S.values()) * 1.125 - CLOCK_TOLERANCE_S
        earlier = [binding for binding in record.bindings
                   if binding.transit.received_s < recovery["request_s"]]
        live = [binding for binding in earlier
                if binding.expiry_s > earlier[-1].transit.received_s + MAX_LOST_TAIL_S]
        ports = {(binding.transit.sent.protocol, binding.external): binding for binding in live}
        blocks = {record.get_block_index(binding.external): binding for binding in live}
        for binding in record.bindings[len(earlier):]:
            if binding.transit.received_s >= end_s:
                break
            port_holder = ports.get((binding.transit.sent.protocol, binding.external), binding)
            block_holder = blocks.get(record.get_block_index(binding.external), binding)
            if port_holder.inside != binding.inside:
                yield f"{binding} has the port of {port_holder}"
            elif block_holder.inside[0] != binding.inside[0]:
                yield f"{binding} has the block of {block_holder}"


def check_quotas(record):
    for limit, get_item in [(settings.MAX_PORTS, lambda binding: binding.external),
                            (settings.MAX_CONNECTIONS, lambda binding: (binding.inside, binding.remote))]:
        expiries = defaultdict(dict)
        for binding in record.bindings:
            transit = binding.transit
            items, item = expiries[transit.generation, binding.inside[0]], (transit.sent.protocol,
                                                                            get_item(binding))
            is_new = items.get(item, 0) < transit.received_s
            items[item] = max(items.get(item, 0), binding.expiry_s - CLOCK_TOLERANCE_S)
            if is_new and (count := sum(expiry_s > transit.received_s
                                        for expiry_s in items.values())) > limit:
                yield f"{count} live items exceed the quota of {limit}: {binding}"


def parse_connection_key(row):
    protocol = {"tcp": TCP, "udp": UDP, "icmp": ICMP}[row["protocol"]]
    endpoints = (row[name].split(":") for name in ("inside", "remote"))
    return protocol, *((int(ipaddress.ip_address(address)), int(port)) for address, port in endpoints)


def get_service_time(record, start_s, end_s):
    """A lower bound on the group clock's advance. It stands still in a gap and up to 0.1 s before it."""
    return end_s - start_s - sum(min(end_s, gap_end_s) - max(start_s, gap_start_s - 0.1)
                                 for gap_start_s, gap_end_s in record.gaps
                                 if gap_start_s - 0.1 < end_s and start_s < gap_end_s)


def check_unsolicited(record):
    """An inbound packet needs a connection that its receiver opened, and that is still live."""
    refreshes = defaultdict(list)
    for transit in record.transits.values():
        if transit.side == INSIDE:
            refreshes[transit.outbound_key].append(transit)
    endings = {parse_connection_key(row): event for event in record.find_events("connections")
               for row in event["connections"]}
    tcp_activity_s = defaultdict(float)  # Inbound segments refresh too, even those that are lost later.
    for transit in record.transits.values():
        if not transit.is_inbound:
            continue
        previous_s = tcp_activity_s[transit.sent[:3]]
        tcp_activity_s[transit.sent[:3]] = transit.sent_s if transit.sent.protocol == TCP else 0
        if not transit.emitted:
            continue
        outbound = refreshes[transit.inbound_key]
        count = bisect.bisect(outbound, transit.received_s, key=lambda item: item.sent_s)
        if count == 0:
            yield f"no outbound packet opened its connection: {transit}"
            continue
        last = outbound[count - 1]
        if transit.generation > last.generation:
            continue
        idle_s = get_service_time(record, max(last.sent_s, previous_s), transit.sent_s)
        if idle_s > settings.TIMEOUTS_S[transit.sent.protocol] * 1.125 + MAX_QUEUEING_S:
            yield f"its connection had been idle for {idle_s:.3f} s: {transit}"
        ending = endings.get(transit.inbound_key)
        if ending and last.received_s < ending["start_s"] and ending["end_s"] < transit.sent_s:
            yield f"the operator had ended its connection: {transit}"


def check_firewall(record):
    """A connection whose first packet was sent after a reload had returned is judged by that policy."""
    first_times_s = {}
    reloads = record.find_events("policy_version")
    for transit in record.transits.values():
        if transit.side != INSIDE or transit.is_inbound:
            continue
        first_s = first_times_s.setdefault(transit.outbound_key, transit.sent_s)
        required_version = transit.sent.destination[1] - settings.FIRST_DENIED_PORT
        if transit.emitted and required_version >= 0 and required_version <= max(
                [0] + [event["policy_version"] for event in reloads
                       if event["end_s"] < first_s and transit.generation == 0]):
            yield f"the firewall denies {transit}"


def find_lost_packets(record):
    """Yields (transit, binding) for each packet that was not emitted although `binding` admits it."""
    timeline = heapq.merge(
        ((binding.transit.received_s, binding) for binding in record.bindings if binding.expiry_s > 0),
        ((transit.sent_s, transit) for transit in record.transits.values() if not transit.emitted),
        key=lambda item: item[0])
    latest = {}
    for time_s, item in timeline:
        if hasattr(item, "expiry_s"):
            protocol = item.transit.sent.protocol
            latest[protocol, item.inside, item.remote] = latest[protocol, item.remote, item.external] = item
        elif not (item.side == INSIDE and item.is_inbound) and (binding := latest.get(item.sent[:3])):
            if time_s + PROMPT_S + CLOCK_TOLERANCE_S < binding.expiry_s:
                yield item, binding


def get_complete_time(recovery):
    """The time until which `ftnat recover` said that it had every change."""
    return recovery.get("complete_until_s", recovery["start_s"] - MAX_LOST_TAIL_S) - CLOCK_TOLERANCE_S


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


def check_live_connections(record):
    """No early expiry, and no connection or verdict is forgotten: a packet of a live connection passes.

    A packet may be lost in a failure. It was certainly judged, though, if its queue served an earlier packet
    in the same epoch as a later one that opened a connection, and so waited for a commit, without delay.
    Behind the backlog of a pause it may instead have found the hold queue full. Each drop that the nodes
    counted for that reason at the time explains one such packet. While all three nodes stop, the primary
    can steer packets to a switchover's target, and serve its queue again in the same epoch once that ends.
    """
    emitted, openers, seen_keys = defaultdict(list), defaultdict(list), set()
    for transit in record.transits.values():
        if transit.emitted:
            emitted[transit.queue].append(transit)
            if transit.side == INSIDE and transit.outbound_key not in seen_keys:
                openers[transit.queue].append(transit)
        seen_keys.add(transit.sent[:3])
    backlog_ends_s = {
        index: list(accumulate((item.received_s if item.received_s - item.sent_s > PROMPT_S else 0
                                for item in items), max))
        for index, items in emitted.items()}
    overflows = [dict(period) for period in record.run.get("hold_queue_overflows", [])]
    loss_counts, intact_times_s = Counter(), find_rolled_back_connections(record)
    group_stops = record.find_events("stopped_s")
    for transit, binding in find_lost_packets(record):
        if any(stop["start_s"] < transit.sent_s < stop["stopped_s"] for stop in group_stops):
            continue
        earlier, later = emitted[transit.queue], openers[transit.queue]
        earlier_count, later_index = (
            bisect.bisect(items, transit.sent.serial, key=lambda item: item.sent.serial)
            for items in (earlier, later))
        if earlier_count == 0 or later_index == len(later):
            continue
        before, after = earlier[earlier_count - 1], later[later_index]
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
            if loss_counts[transit.sent[:3]] == record.run["significant_loss_count"]:
                yield f"dropped {transit} despite {binding}"


def check_lossless_events(record):
    """A switchover or a replica's failure loses no packet, unless the machine also delayed the primary."""
    lost = [transit for transit, _ in find_lost_packets(record)]
    for event in record.find_events("is_lossless"):
        start_s, end_s = event["start_s"], event["end_s"]
        nearby = [transit for transit in record.emissions if start_s - 0.05 < transit.sent_s < end_s + 0.3]
        is_prompt = all(transit.received_s - transit.sent_s < PROMPT_S for transit in nearby)
        if is_prompt and len({transit.epoch for transit in nearby}) == 1 + event.get("epoch_changes", 0):
            yield from (f"{event['name']} lost {transit}"
                        for transit in lost if start_s < transit.sent_s < end_s
                        and settings.NODE_NAMES[transit.node] != event.get("node"))


def find_outages(record, gaps):
    """The gaps that no more than one failure explains."""
    excused = record.find_events("may_stop_service")
    return [gap for gap in gaps if not any(overlaps(event, *gap) for event in excused)]


def check_outages(record):
    for subject, gaps in ("service", record.gaps), ("new connection", record.opening_gaps):
        for start_s, end_s in find_outages(record, gaps):
            if end_s - start_s > record.run["max_outage_s"]:
                names = [event["name"] for event in record.events if overlaps(event, start_s, end_s)]
                yield f"no {subject} for {end_s - start_s:.3f} s from {start_s:.3f}, during {names}"


def check_counters(record):
    """A counter includes no packet twice and, with output_commit = "all", every emitted packet.

    Without wait_for_disk, a recovery may lose those that were emitted after its last batch.
    """
    lost_tails = [(get_complete_time(event), event) for event in record.find_events("may_lose_state")]
    for event in record.find_events("counters"):
        lower, upper, owners = Counter(), Counter(), defaultdict(set)
        for binding in record.bindings:
            owners[binding.external].add(binding.inside[0])
        for transit in record.transits.values():
            if transit.sent_s > event["read_s"]:
                break
            keys = [(transit.sent.source[0], "outbound")] if transit.side == INSIDE else []
            if transit.is_inbound:
                addresses = ([transit.emitted.destination[0]] if transit.emitted
                             else owners[transit.sent.destination])
                keys += [(address, "inbound") for address in addresses]
            is_required = transit.received_s < event["read_s"] and not any(
                start_s < transit.received_s < recovery["request_s"]
                and recovery["start_s"] < event["read_s"] for start_s, recovery in lost_tails)
            for key in keys:
                for bound in (lower, upper) if is_required else (upper,):
                    bound[key, 0] += 1
                    bound[key, 1] += transit.size_bytes
        for address, direction, *counts in event["counters"]:
            for index, count in enumerate(counts):
                key = (address, direction), index
                if not (lower[key] if record.run["output_commit"] == "all" else 0) <= count <= upper[key]:
                    yield (f"{ipaddress.ip_address(address)} has {count} {direction}"
                           f" {('packets', 'bytes')[index]}, expected {lower[key]} to {upper[key]}")


def is_uncertain_for_recovery(record, transit, reply):
    """The packet was emitted just before a recovery, and the trail gives that as its only uncertainty."""
    return (any(overlaps(event, transit.received_s, transit.received_s + MAX_LOST_TAIL_S)
                and transit.received_s < event["request_s"] for event in record.find_events("epoch"))
            and reply["warnings"] and all("until the recovery" in warning or "had reserved" in warning
                                          for warning in reply["warnings"]))


def check_lookups(record):
    """At least one audit trail answers, and each that does names the packet's subscriber and no other.

    An answer is certain, or uncertain only because the packet was emitted just before a recovery.
    """
    for serial, replies in record.run.get("lookups", []):
        transit = record.transits[serial]
        expected = [str(ipaddress.ip_address(transit.sent.source[0]))]
        answers = [[holding["subscriber"] for holding in reply["holdings"]] for reply in replies
                   if reply["is_certain"] or is_uncertain_for_recovery(record, transit, reply)]
        if not answers or any(answer != expected for answer in answers):
            yield f"expected {expected} for {transit}, got {replies}"


def check_coverage(record):
    """The record has every situation that the other checks judge."""
    block_owners = defaultdict(set)
    for binding in record.bindings:
        block_owners[record.get_block_index(binding.external)].add(binding.inside[0])
    kinds = {(transit.sent.protocol, transit.side, transit.is_inbound) for transit in record.emissions}
    situations = {"each protocol in each direction, and a hairpin": len(kinds) == 7,
                  "a block that changed its owner": max(map(len, block_owners.values()), default=0) > 1,
                  "a refusal at a limit": record.error_count > 0}
    yield from (f"the record lacks {name}" for name, is_present in situations.items() if not is_present)


CHECKS = {name.removeprefix("check_"): function
          for name, function in globals().items() if name.startswith("check_")}
