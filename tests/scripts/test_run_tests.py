"""scripts/run-tests, .ci/steps.sh and .ci/full lose no failure."""

import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


@pytest.mark.parametrize("pattern, should_pass", [("good", True), (".", False), ("absent", False)])
def test_a_pattern_must_match_only_passing_tests(tmp_path, pattern, should_pass):
    (tmp_path / "CTestTestfile.cmake").write_text("add_test(good true)\nadd_test(bad false)\n")
    exit_code = subprocess.call([ROOT / "scripts/run-tests", tmp_path, "--tests-regex", pattern])
    assert (exit_code == 0) == should_pass


@pytest.mark.parametrize("script, known_name",
                         [(".ci/full", "load-all-cold"), ("scripts/fault-suite", "all-cold")])
def test_an_unknown_part_is_refused(script, known_name):
    result = subprocess.run([ROOT / script, "absent"], capture_output=True, text=True)
    assert result.returncode == 2 and known_name in result.stderr


@pytest.mark.parametrize("second_step, expected_exit_code", [
    ("run_step second true", 0), ("run_step second false", 1), ("true", 1)])
def test_a_background_step_must_run_and_pass(tmp_path, second_step, expected_exit_code):
    script = f"""source scripts/common.sh; source .ci/steps.sh; create_log_directory {tmp_path}/logs
        run_step first true & {second_step} & wait; check_steps first second"""
    assert subprocess.call(["bash", "-c", script], cwd=ROOT) == expected_exit_code


def test_a_skipped_step_is_listed_and_fails_nothing(tmp_path):
    script = f"""source scripts/common.sh; source .ci/steps.sh; create_log_directory {tmp_path}/logs
        run_step first true; skip_step second 'no history'; check_steps first"""
    output = subprocess.check_output(["bash", "-c", script], cwd=ROOT, text=True)
    assert "=== second SKIPPED: no history" in output.partition("=== Results")[2]
