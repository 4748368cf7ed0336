#!/usr/bin/env python3
"""Runs the bench, and prints the CPU time of each kind of the nodes' threads in the measured period.

Usage: measure_thread_times.py FTNAT WORKLOAD [BENCH_OPTION]...
FTNAT is the program, of any release. Each figure is the cores that ran, and after the slash the mean number
of threads that waited for a CPU, summed over the nodes. They come from samples of /proc.
"""
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from measure_crash_phases import find_nodes

SAMPLE_INTERVAL_S = 0.1


def sample_threads(process):
    """Returns (wall time, thread kind, seconds run, seconds waited) for each thread and interval."""
    samples, last_times_ns = [], defaultdict(lambda: (0, 0))
    while process.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        now_s = time.time()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for _, directory in find_nodes(process.pid):
                for task in (directory / "task").iterdir():
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        kind = (task / "comm").read_text().strip().rstrip("-0123456789")
                        run_ns, wait_ns = map(int, (task / "schedstat").read_text().split()[:2])
                        last_run_ns, last_wait_ns = last_times_ns[task]
                        last_times_ns[task] = run_ns, wait_ns
                        samples.append(
                            (now_s, kind, (run_ns - last_run_ns) / 1e9, (wait_ns - last_wait_ns) / 1e9))
    return samples


def format_thread_times(samples, start_s, duration_s):
    run_cores, waiting_threads = defaultdict(float), defaultdict(float)
    for time_s, kind, run_s, wait_s in samples:
        if start_s < time_s <= start_s + duration_s:
            run_cores[kind] += run_s / duration_s
            waiting_threads[kind] += wait_s / duration_s
    return " ".join(f"{kind} {cores:.2f}/{waiting_threads[kind]:.1f}"
                    for kind, cores in sorted(run_cores.items()) if cores >= 0.02)


def main():
    program, *bench_arguments = sys.argv[1:]
    with tempfile.NamedTemporaryFile() as report_file:
        process = subprocess.Popen([program, "bench", *bench_arguments, "--report", report_file.name],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        samples = sample_threads(process)
        report = json.loads(Path(report_file.name).read_text())
    nodes = report["nodes"]
    print(f"{Path(bench_arguments[0]).stem}: failed {report['failed_checks']}",
          f"Mpps {report['delivered_pps'] / 1e6:.2f} connections/s {report['connections_per_second']:.0f}",
          f"lost {report['lost_packets']} p99_us {report['latency_us']['all']['p99']:.0f}",
          f"replay_lag_ms {nodes['max_replay_lag_ms']:.0f} disk_waits {nodes['disk_waits']}",
          f"generator_lag_ms {report['max_generator_lag_ms']:.0f}",
          "outage_ms", *(f"{fault['outage_ms']:.1f}" for fault in report["faults"]),
          "drops", *(f"{reason}={count}" for reason, count in nodes["drops"].items()))
    start_s = report["start_wall_time_ms"] / 1000
    print(" ", format_thread_times(samples, start_s, report["duration_s"]))


if __name__ == "__main__":
    main()
