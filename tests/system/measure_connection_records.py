"""Runs a bench workload with log_connections, and checks an IPFIX collector against the packets.

Every connection that the bench saw leave must have a record that ipfixDump decodes. While the load runs,
it also times the diagnostic commands. Usage: measure_connection_records.py COMMAND_TIME_S BENCH_ARGUMENT...
"""
import concurrent.futures
import contextlib
import itertools
import json
import os
import shutil
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Iterator

FTNAT = Path(__file__).parents[2] / "build/release/ftnat"
PART_BYTES = 8 << 20
TEMPLATE_SET_ID = 2
# One line for each connection record: the external endpoint and the subscriber, then the other fields.
FORMAT_RECORDS = r"""
    $2 == "observationTimeMilliseconds" { time = $5 }
    { field[$2] = $4 }
    $2 == "natOriginatingAddressRealm" {
        print field["postNATSourceIPv4Address"] ":" field["postNAPTSourceTransportPort"] "," \
            field["sourceIPv4Address"], time, field["destinationIPv4Address"],
            field["destinationTransportPort"], field["protocolIdentifier"] }"""


@contextlib.contextmanager
def run_collector(directory: Path) -> Iterator[int]:
    """Stores each connection in a file, and yields the port."""
    numbers = itertools.count()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with open(directory / f"{next(numbers)}.ipfix", "wb") as output, contextlib.suppress(OSError):
                while data := self.request.recv(1 << 20):
                    output.write(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def split_stream(path: Path) -> Iterator[bytes]:
    """Yields whole messages, each part after the templates so far, so that it decodes alone."""
    data = path.read_bytes()
    templates = b""
    start = end = 0
    while end + 20 <= len(data):
        length, set_id = struct.unpack_from("!2xH12xH", data, end)
        if end + length > len(data):
            break
        if set_id == TEMPLATE_SET_ID:
            templates += data[end:end + length]
        end += length
        if end - start >= PART_BYTES:
            yield templates + data[start:end]
            start = end
    yield templates + data[start:end]


def run_shell(script: str, directory: Path, input_bytes: bytes = b"") -> str:
    return subprocess.run(["bash", "-o", "pipefail", "-c", script], cwd=directory, input=input_bytes,
                          check=True, env=os.environ | {"LC_ALL": "C", "FORMAT": FORMAT_RECORDS},
                          stdout=subprocess.PIPE).stdout.decode().strip()


def compare_records(directory: Path) -> int:
    """Returns the number of connections without a record."""
    parts = (part for path in directory.glob("*.ipfix") for part in split_stream(path))
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(lambda entry: run_shell(
            f'ipfixDump --data 2>/dev/null | awk "$FORMAT" >{entry[0]}.part', directory, entry[1]),
            enumerate(parts)))
    sort = "sort --buffer-size 4G --parallel 16"
    run_shell(f"{sort} --unique *.part | cut -d' ' -f1 >records & "
              f"tail -n +2 samples.csv | cut -d, -f1,3 | {sort} >connections; wait $!", directory)
    missing_count = int(run_shell("comm -23 connections records | wc -l", directory))
    print(f"connections {run_shell('wc -l <connections', directory)}, "
          f"distinct records {run_shell('wc -l <records', directory)}, "
          f"with repeats {run_shell('cat *.part | wc -l', directory)}, missing {missing_count}")
    return missing_count


def time_commands(config_path: Path) -> None:
    def run_command(arguments: str) -> str:
        start_s = time.monotonic()
        result = subprocess.run([FTNAT, *arguments.split(), "--config", config_path], capture_output=True)
        print(f"{time.monotonic() - start_s:.2f} s, exit {result.returncode}: {arguments}", flush=True)
        return result.stdout.decode()

    subscriber = json.loads(run_command("subscribers --json"))["items"][0]["address"]
    connection = json.loads(run_command(f"connections --inside {subscriber} --limit 1 --json"))
    remote, external = (connection[key].split(":")[0] for key in ("remote", "external"))
    time_s = f"@{time.time() - 2:.0f}"
    for arguments in (f"subscriber {subscriber}", f"explain tcp {subscriber} {remote}:443",
                      "subscribers --sort bytes_per_s", "pool", "counters",
                      f"lookup --remote {remote} --at {time_s}",
                      f"lookup {external} --remote {remote} --at {time_s}",
                      f"capture --inside {subscriber} --seconds 1 --write /dev/null"):
        run_command(arguments)


def wait_for_load(bench: "subprocess.Popen[bytes]", log_path: Path) -> None:
    while bench.poll() is None and "measuring" not in log_path.read_text():
        time.sleep(0.1)


def main() -> int:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        config_path = directory / "group/ftnat.toml"
        with run_collector(directory) as port, open(directory / "bench.log", "wb") as log:
            bench = subprocess.Popen(
                [FTNAT, "bench", *sys.argv[2:], "--directory", config_path.parent, "--samples",
                 directory / "samples.csv", "--sample-count", "100000000",
                 "--set", "nat.log_connections=true",
                 "--set", f'telemetry.ipfix_collector=["127.0.0.1:{port}"]'], stdout=log, stderr=log)
            try:
                wait_for_load(bench, directory / "bench.log")
                time.sleep(float(sys.argv[1]))
                time_commands(config_path)
            finally:
                bench.wait()
                print((directory / "bench.log").read_text().splitlines()[-1])
        shutil.rmtree(config_path.parent)
        return 1 if compare_records(directory) or bench.returncode else 0


if __name__ == "__main__":
    sys.exit(main())
