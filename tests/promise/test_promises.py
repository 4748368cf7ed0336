"""The quick promise check, and proof that each check fails on a record that breaks its promise."""
import copy
import dataclasses
import math
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

import settings
from checks import CHECKS, get_service_time
from frames import ACK, ICMP, INSIDE, OUTSIDE, TCP, UDP
from lookups import find_use_boundaries
from record import Record, get_complete_time
from recoveries import import_recoveries
from traffic import INBOUND_PROBE_ADDRESS

# A stall of the host can break P5's second, so only `.ci/full` checks it here. See docs/internals/testing.md.
MAX_OUTAGE_MS = 1000 if os.environ.get("FTNAT_QUIET_HOST") == "1" else 30_000
FAULTS_BY_MODE = {
    ("all", "cold"): "pause_primary_briefly,reload_and_kill_primary,switch_over,isolate_primary,"
                     "restart_group,end_connections_and_pause_primary",
    ("dependency", "hot"): "isolate_and_kill_primary,kill_replica,raise_false_alarms,stop_primary,"
                           "cut_one_link,pause_and_isolate_node,reload_without_node,"
                           "end_connections_without_node,isolate_all_nodes"}


@pytest.fixture(scope="module", name="run_mode")
def create_mode_runner(tmp_path_factory):
    """Returns a function that runs a mode once, and returns its exit code and directory."""
    results = {}

    def run_mode(output_commit, standby):
        if (mode := (output_commit, standby)) not in results:
            directory = tmp_path_factory.mktemp("promises") / "run"
            results[mode] = subprocess.call(
                [sys.executable, Path(__file__).with_name("main.py"), "local", directory, "--rate=3000",
                 f"--output-commit={output_commit}", f"--standby={standby}",
                 f"--max-outage-ms={MAX_OUTAGE_MS}",
                 f"--faults={FAULTS_BY_MODE[mode]}", "--last-fault=lose_power"]
            ), directory
        return results[mode]

    return run_mode


@pytest.fixture(scope="module", name="valid_record")
def load_valid_record(run_mode):
    return Record(run_mode("all", "cold")[1])


@pytest.fixture(scope="module", name="valid_hot_record")
def load_valid_hot_record(run_mode):
    return Record(run_mode("dependency", "hot")[1])


@pytest.mark.parametrize("mode", FAULTS_BY_MODE, ids="-".join)
def test_group_keeps_its_promises(run_mode, mode):
    assert run_mode(*mode)[0] == 0


def select_packets(record, side=INSIDE):
    """The emitted packets of one long-lived UDP flow, before any state may have been lost."""
    endpoint = settings.REMOTE_BASE + 200, 999
    return [transit for transit in record.emissions
            if transit.side == side and endpoint in transit.sent[1:3] and transit.generation == 0]


def replace_transit(record, transit, **fields):
    """Changes a copy, since the transits are shared with the valid record."""
    changed = record.transits[transit.sent.serial] = copy.copy(transit)
    for name, value in fields.items():
        setattr(changed, name, value)
    record.emissions = [item if item is not transit else changed for item in record.emissions
                        if item is not transit or changed.emitted]


def change_packet(record, field, side=INSIDE, **packet_fields):
    transit = select_packets(record, side)[5]
    replace_transit(record, transit, **{field: getattr(transit, field)._replace(**packet_fields)})


def swap_packets(record):
    packets = select_packets(record)
    packets = [transit for transit in packets if transit.node == packets[-1].node]
    first, second = map(record.emissions.index, packets[:2])
    record.emissions[first], record.emissions[second] = record.emissions[second], record.emissions[first]


def reuse_block_in_quarantine(record):
    last = select_packets(record)[-1]
    time_s = last.sent_s + settings.TIMEOUTS_S[UDP] + settings.QUARANTINE_S / 2
    record.emissions = [last, later := copy.copy(last)]
    later.sent, later.sent_s, later.received_s = last.sent._replace(source=(1, 1)), time_s, time_s


def exceed_quota(record):
    first = select_packets(record)[0]
    for port in range(settings.MAX_PORTS):
        record.emissions.insert(0, extra := copy.copy(first))
        extra.emitted = first.emitted._replace(source=(settings.EXTERNAL_ADDRESS, port))


