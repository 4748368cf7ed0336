"""ptrace stalls of one thread, and a probe load of steady packets and new connections, for
nat_harness.Group."""
import contextlib
import ctypes
import os
import time
from pathlib import Path

from nat_harness import INSIDE, NODE_NAMES, build_udp


PTRACE = ctypes.CDLL(None).ptrace
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, PTRACE_SYSCALL, WAIT_ALL = 0x4206, 0x4207, 17, 24, 0x40000000
POLICY = (
    '[nat]\ninside_prefixes = "100.64.0.0/24"\nexternal_prefixes = "203.0.113.1"\nmax_connections = 20000\n'
)


def list_threads(group, name):
    """Returns the lowest thread ID for each thread name."""
    thread_ids = {}
    for task in sorted(
        Path(f"/proc/{group.processes[name].pid}/task").iterdir(), key=lambda path: int(path.name)
    ):
        with contextlib.suppress(OSError):  # The thread has exited.
            thread_ids.setdefault((task / "comm").read_text().strip(), int(task.name))
    return thread_ids


def stop_thread(thread_id):
    assert (
        PTRACE(PTRACE_SEIZE, thread_id, None, None) == 0
        and PTRACE(PTRACE_INTERRUPT, thread_id, None, None) == 0
    )
    os.waitpid(thread_id, WAIT_ALL)


def resume_thread(thread_id):
    if PTRACE(PTRACE_DETACH, thread_id, None, None) != 0:
        os.waitpid(thread_id, WAIT_ALL)  # Its process has exited.


def measure_outages(group, duration_s, first_port=10000):
    """Returns the longest gaps in seconds between emissions: (steady packets, first packets)."""
    group.receive_packets(0.01)
    start_s = time.monotonic()
    last_s, gaps_s, index = [start_s] * 2, [0, 0], 0
    while (now_s := time.monotonic()) < start_s + duration_s:
        index += 1
        group.send_frame(build_udp(("100.64.0.250", 5000), ("198.18.0.1", 4000)), INSIDE)
        group.send_frame(
            build_udp((f"100.64.0.{index % 200 + 1}", first_port + index), ("198.18.0.1", 4001)), INSIDE
        )
        time.sleep(0.02)
        gaps_s = [max(gap_s, now_s - time_s) for gap_s, time_s in zip(gaps_s, last_s)]
        while not group.packets.empty():
            last_s[group.packets.get().destination[1] == 4001] = now_s
    return tuple(round(gap_s, 2) for gap_s in gaps_s)


def summarize_statuses(group, names=NODE_NAMES):
    return {
        name: [status.get(key) for key in ("role", "health", "is_protected", "reason")]
        for name in names
        for status in [group.get_status(name)]
    }
