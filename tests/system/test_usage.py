"""What the program answers to a mistyped command line."""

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
