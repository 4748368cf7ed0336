"""One function for each promise. Each yields a description of every violation in a Record.

A packet's processing time is known only as an interval, so each check takes the end of the interval that
favors the NAT. A slow machine therefore cannot cause a violation, except of the outage bound.
"""
import bisect
import ipaddress
from collections import Counter, defaultdict
from itertools import accumulate

import loss_checks
import settings
from frames import ICMP, INSIDE, OUTSIDE, TCP, UDP
from record import CLOCK_TOLERANCE_S, MAX_LOST_TAIL_S, PROMPT_S, get_complete_time, overlaps

MAX_QUEUEING_S = 0.5  # Beyond the gaps in service: for a packet that was processed late and then lost.


def check_frames(record):
    """Every emitted frame is a sent frame with only its local endpoints, TTL and checksums changed."""
    yield from (f"unknown, corrupt or repeated frame {frame.hex()}" for frame in record.invalid_frames)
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
    moves = []  # Behind a tunnel, the periods in which a flow may have changed its node.
    if record.run["port"] == "tunnel":
        election_times_s = {transit.epoch: transit.received_s for transit in reversed(record.emissions)}
        moves = [{"start_s": time_s - PROMPT_S, "end_s": time_s + PROMPT_S}
                 for time_s in election_times_s.values()] + record.find_events("delayed_nodes")
    for transit in record.emissions if record.run["identifies_queues"] else []:
        key = transit.node, transit.sent[:3]
        if transit.sent.serial < last_serials.get(key, 0) and not any(
                overlaps(move, transit.sent_s, transit.received_s) for move in moves):
            yield f"emitted after serial {last_serials[key]} of its flow: {transit}"
        last_serials[key] = transit.sent.serial


def check_fence(record):
    """A node that crashed, or has reached no peer for a read lease, emits nothing until it reaches one."""
    transits = [*record.emissions, *record.last_fragments.values()] if record.run["port"] == "ring" else []
    for event in record.find_events("lease_end_s"):
        # The fence passes a frame for one read lease after its node checked the lease.
        fence_s = event["last_check_s"] + settings.READ_LEASE_S + PROMPT_S
        yield from (f"emitted without a lease during {event['name']}: {transit}" for transit in transits
                    if transit.received_s < event["heal_s"]
                    and (transit.sent_s > event["lease_end_s"] or transit.received_s > fence_s)
                    and record.may_be_at(transit, event["failed_nodes"]))


def check_hold_limit(record):
    """No frame leaves a worker after one that arrived more than the hold limit later."""
    queues = defaultdict(list)  # The emissions that were sent later than all before them.
    for transit in record.emissions if record.run["port"] == "ring" else []:
        newest = queues[transit.queue]
        if not newest or newest[-1].sent_s <= transit.sent_s:
            newest.append(transit)
            continue
        arrival_s = newest[bisect.bisect(newest, transit.sent_s, key=lambda item: item.sent_s)].received_s
        if newest[-1].sent_s > arrival_s + settings.HOLD_LIMIT_S:
            yield f"held for over {newest[-1].sent_s - arrival_s:.3f} s: {transit}"


def get_release_time(record, binding, extra_s):
    """Only the recovery quarantine keeps the port of a lost tail's TCP connection beyond tcp_transitory.

    extra_s is for a block, whose rest begins at the recovery that lost its flow at the latest.
    """
    transit, release_s = binding.transit, binding.expiry_s + extra_s
    for recovery in record.lossy_recoveries:
        if not get_complete_time(recovery) < transit.received_s < recovery["request_s"]:
            continue
        if extra_s:
            return min(release_s, record.get_block_rest_end(recovery))
        if transit.sent.protocol == TCP:
            return min(release_s, max(transit.sent_s + settings.TIMEOUTS_S[TCP],
                                      record.get_quarantine_end(recovery, TCP)))
    return release_s


def find_conflicts(record, get_key, get_value, extra_s=0.0):
    """Yields each binding whose key certainly had another value at the time, extended by extra_s."""
    latest = defaultdict(dict)  # Key to value to the binding that expires last.
    for binding in record.bindings:
        transit, value = binding.transit, get_value(binding)
        holders = latest[get_key(binding)]
        for other_value, other in list(holders.items()):
            if transit.received_s + CLOCK_TOLERANCE_S >= get_release_time(record, other, extra_s):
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
                          lambda binding: binding.inside[0], record.run["block_quarantine_s"])


