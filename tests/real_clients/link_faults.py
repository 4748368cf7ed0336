"""The table of link faults: each fault, on each traffic link of each port, with hot and cold standbys."""
import contextlib
import itertools
import struct
import threading
import time
from typing import Iterator, NamedTuple

import pytest

from conftest import run_network
from flows import FIRST_SERVER_PORT, open_connection, receive_messages
from group import Group, GroupOptions
from network import NODE_NAMES, SIDES, Network, get_peer_address
from routed_network import RoutedNetwork

CONNECTION_COUNT = 48
SEND_INTERVAL_S = 0.04  # Each direction has 14 Mbit/s, of which a routed node gets about a third.
PAYLOAD_BYTES = 1472
MAX_DELAY_S = 0.25


class TunnelNetwork(Network):
    """The tunnel has a bridge of its own, so that its faults spare the peer links."""

    def _list_ports(self) -> list[tuple[str, str, str]]:
        return [*super()._list_ports(), *((name, "tunnel", "tunnel") for name in (*NODE_NAMES, "gateway"))]

    def _add_group_routes(self) -> None:
        super()._add_group_routes()
        for name in NODE_NAMES:
            for host, destination in ((name, "gateway"), ("gateway", name)):
                self.configure(host, f"route add {get_peer_address(destination)} dev tunnel")
                # Otherwise a veth passes a whole train, whatever its MTU.
                self.run(host, "ethtool -K tunnel tx-udp-segmentation off")


NETWORK_TYPES = {"tunnel": TunnelNetwork, "segment": Network, "unaddressed": Network, "routed": RoutedNetwork}
DEAD_LINK_REASONS = {"tunnel": "the gateway", "segment": "exchanges no frame",
                     "unaddressed": "exchanges no frame", "routed": "no BFD session"}
IMPAIRMENT_REASONS = {"mtu": "MTU", "throttled": "delays packets", "lossy": "loses packets",
                      "slightly_lossy": "loses packets", "bit_errors": "loses packets",
                      "ip_throttled": "delays packets"}
LOSS_MATCHES = {"lossy": "numgen random mod 100 < 20", "slightly_lossy": "numgen random mod 100 < 5",
                "bit_errors": "meta length > 1000 numgen random mod 100 < 5"}


class LinkFault(NamedTuple):
    port: str  # "unaddressed" is a segment without probe addresses.
    link: str
    kind: str
    direction: str  # At the node: "rx", "tx" or "both".
    standby: str

    def __str__(self) -> str:
        return "-".join(self)

    def get_expected_reason(self) -> str:
        return IMPAIRMENT_REASONS.get(self.kind, DEAD_LINK_REASONS[self.port])

    @contextlib.contextmanager
    def run_group(self, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Group]:
        with contextlib.contextmanager(run_network)(NETWORK_TYPES[self.port], tmp_path_factory) as network:
            yield Group(network, GroupOptions(gateway_count=int(self.port == "tunnel"), standby=self.standby,
                                              has_probe_addresses=self.port != "unaddressed"))

    @contextlib.contextmanager
    def impair_link(self, network: Network, name: str) -> Iterator[None]:
        host, device = "switch", f"{name}-{self.link}"
        if self.kind == "mtu":
            commands = [f"ip link set {device} mtu {mtu}" for mtu in (1400, 1500)]
        elif self.kind == "dead":  # The carrier stays up, and the switch filter still answers.
            bridge = f"{self.link}-{name}" if self.port == "routed" else self.link
            commands = [f"ip link set {device} nomaster", f"ip link set {device} master {bridge}"]
        elif self.kind == "throttled":
            if self.direction == "tx":
                # AF_XDP bypasses the node's own qdisc, so the switch queues the frames on an IFB device.
                network.configure(host, "link add queue up type ifb")
                network.run(host, f"tc qdisc replace dev {device} clsact")
                network.run(host, f"tc filter add dev {device} ingress priority 60000 u32 match u32 0 0"
                                  " action mirred egress redirect dev queue")
                device = "queue"
            rate = "2mbit" if (self.port, self.standby) == ("routed", "hot") else "7mbit"
            commands = [f"tc qdisc add dev {device} root tbf rate {rate} burst 10k latency 1s",
                        f"tc qdisc delete dev {device} root"]
        elif self.kind == "ip_throttled":
            commands = [f"sh -ec 'tc qdisc add dev {device} root handle 1: htb;"
                        f" tc class add dev {device} parent 1: classid 1:1 htb rate 2mbit;"
                        f" tc filter add dev {device} parent 1: protocol ip u32 match u32 0 0 flowid 1:1'",
                        f"tc qdisc delete dev {device} root"]
        else:
            hooks = {"tx": ["ingress"], "rx": ["egress"], "both": ["ingress", "egress"]}[self.direction]
            chains = "".join(f'chain {hook} {{ type filter hook {hook} device "{device}" priority 0;'
                             f" {LOSS_MATCHES[self.kind]} drop; }}; " for hook in hooks)
            commands = [f"nft 'table netdev fault {{ {chains} }}'", "nft delete table netdev fault"]
        network.run(host, commands[0])
        yield
        network.run(host, commands[1])


LINK_FAULTS = [
    LinkFault(port, link, kind, direction, standby)
    for port, link in [("tunnel", "tunnel"), *itertools.product(("segment", "routed"), SIDES),
                       ("unaddressed", "inside")]
    for kind, direction in [("dead", "both"), ("mtu", "both"), ("ip_throttled", "rx"),
                            *itertools.product(("throttled", *LOSS_MATCHES), ("rx", "tx"))]
    for standby in ("hot", "cold")]


class FullSizeTraffic:
    """Sends full-size datagrams in both directions of UDP connections, until the network is closed."""

    def __init__(self, network: Network) -> None:
        self._flows = [flow for index in range(CONNECTION_COUNT)
                       for flow in open_connection(network, FIRST_SERVER_PORT + index)]
        self._undelivered: set[tuple[float, int]] = set()  # The send time and the flow's index.
        self._last_delivery_time = 0.0
        self._stop_event = threading.Event()
        thread = threading.Thread(target=self._exchange_datagrams)
        thread.start()
        network.callback(thread.join)
        network.callback(self._stop_event.set)

    def _exchange_datagrams(self) -> None:
        start_time = time.monotonic()
        for round_index in itertools.count():
            due_time = start_time + round_index * SEND_INTERVAL_S / CONNECTION_COUNT
            if self._stop_event.wait(due_time - time.monotonic()):
                return
            for index in range(round_index % CONNECTION_COUNT * 2, round_index % CONNECTION_COUNT * 2 + 2):
                flow, send_time = self._flows[index], time.time()
                self._undelivered.add((send_time, index))
                flow.sender.sendto(struct.pack("d", send_time).ljust(PAYLOAD_BYTES), flow.destination)
                for payload, arrival_time, _ in receive_messages(flow.receiver):
                    [send_time] = struct.unpack_from("d", payload.ljust(8))
                    if arrival_time - send_time < MAX_DELAY_S:
                        self._undelivered.discard((send_time, index))
                        self._last_delivery_time = arrival_time

    def measure_disruption_s(self, start_time: float, duration_s: float) -> float:
        """From start_time until the last lost or late datagram of the next duration_s was sent, or 0."""
        end_time = start_time + duration_s
        time.sleep(max(0, end_time + 2 * MAX_DELAY_S - time.time()))
        if self._last_delivery_time < end_time:
            return duration_s
        return max((send_time - start_time for send_time, _ in self._undelivered.copy()
                    if start_time <= send_time < end_time), default=0)
