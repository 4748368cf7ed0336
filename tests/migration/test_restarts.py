"""No election, fallback or single restart changes the group's settings, or keeps a node out of its group."""
import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from frames import INSIDE, OUTSIDE, UDP
from local_group import NODE_NAMES, WAIT_TIMEOUT_S, LocalGroup, parse_endpoint, wait_until

POLICY = 'external_prefixes = ["203.0.113.1"]\n'
LIMIT = 5000  # Of LocalGroup's file.
SERVER = parse_endpoint("198.18.0.1:443")


@pytest.fixture(name="group")
def start_group(tmp_path):
    with LocalGroup(os.environ["FTNAT"], tmp_path, POLICY) as group:
        group.start_nodes("--bootstrap")
        group.wait_for_primary()
        wait_until(lambda: len(list(tmp_path.glob("*/running.toml"))) == len(NODE_NAMES), "running.toml")
        yield group


def edit_file(group, old_text, new_text):
    text = group.config_path.read_text()
    assert old_text in text
    group.config_path.write_text(text.replace(old_text, new_text))


def set_file_limit(group, limit):
    text = group.config_path.read_text()
    group.config_path.write_text(re.sub(r"max_connections = \d+", f"max_connections = {limit}", text))


def stop_node(group, name, signal_number=signal.SIGTERM):
    group.nodes[name].send_signal(signal_number)
    group.nodes[name].wait(WAIT_TIMEOUT_S)


def get_limit(group, name):
    text = "".join(line.get("text", "") for line in group.send_request(name, command="config"))
    return int(re.search(r"\nmax_connections = (\d+)", text)[1])


def get_releases(group, name):
    return {node["node"]: node for node in group.send_request(name, command="upgrade_status")[0]["nodes"]}


def open_flow(group, inside):
    """Returns the external endpoint."""
    packet = (UDP, parse_endpoint(inside), SERVER, 0)
    return wait_until(lambda: group.send_packet(INSIDE, packet, timeout_s=1), "translation").source


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_the_file_of_an_election_winner_does_not_lower_the_limit(group, signal_number):
    primary = group.wait_for_primary()
    replicas = NODE_NAMES.replace(primary, "")
    for name in [*replicas, primary]:  # The last one has the longest log.
        stop_node(group, name, signal_number)
    set_file_limit(group, 20)
    group.start_nodes(names=primary)
    wait_until(lambda: group.get_status(primary), "status")
    assert get_releases(group, primary)[primary]["capacity"] == LIMIT
    set_file_limit(group, LIMIT)
    group.start_nodes(names=replicas)
    assert get_limit(group, group.wait_for_primary()) == LIMIT


def test_three_restarts_lower_the_limit(group):
    group.stop_nodes(signal.SIGTERM)
    set_file_limit(group, 20)
    group.start_nodes()
    wait_until(lambda: group.get_status(group.wait_for_primary())["table_capacity"] == 20, "lower limit")


def test_a_fallback_asks_for_no_limit(group):
    set_file_limit(group, 20)
    group.run_command("reload")
    edit_file(group, "[nat]", "[nat]\nunknown_key = 1")
    group.stop_nodes(signal.SIGKILL)
    group.start_nodes()
    primary = group.wait_for_primary()
    # The copies have the limit of the first start. The group would apply it within two polls of 200 ms.
    for _ in range(20):
        assert [node.get("pending_limit", 0) for node in get_releases(group, primary).values()] == [0, 0, 0]
        assert group.get_status(primary)["table_capacity"] == 20
        time.sleep(0.05)


def test_a_fallback_has_the_reloaded_peer_addresses(group):
    stop_node(group, "c", signal.SIGKILL)
    shutil.rmtree(group.directory / "c")
    edit_file(group, ':27473"', ':27474"')
    group.wait_for_primary("ab")
    for name in "ab":
        group.run_command("reload", "--node", name)
    group.start_nodes(names="c")
    group.wait_for_primary()
    wait_until(lambda: ":27474" in (group.directory / "a/running.toml").read_text(), "new address")
    edit_file(group, "[nat]", "[nat]\nunknown_key = 1")
    stop_node(group, "a", signal.SIGKILL)
    group.start_nodes(names="a")
    group.wait_for_primary()


