"""Runs `ftnat bench` in the background at a scale that two shared cores carry."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from report_checks import IS_QUIET_HOST, list_failed_invariants

ROOT = Path(__file__).resolve().parents[2]
FTNAT = os.environ.get("FTNAT", str(ROOT / "build/release/ftnat"))
FTNAT_MUTANT = os.environ.get("FTNAT_MUTANT", str(ROOT / "build/release/tests/system/ftnat_mutant"))
NEXT_RELEASE_DIRECTORY = Path(FTNAT).parent / "tests/next_release"
# 2,000 subscribers, 8,000 live connections, 5,000 packets/s and 200 connections/s.
SMALL_SCALE = ("--scale", "0.001", "--workers", "2", "--no-pin")
TIMEOUT_S = 240


def wait_until(condition, timeout_s=120):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"{condition} is still false after {timeout_s} s"
        time.sleep(0.02)
    return result


class BenchRun:
    """A context manager for one run. `workload` is a Path, or the text of a workload file.

    `program` is another build of ftnat-bench, to run instead of `ftnat bench`.
    """

    def __init__(self, workload, *options, program=None, environment=None, scale=SMALL_SCALE):
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="ftnat-test-")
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

    def wait_for_report(self, expected_exit_codes=(0,)):
        """Except on a quiet host, exit code 0 also stands for a run that fails only checks of timing."""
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
        if 0 in expected_exit_codes and not IS_QUIET_HOST:
            assert list_failed_invariants(report) == [], report["failures"]
        else:
            assert exit_code in expected_exit_codes, report["failures"]
        if exit_code == 0 and IS_QUIET_HOST and (counters := report.get("counters")):
            # The bench allows an unpinned node to lose more counts, since it may have waited for a CPU.
            assert (counters["missing_packets"]
                    <= counters["allowed_missing_packets"] - counters["unpinned_allowance_packets"])
        return report
