"""Runs a small fleet on one host."""

import base64
import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from bench_process import FTNAT, ROOT, wait_until

KEY_PREFIX = "/ftnat/ftnat/v1/"
SHARDS = ("s0", "s1")
WORKLOAD = (ROOT / "workloads/kenmare.toml", "--scale", "0.0004", "--workers", "1", "--duration", "240")
# A change of the setting does not shorten a running quarantine, and the first one starts after about 10 s.
NO_QUARANTINE = ("--set", "workload.nat.timeouts.port_block_quarantine=0")
MIN_TMPFS_FREE_BYTES = 8 << 30  # A fleet needs about 0.5 GB, and several run at once.
MACHINE_TIMEOUT_S = 6  # A request to etcd fails after a third of it.
SWITCHOVER_RACE_ERRORS = ("no replica is caught up", "not a caught-up replica", "the primary is not serving",
                          "was abandoned", "was not elected", "is the primary already", "no primary is known",
                          "is not the primary")
SETTINGS = """
[fleet]
etcd_endpoints = ["http://{network}.100:23790"]
machine_timeout_s = {machine_timeout_s}
poll_interval_ms = 100
route_hook = ["sh", "-c", 'echo "$PPID $*" >> "$0"', "{directory}/routes"]
[controller]
rebalance_delay_s = 1
rebalance_members = false
[replication]
lease_ms = 300
worker_stall_timeout_ms = 2000
[datapath]
busy_poll_us = 0
"""


def read_arguments(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]


