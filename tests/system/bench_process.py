"""Runs `ftnat bench` in the background at a scale that two shared cores carry."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from bench_verdict import list_unexplained_failures
from cpu_waits import CpuWaitMonitor

ROOT = Path(__file__).resolve().parents[2]
FTNAT = os.environ.get("FTNAT", str(ROOT / "build/release/ftnat"))
FTNAT_MUTANT = os.environ.get("FTNAT_MUTANT", str(ROOT / "build/release/tests/system/ftnat_mutant"))
# 2,000 subscribers, 8,000 live connections, 5,000 packets/s and 200 connections/s.
SMALL_SCALE = ("--scale", "0.001", "--workers", "2", "--no-pin")
TIMEOUT_S = 240


def wait_until(condition, timeout_s=30):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} is still false after {timeout_s} s"
        time.sleep(0.02)
    return result


class BenchRun:
    """A context manager for one run. `workload` is a Path, or the text of a workload file.

    `program` is another build of ftnat-bench, to run instead of `ftnat bench`.
    `parent_directory` selects the file system of the nodes' disks.
    """

    def __init__(self, workload, *options, program=None, environment=None, scale=SMALL_SCALE,
                 parent_directory=None):
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="ftnat-test-", dir=parent_directory)
        self.directory = Path(self._temporary_directory.name)
        self.config_path = self.directory / "group/ftnat.toml"
        if isinstance(workload, str):
            (self.directory / "workload.toml").write_text(workload)
            workload = self.directory / "workload.toml"
        command = [program] if program else [FTNAT, "bench"]
        with open(self.directory / "output", "w") as output:
            self.process = subprocess.Popen(
                [*command, workload, *scale, "--directory", "group", "--report", "report.json", *options],
                cwd=self.directory, stdout=output, stderr=output, env={**os.environ, **(environment or {})})
        self.cpu_waits = CpuWaitMonitor(self.process).waits

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        self._temporary_directory.cleanup()

    def read_output(self):
        return (self.directory / "output").read_text()

    def wait_for_output(self, text):
        wait_until(lambda: text in self.read_output() or self.process.poll() is not None, TIMEOUT_S)
        assert text in self.read_output()

    def run_command(self, *arguments):
        """Runs an operator's command against the group."""
        return subprocess.run([FTNAT, *arguments, "--config", self.config_path], capture_output=True,
                              text=True, timeout=TIMEOUT_S)

    def read_report(self):
        self.process.wait(TIMEOUT_S)
        return json.loads((self.directory / "report.json").read_text())

    def wait_for_report(self, expected_exit_codes=(0,), has_split_datagrams=False):
        """Exit code 0 also stands for a run whose waits for CPUs explain all of its failures."""
        exit_code = self.process.wait(TIMEOUT_S)
        # pytest shows this if the test fails.
        print(self.read_output())
        for log_path in sorted(self.config_path.parent.glob("*.log")):
            print(log_path.name, *log_path.read_text().splitlines()[-60:], sep="\n")
        report = self.read_report()
        series = report.get("time_series", {})
        print("lost packets by millisecond:", {round(index * series["interval_ms"]): count for index, count
                                               in enumerate(series.get("lost_packets", [])) if count})
        assert exit_code == (0 if report["passed"] else 1)
        if 0 in expected_exit_codes:
            assert list_unexplained_failures(report, self.cpu_waits, has_split_datagrams) == []
        else:
            assert exit_code in expected_exit_codes
        return report


class LazyRuns(contextlib.ExitStack):
    """Starts each run at its first lookup. A contended host cannot carry many runs at once."""

    def __init__(self, create_run):
        super().__init__()
        self._create_run, self._runs = create_run, {}

    def __getitem__(self, key):
        if key not in self._runs:
            self._runs[key] = self.enter_context(self._create_run(key))
        return self._runs[key]
