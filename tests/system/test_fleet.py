"""A small fleet on one host, under checked traffic, through each event that it must survive."""

import json
import os
import re
import shutil
import signal
import time

import pytest

from bench_process import FTNAT, wait_until
from fleet_verdict import assert_report_passes
from local_fleet import SHARDS, create_fleet, get_machines, has_exited, kill_process, read_arguments
from report_checks import IS_QUIET_HOST


@pytest.fixture
def fleet():
    with create_fleet() as local_fleet:
        local_fleet.start_all()
        yield local_fleet


def get_epochs(status):
    return {name: shard["epoch"] for name, shard in status["shards"].items()}


def assert_refused(fleet, machine):
    """The gateway and the peers refuse the old member of s0 on `machine`, and it never leaves its role."""
    log_path = fleet.data_directory / machine / "s0/node.log"
    wait_until(lambda: fleet.get_node_status(machine, "s0").get("role") == "waiting")
    wait_until(lambda: "refuses this node" in log_path.read_text().split("committing")[-1])
    host = fleet.get_status()["machines"][machine]["host"]
    pattern = re.compile(f'refused a connection.*"{host}:[0-9]+" on the peer')
    if fleet.get_node_status(machine, "s0")["node"] != "c":  # The last node dials no peer.
        wait_until(lambda: any(pattern.search(path.read_text())
                               for path in fleet.data_directory.glob("*/s0/node.log")))
    time.sleep(0.7)  # Two leases, after which an admitted node would have joined.
    status = fleet.get_node_status(machine, "s0")
    assert status["role"] == "waiting" and not any(peer["is_reachable"] for peer in status["peers"])
    assert not status["is_serving"] and not status["is_forwarding"]


def lose_and_return_machine(fleet):
    """Returns the machine, which is empty by then, and the wall time of its loss."""
    machine = fleet.wait_for_balance()["shards"]["s0"]["primary"]
    agent_pid = fleet.read_pid(f"agent-{machine}")
    node_pids = fleet.find_node_pids([machine])
    # A stopped process sends no TCP reset, like a machine without power, and can return with its memory.
    for pid in (agent_pid, *node_pids):
        os.kill(pid, signal.SIGSTOP)
    crash_time_s = time.time()
    replaced = fleet.wait_for_balance(empty_machine=machine)
    assert replaced["machines"][machine]["state"] == "lost"

    for pid in node_pids:
        os.kill(pid, signal.SIGCONT)
    assert_refused(fleet, machine)

    # It reboots and cannot reach etcd, so it starts the members of its outdated copy.
    kill_process(agent_pid)
    wait_until(lambda: all(map(has_exited, node_pids)))
    text = (fleet.directory / "fleet.toml").read_text()
    (fleet.directory / "isolated.toml").write_text(text.replace(
        ':23790"]', ':23799"]\nkey_file = "fleet.key"\ndata_directory = "fleet-data"'))
    isolated_agent = fleet.start_agent(machine, "isolated.toml")
    assert_refused(fleet, machine)
    node_pids = fleet.find_node_pids([machine])
    kill_process(isolated_agent.pid)
    wait_until(lambda: all(map(has_exited, node_pids)))

    fleet.start_agent(machine)
    wait_until(lambda: fleet.get_status()["machines"][machine]["state"] == "up")
    wait_until((fleet.data_directory / machine / "s0/retired").exists)
    assert not fleet.get_node_status(machine, "s0")
    returned = fleet.wait_for_balance()
    assert all(get_machines(returned, shard) == get_machines(replaced, shard) for shard in SHARDS)
    assert get_epochs(returned) == get_epochs(replaced) or not IS_QUIET_HOST
    return machine, crash_time_s


def add_and_drain_machines(fleet, empty_machine):
    """The added machine is the only spare, so the drained machine's members must move there."""
    fleet.write_file(machine_count=5)
    fleet.run_command("apply")
    fleet.start_agent("m4")
    fleet.run_command("drain", empty_machine)
    machine = fleet.wait_for_balance()["shards"]["s1"]["primary"]
    fleet.run_command("drain", machine, "--wait", "60")
    status = fleet.wait_for_balance(empty_machine=machine)
    assert status["machines"][machine]["state"] == "drained"
    assert all("m4" in get_machines(status, shard) for shard in SHARDS)


