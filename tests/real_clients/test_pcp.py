"""PCP mappings, as Linux sockets see them."""
import json
import os
import select
import socket
import struct
import time
from typing import NamedTuple

from deadlines import RETRANSMISSION_INTERVAL_S
from group import Group, GroupOptions
from network import FAR_ADDRESS, NODE_NAMES, SERVER_ADDRESS, Network, repeat_exchange
from test_tcp import TIMEOUT_S, accept_connection, bind_socket, open_listener

PCP_SERVER = ("192.0.0.9", 5351)


class PcpReply(NamedTuple):
    result: int
    epoch_s: int
    external: tuple[str, int]


def pack_address(address: str) -> bytes:
    return socket.inet_pton(socket.AF_INET6, f"::ffff:{address}")


class PcpClient:
    def __init__(self, network: Network) -> None:
        with network.enter("far"):
            self.socket = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.socket.bind((FAR_ADDRESS, 0))
        self.socket.connect(PCP_SERVER)
        self.socket.settimeout(TIMEOUT_S)
        self.nonce = os.urandom(12)

    def send_request(self, port: int, lifetime_s: int, remote: tuple[str, int] | None = None) -> PcpReply:
        """A MAP of the TCP port, or with `remote` a PEER."""
        request = struct.pack("!BBxxI16s12sBxxxHH16s", 2, 2 if remote else 1, lifetime_s,
                              pack_address(FAR_ADDRESS), self.nonce, socket.IPPROTO_TCP, port, 0,
                              pack_address("0.0.0.0"))
        if remote:
            request += struct.pack("!Hxx16s", remote[1], pack_address(remote[0]))

        def send_once() -> bool:
            self.socket.send(request)
            return bool(select.select([self.socket], [], [], RETRANSMISSION_INTERVAL_S)[0])

        while select.select([self.socket], [], [], 0)[0]:  # The reply to an earlier retransmission.
            self.socket.recv(1100)
        repeat_exchange(send_once, "PCP reply")
        result, epoch_s, nonce, external_port, address = struct.unpack_from("!3xB4xI12x12s6xH12x4s",
                                                                            self.socket.recv(1100))
        assert nonce == self.nonce
        return PcpReply(result, epoch_s, (socket.inet_ntoa(address), external_port))


def test_a_pcp_mapping_admits_clients_through_a_crash_and_a_power_loss(network: Network) -> None:
    group = Group(network, GroupOptions(nat_keys="pcp = true"))
    listener = open_listener(network, "far", (FAR_ADDRESS, 8080))
    owner, rival = PcpClient(network), PcpClient(network)
    granted = owner.send_request(8080, 600)
    assert granted.result == 0

    def check_mapping() -> PcpReply:
        client = bind_socket(network, "server", (SERVER_ADDRESS, 0))
        server = network.enter_context(accept_connection(listener, client, granted.external))
        server.sendall(b"y")
        assert client.recv(1) == b"y"
        assert rival.send_request(8080, 600).result == 2  # NOT_AUTHORIZED
        reply = owner.send_request(8080, 600)
        assert (reply.result, reply.external) == (0, granted.external)
        return reply

    time.sleep(3)
    start_s = time.time()
    epoch_s = check_mapping().epoch_s
    assert epoch_s >= 3
    assert " pcp " in group.run_command("connections")
    group.restart_machine(group.crash_primary())
    assert check_mapping().epoch_s >= epoch_s

    last_granted = owner.send_request(8081, 600)
    group.cut_power()
    power_loss_s = time.monotonic()
    for name in NODE_NAMES:
        group.start_machine(name)
    group.wait_for_protection()
    # The epoch has restarted. A slow start of the group may leave it above the earlier value.
    assert check_mapping().epoch_s < max(epoch_s, time.monotonic() - power_loss_s)
    assert rival.send_request(8081, 600).result == 2
    assert owner.send_request(8081, 600).external == last_granted.external
    arguments = "{}:{} --at @{:.3f} --json".format(*granted.external, start_s)
    reply = json.loads(group.run_command(f"lookup {arguments}"))
    assert [holding["subscriber"] for holding in reply["holdings"]] == [FAR_ADDRESS]

    group.run_command(f"connections --inside {FAR_ADDRESS}:8081 --end")
    assert rival.send_request(8081, 600).result == 0
    assert owner.send_request(8080, 0).result == 0
    time.sleep(0.1)
    refused = bind_socket(network, "server", (SERVER_ADDRESS, 0))
    refused.settimeout(0.5)
    assert refused.connect_ex(granted.external) != 0

    # A PEER lets one remote endpoint in.
    client = bind_socket(network, "server", (SERVER_ADDRESS, 0))
    external = owner.send_request(8080, 600, client.getsockname()).external
    server = network.enter_context(accept_connection(listener, client, external))
    client.sendall(b"y")
    assert server.recv(1) == b"y"
