#!/usr/bin/env python3
"""Measures where the time goes from a crash of the primary until the group is protected again.

Usage, from the root of a built checkout: measure_crash_phases.py [BENCH_OPTION]...
For each phase it prints the durations in all crashes. For the returning node and for both survivors together,
it prints the mean number of threads that computed, ran the network's code, waited for a CPU, and were in a
disk wait. Those come from samples of /proc, so they omit the end of a thread that exits.
"""
import contextlib
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

SAMPLE_INTERVAL_S = 0.04
NETWORK_THREADS = ("link", "bulk", "fetch")
ACTIVITIES = ("compute", "network", "cpu_wait", "disk_wait")


def find_nodes(bench_pid):
    """Yields the name and the directory in /proc of each node."""
    for children_path in Path(f"/proc/{bench_pid}/task").glob("*/children"):
        for pid in children_path.read_text().split():
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "--node" in arguments:
                yield arguments[arguments.index("--node") + 1], Path(f"/proc/{pid}")


def sample_threads(process):
    """Returns (wall time, node, activity, seconds) for each thread and interval, until `process` exits."""
    samples, last_times_ns, last_sample_s = [], defaultdict(lambda: (0, 0)), time.time()
    while process.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        now_s = time.time()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for node, directory in find_nodes(process.pid):
                for task in (directory / "task").iterdir():
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        name, state = re.search(r"\((.*)\) (\S)", (task / "stat").read_text()).groups()
                        run_ns, wait_ns = map(int, (task / "schedstat").read_text().split()[:2])
                        last_run_ns, last_wait_ns = last_times_ns[task]
                        last_times_ns[task] = run_ns, wait_ns
                        activity = "network" if name in NETWORK_THREADS else "compute"
                        samples += [(now_s, node, activity, (run_ns - last_run_ns) / 1e9),
                                    (now_s, node, "cpu_wait", (wait_ns - last_wait_ns) / 1e9),
                                    (now_s, node, "disk_wait", (state == "D") * (now_s - last_sample_s))]
        last_sample_s = now_s
    return samples


def find_log_line(log_path, pattern, start_s):
    """Returns the wall time and the match of the first line after start_s."""
    for line in log_path.read_text().splitlines():
        if match := re.search(pattern, line):
            if (time_s := datetime.fromisoformat(line[1:24]).timestamp()) >= start_s:
                return time_s, match
    sys.exit(f"{log_path} has no line that matches {pattern}")


def list_phases(report, fault, directory):
    """Yields the name, start and end of each phase of one crash."""
    crash_s = report["start_wall_time_ms"] / 1000 + fault["at_s"]
    protected_s = crash_s + fault["redundancy_restored_s"]
    restart_s = protected_s - fault["catch_up_s"]
    fetched_s, match = find_log_line(directory / f"{fault['node']}.log",
                                     r"in (\d+) ms and rebuilt its indexes in (\d+) ms", restart_s)
    download_s, index_s = (int(duration_ms) / 1000 for duration_ms in match.groups())
    yield "down", crash_s, restart_s
    yield "start", restart_s, fetched_s - index_s - download_s
    yield "download", fetched_s - index_s - download_s, fetched_s - index_s
    yield "indexes", fetched_s - index_s, fetched_s
    yield "replay+disk", fetched_s, protected_s


def main():
    with tempfile.TemporaryDirectory() as directory_name:
        directory, report_path = Path(directory_name), Path(directory_name, "report.json")
        process = subprocess.Popen(["build/release/ftnat", "bench", "workloads/crashes.toml", *sys.argv[1:],
                                    "--directory", directory / "group", "--report", report_path],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        samples = sample_threads(process)
        report = json.loads(report_path.read_text())
        phases = defaultdict(list)
        for fault in report["faults"]:
            for name, start_s, end_s in list_phases(report, fault, directory / "group"):
                phases[name].append((fault["node"], start_s, end_s))
    print("failed checks", report["failed_checks"], "violations", sum(report["violations"].values()),
          "entries", report["nodes"]["table_entries"], "threshold_us", report["slow_threshold_us"])
    for key in ("election_ms", "outage_ms", "catch_up_s"):
        print(key, *(f"{fault[key]:.1f}" for fault in report["faults"]))
    for key in ("all", "first_packet"):
        print("latency_us", key, *(f"{name} {us:.0f}" for name, us in report["latency_us"][key].items()))
    print("delays", len(report["delays"]), "; the longest waits in ms, of any and of a steady packet:")
    for delay in sorted(report["delays"], key=lambda delay: -delay["max_us"])[:5]:
        time_s = report["start_wall_time_ms"] / 1000 + delay["at_s"]
        names = [name for name, intervals in phases.items() for _, start_s, end_s in intervals
                 if start_s < time_s <= end_s]
        print(*(f"{delay[key] / 1000:.1f}" for key in ("max_us", "max_steady_us")), "at", delay["at_s"],
              *names)
    print("phase: seconds | returning node | survivors, each as", *ACTIVITIES)
    for name, intervals in phases.items():
        totals_s = defaultdict(float)
        for returning_node, start_s, end_s in intervals:
            for time_s, node, activity, duration_s in samples:
                if start_s < time_s <= end_s:
                    totals_s[node == returning_node, activity] += duration_s
        durations_s = [end_s - start_s for _, start_s, end_s in intervals]
        columns = (" ".join(f"{totals_s[is_returning, activity] / sum(durations_s):.1f}"
                            for activity in ACTIVITIES) for is_returning in (True, False))
        print(f"{name}:", *(f"{duration_s:.2f}" for duration_s in durations_s), "|", " | ".join(columns))


if __name__ == "__main__":
    main()
