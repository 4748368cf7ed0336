"""The test networks with nodes on the DPDK port.

DPDK's af_packet driver takes the place of a NIC's: it has a node's veth, and the node's kernel has only the
TAP interfaces `inside` and `outside`. That driver reassembles fragments, and has no flow rules.
"""
import itertools

from network import NODE_NAMES, SIDES, Network
from routed_network import RoutedNetwork

# For two workers and the control queue, and for a reassembled datagram.
DEVICE_ARGUMENTS = "qpairs=3,framesz=8192,blocksz=8192,framecnt=1024"


class DpdkNetwork(Network):
    dpdk_keys = "dpdk = {huge_pages = false, buffer_count = 2048, ring_size = 64, " + ", ".join(
        f'{side}.device = "net_af_packet{index},iface=wire-{side},{DEVICE_ARGUMENTS}"'
        for index, side in enumerate(SIDES)) + "}"

    def _create_links(self) -> None:
        super()._create_links()
        for name, side in itertools.product(NODE_NAMES, SIDES):
            # With another address and no ARP, the kernel ignores what arrives on the veth.
            self.configure(name, f"link set {side} down",
                           f"link set {side} name wire-{side} address 02:00:00:00:ff:ff arp off up",
                           f"tuntap add {side} mode tap",
                           f"link set {side} address {self.get_mac(name, side)} up")


class DpdkRoutedNetwork(DpdkNetwork, RoutedNetwork):
    pass
