"""Pools, classes and the NAT's own TCP answers, as Linux and coturn see them."""
import ipaddress
import itertools
import json
import re
import time

import pytest

from group import Group, GroupOptions
from network import (EXTERNAL_PREFIX, FAR_ADDRESS, FAR_SMALL_MTU_ADDRESS, NEAR_ADDRESSES, SERVER_ADDRESS,
                     Network, wait_until)
from servers import FILE_CONTENTS, WebServer
from test_addresses import CURL, PPPOE_MTU
from test_stun import check_filtering, start_stun_server
from test_tcp import SERVER_ENDPOINT, accept_connection, bind_socket, open_listener

DEFAULT_POOL, BUSINESS_POOL = (str(half) for half in ipaddress.ip_network(EXTERNAL_PREFIX).subnets())
CLASSES = f"""
    [[nat.pool]]
    name = "business"
    prefixes = ["{BUSINESS_POOL}"]
    port_block_size = 512
    [[nat.class]]
    name = "business"
    subscribers = ["{FAR_SMALL_MTU_ADDRESS}"]
    pool = "business"
    filtering = "address_dependent"
    [[nat.class]]
    name = "gamers"
    subscribers = ["{NEAR_ADDRESSES[0]}"]
    filtering = "endpoint_independent"
"""
BLACK_HOLE_RULESET = """
    table ip black_hole {
        chain drop_errors {
            type filter hook output priority 0
            icmp type destination-unreachable drop
        }
    }"""


def is_in_pool(address: str, pool: str) -> bool:
    return ipaddress.ip_address(address) in ipaddress.ip_network(pool)


def test_each_class_has_its_filtering_and_pool_and_a_moved_subscriber_keeps_its_connection(
        network: Network) -> None:
    group = Group(network, GroupOptions())
    group.reload_pool(DEFAULT_POOL)
    group.edit_config("[replication]", f"{CLASSES}\n[replication]")
    # Only an address that has drained takes another block size.
    wait_until(lambda: "does not apply" not in group.run_command("reload --dry-run --json"),
               "drained addresses")
    group.run_command("reload")
    start_stun_server(network)
    listener = open_listener(network, "server", SERVER_ENDPOINT)
    ports = itertools.count(41000)

    def check_class(host: str, address: str, filtering: str, pool: str) -> None:
        output = check_filtering(network, host, filtering, lambda: f"-L {address} -l {next(ports)}")
        assert is_in_pool(re.findall(r"reflexive addr: (\S+):", output)[0], pool), output

    old_client = bind_socket(network, "far", (FAR_ADDRESS, next(ports)))
    old_server = network.enter_context(accept_connection(listener, old_client, SERVER_ENDPOINT))
    before_move_s = time.time()
    check_class("far", FAR_ADDRESS, "address_and_port_dependent", DEFAULT_POOL)
    group.reload_config(f'"{FAR_SMALL_MTU_ADDRESS}"', f'"{FAR_SMALL_MTU_ADDRESS}", "{FAR_ADDRESS}"')
    new_client = bind_socket(network, "far", (FAR_ADDRESS, next(ports)))
    new_server = network.enter_context(accept_connection(listener, new_client, SERVER_ENDPOINT))
    after_move_s = time.time()

    for has_crashed in (False, True):
        if has_crashed:
            group.restart_machine(group.crash_primary())
        check_class("far", FAR_ADDRESS, "address_dependent", BUSINESS_POOL)
        check_class("near", NEAR_ADDRESSES[0], "endpoint_independent", DEFAULT_POOL)
        check_class("near", NEAR_ADDRESSES[1], "address_and_port_dependent", DEFAULT_POOL)
        for client, server, time_s, pool, block_size in (
                (old_client, old_server, before_move_s, DEFAULT_POOL, 64),
                (new_client, new_server, after_move_s, BUSINESS_POOL, 512)):
            for sender, receiver in ((server, client), (client, server)):
                sender.sendall(b"y")
                assert receiver.recv(1) == b"y"
            address, port = server.getpeername()
            assert is_in_pool(address, pool)
            reply = json.loads(group.run_command(f"lookup {address}:{port} --at @{time_s:.3f} --json"))
            assert [(holding["subscriber"], holding["last_port"] - holding["first_port"] + 1)
                    for holding in reply["holdings"]] == [(FAR_ADDRESS, block_size)]


def test_a_download_passes_a_1492_byte_link_that_sends_no_error(network: Network) -> None:
    group = Group(network, GroupOptions())
    group.reload_config("[nat]", f"[nat]\ninside_mtu = {PPPOE_MTU}")
    WebServer(network)
    network.configure("access", f"link set lan mtu {PPPOE_MTU}")
    network.run("access", "nft --file -", BLACK_HOLE_RULESET)
    path = network.log_directory / "file"
    network.run("far", f"{CURL} --output {path} http://{SERVER_ADDRESS}/file")
    assert path.read_bytes() == FILE_CONTENTS
    assert "mtu" not in network.run("server", "ip route show cache")


def test_an_ended_connection_and_a_rejected_one_fail_at_once(network: Network) -> None:
    group = Group(network, GroupOptions())
    listener = open_listener(network, "server", SERVER_ENDPOINT)
    client = bind_socket(network, "far", (FAR_ADDRESS, 41000))
    network.enter_context(accept_connection(listener, client, SERVER_ENDPOINT))
    group.reload_config("[replication]", '[[firewall.rule]]\nname = "all"\naction = "reject"\n[replication]')
    group.run_command("connections --all --end")
    client.sendall(b"x")
    with pytest.raises(ConnectionResetError):
        client.recv(1)
    with pytest.raises(ConnectionRefusedError):
        bind_socket(network, "far", (FAR_ADDRESS, 41001)).connect(SERVER_ENDPOINT)