def drop_inbound_packets(record):
    dropped = {transit.sent.serial for transit in select_packets(record, OUTSIDE)}
    record.emissions = [transit for transit in record.emissions if transit.sent.serial not in dropped]
    for serial in dropped:
        record.transits[serial] = copy.copy(record.transits[serial])
        record.transits[serial].emitted = None


def drop_reply(record, is_pinned=False, **event_fields):
    """Node b drops the reply to a packet that node a has emitted, during an event."""
    request = dataclasses.replace(select_packets(record)[0], node=0, sent_s=10, received_s=10)
    reply = dataclasses.replace(select_packets(record, OUTSIDE)[0], node=1, sent_s=10.001, emitted=None,
                                received_s=math.inf, is_pinned=is_pinned)
    record.emissions, record.transits = [request], {1: request, 2: reply}
    record.events, record.run["standby"] = [{"start_s": 9, "end_s": 11, **event_fields}], "hot"


def hold_packet_too_long(record):
    first = select_packets(record)[0]
    record.emissions = [dataclasses.replace(first, sent_s=sent_s, received_s=received_s)
                        for sent_s, received_s in [(10.001, 10.002), (10.76, 10.761), (10, 10.761)]]


def change_last_fragments(record, **fields):
    record.last_fragments = {serial: dataclasses.replace(transit, **fields)
                             for serial, transit in record.last_fragments.items() if transit.datagram_key}


def pass_probe(record, fault_name, is_selected):
    """The node that the fault has cut off emits its last selected probe at once."""
    event, = (event for event in record.events if event["name"] == fault_name)
    *_, probe = (transit for transit in record.transits.values()
                 if is_selected(transit) and transit.sent_s < event["heal_s"] < transit.received_s
                 and record.may_be_at(transit, event["failed_nodes"]))
    # A stall before the reload can lose every large packet, and check_reloads reads only the sent size.
    emitted = next(filter(is_selected, record.emissions), record.emissions[0]).emitted
    record.transits[probe.sent.serial] = dataclasses.replace(probe, emitted=emitted, received_s=probe.sent_s)
    record.emissions.append(record.transits[probe.sent.serial])


def is_inbound_probe(transit):
    return transit.sent.source == (settings.REMOTE_BASE + INBOUND_PROBE_ADDRESS % 256, 999)


def rebind_established_port(record, block_size, last_use_s, rebind_s):
    """A TCP connection's port gets another endpoint. The lost tail is from 10 s to a recovery at 10.1 s."""
    first = select_packets(record)[0]
    record.events = [{"may_lose_state": True, "start_s": 10, "complete_until_s": 10, "request_s": 10.1}]
    record.run["block_size"] = block_size
    record.emissions = [
        dataclasses.replace(first, sent=first.sent._replace(protocol=TCP, flags=ACK, source=(1, port)),
                            sent_s=time_s, received_s=time_s)
        for port, time_s in enumerate([last_use_s, rebind_s])]
    record.assign_generations()


def stop_service(record):
    start_s = record.emissions[0].received_s
    record.emissions = [transit for transit in record.emissions if not 0 < transit.received_s - start_s < 1.1]
    record.events = []


def stop_new_connections(record):
    """Established flows go on, so no gap shows among all packets."""
    start_s = record.emissions[0].received_s + 0.5
    open_keys = {transit.outbound_key for transit in record.emissions if transit.received_s < start_s}
    record.emissions = [transit for transit in record.emissions
                        if not 0 < transit.received_s - start_s < 1.1 or transit.outbound_key in open_keys]
    record.events = []
    record.gaps, record.run["block_size"] = [], settings.MAX_AMPLE_BLOCK_SIZE


def change_counter(record, count, read_index=0):
    row = next(row for row in record.find_events("counters")[read_index]["counters"]
               if row[0] == settings.INSIDE_BASE + 200)
    row[2] = count


def count_sent_packets(record):
    return sum(transit.sent.source[0] == settings.INSIDE_BASE + 200 for transit in record.transits.values())


