"""Changes to a running fleet's file, and to the contents of its etcd."""

import base64
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

import pytest

from bench_process import FTNAT, ROOT, wait_until
from local_fleet import (KEY_PREFIX, MACHINE_TIMEOUT_S, NO_QUARANTINE, SHARDS, call_etcd, create_fleet,
                         edit_file, find_primary, get_machines, kill_process, read_arguments,
                         read_stored_file, replace_setting, run_failing_command, suspend_process)

MOVED_PREFIX = "198.18.0.0/30"
S1_PREFIXES = '"198.18.0.7/32", "198.18.0.8/30", "198.18.0.12/31"'
# An agent follows a change within a few polls of 100 ms.
OBSERVATION_S = 3


@pytest.fixture
def fleet():
    """Two protected shards under traffic, with 7 external addresses each. MOVED_PREFIX is in s0."""
    with create_fleet(*NO_QUARANTINE) as local_fleet:
        local_fleet.start_all()
        for shard in SHARDS:
            local_fleet.start_generator(shard)
        for shard in SHARDS:
            local_fleet.wait_for_traffic(shard)
        local_fleet.wait_for_balance()
        local_fleet.run_command("apply")
        assert get_pool_sizes(local_fleet) == [7, 7]
        yield local_fleet


def remove_quarantine(fleet):
    edit_file(fleet, "port_block_quarantine = 120", "port_block_quarantine = 0")
    fleet.run_command("apply")


def remove_prefix_from_s0(fleet):
    edit_file(fleet, f'"{MOVED_PREFIX}", ', "")
    fleet.run_command("apply")


def add_prefix_to_s1(fleet):
    edit_file(fleet, S1_PREFIXES, f'"{MOVED_PREFIX}", {S1_PREFIXES}')
    fleet.run_command("apply", "--wait", "0")


def get_pool(fleet, shard):
    return wait_until(lambda: find_primary(fleet, shard))[1]["pool"]


def get_pool_sizes(fleet):
    return [get_pool(fleet, shard)["addresses"] for shard in SHARDS]


def run_group_command(fleet, shard, *arguments):
    machine, _ = wait_until(lambda: find_primary(fleet, shard))
    return fleet.run_ftnat(*arguments, "--socket", fleet.data_directory / machine / shard / "admin.sock")


def assert_pool_sizes_stay(fleet, expected_sizes):
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        assert get_pool_sizes(fleet) == expected_sizes
        time.sleep(0.02)


def finish_draining(fleet):
    """The traffic goes on, and one command must be enough."""
    wait_until(lambda: get_pool(fleet, "s0")["addresses"] == 3)
    run_group_command(fleet, "s0", "connections", "--external", MOVED_PREFIX, "--end")
    wait_until(lambda: get_pool(fleet, "s0")["draining_addresses"] == 0)


def finish_move(fleet):
    finish_draining(fleet)
    wait_until(lambda: get_pool_sizes(fleet) == [3, 11])


class EtcdBackup:
    """A copy of etcd's data directory, with its revisions and leases."""

    def __init__(self, fleet):
        self.fleet = fleet
        self.pid = fleet.read_pid("etcd-0")
        self.arguments = read_arguments(self.pid)
        self.data_directory = fleet.data_directory / ".etcd-0"
        suspend_process(self.pid)
        shutil.copytree(self.data_directory, fleet.directory / "backup",
                        ignore=shutil.ignore_patterns("*.tmp"))
        os.kill(self.pid, signal.SIGCONT)

    def restore(self):
        kill_process(self.pid)
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.fleet.directory / "backup", self.data_directory)
        self.pid = self.fleet.start_process("etcd", *self.arguments).pid
        wait_until(lambda: read_stored_file(self.fleet))


def test_an_address_moves_only_after_its_shard_has_retired_it(fleet):
    remove_prefix_from_s0(fleet)
    add_prefix_to_s1(fleet)
    wait_until(lambda: get_pool(fleet, "s0")["draining_addresses"] == 4)
    assert_pool_sizes_stay(fleet, [3, 7])
    reason = f"{MOVED_PREFIX} is not used until shard s0 has retired it"
    wait_until(lambda: fleet.get_status()["shards"]["s1"]["reason"] == reason)
    error = run_failing_command(fleet, "apply", "--wait", "3")
    assert reason in re.search(r"s1 \((.*)\)", error)[1].split("; ")
    routes_path = fleet.directory / "routes"
    assert not any(" s1 " in line and "198.18.0.0/" in line for line in routes_path.read_text().splitlines())
    finish_draining(fleet)
    fleet.run_command("apply")
    assert get_pool_sizes(fleet) == [3, 11]
    wait_until(lambda: any(" announce s1 " in line and MOVED_PREFIX in line
                           for line in routes_path.read_text().splitlines()))