def has_exited(pid):
    """A process keeps its file locks until its last thread has ended, which may be in an fsync."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" in status and "Threads:\t1\n" in status
    return True


def kill_process(pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: has_exited(pid))


def is_thread_stopped(directory):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tT" in (directory / "status").read_text()
    return True


def suspend_process(pid):
    """Sends SIGSTOP and waits for it to take effect, which needs each thread to get a CPU."""
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(is_thread_stopped, Path(f"/proc/{pid}/task").iterdir())))


class LocalFleet:
    """`ftnat fleet up` on its own loopback addresses, and the processes that a test starts beside it."""

    def __init__(self, directory, workload_options):
        self.workload = (*WORKLOAD, *workload_options)
        self.directory = directory
        self.data_directory = directory / "fleet-data"
        self.network = f"127.{random.randrange(10, 250)}.{random.randrange(250)}"
        self.processes = []
        self.shard_tables = self.run_ftnat(
            "bench", *self.workload, "--print-shards", "2", "--gateway-hosts", f"{self.network}.100")
        self.write_file(machine_count=4)

    def write_file(self, machine_count):
        machines = "".join(f'[[machine]]\nname = "m{index}"\nhost = "{self.network}.{index + 1}"\n'
                           for index in range(machine_count))
        settings = SETTINGS.format(network=self.network, directory=self.directory,
                                   machine_timeout_s=MACHINE_TIMEOUT_S)
        (self.directory / "fleet.toml").write_text(settings + machines + self.shard_tables)

    def run_ftnat(self, *arguments):
        return subprocess.check_output([FTNAT, *arguments], cwd=self.directory, text=True, timeout=90)

    def run_command(self, *arguments):
        return self.run_ftnat("fleet", *arguments, "--config", "fleet.toml")

    def start_process(self, name, *arguments):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen(arguments, cwd=self.directory, stdout=log, stderr=log))
        return self.processes[-1]

    def start_etcd(self, *options):
        """Starts an etcd without agents, and returns its URL."""
        url = f"http://{self.network}.100:23790"
        self.start_process("etcd", "etcd", "--data-dir=etcd", f"--listen-client-urls={url}",
                           f"--advertise-client-urls={url}", f"--listen-peer-urls={url[:-1]}1", *options)
        wait_until(lambda: "ready to serve client" in (self.directory / "etcd.log").read_text())
        return url

    def start_all(self, program=FTNAT):
        self.start_process("up", program, "fleet", "up", "--config", "fleet.toml")
        wait_until((self.data_directory / "agent-m3.pid").exists)

    def start_generator(self, shard, *options):
        return self.start_process(shard, FTNAT, "bench", *self.workload, "--fleet", "fleet.toml",
                                  "--shards", shard, *options)

    def wait_for_traffic(self, shard):
        wait_until(lambda: "measuring" in (self.directory / f"{shard}.log").read_text(), 60)

    def start_agent(self, machine, path="fleet.toml", program=FTNAT):
        return self.start_process(machine, program, "fleet", "agent", "--config", path, "--machine", machine)

    def read_pid(self, name):
        return int((self.data_directory / f"{name}.pid").read_text())

    def get_status(self):
        return json.loads(self.run_command("status", "--json"))

    def wait_for_balance(self, empty_machine=None):
        """Returns the status once all shards are protected, apart from each other and off empty_machine."""
        def get_balanced_status():
            status = json.loads(self.run_command("status", "--json", "--wait", "60"))
            machines = status["machines"]
            is_empty = not empty_machine or machines[empty_machine]["member_count"] == 0
            is_spread = all(machine["primary_count"] <= 1 for machine in machines.values())
            is_idle = not any(shard["reason"] for shard in status["shards"].values())
            return is_empty and is_spread and is_idle and status
        return wait_until(get_balanced_status)

    def get_node_status(self, machine, shard):
        """Asks the node itself, without etcd. Returns {} if it does not answer."""
        with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(2)
            connection.connect(str(self.data_directory / machine / shard / "admin.sock"))
            connection.sendall(b'{"command": "status"}\n')
            return json.loads(connection.makefile().readline())
        return {}

    def find_node_pids(self, machines, shards=SHARDS):
        statuses = [self.get_node_status(machine, shard) for machine in machines for shard in shards]
        return [status["pid"] for status in statuses if status]

    def stop_processes(self):
        # Agents and nodes are killed with their parents.
        for process in self.processes:
            process.kill()
            process.wait()
        for pattern in ("*.log", "fleet-data/*.log", "fleet-data/*/*/node.log"):
            for log_path in filter(Path.is_file, sorted(self.directory.glob(pattern))):
                lines = [line for line in log_path.read_text().splitlines() if "was delayed for" not in line]
                print(f"== {log_path}", *lines[-40:], sep="\n")


def find_tmpfs_directory():
    """Returns None if /dev/shm is too small, or cannot hold programs.

    On one disk, each sync of etcd would wait for the writes of all nodes, and of the other tests.
    """
    statistics = os.statvfs("/dev/shm")
    has_space = statistics.f_bavail * statistics.f_frsize >= MIN_TMPFS_FREE_BYTES
    return "/dev/shm" if has_space and not statistics.f_flag & os.ST_NOEXEC else None


@contextlib.contextmanager
def create_fleet(*workload_options):
    """Yields a LocalFleet that has not been started."""
    directory = Path(tempfile.mkdtemp(prefix="ftnat-fleet-", dir=find_tmpfs_directory()))
    fleet = LocalFleet(directory, workload_options)
    try:
        yield fleet
    finally:
        fleet.stop_processes()
        shutil.rmtree(directory, ignore_errors=True)


def run_failing_command(fleet, *arguments):
    """Returns its standard error."""
    result = subprocess.run([FTNAT, "fleet", *arguments, "--config", "fleet.toml"], cwd=fleet.directory,
                            capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    return result.stderr


def get_machines(status, shard):
    return [member["machine"] for member in status["shards"][shard]["members"]]


def edit_file(fleet, original, replacement):
    path = fleet.directory / "fleet.toml"
    assert original in path.read_text()
    path.write_text(path.read_text().replace(original, replacement))


def replace_setting(fleet, name, value):
    """For an integer setting that occurs once in the file."""
    line, = re.findall(f"^{name} = [0-9]+$", (fleet.directory / "fleet.toml").read_text(), re.MULTILINE)
    edit_file(fleet, line, f"{name} = {value}")


def find_primary(fleet, shard):
    """Returns the machine and the status of the node, or None. Does not need etcd."""
    statuses = {machine: fleet.get_node_status(machine, shard) for machine in ("m0", "m1", "m2", "m3")}
    return next(((machine, status) for machine, status in statuses.items() if "pool" in status), None)


def request_switchover(fleet, machine, *options):
    """Returns whether s0 switched over. It refuses while a replica is behind, as after a wait for a CPU."""
    command = [FTNAT, "switchover", *options, "--socket", fleet.data_directory / machine / "s0/admin.sock"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    assert result.returncode == 0 or any(map(result.stderr.count, SWITCHOVER_RACE_ERRORS)), result.stderr
    return result.returncode == 0


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def post_json(url, members, headers):
    request = urllib.request.Request(url, json.dumps(members).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5) as reply:
        return json.load(reply)


def call_etcd(fleet, method, **members):
    return post_json(f"http://{fleet.network}.100:23790/v3/kv/{method}",
                     {name: encode_base64(value) for name, value in members.items()}, {})


def read_stored_file(fleet):
    """Returns None while etcd is down or has no file."""
    with contextlib.suppress(OSError, KeyError):
        entry, = call_etcd(fleet, "range", key=KEY_PREFIX + "desired/file")["kvs"]
        return base64.b64decode(entry["value"]).decode()
    return None