def count_emitted_packets(record):
    return sum(transit.received_s < record.find_events("counters")[0]["read_s"]
               for transit in select_packets(record))


def blame_absent_recovery(record):
    record.events = []
    for reply in record.run["lookups"][0][1]:
        reply.update(is_certain=False, warnings=["records from T1 until the recovery at T2 may be lost"])


def drop_packet_behind_backlog(record, overflow_count=0):
    """A packet of a live connection is lost while a paused worker catches up."""
    first = select_packets(record)[0]

    def make_transit(serial, sent_s, received_s, source=first.sent.source):
        return dataclasses.replace(
            first, sent=first.sent._replace(serial=serial, source=source), sent_s=sent_s,
            received_s=received_s or math.inf, emitted=first.emitted if received_s else None)
    transits = [make_transit(1, 10.0, 10.001), make_transit(2, 10.1, 10.31), make_transit(3, 10.3, 10.311),
                make_transit(4, 10.305, None), make_transit(5, 10.306, 10.312, source=(1, 1))]
    record.transits = {transit.sent.serial: transit for transit in transits}
    record.emissions = [transit for transit in transits if transit.emitted]
    record.events = []
    record.run["hold_queue_overflows"] = [{"start_s": 10, "end_s": 11, "count": overflow_count}]


def reset_live_connection(record):
    transit = next(item for item in record.emissions
                   if item.side == INSIDE and item.sent.protocol == TCP and item.sent.flags == ACK)
    lost = dataclasses.replace(transit, sent=transit.sent._replace(serial=0), emitted=None, size_bytes=60,
                               sent_s=transit.received_s + 0.001, received_s=math.inf)
    record.transits = {transit.sent.serial: transit, 0: lost}
    record.emissions, record.reset_times_s = [transit], {0: lost.sent_s + 0.001}


def drop_packet_after_lost_tail(record, has_inbound_packet=True):
    """A TCP connection has a packet in a lost tail, passes after the recovery, and then loses a packet."""
    first = select_packets(record)[0]
    inside, external, remote = first.sent.source, first.emitted.source, first.sent.destination

    def make_transit(serial, sent_s, sent, emitted, side=INSIDE, generation=1):
        packet = first.sent._replace(serial=serial, protocol=TCP)
        return dataclasses.replace(
            first, side=side, generation=generation, sent_s=sent_s,
            received_s=sent_s + 0.001 if emitted else math.inf,
            sent=packet._replace(source=sent[0], destination=sent[1]),
            emitted=emitted and packet._replace(source=emitted[0], destination=emitted[1]))
    transits = [make_transit(1, 9.95, (inside, remote), (external, remote), generation=0),
                make_transit(2, 10.5, (inside, remote), (external, remote)),
                make_transit(3, 10.505, (remote, external), (remote, inside), OUTSIDE),
                make_transit(4, 10.51, (remote, external), None, OUTSIDE),
                make_transit(5, 10.515, ((1, 1), remote), (external, remote))]
    if not has_inbound_packet:
        del transits[2]
    record.transits = {transit.sent.serial: transit for transit in transits}
    record.emissions = [transit for transit in transits if transit.emitted]
    record.events = [{"may_lose_state": True, "start_s": 10, "end_s": 10.4}]


def forget_count_in_recovery(record):
    """The counter lacks one packet from before the recovery's last batch."""
    recovery, = record.find_events("may_lose_state")
    packet_count = sum(transit.received_s < get_complete_time(recovery) for transit in select_packets(record))
    packet_count += sum(transit.generation == 1 and transit.sent.source[0] == settings.INSIDE_BASE + 200
                        and transit.received_s < record.find_events("counters")[1]["read_s"]
                        for transit in record.emissions)
    change_counter(record, packet_count - 1, read_index=1)


def lose_audit_record(record, holdings):
    """Every trail is uncertain about the last packet before the power loss, and answers with `holdings`."""
    reply = {"is_certain": False, "holdings": holdings,
             "warnings": ["records from T1 until the recovery at T2 may be lost"]}
    record.run["lookups"] = [(select_packets(record)[-1].sent.serial, [reply] * 3)]


