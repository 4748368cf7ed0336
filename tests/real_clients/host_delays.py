"""Measures for how long the host withholds the test's CPUs, so that time limits exclude only that time."""
import functools
import os
import threading
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 0.02
MIN_STALL_S = 0.045  # On a contended host, some CPU has a shorter delay in almost every sample.
MIN_DISTURBANCE_S = 0.1  # The shortest timeout of a node with the lease_ms of GroupOptions.


def read_total_delays_s(cpu_names: set[str]) -> list[float]:
    """The calling thread's run-queue delay, and the steal time of each CPU."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu"))
    return [int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9,
            *(int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in cpu_names)]


class HostDelayMonitor:
    """Times are those of time.time(), which ping prints too."""

    def __init__(self) -> None:
        self._samples: list[tuple[float, float]] = []  # The time, and the longest delay since the last one.
        self._condition = threading.Condition()
        threading.Thread(target=self._record_samples, daemon=True).start()

    def _record_samples(self) -> None:
        cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        start_delays_s = read_total_delays_s(cpu_names)
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            end_delays_s, end_time = read_total_delays_s(cpu_names), time.time()
            delay_s = max(end_s - start_s for start_s, end_s in zip(start_delays_s, end_delays_s))
            with self._condition:
                self._samples.append((end_time, delay_s))
                self._condition.notify_all()
            start_delays_s = end_delays_s

    def get_delay_s(self, start_time: float, end_time: float, min_delay_s: float = MIN_STALL_S) -> float:
        """The part of the interval that a delay covers. The kernel counts a delay when it ends."""
        with self._condition:
            self._condition.wait_for(lambda: self._samples and self._samples[-1][0] >= end_time)
            total_s = 0.0
            for sample_time, delay_s in reversed(self._samples):
                if sample_time <= start_time:
                    break
                if delay_s < min_delay_s:
                    continue
                delay_start_time = max(start_time, sample_time - delay_s)
                total_s += max(0, min(end_time, sample_time) - delay_start_time)
                end_time = min(end_time, delay_start_time)  # Overlapping delays count once.
            return total_s


@functools.cache
def get_monitor() -> HostDelayMonitor:
    """The first call starts the measurement."""
    return HostDelayMonitor()


def get_undisturbed_s(start_time: float, end_time: float, min_delay_s: float = MIN_STALL_S) -> float:
    return end_time - start_time - get_monitor().get_delay_s(start_time, end_time, min_delay_s)


def was_disturbed(start_time: float) -> bool:
    """Whether the delays within any second since start_time could have caused a timeout of a node."""
    end_time = time.time()
    window_starts = (start_time + index / 2 for index in range(int(2 * (end_time - start_time)) + 1))
    return any(get_monitor().get_delay_s(window_start, min(window_start + 1, end_time)) >= MIN_DISTURBANCE_S
               for window_start in window_starts)
