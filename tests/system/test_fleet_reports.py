"""A fleet whose agents or reports are behind what has happened."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

from bench_process import FTNAT, wait_until
from local_fleet import (KEY_PREFIX, NO_QUARANTINE, SHARDS, call_etcd, create_fleet, edit_file, find_primary,
                         get_machines, kill_process, read_stored_file, replace_setting, run_failing_command,
                         suspend_process)


@pytest.fixture
def fleet():
    with create_fleet(*NO_QUARANTINE) as local_fleet:
        local_fleet.start_all()
        for shard in SHARDS:
            local_fleet.start_generator(shard)
        local_fleet.wait_for_balance()
        yield local_fleet


def send_request(fleet, machine, request):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(30)
        connection.connect(str(fleet.data_directory / machine / "s0/admin.sock"))
        connection.sendall(json.dumps(request).encode() + b"\n")
        return json.loads(connection.makefile().readline())


def send_to_primary(fleet, request):
    """Follows a change of the primary, as the commands do."""
    def try_request():
        primary = find_primary(fleet, "s0")
        reply = primary and primary[1]["is_serving"] and send_request(fleet, primary[0], request)
        return reply and "needs_primary" not in reply and reply
    return wait_until(try_request)


def test_a_new_primary_refuses_the_file_before_the_one_in_force(fleet):
    fleet.run_command("apply")
    machine, _ = wait_until(lambda: find_primary(fleet, "s0"))
    old_request = {"command": "reload", "granted_address_count": 7,
                   "text": (fleet.data_directory / machine / "s0/ftnat.toml").read_text(),
                   "file_version": send_request(fleet, machine, {"command": "addresses"}).get("file_version")}
    edit_file(fleet, "port_block_quarantine = 0", "port_block_quarantine = 120")
    fleet.run_command("apply")
    kill_process(wait_until(lambda: find_primary(fleet, "s0"))[1]["pid"])
    assert "enforces a newer fleet file" in str(send_to_primary(fleet, old_request))
    del old_request["file_version"]
    assert "only `ftnat fleet apply`" in str(send_to_primary(fleet, old_request))


def test_a_shard_recovers_by_itself_after_all_of_its_members_crash(fleet):
    fleet.wait_for_traffic("s0")
    pids = fleet.find_node_pids(get_machines(fleet.get_status(), "s0"), ["s0"])
    for pid in pids:
        suspend_process(pid)
    for pid in pids:
        kill_process(pid)
    _, status = wait_until(lambda: (primary := find_primary(fleet, "s0")) and primary[1]["is_protected"]
                           and "recovery" in primary[1] and primary)
    assert status["recovery"]["automatic_count"] >= 1 and status["table_entries"] > 0
    fleet.wait_for_traffic("s0")


def test_a_delayed_request_of_an_agent_does_not_undo_its_later_peer_addresses(fleet):
    status = fleet.wait_for_balance()
    machine = status["shards"]["s0"]["primary"]
    directory = fleet.data_directory / machine / "s0"
    text = (directory / "ftnat.toml").read_text()
    peer_host = status["machines"][min(set(get_machines(status, "s0")) - {machine})]["host"]
    old_host = f"{fleet.network}.99"
    old_text = text.replace(f"{peer_host}:", f"{old_host}:")
    assert old_text != text
    for sequence, request_text in ((1002, text), (1001, old_text)):
        request = {"command": "reload_peers", "sequence": sequence, "text": request_text}
        assert "error" not in send_request(fleet, machine, request)
    # Only the primary answers `show-config`, with its own peer addresses.
    command = [FTNAT, "show-config", "--socket", directory / "admin.sock"]
    assert f"{old_host}:" not in subprocess.check_output(command, text=True)


def test_apply_trusts_neither_an_old_report_nor_the_version_of_another_file(fleet):
    status = fleet.wait_for_balance()
    suspend_process(fleet.read_pid("agent-" + status["shards"]["s0"]["primary"]))
    edit_file(fleet, 'name = "s0"\n', 'name = "s0"\ntunnel.encrypt_frames = false\n')
    assert "repair it first" in run_failing_command(fleet, "apply", "--restart", "--wait", "0")
    wait_until(lambda: fleet.get_status()["shards"]["s0"]["state"] == "degraded")

    # No agent may put the next file in force, whichever node is the primary by now.
    agent_pids = [fleet.read_pid(f"agent-{machine}") for machine in status["machines"]]
    for pid in agent_pids:
        suspend_process(pid)
    edit_file(fleet, "tunnel.encrypt_frames = false\n", 'firewall.rule = [{action = "deny"}]\n')
    first_apply = fleet.start_process("apply", FTNAT, "fleet", "apply", "--config", "fleet.toml")
    wait_until(lambda: read_stored_file(fleet) == (fleet.directory / "fleet.toml").read_text())
    edit_file(fleet, 'firewall.rule = [{action = "deny"}]\n', "")
    fleet.run_command("apply", "--wait", "0")
    for pid in agent_pids:
        os.kill(pid, signal.SIGCONT)
    assert first_apply.wait(60) == 1


def test_a_shard_outlives_its_primary_machine_during_a_move(fleet):
    status = fleet.wait_for_balance()
    shard = status["shards"]["s0"]
    old_machine = next(name for name in get_machines(status, "s0") if name != shard["primary"])
    new_machine, = set(status["machines"]) - set(get_machines(status, "s0"))
    old_pid = fleet.get_node_status(old_machine, "s0")["pid"]
    # The new member cannot create its socket, so it never joins.
    (fleet.data_directory / new_machine / "s0/admin.sock/entry").mkdir(parents=True)
    fleet.run_command("drain", old_machine)
    wait_until(lambda: not fleet.get_node_status(old_machine, "s0").get("can_take_over"))
    kill_process(fleet.read_pid("agent-" + shard["primary"]))
    wait_until(lambda: (primary := find_primary(fleet, "s0")) and primary[0] != shard["primary"]
               and primary[1]["is_serving"])
    wait_until(lambda: fleet.get_node_status(old_machine, "s0").get("is_forwarding"))
    assert fleet.get_node_status(old_machine, "s0")["pid"] == old_pid


# The generator's gateway does not restart, so a change of the encryption never comes into force here.
@pytest.mark.parametrize("setting, options", [
    ("nat.max_connections = 50000", ("--wait", "80")),
    ("tunnel.encrypt_frames = false", ("--restart", "--wait", "0"))])
def test_a_restart_waits_for_a_running_move(fleet, setting, options):
    status = fleet.wait_for_balance()
    machines = get_machines(status, "s0")
    new_machine, = set(status["machines"]) - set(machines)
    socket_path = fleet.data_directory / new_machine / "s0/admin.sock"
    (socket_path / "entry").mkdir(parents=True)
    fleet.run_command("drain", next(name for name in machines if name != status["shards"]["s0"]["primary"]))
    wait_until(lambda: new_machine in get_machines(fleet.get_status(), "s0"))
    edit_file(fleet, 'name = "s0"\n', f'name = "s0"\n{setting}\n')
    replace_setting(fleet, "machine_timeout_s", 15)
    arguments = (FTNAT, "fleet", "apply", *options, "--config", "fleet.toml")
    command = fleet.start_process("apply", *arguments)
    time.sleep(0.5)
    assert command.poll() is None
    socket_path.rename(fleet.directory / "removed")
    assert command.wait(90) == 0


@pytest.mark.parametrize("has_etcd", [False, True])
def test_a_shard_that_recovers_from_backups_ends_the_connections_of_a_moved_address(fleet, has_etcd):
    prefix = "198.18.0.0/30"

    def run_connections(*options):
        machine, _ = wait_until(lambda: find_primary(fleet, "s0"))
        return subprocess.run([FTNAT, "connections", "--external", prefix, "--json", *options, "--socket",
                               fleet.data_directory / machine / "s0/admin.sock"], capture_output=True)
    fleet.wait_for_traffic("s0")
    fleet.run_command("apply")
    assert run_connections().stdout
    machines = get_machines(fleet.get_status(), "s0")
    pids = fleet.find_node_pids(machines, ["s0"])
    state_directories = list(fleet.data_directory.glob("*/s0/member-*/state"))
    suspend_process(pids[0])
    backed_up_directory, = (fleet.data_directory / machines[0]).glob("s0/member-*/state")
    shutil.copytree(backed_up_directory, fleet.directory / "backup")
    os.kill(pids[0], signal.SIGCONT)

    edit_file(fleet, f'"{prefix}", ', "")
    edit_file(fleet, 'name = "s0"\n', 'name = "s0"\nfirewall.rule = [{action = "deny"}]\n')
    fleet.run_command("apply")
    edit_file(fleet, '"198.18.0.7/32"', f'"{prefix}", "198.18.0.7/32"')
    assert run_connections("--end").returncode == 0
    fleet.run_command("apply")

    if not has_etcd:
        os.kill(fleet.read_pid("etcd-0"), signal.SIGSTOP)
        wait_until(lambda: all("exchange with etcd: etcd is unavailable" in path.read_text()
                               for path in fleet.data_directory.glob("agent-*.log")))
    for pid in pids:
        suspend_process(pid)
    for directory in state_directories:
        shutil.rmtree(directory)
    shutil.copytree(fleet.directory / "backup", backed_up_directory)
    for pid in pids:
        kill_process(pid)
    socket_path = fleet.data_directory / machines[0] / "s0/admin.sock"
    wait_until(lambda: subprocess.run([FTNAT, "recover", "--socket", socket_path]).returncode == 0)
    wait_until(lambda: any(f"another shard holds {prefix}" in path.read_text()
                           for path in fleet.data_directory.glob("agent-*.log")))
    wait_until(lambda: (result := run_connections()).returncode == 0 and not result.stdout)
    wait_until(lambda: (primary := find_primary(fleet, "s0")) and primary[1]["pool"]["addresses"] == 3)


def test_apply_to_an_emptied_etcd_waits_for_the_running_shards(fleet):
    fleet.run_command("apply")
    agent_pids = [fleet.read_pid(f"agent-{machine}") for machine in fleet.get_status()["machines"]]
    for pid in agent_pids:
        suspend_process(pid)
    call_etcd(fleet, "deleterange", key=KEY_PREFIX, range_end=KEY_PREFIX[:-1] + "0")
    edit_file(fleet, "vlan = 1\n", "vlan = 9\n")
    replace_setting(fleet, "machine_timeout_s", 15)
    command = fleet.start_process("apply", FTNAT, "fleet", "apply", "--config", "fleet.toml")
    wait_until(lambda: read_stored_file(fleet))
    for pid in agent_pids:
        os.kill(pid, signal.SIGCONT)
    assert command.wait(60) == 1
