"""The test network: namespaces for the subscribers, two routers, a switch, three nodes and the servers.

    far --- access ---+                 +-- a --+                  +---- border ---- server
                      +- inside bridge -+-- b --+- outside bridge -+
    near -------------+                 +-- c --+

The bridges are in the namespace `switch`, with a third one for the nodes' own traffic. No namespace has a
link to the host.
"""
import contextlib
import ctypes
import itertools
import os
import shlex
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator, Optional, TypeVar

from deadlines import DEFAULT_TIMEOUT_S, HANG_TIMEOUT_S, IS_QUIET_HOST

NODE_NAMES = ("a", "b", "c")
GATEWAY_NAMES = ("gateway", "spare")  # Wired like the nodes, for the tunnel port.
MACHINE_NAMES = (*NODE_NAMES, *GATEWAY_NAMES)
FLEET_NAMES = (*NODE_NAMES, "d", "e", "f", "g")  # The machines of a routed fleet.
SIDES = ("inside", "outside")
NODE_PORTS = [f"{name}-{side}" for name in MACHINE_NAMES for side in SIDES]
INSIDE_ADDRESS = "100.64.0.1"
INSIDE_ADDRESSES = [INSIDE_ADDRESS, "100.64.0.5", "100.64.0.6"]
ACCESS_ADDRESS = "100.64.0.2"
NEAR_ADDRESSES = [f"100.64.0.{host}" for host in range(10, 20)]  # On-link subscribers.
FAR_ADDRESS = "100.64.1.10"  # A subscriber behind the access router.
FAR_SMALL_MTU_ADDRESS = "100.64.1.11"
OUTSIDE_ADDRESS = "198.51.100.1"
OUTSIDE_ADDRESSES = [OUTSIDE_ADDRESS, "198.51.100.5", "198.51.100.6"]
BORDER_ADDRESS = "198.51.100.2"
EXTERNAL_PREFIX = "203.0.113.0/29"
SERVER_ADDRESS = "192.0.2.10"
SERVER_ALTERNATE_ADDRESS = "192.0.2.11"
SERVER_SMALL_MTU_ADDRESS = "192.0.2.12"
SMALL_MTU = 1300
CLONE_NEWNET = 0x40000000

Result = TypeVar("Result")
_network_numbers = itertools.count()


def wait_until(get_result: Callable[[], Optional[Result]], description: str,
               timeout_s: float = DEFAULT_TIMEOUT_S) -> Result:
    """Returns the first true result of get_result. The last call starts after timeout_s."""
    start_time = poll_time = time.monotonic()
    while not (result := get_result()):
        if poll_time - start_time > timeout_s:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.02)
        poll_time = time.monotonic()
    return result


def repeat_exchange(exchange: Callable[[], Optional[Result]], description: str) -> Result:
    """Returns the first true result of `exchange`, which sends packets once and is false if one is lost.

    A stall can lose any packet. A quiet host allows one attempt.
    """
    if not IS_QUIET_HOST:
        return wait_until(exchange, description)
    result = exchange()
    assert result, f"no {description}"
    return result


def get_peer_address(machine_name: str) -> str:
    return f"198.18.0.{(*MACHINE_NAMES, *FLEET_NAMES).index(machine_name) + 1}"


def enter_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns")


