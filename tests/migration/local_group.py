"""Three nodes on loopback with a ring port, and what they say about their state."""
import json
import os
import random
import select
import signal
import socket
import subprocess
import time
from ipaddress import IPv4Address
from pathlib import Path

from frames import ENTRY_HEADER, Packet, build_frame, get_pseudo_header_sum, insert_checksum, parse_frame
from frames import TCP, split_entries

NODE_NAMES = "abc"
FIRST_PORT = 27471  # Below the ephemeral UDP and TCP ports.
WAIT_TIMEOUT_S = 60
SUBSCRIBERS = [f"100.64.0.{index}" for index in range(1, 17)]
FIRST_POLICY = """
external_prefixes = ["203.0.113.1", "203.0.113.2", "203.0.113.3"]
static_mapping = [{protocol = "tcp", inside = "100.64.0.1:8080", external = "203.0.113.1:80"},
                  {protocol = "udp", inside = "100.64.0.16:9", external = "203.0.113.1:9"}]
[firewall]
rule = [{action = "deny", direction = "outbound", protocol = "tcp", destination_ports = 25}]
"""
# Drains 203.0.113.3, replaces a static mapping and resets the rules' counters.
SECOND_POLICY = """
external_prefixes = ["203.0.113.1", "203.0.113.2", "203.0.113.9"]
static_mapping = [{protocol = "tcp", inside = "100.64.0.1:8080", external = "203.0.113.1:80"},
                  {protocol = "udp", inside = "100.64.0.2:5060", external = "203.0.113.9:5060"}]
[firewall]
rule = [{action = "allow", sources = ["100.64.0.4/31"], destination_ports = 26},
        {action = "deny", direction = "outbound", protocol = "tcp", destination_ports = ["25-26"]}]
"""


def format_config(policy, host, collectors):
    nodes = "".join(f'[[node]]\nname = "{name}"\naddress = "{host}:{port}"\nmetrics_address = ""\n'
                    f'data_directory = "{name}"\n' for port, name in enumerate(NODE_NAMES, FIRST_PORT))
    return f"""
replication = {{lease_ms = 500, worker_stall_timeout_ms = 10000, disk_snapshot_interval_s = 12}}
datapath = {{worker_count = 2, busy_poll_us = 0}}
telemetry = {{audit_retention_days = 36500, syslog_collector = {json.dumps(collectors)}}}
[nat]
inside_prefixes = "100.64.0.0/24"
exempt_destinations = "192.0.2.0/24"
filtering = "endpoint_independent"
port_block_size = 8
max_connections = 5000
max_connection_rate_per_subscriber = 1000
timeouts = {{tcp_transitory = 1000, tcp_closed = 2000, udp = 3000, icmp = 4000, dns = 0.2, \
port_block_quarantine = 0.2}}
{policy}{nodes}"""


def wait_until(predicate, description):
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (result := predicate()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"no {description} within {WAIT_TIMEOUT_S} s")
        time.sleep(0.02)
    return result


def parse_endpoint(text):
    address, port = text.split(":")
    return int(IPv4Address(address)), int(port)


def format_endpoint(endpoint):
    return f"{IPv4Address(endpoint[0])}:{endpoint[1]}"


def add_window_scale(frame, packet, shift_count):
    """Turns the first four bytes of a TCP payload into the option."""
    segment = frame[34:46] + b"\x60" + frame[47:50] + bytes([0, 0, 0, 0, 1, 3, 3, shift_count]) + frame[58:]
    segment = insert_checksum(segment, 16, get_pseudo_header_sum(
        TCP, packet.source[0], packet.destination[0], len(segment)))
    return frame[:34] + segment


