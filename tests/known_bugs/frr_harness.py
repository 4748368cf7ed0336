"""The routed network of linux_harness.py, with FRR on the nodes.

One BGP instance stands for packaging/routed/frr.conf, which needs VRF devices. So a pipeline copies ftnat's
routes to the main table, and the outside routers announce two /1 routes.
"""
import os
import shutil
import subprocess
from pathlib import Path

from linux_harness import NODES, ROUTERS, SIDES, RoutedNetwork, get_link_address, wait_until

COPY_ROUTES = r"""ip -4 monitor route | sed -unE '
    s/^Deleted (.* dev ftnat0) table 10. (.*)/route delete \1 \2/p
    s/^(.* dev ftnat0) table 10. (.*)/route add \1 \2/p' | while read -r line; do ip $line; done"""
BFD_CONFIG = "bfd\n profile ftnat\n  receive-interval 100\n  transmit-interval 100\n exit\nexit\n"
PEER_GROUP_CONFIG = """ neighbor {side} peer-group
 neighbor {side} remote-as 65001
 neighbor {side} bfd profile ftnat
 neighbor {side} timers 1 3
 neighbor {side} timers connect 1
"""
BGP_CONFIG = """ip prefix-list default permit 0.0.0.0/0
ip prefix-list pool permit 203.0.113.0/24 le 32
route-map from-inside permit 10
 set table 101
route-map from-outside permit 10
 set table 102
router bgp 65010
 coalesce-time 0
{sessions} address-family ipv4 unicast
  redistribute kernel
  neighbor inside route-map from-inside in
  neighbor outside route-map from-outside in
  neighbor inside prefix-list default out
  neighbor outside prefix-list pool out
 exit-address-family
"""


class FrrNetwork(RoutedNetwork):
    def __init__(self, directory):
        directory.chmod(0o777)
        routes = {router: "0.0.0.0/1, 128.0.0.0/1" for router in ("border", *ROUTERS["outside"])}
        super().__init__(directory, routes)

    def start_bird(self, host):
        if host == "border":
            path = self.directory / "bird-border.conf"
            path.write_text(path.read_text().replace(
                "route 0.0.0.0/0 blackhole;", "route 0.0.0.0/1 blackhole; route 128.0.0.0/1 blackhole;"))
        if host not in NODES:
            return super().start_bird(host)
        sessions = ""
        for side in SIDES:
            sessions += PEER_GROUP_CONFIG.format(side=side)
            for router in ROUTERS[side]:
                sessions += f" neighbor {get_link_address(host, side, router)} peer-group {side}\n"
        (self.directory / "copy-routes").write_text(COPY_ROUTES)
        self.start(host, f"sh {self.directory}/copy-routes", f"frr-{host}")
        run_directory = Path(f"/run/frr/{host}")
        run_directory.mkdir(parents=True, exist_ok=True)
        for path in (run_directory, run_directory.parent):
            shutil.chown(path, "frr", "frr")
        if not os.path.ismount("/var/tmp"):
            subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", "/var/tmp"])  # For FRR's crash logs.
        configs = {"zebra": "", "bfdd": BFD_CONFIG, "bgpd": BGP_CONFIG.format(sessions=sessions)}
        for daemon, text in configs.items():
            path = self.directory / f"{daemon}-{host}.conf"
            path.write_text(text)
            self.daemons[host, daemon] = self.start(
                host, f"/usr/lib/frr/{daemon} -N {host} -f {path} -P 0 --log stdout", f"frr-{host}")
            if daemon != "bgpd":
                wait_until((run_directory / f"{daemon}.vty").exists, daemon)
