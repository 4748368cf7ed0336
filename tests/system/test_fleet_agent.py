"""An agent whose disk, hook or etcd fails, or that stops."""

import ctypes
import os
import shutil
import signal
import socket
import time

import pytest

from bench_process import wait_until
from local_fleet import (KEY_PREFIX, SHARDS, call_etcd, create_fleet, edit_file, find_primary, get_machines,
                         has_exited, kill_process, read_arguments, request_switchover, suspend_process)

PTRACE_SEIZE = 0x4206


@pytest.fixture
def fleet():
    """Its hook fails while the file `routes.fail` exists."""
    with create_fleet() as local_fleet:
        edit_file(local_fleet, 'echo "$PPID', 'test ! -e "$0.fail" && echo "$PPID')
        local_fleet.start_all()
        for shard in SHARDS:
            local_fleet.start_generator(shard)
        local_fleet.wait_for_balance()
        yield local_fleet


def list_hook_calls(fleet, agent_pid):
    """Returns the arguments of the agent's calls for s0."""
    calls = [line.split() for line in (fleet.directory / "routes").read_text().splitlines()]
    return [call[1:] for call in calls if call[0] == str(agent_pid) and call[2] == "s0"]


def has_announced(fleet, machine):
    calls = list_hook_calls(fleet, fleet.read_pid(f"agent-{machine}"))
    return bool(calls) and calls[-1][0] == "announce"


def find_announced_primary(fleet):
    """Returns the primary's machine if s0 is protected and that machine has announced it, or None."""
    machine, status = find_primary(fleet, "s0") or (None, {})
    return machine if status.get("is_protected") and has_announced(fleet, machine) else None


def kill_machine(fleet, machine):
    node_pids = fleet.find_node_pids([machine])
    kill_process(fleet.read_pid(f"agent-{machine}"))
    wait_until(lambda: all(map(has_exited, node_pids)))


def block_file(fleet, machine, name):
    """Opening the file blocks from now on, as on a hanging disk."""
    os.mkfifo(fleet.directory / "fifo")
    (fleet.directory / "fifo").rename(fleet.data_directory / machine / name)


def test_a_hanging_disk_blocks_neither_a_nodes_restart_nor_the_agents_stop(fleet):
    machine = get_machines(fleet.get_status(), "s0")[0]
    block_file(fleet, machine, "s0/node.log")
    node_pid, = fleet.find_node_pids([machine], ["s0"])
    kill_process(node_pid)
    wait_until(lambda: fleet.find_node_pids([machine], ["s0"]))
    block_file(fleet, machine, ".shards.json.tmp")
    time.sleep(1.5)  # The agent writes that file every second.
    agent_pid = fleet.read_pid(f"agent-{machine}")
    os.kill(agent_pid, signal.SIGTERM)
    wait_until(lambda: has_exited(agent_pid))


def test_a_restarted_member_requests_its_machines_turn_to_fetch(fleet):
    machine = get_machines(fleet.get_status(), "s0")[0]
    name = str(fleet.data_directory / machine / "fetch")[-96:]
    with socket.socket(socket.AF_UNIX) as lock:  # As another member of the machine holds it.
        lock.bind(f"\0ftnat-lock:{name}".ljust(108, "\0"))
        lock.listen()
        lock.settimeout(60)
        node_pid, = fleet.find_node_pids([machine], ["s0"])
        kill_process(node_pid)
        lock.accept()[0].close()
    wait_until(lambda: fleet.get_node_status(machine, "s0").get("is_protected"), 60)


def test_a_node_that_cannot_be_reaped_blocks_no_drain(fleet):
    machine = get_machines(fleet.get_status(), "s0")[0]
    node_pid, = fleet.find_node_pids([machine], ["s0"])
    # The agent cannot reap a process before its tracer has, nor one that waits for a frozen disk.
    assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, node_pid, None, None) == 0
    try:
        fleet.run_command("drain", machine, "--wait", "60")
    finally:
        os.kill(node_pid, signal.SIGKILL)
        os.waitpid(node_pid, 0)


def test_a_former_primary_and_a_stopping_agent_withdraw(fleet):
    """FleetAgentTest checks when."""
    # Otherwise the controller may switch back before the withdrawal is due.
    edit_file(fleet, "rebalance_delay_s = 1", "rebalance_delay_s = 3600")
    fleet.run_command("apply")
    machine = wait_until(lambda: find_announced_primary(fleet))
    agent_pid = fleet.read_pid(f"agent-{machine}")
    call_count = len(list_hook_calls(fleet, agent_pid))

    def has_withdrawn_after_switchover():
        if fleet.get_node_status(machine, "s0").get("is_serving"):  # Again, if an election has undone it.
            request_switchover(fleet, machine)
        return any(call[0] == "withdraw" for call in list_hook_calls(fleet, agent_pid)[call_count:])
    wait_until(has_withdrawn_after_switchover)

    fleet.run_command("status", "--wait", "60")
    agent_pid = fleet.read_pid("agent-" + wait_until(lambda: find_announced_primary(fleet)))
    os.kill(agent_pid, signal.SIGTERM)
    wait_until(lambda: list_hook_calls(fleet, agent_pid)[-1][0] == "withdraw")


