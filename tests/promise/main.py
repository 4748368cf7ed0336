"""Records a group's traffic under faults and checks it against the promises (tests/promise/README.md)."""
import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from signal import SIGTERM

import checks
import settings
from faults import FAULT_NAMES, MEMORY_LOSS_FAULT_NAMES, Faults
from group import GATEWAY_ADDRESS, Group
from lookups import look_up_ports
from record import Record
from recoveries import import_recoveries
from traffic import Traffic

TUNNEL_LEASE_MS = 200


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("action", choices=["local", "configure", "remote", "check"],
        help="local: run and check a group on this host; configure: write the files for a remote group;"
             " remote: send traffic through that group and check it; check: check an existing record")
    add("directory", type=lambda text: Path(text).resolve(), help="holds the configuration, logs and record")
    add("--ftnat", default=os.environ.get("FTNAT"), help="the executable under test")
    add("--upgrade-from", help="an older executable for each local node's first start")
    add("--wire", default=os.environ.get("PROMISE_WIRE"), help="the promise_wire executable")
    add("--seed", type=int, default=1, help="chooses the traffic and the faults")
    add("--duration", type=float, default=60, help="seconds of random faults or of remote traffic")
    add("--faults", type=lambda text: text.split(","), help="these faults once each, instead of random ones")
    add("--last-fault", choices=MEMORY_LOSS_FAULT_NAMES, help="ends a local run; a random one if not given")
    add("--rate", type=int, default=20000, help="packets a second")
    add("--block-size", type=int, default=settings.BLOCK_SIZE,
        help="nat.port_block_size: the traffic exhausts the pool at 1024, and uses a tenth of it at 64")
    add("--block-quarantine-s", type=float, default=settings.QUARANTINE_S,
        help="nat.timeouts.port_block_quarantine")
    add("--format-level", type=int, choices=[0, 1], default=1,
        help="of the group; a local one is bootstrapped at this level")
    add("--output-commit", choices=["all", "dependency"], default="dependency",
        help="replication.output_commit")
    add("--standby", choices=["cold", "hot"], default="hot", help="replication.standby")
    add("--steering", choices=["primary", "spread"],
        help="datapath.steering; spread on rings and primary behind a tunnel if not given")
    add("--lease-ms", type=int,
        help="replication.lease_ms; if not given, adaptive on rings and 200 behind a tunnel")
    add("--wait-for-disk", action="store_true", help="replication.wait_for_disk: no recovery may lose state")
    add("--port", choices=["ring", "tunnel"], default="ring", help="datapath.port of a local group")
    add("--max-outage-ms", type=int, default=1000, help="the longest allowed outage")
    add("--nodes", help="for configure: HOST:PORT,HOST:PORT,HOST:PORT")
    add("--gateway", default=f"{GATEWAY_ADDRESS}:7470",
        help="for configure: HOST:PORT of the traffic's machine")
    add("--audit-directory", type=Path, action="append",
        help="for check: a copy of a node's audit/; repeatable")
    add("--recoveries", type=Path,
        help="for check: a line for each power loss of a remote group, with the Unix time just before"
             " `ftnat recover --json`, a space and its output")
    add("--all-lookups", action="store_true",
        help="also look up the first and the last packet of every use of a block")
    options = parser.parse_args()
    if options.action == "configure" and len((options.nodes or "").split(",")) != 3:
        parser.error("configure needs --nodes with three addresses")
    if options.action in ("configure", "remote"):
        options.port = "tunnel"
    # With these defaults, `order` and `live_connections` are judged.
    options.steering = options.steering or ("spread" if options.port == "ring" else "primary")
    if options.lease_ms is None:
        options.lease_ms = 0 if options.port == "ring" else TUNNEL_LEASE_MS
    return options


def create_directory(options):
    options.directory.mkdir(parents=True)
    subprocess.run([options.ftnat, "keygen", options.directory / "group.key"], check=True,
                   stdout=subprocess.DEVNULL)


