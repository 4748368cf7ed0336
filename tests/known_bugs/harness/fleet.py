"""A fleet on one host: a network namespace and a data directory for each machine, a real etcd, and a
gateway for each shard.

etcd and the gateways run on the bridge's address. The network end of each gateway's ring is
tests/promise/promise_wire.
"""
import json
import os
import signal
import subprocess
from pathlib import Path

from harness.case import FTNAT, run_shell, wait_until
from harness.wire import INSIDE, REMOTE, UDP, Wire, build_packet, format_endpoint, parse_address

GATEWAY_HOST = "192.0.2.1"
ETCD_HOSTS = ["192.0.2.2", "192.0.2.3", "192.0.2.4"]  # Three endpoints of one etcd process.


class ShardWire(Wire):
    """Sends UDP packets into a shard's gateway. Endpoints are "ADDRESS:PORT"."""

    def translate_packets(self, inside_endpoints, timeout_s=1):
        """Returns the external endpoint of each emitted packet, or None."""
        sources = [(parse_address(address), int(port))
                   for address, port in (endpoint.split(":") for endpoint in inside_endpoints)]
        emissions = self.exchange_packets(INSIDE, [build_packet(UDP, source, REMOTE) for source in sources],
                                          timeout_s)
        return [emission and format_endpoint(emission.source) for emission in emissions]

    def translate_packet(self, inside_endpoint, timeout_s=1):
        return self.translate_packets([inside_endpoint], timeout_s)[0]