def take_over_without_etcd(fleet):
    """Also restarts etcd without its data, which the agents restore."""
    before = fleet.wait_for_balance()
    etcd_pid = fleet.read_pid("etcd-0")
    etcd_arguments = read_arguments(etcd_pid)
    kill_process(etcd_pid)
    kill_process(fleet.get_node_status(before["shards"]["s1"]["primary"], "s1")["pid"])

    def find_new_primary():
        statuses = [fleet.get_node_status(machine, "s1") for machine in get_machines(before, "s1")]
        return next((node for node in statuses if node.get("is_serving") and node["is_protected"]
                     and node["epoch"] > before["shards"]["s1"]["epoch"]), None)
    announcement = f" announce s1 {wait_until(find_new_primary)['epoch']} 1 100.64.4.0/23,"
    wait_until(lambda: announcement in (fleet.directory / "routes").read_text())

    shutil.rmtree(fleet.data_directory / ".etcd-0")
    fleet.start_process("etcd", *etcd_arguments)
    after = fleet.wait_for_balance()
    assert all(get_machines(after, shard) == get_machines(before, shard) for shard in SHARDS)


def assert_no_second_bootstrap(fleet):
    machines = get_machines(fleet.get_status(), "s0")
    old_pids = fleet.find_node_pids(machines, ["s0"])
    for pid in old_pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(set(fleet.find_node_pids(machines, ["s0"])) - set(old_pids)) == 3)
    assert not any("--bootstrap" in read_arguments(pid) for pid in fleet.find_node_pids(machines, ["s0"]))
    wait_until(lambda: fleet.get_status()["shards"]["s0"]["state"] == "not_serving")


def assert_only_crashes_lose_packets(report, machine_loss_time_s, drain_start_s, drain_end_s):
    losses = [fault for fault in report["faults"] if fault["lost_packets"] > 0]
    assert {fault["target"] for fault in losses} == set(SHARDS)
    for fault in losses:
        start_s = report["shards"][fault["target"]]["start_wall_time_ms"] / 1000 + fault["at_s"]
        end_s = start_s + fault["outage_ms"] / 1000
        assert not drain_start_s < start_s < drain_end_s - 0.25
        if fault is losses[0] or (fault["target"] == "s0" and start_s - 0.25 < machine_loss_time_s < end_s):
            assert fault["redundancy_restored_s"] < 60


def test_fleet_keeps_every_connection(fleet):
    wait_until(lambda: len(fleet.find_node_pids(("m0", "m1", "m2", "m3"))) == 6, 60)
    # `merge-reports` refuses periods that start a second apart, and each warm-up waits for its own disks.
    start_option = ("--start-at", str(round(time.time()) + 30))
    generators = [
        fleet.start_generator(shard, "--report", f"{shard}.json", *start_option, *options)
        for shard, options in zip(SHARDS, (["--record-redundancy"], []))]
    for shard in SHARDS:
        fleet.wait_for_traffic(shard)

    empty_machine, machine_loss_time_s = lose_and_return_machine(fleet)
    drain_start_s = time.time()
    add_and_drain_machines(fleet, empty_machine)
    time.sleep(0.5)
    drain_end_s = time.time()
    take_over_without_etcd(fleet)

    for generator in generators:
        generator.send_signal(signal.SIGINT)
    exit_codes = [generator.wait(60) for generator in generators]
    exit_codes.append(fleet.start_process(
        "merge", FTNAT, "fleet", "merge-reports", "s0.json", "s1.json", "--report", "all.json",
        "--config", "fleet.toml").wait(90))
    for name, exit_code in zip((*SHARDS, "all"), exit_codes):
        report = json.loads((fleet.directory / f"{name}.json").read_text())
        assert_report_passes(report)
        assert exit_code == (1 if report["failures"] else 0)
    assert not any(report["violations"].values())
    assert report["probed_connections"] > 6000
    if IS_QUIET_HOST:
        assert_only_crashes_lose_packets(report, machine_loss_time_s, drain_start_s, drain_end_s)

    assert_no_second_bootstrap(fleet)