class LocalGroup:
    """`program` is in a build directory that also has tests/promise/promise_wire."""

    def __init__(self, program, directory, policy, collectors=()):
        self.program, self.directory, self._collectors = Path(program), directory, collectors
        self.config_path = directory / "group.toml"
        self.nodes = {}
        self._host = IPv4Address("127.1.0.1") + random.randrange(0xF00000)  # Keeps parallel tests apart.
        self._serial = 0
        self._received = b""
        self.write_config(policy)
        subprocess.run([program, "keygen", directory / "group.key"], check=True, capture_output=True)
        self._wire = subprocess.Popen(
            [self.program.parent / "tests/promise/promise_wire", directory / "group.ring", "2", "primary",
             os.devnull],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self._wire.stdout.read(1) == b"\n"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.nodes.values(), self._wire]:
            process.kill()
            process.wait()

    def write_config(self, policy):
        self.config_path.write_text(format_config(policy, self._host, self._collectors))

    def start_nodes(self, *arguments, names=NODE_NAMES, launcher=()):
        for name in names:
            with open(self.directory / f"{name}.log", "a") as log:
                self.nodes[name] = subprocess.Popen(
                    [*launcher, self.program, "run", "--config", self.config_path, "--node", name,
                     *arguments], stdout=log, stderr=log)

    def stop_nodes(self, signal_number):
        for process in self.nodes.values():
            process.send_signal(signal_number)
        for process in self.nodes.values():
            assert process.wait(WAIT_TIMEOUT_S) == (0 if signal_number == signal.SIGTERM else -signal_number)

    def run_command(self, *arguments, check=True):
        result = subprocess.run([self.program, *arguments, "--config", self.config_path], capture_output=True,
                                text=True, timeout=WAIT_TIMEOUT_S)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def send_request(self, name, **request):
        """Returns the lines of the reply."""
        with socket.socket(socket.AF_UNIX) as client:
            client.settimeout(WAIT_TIMEOUT_S)
            client.connect(str(self.directory / name / "admin.sock"))
            client.sendall(json.dumps(request).encode() + b"\n")
            lines = []
            for line in client.makefile():
                lines.append(json.loads(line))
                assert "error" not in lines[-1], lines[-1]
                if lines[-1].pop("ok", False):
                    return lines
        raise ConnectionError("the reply is incomplete")

    def get_status(self, name):
        assert self.nodes[name].poll() is None, (self.directory / f"{name}.log").read_text()
        try:
            return self.send_request(name, command="status")[0]
        except OSError:
            return {}

    def wait_for_primary(self, names=NODE_NAMES):
        def find_primary():
            statuses = [self.get_status(name) for name in names]
            if names == NODE_NAMES and not all(status.get("is_protected") for status in statuses):
                return None
            return next((status["node"] for status in statuses if status.get("is_serving")), None)
        return wait_until(find_primary, "primary")

    def recover_group(self):
        def has_peers(name):
            return [peer["is_reachable"] for peer in self.get_status(name).get("peers", [])] == [True, True]
        wait_until(lambda: all(map(has_peers, NODE_NAMES)), "peers")
        self.run_command("recover")

    def send_packet(self, side, packet, window_scale=None, timeout_s=10):
        """Returns the packet as it is emitted, or None."""
        self._serial += 1
        packet = Packet(*packet)._replace(serial=self._serial)
        frame = build_frame(packet)
        if window_scale is not None:
            frame = add_window_scale(frame, packet, window_scale)
        header = ENTRY_HEADER.pack(0, 0, len(frame), 0, False, self._serial % 2, 0, side, 0)
        self._wire.stdin.write(header + frame)
        while select.select([self._wire.stdout], [], [], timeout_s)[0]:
            entries, self._received = split_entries(self._received + self._wire.stdout.read(65536))
            for *_, emitted_frame in entries:
                if (emitted := parse_frame(emitted_frame)) and emitted.serial % 2**32 == self._serial:
                    return emitted
        return None

    def translate_packet(self, side, packet, timeout_s):
        emitted = self.send_packet(side, packet, timeout_s=timeout_s)
        return emitted and [format_endpoint(emitted.source), format_endpoint(emitted.destination)]

    def describe_state(self):
        """A connection is a row of the protocol, three endpoints, the state and the seconds left."""
        primary = self.wait_for_primary()
        status = self.get_status(primary)
        keys = ["protocol", "inside", "external", "remote", "state", "expires_in_s"]
        return {
            "connections": sorted([line[key] for key in keys]
                                  for line in self.send_request(primary, command="connections")[:-1]),
            "subscribers": [self.send_request(primary, command="subscriber", address=address)[0]
                            for address in SUBSCRIBERS],
            "pool": status["pool"], "firewall_hits": status["firewall_hits"]}

    def look_up(self, name, endpoint, wall_time):
        """Returns the exit code, and each holder with the times of the allocation and the release."""
        result = self.run_command("lookup", endpoint, "--at", wall_time, "--node", name, "--json",
                                  check=False)
        return [result.returncode, [[holding[key] for key in ("subscriber", "allocated_at", "released_at")]
                                    for holding in json.loads(result.stdout)["holdings"]]]