class Fleet:
    def __init__(self, directory):
        self.directory, self.processes, self.wires, self.program = directory, {}, {}, FTNAT
        self.machines, self.shards, self.created_machines = {}, {}, set()
        self.local_settings = {}
        self.settings = {
            "replication.lease_ms": 200,
            "replication.worker_stall_timeout_ms": 3000,
            "datapath.busy_poll_us": 0,
            "datapath.worker_count": 1,
            "nat.max_connections": 50000,
        }
        run_shell(
            "ip link add br0 type bridge && "
            "ip link set br0 address 02:00:00:00:01:01 up"
        )
        for host in [GATEWAY_HOST, *ETCD_HOSTS]:
            run_shell(f"ip address add {host}/24 dev br0")
        subprocess.run([FTNAT, "keygen", directory / "fleet.key"], check=True, capture_output=True)

    def get_host(self, machine):
        return f"192.0.2.{10 + int(machine[1:])}"

    def add_machine(self, machine, disk_mb=2000, **keys):
        """`machine` is "m" and a number. Its data directory is a tmpfs of disk_mb, unless that is 0."""
        self.machines[machine] = {"name": machine, "host": self.get_host(machine), **keys}
        if machine in self.created_machines:
            return
        self.created_machines.add(machine)
        (self.directory / machine / "data").mkdir(parents=True)
        if disk_mb:
            run_shell(f"mount -t tmpfs -o size={disk_mb}m tmpfs {self.directory / machine / 'data'}")
        run_shell(
            f"ip netns add {machine} && ip link add v{machine} type veth peer name eth0 netns {machine} && ip"
            f" link set v{machine} master br0 up && ip -n {machine} address add {self.get_host(machine)}/24"
            f" dev eth0 && ip -n {machine} link set eth0 up && ip -n {machine} link set lo up"
        )

    def add_shard(self, shard, number, **keys):
        self.shards[shard] = {
            "name": shard,
            "nat.inside_prefixes": [f"100.64.{number}.0/24"],
            "nat.external_prefixes": [f"203.0.113.{number}"],
            "tunnel.gateway": f"{GATEWAY_HOST}:{7500 + number}",
            "datapath.ring_file": f"/run/{shard}.ring",
            **keys,
        }

    def format_value(self, value):
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key} = {self.format_value(item)}" for key, item in value.items()) + "}"
        return (
            "[" + ", ".join(map(self.format_value, value)) + "]"
            if isinstance(value, list)
            else json.dumps(value)
        )

    def write_files(self):
        """Writes the same fleet file for the operator and for each machine."""

        def format_table(table):
            return "".join(f"{key} = {self.format_value(value)}\n" for key, value in table.items())

        local = {
            "etcd_endpoints": [f"http://{host}:2379" for host in ETCD_HOSTS],
            "data_directory": "data",
            "key_file": str(self.directory / "fleet.key"),
            **self.local_settings,
        }
        text = format_table(self.settings) + "[fleet]\n" + format_table(local)
        text += "".join("[[machine]]\n" + format_table(table) for table in self.machines.values())
        text += "".join("[[shard]]\n" + format_table(table) for table in self.shards.values())
        for name in [".", *self.machines]:
            (self.directory / name / "fleet.new").write_text(text)
            os.rename(self.directory / name / "fleet.new", self.directory / name / "fleet.toml")

    def start_process(self, name, *arguments):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.directory
            )

    def stop_processes(self, names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        return [self.processes.pop(name).wait(90) for name in names]

    def start_etcd(self, *options):
        self.start_process(
            "etcd",
            "etcd",
            "--data-dir",
            "/run/etcd",
            "--listen-client-urls",
            "http://0.0.0.0:2379",
            "--advertise-client-urls",
            f"http://{ETCD_HOSTS[0]}:2379",
            *options,
        )

    def start_agents(self, machines):
        for machine in machines:
            self.start_process(
                machine,
                "nsenter",
                f"--net=/run/netns/{machine}",
                self.program,
                "fleet",
                "agent",
                "--config",
                f"{machine}/fleet.toml",
                "--machine",
                machine,
            )

    def start_gateway(self, shard, queue_count=1):
        if shard not in self.wires:
            self.wires[shard] = ShardWire(f"/run/{shard}.ring", queue_count, "primary", os.devnull)
        self.start_process(
            f"gateway-{shard}", self.program, "fleet", "gateway", "--config", "fleet.toml", "--shard", shard
        )

    def start_fleet(self, machine_count, shard_names, etcd_options=(), needs_protection=True, **machine_keys):
        for number in range(1, machine_count + 1):
            if f"m{number}" not in self.machines:
                self.add_machine(f"m{number}", **machine_keys)
        for number, shard in enumerate(shard_names, 1):
            if shard not in self.shards:
                self.add_shard(shard, number)
        self.write_files()
        self.start_etcd(*etcd_options)
        self.start_agents(self.machines)
        for shard in self.shards:
            self.start_gateway(shard)
        if needs_protection:
            self.wait_until_protected()

    def run_program(self, *arguments):
        result = subprocess.run(
            [self.program, *arguments], cwd=self.directory, capture_output=True, text=True
        )
        return result.returncode, (result.stdout + result.stderr).strip()

    def run_command(self, *arguments):
        return self.run_program("fleet", *arguments, "--config", "fleet.toml")

    def run_member_command(self, machine, shard, *arguments):
        return self.run_program(*arguments, "--config", f"{machine}/data/{machine}/{shard}/ftnat.toml")

    def apply_file(self, *options):
        self.write_files()
        return self.run_command("apply", *options)

    def get_status(self):
        code, text = self.run_command("status", "--json")
        return json.loads(text) if code == 0 else None

    def get_shard_status(self, shard):
        return wait_until(self.get_status, "answer of `fleet status`")["shards"][shard]

    def get_member_machines(self, shard):
        return [member["machine"] for member in self.get_shard_status(shard)["members"]]

    def wait_until_protected(self, timeout_s=60):
        code, text = self.run_command("status", "--wait", str(timeout_s))
        if code != 0:
            raise TimeoutError(f"the fleet is not protected after {timeout_s} s:\n{text}")

    def find_node_pids(self, machine, shard=None):
        """The `ftnat run` children of the machine's agent."""
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            try:
                parent_pid = int((path / "stat").read_text().rsplit(")", 1)[1].split()[1])
                if (
                    parent_pid == self.processes[machine].pid
                    and f"{shard or ''}/ftnat.toml" in (path / "cmdline").read_text()
                ):
                    pids.append(int(path.name))
            except OSError:
                pass
        return pids

    def signal_machine(self, machine, signal_number):
        for pid in [self.processes[machine].pid, *self.find_node_pids(machine)]:
            os.kill(pid, signal_number)

    def cut_links(self, machine, hosts):
        """Drops the packets between `machine` and `hosts` in both directions."""
        addresses = "{" + ", ".join(hosts) + "}"
        rules = (
            f"table ip cut {{\nchain i {{ type filter hook input priority 0; ip saddr {addresses} drop; }}\n"
            f"chain o {{ type filter hook output priority 0; ip daddr {addresses} drop; }}\n}}\n"
        )
        subprocess.run(
            ["nsenter", f"--net=/run/netns/{machine}", "nft", "-f", "-"], input=rules, text=True, check=True
        )

    def fill_disk(self, machine):
        assert os.path.ismount(self.directory / machine / "data")
        with open(self.directory / machine / "data" / ".filler", "ab", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            except OSError:
                pass
