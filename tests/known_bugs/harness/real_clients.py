"""The routed networks of tests/real_clients, and numbered datagrams through them."""
import collections
import contextlib
import os
import socket
import sys
import tempfile
import threading
import time

from harness.case import FTNAT, SOURCE_DIRECTORY, run_shell

os.environ["FTNAT_BUILD_DIRECTORY"] = os.path.dirname(FTNAT)
sys.path.append(str(SOURCE_DIRECTORY.parents[1] / "real_clients"))
import frr_network  # noqa: E402
from flows import FIRST_SERVER_PORT, open_connection, receive_messages  # noqa: E402
from group import Group, GroupOptions  # noqa: E402
from nat64_network import NAT64_KEYS, Nat64Network  # noqa: E402
from network import EXTERNAL_PREFIX  # noqa: E402
from routed_network import ROUTERS, RoutedNetwork  # noqa: E402

IP_MTU_DISCOVER = 10
IP_PMTUDISC_OMIT = 5  # No DF, and ICMP errors are ignored, as behind a firewall that drops them.


def start_large_pool_group(directory, prefix_count, router_rules="", is_outbound=False):
    """A routed group with inside_mtu = 1492, and prefix_count more external prefixes.

    The outside routers load the nftables text router_rules. Returns the group and its inbound flows, or
    with is_outbound its outbound flows.
    """
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    network = RoutedNetwork(directory).__enter__()  # It ends with the script's namespaces.
    for router in ROUTERS["outside"] if router_rules else ():
        network.run(router, "nft --file -", router_rules)
    group = Group(network, GroupOptions(nat_keys="port_block_size = 4096\ninside_mtu = 1492"))
    connections = [open_connection(network, FIRST_SERVER_PORT + index) for index in range(16)]
    flows = [outbound if is_outbound else inbound for outbound, inbound in connections]
    for flow in flows:
        flow.sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
    prefixes = [f"10.128.{index // 128}.{index % 128 * 2}/32" for index in range(prefix_count)]
    group.reload_pool('", "'.join([EXTERNAL_PREFIX, *prefixes]))
    time.sleep(6)
    group.wait_for_protection()
    return group, flows


def start_frr_group(directory):
    """Returns a routed group whose nodes run FRR, and both flows of each connection."""
    run_shell("mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /var/tmp")
    # `ip -batch` caches an interface's index, and ftnat0 gets another at each start.
    frr_network.COPY_ROUTES = frr_network.COPY_ROUTES.replace("ip -force -batch -",
                                                              "while read -r line; do ip $line; done")
    tempfile.tempdir = "/var/tmp"  # So that FRR's directory ends with the script's namespaces.
    network = frr_network.FrrNetwork(directory).__enter__()
    group = Group(network, GroupOptions())
    return group, [flow for index in range(16)
                   for flow in open_connection(network, FIRST_SERVER_PORT + index)]


def kill_zebra(network, node_name):
    """Returns its command line."""
    zebra = network.frr_daemons[node_name, "zebra"]
    with open(f"/proc/{zebra.pid}/cmdline") as file:
        command = file.read().replace("\0", " ")
    zebra.kill()
    zebra.wait()
    return command


def start_nat64_group(directory):
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    return Group(Nat64Network(directory).__enter__(), GroupOptions(nat64_keys=NAT64_KEYS))


class DatagramLoad:
    """Sends a datagram of payload_size bytes through each flow every 10 ms, until the script ends."""

    def __init__(self, flows, payload_size):
        self.flows, self.payload_size = flows, payload_size
        self.first_index, self.sent_count, self.received_indexes = 0, 0, collections.defaultdict(set)
        threading.Thread(target=self.send_datagrams, daemon=True).start()

    def send_datagrams(self):
        while True:
            for number, flow in enumerate(self.flows):
                with contextlib.suppress(OSError):  # Counts as lost.
                    flow.sender.sendto(str(self.sent_count).encode().ljust(self.payload_size),
                                       flow.destination)
                self.received_indexes[number].update(
                    int(payload) for payload, _, _ in receive_messages(flow.receiver))
            self.sent_count += 1
            time.sleep(0.01)

    def count_losses(self):
        """Returns the numbers of lost and of sent datagrams since the last call."""
        indexes = range(self.first_index, self.sent_count)
        self.first_index = indexes.stop
        time.sleep(1)
        lost_count = sum(index not in self.received_indexes[number]
                         for number in range(len(self.flows)) for index in indexes)
        return lost_count, len(indexes) * len(self.flows)
