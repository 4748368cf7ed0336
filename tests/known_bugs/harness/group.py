"""Three `ftnat run` processes, each with a network namespace and a tmpfs, and a checked traffic source."""
import contextlib
import ctypes
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

from harness.case import FTNAT, SOURCE_DIRECTORY, list_threads, poll_until, run_shell, stall_thread
from harness.wire import PROMISE_WIRE, Wire


NAMES = "abc"
ADDRESSES = {name: f"192.0.2.{index + 1}" for index, name in enumerate(NAMES)}
VIOLATION_KEYS = ("changed", "double", "duplicate", "misdelivered")
DEFAULT_SETTINGS = {
    "nat": {
        "inside_prefixes": "100.64.0.0/20",
        "external_prefixes": "203.0.113.0/27",
        "max_connections": 400000,
    },
    "nat.timeouts": {},
    "replication": {},
    "telemetry": {},
    "tunnel": {"gateway": "192.0.2.9:7470"},
    "datapath": {"worker_count": 2, "busy_poll_us": 0, "steering": "primary"},
}


def randomize_monotonic_clock():
    """Gives the next executable of this process the uptime of another machine, in a time namespace."""
    clone_newtime = 0x80
    assert ctypes.CDLL(None).unshare(clone_newtime) == 0, "cannot create a time namespace"
    uptime_s = random.SystemRandom().choice([2, 30, 10**4, 10**8])
    Path("/proc/self/timens_offsets").write_text(f"monotonic {uptime_s - int(time.monotonic())} 0")


