"""The routed test network: two routers on each side, with BGP, BFD, ECMP and the fence of packaging/routed.

    far --- access ---+--- inside1 ---+--- a ---+--- outside1 ---+--- border --- server
                      |               +--- b ---+                |
    near -------------+--- inside2 ---+--- c ---+--- outside2 ---+

On each side, a node shares a subnet of its own with that side's two routers. Each router hashes flows by
itself, so the two directions of a connection take unrelated paths.
"""
import itertools
import subprocess
from pathlib import Path

from network import ACCESS_ADDRESS, EXTERNAL_PREFIX, FLEET_NAMES, NODE_NAMES, SIDES, Network, wait_until

CONFIG_DIRECTORY = Path(__file__).parents[2] / "packaging/routed"
ROUTERS = {side: (f"{side}1", f"{side}2") for side in SIDES}
ROUTER_NAMES = (*ROUTERS["inside"], *ROUTERS["outside"])
EDGE_ROUTERS = {"inside": "access", "outside": "border"}
EDGE_SUBNETS = {"inside": "100.64.0", "outside": "198.51.100"}
NODE_PREFIXES = {"inside": "0.0.0.0/0", "outside": EXTERNAL_PREFIX}
NODE_AS, ROUTER_AS, EDGE_AS = 65010, 65001, 65000
FENCE_TABLE = "100"


def get_link_address(node_name: str, side: str, host: str) -> str:
    """The address of `host` in the subnet between a node and the routers of `side`."""
    subnet = 10 * (SIDES.index(side) + 1) + FLEET_NAMES.index(node_name) + 1
    return f"198.18.{subnet}.{(node_name, *ROUTERS[side]).index(host) + 1}"


def get_edge_address(side: str, host: str) -> str:
    return f"{EDGE_SUBNETS[side]}.{(EDGE_ROUTERS[side], *ROUTERS[side]).index(host) + 2}"


