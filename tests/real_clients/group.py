"""Three `ftnat run` processes on the test network, and their faults."""
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

from deadlines import DEFAULT_TIMEOUT_S, IS_QUIET_HOST
from network import (ACCESS_ADDRESS, EXTERNAL_PREFIX, INSIDE_ADDRESSES, NODE_NAMES, NODE_PORTS,
                     OUTSIDE_ADDRESSES, BORDER_ADDRESS, GATEWAY_NAMES, Network, get_peer_address, wait_until)

BUILD_DIRECTORY = Path(os.environ.get("FTNAT_BUILD_DIRECTORY", Path(__file__).parents[2] / "build/release"))
FTNAT = BUILD_DIRECTORY / "ftnat"
FTNAT_NEXT = BUILD_DIRECTORY / "tests/next_release/ftnat-next"
PAUSING_NODE = str(BUILD_DIRECTORY / "tests/real_clients/pausing_node")
# The capabilities of packaging/ftnat@.service, and one to reach a checkout in another user's home directory.
DROP_PRIVILEGES = "setpriv --bounding-set -all,+bpf,+perfmon,+net_admin,+net_raw,+ipc_lock,+dac_read_search"
READ_LEASE_S = 0.5
SWITCHOVER_RACE_ERRORS = ("no replica is caught up", "the primary is not serving", "was abandoned",
                          "the target was not elected", "is not the primary")
PROBE_ADDRESSES = [[f"{subnet}.{host}" for host in (31, 32, 33)] for subnet in ("100.64.0", "198.51.100")]


def get_gateway_address(name: str) -> str:
    return f"{get_peer_address(name)}:7470"