class RingGroup:
    has_disk_faults = False

    def __init__(
        self,
        directory,
        settings={},
        subscriber_count=4096,
        live_timeout_s=100,
        disk_size_mb=600,
        has_load=True,
        is_tcp_only=False,
    ):
        """Without has_load, the caller sends single packets through self.wire."""
        self.directory, self.processes, self.extra_config = directory, {}, ""
        self.settings = {
            section: {**values, **settings.get(section, {})} for section, values in DEFAULT_SETTINGS.items()
        }
        self.config_path = directory / "group.toml"
        self.has_load = has_load
        self.write_config()
        self.build_directory = build = Path(os.environ.get("HARNESS_BUILD_DIRECTORY", directory))
        run_shell(
            f"test -e {build}/traffic || g++ -std=c++20 -O2 -o {build}/traffic"
            f" {SOURCE_DIRECTORY}/traffic.cpp;test -e {build}/disk_fault.so ||g++ -std=c++20 -O2"
            f" -U_FORTIFY_SOURCE -shared -fPIC -o {build}/disk_fault.so"
            f" {SOURCE_DIRECTORY}/disk_fault.cpp;{FTNAT} keygen {directory}/group.key >/dev/null;"
            " ip link add switch up type bridge; ip address add"
            " 192.0.2.9/24 dev switch"
        )
        for name, address in ADDRESSES.items():
            run_shell(
                f"mkdir {directory}/{name}.disk; mount -t tmpfs -o size={disk_size_mb}m tmpfs"
                f" {directory}/{name}.disk;ip netns add {name}; ip link add to-{name} up master switch type"
                f" veth peer eth netns {name};ip -n {name} link set eth up; ip -n {name} link set lo up; ip"
                f" -n {name} address add {address}/24 dev eth"
            )
            (directory / f"{name}.fault").write_bytes(bytes(16 + 8 * 65536))
        self._traffic_arguments = [str(subscriber_count), str(live_timeout_s), str(int(is_tcp_only))]
        self.start_traffic()

    def start_traffic(self):
        datapath = self.settings["datapath"]
        if not self.has_load:
            self.wire = Wire(
                self.directory / "group.ring", datapath["worker_count"], datapath["steering"], os.devnull
            )
            return
        self.wire = subprocess.Popen(
            [
                PROMISE_WIRE,
                self.directory / "group.ring",
                str(datapath["worker_count"]),
                datapath["steering"],
                os.devnull,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        assert self.wire.stdout.read(1) == b"\n", "promise_wire did not start"
        descriptors = [self.wire.stdin.fileno(), self.wire.stdout.fileno()]
        self.traffic = subprocess.Popen(
            [
                self.build_directory / "traffic",
                *map(str, descriptors),
                str(datapath["worker_count"]),
                *self._traffic_arguments,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=descriptors,
            bufsize=0,
        )
        if datapath.get("port") == "tunnel":
            with open(self.directory / "gateway.log", "a") as log:
                self.gateway = subprocess.Popen(
                    [FTNAT, "gateway", "--config", self.config_path], stdout=log, stderr=log
                )

    def write_config(self, node_order=NAMES):
        text = "".join(
            f"[{section}]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
            for section, values in self.settings.items()
        )
        nodes = "".join(
            f'[[node]]\nname = "{name}"\naddress = "{ADDRESSES[name]}:7471"\nmetrics_address = ""\n'
            f'data_directory = "{name}.disk"\nadmin_socket = "{name}.sock"\n'
            for name in node_order
        )
        self.config_path.with_suffix(".tmp").write_text(text + self.extra_config + nodes)
        self.config_path.with_suffix(".tmp").rename(self.config_path)

    def send_traffic_command(self, command):
        self.traffic.stdin.write(command.encode() + b"\n")
        return json.loads(self.traffic.stdout.readline())

    def set_load(self, flow_count, packet_rate, connection_rate):
        self.send_traffic_command(f"load {flow_count} {packet_rate} {connection_rate}")

    def get_statistics(self):
        return self.send_traffic_command("statistics")

    def verify_flows(self, name=None):
        return self.send_traffic_command(f"verify {NAMES.index(name) if name else -1}")

    def get_disk(self, name):
        return self.directory / f"{name}.disk"

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def set_disk_fault(self, name, write_errno=0, sync_errno=0, sync_delay_ms=0):
        with open(self.directory / f"{name}.fault", "r+b") as file:
            file.write(struct.pack("<iii", write_errno, sync_errno, sync_delay_ms))

    def fill_disk(self, name):
        subprocess.run(
            f"cat /dev/zero >> {self.get_disk(name)}/filler", shell=True, stderr=subprocess.DEVNULL
        )

    def start_nodes(self, names, *options, has_disk_faults=False):
        for name in names:
            preload = (
                [
                    "env",
                    f"LD_PRELOAD={self.build_directory}/disk_fault.so",
                    f"DISK_FAULT_FILE={self.directory}/{name}.fault",
                    f"DISK_FAULT_DIRECTORY={self.get_disk(name)}",
                ]
                if has_disk_faults or self.has_disk_faults
                else []
            )
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        "nsenter",
                        f"--net=/run/netns/{name}",
                        *preload,
                        FTNAT,
                        "run",
                        "--config",
                        self.config_path,
                        "--node",
                        name,
                        *options,
                    ],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    preexec_fn=(
                        randomize_monotonic_clock
                        if self.settings["datapath"].get("port") == "tunnel"
                        else None
                    ),
                )

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    @contextlib.contextmanager
    def stall_threads(self, name, thread_name):
        with contextlib.ExitStack() as stalls:
            for thread_id, other_name in list_threads(self.processes[name]):
                if other_name == thread_name:
                    with contextlib.suppress(ProcessLookupError):  # The thread has ended.
                        stalls.enter_context(stall_thread(thread_id))
            yield

    def wait_for_exit(self, names, timeout_s=60):
        return [self.processes.pop(name).wait(timeout_s) for name in names]

    def stop_nodes(self, names, signal_number=signal.SIGTERM):
        self.signal_nodes(names, signal_number)
        return self.wait_for_exit(names)

    def cut_links(self, links, loss_percent=100, match=""):
        """Drops the packets of each (sender, receiver) in `links` that the nft expression `match` selects."""
        for name in NAMES:
            rules = "".join(
                f"ip saddr {ADDRESSES[sender]} {match} numgen random mod 100 <= {loss_percent - 1} drop;"
                for sender, receiver in links
                if receiver == name
            )
            run_shell(
                f"nsenter --net=/run/netns/{name} nft 'flush ruleset;"
                f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}'"
            )

    def send_request(self, name, timeout_s=10, **request):
        """Returns the lines of the reply, or an empty list if the node does not answer."""
        lines = []
        try:
            with socket.socket(socket.AF_UNIX) as client:
                client.settimeout(timeout_s)
                client.connect(str(self.directory / f"{name}.sock"))
                client.sendall(json.dumps(request).encode() + b"\n")
                for line in client.makefile():
                    lines.append(json.loads(line))
                    if "ok" in lines[-1] or "error" in lines[-1]:
                        break
        except (OSError, ValueError):
            pass
        return lines

    def get_status(self, name):
        return (self.send_request(name, 3, command="status") or [{}])[0]

    def find_primary(self, names=None, needs_protection=True):
        for name in names or self.processes:
            status = self.get_status(name)
            if (
                status.get("is_serving")
                and status["is_forwarding"]
                and (status["is_protected"] or not needs_protection)
            ):
                return name

    def wait_for_protection(self, timeout_s=30):
        primary = poll_until(self.find_primary, timeout_s)
        assert primary, f"the group is not protected after {timeout_s} s: {self.describe_nodes()}"
        return primary

    def describe_nodes(self):
        descriptions = []
        for name, process in sorted(self.processes.items()):
            status = self.get_status(name)
            descriptions.append(
                f"{name}: exit code {process.returncode}"
                if process.poll() is not None
                else (
                    f"{name}: {status.get('role')} in epoch {status.get('epoch')},"
                    f" {status.get('snapshot_fetches')} fetches,"
                    f" {status.get('reason')!r} {status.get('disk_error')}"
                )
            )
        return "\n  " + "\n  ".join(descriptions)

    def run_command(self, *arguments):
        result = subprocess.run(
            [FTNAT, *arguments, "--config", self.config_path], capture_output=True, text=True
        )
        return result.returncode, (result.stdout + result.stderr).strip()

    def bootstrap_group(self, **options):
        self.start_nodes(NAMES, "--bootstrap", **options)
        return self.wait_for_protection()

    def set_primary(self, name):
        assert poll_until(
            lambda: self.run_command("switchover", "--to", name)[0] == 0
            and self.wait_for_protection() == name
        )

    def wait_for_service(self, timeout_s=30):
        return poll_until(lambda: self.find_primary(needs_protection=False), timeout_s)

    def cut_power(self, names):
        """Kills nodes that were started with has_disk_faults, and discards the data that they had not
        synced."""
        self.signal_nodes(names, signal.SIGSTOP)
        self.stop_nodes(names, signal.SIGKILL)
        for name in names:
            synced_sizes = memoryview((self.directory / f"{name}.fault").read_bytes())[16:].cast("q")
            for path in self.get_disk(name).rglob("*"):
                if path.is_file() and path.name != "reserve":
                    os.truncate(path, min(path.stat().st_size, synced_sizes[path.stat().st_ino % 65536]))
            self.set_disk_fault(name)

    def recover_group(self):
        assert poll_until(
            lambda: all(self.get_status(name) for name in self.processes)
        ), self.describe_nodes()
        time.sleep(1)
        exit_code, text = self.run_command("recover")
        assert exit_code == 0, text
        assert self.wait_for_service(), self.describe_nodes()
        return text

    def open_flows(self, count, connection_rate=20000):
        end_count = self.get_statistics()["opened"] + count
        self.set_load(10**7, 0, connection_rate)
        assert poll_until(lambda: self.get_statistics()["opened"] >= end_count, 60), self.get_statistics()
        self.set_load(10**7, 0, 0)
        time.sleep(0.1)

    def copy_state(self, name, label="backup"):
        shutil.copytree(self.get_disk(name) / "state", self.directory / f"{name}.{label}")

    def remove_state(self, names):
        for name in names:
            shutil.rmtree(self.get_disk(name) / "state")

    def restore_state(self, name, label="backup"):
        self.remove_state(name)
        shutil.copytree(self.directory / f"{name}.{label}", self.get_disk(name) / "state")

    def restart_fence(self):
        """Creates a new ring, whose fence knows no epoch, like a restarted gateway. Needs has_load=False."""
        self.wire.process.kill()
        self.wire.process.wait()
        (self.directory / "group.ring").unlink()
        self.start_traffic()

    def set_switch_port(self, name, is_forwarding):
        """Cuts or restores a node's link within microseconds, with no change of its carrier."""
        set_link, request_and_ack, family_bridge, nested_port_info, port_state, forwarding = (
            19,
            5,
            7,
            0x800C,
            1,
            3,
        )
        body = struct.pack(
            "BxHiIIHHHHB3x",
            family_bridge,
            0,
            socket.if_nametoindex(f"to-{name}"),
            0,
            0,
            12,
            nested_port_info,
            5,
            port_state,
            forwarding if is_forwarding else 0,
        )
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as netlink:
            netlink.send(struct.pack("IHHII", 16 + len(body), set_link, request_and_ack, 0, 0) + body)
            assert netlink.recv(4096)[16:20] == bytes(4), "cannot set the bridge port's state"

    def limit_links(self, rate):
        for name in NAMES:
            run_shell(f"tc qdisc add dev to-{name} root tbf rate {rate} burst 128k latency 5ms")
