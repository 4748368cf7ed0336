"""Three `ftnat run` processes in private network namespaces, with the network end of a ring port.

Run from the root of a built checkout, or set FTNAT and PROMISE_WIRE.
"""
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from namespaces import get_isolated_command
from wire import Wire, get_time


FTNAT = os.path.abspath(os.environ.get("FTNAT", "build/release/ftnat"))
NODE_NAMES = "abc"
NODE_ADDRESSES = {name: f"192.0.2.{index + 1}" for index, name in enumerate(NODE_NAMES)}
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000


def read_thread_name(task_directory):
    try:
        return (task_directory / "comm").read_text().strip()
    except OSError:  # The thread has ended.
        return None


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(predicate, description, timeout_s=40):
    deadline_s = get_time() + timeout_s
    while not (result := predicate()):
        if get_time() > deadline_s:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.02)
    return result


class Group:
    def __init__(self, directory, nat_text, replication_text="", steering="primary", worker_count=2):
        self.directory, self.processes = Path(directory), {}
        self.config_path = self.directory / "group.toml"
        self.replication_text, self.steering, self.worker_count = replication_text, steering, worker_count
        run_shell("mount -t tmpfs tmpfs /run; ip link set lo up; ip link add switch up type bridge")
        for name, address in NODE_ADDRESSES.items():
            run_shell(
                f"ip netns add {name}; ip link add to-{name} up master switch type veth peer eth netns"
                f" {name};nsenter --net=/run/netns/{name} sh -ec 'ip link set eth up; ip link set lo up;ip"
                f" address add {address}/24 dev eth'"
            )
        self.write_config(nat_text)
        subprocess.run([FTNAT, "keygen", self.directory / "group.key"], check=True, stdout=subprocess.DEVNULL)
        self.wire = Wire("/run/group.ring", worker_count, steering, "/run/frames.record")

    def write_config(self, nat_text):
        nodes = "".join(
            f'[[node]]\nname = "{name}"\naddress = "{address}:7471"\nmetrics_address = ""\n'
            for name, address in NODE_ADDRESSES.items()
        )
        temporary_path = self.directory / "group.tmp"
        temporary_path.write_text(
            f"{nat_text}\n[replication]\n{self.replication_text}\n[datapath]\nworker_count ="
            f' {self.worker_count}\nbusy_poll_us = 0\nsteering = "{self.steering}"\nring_file ='
            f' "/run/group.ring"\n{nodes}'
        )
        temporary_path.rename(self.config_path)

    def get_data_directory(self, name):
        return self.directory / "group-data" / name

    def start_node(self, name, *arguments):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/{name}",
                    FTNAT,
                    "run",
                    "--config",
                    self.config_path,
                    "--node",
                    name,
                    *arguments,
                ],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def bootstrap(self):
        for name in NODE_NAMES:
            self.start_node(name, "--bootstrap")
        return self.wait_for_protection()

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def stall_thread(self, name, thread_name, duration_s):
        """Stops one thread of a node with ptrace."""
        tasks = Path(f"/proc/{self.processes[name].pid}/task").iterdir()
        thread_id = min(int(task.name) for task in tasks if read_thread_name(task) == thread_name)
        ptrace = ctypes.CDLL(None).ptrace
        assert (
            ptrace(PTRACE_SEIZE, thread_id, None, None) == 0
            and ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        )
        os.waitpid(thread_id, WAIT_ALL)
        time.sleep(duration_s)
        ptrace(PTRACE_DETACH, thread_id, None, None)

    def stop_nodes(self, names, signal_number=signal.SIGKILL, should_wait=True):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait(60) for process in processes if should_wait]

    def cut_links(self, links, loss_percent=100):
        """Drops the packets of each (sender, receiver) in `links`, and of no other link."""
        commands = []
        for name in NODE_NAMES:
            rules = "".join(
                f"ip saddr {NODE_ADDRESSES[sender]} numgen random mod 100 <= {loss_percent - 1} drop;"
                for sender, receiver in links
                if receiver == name
            )
            commands.append(
                f"nsenter --net=/run/netns/{name} nft 'flush ruleset;"
                f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}' &"
            )
        run_shell(" ".join(commands) + " wait")

    def send_request(self, name, timeout_s=10, **request):
        """Returns the lines of the admin socket's reply. The last one has "ok" or "error"."""
        lines = []
        try:
            with socket.socket(socket.AF_UNIX) as client:
                client.settimeout(timeout_s)
                client.connect(str(self.get_data_directory(name) / "admin.sock"))
                client.sendall(json.dumps(request).encode() + b"\n")
                for line in client.makefile():
                    lines.append(json.loads(line))
                    if "ok" in lines[-1] or "error" in lines[-1]:
                        return lines
        except (OSError, ValueError) as error:
            return lines + [{"error": f"socket: {error}"}]
        return lines + [{"error": "socket: closed"}]

    def run_command(self, *arguments):
        return subprocess.run(
            [FTNAT, *arguments, "--config", self.config_path], capture_output=True, text=True
        )

    def get_status(self, name):
        return self.send_request(name, timeout_s=2, command="status")[0]

    def list_connections(self, *filters):
        result = self.run_command("connections", "--json", *filters)
        assert result.returncode == 0, result.stderr
        return [json.loads(line) for line in result.stdout.splitlines()]

    def find_primary(self, must_be_protected=False, names=NODE_NAMES):
        for name in names:
            status = self.get_status(name)
            if (
                status.get("role") == "primary"
                and status["is_serving"]
                and (status["is_protected"] or not must_be_protected)
            ):
                return name
        return None

    def wait_for_protection(self):
        return wait_until(lambda: self.find_primary(True), "protected primary")

    def close(self):
        self.stop_nodes(list(self.processes))
        self.wire.process.kill()


def enter_namespaces():
    """Executes the script again in private network, mount and PID namespaces, so that no child outlives
    it."""
    if os.environ.get("RING_HARNESS_IS_UNSHARED") != "1":
        os.environ.update(RING_HARNESS_IS_UNSHARED="1", PYTHONDONTWRITEBYTECODE="1")
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp(
            "unshare",
            get_isolated_command(*user_options),
        )


def run_case(function):
    """Calls function(directory, is_control), which returns (has_bug, description), and exits with 1, 0 or
    2."""
    enter_namespaces()
    directory = tempfile.mkdtemp(prefix="ftnat-case-")
    try:
        has_bug, description = function(Path(directory), "--control" in sys.argv)
        print(("BUG: " if has_bug else "OK: ") + description)
        exit_code = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        exit_code = 2
    if os.path.ismount(f"{directory}/group-data"):
        subprocess.run(["umount", "--lazy", f"{directory}/group-data"])
    shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_code)
