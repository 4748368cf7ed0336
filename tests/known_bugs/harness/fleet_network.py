"""A fleet of four machines on the shared segments of harness.network, with a real etcd.

The machines are a, b, c and d. Their link `peers` carries both the members' and etcd's traffic.
"""
import json
import os
import subprocess

from harness.case import FTNAT, wait_until
from harness.network import POOL, SIDES, SegmentNetwork


MACHINES = ("a", "b", "c", "d")
ETCD_URL = "http://198.18.0.100:2379"


class FleetNetwork(SegmentNetwork):
    def __init__(self, directory, address_count=1):
        super().__init__(directory, address_count)
        subprocess.check_call(["ip", "netns", "add", "d"])
        queues = "numrxqueues 2 numtxqueues 2"
        for index, link in enumerate((*SIDES, "peers")):
            self.configure(
                "switch",
                (
                    f"link add d-{link} up master {link} {queues} type veth peer name {link}"
                    f" address 02:00:00:00:02:0{index} {queues} netns d"
                ),
            )
            self.configure("d", "link set lo up", f"link set {link} up")
            self.run("switch", f"ethtool -K d-{link} tx off txvlan off tx-vlan-stag-hw-insert off")
        ports = " ".join(f"{machine}-{side}" for machine in MACHINES for side in SIDES)
        self.run("switch", f"{FTNAT} switch-filter attach {ports}")
        self.configure(
            "switch",
            "link set lo up",
            "link set peers address 02:00:00:00:03:01",
            "address add 198.18.0.100/24 dev peers",
        )
        for index, machine in enumerate(MACHINES, 1):
            self.configure(machine, f"address add 198.18.0.{index}/24 dev peers")

    def start_fleet(self, shard_keys="", pool=POOL, machine_keys="slot_count = 1"):
        machines = "".join(
            f'[[machine]]\nname = "{machine}"\nhost = "198.18.0.{index}"\n{machine_keys}\n'
            for index, machine in enumerate(MACHINES, 1)
        )
        self.config_path.write_text(
            f'[fleet]\netcd_endpoints = ["{ETCD_URL}"]\nmachine_timeout_s = 3\n{machines}'
            '[[shard]]\nname = "north"\nnat.inside_prefixes = ["100.64.0.0/17"]\n'
            f'nat.external_prefixes = ["{pool}"]\nnat.max_connections = 200_000\n{shard_keys}\n'
            'datapath.port = "xdp"\ndatapath.worker_count = 1\ndatapath.busy_poll_us = 0\n'
            '[shard.datapath.xdp]\ninside.interface = "inside"\noutside.interface = "outside"\n'
            f"{self.xdp_keys}"
        )
        self.run("a", f"{FTNAT} keygen {self.config_path.with_suffix('.key')}")
        self.etcd = self.start(
            "switch",
            (
                f"etcd --data-dir {self.directory}/etcd --listen-client-urls"
                f" {ETCD_URL} --advertise-client-urls {ETCD_URL}"
            ),
            "etcd",
        )
        self.compiler.wait()
        for machine in MACHINES:
            self.start_agent(machine)
        self.wait_for_protection()

    def start_agent(self, machine):
        command = f"{FTNAT} fleet agent --config {self.config_path} --machine {machine}"
        self.nodes[machine] = self.start(machine, command, machine)

    def run_command(self, arguments, check=True):
        return self.run("switch", f"{FTNAT} fleet {arguments} --config {self.config_path}", check=check)

    def get_member_directory(self, machine):
        return self.directory / "ftnat-data" / machine / "north"

    def run_member_command(self, machine, arguments, check=True):
        config_path = self.get_member_directory(machine) / "ftnat.toml"
        return self.run(machine, f"{FTNAT} {arguments} --config {config_path}", check=check)

    def get_shard_status(self):
        return json.loads(self.run_command("status --json"))["shards"]["north"]

    def get_member_machines(self):
        """In the order of the node names a, b and c."""
        return [member["machine"] for member in self.get_shard_status()["members"]]

    def is_protected(self):
        return json.loads(self.run_command("status --json", check=False) or "{}").get("is_protected")

    def find_primary(self):
        """Returns the primary's machine."""

        def list_primaries():
            return [m["machine"] for m in self.get_shard_status()["members"] if m.get("role") == "primary"]

        return wait_until(list_primaries, "primary")[0]

    def find_owner(self):
        entry = self.run("access", "ip neighbour show 100.64.0.1")
        return next((m for m in MACHINES if self.run(m, "ip -br link show inside").split()[2] in entry), "")

    def signal_machine(self, machine, signal_number):
        agent_pid = self.nodes[machine].pid
        child_pids = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(agent_pid)]).split()
        for pid in (*map(int, child_pids), agent_pid):
            os.kill(pid, signal_number)
