"""A group behind one gateway, in which one thread is stopped for 4 ms at a time."""
import subprocess
import threading
import time

from harness.case import FTNAT, IS_CONTROL, list_threads, stall_thread
from harness.network import NODES, POOL, Recorder, SIDES, SegmentNetwork

FAULT_DURATION_S = 6
NEW_FLOW_RATE = 50


def start_tunnel_group(network):
    """Returns the processes of the primary and of the gateway."""
    subprocess.check_call(["ip", "netns", "add", "gateway"])
    queues = "numrxqueues 2 numtxqueues 2"
    for link in (*SIDES, "peers"):
        network.configure("switch", f"link add gateway-{link} up master {link} {queues} type veth"
                                    f" peer name {link} {queues} netns gateway")
        network.configure("gateway", f"link set {link} up")
        if link in SIDES:
            network.run("switch", f"ethtool -K gateway-{link} tx off txvlan off tx-vlan-stag-hw-insert off")
    network.configure("gateway", "address add 198.18.0.11/24 dev peers")
    nodes = "".join(f'[[node]]\nname = "{name}"\naddress = "198.18.0.{index}:7471"\n'
                    for index, name in enumerate(NODES, 1))
    network.config_path.write_text(
        f'[nat]\ninside_prefixes = ["100.64.0.0/17"]\nexternal_prefixes = ["{POOL}"]\n'
        'max_connections = 200_000\n[replication]\nlease_ms = 100\n[tunnel]\ngateway = "198.18.0.11:7470"\n'
        '[gateway]\nport = "xdp"\n[datapath]\nport = "tunnel"\nworker_count = 1\nbusy_poll_us = 0\n'
        '[datapath.xdp]\ninside.interface = "inside"\noutside.interface = "outside"\n'
        f"{network.xdp_keys}{nodes}")
    network.run("a", f"{FTNAT} keygen {network.config_path.with_suffix('.key')}")
    network.compiler.wait()
    gateway = network.start("gateway", f"{FTNAT} gateway --config {network.config_path}", "gateway")
    for index, name in enumerate(NODES, 1):
        network.configure(name, f"address add 198.18.0.{index}/24 dev peers")
        network.start_node(name, "--bootstrap")
    return network.nodes[network.wait_for_protection()], gateway


def throttle_thread(thread_id, end_s):
    while not IS_CONTROL and time.monotonic() < end_s:
        with stall_thread(thread_id):
            time.sleep(0.004)
        time.sleep(0.00005)


def measure_slow_thread(directory, thread_name):
    """The thread is the primary's or the gateway's. Returns the traffic's report, and the share of the time
    in which the group was protected."""
    network = SegmentNetwork(directory, has_filter=False)
    processes = start_tunnel_group(network)
    recorder = Recorder(network, packet_rate=10_000, payload_bytes=1472, new_flow_rate=NEW_FLOW_RATE)
    thread_id = next(number for process in processes for number, name in list_threads(process)
                     if name == thread_name)
    start_s, samples = time.monotonic(), []
    threading.Thread(target=throttle_thread, args=(thread_id, start_s + FAULT_DURATION_S)).start()
    while time.monotonic() < start_s + FAULT_DURATION_S:
        samples.append(network.is_protected())
        time.sleep(0.25)
    return recorder.get_report(start_s), sum(samples) / len(samples)
