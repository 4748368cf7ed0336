"""Three `ftnat run` processes on the test network, and their faults."""
import json
import os
import shutil
import signal
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from network import (ACCESS_ADDRESS, EXTERNAL_PREFIX, INSIDE_ADDRESS, NODE_NAMES, NODE_PORTS, OUTSIDE_ADDRESS,
                     BORDER_ADDRESS, GATEWAY_NAMES, Network, get_peer_address, wait_until)

BUILD_DIRECTORY = Path(os.environ.get("FTNAT_BUILD_DIRECTORY", Path(__file__).parents[2] / "build/release"))
FTNAT = BUILD_DIRECTORY / "ftnat"
# The capabilities of packaging/ftnat@.service, and one to reach a checkout in another user's home directory.
DROP_PRIVILEGES = "setpriv --bounding-set -all,+bpf,+net_admin,+net_raw,+ipc_lock,+dac_read_search"


def get_gateway_address(name: str) -> str:
    return f"{get_peer_address(name)}:7470"


@dataclass
class GroupOptions:
    filtering: str = "address_and_port_dependent"
    inside_prefix: str = "100.64.0.0/23"
    has_switch_filter: bool = True
    gateway_count: int = 0  # Above 0, the nodes use the tunnel port, and the gateways the interfaces.
    steering: str = "primary"
    run_command: str = f"{DROP_PRIVILEGES} {FTNAT} run"
    output_commit: str = ""  # Empty: the default.
    worker_count: int = 2
    # These two let three nodes and their clients share two cores.
    lease_ms: int = 200
    busy_poll_us: int = 0

    def format_config(self) -> str:
        nodes = "".join(f'[[node]]\nname = "{name}"\naddress = "{get_peer_address(name)}:7471"\n'
                        for name in NODE_NAMES)
        output_commit_line = f'output_commit = "{self.output_commit}"' if self.output_commit else ""
        gateways = [get_gateway_address(name) for name in GATEWAY_NAMES[:self.gateway_count or 1]]
        return f"""
            [nat]
            inside_prefixes = ["{self.inside_prefix}"]
            external_prefixes = ["{EXTERNAL_PREFIX}"]
            max_connections = 100_000
            filtering = "{self.filtering}"
            [replication]
            lease_ms = {self.lease_ms}
            {output_commit_line}
            [tunnel]
            gateway = {json.dumps(gateways)}
            [gateway]
            port = "xdp"
            [datapath]
            port = "{"tunnel" if self.gateway_count else "xdp"}"
            steering = "{self.steering}"
            worker_count = {self.worker_count}
            busy_poll_us = {self.busy_poll_us}
            [datapath.xdp]
            switch_filter = {json.dumps(self.has_switch_filter)}
            [datapath.xdp.inside]
            interface = "inside"
            address = "{INSIDE_ADDRESS}/24"
            gateway = "{ACCESS_ADDRESS}"
            [datapath.xdp.outside]
            interface = "outside"
            address = "{OUTSIDE_ADDRESS}/24"
            gateway = "{BORDER_ADDRESS}"
            {nodes}"""


class Group:
    def __init__(self, network: Network, options: GroupOptions) -> None:
        self.network = network
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.gateways: dict[str, subprocess.Popen[bytes]] = {}
        self._run_command = options.run_command
        self._config_path = network.log_directory / "ftnat.toml"
        self._config_path.write_text(options.format_config())
        network.run("a", f"{FTNAT} keygen {self._config_path.with_suffix('.key')}")
        if options.has_switch_filter and not options.gateway_count:
            network.run("switch", f"{FTNAT} switch-filter attach {' '.join(NODE_PORTS)}")
        for name in NODE_NAMES:
            self._start_node(name, "--bootstrap")
        for name in GATEWAY_NAMES[:options.gateway_count]:
            self.start_gateway(name)
        self.wait_for_protection()

    def _start_node(self, name: str, arguments: str = "") -> None:
        command = f"{self._run_command} --config {self._config_path} --node {name} {arguments}"
        self.processes[name] = self.network.start(name, command, f"node-{name}")

    def start_gateway(self, name: str) -> None:
        """Returns once it steers to a node."""
        log_name = f"node-{name}"
        (self.network.log_directory / f"{log_name}.log").unlink(missing_ok=True)
        command = f"{FTNAT} gateway --config {self._config_path} --address {get_gateway_address(name)}"
        self.gateways[name] = self.network.start(name, f"{DROP_PRIVILEGES} {command}", log_name)
        wait_until(lambda: "steering to" in self.network.read_log(log_name), "steering gateway")

    def crash_gateway(self, name: str) -> None:
        self.gateways[name].kill()
        self.gateways[name].wait()

    def _get_data_directory(self, name: str) -> Path:
        return self.network.log_directory / "ftnat-data" / name

    def get_status(self, name: str) -> dict[str, Any]:
        """Empty while the node does not answer."""
        if (exit_code := self.processes[name].poll()) is not None:
            raise RuntimeError(f"node {name} exited with {exit_code}")
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(1)
            try:
                connection.connect(str(self._get_data_directory(name) / "admin.sock"))
                connection.sendall(b'{"command": "status"}\n')
                status: dict[str, Any] = json.loads(connection.makefile().readline() or "{}")
            except OSError:
                return {}
        return status

    def wait_for_primary(self, excluded_name: str = "") -> str:
        def find_primary() -> str:
            names = (name for name in self.processes if name != excluded_name)
            return next((name for name in names if self.get_status(name).get("is_serving")), "")

        return wait_until(find_primary, "serving primary")

    def wait_for_protection(self) -> str:
        """Returns the primary's name."""
        wait_until(lambda: all(self.get_status(name).get("is_protected") for name in NODE_NAMES),
                   "protected group")
        return self.wait_for_primary()

    def run_command(self, arguments: str) -> str:
        return self.network.run("a", f"{FTNAT} {arguments} --config {self._config_path}")

    def crash_node(self, name: str) -> None:
        """The node's machine falls silent and loses its disk; no FIN, RST or link loss reports it."""
        process = self.processes.pop(name)
        process.send_signal(signal.SIGSTOP)
        self.network.configure("switch", f"link set {name}-peers nomaster")
        process.kill()
        process.wait()
        shutil.rmtree(self._get_data_directory(name))

    def crash_primary(self) -> str:
        """Returns the primary's name once another node serves."""
        name = self.wait_for_protection()
        self.crash_node(name)
        self.wait_for_primary()
        return name

    def rejoin(self, name: str) -> None:
        self.network.configure("switch", f"link set {name}-peers master peers")
        self._start_node(name)
        self.wait_for_protection()
