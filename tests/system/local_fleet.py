"""Runs a small fleet on one host."""

import base64
import contextlib
import json
import os
import random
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
SETTINGS = """
[fleet]
etcd_endpoints = ["http://{network}.100:23790"]
machine_timeout_s = 2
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


class LocalFleet:
    """`ftnat fleet up` on its own loopback addresses, and the processes that a test starts beside it."""

    def __init__(self, directory):
        self.directory = directory
        self.data_directory = directory / "fleet-data"
        self.network = f"127.{random.randrange(10, 250)}.{random.randrange(250)}"
        self.processes = []
        self.shard_tables = self.run_ftnat(
            "bench", *WORKLOAD, "--print-shards", "2", "--gateway-hosts", f"{self.network}.100")
        self.write_file(machine_count=4)

    def write_file(self, machine_count):
        machines = "".join(f'[[machine]]\nname = "m{index}"\nhost = "{self.network}.{index + 1}"\n'
                           for index in range(machine_count))
        settings = SETTINGS.format(network=self.network, directory=self.directory)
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
        return self.start_process(shard, FTNAT, "bench", *WORKLOAD, "--fleet", "fleet.toml",
                                  "--shards", shard, *options)

    def wait_for_traffic(self, shard):
        wait_until(lambda: "measuring" in (self.directory / f"{shard}.log").read_text(), 60)

    def start_agent(self, machine, path="fleet.toml"):
        return self.start_process(machine, FTNAT, "fleet", "agent", "--config", path, "--machine", machine)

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
        for pattern in ("*.log", "fleet-data/agent-*.log", "fleet-data/*/*/node.log"):
            for log_path in filter(Path.is_file, sorted(self.directory.glob(pattern))):
                print(f"== {log_path}", *log_path.read_text().splitlines()[-40:], sep="\n")


@contextlib.contextmanager
def create_fleet():
    """Yields a LocalFleet that has not been started."""
    directory = Path(tempfile.mkdtemp(prefix="ftnat-fleet-"))
    fleet = LocalFleet(directory)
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


def find_primary(fleet, shard):
    """Returns the machine and the status of the node, or None. Does not need etcd."""
    statuses = {machine: fleet.get_node_status(machine, shard) for machine in ("m0", "m1", "m2", "m3")}
    return next(((machine, status) for machine, status in statuses.items() if "pool" in status), None)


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
