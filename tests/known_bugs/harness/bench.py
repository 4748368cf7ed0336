"""Runs `ftnat bench` at a fraction of a shipped workload."""
import json
import subprocess
from pathlib import Path

from harness.case import FTNAT

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[3] / "workloads"


class Bench:
    def __init__(self, directory, workload, *options):
        self.output_path = directory / "bench.log"
        self._report_path = directory / "report.json"
        with open(self.output_path, "w") as output:
            self.process = subprocess.Popen(
                [FTNAT, "bench", WORKLOAD_DIRECTORY / workload, "--directory", directory / "group",
                 "--report", self._report_path, *options], stdout=output, stderr=output)

    def wait_for_report(self):
        assert self.process.wait(400) in (0, 1), self.output_path.read_text()
        return json.loads(self._report_path.read_text())
