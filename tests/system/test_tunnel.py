"""The tunnel with real nodes, a real gateway and the bench's checker."""

import contextlib
import random
import os
import re
import signal
import subprocess
import time

import pytest

from bench_process import FTNAT, SMALL_SCALE, BenchRun
from report_checks import IS_QUIET_HOST, get_median_loss_count

FAULTS = """
duration_s = 10
fault = [
  { at_s = 0.5, target = "primary", action = "switchover" },
  { at_s = 2, target = "gateway", action = "kill", duration_s = 0.1 },
  { at_s = 5, target = "primary", action = "pause", during = "transmit", duration_s = 2 },
]
"""


def find_free_addresses(count):
    """A random loopback host keeps parallel tests apart. No ephemeral UDP or TCP port is this low."""
    host = ".".join(["127", *(str(random.randint(1, 254)) for _ in range(3))])
    first_port = random.randrange(20000, 30000)
    return [f"{host}:{first_port + index}" for index in range(count)]


def test_switchover_gateway_restart_and_fence_at_mtu_1500():
    with BenchRun(FAULTS, "--port", "tunnel", "--set", "tunnel.max_mtu=1500") as run:
        report = run.wait_for_report()
        fenced_counts = re.findall(r"fenced_datagrams=(\d+)", run.read_output())
    switchover, gateway_restart, _ = report["faults"]
    assert switchover["lost_packets"] == 0 or not IS_QUIET_HOST
    assert gateway_restart["lost_packets"] > 0 and get_median_loss_count(report) == 0
    assert int(fenced_counts[-1]) > 0, "the resumed primary's frames did not reach the fence"


# The second delay is the election timeout, around which the survivors hold first packets.
@pytest.mark.parametrize("gateway_delay_s", [0, 0.2])
def test_a_separately_started_group_shows_its_outage_in_the_report(tmp_path, gateway_delay_s):
    workload_path, config_path = tmp_path / "workload.toml", tmp_path / "group.toml"
    workload_path.write_text("duration_s = 5\n")
    gateway, *nodes = find_free_addresses(4)
    subprocess.run([FTNAT, "bench", workload_path, *SMALL_SCALE, "--group", config_path, "--gateway", gateway,
                    "--nodes", ",".join(nodes), "--set", "replication.lease_ms=200",
                    "--set", "datapath.busy_poll_us=0"], check=True)
    with contextlib.ExitStack() as stack:
        processes = {}
        for name in "abc":
            processes[name] = stack.enter_context(
                subprocess.Popen([FTNAT, "run", "--config", config_path, "--node", name, "--bootstrap"]))
            stack.callback(processes[name].kill)
        run = stack.enter_context(BenchRun(workload_path, "--group", config_path, "--headers-only"))
        run.wait_for_output("the measured period starts")
        primary = "abc"[int(re.findall(r"steering to node (\d)", run.read_output())[-1])]
        gateway_id = subprocess.check_output(["pgrep", "--parent", str(run.process.pid), "--full",
                                              " gateway --config"])
        processes[primary].kill()
        time.sleep(gateway_delay_s)
        os.kill(int(gateway_id), signal.SIGKILL)
        report = run.wait_for_report()
    assert report["setup"]["is_headers_only"] and report["setup"]["port"] == "tunnel"
    assert report["gateway_restarts"] == 1
    assert report["nodes"]["epochs"][-1]["node"] != primary
    assert any(outage["lost_packets"] > 0 and outage["has_service_resumed"]
               for outage in report["unplanned_outages"])


def test_a_group_file_for_another_scale_is_refused(tmp_path):
    workload_path = tmp_path / "workload.toml"
    workload_path.write_text("")
    command = [FTNAT, "bench", workload_path, "--group", tmp_path / "group.toml"]
    subprocess.run([*command, "--scale", "0.002", "--gateway", "127.0.0.1:1",
                    "--nodes", "127.0.0.1:2,127.0.0.1:3,127.0.0.1:4"], check=True)
    result = subprocess.run([*command, "--scale", "0.001"], capture_output=True, text=True)
    assert result.returncode == 2 and "nat.inside_prefixes does not suit" in result.stderr
