"""Usage: PYTHONPATH=tests/promise python3 tests/migration/make_fixtures.py PROGRAM OUTPUT_DIRECTORY

Writes the data directories of a group after a clean stop and after a crash of all three nodes, each with
expected.json: what PROGRAM itself says after it has opened them. Commit f00ffe8 wrote
tests/fixtures/version1, 0aefc6b clean-stop and crash of version2, 9639e88 those of version3, and 2a8fb0b0
those of version4. From version4 on, they have the export state of a reachable and an unreachable collector.
"""
import json
import shutil
import signal
import sys
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from frames import ACK, ECHO_REPLY, ECHO_REQUEST, FIN, ICMP, INSIDE, OUTSIDE, SYN, TCP, UDP, Packet
from local_group import FIRST_POLICY, NODE_NAMES, SECOND_POLICY, SUBSCRIBERS, LocalGroup, format_endpoint
from local_group import parse_endpoint, wait_until
from syslog_collector import SyslogCollector

RST = 4
SERVER, STRANGER, RESOLVER, EXEMPT_SERVER = map(
    parse_endpoint, ["198.18.0.1:443", "198.18.0.2:4000", "198.18.0.3:53", "192.0.2.1:443"])
DROP_TIMEOUT_S = 0.2
COLLECTOR_HOST = "127.100.100.100"
COLLECTORS = [f"{COLLECTOR_HOST}:27480", f"{COLLECTOR_HOST}:27481"]  # The second is unreachable.
CLIENT_ISN, SERVER_ISN, STEP = 2**32 - 1000, 7000, 5_000_000
# The segments of each kind of connection: the side, the flags, and each number's offset from its ISN.
HANDSHAKE = [(INSIDE, SYN, 0, 0), (OUTSIDE, SYN | ACK, 0, 1), (INSIDE, ACK, 1, 1)]
TCP_EXCHANGES = [
    HANDSHAKE[:1],
    HANDSHAKE[:2],
    HANDSHAKE,
    HANDSHAKE + [(OUTSIDE, ACK, step * STEP, 1) for step in range(1, 5)],  # The watermark moves.
    HANDSHAKE + [(INSIDE, FIN | ACK, 1, 1)],
    HANDSHAKE + [(INSIDE, FIN | ACK, 1, 1), (OUTSIDE, FIN | ACK, 1, 2)],
    HANDSHAKE + [(OUTSIDE, RST, 1, 0)],
    HANDSHAKE + [(OUTSIDE, RST, 1, 0), (INSIDE, ACK, 1, 1)],  # Revived.
    HANDSHAKE + [(INSIDE, RST, 1, 0)] + HANDSHAKE,  # Reopened.
    HANDSHAKE + [(OUTSIDE, SYN, 99, 0)],  # A pending SYN.
    HANDSHAKE + [(INSIDE, SYN, 99, 0), (OUTSIDE, SYN | ACK, 0, 100), (INSIDE, ACK, 100, 1)],  # Accepted.
    HANDSHAKE[:1] + [(OUTSIDE, SYN, 0, 0), (INSIDE, SYN | ACK, 0, 1), (OUTSIDE, SYN | ACK, 0, 1)],
    HANDSHAKE[:1] + [(OUTSIDE, RST | ACK, 0, 1)],  # Refused.
]


def make_segment(source, destination, side, flags, sequence, acknowledgment):
    own_isn, other_isn = (CLIENT_ISN, SERVER_ISN) if side == INSIDE else (SERVER_ISN, CLIENT_ISN)
    return Packet(TCP, source, destination, 0, flags, (own_isn + sequence) % 2**32,
                  (other_isn + acknowledgment) % 2**32)


