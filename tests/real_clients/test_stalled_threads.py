"""A routed node with one stalled thread of its attachment."""
import contextlib
import ctypes
import os
from pathlib import Path
from typing import Iterator

from group import Group, GroupOptions
from routed_network import RoutedNetwork

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


@contextlib.contextmanager
def stall_thread(thread_id: int) -> Iterator[None]:
    library = ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if library.ptrace(request, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        library.ptrace(PTRACE_DETACH, thread_id, None, None)


def list_attachment_threads(process_id: int) -> list[int]:
    """In order of creation."""
    thread_ids = []
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread of an admin client has ended.
            if (path / "comm").read_text().strip() == "attachment":
                thread_ids.append(int(path.name))
    return thread_ids


def test_the_routers_avoid_a_node_with_a_stalled_attachment_thread(routed_network: RoutedNetwork) -> None:
    group = Group(routed_network, GroupOptions())
    thread_ids = list_attachment_threads(group.processes["a"].pid)
    for index, reason in ((0, "reads the kernel's routes"), (3, "probes the routers"), (4, "announces")):
        with stall_thread(thread_ids[index]):
            group.wait_for_reason("a", reason)
            if reason == "announces":  # Its routes stay for as long as it can forward.
                routed_network.configure("switch", "link set a-peers nomaster")
            routed_network.wait_for_next_hops({"b", "c"})
        routed_network.configure("switch", "link set a-peers master peers")
        group.wait_for_protection()
