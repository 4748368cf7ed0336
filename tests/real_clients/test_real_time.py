"""Raw medians of what a crash and a switchover cost on AF_XDP, with the default timeouts.

tests/system/test_real_time.py has the same bounds and controls for the bench's ports.
"""
import contextlib
import itertools
import math
import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from flows import FIRST_SERVER_PORT, create_socket, open_connection, receive_messages
from group import BUILD_DIRECTORY, Group, GroupOptions
from network import NEAR_ADDRESSES, SERVER_ADDRESS, Network, wait_until

MUTANT_NODE = BUILD_DIRECTORY / "tests/promise/promise_mutant"
FAULT_COUNT = 9
CONTROL_FAULT_COUNT = 5
MAX_LOSS_MS = 100
MAX_DELAY_MS = 150
ELECTION_MARGIN_S = 0.02
IN_FLIGHT_S = 0.05
SEND_INTERVAL_S = 0.001
FIRST_PACKET_ENDPOINT = (SERVER_ADDRESS, FIRST_SERVER_PORT + 1)


class TimedTraffic:
    """A datagram in each direction of one connection, and the first of a new one, in each SEND_INTERVAL_S."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._flows = open_connection(network)
        self._server = network.enter_context(
            create_socket(network, "server", socket.AF_INET, socket.SOCK_DGRAM))
        self._server.bind(FIRST_PACKET_ENDPOINT)
        self._serials = itertools.count()
        self.send_times: dict[bytes, float] = {}  # By payload.
        self.arrival_times: dict[bytes, float] = {}

    def _send_datagram(self, sender: socket.socket, destination: tuple[str, int], kind: str) -> None:
        payload = f"{kind} {time.monotonic_ns()}".encode()
        self.send_times[payload] = time.time()
        sender.sendto(payload, destination)

    def _send_first_packet(self) -> None:
        serial = next(self._serials)
        with self._network.enter("near"), socket.socket(type=socket.SOCK_DGRAM) as client:
            client.bind((NEAR_ADDRESSES[serial % len(NEAR_ADDRESSES)],
                         10_000 + serial // len(NEAR_ADDRESSES)))
            self._send_datagram(client, FIRST_PACKET_ENDPOINT, "first")

    def receive_datagrams(self) -> None:
        for receiver in (self._server, *(flow.receiver for flow in self._flows)):
            self.arrival_times.update((payload, arrival_time)
                                      for payload, arrival_time, _ in receive_messages(receiver))

    @contextlib.contextmanager
    def run(self) -> Iterator[None]:
        """Sends from IN_FLIGHT_S before the context until as long after it."""
        stop_event = threading.Event()

        def send_datagrams() -> None:
            while not stop_event.wait(SEND_INTERVAL_S):
                for flow in self._flows:
                    self._send_datagram(flow.sender, flow.destination, "steady")
                self._send_first_packet()

        self.send_times.clear()
        with ThreadPoolExecutor() as executor:
            sender = executor.submit(send_datagrams)
            try:
                time.sleep(IN_FLIGHT_S)
                yield
                time.sleep(IN_FLIGHT_S)
            finally:
                stop_event.set()
            sender.result()


def measure_fault(group: Group, traffic: TimedTraffic, action: str) -> dict[str, float]:
    name = group.wait_for_protection()
    with traffic.run():
        fault_time = time.time()
        if action == "crash":
            group.crash_machine(name)
            group.wait_for_primary()
        else:
            group.switch_over()
        end_time = time.time()
    if action == "crash":
        group.start_machine(name)
    group.wait_for_protection()

    def list_missing_send_times() -> list[float]:
        traffic.receive_datagrams()
        return [send_time for payload, send_time in traffic.send_times.items()
                if payload not in traffic.arrival_times]

    with contextlib.suppress(TimeoutError):  # No packet is held for over 750 ms.
        wait_until(lambda: not list_missing_send_times(), "last datagram", timeout_s=0.8)
    loss_times = list_missing_send_times()
    last_loss_time = max([fault_time, *loss_times])
    if action == "crash":  # The election follows the detection, which ends the loss.
        end_time = ELECTION_MARGIN_S + min(
            (send_time for send_time in traffic.send_times.values() if send_time > last_loss_time),
            default=end_time)
    delays_s = [traffic.arrival_times[payload] - send_time
                for payload, send_time in traffic.send_times.items()
                if payload.startswith(b"first") and payload in traffic.arrival_times
                and fault_time <= send_time <= end_time]
    return {"loss_ms": 1000 * (last_loss_time - fault_time), "lost_packets": len(loss_times),
            "delay_ms": 1000 * max(delays_s, default=math.inf)}


def measure_medians(network: Network, actions: list[str], fault_count: int, lease_ms: int = 0,
                    mutation: str = "") -> dict[str, dict[str, float]]:
    """By action and figure."""
    options = GroupOptions(lease_ms=lease_ms)
    if mutation:
        options.run_command = f"env FTNAT_MUTATION={mutation} {MUTANT_NODE} run"
    group = Group(network, options)
    traffic = TimedTraffic(network)
    medians = {}
    for action in actions:
        figures = [measure_fault(group, traffic, action) for _ in range(fault_count)]
        medians[action] = {key: statistics.median(item[key] for item in figures) for key in figures[0]}
        print(f"xdp {action} {mutation} lease_ms={lease_ms}: medians {medians[action]} of {figures}")
    return medians


def test_crashes_and_switchovers_are_fast(network: Network) -> None:
    medians = measure_medians(network, ["crash", "switchover"], FAULT_COUNT)
    assert medians["crash"]["loss_ms"] < MAX_LOSS_MS
    assert medians["crash"]["delay_ms"] < MAX_DELAY_MS
    assert medians["switchover"]["lost_packets"] == 0
    assert medians["switchover"]["delay_ms"] < MAX_DELAY_MS


def test_the_survivors_take_a_routed_nodes_traffic_before_bfd_expires(routed_network: Network) -> None:
    assert measure_medians(routed_network, ["crash"], FAULT_COUNT)["crash"]["loss_ms"] < MAX_LOSS_MS


def test_control_bfd_alone_exceeds_the_bound_on_the_loss(routed_network: Network) -> None:
    medians = measure_medians(routed_network, ["crash"], CONTROL_FAULT_COUNT, lease_ms=300)
    assert medians["crash"]["loss_ms"] >= MAX_LOSS_MS


def test_control_a_slow_detection_exceeds_the_bound_on_the_loss(network: Network) -> None:
    medians = measure_medians(network, ["crash"], CONTROL_FAULT_COUNT, lease_ms=300)
    assert medians["crash"]["loss_ms"] >= MAX_LOSS_MS


def test_control_a_slow_promotion_exceeds_the_bounds_on_the_delay(network: Network) -> None:
    medians = measure_medians(network, ["crash", "switchover"], CONTROL_FAULT_COUNT,
                              mutation="delay_promotion")
    assert medians["crash"]["delay_ms"] >= MAX_DELAY_MS
    assert medians["switchover"]["delay_ms"] >= MAX_DELAY_MS


def test_control_a_switchover_that_drops_held_packets_exceeds_the_bound_on_the_loss(network: Network) -> None:
    medians = measure_medians(network, ["switchover"], CONTROL_FAULT_COUNT,
                              mutation="drop_held_at_slow_takeover")
    assert medians["switchover"]["lost_packets"] > 0
