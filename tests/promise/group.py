"""Three `ftnat run` processes in network namespaces. The caller has private mount and network namespaces."""
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import settings
from settings import NODE_NAMES

ADDRESSES = {name: f"192.0.2.{index + 1}" for index, name in enumerate(NODE_NAMES)}
GATEWAY_ADDRESS = "192.0.2.9"
WAIT_TIMEOUT_S = 40
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000  # __WALL


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def call_ptrace(request, thread_id):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} for thread {thread_id}")


def read_thread_name(task_directory):
    with suppress(OSError):  # The thread has ended.
        return (task_directory / "comm").read_text().strip()


def wait_until(predicate, description):
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (result := predicate()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"no {description} within {WAIT_TIMEOUT_S} s")
        time.sleep(0.02)
    return result


class Group:
    def __init__(self, options):
        self._options = options
        self._processes = {}
        self.primary_status = {}  # From the last find_primary().
        self._frozen_thread_ids = defaultdict(list)  # By node name.
        self.config_path = options.directory / "group.toml"
        self.write_config(0)
        run_shell(f"mount -t tmpfs tmpfs /run; ip link set lo up; ip link add switch up type bridge;"
                  f"ip address add {GATEWAY_ADDRESS}/24 dev switch")
        for name, address in ADDRESSES.items():
            run_shell(f"ip netns add {name};"
                      f"ip link add to-{name} up master switch type veth peer eth netns {name};"
                      f"nsenter --net=/run/netns/{name} sh -ec 'ip link set eth up; ip link set lo up;"
                      f"ip address add {address}/24 dev eth'")

    def write_config(self, policy_version):
        addresses = [f"{address}:7471" for address in ADDRESSES.values()]
        self.config_path.write_text(settings.format_config(self._options, addresses, policy_version))

    def get_data_directory(self, name):
        return self._options.directory / "group-data" / name

    def start_node(self, name, *arguments, executable=None):
        with open(self._options.directory / f"{name}.log", "a") as log:
            self._processes[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", executable or self._options.ftnat, "run", "--config",
                 self.config_path, "--node", name, *arguments], stdout=log, stderr=log,
                start_new_session=True)  # A paused member of an orphaned process group gets SIGHUP.

    def signal_nodes(self, names, signal_number):
        for name in names:
            self._processes[name].send_signal(signal_number)

    def pause_nodes(self, names):
        """Returns when every thread has stopped."""
        self.signal_nodes(names, signal.SIGSTOP)
        for name in names:
            os.waitid(os.P_PID, self._processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def freeze_threads(self, name, thread_names):
        """Stops the first thread of each name, until thaw_threads() or the node's death."""
        for thread_name in thread_names:
            tasks = Path(f"/proc/{self._processes[name].pid}/task").iterdir()
            thread_id = min(int(task.name) for task in tasks if read_thread_name(task) == thread_name)
            call_ptrace(PTRACE_SEIZE, thread_id)
            call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_ALL)
            self._frozen_thread_ids[name].append(thread_id)

    def thaw_threads(self, name):
        for thread_id in self._frozen_thread_ids.pop(name):
            call_ptrace(PTRACE_DETACH, thread_id)

    def count_abandoned_switchovers(self):
        return sum(path.read_text(errors="replace").count("stopping without a switchover")
                   for path in self._options.directory.glob("*.log"))

    def stop_nodes(self, names, signal_number):
        self.signal_nodes(names, signal_number)
        for name in names:
            for thread_id in self._frozen_thread_ids.pop(name, []):
                os.waitpid(thread_id, WAIT_ALL)  # A process ends only after its tracer has reaped them.
            exit_code = self._processes.pop(name).wait(WAIT_TIMEOUT_S)
            expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
            assert exit_code == expected_code, f"node {name} exited with {exit_code}, not {expected_code}"

    def save_disk(self, name):
        """Copies the data directory of a stopped node, to be its stale disk later."""
        backup = self.get_data_directory(f"{name}.backup")
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(self.get_data_directory(name), backup, ignore=shutil.ignore_patterns("*.sock"))

    def replace_disk(self, name, disk):
        """`disk` is "kept", "empty" or "stale". A disk with no earlier copy is kept."""
        directory, backup = self.get_data_directory(name), self.get_data_directory(f"{name}.backup")
        if disk == "empty":
            shutil.rmtree(directory)
        elif disk == "stale" and backup.exists():
            shutil.rmtree(directory)
            backup.rename(directory)
        else:
            self.save_disk(name)

    def cut_links(self, links, loss_percent=100):
        """Drops the packets of each (sender, receiver) in `links`, and of no other link."""
        for name in NODE_NAMES:
            rules = "".join(f"ip saddr {ADDRESSES[sender]} numgen random mod 100 <= {loss_percent - 1} drop;"
                            for sender, receiver in links if receiver == name)
            run_shell(f"nsenter --net=/run/netns/{name} nft 'flush ruleset;"
                      f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}'")

    def send_request(self, name, **request):
        """Returns the lines of the reply, or None if the node refuses or does not answer."""
        exit_code = self._processes[name].poll()
        assert exit_code is None, f"node {name} exited by itself with {exit_code}"
        try:
            with socket.socket(socket.AF_UNIX) as client:
                client.settimeout(10)
                client.connect(str(self.get_data_directory(name) / "admin.sock"))
                client.sendall(json.dumps(request).encode() + b"\n")
                lines = []
                for line in client.makefile():
                    lines.append(json.loads(line))
                    if "ok" in lines[-1] or "error" in lines[-1]:
                        return lines if "ok" in lines[-1] else None
        except OSError:
            pass
        return None

    def find_primary(self, names=NODE_NAMES, must_be_protected=True):
        for name in names:
            status = (self.send_request(name, command="status") or [{}])[0]
            if (status.get("role") == "primary" and status["is_serving"]
                    and (status["is_protected"] or not must_be_protected)):
                self.primary_status = status
                return name
        return None

    def send_to_primary(self, names, **request):
        primary = wait_until(lambda: self.find_primary(names, must_be_protected=False), f"primary in {names}")
        return self.send_request(primary, **request)

    def wait_for_protection(self):
        return wait_until(self.find_primary, "protected primary")
