"""Shared setup for the operator scripts: namespaces, a group on loopback, the routed lab, and Prometheus."""
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
import urllib.request
from pathlib import Path

REPOSITORY = Path.cwd()
FTNAT = str(REPOSITORY / "build/release/ftnat")
IS_CONTROL = "--control" in sys.argv[1:]
NAMESPACE_SETUP = (
    "ip link set lo up && mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns"
    " && mount -t tmpfs tmpfs /dev/shm && \"$@\"; exit"
)
SCRIPT_TIMEOUT_S = 170


def run_check(check):
    """Calls check(directory) in new namespaces. It returns (has_bug, summary). Exits with 1, 0, or 2."""
    if "OPERATOR_HARNESS_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="ftnat-find-") as directory:
            environment = {
                **os.environ,
                "OPERATOR_HARNESS_DIRECTORY": directory,
                "no_proxy": "*",
                "PYTHONDONTWRITEBYTECODE": "1",
            }
            exit_code = subprocess.call(
                [
                    "timeout",
                    "--signal=KILL",
                    str(SCRIPT_TIMEOUT_S),
                    "unshare",
                    "--net",
                    "--pid",
                    "--mount-proc",
                    "--kill-child",
                    "bash",
                    "-c",
                    NAMESPACE_SETUP,
                    "--",
                    sys.executable,
                    *sys.argv,
                ],
                env=environment,
            )
        if exit_code not in (0, 2, 10):
            print(f"harness failure: exit code {exit_code}")
        sys.exit({0: 0, 10: 1}.get(exit_code, 2))
    try:
        has_bug, summary = check(Path(os.environ["OPERATOR_HARNESS_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error!r}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(10 if has_bug else 0)


def wait_until(get_result, description, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.2)
    return result


def run_ftnat(config_path, *arguments):
    return subprocess.run([FTNAT, *arguments, "--config", str(config_path)], capture_output=True, text=True)


@contextlib.contextmanager
def start_loopback_group(config_path):
    """Runs `ftnat up` until the block ends. Yields the path of the nodes' log."""
    log_path = config_path.with_suffix(".log")
    with open(log_path, "wb") as log:
        process = subprocess.Popen([FTNAT, "up", "--config", str(config_path)], stdout=log, stderr=log)
    try:
        wait_until(
            lambda: run_ftnat(config_path, "status").stdout.partition("\n")[0].endswith(": protected"),
            "protected group",
        )
        yield log_path
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def start_routed_group(directory, nat_keys="", extra_nat64_keys=""):
    """The network of scripts/lab. Yields (network, group). Node a's namespace reaches every
    metrics_address."""
    sys.path.insert(0, str(REPOSITORY / "tests/real_clients"))
    from group import Group, GroupOptions
    from nat64_network import NAT64_KEYS, Nat64Network
    from servers import WebServer

    class OptionsWithMetrics(GroupOptions):
        def format_config(self, *arguments):
            return re.sub(
                r'(?m)^address = "(.*):7471"$',
                r'\g<0>\nmetrics_address = "\1:9471"',
                super().format_config(*arguments),
            )

    with Nat64Network(directory, prefix="") as network:
        group = Group(
            network, OptionsWithMetrics(nat_keys=nat_keys, nat64_keys=f"{NAT64_KEYS}\n{extra_nat64_keys}")
        )
        WebServer(network)
        yield network, group


def start_prometheus(network, directory):
    """Evaluates packaging/alerts.yml each second, with every `for` shortened to 5 s."""
    rules = re.sub(r"(?m)^(\s+for:) \w+$", r"\1 5s", (REPOSITORY / "packaging/alerts.yml").read_text())
    (directory / "alerts.yml").write_text(rules)
    (directory / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": ["alerts.yml"],
                "scrape_configs": [
                    {
                        "job_name": "ftnat",
                        "static_configs": [{"targets": [f"198.18.0.{host}:9471" for host in (1, 2, 3)]}],
                    }
                ],
            }
        )
    )
    network.start(
        "a",
        (
            f"prometheus --config.file {directory}/prometheus.yml --storage.tsdb.path {directory}/tsdb"
            " --web.listen-address 127.0.0.1:9090"
        ),
        "prometheus",
    )
    wait_until(lambda: len(query_prometheus(network, "up == 1")) == 3, "scrape of three nodes")


def query_prometheus(network, expression):
    url = "http://127.0.0.1:9090/api/v1/query?" + urllib.parse.urlencode({"query": expression})
    try:
        with network.enter("a"), urllib.request.urlopen(url, timeout=5) as response:
            return json.load(response)["data"]["result"]
    except OSError:
        return []


def list_firing_alerts(network):
    """Omits FtnatNodeLate, which a busy host can raise."""
    series = query_prometheus(network, 'ALERTS{alertstate="firing",alertname!="FtnatNodeLate"}')
    return sorted({element["metric"]["alertname"] for element in series})


def sum_drops(network, reason_pattern):
    series = query_prometheus(network, f'sum(ftnat_dropped_packets_total{{reason=~"{reason_pattern}"}})')
    return int(series[0]["value"][1])
