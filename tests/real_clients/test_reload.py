"""A reload's checks of the nodes' interfaces."""
import subprocess

from group import FTNAT, Group, GroupOptions
from network import Network


def test_a_reload_refuses_an_mtu_above_that_of_an_interface(network: Network) -> None:
    Group(network, GroupOptions())
    path = network.log_directory / "ftnat.toml"
    path.write_text(path.read_text().replace("[nat]", "[nat]\ninside_mtu = 3000"))
    result = subprocess.run([FTNAT, "reload", "--config", path], capture_output=True, text=True)
    assert result.returncode == 2 and "interface inside has MTU" in result.stderr
