"""UDP connections through the group, whose paths and interruptions are observed in each direction."""
import contextlib
import select
import socket
import struct
import threading
import time
from dataclasses import dataclass
from typing import Any, Callable, Iterator

from network import SERVER_ADDRESS, Network, wait_until

FIRST_SERVER_PORT = 9100
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
ETH_P_ALL = 3
SEND_INTERVAL_S = 0.001
SEND_DURATION_S = 1.5


def receive_messages(receiver: socket.socket) -> Iterator[tuple[bytes, float, Any]]:
    """The payload, arrival time and source of each waiting message."""
    with contextlib.suppress(BlockingIOError):
        while True:
            payload, [(_, _, timestamp)], _, source = receiver.recvmsg(200, 100, socket.MSG_DONTWAIT)
            seconds, nanoseconds = struct.unpack("qq", timestamp)
            yield payload, seconds + nanoseconds / 1e9, source


def create_socket(network: Network, host: str, *arguments: int) -> socket.socket:
    with network.enter(host):
        created_socket = socket.socket(*arguments)
    created_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    created_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    return created_socket


@dataclass
class Flow:
    """One direction of a connection."""
    sender: socket.socket
    receiver: socket.socket
    destination: tuple[str, int]
    source: Any = None  # As the receiver first saw it.

    def deliver_payload(self, payload: bytes) -> list[bytes]:
        """Repeats the datagram until it arrives, and returns all that arrived. None may change its source."""
        payloads = []

        def send_datagram() -> bool:
            self.sender.sendto(payload, self.destination)
            select.select([self.receiver], [], [], 0.2)
            for received_payload, _, source in receive_messages(self.receiver):
                self.source = self.source or source
                assert source == self.source
                payloads.append(received_payload)
            return payload in payloads

        wait_until(send_datagram, f"datagram to {self.destination}")
        return payloads


def open_connection(network: Network, server_port: int = FIRST_SERVER_PORT) -> tuple[Flow, Flow]:
    """Returns the outbound flow and the inbound flow."""
    client, server = (network.enter_context(create_socket(network, host, socket.AF_INET, socket.SOCK_DGRAM))
                      for host in ("far", "server"))
    server.bind((SERVER_ADDRESS, server_port))
    outbound = Flow(client, server, (SERVER_ADDRESS, server_port))
    outbound.deliver_payload(b"open")
    return outbound, Flow(server, client, outbound.source)


class Flows:
    def __init__(self, network: Network, connection_count: int, first_port: int = FIRST_SERVER_PORT) -> None:
        self._network = network
        self.end_port = first_port + connection_count  # The first server port that is still free.
        self._flows = [flow for port in range(first_port, self.end_port)
                       for flow in open_connection(network, port)]

    def trace_paths(self) -> list[set[str]]:
        """Passes a datagram through each flow, and returns the hosts that sent it into the switch."""
        paths = []
        with create_socket(self._network, "switch", socket.AF_PACKET, socket.SOCK_RAW,
                           socket.htons(ETH_P_ALL)) as capture:
            for flow in self._flows:
                payload = f"trace {time.monotonic_ns()}".encode()
                flow.deliver_payload(payload)
                paths.append({source[0].split("-")[0] for frame, _, source in receive_messages(capture)
                              if payload in frame and source[2] != socket.PACKET_OUTGOING})
        return paths

    def measure_gaps(self, inject_fault: Callable[[], None]) -> list[tuple[float, int]]:
        """For each flow, the longest time between two arrivals, in seconds, and its lost packets."""
        timer = threading.Timer(0.2, inject_fault)
        timer.start()
        start_time = time.monotonic()
        packet_count = round(SEND_DURATION_S / SEND_INTERVAL_S)
        for index in range(packet_count):
            time.sleep(max(0, start_time + index * SEND_INTERVAL_S - time.monotonic()))
            for flow in self._flows:
                flow.sender.sendto(b"x", flow.destination)
        end_time = time.time()
        timer.join()
        time.sleep(0.1)
        results = []
        for flow in self._flows:
            times = sorted(arrival_time for _, arrival_time, _ in receive_messages(flow.receiver))
            gap_s = max(later - earlier for earlier, later in zip(times, [*times[1:], end_time]))
            results.append((gap_s, packet_count - len(times)))
        return results
