"""Measures when a bench run waited for CPUs, so that only those times excuse a failed check."""

import contextlib
import os
import threading
import time
from pathlib import Path

THREAD_NAME_PREFIXES = ("link", "worker-", "replay", "generator-", "gateway-")
SAMPLE_INTERVAL_S = 0.02
SAMPLES_PER_SCAN = 10
MIN_WAIT_S = 0.001  # The latency above which the bench counts a packet toward an outage.
MIN_STALL_S = 0.045  # On a contended host, some CPU or thread has a shorter wait in almost every sample.


def list_thread_directories(pid):
    """Of the process and its descendants."""
    with contextlib.suppress(OSError):
        for directory in Path(f"/proc/{pid}/task").iterdir():
            yield directory
            with contextlib.suppress(OSError):
                for child_pid in (directory / "children").read_text().split():
                    yield from list_thread_directories(child_pid)


def read_steal_times_s():
    """For each allowed CPU, the time for which a hypervisor has not run it."""
    cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu"))
    return {row[0]: int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in cpu_names}


class CpuWaitMonitor:
    """Samples the run-queue delay of each thread that a packet can depend on, until `process` ends.

    The threads are those of root_pid, by default the process's, and of its descendants.
    """

    def __init__(self, process, root_pid=None):
        self.waits = []  # (start_s, end_s, wait_s) in wall time: one thread waited this long between the two.
        self._process, self._root_pid = process, root_pid or process.pid
        self._files = {}  # By thread directory.
        self._thread = threading.Thread(target=self._record_waits, daemon=True)
        self._thread.start()

    def _open_new_threads(self):
        for directory in set(list_thread_directories(self._root_pid)) - self._files.keys():
            with contextlib.suppress(OSError):
                if (directory / "comm").read_text().startswith(THREAD_NAME_PREFIXES):
                    self._files[directory] = os.open(directory / "schedstat", os.O_RDONLY)

    def _read_delays_s(self):
        delays_s = read_steal_times_s()
        for directory, descriptor in list(self._files.items()):
            try:
                delays_s[directory] = int(os.pread(descriptor, 100, 0).split()[1]) / 1e9
            except ProcessLookupError:
                os.close(self._files.pop(directory))
        return delays_s

    def _record_waits(self):
        start_s, earlier_s = time.time(), {}
        while self._process.poll() is None:
            self._open_new_threads()
            for _ in range(SAMPLES_PER_SCAN):
                time.sleep(SAMPLE_INTERVAL_S)
                delays_s, end_s = self._read_delays_s(), time.time()
                wait_s = max(delay_s - earlier_s.get(key, delay_s) for key, delay_s in delays_s.items())
                if wait_s >= MIN_WAIT_S:
                    self.waits.append((start_s - wait_s, end_s, wait_s))  # The kernel counts it at its end.
                start_s, earlier_s = end_s, delays_s
        for descriptor in self._files.values():
            os.close(descriptor)


def sum_waits_s(waits, start_s, end_s):
    return sum(wait_s for first_s, last_s, wait_s in waits if first_s < end_s and start_s < last_s)


def get_undisturbed_s(waits, start_s, end_s):
    """The time between the two that lies in no sample with a wait."""
    undisturbed_s = 0
    for first_s, last_s, _ in sorted(waits):
        undisturbed_s += max(0, min(first_s, end_s) - start_s)
        start_s = max(start_s, last_s)
    return undisturbed_s + max(0, end_s - start_s)


def sum_stalls_s(waits, start_s, end_s, min_stall_s=MIN_STALL_S):
    """The time between the two that single waits of at least min_stall_s cover."""
    stalls = [(last_s - wait_s, last_s, wait_s) for _, last_s, wait_s in waits if wait_s >= min_stall_s]
    return round(max(0, end_s - start_s) - get_undisturbed_s(stalls, start_s, end_s), 6)
