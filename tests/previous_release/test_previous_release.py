"""The procedures of docs/operate/upgrades.md, from a real build of the previous release to this one."""

import json
import re

import pytest

from bench_process import FTNAT, ROOT, BenchRun, wait_until
from local_fleet import SHARDS, create_fleet
from report_checks import IS_QUIET_HOST, get_median_loss_count

PREVIOUS_DIRECTORY = ROOT / "build/previous/build/release"
PREVIOUS_FTNAT = str(PREVIOUS_DIRECTORY / "ftnat")


# The previous release's bench starts its own nodes, and each upgrade replaces one with this release's.
@pytest.mark.parametrize("name", ["planned-changes", "planned-changes-with-crashes"])
def test_an_upgrade_a_rollback_and_finalize_break_no_connection(name):
    workload, replacement_count = re.subn('program = ".*"', f'program = "{FTNAT}-bench"',
                                          (ROOT / f"workloads/{name}.toml").read_text())
    assert replacement_count == 2
    with BenchRun(workload, program=PREVIOUS_DIRECTORY / "ftnat-bench") as run:
        report = run.wait_for_report()
    assert {"upgrade", "rollback"} <= {fault.get("change") for fault in report["faults"]}
    assert "finalize" in {fault["action"] for fault in report["faults"]}
    assert get_median_loss_count(report) == 0
    if IS_QUIET_HOST and "crashes" not in name:
        assert report["lost_packets"] == 0


def test_a_fleet_upgrades_and_rolls_back_one_machine_at_a_time():
    with create_fleet() as fleet:
        fleet.write_file(machine_count=3)
        fleet.run_ftnat("keygen", "fleet.key")
        fleet.start_etcd()
        agents = {name: fleet.start_agent(name, program=PREVIOUS_FTNAT) for name in ("m0", "m1", "m2")}

        def restart_agents(program):
            for machine, agent in agents.items():
                fleet.run_command("status", "--wait", "60")
                old_pids = set(fleet.find_node_pids([machine]))
                agent.terminate()
                assert agent.wait(60) == 0
                agents[machine] = fleet.start_agent(machine, program=program)
                wait_until(lambda: len(set(fleet.find_node_pids([machine])) - old_pids) == len(SHARDS))
                wait_until(lambda: all(fleet.get_node_status(machine, shard).get("is_protected")
                                       for shard in SHARDS))

        def read_upgrade_status():
            return json.loads(fleet.run_command("upgrade", "status", "--json"))

        wait_until(lambda: len(fleet.find_node_pids(agents)) == 3 * len(SHARDS))
        for shard in SHARDS:
            fleet.start_generator(shard)
        for program in (FTNAT, PREVIOUS_FTNAT, FTNAT):
            restart_agents(program)
        assert read_upgrade_status()["format_level"] == 0
        wait_until(lambda: {row.get("newest_level") for row in read_upgrade_status()["machines"]} == {1})
        fleet.run_command("upgrade", "finalize", "--wait", "80")
        assert read_upgrade_status()["format_level"] == 1

        agents["m0"].terminate()
        agents["m0"].wait(60)
        assert fleet.start_agent("m0", program=PREVIOUS_FTNAT).wait(60) == 2
        assert "the fleet has format level 1" in (fleet.directory / "m0.log").read_text()
