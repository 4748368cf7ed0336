"""The network of the deployment example, whose routers and group addresses are not subscribers."""
import socket

import pytest

from deadlines import DEFAULT_TIMEOUT_S, select_timeout_s
from group import Group, GroupOptions
from network import (BORDER_ADDRESS, EXTERNAL_PREFIX, FAR_ADDRESS, INSIDE_ADDRESS, NODE_NAMES,
                     OUTSIDE_ADDRESS, SERVER_ADDRESS, Network, get_peer_address, wait_until)
from servers import FILE_CONTENTS, WebServer

PPPOE_MTU = 1492
CURL = f"curl --silent --show-error --fail --noproxy * --max-time {DEFAULT_TIMEOUT_S}"
SHARED_SPACE_ROUTER_ADDRESS = "100.64.1.200"


@pytest.fixture
def group(network: Network) -> Group:
    return Group(network, GroupOptions(inside_prefix="100.64.1.0/24"))


@pytest.mark.usefixtures("group")
def test_download_passes_a_1492_byte_link_on_the_inside(network: Network) -> None:
    WebServer(network)
    network.configure("access", f"link set lan mtu {PPPOE_MTU}")
    path = network.log_directory / "file"
    network.run("far", f"{CURL} --output {path} http://{SERVER_ADDRESS}/file")
    assert path.read_bytes() == FILE_CONTENTS
    assert f"mtu {PPPOE_MTU}" in network.run("server", "ip route show cache")


@pytest.mark.usefixtures("group")
@pytest.mark.parametrize("reporter", [BORDER_ADDRESS, SHARED_SPACE_ROUTER_ADDRESS])
def test_upload_passes_a_1492_byte_link_on_the_outside(network: Network, reporter: str) -> None:
    WebServer(network)
    network.configure("border", f"link set lan mtu {PPPOE_MTU}",
                      f"address add {SHARED_SPACE_ROUTER_ADDRESS}/32 dev lo",
                      f"route replace {EXTERNAL_PREFIX} via {OUTSIDE_ADDRESS} src {reporter}")
    network.run("access", "sysctl --quiet net.ipv4.conf.all.rp_filter=1")
    path = network.log_directory / "file"
    path.write_bytes(FILE_CONTENTS)
    network.run("far", f"{CURL} --upload-file {path} http://{SERVER_ADDRESS}/")
    assert f"mtu {PPPOE_MTU}" in network.run("far", f"ip route get {SERVER_ADDRESS}")


def test_packets_to_own_addresses_are_not_translated(network: Network, group: Group) -> None:
    own_addresses = (INSIDE_ADDRESS, OUTSIDE_ADDRESS, get_peer_address("a"))
    with network.enter("far"), socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((FAR_ADDRESS, 0))
        for address in own_addresses:
            sender.sendto(b"x", (address, 9))
    wait_until(lambda: sum(group.wait_for_status(name)["drops"]["invalid_destination"] for name in NODE_NAMES)
               == len(own_addresses), "invalid_destination drop for each address", select_timeout_s(5))
