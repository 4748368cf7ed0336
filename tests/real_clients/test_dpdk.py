"""Both attachments on the DPDK port, under the tests of the XDP port."""
from typing import Iterator

import pytest

import test_crashes
import test_fencing
import test_routed
from conftest import run_network
from dpdk_network import DpdkNetwork, DpdkRoutedNetwork
from network import NODE_NAMES, Network
from routed_network import RoutedNetwork


@pytest.fixture
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(DpdkNetwork, tmp_path_factory)


@pytest.fixture
def routed_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(DpdkRoutedNetwork, tmp_path_factory)


def test_routed_clients_survive_the_crash_of_each_node(routed_network: RoutedNetwork) -> None:
    test_routed.test_clients_survive_the_crash_of_each_machine(routed_network, NODE_NAMES)


@pytest.mark.parametrize("marker", [test_routed.PAUSE_MARKER, test_routed.THREAD_PAUSE_MARKER],
                         ids=["process", "worker"])
def test_the_routers_fence_a_paused_node(routed_network: RoutedNetwork, marker: bytes) -> None:
    test_routed.test_the_routers_fence_a_node_that_paused_before_its_transmit(routed_network, marker)


def test_clients_on_a_segment_survive_two_crashes(network: Network) -> None:
    test_crashes.test_clients_survive_two_crashes(network)


def test_the_switch_filter_fences_a_paused_node(network: Network) -> None:
    test_fencing.test_only_the_fence_stops_a_resumed_primary(network, "switch_filter")