def test_a_shard_gets_an_inside_prefix_and_a_class_whose_pool_comes_from_another_shard(fleet):
    remove_prefix_from_s0(fleet)
    shard_header = re.search(r'name = "s1"\nvlan = \d+\nnat.inside_prefixes = \[',
                             (fleet.directory / "fleet.toml").read_text())[0]
    edit_file(fleet, shard_header, f"""nat.pool = [{{name = "business", prefixes = "{MOVED_PREFIX}"}}]
nat.class = [{{name = "business", pool = "business", subscribers = "10.9.0.0/24"}}]
nat.filtering = "address_dependent"
{shard_header}"10.9.0.0/24", """)
    fleet.run_command("apply", "--wait", "0")

    def get_named_pool_sizes():
        return {pool["name"]: pool["addresses"] for pool in get_pool(fleet, "s1")["pools"]}
    wait_until(lambda: get_named_pool_sizes() == {"default": 7, "business": 0})
    finish_draining(fleet)
    fleet.run_command("apply")
    assert get_named_pool_sizes() == {"default": 7, "business": 4}
    subscriber = json.loads(run_group_command(fleet, "s1", "subscriber", "10.9.0.1", "--json"))
    assert subscriber["pool"] == "business"
    wait_until(lambda: any(" announce s1 " in line and MOVED_PREFIX in line and "10.9.0.0/24" in line
                           for line in (fleet.directory / "routes").read_text().splitlines()))


def test_a_pool_keeps_its_address_until_a_new_one_is_granted(fleet):
    def get_named_pool_sizes():
        return {pool["name"]: pool["addresses"] for pool in get_pool(fleet, "s1")["pools"]}
    edit_file(fleet, 'name = "s1"\n',
              'name = "s1"\nnat.pool = [{name = "business", prefixes = "198.18.9.1"}]\n')
    remove_prefix_from_s0(fleet)
    edit_file(fleet, '"198.18.9.1"}]', f'"{MOVED_PREFIX}"}}, {{name = "empty", prefixes = []}}]')
    fleet.run_command("apply", "--wait", "0")
    wait_until(lambda: "empty" in get_named_pool_sizes())
    assert_pool_sizes_stay(fleet, [3, 8])
    assert get_named_pool_sizes() == {"default": 7, "business": 1, "empty": 0}
    finish_draining(fleet)
    fleet.run_command("apply")
    assert get_named_pool_sizes() == {"default": 7, "business": 4, "empty": 0}


def test_agents_undo_a_restore_of_etcd(fleet):
    backup = EtcdBackup(fleet)
    remove_prefix_from_s0(fleet)
    wait_until(lambda: get_pool(fleet, "s0")["draining_addresses"] == 4)
    add_prefix_to_s1(fleet)
    finish_move(fleet)
    backup.restore()
    assert_pool_sizes_stay(fleet, [3, 11])
    wait_until(lambda: read_stored_file(fleet) == (fleet.directory / "fleet.toml").read_text())
    wait_until(lambda: fleet.get_status()["shards"]["s1"]["reason"] == "")


def test_a_file_applied_to_a_restored_etcd_takes_no_address_in_use(fleet):
    remove_prefix_from_s0(fleet)
    finish_draining(fleet)
    backup = EtcdBackup(fleet)
    edit_file(fleet, S1_PREFIXES, f'"{MOVED_PREFIX}"')
    fleet.run_command("apply")
    wait_until(lambda: get_pool_sizes(fleet) == [3, 4])
    run_group_command(fleet, "s1", "connections", "--all", "--end")
    wait_until(lambda: run_group_command(fleet, "s1", "connections", "--external", MOVED_PREFIX, "--json"))

    # The agents cannot repair etcd before the command, so it finds the prefix unused.
    agent_pids = [fleet.read_pid(f"agent-m{index}") for index in range(4)]
    for pid in agent_pids:
        suspend_process(pid)
    backup.restore()
    edit_file(fleet, f'"{MOVED_PREFIX}"', S1_PREFIXES)
    edit_file(fleet, '"198.18.0.4/31"', f'"{MOVED_PREFIX}", "198.18.0.4/31"')
    fleet.run_command("apply", "--wait", "0")
    for pid in agent_pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: get_pool(fleet, "s1")["addresses"] == 7)
    assert_pool_sizes_stay(fleet, [3, 7])


