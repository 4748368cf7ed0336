"""scripts/run-tests and .ci/steps.sh lose no failure, and keep serial tests apart."""

import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
RECORD_RUN = """
import json, os, sys, time
start_s = time.monotonic()
time.sleep(0.2)
with open(sys.argv[1], "w") as file:
    json.dump({"start_s": start_s, "end_s": time.monotonic(), "cpus": list(os.sched_getaffinity(0))}, file)
"""


def run_tests(directory, commands, *options, cpus=os.sched_getaffinity(0)):
    """`commands` maps test names to commands. A name that starts with "serial" gets RUN_SERIAL."""
    (directory / "CTestTestfile.cmake").write_text("".join(
        f"add_test({name} {command})\n"
        f"set_tests_properties({name} PROPERTIES LABELS layer RUN_SERIAL {name.startswith('serial')})\n"
        for name, command in commands.items()))
    return subprocess.call([ROOT / "scripts/run-tests", directory, *options],
                           preexec_fn=lambda: os.sched_setaffinity(0, cpus))


@pytest.mark.parametrize("max_cpu_count", [2, 12])
def test_a_serial_test_shares_no_cpu(tmp_path, max_cpu_count):
    cpus = sorted(os.sched_getaffinity(0))[-max_cpu_count:]
    names = ["parallel", "serial_a", "serial_b", "serial_c"]
    commands = {name: f"{sys.executable} -c [=[{RECORD_RUN}]=] {name}" for name in names}
    assert run_tests(tmp_path, commands, "--label-regex", "layer", cpus=cpus) == 0
    runs = [json.loads((tmp_path / name).read_text()) for name in names]
    assert [len(run["cpus"]) for run in runs] == [len(cpus)] + 3 * [6 if len(cpus) == 12 else len(cpus)]
    assert all(set(run["cpus"]) <= set(cpus) for run in runs)
    for first, second in itertools.combinations(sorted(runs, key=lambda run: run["start_s"]), 2):
        assert first["end_s"] < second["start_s"] or set(first["cpus"]).isdisjoint(second["cpus"])


@pytest.mark.parametrize("failing_name", ["parallel", "serial"])
def test_a_failure_in_either_phase_fails_the_run(tmp_path, failing_name):
    assert run_tests(tmp_path, {"parallel": "true", "serial": "true", failing_name: "false"}) == 1


@pytest.mark.parametrize("pattern, expected_exit_code", [("parallel", 0), ("serial", 0), ("absent", 1)])
def test_a_pattern_must_match_a_test(tmp_path, pattern, expected_exit_code):
    commands = {"parallel": "true", "serial": "true"}
    assert run_tests(tmp_path, commands, "--tests-regex", pattern) == expected_exit_code


@pytest.mark.parametrize("second_step, expected_exit_code", [
    ("run_step second true", 0), ("run_step second false", 1), ("true", 1)])
def test_a_background_step_must_run_and_pass(tmp_path, second_step, expected_exit_code):
    script = f"""source scripts/common.sh; source .ci/steps.sh; create_log_directory {tmp_path}/logs
        run_step first true & {second_step} & wait; check_steps first second"""
    assert subprocess.call(["bash", "-c", script], cwd=ROOT) == expected_exit_code
