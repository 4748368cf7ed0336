"""scripts/list-test-targets on a build directory in which nothing is built."""

import subprocess
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts/list-test-targets"


@pytest.mark.parametrize("pattern, expected_targets", [
    ("^Simulation/MutantTest", ["tests/simulation/all"]),
    (r"^OperationsAudit\.|^Conformance/Tcp\.", ["tests/conformance/all", "tests/operations/all"]),
    ("^Example$", ["ftnat", "tests/example/all"]),
    ("name_of_a_parameter_value", ["all"]),
    ("example_tests", ["all"]),
])
def test_only_the_needed_targets_are_listed(tmp_path, pattern, expected_targets):
    (tmp_path / "tests/example").mkdir(parents=True)
    (tmp_path / "CTestTestfile.cmake").write_text("subdirs(tests/example)\n")
    (tmp_path / "tests/example/CTestTestfile.cmake").write_text(
        "add_test(example_tests_NOT_BUILT example_tests_NOT_BUILT)\nadd_test(Example true)\n"
        f'set_tests_properties(Example PROPERTIES ENVIRONMENT "FTNAT={tmp_path}/ftnat;SEED=1")\n')
    assert subprocess.check_output([SCRIPT_PATH, tmp_path, pattern], text=True).split() == expected_targets
