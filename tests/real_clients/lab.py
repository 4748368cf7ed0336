"""scripts/lab: the routed network with a running group and a web server, and a subscriber's shell."""
import os
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

from group import BUILD_DIRECTORY, Group, GroupOptions
from nat64_network import NAT64_KEYS, SERVER_NAME, Nat64Network
from network import FAR_ADDRESS, NODE_NAMES, SERVER_ADDRESS
from routed_network import ROUTER_NAMES
from servers import WebServer

MACHINE_NAMES = (*NODE_NAMES, *ROUTER_NAMES)
USAGE = f"""This shell is the subscriber {FAR_ADDRESS}. Its directory has the configurations and the logs.
  curl {SERVER_ADDRESS}/endpoint    The external address and port that the server sees
  curl {SERVER_ADDRESS}/stream/x    An endless download
  phone curl {SERVER_NAME}/file  On an IPv6-only subscriber, with DNS64
  ftnat COMMAND               Such as status, connections or lookup
  crash|restart MACHINE       One of {" ".join(MACHINE_NAMES)}
  ip netns exec HOST COMMAND  On one of those, access, border, server or clat
  exit                        Removes the network"""
SHELL_FUNCTIONS = """
PS1='subscriber$ '
HISTFILE=
trap 'kill -KILL $(jobs -p) 2> /dev/null' EXIT
send_request() { echo "$*" > "$LAB_DIRECTORY/request" && cat "$LAB_DIRECTORY/response"; }
crash() { send_request crash "$@"; }
restart() { send_request restart "$@"; }
"""


def serve_requests(group: Group, directory: Path) -> None:
    crashed_names: set[str] = set()
    while True:
        action, _, name = (directory / "request").read_text().strip().partition(" ")
        valid_names = crashed_names if action == "restart" else set(MACHINE_NAMES) - crashed_names
        if name not in valid_names:
            response = f"{action}: expected one of {sorted(valid_names)}"
        elif action == "crash":
            crashed_names.add(name)
            group.crash_machine(name)
            response = f"{name} has crashed"
        else:
            crashed_names.remove(name)
            group.start_machine(name)
            response = f"{name} is starting"
        (directory / "response").write_text(response + "\n")


def run_lab(directory: Path) -> int:
    with Nat64Network(directory, prefix="") as network:
        group = Group(network, GroupOptions(lease_ms=0, nat64_keys=NAT64_KEYS))
        WebServer(network)
        for name in ("request", "response"):
            os.mkfifo(directory / name)
        threading.Thread(target=serve_requests, args=(group, directory), daemon=True).start()
        phone_command = "ip netns exec phone " + network.format_resolving_command('"$@"')
        (directory / "bashrc").write_text(f"{SHELL_FUNCTIONS}phone() {{ {phone_command}; }}\n")
        environment = {**os.environ, "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}", "no_proxy": "*",
                       "LAB_DIRECTORY": str(directory), "FTNAT_CONFIG": str(directory / "ftnat.toml")}
        print(USAGE, flush=True)
        signal.signal(signal.SIGINT, lambda *_: None)  # Ctrl-C is for the shell's commands.
        with network.enter("far"):
            return subprocess.call(["bash", "--rcfile", "bashrc", "-i"], cwd=directory, env=environment)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="ftnat-lab-") as lab_directory:
        raise SystemExit(run_lab(Path(lab_directory)))
