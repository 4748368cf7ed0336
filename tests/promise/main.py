"""Records a group's traffic under faults and checks it against the promises (docs/promise-check.md)."""
import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from signal import SIGTERM

import checks
import settings
from faults import FAULT_NAMES, MEMORY_LOSS_FAULT_NAMES, Faults
from frames import INSIDE
from group import GATEWAY_ADDRESS, Group
from record import Record
from traffic import Traffic

LOOKUP_COUNT = 100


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
    add("--output-commit", choices=["all", "dependency"], default="dependency",
        help="replication.output_commit")
    add("--standby", choices=["cold", "hot"], default="hot", help="replication.standby")
    add("--wait-for-disk", action="store_true", help="replication.wait_for_disk: no recovery may lose state")
    add("--port", choices=["ring", "tunnel"], default="ring", help="datapath.port of a local group")
    add("--max-outage-ms", type=int, default=1000, help="the longest allowed outage")
    add("--nodes", help="for configure: HOST:PORT,HOST:PORT,HOST:PORT")
    add("--gateway", default=f"{GATEWAY_ADDRESS}:7470",
        help="for configure: HOST:PORT of the traffic's machine")
    add("--audit-directory", type=Path, action="append",
        help="for check: a copy of a node's audit/; repeatable")
    options = parser.parse_args()
    if options.action == "configure" and len((options.nodes or "").split(",")) != 3:
        parser.error("configure needs --nodes with three addresses")
    if options.action in ("configure", "remote"):
        options.port = "tunnel"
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
           "significant_loss_count": 3 if options.action == "remote" else 1}  # A real network loses packets.
    gateway = None
    try:
        with Traffic(options.wire, options.directory, options.seed, options.rate) as traffic:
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
            group.start_node(name, "--bootstrap", executable=options.upgrade_from)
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
        time.sleep(1 if options.faults else 4)
        faults.read_counters()
        traffic.is_paused = True
        time.sleep(0.3)
        faults.record_overflows()
        group.stop_nodes(settings.NODE_NAMES, SIGTERM)


def get_block_use(transit):
    """The subscriber and the port block of an emitted outbound packet."""
    return transit.sent.source[0], transit.emitted.source[1] // settings.BLOCK_SIZE


def look_up_ports(options, record, audit_directories):
    """Asks each trail who held the external port of a sample of packets when they were emitted."""
    def look_up(transit):
        command = [options.ftnat, "lookup", f"203.0.113.1:{transit.emitted.source[1]}", "--json",
                   "--at", f"{transit.received_s + record.run['wall_offset_s'] + 0.001:.3f}", "--directory"]
        return transit.sent.serial, [json.loads(subprocess.run([*command, directory],
                                                               stdout=subprocess.PIPE).stdout)
                                     for directory in audit_directories]

    # Half of the sample is each block's first packets under a new owner, where a late record would show.
    outbound = [transit for transit in record.emissions
                if transit.side == INSIDE and transit.received_s - transit.sent_s < settings.QUARANTINE_S]
    first_uses = {get_block_use(transit): transit for transit in reversed(outbound)}
    generator = random.Random(options.seed)
    sample_size = LOOKUP_COUNT // (10 if options.faults else 1)
    sample = [transit for population in (outbound, list(first_uses.values()))
              for transit in generator.sample(population, min(sample_size, len(population)))]
    # The records of the packets just before a recovery are the likeliest to be lost.
    for recovery in record.find_events("epoch"):
        tail = [transit for transit in outbound if transit.epoch < recovery["epoch"]
                and recovery["start_s"] - checks.MAX_LOST_TAIL_S < transit.received_s]
        new_uses = [transit for transit in tail if first_uses[get_block_use(transit)] is transit]
        sample += new_uses + generator.sample(tail, min(sample_size // 2, len(tail)))
    with ThreadPoolExecutor(4) as pool:
        record.run["lookups"] = list(pool.map(look_up, sample))
    (options.directory / "run.json").write_text(json.dumps(record.run))


def check_record(options):
    record = Record(options.directory)
    if audit_directories := options.audit_directory or sorted(options.directory.glob("group-data/?/audit")):
        look_up_ports(options, record, audit_directories)
    longest_outage_s = max((end_s - start_s for start_s, end_s in checks.find_outages(record)), default=0)
    print(f"{options.directory}: {len(record.transits)} packets sent, {len(record.emissions)} emitted,"
          f" {len(record.events)} events, {len({transit.epoch for transit in record.emissions})} epochs,"
          f" {len(record.run.get('lookups', []))} lookups, longest outage {longest_outage_s * 1000:.0f} ms")
    failed_count = 0
    for name, check in checks.CHECKS.items():
        if violations := list(check(record)):
            failed_count += 1
            print(f"FAILED {name}: {len(violations)} violations", *violations[:3], sep="\n  ")
    print(f"{len(checks.CHECKS) - failed_count} checks passed, {failed_count} failed")
    return 1 if failed_count else 0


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