def rebind_after_power_loss(record, subscriber):
    """After the recovery, the port of a connection from before it goes to another inside endpoint."""
    last = select_packets(record)[-1]
    record.emissions = [last, dataclasses.replace(
        last, sent=last.sent._replace(source=(subscriber, 1)), sent_s=last.sent_s + 1,
        received_s=last.sent_s + 1, generation=1)]


def rebind_after_long_outage(record, subscriber, port_offset, delay_s):
    """The outage is longer than every timeout, so only the recovery quarantine forbids the new binding."""
    last = select_packets(record)[-1]
    time_s, (address, port) = last.sent_s + 10, last.emitted.source
    record.events = [{"may_lose_state": True, "epoch": last.epoch + 1, "request_s": time_s - delay_s}]
    record.emissions = [last, dataclasses.replace(
        last, sent=last.sent._replace(source=(subscriber, 1)), sent_s=time_s, received_s=time_s,
        emitted=last.emitted._replace(source=(address, port ^ port_offset)), epoch=last.epoch + 1)]


CORRUPTIONS = [
    ("frames", lambda record: change_packet(record, "emitted", destination=(1, 1))),
    ("duplicates", lambda record: record.emissions.append(record.emissions[-1])),
    ("order", swap_packets),
    ("translations", lambda record: change_packet(record, "emitted", source=(settings.EXTERNAL_ADDRESS, 1))),
    ("double_binding", lambda record: change_packet(record, "sent", source=(settings.INSIDE_BASE + 200, 1))),
    ("double_binding", lambda record: rebind_after_power_loss(record, settings.INSIDE_BASE + 200)),
    ("quarantine", reuse_block_in_quarantine),
    ("quarantine", lambda record: rebind_after_power_loss(record, settings.INSIDE_BASE + 1)),
    ("recovery_quarantine",
     lambda record: rebind_after_long_outage(record, settings.INSIDE_BASE + 200, 0, 2)),
    ("recovery_quarantine",
     lambda record: rebind_after_long_outage(record, settings.INSIDE_BASE + 1, 1, 1.5)),
    ("quotas", exceed_quota),
    ("unsolicited", lambda record: change_packet(record, "emitted", OUTSIDE, source=(1, 1))),
    ("firewall", lambda record: record.find_events("policy_version")[0].update(policy_version=2)),
    ("live_connections", drop_inbound_packets),
    ("live_connections", drop_packet_behind_backlog),
    ("live_connections", drop_packet_after_lost_tail),
    ("resets", reset_live_connection),
    ("losses", drop_reply),
    ("losses", lambda record: drop_reply(record, failed_nodes=["a"])),
    ("losses", lambda record: drop_reply(record, stopped_nodes=["b"])),
    ("hold_limit", hold_packet_too_long),
    ("double_binding", lambda record: rebind_established_port(record, 64, 10.05, 12.4)),
    ("double_binding", lambda record: rebind_established_port(record, 512, 9.99, 12.4)),
    ("double_binding", lambda record: rebind_established_port(record, 512, 10.05, 12.3)),
    ("reservations", lambda record: record.run["random_lookups"][0].update(
        is_certain=True, holdings=[{"subscriber": "100.64.0.150"}])),
    ("outages", stop_service),
    ("outages", stop_new_connections),
    ("counters", lambda record: change_counter(record, count_emitted_packets(record) - 1)),
    ("counters", lambda record: change_counter(record, count_sent_packets(record) + 1)),
    ("counters", forget_count_in_recovery),
    ("lookups", lambda record: record.run["lookups"][0][1][0].update(is_certain=True, holdings=[])),
    ("lookups", blame_absent_recovery),
    ("lookups", lambda record: lose_audit_record(record, [])),
    ("lookups", lambda record: lose_audit_record(record, [{"subscriber": "100.64.0.1"}])),
    ("coverage", lambda record: setattr(record, "refusal_times_s", []))]
