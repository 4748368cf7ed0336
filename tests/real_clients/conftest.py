from typing import Iterator

import pytest

from frr_network import FrrNetwork
from network import Network
from routed_fleet import FleetNetwork
from routed_network import RoutedNetwork


def run_network(network_type: type[Network], tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    # A short name, because the path of an admin socket is limited to 107 bytes.
    log_directory = tmp_path_factory.mktemp("net")
    with network_type(log_directory) as created_network:
        yield created_network
    for path in list(log_directory.rglob("reserve")):  # pytest keeps the directory, and these take 96 MiB.
        path.unlink()
    for path in sorted(log_directory.glob("node-*.log")):
        print(f"{path}:\n{path.read_text()}")  # pytest shows it if the test failed.


@pytest.fixture
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(Network, tmp_path_factory)


@pytest.fixture
def routed_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(RoutedNetwork, tmp_path_factory)


@pytest.fixture
def frr_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(FrrNetwork, tmp_path_factory)


@pytest.fixture
def fleet_network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    yield from run_network(FleetNetwork, tmp_path_factory)
