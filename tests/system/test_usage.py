"""What the program answers to a mistyped command line."""

import shutil
import subprocess

import pytest

from bench_process import FTNAT, ROOT


def run_ftnat(*arguments):
    return subprocess.run([FTNAT, *arguments], capture_output=True, text=True, timeout=30)


@pytest.mark.parametrize("arguments, expected_text, lists_subcommands", [
    ([], "Usage:", True),
    (["stauts"], '"stauts" is not a subcommand', True),
    (["fleet", "drian"], '"drian" is not a subcommand', False),
    (["status", "--jsno"], "--jsno", False),
    (["bench"], "WORKLOAD is required", False),
    (["bench", "workload.toml", "--scael", "1"], "--scael", False),
    (["fleet", "merge-reports", "report.json"], "--config is required", False),
])
def test_usage_error_names_the_cause(arguments, expected_text, lists_subcommands):
    result = run_ftnat(*arguments)
    assert result.returncode == 2
    assert expected_text in result.stderr
    assert ("switchover" in result.stderr) == lists_subcommands


@pytest.mark.parametrize("options", [[], ["--config"]])
def test_check_config_takes_the_file_in_either_form(options):
    result = run_ftnat("check-config", *options, ROOT / "packaging/ftnat.toml")
    assert result.returncode == 0, result.stderr
    assert "is valid" in result.stdout


@pytest.mark.parametrize("command", ["bench", "fleet merge-reports"])
def test_help_of_a_bench_command_comes_from_the_bench_program(command):
    result = run_ftnat(*command.split(), "--help")
    assert result.returncode == 0
    assert f"Usage: ftnat {command} [OPTIONS]" in result.stdout
    assert "--max-outage-ms" in result.stdout


def test_missing_bench_program_is_named(tmp_path):
    program = shutil.copy(FTNAT, tmp_path)
    result = subprocess.run([program, "bench", "--help"], capture_output=True, text=True, timeout=30)
    assert result.returncode == 1
    assert f"{tmp_path.resolve()}/ftnat-bench, which does not exist" in result.stderr


def test_daemon_contains_nothing_of_the_bench():
    symbols = subprocess.check_output(["nm", "--demangle", FTNAT], text=True)
    prefixes = ["ftnat::node::", "ftnat::bench::", " seccomp_", " csv_"]
    assert [prefix for prefix in prefixes if prefix in symbols] == ["ftnat::node::"]
