"""A group of three `ftnat run` processes on veth interfaces, on a shared segment or behind BIRD routers.

segment: client - access -+- a, b, c -+- border - server (the host `near` is on the inside segment) routed:
client - access - inside1, inside2 - a, b, c - outside1, outside2 - border - server

Run from the root of a built checkout. Everything is in new network, mount and PID namespaces.
"""
import contextlib
import ctypes
import json
import os
import select
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from namespaces import get_isolated_command

FTNAT = os.path.abspath(os.environ.get("FTNAT", "build/release/ftnat"))
ROUTED_DIRECTORY = Path("packaging/routed").resolve()
NODES = ("a", "b", "c")
SIDES = ("inside", "outside")
ROUTERS = {side: (f"{side}1", f"{side}2") for side in SIDES}
EDGES = {"inside": "access", "outside": "border"}
EDGE_SUBNETS = {"inside": "100.64.0", "outside": "198.51.100"}
POOL = "203.0.113.0/29"
SERVER = "192.0.2.10"
CLIENTS = [f"100.64.{64 + index % 2}.{10 + index}" for index in range(32)]
IS_CONTROL = "--control" in sys.argv


def wait_until(get_result, description, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.02)
    return result


def run_main(run_case):
    """run_case(directory) returns (has_bug, summary). Exits with 1 for a bug, 0 for none, 2 for an
    exception."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            get_isolated_command(),
        )
    directory = Path(tempfile.mkdtemp(prefix="ftnat-"))
    try:
        subprocess.check_call(f"mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs {directory}", shell=True)
        has_bug, summary = run_case(directory)
        exit_code, summary = int(has_bug), f"{'FAIL' if has_bug else 'PASS'}: {summary}"
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS ERROR: {error}"
    if output_directory := os.environ.get("LOG_DIRECTORY"):
        os.makedirs(output_directory, exist_ok=True)
        for path in directory.glob("*.log"):
            shutil.copy(path, output_directory)
    subprocess.call(["umount", "--lazy", directory])
    shutil.rmtree(directory, ignore_errors=True)  # A node may have created its directory again.
    print(summary, flush=True)
    os._exit(exit_code)  # The kernel ends the other processes of the PID namespace.


def list_threads(process):
    """The ID and name of each thread, in order of creation."""
    threads = []
    for path in Path(f"/proc/{process.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread of an admin client has ended.
            threads.append((int(path.name), (path / "comm").read_text().strip()))
    return sorted(threads)


@contextlib.contextmanager
def stall_thread(thread_id):
    """Stops one thread of a child process with ptrace, for the duration of the context."""
    seize, interrupt, detach, wait_for_any_thread = 0x4206, 0x4207, 17, 0x40000000
    library = ctypes.CDLL(None, use_errno=True)
    for request in (seize, interrupt):
        if library.ptrace(request, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(thread_id, wait_for_any_thread)
    try:
        yield
    finally:
        library.ptrace(detach, thread_id, None, None)


def count_losses(report):
    return report["lost_outbound"] + report["lost_inbound"] + report["lost_first"]


class Recorder:
    def __init__(
        self,
        network,
        flow_count=64,
        packet_rate=4000,
        payload_bytes=64,
        new_flow_rate=50,
        host="client",
        addresses=CLIENTS,
        port=9000,
    ):
        program = network.directory / "recorder"
        if network.compiler.wait() != 0:
            raise RuntimeError("cannot compile recorder.cpp")
        arguments = [
            program,
            f"/run/netns/{host}",
            "/run/netns/server",
            SERVER,
            port,
            flow_count,
            packet_rate,
            payload_bytes,
            new_flow_rate,
            *addresses,
        ]
        self.process = subprocess.Popen(
            list(map(str, arguments)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        if not select.select([self.process.stdout], [], [], 30)[0] or not self.process.stdout.readline():
            raise RuntimeError("the recorder's flows did not open within 30 s")

    def get_report(self, origin_s=0.0):
        """The packets since the previous call. Loss times are relative to origin_s, a monotonic time."""
        print(file=self.process.stdin, flush=True)
        report = json.loads(self.process.stdout.readline())
        for key in ("first_loss_s", "last_loss_s"):
            report[key] = round(report[key] - origin_s, 3) if report[key] else None
        return report


def format_report(report):
    return " ".join(f"{key}={value}" for key, value in report.items() if value)


class Network:
    def __init__(self, directory, router_names, ports):
        """ports has (host, link, bridge) for each port HOST-LINK of the namespace `switch`."""
        self.directory, self.nodes, self.config_path = directory, {}, directory / "ftnat.toml"
        self.compiler = subprocess.Popen(
            ["g++", "-O2", "-o", directory / "recorder", Path(__file__).with_name("recorder.cpp")]
        )
        for host in ("switch", "client", "near", "server", *router_names, *NODES):
            subprocess.check_call(["ip", "netns", "add", host])
            self.run(
                host,
                (
                    "sysctl -qe net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-iptables=0"
                    f" net.ipv4.ip_forward={int(host in router_names)} net.ipv4.fib_multipath_hash_policy=3"
                    " net.ipv4.fib_multipath_hash_fields=55 net.ipv4.ip_nonlocal_bind=1"
                    f" net.ipv4.fib_multipath_hash_seed={sum(host.encode())}"
                ),
            )
        ports = [*ports, *((name, "peers", "peers") for name in NODES)]
        queues = "numrxqueues 2 numtxqueues 2"
        self.configure(
            "switch",
            *(f"link add {name} up type bridge mcast_snooping 0" for name in {p[2] for p in ports}),
            *(
                f"link add {host}-{link} up master {bridge} {queues} type veth peer name {link}"
                f" address 02:00:00:00:01:{index:02x} {queues} netns {host}"
                for index, (host, link, bridge) in enumerate(ports)
            ),
        )
        for host, link, _ in ports:
            self.configure(host, "link set lo up", f"link set {link} up")
            if host in NODES and link in SIDES:
                self.run("switch", f"ethtool -K {host}-{link} tx off txvlan off tx-vlan-stag-hw-insert off")
        self.configure(
            "access",
            "link add lan up type veth peer name lan netns client",
            "address add 100.64.64.1/23 dev lan",
        )
        self.configure(
            "border",
            "link add lan up type veth peer name lan netns server",
            "address add 192.0.2.1/24 dev lan",
        )
        self.configure(
            "client",
            "link set lo up",
            "link set lan up",
            *(f"address add {a}/23 dev lan" for a in CLIENTS),
            "route add default via 100.64.64.1",
        )
        self.configure(
            "server",
            "link set lo up",
            "link set lan up",
            f"address add {SERVER}/24 dev lan",
            "address add 192.0.2.11/24 dev lan",
            "route add default via 192.0.2.1",
        )

    def run(self, host, command, input_text="", check=True):
        result = subprocess.run(
            ["nsenter", f"--net=/run/netns/{host}", *shlex.split(command)],
            input=input_text,
            capture_output=True,
            text=True,
            timeout=60,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"`{command}` on {host} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result.stdout

    def configure(self, host, *commands):
        self.run(host, "ip -batch -", "\n".join(commands) + "\n")

    def start(self, host, command, log_name):
        with open(self.directory / f"{log_name}.log", "ab") as log:
            return subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{host}", *shlex.split(command)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def start_group(self, nat="", replication="", datapath="", xdp="", pool=POOL, worker_count=1):
        nodes = "".join(
            f'[[node]]\nname = "{name}"\naddress = "198.18.0.{index}:7471"\n'
            for index, name in enumerate(NODES, 1)
        )
        self.config_path.write_text(
            f'[nat]\ninside_prefixes = ["100.64.0.0/17"]\nexternal_prefixes = ["{pool}"]\nmax_connections ='
            f' 200_000\n{nat}\n[replication]\n{replication}\n[datapath]\nport = "xdp"\nworker_count ='
            f" {worker_count}\nbusy_poll_us = 0\n{datapath}\n[datapath.xdp]\ninside.interface ="
            f' "inside"\noutside.interface = "outside"\n{self.xdp_keys}\n{xdp}\n{nodes}'
        )
        self.run("a", f"{FTNAT} keygen {self.config_path.with_suffix('.key')}")
        self.compiler.wait()
        for index, name in enumerate(NODES, 1):
            self.configure(name, f"address add 198.18.0.{index}/24 dev peers")
            self.start_node(name, "--bootstrap")
        return self.wait_for_protection()

    def start_node(self, name, arguments=""):
        self.nodes[name] = self.start(
            name, f"{FTNAT} run --config {self.config_path} --node {name} {arguments}", name
        )

    def stop_node(self, name, signal_number=signal.SIGTERM):
        self.nodes[name].send_signal(signal_number)
        return self.nodes[name].wait(40)

    def run_command(self, arguments, check=True):
        return self.run("a", f"{FTNAT} {arguments} --config {self.config_path}", check=check)

    def edit_config(self, old_text, new_text):
        self.config_path.write_text(self.config_path.read_text().replace(old_text, new_text))

    def get_status(self, name):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(1)
            try:
                connection.connect(str(self.directory / "ftnat-data" / name / "admin.sock"))
                connection.sendall(b'{"command": "status"}\n')
                return json.loads(connection.makefile().readline() or "{}")
            except OSError:
                return {}

    def is_protected(self):
        return all(self.get_status(name).get("is_protected") for name in NODES)

    def find_primary(self):
        return wait_until(
            lambda: next((n for n in NODES if self.get_status(n).get("is_serving")), ""), "primary"
        )

    def wait_for_protection(self):
        """Returns the primary's name."""
        wait_until(self.is_protected, "protected group")
        self.wait_for_routes()
        return self.find_primary()

    def wait_for_routes(self):
        pass