@dataclass
class GroupOptions:
    filtering: str = "address_and_port_dependent"
    inside_prefix: str = "100.64.0.0/23"
    has_switch_filter: bool = True
    gateway_count: int = 0  # Above 0, the nodes use the tunnel port, and the gateways the interfaces.
    steering: str = "primary"
    standby: str = "hot"
    address_count: int = 1
    has_probe_addresses: bool = True
    vlans: tuple[int | list[int], ...] = (0,)
    worker_stall_timeout_ms: int = 300
    run_command: str = f"{DROP_PRIVILEGES} {FTNAT} run"
    output_commit: str = ""  # Empty: the default.
    worker_count: int = 2
    nat_keys: str = ""  # More lines for [nat].
    xdp_keys: str = ""  # More lines for [datapath.xdp].
    nat64_keys: str = ""  # Not empty: the lines of [nat64].
    # These two let three nodes and their clients share two cores.
    lease_ms: int = 200
    busy_poll_us: int = 0

    def _format_segment_keys(self) -> str:
        inside, outside = (json.dumps([f"{address}/24" for address in addresses[:self.address_count]])
                           for addresses in (INSIDE_ADDRESSES, OUTSIDE_ADDRESSES))
        inside_probes, outside_probes = PROBE_ADDRESSES if self.has_probe_addresses else ([], [])
        return f"""switch_filter = {json.dumps(self.has_switch_filter)}
            vlans = {list(self.vlans)}
            inside.address = {inside}
            inside.gateway = "{ACCESS_ADDRESS}"
            inside.probe_addresses = {json.dumps(inside_probes)}
            outside.address = {outside}
            outside.gateway = "{BORDER_ADDRESS}"
            outside.probe_addresses = {json.dumps(outside_probes)}
            """

    def format_config(self, is_routed: bool, dpdk_keys: str = "") -> str:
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
            {self.nat_keys}
            {"[nat64]" if self.nat64_keys else ""}
            {self.nat64_keys}
            [replication]
            lease_ms = {self.lease_ms}
            standby = "{self.standby}"
            worker_stall_timeout_ms = {self.worker_stall_timeout_ms}
            {output_commit_line}
            [tunnel]
            gateway = {json.dumps(gateways)}
            [gateway]
            port = "xdp"
            [datapath]
            port = "{"tunnel" if self.gateway_count else "dpdk" if dpdk_keys else "xdp"}"
            {dpdk_keys}
            steering = "{self.steering}"
            worker_count = {self.worker_count}
            busy_poll_us = {self.busy_poll_us}
            [datapath.xdp]
            inside.interface = "inside"
            outside.interface = "outside"
            {self.xdp_keys}
            {'attachment = "routed"' if is_routed else self._format_segment_keys()}
            {nodes}"""


class Group:
    def __init__(self, network: Network, options: GroupOptions) -> None:
        self.network = network
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.gateways: dict[str, subprocess.Popen[bytes]] = {}
        self._run_command = options.run_command
        self._forwarder_count = 1 if options.standby == "cold" else len(NODE_NAMES)
        self._config_path = network.log_directory / "ftnat.toml"
        self._config_path.write_text(options.format_config(network.is_routed, network.dpdk_keys))
        network.run("a", f"{FTNAT} keygen {self._config_path.with_suffix('.key')}")
        if options.has_switch_filter and not options.gateway_count and not network.is_routed:
            network.run("switch", f"{FTNAT} switch-filter attach {' '.join(NODE_PORTS)}")
        for name in NODE_NAMES:
            self.start_node(name, "--bootstrap")
        for name in GATEWAY_NAMES[:options.gateway_count]:
            self.start_gateway(name)
        self.wait_for_protection()

    def start_node(self, name: str, arguments: str = "") -> None:
        command = f"{self._run_command} --config {self._config_path} --node {name} {arguments}"
        self.processes[name] = self.network.start(name, command, f"node-{name}")

    def restart_node(self, name: str, program: Path = FTNAT) -> None:
        """A clean stop and start. Later starts of all nodes use `program` too."""
        self.processes[name].terminate()
        assert self.processes[name].wait(DEFAULT_TIMEOUT_S) == 0
        self._run_command = f"{DROP_PRIVILEGES} {program} run"
        self.start_node(name)
        self.wait_for_protection()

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

    def wait_for_status(self, name: str) -> dict[str, Any]:
        return wait_until(lambda: status if "role" in (status := self.get_status(name)) else None,
                          f"status of {name}")

    def wait_for_primary(self, excluded_name: str = "", timeout_s: float = DEFAULT_TIMEOUT_S) -> str:
        def find_primary() -> str:
            names = (name for name in self.processes if name != excluded_name)
            return next((name for name in names if self.get_status(name).get("is_serving")), "")

        return wait_until(find_primary, "serving primary", timeout_s)

    def wait_for_protection(self) -> str:
        """Returns the primary's name."""
        wait_until(lambda: all(self.get_status(name).get("is_protected") for name in NODE_NAMES),
                   "protected group")
        self.network.wait_for_all_paths(self._forwarder_count)
        return self.wait_for_primary()

    def run_command(self, arguments: str) -> str:
        return self.network.run("a", f"{FTNAT} {arguments} --config {self._config_path}")

    def wait_for_reason(self, name: str, text: str) -> None:
        wait_until(lambda: text in self.get_status(name).get("reason", ""), f"`{text}` in {name}'s status")

    def wait_for_primary_reason(self, text: str) -> None:
        wait_until(lambda: text in self.get_status(self.wait_for_primary()).get("reason", ""),
                   f"`{text}` in the primary's status")

    def switch_over(self) -> None:
        """Repeats the request if a replica lags or an election intervenes, except on a quiet host."""
        def request_switchover() -> bool:
            old_name = self.wait_for_primary()
            try:
                self.run_command("switchover")
            except RuntimeError as error:
                if any(text in str(error) for text in SWITCHOVER_RACE_ERRORS) and not IS_QUIET_HOST:
                    return False
                raise
            has_moved = self.wait_for_primary() != old_name
            assert has_moved or not IS_QUIET_HOST
            return has_moved

        wait_until(request_switchover, "switchover")

    def reload_pool(self, prefix: str, old_prefix: str = EXTERNAL_PREFIX) -> None:
        self.reload_config(old_prefix, prefix)

    def edit_config(self, old_text: str, new_text: str) -> None:
        self._config_path.write_text(self._config_path.read_text().replace(old_text, new_text))

    def reload_config(self, old_text: str, new_text: str) -> None:
        self.edit_config(old_text, new_text)
        self.run_command("reload")

    def _count_messages(self, name: str, text: str) -> int:
        return self.network.read_log(f"node-{name}").count(text)

    def pause_before_transmit(self, send_marker: Callable[[], object]) -> str:
        """Returns the name of the PAUSING_NODE that the marker has reached."""
        def find_paused_node() -> str:
            return next((name for name in NODE_NAMES if self._count_messages(name, "pausing before")
                         > self._count_messages(name, "transmitted after the pause")), "")

        send_marker()
        return wait_until(find_paused_node, "paused node")

    def resume_transmit(self, name: str) -> None:
        def resume_node() -> bool:
            self.processes[name].send_signal(signal.SIGCONT)
            return self._count_messages(name, "transmitted after the pause") == pause_count

        pause_count = self._count_messages(name, "pausing before")
        wait_until(resume_node, "transmit of the paused node")

    def crash_machine(self, name: str) -> None:
        """A node or router falls silent and loses its disk; no FIN, RST or link loss reports it."""
        if name not in NODE_NAMES:
            return self.network.disconnect_machine(name)
        process = self.processes.pop(name)
        process.send_signal(signal.SIGSTOP)
        self.network.disconnect_machine(name)
        process.kill()
        process.wait()
        shutil.rmtree(self._get_data_directory(name))

    def cut_power(self) -> None:
        """All three machines fall silent, and keep only their disks."""
        for process in self.processes.values():
            process.send_signal(signal.SIGSTOP)
        for name in NODE_NAMES:
            self.network.disconnect_machine(name)
            process = self.processes.pop(name)
            process.kill()
            process.wait()
            digest = hashlib.blake2b(bytes(self._get_data_directory(name)), digest_size=16).hexdigest()
            Path(f"/dev/shm/ftnat-run1-{digest}").unlink()

    def crash_primary(self, takeover_timeout_s: float = DEFAULT_TIMEOUT_S) -> str:
        """Returns the primary's name once another node serves."""
        name = self.wait_for_protection()
        self.crash_machine(name)
        self.wait_for_primary(timeout_s=takeover_timeout_s)
        return name

    def start_machine(self, name: str) -> None:
        self.network.reconnect_machine(name)
        if name in NODE_NAMES:
            self.start_node(name)

    def restart_machine(self, name: str) -> None:
        self.start_machine(name)
        self.wait_for_protection()
