"""Runs one script in new network, mount and PID namespaces, and has what every arrangement needs."""
import contextlib
import ctypes
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

FTNAT = os.path.abspath(os.environ.get("FTNAT", "build/release/ftnat"))
SOURCE_DIRECTORY = Path(__file__).resolve().parent
IS_CONTROL = "--control" in sys.argv


def run_case(check):
    """check(directory) returns (has_bug, summary). Exits with 1 for a bug, 0 for none, 2 for an exception.

    The directory is a tmpfs. Its logs are copied to $LOG_DIRECTORY, if that is set.
    """
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child",
                              "--mount-proc", sys.executable, "-B", "-u", *sys.argv])
    directory = Path(tempfile.mkdtemp(prefix="ftnat-"))
    try:
        run_shell(f"mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs {directory}; ip link set lo up")
        has_bug, summary = check(directory)
        exit_code, summary = int(bool(has_bug)), f"{'BUG' if has_bug else 'OK'}: {summary}"
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS ERROR: {error!r}"
    if output_directory := os.environ.get("LOG_DIRECTORY"):
        os.makedirs(output_directory, exist_ok=True)
        for path in directory.glob("*.log"):
            shutil.copy(path, output_directory)
    subprocess.call(["umount", "--lazy", directory])
    shutil.rmtree(directory, ignore_errors=True)  # A node may have created its directory again.
    print(summary, flush=True)
    os._exit(exit_code)  # The kernel ends the other processes of the PID namespace.


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def poll_until(get_result, timeout_s=30):
    """Returns the first true result, or the last result after timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := get_result()) and time.monotonic() < deadline_s:
        time.sleep(0.02)
    return result


def wait_until(get_result, description="true result", timeout_s=30):
    """Returns the first true result, or raises TimeoutError."""
    if result := poll_until(get_result, timeout_s):
        return result
    raise TimeoutError(f"no {description} within {timeout_s} s")


def list_threads(process):
    """The ID and name of each thread, in order of creation."""
    threads = []
    for path in Path(f"/proc/{process.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread of an admin client has ended.
            threads.append((int(path.name), (path / "comm").read_text().strip()))
    return sorted(threads)


@contextlib.contextmanager
def stall_thread(thread_id):
    """Stops one thread of a child process with ptrace, for the duration of the context."""
    seize, interrupt, detach, wait_for_any_thread = 0x4206, 0x4207, 17, 0x40000000
    library = ctypes.CDLL(None, use_errno=True)
    for request in (seize, interrupt):
        if library.ptrace(request, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(thread_id, wait_for_any_thread)
    try:
        yield
    finally:
        library.ptrace(detach, thread_id, None, None)
