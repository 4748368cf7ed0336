"""The less common sequences of Linux TCP pass the connection tracker."""
import json
import select
import socket
import struct
from typing import Iterator

import pytest

from deadlines import select_timeout_s
from group import Group, GroupOptions
from network import FAR_ADDRESS, NEAR_ADDRESSES, SERVER_ADDRESS, SERVER_ALTERNATE_ADDRESS, Network, wait_until

Endpoint = tuple[str, int]

SERVER_ENDPOINT = (SERVER_ADDRESS, 9000)
CLIENT_ENDPOINT = (FAR_ADDRESS, 40000)
TIMEOUT_S = select_timeout_s(10)
LOSS_RULESET = """
    table ip loss {
        chain drop_some {
            type filter hook forward priority 0
            meta l4proto tcp numgen inc mod 53 0 drop
        }
    }"""
# A Linux SYN cookie changes once a minute, and with the server's address. These rules answer every second SYN
# from another address, so that the test does not have to wait for the minute.
SECOND_COOKIE_RULESET = f"""
    table ip second_cookie {{
        chain redirect_syn {{
            type filter hook prerouting priority raw
            tcp flags == syn numgen inc mod 2 1 ip daddr set {SERVER_ALTERNATE_ADDRESS}
        }}
        chain restore_source {{
            type filter hook output priority raw
            ip saddr {SERVER_ALTERNATE_ADDRESS} ip saddr set {SERVER_ADDRESS}
        }}
    }}"""
SYN_ACK_LOSS_RULESET = """
    table ip syn_ack_loss {
        chain drop_syn_acks {
            type filter hook forward priority 0
            tcp flags == syn | ack drop
        }
    }"""


@pytest.fixture
def group(network: Network) -> Iterator[Group]:
    started_group = Group(network, GroupOptions(filtering="endpoint_independent"))
    yield started_group
    drops = started_group.get_status(started_group.wait_for_primary())["drops"]
    assert not {reason: count for reason, count in drops.items() if reason.startswith("tcp_") and count}


def bind_socket(network: Network, host: str, endpoint: Endpoint) -> socket.socket:
    with network.enter(host):
        stream = network.enter_context(socket.socket())
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    stream.settimeout(TIMEOUT_S)
    stream.bind(endpoint)
    return stream


def open_listener(network: Network, host: str, endpoint: Endpoint) -> socket.socket:
    listener = bind_socket(network, host, endpoint)
    listener.listen()
    return listener


def accept_connection(listener: socket.socket, client: socket.socket, destination: Endpoint) -> socket.socket:
    """Connects `client`, and returns the other end once data has passed in both directions."""
    client.connect(destination)
    server, _ = listener.accept()
    server.settimeout(TIMEOUT_S)
    for sender, receiver in ((client, server), (server, client)):
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x"
    return server


def reset_connection(stream: socket.socket) -> None:
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    stream.close()


def discard_connection(stream: socket.socket) -> None:
    """Closes without any segment, as a reboot does."""
    tcp_repair = 19  # The socket option, from linux/tcp.h.
    stream.setsockopt(socket.IPPROTO_TCP, tcp_repair, 1)
    stream.close()


def test_a_tuple_is_reused_after_each_kind_of_close(network: Network, group: Group) -> None:
    listener = open_listener(network, "server", SERVER_ENDPOINT)
    for close_name in ("server_fin", "client_reset", "server_reset", "client_reboot", "server_fin"):
        client = bind_socket(network, "far", CLIENT_ENDPOINT)
        with accept_connection(listener, client, SERVER_ENDPOINT) as server:
            if close_name == "server_fin":  # The next SYN meets the server's TIME-WAIT state.
                server.shutdown(socket.SHUT_WR)
                assert client.recv(1) == b""
                client.sendall(b"half-closed")
                client.close()
                assert server.makefile("rb").read() == b"half-closed"
            elif close_name == "client_reboot":  # The client resets the challenge ACK for its next SYN.
                discard_connection(client)
                network.enter_context(server.dup())
            else:
                sender, receiver = (client, server) if close_name == "client_reset" else (server, client)
                reset_connection(sender)
                with receiver, pytest.raises(ConnectionResetError):
                    receiver.recv(1)
        wait_until(lambda: not network.run("far", "ss -Htn"), "closed client socket")


