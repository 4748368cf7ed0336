"""A shared segment with three group addresses, a silent gateway, and interfaces that change."""
import pytest

from deadlines import DEFAULT_TIMEOUT_S
from flows import Flows
from group import Group, GroupOptions
from network import BORDER_ADDRESS, NODE_NAMES, SERVER_ADDRESS, SIDES, Network, wait_until
from servers import FILE_CONTENTS, WebServer
from test_crashes import CURL, check_echo, get_digest, open_idle_connections, run_downloads


def test_three_addresses_spread_the_traffic_and_survive_each_crash(network: Network) -> None:
    network.spread_routes()
    group = Group(network, GroupOptions(address_count=3, steering="spread", has_switch_filter=False))
    flows = Flows(network, 30)
    connections = open_idle_connections(network, 500)
    with run_downloads(network, WebServer(network)):
        for name in NODE_NAMES:
            wait_until(lambda: set().union(*flows.trace_paths()) >= set(NODE_NAMES), "flows on each node")
            group.crash_machine(name)
            assert name not in set().union(*flows.trace_paths())
            check_echo(connections)
            group.restart_machine(name)


def test_a_silent_gateway_is_reported_and_steered_around(network: Network) -> None:
    group = Group(network, GroupOptions())
    flows = Flows(network, 1)
    name = group.wait_for_protection()
    # The other nodes still echo its heartbeats.
    network.run("switch", "nft --file -", f"""table bridge faults {{ chain forward {{
        type filter hook forward priority 0; iifname {name}-outside oifname border-outside drop; }}; }}""")
    group.wait_for_reason(name, "does not answer ARP")
    flows.trace_paths()
    network.configure("border", f"address delete {BORDER_ADDRESS}/24 dev outside")
    for name in NODE_NAMES:
        group.wait_for_reason(name, "does not answer ARP")


def test_the_on_link_pool_follows_a_reload(network: Network) -> None:
    group = Group(network, GroupOptions())
    group.reload_pool("198.51.100.64/30")
    Flows(network, 1).trace_paths()
    assert network.run("border", "ip neighbour show to 198.51.100.64/30")


def test_a_node_stops_for_a_restart_when_its_interface_changes(network: Network) -> None:
    group = Group(network, GroupOptions())
    flows = Flows(network, 4)
    name = group.wait_for_protection()
    network.configure(name, "link set outside address 02:00:00:00:02:01")
    assert group.processes[name].wait(DEFAULT_TIMEOUT_S) == 1  # The unit restarts after this exit code.
    assert "interface outside was re-created, or" in network.read_log(f"node-{name}")
    flows.trace_paths()
    group.restart_machine(name)


@pytest.mark.parametrize("direction", ["upload", "download"])
@pytest.mark.parametrize("xdp_keys", ["", "multi_buffer = true"], ids=["generic", "multi_buffer"])
def test_hosts_with_mtu_9000_learn_the_smaller_mtu_of_the_nat(network: Network, direction: str,
                                                              xdp_keys: str) -> None:
    ports = [("near", "inside"), ("border", "outside"),
             *((name, side) for name in NODE_NAMES for side in SIDES)]
    network.configure("switch", *(f"link set {host}-{link} mtu 9000" for host, link in ports))
    for host, link in [*ports, ("border", "lan"), ("server", "lan")]:
        network.configure(host, f"link set {link} mtu 9000")
    # With a clamped MSS, the hosts would send no packet that is too large.
    Group(network, GroupOptions(nat_keys="max_tcp_mss = 65535", xdp_keys=xdp_keys))
    assert ("xdpgeneric" in network.run("a", "ip link")) == (xdp_keys == "")
    WebServer(network)
    path = network.log_directory / "file"
    if direction == "upload":
        path.write_bytes(FILE_CONTENTS)
        digest = network.run("near", f"{CURL} --upload-file {path} http://{SERVER_ADDRESS}/")
    else:
        network.run("near", f"{CURL} --output {path} http://{SERVER_ADDRESS}/file")
        digest = get_digest(path.read_bytes())
    assert digest == get_digest(FILE_CONTENTS)
    assert "mtu 1500" in network.run("near" if direction == "upload" else "server", "ip route show cache")