class Network(contextlib.ExitStack):
    """Owns the namespaces and the processes in them. Each process logs to log_directory."""
    is_routed = False
    dpdk_keys = ""  # For [datapath], if the nodes use the DPDK port.
    machine_names: tuple[str, ...] = MACHINE_NAMES
    client_names: tuple[str, ...] = ("near", "far")
    router_names: tuple[str, ...] = ("access", "border")

    def __init__(self, log_directory: Path, queue_count: int = 2, prefix: Optional[str] = None) -> None:
        super().__init__()
        self.log_directory = log_directory
        self._prefix = f"ftnat-{os.getpid()}-{next(_network_numbers)}-" if prefix is None else prefix
        self._queue_count = queue_count
        self._processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "Network":
        for host in ("switch", "server", *self.client_names, *self.router_names, *self.machine_names):
            subprocess.check_call(["ip", "netns", "add", self._prefix + host])
            self.callback(subprocess.check_call, ["ip", "netns", "delete", self._prefix + host])
            self.run(host, "sysctl --quiet --ignore net.ipv6.conf.default.disable_ipv6=1"
                           " net.ipv4.icmp_ratelimit=0 net.bridge.bridge-nf-call-iptables=0"
                           f" net.ipv4.ip_forward={int(host in self.router_names)}")
        self.callback(self._kill_processes)
        self._create_links()
        self._assign_addresses()
        self._add_group_routes()
        wait_until(lambda: "disabled" not in self.run("switch", "bridge link"), "forwarding bridge ports")
        return self

    def _kill_processes(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()

    def _list_ports(self) -> list[tuple[str, str, str]]:
        """The host, its link and the bridge, for each switch port. The port's name is HOST-LINK."""
        links = [("near", "inside"), ("access", "inside"), ("border", "outside"),
                 *itertools.product(self.machine_names, (*SIDES, "peers"))]
        return [(host, link, link) for host, link in links]

    def _create_links(self) -> None:
        queues = f"numrxqueues {self._queue_count} numtxqueues {self._queue_count}"
        ports = self._list_ports()
        bridges = sorted({bridge for _, _, bridge in ports})
        # A random MAC address can fall in the group's range of token MACs, which a node refuses.
        self.configure("switch", *(f"link add {name} up type bridge mcast_snooping 0" for name in bridges),
                       *(f"link add {host}-{link} up master {bridge} {queues} type veth"
                         f" peer name {link} address 02:00:00:00:01:{index:02x} {queues}"
                         f" netns {self._prefix}{host}"
                         for index, (host, link, bridge) in enumerate(ports)))
        for router, host in (("access", "far"), ("border", "server")):
            self.configure(router, f"link add lan up type veth peer name lan netns {self._prefix}{host}")
        for host, link, _ in [*ports, ("far", "lan", ""), ("server", "lan", "")]:
            self.configure(host, "link set lo up", f"link set {link} up")
        # A veth passes on frames with unfinished checksums, which no wire carries.
        for name, side in itertools.product(self.machine_names, SIDES):
            self.run("switch", f"ethtool -K {name}-{side} tx off")

    def _assign_addresses(self) -> None:
        def add_addresses(link: str, *addresses: str) -> list[str]:
            return [f"address add {address}/24 dev {link}" for address in addresses]

        self.configure("near", *add_addresses("inside", *NEAR_ADDRESSES))
        self.configure("far", *add_addresses("lan", FAR_ADDRESS, FAR_SMALL_MTU_ADDRESS),
                       "route add default via 100.64.1.1")
        self.configure("access", *add_addresses("inside", ACCESS_ADDRESS),
                       *add_addresses("lan", "100.64.1.1"),
                       f"route add {FAR_SMALL_MTU_ADDRESS} dev lan mtu lock {SMALL_MTU}")
        self.configure("border", *add_addresses("outside", BORDER_ADDRESS),
                       *add_addresses("lan", "192.0.2.1"),
                       f"route add {SERVER_SMALL_MTU_ADDRESS} dev lan mtu lock {SMALL_MTU}")
        self.configure("server", *add_addresses("lan", SERVER_ADDRESS, SERVER_ALTERNATE_ADDRESS),
                       *add_addresses("lan", SERVER_SMALL_MTU_ADDRESS), "route add default via 192.0.2.1")
        for name in self.machine_names:
            self.configure(name, *add_addresses("peers", get_peer_address(name)))

    def _add_group_routes(self) -> None:
        for host in ("near", "access"):
            self.configure(host, f"route add default via {INSIDE_ADDRESS}")
        self.configure("border", f"route add {EXTERNAL_PREFIX} via {OUTSIDE_ADDRESS}")

    def spread_routes(self) -> None:
        """Both routers hash flows over three group addresses."""
        for host, prefix, addresses in (("access", "default", INSIDE_ADDRESSES),
                                        ("border", EXTERNAL_PREFIX, OUTSIDE_ADDRESSES)):
            self.run(host, "sysctl --quiet net.ipv4.fib_multipath_hash_policy=1")
            self.configure(host, f"route replace {prefix} nexthop via {' nexthop via '.join(addresses)}")

    def disconnect_machine(self, name: str) -> None:
        """From now on, no packet of the machine's kernel tells the others that its processes have ended."""
        self.configure("switch", f"link set {name}-peers nomaster")

    def reconnect_machine(self, name: str) -> None:
        self.configure("switch", f"link set {name}-peers master peers")

    def wait_for_all_paths(self, forwarder_count: int) -> None:
        """Returns once the routing protocol, if there is one, has converged."""

    def configure(self, host: str, *ip_commands: str) -> None:
        self.run(host, "ip -batch -", "\n".join(ip_commands) + "\n")

    def run(self, host: str, command: str, input_text: str = "") -> str:
        """Returns the standard output of the command, which must succeed."""
        with self.enter(host):
            result = subprocess.run(shlex.split(command), input=input_text, capture_output=True, text=True,
                                    timeout=HANG_TIMEOUT_S + 60)
        if result.returncode != 0:
            raise RuntimeError(f"`{command}` on {host} exited with {result.returncode}:\n"
                               f"{result.stdout}{result.stderr}")
        return result.stdout

    def run_script(self, host: str, script: str) -> None:
        """Runs a shell script that sees the host's /sys/class/net."""
        subprocess.check_call(["ip", "netns", "exec", self._prefix + host, "sh", "-ec", script])

    def start(self, host: str, command: str, log_name: str) -> "subprocess.Popen[bytes]":
        with self.enter(host), open(self.log_directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(shlex.split(command), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._processes.append(process)
        return process

    def start_server(self, command: str, port: int, log_name: str) -> "subprocess.Popen[bytes]":
        process = self.start("server", command, log_name)
        wait_until(lambda: self.run("server", f"ss -Hltun sport = {port}"), f"listener on port {port}")
        return process

    def get_mac(self, host: str, link: str) -> str:
        return self.run(host, f"ip -brief link show {link}").split()[2]

    def read_log(self, log_name: str) -> str:
        return (self.log_directory / f"{log_name}.log").read_text()

    @contextlib.contextmanager
    def enter(self, host: str) -> Iterator[None]:
        """The sockets and processes that the calling thread creates in this context belong to the host."""
        with open("/proc/thread-self/ns/net") as origin, open(f"/run/netns/{self._prefix}{host}") as target:
            enter_namespace(target.fileno())
            try:
                yield
            finally:
                enter_namespace(origin.fileno())
