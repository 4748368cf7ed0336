"""Every command that uses or checks the shared key refuses a file that other users can read."""

import subprocess

import pytest

from bench_process import FTNAT, ROOT, SMALL_SCALE


def run_ftnat(directory, *arguments):
    return subprocess.run([FTNAT, *arguments], cwd=directory, capture_output=True, text=True, timeout=30)


@pytest.mark.parametrize("command", [
    "check-config", "run --node a", "gateway",
    "fleet check", "fleet up", "fleet agent --machine m1", "fleet gateway --shard s0",
])
def test_a_readable_key_file_is_refused_with_the_command_that_corrects_it(tmp_path, command):
    (tmp_path / "workload.toml").write_text("")
    if command.startswith("fleet"):
        shards = run_ftnat(tmp_path, "bench", "workload.toml", *SMALL_SCALE, "--print-shards", "1").stdout
        (tmp_path / "test.toml").write_text((ROOT / "packaging/fleet-local.toml").read_text() + shards)
        run_ftnat(tmp_path, "keygen", "test.key").check_returncode()
    else:
        run_ftnat(tmp_path, "bench", "workload.toml", *SMALL_SCALE, "--group", "test.toml", "--gateway",
                  "127.0.0.1:1", "--nodes", "127.0.0.1:2,127.0.0.1:3,127.0.0.1:4").check_returncode()
    key_path = tmp_path / "test.key"
    assert key_path.stat().st_mode & 0o777 == 0o600
    key_path.chmod(0o644)
    result = run_ftnat(tmp_path, *command.split(), "--config", tmp_path / "test.toml")
    assert result.returncode == 2
    assert f"`chmod o= {key_path}`" in result.stderr
