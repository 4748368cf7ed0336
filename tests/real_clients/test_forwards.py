"""Port forwards, one-to-one NAT, GRE and ESP, as Linux and curl see them."""
import json
import select
import socket
import time

from deadlines import PING_ONCE, RETRANSMISSION_INTERVAL_S
from group import Group, GroupOptions
from network import (FAR_ADDRESS, NEAR_ADDRESSES, NODE_NAMES, SERVER_ADDRESS, Network, get_peer_address,
                     repeat_exchange, wait_until)
from test_tcp import TIMEOUT_S, accept_connection, bind_socket, open_listener

STATIC_ADDRESS = "203.0.113.7"
API_PORT = 9480
SCTP = 132


def start_group_with_api(network: Network, nat_tables: str) -> tuple[Group, str]:
    """Also returns the options with which curl may use the API."""
    directory = network.log_directory
    names = ",".join(f"IP:{get_peer_address(name)}" for name in NODE_NAMES)
    network.run("a", "openssl req -x509 -newkey ed25519 -noenc -subj /CN=lab"
                     f" -addext subjectAltName={names} -keyout {directory}/api.key -out {directory}/api.pem")
    group = Group(network, GroupOptions(nat_keys=f"""{nat_tables}
        [api]
        address = "0.0.0.0:{API_PORT}"
        client_ca_file = "api.pem"
        certificate_file = "api.pem"
        key_file = "api.key"
        """))
    return group, f"--cacert {directory}/api.pem --cert {directory}/api.pem --key {directory}/api.key"


def open_raw_socket(network: Network, host: str, address: str, protocol: int) -> socket.socket:
    with network.enter(host):
        raw_socket = network.enter_context(socket.socket(socket.AF_INET, socket.SOCK_RAW, protocol))
    raw_socket.settimeout(TIMEOUT_S)
    raw_socket.bind((address, 0))
    return raw_socket


def pass_raw_packet(sender: socket.socket, receiver: socket.socket, destination: str, payload: bytes) -> str:
    """Returns the source address that the receiver sees."""
    def send_packet() -> bool:
        sender.sendto(payload, (destination, 0))
        return bool(select.select([receiver], [], [], RETRANSMISSION_INTERVAL_S)[0])

    repeat_exchange(send_packet, f"packet to {destination}")
    packet, (source, _) = receiver.recvfrom(65536)
    assert packet[20:] == payload
    return str(source)


def test_forwards_and_a_static_address_admit_clients_through_a_crash(network: Network) -> None:
    group, credentials = start_group_with_api(network, f"""
        [[nat.static_address]]
        inside = "{NEAR_ADDRESSES[0]}"
        external = "{STATIC_ADDRESS}"
        """)

    def post_command(command: str, members: dict[str, str]) -> dict:
        name = group.wait_for_primary()
        return json.loads(network.run(
            name, f"curl --silent --fail-with-body --noproxy * {credentials} --json '{json.dumps(members)}'"
                  f" https://{get_peer_address(name)}:{API_PORT}/v1/{command}"))

    def parse_first_endpoint(reply: dict) -> tuple[str, int]:
        address, ports = reply["mapping"]["external"].split(":")
        return address, int(ports.split("-")[0])

    address, first_port = parse_first_endpoint(
        json.loads(group.run_command(f"mapping add tcp {FAR_ADDRESS}:8000-8009 --json")))
    by_curl = parse_first_endpoint(
        post_command("add_mapping", {"protocol": "tcp", "inside": f"{FAR_ADDRESS}:22"}))
    listeners = {(address, first_port + 3): open_listener(network, "far", (FAR_ADDRESS, 8003)),
                 by_curl: open_listener(network, "far", (FAR_ADDRESS, 22)),
                 (STATIC_ADDRESS, 443): open_listener(network, "near", (NEAR_ADDRESSES[0], 443))}
    start_s = time.time()
    subscriber = open_raw_socket(network, "near", NEAR_ADDRESSES[0], SCTP)
    server = open_raw_socket(network, "server", SERVER_ADDRESS, SCTP)
    connections = []
    for has_crashed in (False, True):
        if has_crashed:
            group.restart_machine(group.crash_primary())
        for external, listener in listeners.items():
            client = bind_socket(network, "server", (SERVER_ADDRESS, 0))
            connections.append((client, network.enter_context(accept_connection(listener, client, external))))
        for client, accepted in connections:
            client.sendall(b"y")
            assert accepted.recv(1) == b"y"
        for host, size in (("server", 56), ("server", 4000), ("far", 56)):
            network.run(host, f"{PING_ONCE} -s {size} {STATIC_ADDRESS}")
        assert pass_raw_packet(server, subscriber, STATIC_ADDRESS, b"in" * 2000) == SERVER_ADDRESS
        assert pass_raw_packet(subscriber, server, SERVER_ADDRESS, b"out" * 1000) == STATIC_ADDRESS

    origins = [item["origin"] for item in post_command("mappings", {})["items"]]
    assert origins == ["file", "command", "command"]
    post_command("remove_mapping", {"protocol": "tcp", "external": "{}:{}".format(*by_curl)})
    assert json.loads(group.run_command("mapping list --inside :22 --json"))["origin"] == "file"
    for (external_address, port), listener in listeners.items():
        reply = json.loads(group.run_command(f"lookup {external_address}:{port} --at @{start_s:.3f} --json"))
        assert [holding["subscriber"] for holding in reply["holdings"]] == [listener.getsockname()[0]]


def test_gre_and_esp_pass_a_shared_address_through_a_crash_and_a_power_loss(network: Network) -> None:
    group = Group(network, GroupOptions())
    group.reload_pool(f"{STATIC_ADDRESS}/32")
    # A GRE header with a key, and an SPI with a sequence number.
    headers = {socket.IPPROTO_GRE: bytes.fromhex("2000080000000007"),
               socket.IPPROTO_ESP: bytes.fromhex("0000100100000001")}
    pairs = [(open_raw_socket(network, "far", FAR_ADDRESS, protocol),
              open_raw_socket(network, "server", SERVER_ADDRESS, protocol), header)
             for protocol, header in headers.items()]
    for subscriber, server, header in pairs:
        assert pass_raw_packet(subscriber, server, SERVER_ADDRESS, header) == STATIC_ADDRESS
    start_s = time.time()
    rival = open_raw_socket(network, "near", NEAR_ADDRESSES[0], socket.IPPROTO_ESP)

    def restore_power() -> None:
        group.cut_power()
        for name in NODE_NAMES:
            group.start_machine(name)
        group.wait_for_protection()

    def is_rival_refused() -> bool:
        rival.sendto(b"of another subscriber", (SERVER_ADDRESS, 0))
        return any(group.get_status(name).get("drops", {}).get("remote_in_use") for name in NODE_NAMES)

    for inject_fault in (lambda: group.restart_machine(group.crash_primary()), restore_power):
        inject_fault()
        wait_until(is_rival_refused, "refusal")
        for subscriber, server, header in pairs:
            for payload in (header + b"x" * 100, header + b"y" * 3000):
                assert pass_raw_packet(server, subscriber, STATIC_ADDRESS, payload) == SERVER_ADDRESS
                assert pass_raw_packet(subscriber, server, SERVER_ADDRESS, payload) == STATIC_ADDRESS
    arguments = f"{STATIC_ADDRESS} --protocol esp --at @{start_s:.3f} --json"
    reply = json.loads(group.run_command(f"lookup {arguments}"))
    assert [(holding["subscriber"], holding["protocol"], holding["remote_address"])
            for holding in reply["holdings"]] == [(FAR_ADDRESS, "esp", SERVER_ADDRESS)]