class Scenario:
    def __init__(self, group):
        self.group = group
        self.probes = []  # Packets for the group that opens the directories, with their sides.
        self.lookups = []
        self._next_port = 10000

    def make_endpoint(self, subscriber):
        self._next_port += 1
        return parse_endpoint(f"{subscriber}:{self._next_port}")

    def open_udp(self, inside, remote):
        external = self.group.send_packet(INSIDE, Packet(UDP, inside, remote, 0)).source
        self.probes.append((OUTSIDE, Packet(UDP, remote, external, 0)))
        if remote != RESOLVER:
            self.probes.append((INSIDE, Packet(UDP, inside, remote, 0)))
        return external

    def add_lookup(self, external):
        time.sleep(0.002)
        wall_time = datetime.now(timezone.utc).isoformat("T", "milliseconds")
        self.lookups.append((format_endpoint(external), wall_time))

    def run_tcp_exchange(self, inside, segments):
        external, offsets = None, [1, 1]
        for side, flags, sequence, acknowledgment in segments:
            endpoints = (inside, SERVER) if side == INSIDE else (SERVER, external)
            segment = make_segment(*endpoints, side, flags, sequence, acknowledgment)
            emitted = self.group.send_packet(side, segment, window_scale=7 if flags & SYN else None)
            external = external or emitted.source
            offsets[side] = max(offsets[side], sequence)
        flags, sequence = (SYN | ACK, 0) if len(segments) == 1 else (ACK, offsets[OUTSIDE])
        self.probes += [(OUTSIDE, make_segment(SERVER, external, OUTSIDE, flags, sequence, offsets[INSIDE])),
                        (INSIDE, make_segment(inside, SERVER, INSIDE, ACK, *offsets))]
        if offsets[OUTSIDE] > STEP:  # In the window of the first watermark only.
            self.probes.append((OUTSIDE, make_segment(SERVER, external, OUTSIDE, ACK, 1, 1)))

    def send_traffic(self, subscribers):
        send_packet = self.group.send_packet
        for index, segments in enumerate(TCP_EXCHANGES):
            self.run_tcp_exchange(self.make_endpoint(subscribers[index % len(subscribers)]), segments)
        for subscriber in subscribers:
            inside = self.make_endpoint(subscriber)
            external = self.open_udp(inside, SERVER)
            self.add_lookup(external)
        self.open_udp(inside, (SERVER[0], 444))  # A second connection of one mapping.
        self.open_udp(inside, EXEMPT_SERVER)
        assert send_packet(OUTSIDE, Packet(UDP, STRANGER, external, 0))
        self.probes.append((OUTSIDE, Packet(UDP, (STRANGER[0], 4001), external, 0)))  # Open filtering.
        hairpin = Packet(UDP, self.make_endpoint(subscribers[0]), external, 0)
        self.probes.append((INSIDE, Packet(UDP, inside, send_packet(INSIDE, hairpin).source, 0)))
        echo = Packet(ICMP, self.make_endpoint(subscribers[1]), (SERVER[0], 0), 0, ECHO_REQUEST)
        reply = Packet(ICMP, echo.destination, send_packet(INSIDE, echo).source, 0, ECHO_REPLY)
        self.probes.append((OUTSIDE, reply))
        client, web_server = (STRANGER[0], self._next_port), parse_endpoint("100.64.0.1:8080")
        syn = make_segment(client, parse_endpoint("203.0.113.1:80"), OUTSIDE, SYN, 0, 0)
        assert send_packet(OUTSIDE, syn)
        self.probes.append((INSIDE, make_segment(web_server, client, INSIDE, SYN | ACK, 0, 1)))
        denied = make_segment(self.make_endpoint(subscribers[0]), (SERVER[0], 25), INSIDE, SYN, 0, 0)
        assert not send_packet(INSIDE, denied, timeout_s=DROP_TIMEOUT_S)
        self.probes.append((INSIDE, denied))
        self.end_connections(subscribers[1])

    def end_connections(self, subscriber):
        """One is terminated, and the others expire, so that their blocks are released."""
        inside = self.make_endpoint(subscriber)
        terminated = self.group.send_packet(INSIDE, Packet(UDP, inside, SERVER, 0)).source
        self.group.send_request(self.group.wait_for_primary(), command="connections", end=True,
                                inside=format_endpoint(inside))
        self.probes.append((OUTSIDE, Packet(UDP, SERVER, terminated, 0)))
        for owner in (subscriber, SUBSCRIBERS[-1]):
            for _ in range(26):  # More than the ports that a recovery quarantines.
                query = Packet(UDP, self.make_endpoint(owner), RESOLVER, 0)
                external = self.group.send_packet(INSIDE, query).source
            self.add_lookup(external)
        wait_until(lambda: not any(block["first_port"] <= external[1] <= block["last_port"]
                                   for block in self.group.describe_state()["subscribers"][-1]["blocks"]),
                   "block release")
        time.sleep(0.2)
        self.add_lookup(external)

    def wait_for_snapshots(self):
        def get_names(name):
            return set((self.group.directory / name / "state").glob("*.snapshot"))
        old_names = {name: get_names(name) for name in NODE_NAMES}
        wait_until(lambda: all(get_names(name) - old_names[name] for name in NODE_NAMES), "snapshot")

    def run_steps(self):
        group = self.group
        group.start_nodes("--bootstrap")
        group.wait_for_primary()
        self.send_traffic(SUBSCRIBERS[0:8])
        time.sleep(1)
        group.stop_nodes(signal.SIGKILL)
        group.start_nodes()
        group.recover_group()
        group.wait_for_primary()
        time.sleep(1)
        self.send_traffic(SUBSCRIBERS[4:12])
        self.wait_for_snapshots()  # An increment. The rest is only in the log.
        self.send_traffic(SUBSCRIBERS[2:6])
        group.write_config(SECOND_POLICY)
        group.run_command("reload")
        primary = group.wait_for_primary()
        group.nodes[primary].send_signal(signal.SIGSTOP)
        group.wait_for_primary(NODE_NAMES.replace(primary, ""))
        group.nodes[primary].send_signal(signal.SIGCONT)
        group.wait_for_primary()
        self.add_lookup(self.open_udp(parse_endpoint("100.64.0.2:5060"), SERVER))
        self.send_traffic(SUBSCRIBERS[0:15])
        time.sleep(0.5)
        # The crash may follow before the audit trails have this block, which the logs have.
        for _ in range(17):  # More than the reserved ports, whose blocks are in the trails.
            external = self.open_udp(self.make_endpoint(SUBSCRIBERS[-1]), SERVER)
        self.add_lookup(external)
        time.sleep(0.04)