def test_an_upload_that_the_server_aborts_does_not_stay_established(network: Network, group: Group) -> None:
    """The access router's queue keeps data on its way to the NAT while the server's RST passes."""
    upload_count = 10
    network.run("access", "tc qdisc add dev inside root tbf rate 20mbit burst 3000 limit 1000000")
    listener = open_listener(network, "server", SERVER_ENDPOINT)
    for index in range(upload_count):
        # The kernel could choose a reset connection's port again, and two uploads would then share a row.
        client = bind_socket(network, "far", (FAR_ADDRESS, 20_000 + index))
        server = accept_connection(listener, client, SERVER_ENDPOINT)
        client.send(bytes(60_000))
        server.recv(1)
        reset_connection(server)
        with pytest.raises(ConnectionResetError):
            client.recv(1)
    wait_until(lambda: "backlog 0b" in network.run("access", "tc -statistics qdisc show dev inside"),
               "empty queue")
    connections = [json.loads(line) for line in group.run_command("connections --json").splitlines()]
    assert [row["state"] for row in connections] == ["closed"] * upload_count
    assert max(row["expires_in_s"] for row in connections) <= 270


def test_refusal_keepalive_and_hairpin(network: Network, group: Group) -> None:
    with pytest.raises(ConnectionRefusedError):
        bind_socket(network, "far", CLIENT_ENDPOINT).connect(SERVER_ENDPOINT)

    client = bind_socket(network, "far", CLIENT_ENDPOINT)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    listener = open_listener(network, "server", SERVER_ENDPOINT)
    with accept_connection(listener, client, SERVER_ENDPOINT) as server:
        near_client = bind_socket(network, "near", (NEAR_ADDRESSES[0], 0))
        with accept_connection(open_listener(network, "far", CLIENT_ENDPOINT), near_client,
                               server.getpeername()) as far_server:
            assert far_server.getpeername()[0].startswith("203.0.113.")
        discard_connection(server)
    assert select.select([client], [], [], TIMEOUT_S)[0]  # The server resets the keep-alive probe.
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_retransmissions_pass_with_loss_on_both_sides(network: Network, group: Group) -> None:
    # Not --bidir, which deadlocks if a loss makes the server accept its two connections in the other order.
    options = {5201: "", 5202: "--reverse"}
    for port in options:
        network.start_server(f"iperf3 --server --port {port}", port, "iperf-server")
    for router in ("access", "border"):
        network.run(router, "nft --file -", LOSS_RULESET)
    clients = [network.start("far", f"iperf3 --client {SERVER_ADDRESS} --port {port} {option} --bytes 5M"
                                    " --congestion cubic", "iperf") for port, option in options.items()]
    assert [client.wait(select_timeout_s(60)) for client in clients] == [0, 0], network.read_log("iperf")
    for host in ("far", "server"):
        assert "TcpRetransSegs" in network.run(host, "nstat --ignore --noupdate TcpRetransSegs")


def test_a_late_second_syn_cookie_leaves_the_connection_intact(network: Network, group: Group) -> None:
    """The border router holds the SYN-ACKs until the client has retransmitted its SYN."""
    network.run("server", "sysctl net.ipv4.tcp_syncookies=2")
    network.run("server", "ethtool -K lan tx off")  # The captured packets need their checksums.
    network.run("server", "nft --file -", SECOND_COOKIE_RULESET)
    network.run("border", "nft --file -", SYN_ACK_LOSS_RULESET)
    with network.enter("border"):
        capture = network.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        injector = network.enter_context(socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))
    capture.bind(("lan", 0x0800))  # IPv4 from the server.
    capture.settimeout(TIMEOUT_S)
    listener = open_listener(network, "server", ("", SERVER_ENDPOINT[1]))
    client = bind_socket(network, "far", CLIENT_ENDPOINT)
    client.setblocking(False)
    client.connect_ex(SERVER_ENDPOINT)
    client.settimeout(TIMEOUT_S)

    first_syn_ack, second_syn_ack = capture.recv(1500), capture.recv(1500)
    assert first_syn_ack[24:28] != second_syn_ack[24:28]  # The sequence numbers.
    external_endpoint = (socket.inet_ntoa(first_syn_ack[16:20]), 0)
    injector.sendto(first_syn_ack, external_endpoint)
    with listener.accept()[0] as server:
        injector.sendto(second_syn_ack, external_endpoint)
        wait_until(lambda: "SYNChallenge" in network.run("far", "nstat --ignore --noupdate"),
                   "challenge ACK for the second SYN-ACK")
        server.sendall(b"x")
        assert client.recv(1) == b"x"
