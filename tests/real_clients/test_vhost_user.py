"""One node on vhost-user devices. dpdk-testpmd stands for the virtual switch, and no traffic passes."""
import os
import subprocess

import pytest

from deadlines import HANG_TIMEOUT_S
from group import DROP_PRIVILEGES, FTNAT, GroupOptions
from network import SIDES, Network, wait_until

VIRTIO_CLIENT = "net_virtio_user{index},path={path},queues=3"
VIRTIO_SERVER = VIRTIO_CLIENT + ",server=1"
VHOST_SERVER = "net_vhost{index},iface={path},queues=3"
VHOST_CLIENT = VHOST_SERVER + ",client=1"
MEMIF_SERVER = "net_memif{index},role=server,socket={path},socket-abstract=no"


def list_devices(network: Network, template: str) -> list[str]:
    return [template.format(index=index, path=network.log_directory / side)
            for index, side in enumerate(SIDES)]


def start_switch(network: Network, template: str) -> "subprocess.Popen[bytes]":
    cpu = max(os.sched_getaffinity(0))
    devices = " ".join(f"--vdev {device}" for device in list_devices(network, template))
    return network.start("a", "nice -n 5 dpdk-testpmd --no-pci --no-huge --no-shconf --no-telemetry -m 128"
                              f" --lcores=0@{cpu},1@{cpu} {devices} -- --total-num-mbufs 8192 --rxq 3 --txq 3"
                              " --no-mlockall --stats-period 1000 --disable-link-check", "testpmd")


def configure_node(network: Network, template: str) -> None:
    for index, side in enumerate(SIDES):
        network.configure("a", f"link delete {side}", f"tuntap add {side} mode tap",
                          f"link set {side} address 02:00:00:00:02:0{index} up")
    keys = ", ".join(f'{side}.device = "{device}"'
                     for side, device in zip(SIDES, list_devices(network, template)))
    (network.log_directory / "ftnat.toml").write_text(GroupOptions().format_config(
        False, f"dpdk = {{huge_pages = false, buffer_count = 2048, ring_size = 256, {keys}}}"))
    network.run("a", f"{FTNAT} keygen {network.log_directory}/ftnat.key")


def start_node(network: Network) -> "subprocess.Popen[bytes]":
    """Returns once the node has its port, and waits for its peers."""
    log_size = len(network.read_log("node-a")) if (network.log_directory / "node-a.log").exists() else 0
    node = network.start("a", f"{DROP_PRIVILEGES} {FTNAT} run --config {network.log_directory}/ftnat.toml"
                              " --node a", "node-a")
    wait_until(lambda: "not protected" in network.read_log("node-a")[log_size:] or node.poll() is not None,
               "running node")
    assert node.poll() is None
    return node


@pytest.mark.parametrize("template", [VIRTIO_SERVER, VHOST_SERVER, MEMIF_SERVER],
                         ids=["virtio", "vhost", "memif"])
def test_a_server_starts_again_after_a_crash(network: Network, template: str) -> None:
    configure_node(network, template)
    if template == VIRTIO_SERVER:  # It waits for its client.
        start_switch(network, VHOST_CLIENT)
    node = start_node(network)
    node.kill()
    node.wait()
    assert (network.log_directory / "inside").is_socket()
    start_node(network)


def test_a_client_ends_with_its_switch_so_that_a_restart_connects_again(network: Network) -> None:
    configure_node(network, VIRTIO_CLIENT)
    switch = start_switch(network, VHOST_SERVER)
    wait_until(lambda: str(network.log_directory / "outside") in network.run("a", "ss -Hlx"), "vhost socket")
    node = start_node(network)
    switch.kill()
    assert node.wait(HANG_TIMEOUT_S) != 0
    assert "has disconnected; a restart connects again" in network.read_log("node-a")