@pytest.mark.parametrize("old_text, new_text", [
    ('data_directory = "a"', 'data_directory = "a"\npriority = 1000'),
    ('name = "a"', 'name = "-"'),
    ('data_directory = "b"', 'data_directory = "b"\nadmin_socket = "group.toml/admin.sock"')])
def test_a_crashed_node_falls_back_after_any_start_error(group, old_text, new_text):
    edit_file(group, old_text, new_text)
    stop_node(group, "b", signal.SIGKILL)
    group.start_nodes(names="b")
    group.wait_for_primary()
    assert "the configuration from before the crash" in (group.directory / "b.log").read_text()


def test_a_crashed_node_falls_back_after_the_nodes_were_reordered(group):
    start, first, second, third = group.config_path.read_text().split("[[node]]")
    group.config_path.write_text("[[node]]".join([start, second, first, third]))
    stop_node(group, "b", signal.SIGKILL)
    group.start_nodes(names="b")
    group.wait_for_primary()
    assert group.get_status("b")["node"] == "b"


def lower_limit_below_used_slot(group):
    """Returns the external endpoint of the only connection."""
    for port in range(1000, 1400):
        open_flow(group, f"100.64.0.1:{port}")
    external = open_flow(group, "100.64.0.2:1000")  # Its slot is beyond a table of 20.
    group.run_command("connections", "--inside", "100.64.0.1", "--end")
    wait_until(lambda: group.get_status(group.wait_for_primary())["table_entries"] == 1, "free slots")
    set_file_limit(group, 20)
    group.run_command("reload")
    return external


def restart_each_node(group):
    for name in NODE_NAMES:
        stop_node(group, name)
        group.wait_for_primary(NODE_NAMES.replace(name, ""))
        group.start_nodes(names=name)
        group.wait_for_primary()


@pytest.mark.xfail(raises=AssertionError, reason="a load at the saved capacity keeps the end slot")
def test_rolling_restarts_shrink_a_table_whose_connections_have_ended(group):
    lower_limit_below_used_slot(group)
    restart_each_node(group)
    group.run_command("connections", "--inside", "100.64.0.2", "--end")
    wait_until(lambda: group.get_status(group.wait_for_primary())["table_entries"] == 0, "empty table")
    for _ in range(2):
        restart_each_node(group)
    assert [node["capacity"] for node in get_releases(group, "a").values()] == [20, 20, 20]


def test_a_node_does_not_compact_its_table_while_a_peer_waits_for_it(group):
    external = lower_limit_below_used_slot(group)
    primary = group.wait_for_primary()
    restarted, survivor = NODE_NAMES.replace(primary, "")
    stop_node(group, restarted)
    group.wait_for_primary(primary + survivor)
    open_flow(group, "100.64.0.3:1000")  # The survivor has the longer log.
    stop_node(group, primary, signal.SIGKILL)
    wait_until(lambda: not any(peer["is_reachable"] for peer in group.get_status(survivor)["peers"]),
               "loss of both peers")
    group.start_nodes(names=restarted)
    wait_until(lambda: group.get_status(restarted), "status")
    assert get_releases(group, restarted)[restarted]["capacity"] == LIMIT
    group.wait_for_primary(restarted + survivor)
    reply = wait_until(lambda: group.send_packet(OUTSIDE, (UDP, SERVER, external, 0), timeout_s=1), "reply")
    assert reply.destination == parse_endpoint("100.64.0.2:1000")


@pytest.mark.parametrize("prefix", ["224.0.0.0/24", "231.255.255.255/32"])
def test_check_config_refuses_inside_prefixes_with_which_no_node_starts(prefix, tmp_path):
    with LocalGroup(os.environ["FTNAT"], tmp_path, POLICY) as group:
        edit_file(group, '"100.64.0.0/24"', f'["100.64.0.0/24", "{prefix}"]')
        result = subprocess.run([group.program, "check-config", group.config_path], capture_output=True,
                                text=True)
        assert result.returncode == 2 and f"{prefix} has multicast addresses" in result.stderr
