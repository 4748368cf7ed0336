"""A routed node with one stalled thread of its attachment or its routing daemon."""
import contextlib
import ctypes
import os
import shutil
import socket
import time
from pathlib import Path
from typing import Iterator

import pytest

from conftest import run_network
from deadlines import DEFAULT_TIMEOUT_S, IS_QUIET_HOST
from group import Group, GroupOptions
from network import EXTERNAL_PREFIX, NODE_NAMES, wait_until
from routed_network import CONFIG_DIRECTORY, FENCE_TABLE, RoutedNetwork, get_link_address

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL
ZEBRA_NETLINK_GROUPS = 0x800405F5  # Of FRR 8.4.


@contextlib.contextmanager
def stall_thread(thread_id: int) -> Iterator[None]:
    library = ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if library.ptrace(request, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        library.ptrace(PTRACE_DETACH, thread_id, None, None)


def list_threads(process_id: int, name: str) -> list[int]:
    """In order of creation."""
    thread_ids = []
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread of an admin client has ended.
            if (path / "comm").read_text().strip() == name:
                thread_ids.append(int(path.name))
    return thread_ids


def test_the_routers_avoid_a_node_with_a_stalled_attachment_thread(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    thread_ids = list_threads(group.processes["a"].pid, "attachment")

    def check_stall(index: int, reason: str) -> bool:
        """False if a delay made the node withdraw first. That hides `reason` until the announcer resumes."""
        def find_reason() -> str:
            text = str(group.get_status("a").get("reason", ""))
            has_ended_sessions = reason == "announces" and "no BFD session is up" in text
            return text if reason in text or (has_ended_sessions and not IS_QUIET_HOST) else ""

        with stall_thread(thread_ids[index]):
            has_reason = reason in wait_until(find_reason, f"`{reason}` in a's status")
            if reason == "announces":  # Its routes stay for as long as it can forward.
                routed_network.configure("switch", "link set a-peers nomaster")
            routed_network.wait_for_next_hops({"b", "c"})
        routed_network.configure("switch", "link set a-peers master peers")
        group.wait_for_protection()
        return has_reason

    for stall in ((0, "reads the kernel's routes"), (3, "probes the routers"), (4, "announces"),
                  (5, "watches the routing daemon")):
        wait_until(lambda: check_stall(*stall), "reported stall")


def test_a_node_announces_an_added_prefix_or_gives_up_its_traffic(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    with stall_thread(*list_threads(group.processes["a"].pid, "pool")):
        group.wait_for_reason("a", "passes the pool")
        routed_network.wait_for_next_hops({"b", "c"})
    group.wait_for_protection()
    with stall_thread(group.processes["a"].pid):
        group.reload_pool(f'{EXTERNAL_PREFIX}", "203.0.113.64/29')
        wait_until(lambda: "203.0.113.64/29" in routed_network.run("a", "ip route show table 102"), "route")


def test_a_node_announces_a_reloads_prefixes_before_it_has_the_policy(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    with stall_thread(*list_threads(group.processes["a"].pid, "pool")):
        group.wait_for_reason("a", "passes the pool")
        group.wait_for_primary(excluded_name="a")
        group.edit_config("[nat]", '[nat]\nexempt_destinations = ["192.0.2.99"]')
        group.reload_pool("203.0.113.64/29")

        def count_added_prefixes() -> int:
            routes = routed_network.run("a", "ip route show table 102")
            return ("203.0.113.64/29" in routes) + ("100.64." in routes)

        wait_until(lambda: count_added_prefixes() == 2, "routes to the pool and the subscribers")
        wait_until(lambda: count_added_prefixes() == 0, "expiry of routes that no policy has confirmed")


def test_a_replica_whose_daemon_answers_only_bfd_could_not_forward(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions(standby="cold"))
    primary = group.wait_for_protection()
    replica = next(name for name in NODE_NAMES if name != primary)
    with stall_thread(routed_network.get_bird_process_id(replica)):
        group.wait_for_reason(replica, "a BGP session that has ended")
        assert not group.wait_for_status(replica)["is_protected"]
    group.wait_for_protection()


def test_a_switchover_finds_a_stalled_daemon_before_the_hold_time_ends(
        tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> None:
    config_directory = shutil.copytree(CONFIG_DIRECTORY, tmp_path_factory.mktemp("config") / "routed")
    path = config_directory / "node.conf"
    assert "hold time 3;" in path.read_text()
    path.write_text(path.read_text().replace("hold time 3;", "hold time 240; keepalive time 1;"))
    monkeypatch.setattr("routed_network.CONFIG_DIRECTORY", config_directory)
    with contextlib.contextmanager(run_network)(RoutedNetwork, tmp_path_factory) as network:
        assert isinstance(network, RoutedNetwork)
        group = Group(network, GroupOptions(standby="cold"))

        def wait_for_routes_to_primary(table: str = "main", excluded_name: str = "") -> str:
            def find_routed_primary() -> str:
                name = group.wait_for_primary(excluded_name)
                return name if all(hops == {name} for hops in network.find_next_hops(table)) else ""

            return wait_until(find_routed_primary, f"routes through exactly the primary in table {table}")

        for is_target_stalled in (True, False):
            group.wait_for_protection()
            primary = wait_for_routes_to_primary(FENCE_TABLE)
            target = next(name for name in NODE_NAMES if name != primary)
            stalled_name = target if is_target_stalled else primary
            with stall_thread(network.get_bird_process_id(stalled_name)):
                time.sleep(0.3)  # The routers acknowledge the daemon's last message.
                with contextlib.suppress(RuntimeError):  # The target may already have handed over again.
                    group.run_command(f"switchover --to {target}")
                group.wait_for_reason(stalled_name, "the routing daemon")
                wait_for_routes_to_primary(excluded_name=stalled_name)


def test_a_daemon_gets_time_to_remove_thousands_of_routes(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    router = get_link_address("a", "inside", "inside1")
    routed_network.configure("a", *(f"route add 198.19.{index // 256}.{index % 256} via {router} table 101"
                                    for index in range(2000)))
    time.sleep(2)  # The node reads them, and sees a keepalive.
    start_time = time.monotonic()
    routed_network.kill_daemon("inside1")
    group.wait_for_reason("a", "a BGP session that has ended")
    assert time.monotonic() - start_time > 1.5


def test_a_node_is_no_protection_while_bgpd_runs_without_its_zebra(routed_network: RoutedNetwork) -> None:
    """Their sockets stand for the two daemons."""
    group = Group(routed_network, GroupOptions())
    with routed_network.enter("a"):
        events = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
        vty = socket.socket(socket.AF_UNIX)
    with events, vty:
        vty.bind("\0/run/frr/bgpd.vty")
        vty.listen()
        events.bind((0, ZEBRA_NETLINK_GROUPS))
        group.wait_for_reason("a", "zebra is stalled")
        events.close()
        time.sleep(1)
        group.wait_for_reason("a", "zebra is stalled")
    group.wait_for_protection()


def test_bgp_stays_blocked_after_a_stop_while_zebra_reads_no_events(routed_network: RoutedNetwork) -> None:
    """A socket with zebra's subscriptions stands for it. test_routed.py has the test with FRR."""
    group = Group(routed_network, GroupOptions())
    with routed_network.enter("a"):
        events = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
    with events:
        events.bind((0, ZEBRA_NETLINK_GROUPS))
        group.wait_for_reason("a", "zebra is stalled")
        group.processes["a"].terminate()
        assert group.processes["a"].wait(DEFAULT_TIMEOUT_S) == 0
        router = get_link_address("a", "inside", "inside1")
        with routed_network.enter("a"), pytest.raises(OSError, match="Network is unreachable"):
            socket.create_connection((router, 179), timeout=5)
        routed_network.disconnect_machine("a")
        group.start_machine("a")
        group.wait_for_reason("a", "zebra is stalled")
        assert "unreachable" in routed_network.run("a", "ip rule")
    group.wait_for_protection()
