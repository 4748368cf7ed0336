"""Three ftnat nodes with one directory, configuration file and admin socket each, as on separate machines.

The network end is promise_wire on a ring, or packet sockets on two bridges for port = "xdp"."""
import json
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

from namespaces import get_isolated_command

FTNAT = str(Path(os.environ.get("FTNAT", "build/release/ftnat")).resolve())
PROMISE_WIRE = str(Path(os.environ.get("PROMISE_WIRE", "build/release/tests/promise/promise_wire")).resolve())
IS_CONTROL = "--control" in sys.argv
INSIDE, OUTSIDE = 0, 1
ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
ENTRY_HEADER = struct.Struct("<qQHBBBBBB")
MAGIC = b"ftop"
DEFAULT_SETTINGS = {
    "nat.inside_prefixes": ["100.64.0.0/22"],
    "nat.external_prefixes": ["203.0.113.0/30"],
    "nat.max_connections": 50000,
    "datapath.worker_count": 1,
    "datapath.busy_poll_us": 0,
}
TUNNEL_SETTINGS = {"datapath.port": "tunnel", "gateway.port": "xdp", "tunnel.gateway": "192.0.2.140:7470"}


def wait_until(get_result, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return result


def run_shell(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def compute_checksum(data):
    total = int.from_bytes(data + b"\0" * (len(data) % 2), "big") % 0xFFFF
    return 0xFFFF - total


def build_packet(
    protocol, source, destination, serial, flags=0, sequence=0, acknowledgement=0, padding_bytes=0
):
    payload = b"\0" * padding_bytes + MAGIC + struct.pack("!I", serial)
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    if protocol == TCP:
        segment, offset = (
            struct.pack(
                "!HHIIBBHHH", source[1], destination[1], sequence, acknowledgement, 80, flags, 65535, 0, 0
            )
            + payload,
            16,
        )
    elif protocol == UDP:
        segment, offset = struct.pack("!HHHH", source[1], destination[1], 8 + len(payload), 0) + payload, 6
    else:  # flags is the ICMP type.
        segment, offset = struct.pack("!BBHHH", flags, 0, 0, source[1] or destination[1], 1) + payload, 2
    pseudo_header = b"" if protocol == ICMP else addresses + struct.pack("!HH", protocol, len(segment))
    segment = (
        segment[:offset]
        + struct.pack("!H", compute_checksum(pseudo_header + segment))
        + segment[offset + 2:]
    )
    header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(segment), 0, 0x4000, 64, protocol, 0) + addresses
    return header[:10] + struct.pack("!H", compute_checksum(header) % 0xFFFF) + header[12:] + segment


def parse_frame(frame):
    """Returns the serial number, source and destination of a frame from build_packet, or None."""
    if frame[12:14] != b"\x08\x00":
        return None
    packet = frame[14:14 + struct.unpack_from("!H", frame, 16)[0]]
    if packet[-8:-4] != MAGIC or (packet[9] == ICMP and packet[20] not in (0, 8)):
        return None
    ports = struct.unpack_from("!HH", packet, 20)
    if packet[9] == ICMP:
        identifier = struct.unpack_from("!H", packet, 24)[0]
        ports = (identifier, 0) if packet[20] == 8 else (0, identifier)
    return (
        struct.unpack("!I", packet[-4:])[0],
        (socket.inet_ntoa(packet[12:16]), ports[0]),
        (socket.inet_ntoa(packet[16:20]), ports[1]),
    )


class RingNetwork:
    def __init__(self, path, queue_count, steering, handle_frame):
        self.process = subprocess.Popen(
            [PROMISE_WIRE, path, str(queue_count), steering, os.devnull],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert os.read(self.process.stdout.fileno(), 1) == b"\n"
        self.queue_count, self.lock = queue_count, threading.Lock()
        threading.Thread(target=self.receive_frames, args=(handle_frame,), daemon=True).start()

    def receive_frames(self, handle_frame):
        data = b""
        while chunk := os.read(self.process.stdout.fileno(), 1 << 18):
            data, offset = data + chunk, 0
            while len(data) - offset >= ENTRY_HEADER.size:
                end = offset + ENTRY_HEADER.size + ENTRY_HEADER.unpack_from(data, offset)[2]
                if end > len(data):
                    break
                handle_frame(data[offset + ENTRY_HEADER.size:end])
                offset = end
            data = data[offset:]

    def send_packets(self, packets, node_index=None):
        entries = b"".join(
            ENTRY_HEADER.pack(
                0,
                0,
                len(packet) + 14,
                flow_hash % 256,
                node_index is not None,
                flow_hash % self.queue_count,
                node_index or 0,
                side,
                0,
            )
            + b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0"
            + packet
            for side, flow_hash, packet in packets
        )
        with self.lock:
            self.process.stdin.write(entries)
            self.process.stdin.flush()

    def close(self):
        self.process.kill()
        self.process.wait()


class SegmentNetwork:
    """One network namespace for each node, on the bridges inside, outside and peers. This object is both
    routers."""

    ROUTER_ADDRESSES, GROUP_ADDRESSES = ("192.0.2.2", "198.51.100.2"), ("192.0.2.1", "198.51.100.1")

    def __init__(self, handle_frame):
        run_shell(
            "mount -t tmpfs tmpfs /run && sysctl -qe net.ipv6.conf.default.disable_ipv6=1"
            " net.bridge.bridge-nf-call-iptables=0"
        )
        for bridge in ("inside", "outside", "peers"):
            run_shell(f"ip link add {bridge} up type bridge mcast_snooping 0")
        for index, name in enumerate("abc"):
            self.add_machine(name, f"192.0.2.{129 + index}")
        self.arp_senders = set()
        self.sockets, self.group_macs, self.router_macs = (
            [],
            [None, None],
            [bytes([2, 0, 0, 0, 9, side]) for side in (INSIDE, OUTSIDE)],
        )
        for side, bridge in enumerate(("inside", "outside")):
            run_shell(
                f"ip link add r-{bridge} up mtu 3000 master {bridge} type veth peer name router{side} mtu"
                f" 3000 address 02:00:00:00:09:0{side} && ip link set router{side} up"
            )
            self.sockets.append(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)))
            self.sockets[-1].setsockopt(socket.SOL_SOCKET, 33, 1 << 25)  # SO_RCVBUFFORCE.
            self.sockets[-1].bind((f"router{side}", 0))
            run_shell(
                f"nft 'table netdev heartbeats{side} {{ chain c {{ type filter hook egress device"
                f" r-{bridge} priority 0; ether type 0x88b5 drop; }}; }}'"
            )
        threading.Thread(target=self.receive_frames, args=(handle_frame,), daemon=True).start()

    def add_machine(self, name, address):
        run_shell(
            f"ip netns add {name} && ip netns exec {name} sysctl -qe net.ipv6.conf.default.disable_ipv6=1 &&"
            f" ip -n {name} link set lo up"
        )
        for index, bridge in enumerate(("inside", "outside", "peers")):
            queues = "numrxqueues 4 numtxqueues 4"
            run_shell(
                f"ip link add {name}-{bridge} up master {bridge} {queues} type veth peer name"
                f" {bridge} address 02:00:00:00:{ord(name):x}:0{index} {queues} netns {name} && ip -n"
                f" {name} link set {bridge} up"
            )
        run_shell(f"ip -n {name} address add {address}/25 dev peers")

    def receive_frames(self, handle_frame):
        while True:
            for ready in select.select(self.sockets, [], [])[0]:
                side, (frame, address) = self.sockets.index(ready), ready.recvfrom(4096)
                if address[2] == socket.PACKET_OUTGOING:
                    continue
                if frame[12:14] != b"\x08\x06":
                    handle_frame(frame)
                    continue
                self.arp_senders.add(socket.inet_ntoa(frame[28:32]))
                if socket.inet_ntoa(frame[28:32]) == self.GROUP_ADDRESSES[side]:
                    self.group_macs[side] = frame[22:28]
                if frame[21] == 1 and socket.inet_ntoa(frame[38:42]) == self.ROUTER_ADDRESSES[side]:
                    ready.send(
                        frame[22:28]
                        + self.router_macs[side]
                        + frame[12:21]
                        + b"\2"
                        + self.router_macs[side]
                        + frame[38:42]
                        + frame[22:32]
                    )

    def send_packets(self, packets, node_index=None):
        for side, _, packet in packets:
            mac = (
                self.group_macs[side]
                if node_index is None
                else bytes([2, 0, 0, 0, ord("a") + node_index, side])
            )
            self.sockets[side].send((mac or b"\2\0\0\0\0\1") + self.router_macs[side] + b"\x08\0" + packet)

    def resolve_address(self, address):
        """Returns whether the outside router gets an answer to three ARP requests for address."""
        self.arp_senders.discard(address)
        for _ in range(3):
            self.sockets[OUTSIDE].send(
                b"\xff" * 6
                + self.router_macs[OUTSIDE]
                + b"\x08\x06\0\1\x08\0\6\4\0\1"
                + self.router_macs[OUTSIDE]
                + socket.inet_aton(self.ROUTER_ADDRESSES[OUTSIDE])
                + b"\0" * 6
                + socket.inet_aton(address)
            )
            if wait_until(lambda: address in self.arp_senders, 0.5):
                return True
        return False

    def close(self):
        pass