def check_recovery_quarantine(record):
    """A port that was live at a power loss keeps its endpoint and protocol after it, and its block rests.

    `double_binding` counts the outage toward a timeout, so a long outage leaves it nothing to compare.
    """
    for recovery in record.find_events("may_lose_state"):
        earlier = [binding for binding in record.bindings
                   if binding.transit.received_s < recovery["request_s"]]
        live = [binding for binding in earlier
                if binding.expiry_s > earlier[-1].transit.received_s + MAX_LOST_TAIL_S]
        ports = {binding.external: binding for binding in live}
        blocks = {record.get_block_index(binding.external): binding for binding in live}
        for binding in record.bindings[len(earlier):]:
            time_s = binding.transit.received_s + CLOCK_TOLERANCE_S
            port_holder = ports.get(binding.external, binding)
            block_holder = blocks.get(record.get_block_index(binding.external), binding)
            protocols = {port_holder.transit.sent.protocol, binding.transit.sent.protocol}
            if ((port_holder.inside != binding.inside or len(protocols) > 1)
                    and time_s < record.get_quarantine_end(recovery, TCP if protocols == {TCP} else UDP)):
                yield f"{binding} has the port of {port_holder}"
            elif block_holder.inside[0] != binding.inside[0] and time_s < record.get_block_rest_end(recovery):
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
    """A lower bound on the group clock's advance. It stands still in a gap and up to 0.1 s before it.

    A recovery continues it from the last batch, although a survivor may have forwarded for a read lease more.
    """
    stops = [(gap_start_s - 0.1, gap_end_s) for gap_start_s, gap_end_s in record.gaps]
    stops += [(get_complete_time(recovery), recovery["request_s"])
              for recovery in record.find_events("lacks_primary_memory")]
    service_s = 0
    for stop_start_s, stop_end_s in [*sorted(stops), (end_s, end_s)]:
        service_s += max(0, min(stop_start_s, end_s) - start_s)
        start_s = max(start_s, stop_end_s)
    return service_s


def get_delivery_end(record, event, start_s):
    """The primary discards a request or hint that is a hold limit old on the group clock."""
    end_s = start_s + settings.HOLD_LIMIT_S
    if not event.get("is_link_fault") or record.run["has_old_release"] or end_s >= event["end_s"]:
        return event["end_s"]
    # A cut-off node's estimate of the group clock runs on while that clock stands still.
    stopped_s = event["end_s"] - event["start_s"] - get_service_time(record, event["start_s"], event["end_s"])
    return min(end_s + 2 * stopped_s, event["end_s"])


def get_last_processing_time(record, delays, transit):
    """A node that is paused or cut off can deliver a packet's request or hint when that fault ends."""
    start_s = transit.received_s if transit.emitted else transit.sent_s
    return max([start_s]
               + [get_delivery_end(record, event, start_s) for event in delays
                  if overlaps(event, transit.sent_s, transit.sent_s + PROMPT_S)
                  and record.may_be_at(transit, event["delayed_nodes"])])


def check_unsolicited(record):
    """An inbound packet needs a connection that its receiver opened, and that is still live."""
    refreshes, endings = defaultdict(list), defaultdict(list)
    for transit in record.transits.values():
        if transit.side == INSIDE:
            refreshes[transit.outbound_key].append(transit)
    for event in record.find_events("connections"):
        for row in event["connections"]:
            endings[parse_connection_key(row)].append(event)
    delays = record.find_events("delayed_nodes")
    refresh_times_s = {
        key: list(accumulate((get_last_processing_time(record, delays, item) for item in items), max))
        for key, items in refreshes.items()}
    tcp_activity_s = defaultdict(float)  # Inbound segments refresh too, even those that are lost later.
    for transit in record.transits.values():
        if not transit.is_inbound:
            continue
        previous_s = tcp_activity_s[transit.sent[:3]]
        if transit.sent.protocol == TCP:
            processing_s = get_last_processing_time(record, delays, transit)
            tcp_activity_s[transit.sent[:3]] = max(previous_s, processing_s)
        if not transit.emitted:
            continue
        outbound = refreshes[transit.inbound_key]
        count = bisect.bisect(outbound, transit.received_s, key=lambda item: item.sent_s)
        if count == 0:
            yield f"no outbound packet opened its connection: {transit}"
            continue
        last, refresh_s = outbound[count - 1], refresh_times_s[transit.inbound_key][count - 1]
        if transit.generation > last.generation:
            continue
        is_tcp = transit.sent.protocol == TCP
        timeout_s = settings.ESTABLISHED_TIMEOUT_S if is_tcp else settings.TIMEOUTS_S[transit.sent.protocol]
        idle_s = get_service_time(record, max(refresh_s, previous_s), transit.sent_s)
        if idle_s > timeout_s * 1.125 + MAX_QUEUEING_S:
            yield f"its connection had been idle for {idle_s:.3f} s: {transit}"
        if any(max(refresh_s, last.received_s) < ending["start_s"] and ending["end_s"] < transit.sent_s
               for ending in endings[transit.inbound_key]):
            yield f"the operator had ended its connection: {transit}"


