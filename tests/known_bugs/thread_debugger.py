"""Stalls one thread of an unchanged node at a function's entry, with gdb in non-stop mode."""
import contextlib
import subprocess
from pathlib import Path

from cluster import wait_until


class ThreadDebugger:
    """Attaching pauses the whole node briefly, which can cause a takeover."""

    def __init__(self, cluster, name):
        self.process_id, self.log_path = cluster.processes[name].pid, cluster.directory / "gdb.log"
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                ["gdb", "-q", "-nx", "--readnever"],
                stdin=subprocess.PIPE,
                text=True,
                stdout=log,
                stderr=subprocess.STDOUT,
            )
        self._run_commands(
            (
                f"set non-stop on\nset print thread-events off\nattach {self.process_id}\n"
                "shell sleep 0.5\necho ATTACHED"
            ),
            "ATTACHED",
        )
        for _ in range(10):  # gdb resumes only the threads whose stop it has already handled.
            self._run_commands("continue -a &", "Continuing")
            if wait_until(lambda: not self._list_stopped_threads(), 1):
                return
        raise RuntimeError(f"gdb did not resume {self._list_stopped_threads()}")

    def _run_commands(self, commands, expected_output):
        self.process.stdin.write(commands + "\n")
        self.process.stdin.flush()
        assert wait_until(lambda: expected_output in self.log_path.read_text(), 20), self.log_path.read_text()

    def _list_stopped_threads(self):
        names = []
        for task in Path(f"/proc/{self.process_id}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has ended.
                if "tracing stop" in (task / "status").read_text():
                    names.append((task / "comm").read_text().strip())
        return names

    def stall_at_function(self, function_name):
        """Stalls the next thread that calls function_name, and returns that thread's name."""
        self._run_commands(f"tbreak {function_name}", "hit Temporary breakpoint")
        assert wait_until(lambda: len(self._list_stopped_threads()) == 1), self._list_stopped_threads()
        return self._list_stopped_threads()[0]
