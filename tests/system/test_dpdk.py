"""The DPDK port with real nodes on virtual devices. No test needs huge pages or probes the PCI bus."""

import contextlib
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest
from bench_process import FTNAT, TIMEOUT_S, BenchRun, wait_until

FAULTS = """
duration_s = 1
fault_interval_s = 0.2
packet_extras = { fragmented = 0.02 }
fault_sequence = [
  { target = "primary", action = "crash", duration_s = 0.2 },
  { target = "primary", action = "pause", during = "transmit", duration_s = 0.8 },
  { target = "primary", action = "stop", duration_s = 0.1 },
]
"""
DEVICE_OPTIONS = {"vhost": ["--dpdk-device", "vhost"], "memif": ["--set", "datapath.dpdk.huge_pages=false"]}
BURST_SIZE = 32
JUMBO_FRAME_BYTES = 9014
NODE_MAC = "02:00:00:00:01:00"


@pytest.mark.parametrize("device", DEVICE_OPTIONS)
def test_every_packet_is_right_through_a_crash_a_pause_and_a_restart(device):
    with BenchRun(FAULTS, "--port", "dpdk", "--generator-threads", "2", *DEVICE_OPTIONS[device]) as run:
        report = run.wait_for_report()
    assert (report["setup"]["port"], report["setup"]["dpdk_device"]) == ("dpdk", device)
    assert len(report["faults"]) == 3
    assert sum(count > 0 for count in report["emitted_packets_by_node"].values()) >= 2


@pytest.fixture
def directory():
    """Unlike tmp_path, short enough for a socket's path."""
    with tempfile.TemporaryDirectory(prefix="ftnat-test-") as name:
        yield Path(name)


def write_config(directory, inside_device, outside_device, dpdk_keys, worker_count=1):
    path = directory / "ftnat.toml"
    path.write_text(f"""
        nat.inside_prefixes = ["100.64.0.0/24"]
        nat.external_prefixes = ["198.18.0.1/32"]
        nat.max_connections = 10_000
        nat.inside_mtu = 9000
        nat.outside_mtu = 9000
        replication.enabled = false
        node = [{{name = "a", address = "127.0.0.1:1", metrics_address = ""}}]
        [datapath]
        port = "dpdk"
        worker_count = {worker_count}
        [datapath.dpdk]
        control = "none"
        mtu = 9000
        {dpdk_keys}
        inside = {{device = "{inside_device}", next_hop_mac = "02:00:00:00:02:00"}}
        outside = {{device = "{outside_device}", next_hop_mac = "02:00:00:00:02:01"}}""")
    return path


@contextlib.contextmanager
def start_process(command, output_path, **options):
    with open(output_path, "w") as output, subprocess.Popen(command, stdout=output, stderr=output,
                                                            text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()
            print(output_path.read_text())


def test_testpmd_drives_jumbo_frames_through_a_node_which_ends_when_its_peer_does(directory):
    devices = [f"net_memif{index},id={index},socket={directory}/memif.sock,socket-abstract=no"
               for index in range(2)]
    config_path = write_config(directory, *(f"{device},bsize=9216,mac={NODE_MAC}" for device in devices),
                               "huge_pages = false\nbuffer_count = 2048\nring_size = 64")
    cpu = min(os.sched_getaffinity(0))
    testpmd_command = [
        "stdbuf", "-oL", "dpdk-testpmd", "--no-pci", "--no-huge", "--no-shconf", "--no-telemetry", "-m256",
        f"--lcores=0@{cpu},1@{cpu}", *(f"--vdev={device},role=server" for device in devices), "--",
        "--interactive", "--no-mlockall", "--total-num-mbufs=4096", "--forward-mode=rxonly",
        "--disable-link-check", f"--eth-peer=0,{NODE_MAC}", "--tx-ip=100.64.0.5,198.19.0.9",
        "--tx-udp=4000,5000", "--mbuf-size=10240", f"--txpkts={JUMBO_FRAME_BYTES}"]
    testpmd_path = directory / "testpmd.log"

    def run_ftnat(*arguments):
        return subprocess.run([FTNAT, *arguments, "--config", config_path, "--json"], capture_output=True,
                              text=True, timeout=TIMEOUT_S).stdout

    with start_process(testpmd_command, testpmd_path, stdin=subprocess.PIPE, bufsize=1) as testpmd:
        def has_translated_burst():
            testpmd.stdin.write("stop\nstart tx_first\nshow port stats 1\n")
            totals = re.findall(r"RX-packets: (\d+) +RX-missed: \d+ +RX-bytes: +(\d+)",
                                testpmd_path.read_text())
            return any(int(size_bytes) == int(count) * JUMBO_FRAME_BYTES and int(count) >= BURST_SIZE
                       for count, size_bytes in totals)

        wait_until(lambda: "testpmd>" in testpmd_path.read_text())
        with start_process([FTNAT, "run", "--config", config_path, "--node", "a", "--bootstrap"],
                           directory / "node.log") as node:
            wait_until(has_translated_burst)
            connection, = map(json.loads, run_ftnat("connections").splitlines())
            assert (connection["inside"], connection["remote"]) == ("100.64.0.5:4000", "198.19.0.9:5000")
            testpmd.kill()
            assert node.wait(TIMEOUT_S) != 0


@pytest.mark.parametrize("device, dpdk_keys, worker_count, message", [
    ("ffff:ff:1f.7", "", 1, "PCI device ffff:ff:1f.7 does not exist"),
    ("net_absent0", "huge_pages = false", 1, "check the devices' names"),
    ("net_virtio_user0,path=/absent", "huge_pages = false", 1, "cannot use device net_virtio_user0"),
    ("net_null1", "buffer_count = 1_048_576", 64, "MiB of huge pages"),
])
def test_a_missing_device_or_memory_ends_the_start(directory, device, dpdk_keys, worker_count, message):
    config_path = write_config(directory, "net_null0", device, dpdk_keys, worker_count)
    result = subprocess.run([FTNAT, "run", "--config", config_path, "--node", "a", "--bootstrap"],
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert message in result.stderr.splitlines()[-1]


def test_only_a_node_on_dpdk_loads_its_libraries():
    assert "librte" not in subprocess.check_output(["ldd", FTNAT], text=True)
    assert "librte" in subprocess.check_output(["ldd", Path(FTNAT).with_name("ftnat-dpdk")], text=True)