def test_a_removed_shard_keeps_its_addresses_until_it_has_stopped(fleet):
    # Two agents miss the removal, so their members go on.
    status = fleet.get_status()
    machines = [name for name in get_machines(status, "s0") if name != status["shards"]["s1"]["primary"]][:2]
    for machine in machines:
        suspend_process(fleet.read_pid(f"agent-{machine}"))
    text = (fleet.directory / "fleet.toml").read_text()
    edit_file(fleet, text[text.index('[[shard]]\nname = "s0"'):text.index('[[shard]]\nname = "s1"')], "")
    for _ in range(2):
        assert "s0 (removed, but may still run)" in run_failing_command(fleet, "apply", "--wait", "1")
    for machine in machines:
        wait_until(lambda: fleet.get_status()["machines"][machine]["state"] == "lost")
    wait_until(lambda: fleet.get_status()["controller"])
    assert "s0 (removed, but may still run)" in run_failing_command(fleet, "apply", "--wait", "1")
    add_prefix_to_s1(fleet)
    # The third agent has emptied the pool, but the other two could still fill it again.
    wait_until(lambda: get_pool(fleet, "s0")["addresses"] == 0)
    assert_pool_sizes_stay(fleet, [0, 7])
    wait_until(lambda: "the removed shard s0 has stopped" in fleet.get_status()["shards"]["s1"]["reason"])
    for machine in machines:
        os.kill(fleet.read_pid(f"agent-{machine}"), signal.SIGCONT)
    wait_until(lambda: get_pool(fleet, "s1")["addresses"] == 11)
    assert not fleet.find_node_pids(machines, ["s0"])


def get_first_shard_table(text):
    return text[text.index('[[shard]]\nname = "s0"'):text.index('[[shard]]\nname = "s1"')]


def test_a_shard_with_an_unreachable_collector_is_removed_only_once_its_file_has_none():
    with create_fleet() as fleet:
        collector = f'telemetry.syslog_collector = ["{fleet.network}.100:6514"]\n'
        edit_file(fleet, 'name = "s0"\n', f'name = "s0"\n{collector}')
        fleet.start_all()
        for shard in SHARDS:
            fleet.start_generator(shard)
        fleet.wait_for_balance()

        def is_export_failing():
            reports = call_etcd(fleet, "range", key=KEY_PREFIX + "live/machines/",
                                range_end=KEY_PREFIX + "live/machines0").get("kvs", [])
            return any(b'"is_export_failing":true' in base64.b64decode(entry["value"]) for entry in reports)
        wait_until(is_export_failing, 60)
        path = fleet.directory / "fleet.toml"
        text = path.read_text()
        shard_table = get_first_shard_table(text)
        path.write_text(text.replace(shard_table, ""))
        assert "removing shard s0 would lose" in run_failing_command(fleet, "apply")
        path.write_text(text.replace(collector, ""))
        fleet.run_command("apply", "--wait", "0")
        path.write_text(text.replace(shard_table, ""))
        fleet.run_command("apply")
        assert list(fleet.get_status()["shards"]) == ["s1"]


def test_the_agents_export_the_events_that_a_removed_shards_collector_has_not_read():
    with create_fleet() as fleet:
        address = (f"{fleet.network}.100", 6514)
        collector = f'telemetry.syslog_collector = ["{address[0]}:{address[1]}"]\n'
        edit_file(fleet, 'name = "s0"\n', f'name = "s0"\n{collector}')
        # It never reads, so its kernel discards the acknowledged events when it is closed.
        with socket.create_server(address):
            fleet.start_all()
            for shard in SHARDS:
                fleet.start_generator(shard)
            fleet.wait_for_traffic("s0")
            machines = get_machines(fleet.get_status(), "s0")
            path = fleet.directory / "fleet.toml"
            text = path.read_text()
            path.write_text(text.replace(get_first_shard_table(text), ""))
            fleet.run_command("apply")
            assert not fleet.find_node_pids(machines, ["s0"])
        with socket.create_server(address) as server:
            server.settimeout(60)
            with server.accept()[0] as connection:
                connection.settimeout(60)
                assert b"100.64." in connection.makefile("rb").read(512)


