"""The routed test network with IPv6 on the inside, and two more subscribers behind the access router.

`phone` has only IPv6. It resolves names at unbound on `access`, which does DNS64 and has the only zone.
`clat` has only IPv6 on its link too, and tayga translates for its IPv4 programs (464XLAT).
"""
import ipaddress
import shlex

from dpdk_network import DpdkNetwork
from frr_network import BGP_CONFIG, FrrNetwork
from network import NODE_NAMES, SERVER_ADDRESS, SERVER_SMALL_MTU_ADDRESS, wait_until
from routed_network import CONFIG_DIRECTORY, ROUTERS, RoutedNetwork

# The servers' addresses are not global, so the well-known prefix cannot stand for them.
NAT64_PREFIX = "2001:db8:64::/96"
SUBSCRIBER_PREFIX = "2001:db8:100::/48"
NAT64_KEYS = f'prefix = "{NAT64_PREFIX}"\ninside_prefixes = ["{SUBSCRIBER_PREFIX}"]'
SUBNETS = {"phone": "2001:db8:100:1::", "clat": "2001:db8:100:2::"}
PHONE_ADDRESS = SUBNETS["phone"] + "10"
CLAT_ADDRESS = SUBNETS["clat"] + "464"  # Stands for 192.0.0.2.
RESOLVER_ADDRESS = SUBNETS["phone"] + "1"
SERVER_NAME = "server.test"
FENCE_TABLES = dict(zip(NODE_NAMES, (2001, 2002, 2003)))
ROOT_ZONE = f"""$TTL 60
. SOA . . 1 60 60 60 60
. NS .
{SERVER_NAME}. A {SERVER_ADDRESS}
small-mtu.test. A {SERVER_SMALL_MTU_ADDRESS}
"""
UNBOUND_CONFIG = f"""server:
  interface: {RESOLVER_ADDRESS}
  access-control: {SUBSCRIBER_PREFIX} allow
  do-not-query-address: 0.0.0.0/0
  do-not-query-address: ::/0
  module-config: "dns64 iterator"
  dns64-prefix: {NAT64_PREFIX}
  local-zone: "test." nodefault
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
auth-zone:
  name: "."
  zonefile: "{{zone_path}}"
  for-downstream: no
  fallback-enabled: no
"""
TAYGA_CONFIG = f"""tun-device clat
ipv4-addr 192.0.0.1
prefix {NAT64_PREFIX}
map 192.0.0.2 {CLAT_ADDRESS}
"""


def embed_address(ipv4_address: str) -> str:
    return str(ipaddress.IPv6Network(NAT64_PREFIX)[int(ipaddress.IPv4Address(ipv4_address))])


