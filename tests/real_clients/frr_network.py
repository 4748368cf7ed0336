"""The routed test network, with FRR instead of BIRD on the nodes.

packaging/routed/frr.conf needs VRF devices, which not every test kernel has. So one BGP instance serves both
sides, a pipeline copies ftnat's routes to the main table, and the outside routers announce two /1 routes.
"""
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from network import NODE_NAMES, SIDES, wait_until
from routed_network import CONFIG_DIRECTORY, NODE_AS, ROUTER_AS, ROUTERS, RoutedNetwork, get_link_address

COPY_ROUTES = r"""ip monitor route | sed -unE '
    s/^Deleted (.* dev ftnat0) table 10. (.*)/route delete \1 \2/p
    s/^(.* dev ftnat0) table 10. (.*)/route add \1 \2/p' | ip -force -batch -"""
PEER_GROUP_CONFIG = f""" neighbor {{side}} peer-group
 neighbor {{side}} remote-as {ROUTER_AS}
 neighbor {{side}} bfd profile ftnat
 neighbor {{side}} timers 1 3
 neighbor {{side}} timers connect 1
"""
BGP_CONFIG = f"""ip prefix-list default permit 0.0.0.0/0
ip prefix-list pool permit 0.0.0.0/0 ge 1
bgp as-path access-list own permit ^$
route-map from-inside permit 10
 set table 101
route-map from-outside permit 10
 set table 102
route-map own-routes permit 10
 set origin igp
router bgp {NODE_AS}
 coalesce-time 0
{{sessions}} address-family ipv4 unicast
  redistribute kernel route-map own-routes
  neighbor inside route-map from-inside in
  neighbor outside route-map from-outside in
  neighbor inside prefix-list default out
  neighbor outside prefix-list pool out
  neighbor outside filter-list own out
 exit-address-family
"""


class FrrNetwork(RoutedNetwork):
    edge_prefixes = {**RoutedNetwork.edge_prefixes, "outside": ("0.0.0.0/1", "128.0.0.0/1")}
    bgp_config = BGP_CONFIG

    def __enter__(self) -> "FrrNetwork":
        self.frr_daemons: dict[tuple[str, str], subprocess.Popen[bytes]] = {}  # By node and program.
        self._copier_ids: dict[str, int] = {}
        # The daemons run as the user frr, which cannot reach log_directory.
        self._frr_directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="ftnat-frr-")))
        self._frr_directory.chmod(0o755)
        super().__enter__()
        return self

    def start_daemon(self, host: str) -> None:
        if host not in NODE_NAMES:
            return super().start_daemon(host)
        directory = self._frr_directory / host
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        shutil.chown(directory, "frr", "frr")
        (directory / "copy-routes").write_text(COPY_ROUTES)
        self._copier_ids[host] = self.start(host, f"setsid sh {directory}/copy-routes", f"frr-{host}").pid
        self.callback(self._kill_copier, host)
        sessions = "".join(PEER_GROUP_CONFIG.format(side=side) + "".join(
            f" neighbor {get_link_address(host, side, router)} peer-group {side}\n"
            for router in ROUTERS[side]) for side in SIDES)
        common_config = (CONFIG_DIRECTORY / "frr.conf").read_text().partition("ip prefix-list")[0]
        zebra_config, _, bfd_config = common_config.partition("\nbfd\n")
        for daemon, config in (("zebra", zebra_config + "\n"), ("bfdd", "bfd\n" + bfd_config),
                               ("bgpd", self.bgp_config.format(sessions=sessions))):
            path = directory / daemon
            path.with_suffix(".conf").write_text(config)
            self.frr_daemons[host, daemon] = self.start(
                host, f"/usr/lib/frr/{daemon} -f {path}.conf -i {path}.pid -z {directory}/zserv.api -P 0"
                f" --vty_socket {directory} --log stdout" + f" --bfdctl {path}.sock" * (daemon == "bfdd"),
                f"frr-{host}")
            wait_until(path.with_suffix(".vty").exists, daemon)

    def kill_daemon(self, host: str) -> None:
        if host not in NODE_NAMES:
            return super().kill_daemon(host)
        self._kill_copier(host)
        for daemon in ("bgpd", "bfdd", "zebra"):
            process = self.frr_daemons.pop((host, daemon))
            process.kill()
            process.wait()

    def _kill_copier(self, host: str) -> None:
        if host in self._copier_ids:
            os.killpg(self._copier_ids.pop(host), signal.SIGKILL)
