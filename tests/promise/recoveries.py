"""Turns the replies to `ftnat recover` into events of the record."""
import bisect
import json
from datetime import datetime

from settings import DISK_TIMEOUT_S


def describe_recovery(reply, request_s, wall_offset_s):
    """The event fields of a `recover` command that was sent at request_s or later."""
    fields = {"may_stop_service": True, "epoch": reply["epoch"], "request_s": request_s}
    if "complete_until" in reply:
        wall_time_s = datetime.fromisoformat(reply["complete_until"].replace("Z", "+00:00")).timestamp()
        fields["complete_until_s"] = wall_time_s - wall_offset_s
    return fields


def import_recoveries(record, lines, waits_for_disk):
    """Replaces the record's events with one power loss for each line of --recoveries.

    Each lasts from the start of its lost tail to the first frame of the recovered group.
    """
    wall_offset_s = record.run["wall_offset_s"]
    record.events.clear()
    for line in lines:
        wall_time, reply = line.split(" ", 1)
        event = describe_recovery(json.loads(reply), float(wall_time) - wall_offset_s, wall_offset_s)
        count = bisect.bisect_left(record.emissions, event["request_s"], key=lambda item: item.received_s)
        if not 0 < count < len(record.emissions):
            raise ValueError(f"no frames before or after the recovery of epoch {event['epoch']}")
        failure_s = record.emissions[count - 1].received_s
        tail_start_s = max(failure_s - DISK_TIMEOUT_S, event.get("complete_until_s", 0))
        record.events.append({**event, "name": "lose_power", "may_lose_state": not waits_for_disk,
                              "start_s": min(failure_s, tail_start_s),
                              "end_s": record.emissions[count].received_s})
    record.assign_generations()