class Flow:
    def __init__(self, protocol, inside, remote):
        self.protocol, self.inside, self.remote, self.external = (
            protocol,
            inside,
            (remote[0], 0) if protocol == ICMP else remote,
            None,
        )
        self.sequences = [hash((inside[1], side)) % 2**31 for side in (INSIDE, OUTSIDE)]


def create_flows(
    count,
    first_subscriber=1,
    first_port=10000,
    protocols=(TCP, UDP),
    subscriber_count=50,
    remote=("198.18.0.9", 443),
):
    def get_address(index):
        return socket.inet_ntoa(struct.pack("!I", 0x64400000 + first_subscriber + index % subscriber_count))

    return [
        Flow(
            protocols[(index + index // subscriber_count) % len(protocols)],
            (get_address(index), first_port + index // subscriber_count),
            remote,
        )
        for index in range(count)
    ]


class Group:
    def __init__(self, settings=None, tables="", port="ring"):
        self.directory = Path(tempfile.mkdtemp(dir=os.environ["CASE_DIRECTORY"]))
        self.settings = {
            **DEFAULT_SETTINGS,
            "replication.key_file": str(self.directory / "group.key"),
            **(settings or {}),
        }
        self.tables, self.port, self.program = tables, port, FTNAT
        self.processes, self.emitted, self.duplicate_count, self.serials = {}, {}, 0, iter(range(1, 2**32))
        hosts = [f"192.0.2.{129 + index}" if port == "xdp" else f"127.0.0.{11 + index}" for index in range(3)]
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
        if port == "xdp":
            self.settings = {"datapath.port": "xdp", "datapath.xdp.switch_filter": False, **self.settings}
            for side, name in enumerate(("inside", "outside")):
                self.settings.update(
                    {
                        f"datapath.xdp.{name}.interface": name,
                        f"datapath.xdp.{name}.address": SegmentNetwork.GROUP_ADDRESSES[side] + "/26",
                        f"datapath.xdp.{name}.gateway": SegmentNetwork.ROUTER_ADDRESSES[side],
                    }
                )
            self.network = SegmentNetwork(self.handle_frame)
        else:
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

    def format_config(self):
        def format_keys(keys):
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())

        return (
            format_keys(self.settings)
            + self.tables
            + "".join("[[node]]\n" + format_keys(node) for node in self.nodes.values())
        )

    def write_config(self, settings=None, names="abc"):
        self.settings.update(settings or {})
        for name in names:
            (self.directory / name).mkdir(exist_ok=True)
            (self.directory / name / "new.toml").write_text(self.format_config())
            os.rename(self.directory / name / "new.toml", self.get_config_path(name))

    def start_nodes(self, names, *options):
        for name in names:
            prefix = ["nsenter", f"--net=/run/netns/{name}"] if self.port == "xdp" else []
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        *prefix,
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

    def start_gateway(self):
        """Needs port = "xdp" and TUNNEL_SETTINGS. The process and its network namespace are named g."""
        if "g" not in self.processes:
            self.network.add_machine("g", "192.0.2.140")
        self.write_config(names="g")
        with open(self.directory / "g.log", "a") as log:
            self.processes["g"] = subprocess.Popen(
                [
                    "nsenter",
                    "--net=/run/netns/g",
                    self.program,
                    "gateway",
                    "--config",
                    self.get_config_path("g"),
                ],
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


class Load:
    """Sends packets of established flows in both directions, and opens UDP flows, until stop_load."""

    def __init__(self, group, flows, first_port=30000, interval_s=0.005):
        self.group, self.flows, self.sent, self.new_flows, self.is_running = group, flows, [], [], True
        self.thread = threading.Thread(target=self.send_load, args=(first_port, interval_s), daemon=True)
        self.thread.start()

    def send_load(self, first_port, interval_s):
        index = 0
        while self.is_running:
            index += 1
            flow, new_flow = self.flows[index % len(self.flows)], Flow(
                UDP, (f"100.64.2.{index % 250}", first_port + index // 250), ("198.18.0.9", 443)
            )
            for side in (INSIDE, OUTSIDE):
                self.sent.append((time.time(), self.group.send_packets([flow], side)[0], flow, side))
            self.new_flows.append((time.time(), self.group.send_packets([new_flow], INSIDE)[0], new_flow))
            time.sleep(interval_s)

    def stop_load(self):
        """Returns the sending times of the lost packets, the count of wrong translations, and the flows
        that opened."""
        self.is_running = False
        self.thread.join()
        time.sleep(1)
        emitted, opened = self.group.emitted, []
        for time_s, serial, flow in self.new_flows:
            if serial in emitted:
                flow.external, flow.open_time_s = emitted[serial][0], time_s
                opened.append(flow)
        wrong_count = sum(
            serial in emitted
            and emitted[serial]
            != ((flow.external, flow.remote) if side == INSIDE else (flow.remote, flow.inside))
            for _, serial, flow, side in self.sent
        )
        return (
            sorted(entry[0] for entry in self.sent + self.new_flows if entry[1] not in emitted),
            wrong_count,
            opened,
        )


def run_case(check_case):
    """Runs check_case in new namespaces. It returns whether the bug shows, and the line of result."""
    if "CASE_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory() as directory:
            code = subprocess.run(
                get_isolated_command(),
                env={**os.environ, "CASE_DIRECTORY": directory},
            ).returncode
        sys.exit({0: 0, 10: 1}.get(code, 2))
    try:
        run_shell("ip link set lo up && mount -t tmpfs tmpfs /dev/shm")
        has_bug, result = check_case()
        print(("FAIL: " if has_bug else "pass: ") + result, flush=True)
        os._exit(10 if has_bug else 0)
    except Exception as error:
        traceback.print_exc()
        print(f"harness error: {error!r}", flush=True)
        os._exit(2)