def copy_data_directories(source, target):
    for name in NODE_NAMES:
        shutil.copytree(source / name, target / name, ignore=shutil.ignore_patterns("*.sock", "*reserve*"))


def write_fixture(program, output_directory, stop_signal):
    with (tempfile.TemporaryDirectory() as path, SyslogCollector(COLLECTORS[0]) as collector,
          LocalGroup(program, Path(path), FIRST_POLICY, COLLECTORS) as group):
        scenario = Scenario(group)
        scenario.run_steps()
        group.stop_nodes(stop_signal)
        copy_data_directories(group.directory, output_directory)
        due_events = set(collector.events)
        group.start_nodes()
        if stop_signal == signal.SIGKILL:
            group.recover_group()
        expected = group.describe_state()
        with SyslogCollector(COLLECTORS[1]) as late_collector:
            wait_until(lambda: late_collector.events, "export of the due events")
            time.sleep(5)
        # A crash loses the allocations that an earlier recovery has repeated, since no trail has them.
        expected["due_events"] = [[event] for event in sorted(due_events & set(late_collector.events))]
        print(f"{output_directory}: {len(expected['due_events'])} of {len(due_events)} events are due")
        expected["lookups"] = [[*query, group.look_up("a", *query)] for query in scenario.lookups]
        expected["packets"] = [[side, packet, group.translate_packet(side, packet, DROP_TIMEOUT_S)]
                               for side, packet in scenario.probes]
    text = json.dumps(expected, separators=(",", ":"))
    text = text.replace('],["', '],\n["').replace("]],[", "]],\n[")
    (output_directory / "expected.json").write_text(text + "\n")


if __name__ == "__main__":
    write_fixture(sys.argv[1], Path(sys.argv[2]) / "clean-stop", signal.SIGTERM)
    write_fixture(sys.argv[1], Path(sys.argv[2]) / "crash", signal.SIGKILL)
