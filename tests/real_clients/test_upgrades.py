"""The procedures of docs/operate/upgrades.md with real clients, behind routers and with gateways."""
import contextlib
import json
import threading
import time
from pathlib import Path
from typing import Iterator

import pytest

from deadlines import IS_QUIET_HOST
from flows import Flow, open_connection, receive_messages
from group import FTNAT, FTNAT_NEXT, Group, GroupOptions
from network import NODE_NAMES, Network, wait_until
from routed_network import RoutedNetwork
from servers import WebServer
from test_crashes import (check_echo, check_new_connections, get_tcp_counter, open_idle_connections,
                          run_downloads)

SEND_INTERVAL_S = 0.005


@contextlib.contextmanager
def count_lost_datagrams(flows: list[Flow]) -> Iterator[list[int]]:
    """Afterwards, the list has the datagrams that were sent and those that were lost."""
    counts = [0, 0]
    is_stopping = threading.Event()

    def receive_datagrams() -> None:
        for flow in flows:
            counts[1] -= sum(payload == b"x" for payload, _, _ in receive_messages(flow.receiver))

    def send_datagrams() -> None:
        while not is_stopping.wait(SEND_INTERVAL_S):
            for flow in flows:
                flow.sender.sendto(b"x", flow.destination)
            counts[0] += len(flows)
            counts[1] += len(flows)
            receive_datagrams()

    thread = threading.Thread(target=send_datagrams)
    thread.start()
    try:
        yield counts
    finally:
        is_stopping.set()
        thread.join()
    time.sleep(0.5)
    receive_datagrams()


def replace_key(group: Group, network: Network) -> None:
    network.run("a", f"{FTNAT} keygen {network.log_directory}/new.key")
    group.edit_config("[replication]",
                      '[replication]\nkey_file = "new.key"\naccepted_key_files = ["ftnat.key"]')


@pytest.mark.parametrize("has_crashes", [False, True])
def test_clients_behind_routers_survive_planned_changes(routed_network: RoutedNetwork,
                                                        has_crashes: bool) -> None:
    group = Group(routed_network, GroupOptions())

    def restart_nodes(names: tuple[str, ...], program: Path) -> None:
        for name in names:
            group.restart_node(name, program)
            if has_crashes and name == names[0]:
                group.restart_machine(group.crash_primary())

    connections = open_idle_connections(routed_network, 100)
    flows = [flow for port in range(9100, 9106) for flow in open_connection(routed_network, port)]
    with run_downloads(routed_network, WebServer(routed_network)), count_lost_datagrams(flows) as counts:
        restart_nodes(NODE_NAMES[:2], FTNAT_NEXT)
        group.restart_node(NODE_NAMES[0], FTNAT)
        group.edit_config("max_connections = 100_000", "max_connections = 200_000")
        replace_key(group, routed_network)
        restart_nodes(NODE_NAMES, FTNAT_NEXT)
        assert json.loads(group.run_command("upgrade finalize --json"))["format_level"] == 2
        wait_until(lambda: group.wait_for_status("a")["table_capacity"] == 200_000, "higher limit")
        group.edit_config('accepted_key_files = ["ftnat.key"]', "")
        restart_nodes(NODE_NAMES, FTNAT_NEXT)
    print(f"{counts[1]} of {counts[0]} datagrams were lost")
    assert has_crashes or not IS_QUIET_HOST or counts[1] == 0
    for flow in flows:
        flow.deliver_payload(b"last")
    check_echo(connections)
    check_new_connections(routed_network)
    for counter in ("TcpEstabResets", "TcpOutRsts"):
        assert get_tcp_counter(routed_network, "near", counter) == 0


def test_gateways_and_nodes_replace_their_key_one_at_a_time(network: Network) -> None:
    group = Group(network, GroupOptions(gateway_count=2))
    connections = open_idle_connections(network, 100)
    replace_key(group, network)
    for _ in range(2):
        for name in (*NODE_NAMES[:1], *group.gateways, *NODE_NAMES[1:]):
            if name in NODE_NAMES:
                group.restart_node(name, FTNAT_NEXT)
            else:
                group.gateways[name].terminate()
                group.gateways[name].wait()
                group.start_gateway(name)
                group.wait_for_protection()
            check_echo(connections)
        group.edit_config('accepted_key_files = ["ftnat.key"]', "")