def test_a_primary_keeps_its_routes_and_follows_the_file_without_a_working_disk(fleet):
    shard = fleet.wait_for_balance()["shards"]["s0"]
    machine = shard["primary"]
    for name in ("s0/admin.sock", ".desired.json.tmp", "s0/ftnat.toml.tmp"):
        block_file(fleet, machine, name)
    edit_file(fleet, "port_block_quarantine = 120", "port_block_quarantine = 0")
    fleet.run_command("apply")
    if not has_announced(fleet, machine):  # Only another primary explains that.
        wait_until(lambda: fleet.get_status()["shards"]["s0"]["epoch"] > shard["epoch"])
    fleet.run_command("drain", machine, "--wait", "60")


def test_an_agent_without_etcd_and_free_space_announces_its_groups_new_address(fleet):
    status = fleet.get_status()
    machines = get_machines(status, "s0")
    # Before the crash, so that no slot is left for a replacement however long the command takes.
    (spare,) = set(status["machines"]) - set(machines)
    fleet.run_command("drain", spare)
    status = fleet.wait_for_balance(spare)
    machine = next(name for name in machines if status["machines"][name]["primary_count"] == 0)
    kill_machine(fleet, machine)
    for name in ("ftnat.toml.tmp", "ftnat.key.tmp"):
        (fleet.data_directory / machine / "s0" / name).symlink_to("/dev/full")
    (fleet.directory / "isolated.toml").write_text((fleet.directory / "fleet.toml").read_text().replace(
        ':23790"]', ':23799"]\nkey_file = "fleet.key"\ndata_directory = "fleet-data"'))
    edit_file(fleet, '"198.18.0.0/30"', '"198.18.0.0/30", "198.18.1.1/32"')
    fleet.run_command("apply")
    # After `apply`, which could not end if this agent's node won an election.
    agent = fleet.start_agent(machine, "isolated.toml")

    def has_announced_after_switchover():
        node = fleet.get_node_status(machine, "s0")
        if node.get("role") == "replica" and node["can_take_over"]:
            request_switchover(fleet, machine, "--to", "abc"[machines.index(machine)])
        return any(call[0] == "announce" and "198.18.1.1/32" in call[-1]
                   for call in list_hook_calls(fleet, agent.pid))
    wait_until(has_announced_after_switchover)


@pytest.mark.parametrize("restarts_agent", [False, True])
def test_a_failed_withdrawal_is_repeated_and_a_stop_is_reported(fleet, restarts_agent):
    status = fleet.get_status()
    machine = wait_until(lambda: find_announced_primary(fleet))
    agent_pid = fleet.read_pid(f"agent-{machine}")
    (fleet.directory / "routes.fail").touch()
    text = (fleet.directory / "fleet.toml").read_text()
    edit_file(fleet, text[text.index('[[shard]]\nname = "s0"'):text.index('[[shard]]\nname = "s1"')], "")
    fleet.run_command("apply")
    wait_until(lambda: not fleet.find_node_pids(status["machines"], ["s0"]))
    agent_pids = [fleet.read_pid(f"agent-{name}") for name in status["machines"] if name != machine]
    if restarts_agent:
        wait_until(lambda: "route_hook of shard s0: exit code" in (
            fleet.data_directory / f"agent-{machine}.log").read_text())
        os.kill(agent_pid, signal.SIGTERM)
        wait_until(lambda: has_exited(agent_pid))
        agent_pid = fleet.start_agent(machine).pid
    agent_pids.append(agent_pid)
    (fleet.directory / "routes.fail").unlink()
    wait_until(lambda: [call[0] for call in list_hook_calls(fleet, agent_pid)[-1:]] == ["withdraw"])

    fleet.wait_for_balance()
    for pid in agent_pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: all(map(has_exited, agent_pids)))
    assert not fleet.get_status()["is_protected"]


def test_no_member_bootstraps_after_etcd_and_the_disks_have_lost_their_data(fleet):
    fleet.run_command("apply")
    call_etcd(fleet, "deleterange", key=KEY_PREFIX, range_end=KEY_PREFIX[:-1] + "0")
    machines = get_machines(fleet.wait_for_balance(), "s0")
    for machine in machines:
        suspend_process(fleet.read_pid(f"agent-{machine}"))
    for machine in machines:
        kill_machine(fleet, machine)
        shutil.rmtree(fleet.data_directory / machine)
    for machine in machines:
        fleet.start_agent(machine)
    wait_until(lambda: len(fleet.find_node_pids(machines, ["s0"])) == 3)
    assert not any("--bootstrap" in read_arguments(pid) for pid in fleet.find_node_pids(machines, ["s0"]))
