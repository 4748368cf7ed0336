"""Runs traffic.cpp on the pipes of a wire.Wire, and stops single threads with ptrace."""
import ctypes
import json
import os
import subprocess
from pathlib import Path

from ring_harness import PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE, WAIT_ALL, read_thread_name


PTRACE = ctypes.CDLL(None).ptrace


class Generator:
    """The Wire must not be used between construction and close()."""

    def __init__(self, group, subscriber_count, live_timeout_s):
        program = Path(os.environ.get("TRAFFIC_PROGRAM", group.directory / "traffic"))
        if not program.exists():
            subprocess.run(
                ["g++", "-std=c++20", "-O2", "-o", program, Path(__file__).with_name("traffic.cpp")],
                check=True,
            )
        descriptors = [group.wire.process.stdin.fileno(), group.wire.process.stdout.fileno()]
        arguments = [*descriptors, group.worker_count, subscriber_count, live_timeout_s]
        self.process = subprocess.Popen(
            [program, *map(str, arguments)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=descriptors,
            bufsize=0,
        )

    def send_command(self, command):
        self.process.stdin.write(command.encode() + b"\n")
        return json.loads(self.process.stdout.readline())

    def close(self):
        self.process.stdin.close()
        self.process.wait()


def list_thread_ids(group, name, thread_name):
    tasks = Path(f"/proc/{group.processes[name].pid}/task").iterdir()
    return sorted(int(task.name) for task in tasks if read_thread_name(task) == thread_name)


def stop_thread(thread_id):
    assert (
        PTRACE(PTRACE_SEIZE, thread_id, None, None) == 0
        and PTRACE(PTRACE_INTERRUPT, thread_id, None, None) == 0
    )
    os.waitpid(thread_id, WAIT_ALL)


def resume_thread(thread_id):
    PTRACE(PTRACE_DETACH, thread_id, None, None)


def sum_drops(group):
    drops = {}
    for name in group.processes:
        for reason, count in group.get_status(name).get("drops", {}).items():
            if count:
                drops[reason] = drops.get(reason, 0) + count
    return drops