class SegmentNetwork(Network):
    def __init__(self, directory, address_count=1, has_filter=True):
        super().__init__(
            directory,
            ("access", "border"),
            [
                ("near", "inside", "inside"),
                *((EDGES[side], side, side) for side in SIDES),
                *((name, side, side) for name in NODES for side in SIDES),
            ],
        )
        self.xdp_keys = f"switch_filter = {json.dumps(has_filter)}\n"
        for side, length, prefix in (("inside", 18, "default"), ("outside", 21, "203.0.113.0/24")):
            addresses = [f"{EDGE_SUBNETS[side]}.{host}" for host in (1, 5, 6)[:address_count]]
            self.xdp_keys += (
                f"{side}.address = {json.dumps([f'{a}/{length}' for a in addresses])}\n"
                f'{side}.gateway = "{EDGE_SUBNETS[side]}.2"\n'
            )
            self.configure(
                EDGES[side],
                f"address add {EDGE_SUBNETS[side]}.2/{length} dev {side}",
                f"route add {prefix} nexthop via {' nexthop via '.join(addresses)}",
            )
        self.configure("near", "address add 100.64.0.10/18 dev inside", "route add default via 100.64.0.1")
        if has_filter:
            self.run(
                "switch",
                f"{FTNAT} switch-filter attach " + " ".join(f"{n}-{s}" for n in NODES for s in SIDES),
            )

    def find_owner(self):
        """The node to which the inside router sends the traffic of the first address."""
        entry = self.run("access", "ip neighbour show 100.64.0.1")
        return next(
            name for name in NODES if self.run(name, "ip -brief link show inside").split()[2] in entry
        )


