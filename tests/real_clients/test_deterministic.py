"""A deterministic pool, as Linux, the commands and a syslog collector see it."""
import json
import socket
import time

import pytest

from group import Group, GroupOptions
from network import NEAR_ADDRESSES, Network, get_peer_address, wait_until
from test_classes import BUSINESS_POOL, DEFAULT_POOL
from test_tcp import SERVER_ENDPOINT, TIMEOUT_S, accept_connection, bind_socket, open_listener

SUBSCRIBER = NEAR_ADDRESSES[3]  # The sixth of the class, so the second on the third address.
COLLECTOR = (get_peer_address("gateway"), 5514)


def format_pool(ports_per_subscriber: int) -> str:
    return f"""[[nat.pool]]
        name = "fixed"
        prefixes = ["{BUSINESS_POOL}"]
        allocation = "deterministic"
        ports_per_subscriber = {ports_per_subscriber}
        [[nat.class]]
        name = "fixed"
        subscribers = ["100.64.0.8/29"]
        pool = "fixed"
        """


def test_ports_follow_the_formula_of_their_time_through_a_crash(network: Network) -> None:
    with network.enter("gateway"):
        collector = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    collector.bind(COLLECTOR)
    collector.settimeout(TIMEOUT_S)
    group = Group(network, GroupOptions(nat_keys=f"""timeouts.port_block_quarantine = 0
        [telemetry]
        syslog_collector = "{COLLECTOR[0]}:{COLLECTOR[1]}"
        syslog_transport = "udp"
        """))
    group.reload_pool(DEFAULT_POOL)
    listener = open_listener(network, "server", SERVER_ENDPOINT)

    def add_pool(ports_per_subscriber: int) -> bool:
        try:
            group.run_command("reload")
        except RuntimeError as error:
            assert "no longer shows draining addresses" in str(error)
            return False
        assert json.loads(group.run_command(f"deterministic {SUBSCRIBER} --json")) == {
            "subscriber": SUBSCRIBER, "external_address": "203.0.113.6", "pool": "fixed",
            "first_port": 1024 + ports_per_subscriber, "last_port": 1023 + 2 * ports_per_subscriber}
        return True

    def open_connection() -> tuple[socket.socket, socket.socket]:
        client = bind_socket(network, "near", (SUBSCRIBER, 0))
        server = network.enter_context(accept_connection(listener, client, SERVER_ENDPOINT))
        for option in ("", "--offline"):
            output = group.run_command("deterministic {}:{} --json {}".format(*server.getpeername(), option))
            assert json.loads(output)["subscriber"] == SUBSCRIBER
        return client, server

    def look_up_holdings(arguments: str, time_s: float) -> list[tuple[str, int]]:
        reply = json.loads(group.run_command(f"lookup {arguments} --at @{time_s:.3f} --json"))
        return [(holding["subscriber"], holding["first_port"]) for holding in reply["holdings"]]

    group.edit_config("[replication]", f"{format_pool(1000)}[replication]")
    wait_until(lambda: add_pool(1000), "drained addresses")
    client, server = open_connection()
    first_time_s = time.time()
    group.restart_machine(group.crash_primary())
    open_connection()
    server.sendall(b"y")
    assert client.recv(1) == b"y"

    group.edit_config(format_pool(1000), format_pool(2000))
    with pytest.raises(RuntimeError, match="cannot change"):
        group.run_command("reload --dry-run")
    group.reload_config(format_pool(2000), "")
    group.run_command(f"connections --external {BUSINESS_POOL} --end")
    group.edit_config("[replication]", f"{format_pool(2000)}[replication]")
    wait_until(lambda: add_pool(2000), "a retired assignment")
    open_connection()
    assert look_up_holdings("203.0.113.6:2500", first_time_s) == [(SUBSCRIBER, 2024)]
    assert look_up_holdings("203.0.113.6:2500", time.time()) == [(NEAR_ADDRESSES[2], 1024)]
    assert look_up_holdings(f"--subscriber {SUBSCRIBER}", time.time()) == [(SUBSCRIBER, 3024)]
    assert look_up_holdings("203.0.113.6", first_time_s) == [(NEAR_ADDRESSES[2], 1024), (SUBSCRIBER, 2024)]

    events: list[str] = []
    while not events or "=2000" not in events[-1]:
        message = collector.recv(1000).decode()
        assert "BLOCK" not in message
        if "203.0.113.6" in message:
            events.append(message.split(" ftnat - ")[1])
    ports = "first_subscriber=100.64.0.12 external_address=203.0.113.6 first_port=1024 last_port"
    assert list(dict.fromkeys(events)) == [f"RANGE_ASSIGNED - {ports}=3023 ports_per_subscriber=1000",
                                           f"RANGE_RETIRED - {ports}=3023 ports_per_subscriber=1000",
                                           f"RANGE_ASSIGNED - {ports}=5023 ports_per_subscriber=2000"]
