"""`ftnat fleet check` and `ftnat fleet apply` name the firewall rules that can never match."""

import socket
import subprocess

import pytest

from bench_process import FTNAT

RULE = """
[[firewall.rule]]
action = "deny"
direction = "inbound"
destinations = ["100.64.0.0/24"]
"""


def format_fleet_file(etcd_port):
    machines = "".join(f'[[machine]]\nname = "m{index}"\nhost = "127.0.1.{index}"\nslot_count = 3\n'
                       for index in range(1, 4))
    shards = "".join(f'[[shard]]\nname = "s{index}"\ntunnel.gateway = "127.0.1.100:{7000 + index}"\n'
                     f'nat.inside_prefixes = ["100.64.{index}.0/24"]\n'
                     f'nat.external_prefixes = ["203.0.113.{index + 1}"]\n' for index in range(3))
    return f'[fleet]\netcd_endpoints = ["http://127.0.0.1:{etcd_port}"]\n{RULE}{machines}{shards}'


@pytest.mark.parametrize("command, expected_exit_code", [("check", 0), ("apply", 1)])
def test_a_warning_names_its_shards_before_etcd_is_asked(tmp_path, command, expected_exit_code):
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        (tmp_path / "fleet.toml").write_text(format_fleet_file(refusing_socket.getsockname()[1]))
        result = subprocess.run([FTNAT, "fleet", command, "--config", tmp_path / "fleet.toml"],
                                capture_output=True, text=True, timeout=60)
    assert result.returncode == expected_exit_code, result.stderr
    assert result.stderr.count("warning:") == 1
    assert "warning: in shard s1, s2: firewall.rule[0] can never match" in result.stderr