def get_link_address(node, side, host):
    subnet_index = 10 * (SIDES.index(side) + 1) + NODES.index(node) + 1
    return f"198.18.{subnet_index}.{(node, *ROUTERS[side]).index(host) + 1}"


class RoutedNetwork(Network):
    def __init__(self, directory, router_prefixes=None):
        """router_prefixes overrides ROUTES_FOR_NODES, by router."""
        routers = (*ROUTERS["inside"], *ROUTERS["outside"])
        ports = [(host, "edge", side) for side in SIDES for host in (EDGES[side], *ROUTERS[side])]
        for side in SIDES:
            for name in NODES:
                ports += [
                    (name, side, f"{side}-{name}"),
                    *((r, f"node-{name}", f"{side}-{name}") for r in ROUTERS[side]),
                ]
        super().__init__(directory, ("access", "border", *routers), ports)
        self.xdp_keys, self.daemons = 'attachment = "routed"', {}
        configs = {name: (65010, [f'include "{ROUTED_DIRECTORY}/node.conf";']) for name in NODES}
        for side, prefixes in (("inside", ["100.64.64.0/24", "100.64.65.0/24"]), ("outside", ["0.0.0.0/0"])):
            edge, subnet = EDGES[side], EDGE_SUBNETS[side]
            for index, host in enumerate((edge, *ROUTERS[side]), 2):
                self.configure(host, f"address add {subnet}.{index}/24 dev edge")
                configs[host] = (
                    65000 if host == edge else 65001,
                    [
                        (
                            "define ROUTES_FOR_NODES ="
                            f" [{(router_prefixes or {}).get(host, ', '.join(prefixes))}];"
                        ),
                        f'include "{ROUTED_DIRECTORY}/router.conf";',
                    ],
                )
                if host == edge:
                    target = f"via {CLIENTS[0]}" if side == "inside" else "blackhole"
                    configs[edge][1].extend(
                        f"protocol static {{ ipv4; route {p} {target}; }}" for p in prefixes
                    )
                    continue
                configs[edge][1].append(
                    f"protocol bgp from ftnat_node {{ neighbor {subnet}.{index} as 65001; }}"
                )
                configs[host][1].append(
                    f"protocol bgp edge from ftnat_node {{ neighbor {subnet}.2 as 65000; ipv4 {{ export all;"
                    " }; }"
                )
                self.configure(host, *(f"rule add fwmark {table} table {table}"
                                       for table in (100, *range(1001, 1006))))
                self.run(
                    host,
                    (
                        "nft --define 'node_interfaces={ node-a, node-b, node-c }' --file"
                        f" {ROUTED_DIRECTORY}/fence.nft"
                    ),
                )
                for name in NODES:
                    node_address, router_address = get_link_address(name, side, name), get_link_address(
                        name, side, host
                    )
                    self.configure(name, f"address replace {node_address}/29 dev {side}")
                    self.configure(host, f"address add {router_address}/29 dev node-{name}")
                    configs[host][1].append(
                        f"protocol bgp node_{name} from ftnat_node {{ neighbor {node_address} as 65010; }}"
                    )
                    configs[name][1].append(
                        f"protocol bgp {host} from {side}_router {{ neighbor {router_address} as 65001; }}"
                    )
        for router_id, (host, (local_as, lines)) in enumerate(configs.items(), 1):
            (directory / f"bird-{host}.conf").write_text(
                "\n".join(
                    [
                        f'log "{directory}/bird-{host}.log" all; debug protocols {{ states }};',
                        f"router id {router_id};",
                        f"define LOCAL_AS = {local_as};",
                        *lines,
                        "",
                    ]
                )
            )
            self.start_bird(host)

    def start_bird(self, host):
        path = self.directory / f"bird-{host}"
        self.daemons[host] = self.start(host, f"bird -f -c {path}.conf -s {path}.sock", f"bird-{host}")

    def stop_bird(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        self.daemons[host].wait()

    def run_birdc(self, host, command):
        return self.run(host, f"birdc -s {self.directory}/bird-{host}.sock {command}")

    def count_fenced_packets(self):
        return sum(
            int(self.run(router, "nft list table ip ftnat_fence").split("counter packets ")[1].split()[0])
            for side in SIDES
            for router in ROUTERS[side]
        )

    def wait_for_routes(self):
        def has_all_routes(router):
            routes = self.run(router, "ip route show proto bird")
            node_count = 1 if '"cold"' in self.config_path.read_text() else len(NODES)
            return sum(f"dev node-{name}" in routes for name in NODES) == node_count and "dev edge" in routes

        wait_until(
            lambda: all(has_all_routes(r) for side in SIDES for r in ROUTERS[side]),
            "routes through all nodes",
        )
