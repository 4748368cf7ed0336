"""The procedures of docs/operate/upgrades.md under load, with tests/next_release as the other release."""

import json
import subprocess

import pytest

from bench_process import FTNAT, NEXT_RELEASE_DIRECTORY, ROOT, BenchRun, wait_until
from local_fleet import SHARDS, create_fleet, edit_file, run_failing_command
from report_checks import IS_QUIET_HOST, get_median_loss_count

FTNAT_NEXT = str(NEXT_RELEASE_DIRECTORY / "ftnat-next")


# toggle_filtering needs a permissive mode. Only with the default one does the bench require that a
# connection refuses its server's other ports.
@pytest.mark.parametrize("name, filtering", [("planned-changes", "address_dependent"),
                                             ("planned-changes-with-crashes", "address_dependent"),
                                             ("planned-changes-with-crashes", "address_and_port_dependent")])
def test_planned_changes_break_no_connection(name, filtering):
    workload = (ROOT / f"workloads/{name}.toml").read_text()
    with BenchRun(workload.replace("build/release/tests/next_release", str(NEXT_RELEASE_DIRECTORY)),
                  "--set", f"workload.nat.filtering={filtering}") as run:
        report = run.wait_for_report()
    changes = {fault.get("change") for fault in report["faults"]}
    assert changes == {None, "upgrade", "rollback", "grow_table", "add_key", "remove_key", "add_prefix",
                       "remove_prefix", "toggle_filtering", "double_block_size", "lower_limit"}
    assert get_median_loss_count(report) == 0
    if IS_QUIET_HOST and "crashes" not in name:
        assert report["lost_packets"] == 0


def read_upgrade_status(fleet):
    return json.loads(fleet.run_command("upgrade", "status", "--json"))


def test_a_fleet_changes_its_release_and_its_key_one_machine_at_a_time():
    with create_fleet() as fleet:
        fleet.write_file(machine_count=3)
        for name in ("fleet.key", "new.key"):
            fleet.run_ftnat("keygen", name)
        fleet.start_etcd()
        agents = {machine: fleet.start_agent(machine) for machine in ("m0", "m1", "m2")}

        def restart_agent(machine, program):
            fleet.run_command("status", "--wait", "60")
            old_pids = set(fleet.find_node_pids([machine]))
            agents[machine].terminate()
            assert agents[machine].wait(60) == 0
            agents[machine] = fleet.start_agent(machine, program=program)
            wait_until(lambda: len(set(fleet.find_node_pids([machine])) - old_pids) == len(SHARDS))
            wait_until(lambda: all(fleet.get_node_status(machine, shard).get("is_protected")
                                   for shard in SHARDS))

        wait_until(lambda: len(fleet.find_node_pids(agents)) == 3 * len(SHARDS))
        for shard in SHARDS:
            fleet.start_generator(shard)  # Its gateway keeps the first release and the first key.
        edit_file(fleet, "[fleet]\n", '[fleet]\nkey_file = "new.key"\naccepted_key_files = ["fleet.key"]\n')
        restart_agent("m0", FTNAT_NEXT)
        assert "m1, m2 do not support format level 2" in run_failing_command(fleet, "upgrade", "finalize")
        restart_agent("m0", FTNAT)
        for machine in agents:
            restart_agent(machine, FTNAT_NEXT)
        wait_until(lambda: {row.get("newest_level") for row in read_upgrade_status(fleet)["machines"]} == {2})
        result = subprocess.run([FTNAT_NEXT, "upgrade", "finalize", "--socket",
                                 fleet.data_directory / "m0/s0/admin.sock"], capture_output=True, text=True)
        assert result.returncode == 2 and "ftnat fleet upgrade finalize" in result.stderr
        subprocess.run([FTNAT_NEXT, "fleet", "upgrade", "finalize", "--wait", "80", "--config", "fleet.toml"],
                       cwd=fleet.directory, check=True)
        for shard in SHARDS:
            socket_path = fleet.data_directory / "m0" / shard / "admin.sock"
            status = json.loads(fleet.run_ftnat("upgrade", "status", "--json", "--socket", socket_path))
            assert (status["format_level"], status["state"]) == (2, "final")

        agents["m0"].terminate()
        agents["m0"].wait(60)
        assert fleet.start_agent("m0").wait(60) == 2
        assert "the fleet has format level 2" in (fleet.directory / "m0.log").read_text()
        edit_file(fleet, 'accepted_key_files = ["fleet.key"]\n', "")
        fleet.start_agent("m0", program=FTNAT_NEXT)
        wait_until(lambda: all(fleet.get_node_status("m0", shard).get("role") == "replica"
                               for shard in SHARDS))
        assert not list(fleet.data_directory.glob("m0/*/accepted-*.key"))
