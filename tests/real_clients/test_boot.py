"""A machine that forwards IPv4 boots, and neighbours send to it before ftnat runs."""
import re
import socket
from pathlib import Path

import pytest

from group import Group, GroupOptions
from network import (BORDER_ADDRESS, INSIDE_ADDRESS, NODE_NAMES, SERVER_ADDRESS, Network, wait_until)

PACKAGING_DIRECTORY = Path(__file__).parents[2] / "packaging"


def read_unit_values(unit_name: str, key: str, root: Path) -> list[str]:
    """With the unit's state and runtime paths moved below `root`."""
    text = (PACKAGING_DIRECTORY / unit_name).read_text()
    return re.findall(f"^{key}=(.*)", re.sub("/var/lib/ftnat|/run", str(root), text), re.MULTILINE)


@pytest.mark.parametrize("has_unit", [True, False])
def test_the_kernel_forwards_nothing_between_a_boot_and_the_start(
        network: Network, monkeypatch: pytest.MonkeyPatch, has_unit: bool) -> None:
    root = network.log_directory
    for assignment in read_unit_values("ftnat@.service", "Environment", root):
        variable, value = assignment.split("=")
        monkeypatch.setenv(variable, value)
    group = Group(network, GroupOptions())
    for name in NODE_NAMES:
        group.processes[name].kill()
        group.processes[name].wait()
    network.configure("a", f"route add default via {BORDER_ADDRESS} dev outside onlink",
                      f"neighbour replace {BORDER_ADDRESS} dev outside"
                      f" lladdr {network.get_mac('border', 'outside')}")
    network.configure("near", f"neighbour replace {INSIDE_ADDRESS} dev inside"
                              f" lladdr {network.get_mac('a', 'inside')}")
    for host, link in (("a", "inside"), ("border", "outside")):
        network.run(host, f"sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{link}.rp_filter=0")
    with network.enter("server"):
        server = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    with network.enter("near"):
        client = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    server.bind((SERVER_ADDRESS, 0))
    server.settimeout(0.3)

    def is_forwarded(payload: bytes) -> bool:
        client.sendto(payload, server.getsockname())
        try:
            while server.recv(100) != payload:
                pass
        except TimeoutError:
            return False
        return True

    network.run("a", "sysctl net.ipv4.ip_forward=1")
    wait_until(lambda: is_forwarded(b"control"), "forwarded packet")
    if not has_unit:
        pytest.xfail("without the packaged unit, the kernel forwards until ftnat starts")
    for unit_name in " ".join(read_unit_values("ftnat@.service", "Wants", root)).split():
        if (PACKAGING_DIRECTORY / unit_name).exists():
            assert read_unit_values(unit_name, "Before", root) == ["network-pre.target"]
            for command in read_unit_values(unit_name, "ExecStart", root):
                network.run("a", f"env PATH={PACKAGING_DIRECTORY}:/usr/bin:/bin:/usr/sbin:/sbin "
                            + command.replace("/lib/systemd/systemd-sysctl", "sysctl --load"))
    assert not is_forwarded(b"after the boot")
    network.run("a", "sysctl net.ipv4.ip_forward=0 net.ipv4.ip_forward=1")
    assert not is_forwarded(b"after the start of a container runtime")