def test_a_replacement_joins_while_a_setting_is_refused(fleet):
    listing = run_group_command(fleet, "s0", "connections", "--protocol", "tcp", "--json")
    endpoints = sorted({json.loads(line)["inside"] for line in listing.splitlines()})[:200]
    mappings = ", ".join(f'{{protocol = "tcp", inside = "{endpoint}", external = "198.18.0.6:{port}"}}'
                         for port, endpoint in enumerate(endpoints, 1))
    edit_file(fleet, 'name = "s0"\n', f'name = "s0"\nnat.static_mapping = [{mappings}]\n')
    apply = fleet.start_process("apply", FTNAT, "fleet", "apply", "--config", "fleet.toml")
    wait_until(lambda: "still has connections" in fleet.get_status()["shards"]["s0"]["reason"])
    status = fleet.get_status()
    machine = next(name for name in get_machines(status, "s0") if name != status["shards"]["s0"]["primary"])
    kill_process(fleet.read_pid(f"agent-{machine}"))

    def is_replaced():
        shard = fleet.get_status()["shards"]["s0"]
        return all(member["machine"] != machine and member["is_caught_up"] for member in shard["members"])
    wait_until(is_replaced)
    wait_until(lambda: "still has connections" in fleet.get_status()["shards"]["s0"]["reason"])
    assert apply.poll() != 0, "`fleet apply` confirms a file that is not in force"


def test_a_machine_keeps_every_retired_audit_trail(fleet):
    machine = get_machines(fleet.get_status(), "s1")[0]
    shard_directory = fleet.data_directory / machine / "s1"
    first_trail, = shard_directory.glob("member-*/audit")
    (first_trail / "marker").write_text("first")
    for _ in range(2):
        fleet.run_command("drain", machine, "--wait", "60")
        fleet.run_command("undrain", machine)
        other_machine = get_machines(fleet.get_status(), "s1")[0]
        fleet.run_command("drain", other_machine, "--wait", "60")
        fleet.run_command("undrain", other_machine)
        assert machine in get_machines(fleet.get_status(), "s1")
    assert [path.read_text() for path in shard_directory.glob("retired*/audit/marker")] == ["first"]
    assert any((shard_directory / "retired/audit").iterdir())


@pytest.mark.parametrize("commit", ["f00ffe8", "0aefc6b", "9639e88", "2a8fb0b0"])
def test_keys_written_by_a_release_open(commit):
    with create_fleet() as fleet:
        def read_fixture(name):
            text = (ROOT / "tests/fleet/data" / commit / name).read_text()
            return text.replace("127.9.9.", f"{fleet.network}.")
        fleet.start_etcd()
        keys = json.loads(read_fixture("etcd_keys.json"))
        for key, value in keys.items():
            call_etcd(fleet, "put", key=key, value=value)
        new_file = (fleet.directory / "fleet.toml").read_text()
        (fleet.directory / "fleet.toml").write_text(keys[KEY_PREFIX + "desired/file"])
        replace_setting(fleet, "machine_timeout_s", MACHINE_TIMEOUT_S)  # Only in the local file.
        expected_status = json.loads(read_fixture("status.json"))
        assert fleet.get_status() == expected_status

        # The leases have expired. The nodes' disks are not part of the fixture, so each group is recovered.
        call_etcd(fleet, "deleterange", key=KEY_PREFIX + "live/controller")
        fleet.run_ftnat("keygen", "fleet.key")
        (fleet.data_directory / "m0").mkdir(parents=True)
        (fleet.data_directory / "m0/.desired.json").write_text(read_fixture("desired.json"))
        for machine in expected_status["machines"]:
            fleet.start_agent(machine)
        for shard in SHARDS:
            machines = get_machines(expected_status, shard)
            wait_until(lambda: len(fleet.find_node_pids(machines, [shard])) == 3)
            socket_path = fleet.data_directory / machines[0] / shard / "admin.sock"
            wait_until(lambda: subprocess.run([FTNAT, "recover", "--socket", socket_path]).returncode == 0)
        assert get_pool_sizes(fleet) == [7, 7]
        assert read_stored_file(fleet) == keys[KEY_PREFIX + "desired/file"]
        (fleet.directory / "fleet.toml").write_text(new_file)
        remove_quarantine(fleet)
        remove_prefix_from_s0(fleet)
        add_prefix_to_s1(fleet)
        wait_until(lambda: get_pool_sizes(fleet) == [3, 11])
        status = fleet.get_status()
        assert all(get_machines(status, shard) == get_machines(expected_status, shard) for shard in SHARDS)
