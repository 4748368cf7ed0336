"""coturn's RFC 5780 client and server classify the NAT, before and after a takeover."""
import itertools
import re
from typing import Callable

import pytest

from group import Group, GroupOptions
from network import (FAR_ADDRESS, SERVER_ADDRESS, SERVER_ALTERNATE_ADDRESS, Network, repeat_exchange,
                     wait_until)

STUN_PORT = 3478
MAPPING_TEST_PORT = 40000
# From the most permissive mode to the least.
FILTERING_NAMES = {
    "endpoint_independent": "Endpoint Independent",
    "address_dependent": "Address Dependent",
    "address_and_port_dependent": "Address and Port Dependent",
}


def discover_mapping(network: Network) -> str:
    """Returns the external endpoint of MAPPING_TEST_PORT."""
    def run_discovery() -> str:
        output = network.run("far", f"turnutils_natdiscovery -m -L {FAR_ADDRESS} -l {MAPPING_TEST_PORT}"
                                    f" {SERVER_ADDRESS}")
        return "" if "receive timeout" in output else output

    output = repeat_exchange(run_discovery, "STUN response")
    assert "NAT with Endpoint Independent Mapping" in output, output
    endpoints = set(re.findall(r"reflexive addr: (\S+)", output))
    assert len(endpoints) == 1, output
    return str(endpoints.pop())


def check_filtering(network: Network, host: str, filtering: str,
                    format_options: Callable[[], str] = str) -> str:
    """Returns the client's output. Each attempt calls format_options, and must use a new local port.

    The client sends each request once. A lost packet can make the mode seem stricter, never more permissive.
    """
    def run_discovery() -> str:
        output = network.run(host, f"turnutils_natdiscovery -f {format_options()} {SERVER_ADDRESS}")
        print(output)
        for name in itertools.takewhile(filtering.__ne__, FILTERING_NAMES):
            assert f"NAT with {FILTERING_NAMES[name]} Filtering" not in output
        return output if f"NAT with {FILTERING_NAMES[filtering]} Filtering" in output else ""

    return repeat_exchange(run_discovery, f"{filtering} filtering")


def start_stun_server(network: Network) -> None:
    network.start_server(
        "turnserver -n --stun-only --no-cli --no-tcp --no-tls --no-dtls --relay-threads 0 --log-file stdout"
        f" --pidfile {network.log_directory}/turnserver.pid --userdb {network.log_directory}/turnserver.db"
        f" --listening-ip {SERVER_ADDRESS} --listening-ip {SERVER_ALTERNATE_ADDRESS}",
        STUN_PORT, "turnserver")
    for address, port in itertools.product((SERVER_ADDRESS, SERVER_ALTERNATE_ADDRESS),
                                           (STUN_PORT, STUN_PORT + 1)):
        wait_until(lambda: network.run("server", f"ss -Hlun src {address}:{port}"), "STUN listener")


@pytest.mark.parametrize("filtering", FILTERING_NAMES)
def test_stun_reports_the_configured_behavior(network: Network, filtering: str) -> None:
    group = Group(network, GroupOptions(filtering=filtering))
    start_stun_server(network)
    endpoint = discover_mapping(network)
    check_filtering(network, "far", filtering)
    group.crash_primary()
    assert discover_mapping(network) == endpoint
    check_filtering(network, "far", filtering)