def check_reloads(record):
    """A packet that was sent after a reload had returned obeys that policy's MTU, on every node."""
    large = [transit for transit in record.emissions if transit.size_bytes > loss_checks.MIN_MTU_BYTES]
    for event in record.find_events("policy_version"):
        mtu_bytes = settings.get_outside_mtu(event["policy_version"])
        yield from (f"exceeds outside_mtu {mtu_bytes}: {transit}" for transit in large
                    if transit.size_bytes > mtu_bytes and transit.sent_s > event["end_s"]
                    and not any(overlaps(event, get_complete_time(recovery), recovery["request_s"])
                                for recovery in record.find_events("complete_until_s")))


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


def may_lose_count(record, event, transit):
    """Whether the failure in `event` may have lost the count of an emitted frame."""
    if record.run["output_commit"] == "all":
        return (event.get("may_lose_state")
                and get_complete_time(event) < transit.received_s < event["request_s"])
    # A count reaches the log after its frame has left, and may be in the lost tail.
    if event.get("lacks_primary_memory") and get_complete_time(event) - MAX_LOST_TAIL_S < transit.received_s:
        return transit.received_s < event["request_s"]
    return (overlaps(event, transit.sent_s, transit.received_s + MAX_LOST_TAIL_S)
            and record.may_be_at(transit, event["killed_nodes"]))


def check_counters(record):
    """A counter includes each emitted frame once, and another frame only if a failure lost it."""
    owners, judge = defaultdict(set), loss_checks.LossJudge(record)
    for binding in record.bindings:
        owners[binding.external].add(binding.inside[0])
    for event in record.find_events("counters"):
        lower, upper = Counter(), Counter()
        crashes = [item for item in record.find_events("killed_nodes") if item["start_s"] < event["read_s"]]
        for serial, transit in record.transits.items():
            if transit.sent_s > event["read_s"]:
                break
            keys = [(transit.sent.source[0], "outbound")] if transit.side == INSIDE else []
            if transit.is_inbound:
                addresses = ([transit.emitted.destination[0]] if transit.emitted
                             else owners[transit.sent.destination])
                keys += [(address, "inbound") for address in addresses]
            for frame in filter(None, (transit, record.last_fragments.get(serial))):
                if frame.received_s < event["read_s"]:
                    is_optional = any(may_lose_count(record, crash, frame) for crash in crashes)
                elif not (is_optional := judge.is_explained(frame, frame.sent_s + settings.HOLD_LIMIT_S)):
                    continue
                for key in keys:
                    for bound in (upper,) if is_optional else (lower, upper):
                        bound[key, 0] += 1
                        bound[key, 1] += frame.size_bytes
        for address, direction, *counts in event["counters"]:
            for index, count in enumerate(counts):
                key = (address, direction), index
                if not lower[key] <= count <= upper[key]:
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


def check_reservations(record):
    """No audit trail is certain that a subscriber who never sent a packet held a port."""
    addresses = {transit.sent.source[0] for transit in record.transits.values() if transit.side == INSIDE}
    senders = {str(ipaddress.ip_address(address)) for address in addresses}
    yield from (f"a spare block is allocated: {reply}" for reply in record.run.get("random_lookups", [])
                if reply["is_certain"] and {holding["subscriber"] for holding in reply["holdings"]} - senders)


def check_coverage(record):
    """The record has every situation that the other checks judge."""
    block_owners = defaultdict(set)
    for binding in record.bindings:
        block_owners[record.get_block_index(binding.external)].add(binding.inside[0])
    kinds = {(transit.sent.protocol, transit.side, transit.is_inbound) for transit in record.emissions}
    situations = {"each protocol in each direction, and a hairpin": len(kinds) == 7,
                  "a block that changed its owner": max(map(len, block_owners.values()), default=0) > 1,
                  "a refusal at a limit": record.refusal_times_s,
                  "a fragment": any(last.datagram_key for last in record.last_fragments.values())}
    if (record.run["port"], record.run["standby"]) == ("ring", "hot"):
        nodes = defaultdict(list)
        for binding in record.bindings:
            if binding.transit.sent.protocol == TCP:
                nodes[binding.remote].append(binding.transit.node)
        situations["a handshake on three nodes"] = any(len({*items[:3]}) == 3 for items in nodes.values())
    yield from (f"the record lacks {name}" for name, is_present in situations.items() if not is_present)


CHECKS = {name.removeprefix("check_"): function
          for name, function in (globals() | vars(loss_checks)).items() if name.startswith("check_")}
