"""Three ftnat nodes with one directory, configuration file and admin socket each, as on separate machines.

The network end is promise_wire on a ring."""
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from operator_harness import (
    ACK,
    DEFAULT_SETTINGS,
    FTNAT,
    ICMP,
    INSIDE,
    OUTSIDE,
    PROMISE_WIRE,
    RingNetwork,
    SYN,
    build_packet,
    parse_frame,
    run_shell,
    wait_until,
)


def format_address(value):
    return socket.inet_ntoa(struct.pack("!I", value))


def format_static_mappings(count, external_address=0xCB007100, first_inside_port=1):
    """Returns count mappings with external ports below 1024, on as many addresses as they need."""
    return "".join(
        f'[[nat.static_mapping]]\nprotocol = "{("tcp", "udp")[index % 2]}"\ninside ='
        f' "100.64.3.{index // 2 % 250}:{first_inside_port + index // 500}"\nexternal ='
        f' "{format_address(external_address + index // 2000)}:{1 + index // 2 % 1000}"\n'
        for index in range(count)
    )


class GeneratorNetwork:
    """A C++ program from this directory on promise_wire's pipes. It answers each command with one line of
    JSON."""

    def __init__(self, settings, source_name, *arguments):
        program = Path(os.environ["CASE_DIRECTORY"]) / source_name
        if not program.exists():
            run_shell(f"g++ -std=c++20 -O2 -o {program} {Path(__file__).resolve().parent / source_name}.cpp")
        queue_count = str(settings["datapath.worker_count"])
        self.wire = subprocess.Popen(
            [
                PROMISE_WIRE,
                settings["datapath.ring_file"],
                queue_count,
                settings.get("datapath.steering", "primary"),
                os.devnull,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        assert self.wire.stdout.read(1) == b"\n", "promise_wire did not start"
        descriptors = [self.wire.stdin.fileno(), self.wire.stdout.fileno()]
        self.process = subprocess.Popen(
            [program, *map(str, descriptors), queue_count, *map(str, arguments)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=descriptors,
            bufsize=0,
        )
        self.lock = threading.Lock()

    def send_command(self, command):
        with self.lock:
            self.process.stdin.write(command.encode() + b"\n")
            return json.loads(self.process.stdout.readline())

    def close(self):
        for process in (self.process, self.wire):
            process.kill()
            process.wait()


class Group:
    def __init__(self, settings=None, tables="", node_settings=None):
        self.node_settings = node_settings or {}
        self.directory = Path(tempfile.mkdtemp(dir=os.environ["CASE_DIRECTORY"]))
        self.settings = {
            **DEFAULT_SETTINGS,
            "replication.key_file": str(self.directory / "group.key"),
            **(settings or {}),
        }
        self.tables, self.program = tables, FTNAT
        self.processes, self.emitted, self.duplicate_count, self.serials = {}, {}, 0, iter(range(1, 2**32))
        hosts = [f"127.0.0.{11 + index}" for index in range(3)]
        self.nodes = {
            name: {
                "name": name,
                "address": f"{hosts[index]}:{7471 + index}",
                "data_directory": f"data-{name}",
                "metrics_address": f"127.0.0.1:{9471 + index}",
            }
            for index, name in enumerate("abc")
        }
        subprocess.run([FTNAT, "keygen", self.directory / "group.key"], check=True, capture_output=True)
        self.settings["datapath.ring_file"] = f"/dev/shm/{self.directory.name}.ring"
        self.start_ring()
        self.write_config()

    def start_ring(self):
        self.network = RingNetwork(
            self.settings["datapath.ring_file"],
            self.settings["datapath.worker_count"],
            self.settings.get("datapath.steering", "primary"),
            self.handle_frame,
        )

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        for name in self.processes if error_type or os.environ.get("PRINT_LOGS") else []:
            print(f"Log of {name}:", *self.read_log(name).splitlines()[-25:], sep="\n  ")
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.network.close()
        Path(self.settings.get("datapath.ring_file", self.directory / "none")).unlink(missing_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def handle_frame(self, frame):
        if packet := parse_frame(frame):
            self.duplicate_count += packet[0] in self.emitted
            self.emitted[packet[0]] = packet[1:]

    def get_config_path(self, name):
        return self.directory / name / "ftnat.toml"

    def get_data_directory(self, name):
        return self.directory / name / self.nodes[name]["data_directory"]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def format_config(self, name):
        def format_keys(keys):
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())

        return (
            format_keys({**self.settings, **self.node_settings.get(name, {})})
            + self.tables
            + "".join("[[node]]\n" + format_keys(node) for node in self.nodes.values())
        )

    def write_config(self, settings=None, names="abc"):
        self.settings.update(settings or {})
        for name in names:
            (self.directory / name).mkdir(exist_ok=True)
            (self.directory / name / "new.toml").write_text(self.format_config(name))
            os.rename(self.directory / name / "new.toml", self.get_config_path(name))

    def start_nodes(self, names, *options):
        for name in names:
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        self.program,
                        "run",
                        "--config",
                        self.get_config_path(name),
                        "--node",
                        self.nodes[name]["name"],
                        *options,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def stop_nodes(self, names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        return [self.processes[name].wait(130) for name in names]

    def bootstrap_group(self):
        self.start_nodes("abc", "--bootstrap")
        return self.wait_for_protection()

    def send_request(self, name, command, timeout_s=10, **members):
        """Returns the lines of the reply; the last has "ok" or "error"."""
        try:
            with socket.socket(socket.AF_UNIX) as client:
                client.settimeout(timeout_s)
                client.connect(str(self.get_data_directory(name) / "admin.sock"))
                client.sendall(json.dumps({"command": command, **members}).encode() + b"\n")
                return [json.loads(line) for line in client.makefile()] or [{"error": "no reply"}]
        except (OSError, ValueError) as error:
            return [{"error": repr(error)}]

    def get_status(self, name):
        return self.send_request(name, "status", 1)[-1]

    def find_primary(self, needs_protection=True):
        for name in self.nodes:
            status = self.get_status(name)
            if status.get("is_serving") and (status["is_protected"] or not needs_protection):
                return name

    def describe_nodes(self):
        return {
            name: (process.poll(), *(self.get_status(name).get(key) for key in ("role", "epoch", "reason")))
            for name, process in self.processes.items()
            if name in self.nodes
        }

    def wait_for_protection(self, timeout_s=30):
        if primary := wait_until(self.find_primary, timeout_s):
            return primary
        raise TimeoutError(f"the group is not protected after {timeout_s} s: {self.describe_nodes()}")

    def run_command(self, host, *arguments):
        """Runs an operator command with the configuration file of host."""
        return subprocess.run(
            [self.program, *arguments, "--config", self.get_config_path(host)],
            capture_output=True,
            text=True,
            errors="replace",
        )

    def get_metrics(self, name):
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{self.nodes[name]['metrics_address']}/metrics", timeout=5)
            .read()
            .decode()
        )
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in text.splitlines()
            if line and line[0] != "#"
        }

    def look_up(self, host, endpoint, time_s):
        """Returns the exit code, the set of subscribers and the warnings."""
        result = self.run_command(host, "lookup", "%s:%d" % endpoint, "--at", f"{time_s:.3f}", "--json")
        reply = json.loads(result.stdout) if result.stdout.startswith("{") else {"warnings": [result.stderr]}
        return (
            result.returncode,
            {holding["subscriber"] for holding in reply.get("holdings", [])},
            reply.get("warnings"),
        )

    def send_packets(self, flows, side, flags=ACK, node_index=None, padding_bytes=0):
        """Sends one packet of each flow, and returns their serial numbers."""
        serials, packets = [next(self.serials) for _ in flows], []
        for serial, flow in zip(serials, flows):
            endpoints = (flow.inside, flow.remote) if side == INSIDE else (flow.remote, flow.external)
            packet = build_packet(
                flow.protocol,
                *endpoints,
                serial,
                (8, 0)[side] if flow.protocol == ICMP else flags,
                (flow.sequences[side] + (0 if flags & SYN else 9)) % 2**32,
                (flow.sequences[1 - side] + 9) % 2**32 if flags & ACK else 0,
                padding_bytes,
            )
            packets.append((side, flow.inside[1] + packet[15], packet))
        self.network.send_packets(packets, node_index)
        return serials

    def exchange_packets(self, flows, side, flags=ACK, timeout_s=1.0, **options):
        """Returns the source and destination of each flow's emitted packet, or None."""
        serials = []
        for start in range(0, len(flows), 200):
            serials += self.send_packets(flows[start:start + 200], side, flags, **options)
            time.sleep(0.003)
        wait_until(lambda: all(serial in self.emitted for serial in serials), timeout_s)
        return [self.emitted.get(serial) for serial in serials]

    def open_flows(self, flows):
        """Opens the flows, with three attempts for each packet, and returns those that opened."""
        for side, flags in ((INSIDE, SYN), (OUTSIDE, SYN | ACK), (INSIDE, ACK)):
            pending = flows
            for _ in range(3):
                results = self.exchange_packets(pending, side, flags)
                for flow, result in zip(pending, results):
                    if result and flags == SYN:
                        flow.external, flow.open_time_s = result[0], time.time()
                pending = [flow for flow, result in zip(pending, results) if not result]
            failed = set(pending)
            flows = [flow for flow in flows if flow not in failed]
        return flows

    def find_broken_flows(self, flows):
        """The flows that fail to pass with their translation in three attempts. Inbound is first, since it
        creates no mapping."""
        broken = set()
        for side in (OUTSIDE, INSIDE):
            pending = [flow for flow in flows if flow not in broken]
            for _ in range(3):
                results = self.exchange_packets(pending, side, timeout_s=0.8)
                pending = [
                    flow
                    for flow, result in zip(pending, results)
                    if result
                    != ((flow.external, flow.remote) if side == INSIDE else (flow.remote, flow.inside))
                ]
            broken.update(pending)
        return list(broken)


class BulkGroup(Group):
    """A group whose traffic comes from bulk_flows.cpp."""

    def start_ring(self):
        self.network = GeneratorNetwork(self.settings, "bulk_flows")

    def define_flows(
        self,
        flow_set,
        first_subscriber,
        subscriber_count,
        port_count,
        remote_count=1,
        first_port=1024,
        remote_port=4000,
    ):
        self.network.send_command(
            "define"
            f" {flow_set} {first_subscriber} {subscriber_count} {first_port} {port_count}"
            f" {remote_count} {remote_port}"
        )

    def send_flows(self, flow_set, side, packet_rate=50000, attempt_count=3):
        return self.network.send_command(f"send {flow_set} {side} {packet_rate} {attempt_count}")

    def start_probes(self, rate=200):
        self.network.send_command(f"probe {rate}")

    def read_probes(self):
        return self.network.send_command("statistics")

    def summarize_nodes(self):
        statuses = {name: self.get_status(name) for name in self.nodes}
        return {
            name: (
                *(
                    status.get(key)
                    for key in ("role", "epoch", "table_entries", "snapshot_fetches", "state_divergences")
                ),
                status.get("pool", {}).get("used_blocks"),
                {reason: count for reason, count in status.get("drops", {}).items() if count},
            )
            for name, status in statuses.items()
        }
