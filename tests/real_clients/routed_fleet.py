"""Two routed shards and a spare machine, behind the routers of the routed test network."""
import json
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from group import DROP_PRIVILEGES, FTNAT
from network import EXTERNAL_PREFIX, FLEET_NAMES, get_peer_address, wait_until
from routed_network import NODE_AS, ROUTERS, RoutedNetwork

ETCD_ADDRESS = "198.18.0.100"
METRICS_ADDRESS = "127.0.0.1:9470"


@dataclass
class Shard:
    group_id: int
    inside_prefix: str
    external_prefix: str

    def get_table(self) -> int:
        return 200 + self.group_id


# By the subscriber host that each serves.
SHARDS = {"near": Shard(1, "100.64.0.0/24", EXTERNAL_PREFIX),
          "far": Shard(2, "100.64.1.0/24", "203.0.113.8/29")}


class FleetNetwork(RoutedNetwork):
    """Its inside routers have the settings of docs/deploy/fleet.md."""
    machine_names = FLEET_NAMES

    def _write_bird_configs(self) -> None:
        super()._write_bird_configs()
        for router in ROUTERS["inside"]:
            for name, shard in SHARDS.items():
                with open(self.log_directory / f"bird-{router}.conf", "a") as config:
                    config.write(f"""ipv4 table {name};
                        protocol pipe {{ table master4; peer table {name}; import none;
                                         export filter {{ export_shard({NODE_AS}, {shard.group_id}); }}; }}
                        protocol kernel {{ kernel table {shard.get_table()}; merge paths on;
                                           ipv4 {{ table {name}; export all; }}; }}\n""")
                selector = f"from {shard.inside_prefix} iif edge"
                self.configure(router, f"rule add priority 200 {selector} table {shard.get_table()}",
                               f"rule add priority 201 {selector} blackhole")

    def find_shard_machines(self, shard: Shard) -> list[set[str]]:
        """For each of the four routers, the machines in its route toward the shard."""
        selectors = {"inside": f"table {shard.get_table()}", "outside": shard.external_prefix}
        routes = [self.run(router, f"ip route show {selectors[side]}")
                  for side, routers in ROUTERS.items() for router in routers]
        return [{name for name in self.machine_names if f"dev node-{name}" in route} for route in routes]


class RoutedFleet:
    def __init__(self, network: FleetNetwork) -> None:
        self.network = network
        self._path = network.log_directory / "fleet.toml"
        self._agents: dict[str, subprocess.Popen[bytes]] = {}
        self._write_file()
        network.configure("switch", f"address add {ETCD_ADDRESS}/24 dev peers", "link set lo up")
        url = f"http://{ETCD_ADDRESS}:2379"
        network.start("switch", f"etcd --data-dir {network.log_directory}/etcd --listen-client-urls {url}"
                                f" --advertise-client-urls {url}", "etcd")
        network.run("a", f"{FTNAT} keygen {self._path.with_suffix('.key')}")
        for name in FLEET_NAMES:
            self.start_agent(name)
        self.wait_for_protection()

    def _write_file(self) -> None:
        machines = "".join(f"""
            [[machine]]
            name = "{name}"
            host = "{get_peer_address(name)}"
            slot = [{{metrics_address = "{METRICS_ADDRESS}"}}]""" for name in FLEET_NAMES)
        shards = "".join(f"""
            [[shard]]
            name = "{name}"
            datapath.port = "xdp"
            datapath.xdp.group_id = {shard.group_id}
            nat.inside_prefixes = ["{shard.inside_prefix}"]
            nat.external_prefixes = ["{shard.external_prefix}"]""" for name, shard in SHARDS.items())
        self._path.write_text(f"""
            [fleet]
            etcd_endpoints = ["http://{ETCD_ADDRESS}:2379"]
            machine_timeout_s = 6
            [nat]
            max_connections = 100_000
            [replication]
            lease_ms = 200
            [datapath]
            worker_count = 1
            busy_poll_us = 0
            [datapath.xdp]
            attachment = "routed"
            inside.interface = "inside"
            outside.interface = "outside"
            {machines}{shards}""")

    def start_agent(self, name: str) -> None:
        command = f"{DROP_PRIVILEGES} {FTNAT} fleet agent --config {self._path} --machine {name}"
        self._agents[name] = self.network.start(name, command, f"node-agent-{name}")

    def run_command(self, arguments: str) -> str:
        return self.network.run("switch", f"{FTNAT} fleet {arguments} --config {self._path}")

    def get_status(self) -> dict[str, Any]:
        with self.network.enter("switch"):
            result = subprocess.run([FTNAT, "fleet", "status", "--json", "--config", self._path],
                                    capture_output=True, timeout=60)
        status: dict[str, Any] = json.loads(result.stdout or "{}")
        return status

    def wait_for_protection(self, excluded_name: str = "") -> dict[str, set[str]]:
        """Returns each shard's machines, once every router uses exactly those."""
        def find_members() -> dict[str, set[str]]:
            status = self.get_status()
            if not status.get("is_protected"):
                return {}
            members = {name: {member["machine"] for member in shard["members"]}
                       for name, shard in status["shards"].items()}
            is_routed = all(excluded_name not in members[name]
                            and self.network.find_shard_machines(shard) == 4 * [members[name]]
                            for name, shard in SHARDS.items())
            return members if is_routed else {}

        return wait_until(find_members, "protected fleet")

    def add_nat_key(self, line: str) -> None:
        self._path.write_text(self._path.read_text().replace("[nat]", f"[nat]\n{line}"))

    def crash_machine(self, name: str) -> None:
        """The machine falls silent. Its node ends with its agent."""
        agent = self._agents.pop(name)
        for path in Path(f"/proc/{agent.pid}/task").glob("*/children"):
            for process_id in path.read_text().split():
                subprocess.check_call(["kill", f"-{signal.SIGSTOP}", process_id])
        self.network.disconnect_machine(name)
        agent.kill()
        agent.wait()
