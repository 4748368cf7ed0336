"""A fleet whose shards use the routed attachment."""
import ipaddress

from network import FLEET_NAMES, SERVER_ADDRESS, wait_until
from routed_fleet import METRICS_ADDRESS, SHARDS, FleetNetwork, RoutedFleet
from servers import WebServer
from test_crashes import CURL, check_echo, get_tcp_counter, open_idle_connections, run_downloads


def check_external_addresses(network: FleetNetwork) -> None:
    for host, shard in SHARDS.items():
        endpoint = network.run(host, f"{CURL} http://{SERVER_ADDRESS}/endpoint")
        assert ipaddress.ip_address(endpoint.split(":")[0]) in ipaddress.ip_network(shard.external_prefix)


def test_a_spare_machine_protects_each_shard_in_turn(fleet_network: FleetNetwork) -> None:
    fleet = RoutedFleet(fleet_network)
    members = fleet.wait_for_protection()
    connections = open_idle_connections(fleet_network, 200)
    with run_downloads(fleet_network, WebServer(fleet_network)):
        for shard_name in SHARDS:
            (spare_name,) = set(FLEET_NAMES).difference(*members.values())
            lost_name = fleet.get_status()["shards"][shard_name]["primary"] or min(members[shard_name])
            fleet.crash_machine(lost_name)
            check_echo(connections)
            members = fleet.wait_for_protection(excluded_name=lost_name)
            assert spare_name in members[shard_name]
            check_external_addresses(fleet_network)
            metrics = fleet_network.run(spare_name, f"{CURL} http://{METRICS_ADDRESS}/metrics")
            assert f'ftnat_forwarding{{shard="{shard_name}"}}' in metrics
            # It returns as the spare, and next serves the other shard.
            fleet_network.reconnect_machine(lost_name)
            fleet.start_agent(lost_name)
    for host in SHARDS:
        assert get_tcp_counter(fleet_network, host, "TcpEstabResets") == 0


def test_a_member_starts_while_its_shard_refuses_an_mtu(fleet_network: FleetNetwork) -> None:
    fleet = RoutedFleet(fleet_network)
    lost_name = min(fleet.wait_for_protection()["near"])
    fleet.add_nat_key("inside_mtu = 3000")
    fleet.run_command("apply --wait 0")
    wait_until(lambda: "needs 3000" in fleet.get_status()["shards"]["near"]["reason"], "refusal of the MTU")
    fleet.crash_machine(lost_name)
    fleet.wait_for_protection(excluded_name=lost_name)