HOT_CORRUPTIONS = [
    ("fence", lambda record: pass_probe(record, "pause_and_isolate_node", is_inbound_probe)),
    ("fence", lambda record: pass_probe(record, "reload_without_node", is_inbound_probe)),
    ("unsolicited", lambda record: pass_probe(record, "end_connections_without_node", is_inbound_probe)),
    ("reloads", lambda record: pass_probe(record, "reload_without_node", lambda item: item.size_bytes > 576)),
    ("fragments", lambda record: change_last_fragments(record, datagram_key=b"another identification")),
    ("fragments", lambda record: change_last_fragments(record, datagram_key=None)),
    ("losses", drop_inbound_packets),
    ("counters", lambda record: change_counter(record, count_emitted_packets(record) // 2))]


def copy_record(valid_record):
    record = copy.copy(valid_record)
    record.run = copy.deepcopy(record.run) | {"max_outage_s": 1}
    record.events, record.transits, record.emissions = (
        record.run["events"], dict(record.transits), list(record.emissions))
    return record


@pytest.fixture(name="record")
def copy_valid_record(valid_record):
    return copy_record(valid_record)


@pytest.mark.parametrize("name, corrupt_record", HOT_CORRUPTIONS, ids=[name for name, _ in HOT_CORRUPTIONS])
def test_check_reports_a_broken_promise_of_a_forwarding_replica(valid_hot_record, name, corrupt_record):
    corrupt_record(record := copy_record(valid_hot_record))
    assert next(iter(CHECKS[name](record)), None)


@pytest.mark.parametrize("name, corrupt_record", CORRUPTIONS, ids=[name for name, _ in CORRUPTIONS])
def test_check_reports_a_broken_promise(record, name, corrupt_record):
    corrupt_record(record)
    assert next(iter(CHECKS[name](record)), None)


@pytest.mark.parametrize("fields", [{"failed_nodes": ["b"]}, {"stopped_nodes": ["b"], "is_pinned": True}])
def test_a_failure_of_its_own_node_explains_a_loss(record, fields):
    drop_reply(record, **fields)
    assert not list(CHECKS["losses"](record))


@pytest.mark.parametrize("request_node, violation_count", [(0, 0), (1, 1)])
def test_a_double_failure_explains_no_loss_at_a_served_queue(record, request_node, violation_count):
    drop_reply(record, may_stop_service=True, end_s=9.99)
    request, reply = record.transits.values()
    request.node, request.queue_index = request_node, reply.queue_index
    assert len(list(CHECKS["losses"](record))) == violation_count


def test_a_full_address_excuses_no_rebinding_of_a_lost_tcp_connections_port(record):
    rebind_established_port(record, 512, 10.05, 12.4)
    assert list(CHECKS["double_binding"](record))


@pytest.mark.parametrize("run_fields, old_protocol, new_protocol, port_offset, end_s", [
    ({}, UDP, UDP, 0, 2.25), ({}, ICMP, ICMP, 0, 2.25), ({}, TCP, TCP, 0, 2.8125),
    ({}, TCP, UDP, 0, 2.25), ({}, UDP, TCP, 0, 2.25), ({}, UDP, ICMP, 0, 2.25), ({}, UDP, UDP, 1, 1.75),
    ({"block_quarantine_s": 3}, UDP, UDP, 0, 3), ({"block_quarantine_s": 3}, TCP, TCP, 0, 3),
    ({"block_quarantine_s": 3}, UDP, UDP, 1, 3),
    ({"format_level": 0, "block_size": 64}, UDP, UDP, 0, 2.8125),
    ({"format_level": 0, "block_size": 64}, UDP, UDP, 1, 2.8125),
    ({"format_level": 0}, TCP, TCP, 0, 2.25), ({"format_level": 0}, UDP, UDP, 1, 2.25)])
@pytest.mark.parametrize("offset_s, violation_count", [(-0.01, 1), (0, 0)])
def test_the_recovery_quarantine_is_checked_until_its_end(record, run_fields, old_protocol, new_protocol,
                                                          port_offset, end_s, offset_s, violation_count):
    """The port gets another endpoint, or with port_offset its block gets another subscriber."""
    record.run |= run_fields
    rebind_after_long_outage(record, settings.INSIDE_BASE + 200 + port_offset, port_offset, end_s + offset_s)
    record.emissions = [
        dataclasses.replace(transit, sent=transit.sent._replace(protocol=protocol), received_s=transit.sent_s)
        for transit, protocol in zip(record.emissions, (old_protocol, new_protocol))]
    assert len(list(CHECKS["recovery_quarantine"](record))) == violation_count


@pytest.mark.parametrize("is_link_fault, idle_s, violation_count",
                         [(True, 2.9, 0), (True, 3, 1), (False, 3, 0)])
def test_a_cut_delays_a_refresh_by_at_most_the_hold_limit(record, is_link_fault, idle_s, violation_count):
    request = dataclasses.replace(select_packets(record)[0], node=0, sent_s=10, received_s=10)
    reply = dataclasses.replace(select_packets(record, OUTSIDE)[0], sent_s=10 + idle_s, received_s=14)
    record.transits, record.gaps = {1: request, 2: reply}, []
    record.events = [{"start_s": 9.9, "end_s": 12, "delayed_nodes": ["a"], "is_link_fault": is_link_fault}]
    assert len(list(CHECKS["unsolicited"](record))) == violation_count


def test_a_counted_overflow_explains_a_drop_behind_a_backlog(record):
    drop_packet_behind_backlog(record, overflow_count=1)
    assert not list(CHECKS["live_connections"](record))


@pytest.mark.parametrize("stopped_s, violation_count", [(10.31, 0), (10.3, 1)])
def test_a_stop_of_the_group_explains_only_the_drops_before_its_end(record, stopped_s, violation_count):
    drop_packet_behind_backlog(record)
    record.events = [{"start_s": 10.2, "stopped_s": stopped_s, "end_s": 11}]
    assert len(list(CHECKS["live_connections"](record))) == violation_count


def test_a_lost_tail_explains_a_direction_that_never_passes_again(record):
    drop_packet_after_lost_tail(record, has_inbound_packet=False)
    assert not list(CHECKS["live_connections"](record))


def test_a_right_answer_may_be_uncertain_just_before_a_recovery(record):
    lose_audit_record(record, [{"subscriber": "100.64.0.200"}])
    assert not list(CHECKS["lookups"](record))


@pytest.mark.parametrize("start_s, end_s, expected_s", [(9, 10, 0.995), (9, 12, 1.995), (10.2, 10.9, 0),
                                                        (11, 15, 3.6), (15, 14, 0)])
def test_service_time_omits_each_stop_of_the_group_clock_once(start_s, end_s, expected_s):
    """A survivor forwards until 10.6, but the recovery continues the clock from 10."""
    recovery = {"start_s": 10.02, "complete_until_s": 10, "request_s": 10.95}
    record = SimpleNamespace(gaps=[(10.6, 11), (13, 13.2), (13.25, 13.3)], find_events=lambda _: [recovery])
    assert get_service_time(record, start_s, end_s) == pytest.approx(expected_s)


def test_an_imported_recovery_spans_its_outage(record):
    expected, = record.find_events("may_lose_state")
    wall_time_s = expected["request_s"] + record.run["wall_offset_s"]
    import_recoveries(record, [f'{wall_time_s} {{"epoch": {expected["epoch"]}}}'], waits_for_disk=False)
    event, = record.events
    assert event["may_lose_state"] and event["request_s"] == pytest.approx(expected["request_s"], abs=0.001)
    assert event["start_s"] < event["request_s"] < event["end_s"]
    with pytest.raises(ValueError, match="no frames before or after"):
        import_recoveries(record, ['0 {"epoch": 1}'], waits_for_disk=False)


def test_a_pause_of_a_quarantine_ends_a_use_of_a_block(record):
    first = select_packets(record)[0]
    times_s = [0, 0.1, 0.2, 0.21 + settings.QUARANTINE_S]
    transits = [dataclasses.replace(first, sent_s=time_s, received_s=time_s) for time_s in times_s]
    assert find_use_boundaries(record, transits) == [transits[index] for index in (0, 2, 3, 3)]


def test_every_check_has_a_corruption():
    assert {name for name, _ in CORRUPTIONS + HOT_CORRUPTIONS} == set(CHECKS)