class RoutedNetwork(Network):
    is_routed = True
    machine_names: tuple[str, ...] = NODE_NAMES
    router_names = (*Network.router_names, *ROUTER_NAMES)
    edge_prefixes: dict[str, tuple[str, ...]] = {"inside": ("100.64.0.0/23",), "outside": ("0.0.0.0/0",)}

    def __enter__(self) -> "RoutedNetwork":
        super().__enter__()
        self._daemons: dict[str, subprocess.Popen[bytes]] = {}
        for seed, name in enumerate(self.router_names, 1):
            # Policy 1 would use the sending socket's hash, which a veth preserves.
            self.run(name, "sysctl --quiet --ignore net.ipv4.fib_multipath_hash_policy=3"
                           f" net.ipv4.fib_multipath_hash_fields=55 net.ipv4.fib_multipath_hash_seed={seed}")
        node_interfaces = ", ".join(f"node-{name}" for name in self.machine_names)
        for name in ROUTER_NAMES:
            self.configure(name, *(f"rule add fwmark {table} table {table}"
                                   for table in (FENCE_TABLE, *range(1001, 1007))))
            self.run(name, f"nft --define 'node_interfaces={{ {node_interfaces} }}'"
                           f" --file {CONFIG_DIRECTORY}/fence.nft")
        self._write_bird_configs()
        for name in (*self.router_names, *self.machine_names):
            self.run(name, f"sysctl --quiet --load={CONFIG_DIRECTORY}/sysctl.conf")
            self.start_daemon(name)
        return self

    def _list_ports(self) -> list[tuple[str, str, str]]:
        ports = [port for port in super()._list_ports()
                 if port[0] not in self.machine_names or port[1] == "peers"]
        for side in SIDES:
            ports += [(router, "edge", side) for router in ROUTERS[side]]
            for name in self.machine_names:
                ports.append((name, side, f"{side}-{name}"))
                ports += [(router, f"node-{name}", f"{side}-{name}") for router in ROUTERS[side]]
        return ports

    def _add_group_routes(self) -> None:
        self.configure("near", f"route add default via {ACCESS_ADDRESS}")
        self.run("near", "sysctl --quiet net.ipv4.conf.all.accept_redirects=0"
                         " net.ipv4.conf.inside.accept_redirects=0")
        for side in SIDES:
            for name in self.machine_names:
                self.configure(name, f"address add {get_link_address(name, side, name)}/29 dev {side}")
            for router in ROUTERS[side]:
                self.configure(router, f"address add {get_edge_address(side, router)}/24 dev edge",
                               *(f"address add {get_link_address(name, side, router)}/29 dev node-{name}"
                                 for name in self.machine_names))

    def _write_bird_configs(self) -> None:
        router_ids = itertools.count(1)

        def write_config(host: str, local_as: int, *lines: str) -> None:
            (self.log_directory / f"bird-{host}.conf").write_text("\n".join(
                ["log stderr all; debug protocols { states };", f"router id {next(router_ids)};",
                 f"define LOCAL_AS = {local_as};", *lines, ""]))

        def format_session(template: str, address: str, remote_as: int, options: str = "") -> str:
            return f"protocol bgp from {template} {{ neighbor {address} as {remote_as}; {options} }}"

        for name in self.machine_names:
            write_config(name, NODE_AS, f'include "{CONFIG_DIRECTORY}/node.conf";',
                         *(format_session(f"{side}_router", get_link_address(name, side, router), ROUTER_AS)
                           for side in SIDES for router in ROUTERS[side]))
        for side, edge_router in EDGE_ROUTERS.items():
            common_lines = (f"define ROUTES_FOR_NODES = [{', '.join(self.edge_prefixes[side])}];",
                            f'include "{CONFIG_DIRECTORY}/router.conf";')
            write_config(edge_router, EDGE_AS, *common_lines,
                         *(f"protocol static {{ ipv4; route {prefix} blackhole; }}"
                           for prefix in self.edge_prefixes[side]),
                         *(format_session("ftnat_node", get_edge_address(side, router), ROUTER_AS)
                           for router in ROUTERS[side]))
            for router in ROUTERS[side]:
                write_config(router, ROUTER_AS, *common_lines,
                             format_session("ftnat_node", get_edge_address(side, edge_router), EDGE_AS,
                                            "ipv4 { export all; };"),
                             *(format_session("ftnat_node", get_link_address(name, side, name), NODE_AS)
                               for name in self.machine_names))

    def start_daemon(self, host: str) -> None:
        path = self.log_directory / f"bird-{host}"
        self._daemons[host] = self.start(host, f"bird -f -c {path}.conf -s {path}.sock", f"bird-{host}")

    def signal_bird(self, host: str, signal_number: int) -> None:
        self._daemons[host].send_signal(signal_number)

    def get_bird_process_id(self, host: str) -> int:
        return self._daemons[host].pid

    def kill_daemon(self, host: str) -> None:
        self._daemons[host].kill()
        self._daemons.pop(host).wait()

    def disconnect_machine(self, name: str) -> None:
        self.run(name, "nft --file -", """table ip crash {
            chain prerouting { type filter hook prerouting priority -400; policy drop; }
            chain output { type filter hook output priority 0; policy drop; }; }""")
        self.kill_daemon(name)

    def reconnect_machine(self, name: str) -> None:
        self.run(name, "nft delete table ip crash")
        self.start_daemon(name)

    def find_next_hops(self, table: str = "main") -> list[set[str]]:
        """For each of the four routers, the nodes in its route toward the group."""
        routes = [self.run(router, f"ip route show {NODE_PREFIXES[side]} table {table}")
                  for side in SIDES for router in ROUTERS[side]]
        return [{name for name in self.machine_names if f"dev node-{name}" in route} for route in routes]

    def wait_for_next_hops(self, names: set[str], table: str = "main") -> None:
        wait_until(lambda: all(hops == names for hops in self.find_next_hops(table)),
                   f"routes through exactly {sorted(names)} in table {table}")

    def wait_for_all_paths(self, forwarder_count: int) -> None:
        wait_until(lambda: all(len(hops) == forwarder_count for hops in self.find_next_hops()),
                   f"routes through {forwarder_count} nodes")
        tables = [*itertools.product(EDGE_ROUTERS.values(), ("main", FENCE_TABLE)),
                  *itertools.product(self.machine_names, ("101", "102"))]

        def has_both_routers(host: str, table: str) -> bool:
            routes = [line for line in self.run(host, f"ip -4 -oneline route show table {table}").splitlines()
                      if "via" in line and ("proto bird" in line or "proto bgp" in line)]
            return bool(routes) and all(route.count("nexthop") == 2 for route in routes)

        for host, table in tables:
            wait_until(lambda: has_both_routers(host, table), f"routes through both routers on {host}")
