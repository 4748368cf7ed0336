"""Asks the audit trails about emitted packets, and adds the replies to the record."""
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

import settings
from frames import INSIDE
from record import MAX_LOST_TAIL_S

LOOKUP_COUNT = 100
RANDOM_LOOKUP_COUNT = 10


def get_block_use(record, transit):
    """The subscriber and the port block of an emitted outbound packet."""
    return transit.sent.source[0], record.get_block_index(transit.emitted.source)


def sample_packets(options, record, outbound):
    """Half of the sample is each block's first packets under a new owner, where a late record would show."""
    first_uses = {get_block_use(record, transit): transit for transit in reversed(outbound)}
    generator = random.Random(options.seed)
    sample_size = LOOKUP_COUNT // (10 if options.faults else 1)
    sample = [transit for population in (outbound, list(first_uses.values()))
              for transit in generator.sample(population, min(sample_size, len(population)))]
    # The records of the packets just before a recovery are the likeliest to be lost.
    for recovery in record.find_events("epoch"):
        tail = [transit for transit in outbound
                if recovery["start_s"] - MAX_LOST_TAIL_S < transit.received_s < recovery["request_s"]]
        new_uses = [transit for transit in tail if first_uses[get_block_use(record, transit)] is transit]
        sample += new_uses + generator.sample(tail, min(sample_size // 2, len(tail)))
    return sample


def find_use_boundaries(record, outbound):
    """The first and the last packet of each period in which one subscriber used a block in one epoch.

    A period ends at a pause that is long enough for a release, so one holding covers all of its packets.
    """
    periods, latest_periods = [], {}
    for transit in outbound:
        period = latest_periods.get(key := (get_block_use(record, transit), transit.epoch))
        if period is None or transit.received_s - period[-1].sent_s > record.run["block_quarantine_s"]:
            periods.append(period := [transit, transit])
            latest_periods[key] = period
        period[-1] = transit
    return [transit for period in periods for transit in period]


def look_up_ports(options, record, audit_directories):
    """Asks each trail who held the external port of a packet when it was emitted."""
    def look_up_port(port, time_s):
        command = [options.ftnat, "lookup", f"203.0.113.1:{port}", "--json",
                   "--at", f"{time_s + record.run['wall_offset_s'] + 0.001:.3f}", "--directory"]
        return [json.loads(subprocess.run([*command, directory], stdout=subprocess.PIPE).stdout)
                for directory in audit_directories]

    def look_up_packet(transit):
        return transit.sent.serial, look_up_port(transit.emitted.source[1], transit.received_s)

    outbound = [transit for transit in record.emissions
                if transit.side == INSIDE and transit.received_s - transit.sent_s < settings.QUARANTINE_S]
    sample = sample_packets(options, record, outbound)
    if options.all_lookups:
        sample += find_use_boundaries(record, outbound)
    with ThreadPoolExecutor(4) as pool:
        record.run["lookups"] = list(pool.map(look_up_packet, sample))
        # At the start, most blocks are the spare blocks of idle subscribers.
        ports = random.Random(options.seed).sample(range(1024, 65536), RANDOM_LOOKUP_COUNT)
        record.run["random_lookups"] = sum(pool.map(look_up_port, ports, repeat(outbound[0].received_s)), [])
    (options.directory / "run.json").write_text(json.dumps(record.run))