@contextmanager
def record_traffic(options):
    """Yields the Traffic and the dictionary of run.json, and saves both even if the run fails."""
    run = {"events": [], "output_commit": options.output_commit, "max_outage_s": options.max_outage_ms / 1000,
           "wall_offset_s": time.time() - time.monotonic(), "hold_queue_overflows": [],
           "block_size": options.block_size, "standby": options.standby, "port": options.port,
           "block_quarantine_s": options.block_quarantine_s, "format_level": options.format_level,
           "has_old_release": bool(options.upgrade_from),
           # Behind a tunnel the node is unknown, so it must be one that changes only at a failure.
           "identifies_queues": options.port == "ring" or (options.steering == "primary"
                                                           and options.lease_ms >= TUNNEL_LEASE_MS),
           "is_remote": options.action == "remote"}  # A real network loses packets.
    gateway = None
    try:
        with Traffic(options) as traffic:
            if options.port == "tunnel":
                with open(options.directory / "gateway.log", "a") as log:
                    gateway = subprocess.Popen([options.ftnat, "gateway", "--config",
                                                options.directory / "group.toml"],
                                               stdout=log, stderr=log)
            yield traffic, run
    finally:
        if gateway:
            gateway.terminate()
            assert gateway.wait() == 0, f"the gateway exited with {gateway.returncode}"
        (options.directory / "run.json").write_text(json.dumps(run))


def generate_fault_names(options, generator):
    deadline_s = time.monotonic() + options.duration
    names = FAULT_NAMES + (MEMORY_LOSS_FAULT_NAMES if options.wait_for_disk else [])
    while True:
        for name in generator.sample(names, len(names)):
            if time.monotonic() > deadline_s:
                return
            yield name


def run_local_group(options):
    create_directory(options)
    group, generator = Group(options), random.Random(options.seed)
    with record_traffic(options) as (traffic, run):
        for name in settings.NODE_NAMES:
            group.start_node(name, "--bootstrap", f"--format-level={options.format_level}",
                             executable=options.upgrade_from)
        group.wait_for_protection()
        traffic.is_paused = False
        faults = Faults(group, traffic, options, run)
        for name in options.faults or generate_fault_names(options, generator):
            time.sleep(generator.uniform(0.1, 0.5))
            faults.apply_fault(name)
        # A short list of faults can end before any block is reused, which check_coverage() requires.
        traffic.block_transfer_event.wait(timeout=15)
        time.sleep(0.3)
        faults.read_counters()
        time.sleep(0.3)
        faults.apply_fault(options.last_fault or generator.choice(MEMORY_LOSS_FAULT_NAMES))
        # The traffic outlasts the recovery quarantine, so that all of it is checked.
        time.sleep(max(4, options.block_quarantine_s + 1))
        faults.read_counters()
        traffic.is_paused = True
        time.sleep(0.3)
        faults.record_overflows()
        group.stop_nodes(settings.NODE_NAMES, SIGTERM)


def check_record(options):
    record = Record(options.directory)
    if options.recoveries:
        import_recoveries(record, options.recoveries.read_text().splitlines(), options.wait_for_disk)
    if audit_directories := options.audit_directory or sorted(options.directory.glob("group-data/?/audit")):
        look_up_ports(options, record, audit_directories)
    outage_s, opening_outage_s = (
        max((end_s - start_s for start_s, end_s in checks.find_outages(record, gaps)), default=0)
        for gaps in (record.gaps, record.opening_gaps))
    failures = {name: violations for name, check in checks.CHECKS.items()
                if (violations := list(check(record)))}
    print(f"{options.directory}: {len(record.transits)} packets sent, {len(record.emissions)} emitted,"
          f" {len(record.events)} events, {len({transit.epoch for transit in record.emissions})} epochs,"
          f" {len(record.run.get('lookups', []))} lookups, longest outage {outage_s * 1000:.0f} ms"
          + (f", and {opening_outage_s * 1000:.0f} ms for new connections" if opening_outage_s else ""))
    for name, violations in failures.items():
        print(f"FAILED {name}: {len(violations)} violations", *violations[:3], sep="\n  ")
    print(f"{len(checks.CHECKS) - len(failures)} checks passed, {len(failures)} failed", flush=True)
    return 1 if failures else 0


def main():
    options = parse_options()
    if options.action == "configure":
        create_directory(options)
        (options.directory / "group.toml").write_text(settings.format_config(options,
                                                                             options.nodes.split(",")))
        return 0
    if options.action == "remote":
        with record_traffic(options) as (traffic, _):
            time.sleep(2)  # The gateway learns the epoch from two nodes.
            traffic.is_paused = False
            time.sleep(options.duration)
    elif options.action == "local":
        if os.getpid() != 1:  # As the first process of new namespaces, its end also ends every node.
            os.execv(shutil.which("unshare"), ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc",
                                               "--kill-child", sys.executable, *sys.argv])
        run_local_group(options)
    return check_record(options)


if __name__ == "__main__":
    sys.exit(main())
