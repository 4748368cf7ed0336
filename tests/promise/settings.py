"""The configuration under test. The traffic exceeds the pool and the quotas on purpose."""
from frames import ICMP, TCP, UDP

INSIDE_BASE = 0x64400000  # 100.64.0.0/24
EXTERNAL_ADDRESS = 0xCB007101  # 203.0.113.1
REMOTE_BASE = 0xC6120000  # 198.18.0.0/15
BLOCK_SIZE = 1024  # The default of --block-size: 63 blocks.
MAX_AMPLE_BLOCK_SIZE = 256  # 252 blocks, which the traffic cannot exhaust.
MAX_SPARSE_BLOCK_SIZE = 64  # 1,008 blocks, which spare and quarantined blocks cannot fill either.
MAX_PORTS = 14
MAX_CONNECTIONS = 16
TIMEOUTS_S = {UDP: 1.5, TCP: 2.0, ICMP: 1.2}
ESTABLISHED_TIMEOUT_S = 2.5
QUARANTINE_S = 0.7  # The default of --block-quarantine-s.
MIN_RECOVERY_REST_S = 1.75  # For which the block of a lost mapping keeps its subscriber.
READ_LEASE_S = 0.5
HOLD_LIMIT_S = 0.75
SHARED_ROUTE_TIMEOUT_S = 0.25  # After which a node ignores a peer's route for a fragment.
DISK_TIMEOUT_S = 0.5  # After which the group leaves a disk out.
WORKER_COUNT = 3
FIRST_DENIED_PORT = 7000  # Policy version v denies the remote ports from this one to this one plus v.
NODE_NAMES = "abc"


def get_block_index(port, block_size):
    return (port - 1024) // block_size


def get_outside_mtu(policy_version):
    """Unlike a firewall rule, an MTU also applies to the packets that a node passes alone."""
    return 1496 - 4 * policy_version


def format_config(options, node_addresses, policy_version=0):
    nodes = "".join(f'[[node]]\nname = "{name}"\naddress = "{address}"\nmetrics_address = ""\n'
                    for name, address in zip(NODE_NAMES, node_addresses))
    return f"""
[nat]
inside_prefixes = "100.64.0.0/24"
external_prefixes = "203.0.113.1"
port_block_size = {options.block_size}
outside_mtu = {get_outside_mtu(policy_version)}
max_connections = 20000
max_ports_per_subscriber = {MAX_PORTS}
max_connections_per_subscriber = {MAX_CONNECTIONS}
[nat.timeouts]
tcp_established = {ESTABLISHED_TIMEOUT_S}
tcp_transitory = {TIMEOUTS_S[TCP]}
tcp_closed = {TIMEOUTS_S[TCP]}
udp = {TIMEOUTS_S[UDP]}
dns = {TIMEOUTS_S[UDP]}
icmp = {TIMEOUTS_S[ICMP]}
port_block_quarantine = {options.block_quarantine_s}
[[firewall.rule]]
action = "deny"
direction = "outbound"
destinations = "198.18.0.0/15"
destination_ports = "{FIRST_DENIED_PORT}-{FIRST_DENIED_PORT + policy_version}"
[replication]
output_commit = "{options.output_commit}"
standby = "{options.standby}"
{f"lease_ms = {options.lease_ms}" if options.lease_ms else ""}
log_buffer_mb = 16
cold_snapshot_interval_ms = 150
disk_snapshot_interval_s = 1
automatic_recovery = false
wait_for_disk = {str(options.wait_for_disk).lower()}
[datapath]
worker_count = {WORKER_COUNT}
busy_poll_us = 0
steering = "{options.steering}"
port = "{options.port}"
[tunnel]
gateway = "{options.gateway}"
{nodes}"""