class Nat64Network(RoutedNetwork):
    client_names = (*RoutedNetwork.client_names, *SUBNETS)
    expects_nat64 = True  # Whether wait_for_all_paths() waits for the NAT64 prefix.

    def _add_group_routes(self) -> None:
        super()._add_group_routes()
        for host in ("access", *ROUTERS["inside"], *SUBNETS):
            self.run(host, "sysctl --quiet net.ipv6.conf.all.disable_ipv6=0"
                           f" net.ipv6.conf.all.forwarding={int(host != 'phone')} net.ipv6.icmp.ratelimit=0"
                           " net.ipv6.fib_multipath_hash_policy=3 net.ipv6.fib_multipath_hash_fields=55")
        for host, subnet in SUBNETS.items():
            self.configure("access", f"link add {host} up type veth peer name lan netns {self._prefix}{host}",
                           f"address add {subnet}1/64 dev {host}")
            self.configure(host, "link set lo up", "link set lan up", f"address add {subnet}10/64 dev lan",
                           f"route add default via {subnet}1")
        self.configure("access", "address add 2001:db8::1/64 dev inside",
                       f"route add {CLAT_ADDRESS} via {SUBNETS['clat']}10")
        for subnet_number, name in enumerate(NODE_NAMES, 1):
            self.run(name, "sysctl --quiet net.ipv6.conf.default.disable_ipv6=0"
                           " net.ipv6.conf.inside.disable_ipv6=0")
            self.configure(name, f"address add 2001:db8:0:{subnet_number}::1/64 dev inside")
        node_interfaces = ", ".join(f"node-{name}" for name in NODE_NAMES)
        for host_number, router in enumerate(ROUTERS["inside"], 2):
            self.configure(router, f"address add 2001:db8::{host_number}/64 dev edge", *(
                f"address add 2001:db8:0:{subnet_number}::{host_number}/64 dev node-{name}"
                for subnet_number, name in enumerate(NODE_NAMES, 1)))
            for table in FENCE_TABLES.values():
                self.run(router, f"ip -6 rule add fwmark {table} table {table}")
            self.run(router, f"nft --define 'node_interfaces={{ {node_interfaces} }}'"
                             f" --file {CONFIG_DIRECTORY}/fence-nat64.nft")
        self._wait_for_ipv6_addresses()
        self._start_unbound()
        self._start_clat()

    def _wait_for_ipv6_addresses(self) -> None:
        """As a network manager does at boot. A DPDK node's TAP interface has no carrier until ftnat runs."""
        for host in ("access", *ROUTERS["inside"], *SUBNETS, *(() if self.dpdk_keys else NODE_NAMES)):
            wait_until(lambda: "tentative" not in self.run(host, "ip -6 address show"),
                       f"end of duplicate address detection on {host}")

    def _start_unbound(self) -> None:
        zone_path, config_path = (self.log_directory / name for name in ("root.zone", "unbound.conf"))
        zone_path.write_text(ROOT_ZONE)
        config_path.write_text(UNBOUND_CONFIG.format(zone_path=zone_path))
        (self.log_directory / "resolv.conf").write_text(f"nameserver {RESOLVER_ADDRESS}\n")
        self.start("access", f"unbound -d -c {config_path}", "unbound")
        wait_until(lambda: self.run("access", "ss -Hlun sport = 53"), "listening unbound")

    def _start_clat(self) -> None:
        path = self.log_directory / "tayga.conf"
        path.write_text(TAYGA_CONFIG)
        self.configure("clat", "tuntap add clat mode tun", "link set clat up mtu 1500",
                       "address add 192.0.0.2/29 dev clat", "route add default dev clat mtu 1480",
                       f"route add {CLAT_ADDRESS} dev clat")
        self.start("clat", f"tayga --nodetach --config {path}", "tayga")
        wait_until(lambda: "state UP" in self.run("clat", "ip link show clat"), "running tayga")

    def _write_bird_configs(self) -> None:
        super()._write_bird_configs()

        def edit_config(host: str, replacements: dict[str, str]) -> None:
            path = self.log_directory / f"bird-{host}.conf"
            for old_text, new_text in replacements.items():
                path.write_text(path.read_text().replace(old_text, new_text))

        for name in NODE_NAMES:
            edit_config(name, {'node.conf";': f'node.conf";\ninclude "{CONFIG_DIRECTORY}/node-nat64.conf";',
                               "from inside_router": "from inside_nat64_router"})
        router_lines = [*(f'define NODE_{name.upper()} = "node-{name}";' for name in NODE_NAMES),
                        f"define IPV6_ROUTES_FOR_NODES = [{SUBSCRIBER_PREFIX}];",
                        f'include "{CONFIG_DIRECTORY}/router-nat64.conf";']
        static_line = f"protocol static {{ ipv6; route {SUBSCRIBER_PREFIX} blackhole; }}"
        for host in ("access", *ROUTERS["inside"]):
            lines = [*router_lines, static_line] if host == "access" else router_lines
            edit_config(host, {'router.conf";': "\n".join(['router.conf";', *lines]),
                               "from ftnat_node": "from ftnat_nat64_node",
                               "ipv4 { export all; };": "ipv4 { export all; }; ipv6 { export all; };"})

    def format_resolving_command(self, command: str) -> str:
        """`command`, in a mount namespace whose resolver is unbound."""
        script = f"mount --bind {self.log_directory}/resolv.conf /etc/resolv.conf && exec \"$@\""
        return f"unshare --mount sh -c {shlex.quote(script)} sh {command}"

    def find_ipv6_next_hops(self) -> list[set[str]]:
        """For each inside router, the nodes in its route to the NAT64 prefix."""
        routes = [self.run(router, f"ip -6 route show {NAT64_PREFIX}") for router in ROUTERS["inside"]]
        return [{name for name in NODE_NAMES if f"dev node-{name}" in route} for route in routes]

    def is_announcing_ipv6(self, name: str) -> bool:
        command = f"ip -6 route show {NAT64_PREFIX} table all"
        return any(f"table {FENCE_TABLES[name]}" in self.run(router, command) for router in ROUTERS["inside"])

    def wait_for_all_paths(self, forwarder_count: int) -> None:
        super().wait_for_all_paths(forwarder_count)
        if not self.expects_nat64:
            return
        wait_until(lambda: all(len(hops) == forwarder_count for hops in self.find_ipv6_next_hops()),
                   f"IPv6 routes through {forwarder_count} nodes")
        wait_until(lambda: self.run("access", f"ip -6 route show {NAT64_PREFIX}").count("nexthop") == 2,
                   "IPv6 routes through both inside routers")

    def disconnect_machine(self, name: str) -> None:
        self.run(name, "nft --file -", """table ip6 crash {
            chain prerouting { type filter hook prerouting priority -400; policy drop; }
            chain output { type filter hook output priority 0; policy drop; }; }""")
        super().disconnect_machine(name)

    def reconnect_machine(self, name: str) -> None:
        self.run(name, "nft delete table ip6 crash")
        super().reconnect_machine(name)


class Nat64DpdkNetwork(DpdkNetwork, Nat64Network):
    pass


class Nat64FrrNetwork(Nat64Network, FrrNetwork):
    bgp_config = BGP_CONFIG + """ address-family ipv6 unicast
  redistribute kernel route-map own-routes
  neighbor inside activate
  neighbor inside route-map from-inside in
  neighbor inside filter-list own out
 exit-address-family
"""
