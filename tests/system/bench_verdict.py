"""Separates the failures of a bench run that its measured waits for CPUs explain from the others."""

import math

from cpu_waits import get_undisturbed_s, sum_waits_s

MAX_OUTAGE_S = 1
HOLD_LIMIT_MS = 750
MIN_BACKLOG_S = 0.01  # After a shorter wait no node has a reason to refuse connections.


def get_max_stall_ms(report, fault):
    """Scheduling gaps lengthen only outage_ms. A stall ends when the packets after its last loss leave."""
    series, start_ms = report["time_series"], fault["at_s"] * 1000
    first_index, last_index = (int(time_ms / series["interval_ms"])
                               for time_ms in (start_ms, start_ms + fault["outage_ms"] + HOLD_LIMIT_MS))
    hold_ms = min(max(series["max_latency_us"][first_index:last_index + 1]) / 1000, HOLD_LIMIT_MS)
    return min(fault["outage_ms"], fault["loss_ms"] + hold_ms)


def is_outage_explained(report, waits):
    """Frequent short waits keep the latency high, but only their sum can delay a takeover."""
    for outage in report["faults"] + report["unplanned_outages"]:
        start_s, end_s = outage["at_s"], outage["at_s"] + outage["outage_ms"] / 1000
        loss_s = outage["loss_ms"] / 1000 - sum_waits_s(waits, start_s, end_s)
        if outage.get("is_single_failure", not report["is_overloaded_on_purpose"]) and max(
                loss_s, get_undisturbed_s(waits, start_s, end_s)) > MAX_OUTAGE_S:
            return False
    return True


def are_counters_explained(report, waits):
    """A link thread that waits just before a crash leaves counts unsent. Nothing explains a double count."""
    counters = report["counters"]
    wait_s = sum(sum_waits_s(waits, fault["at_s"] - 0.5, fault["at_s"] + 0.1)
                 for fault in report["faults"] if fault["action"] in ("kill", "crash"))
    excess_count = counters["missing_packets"] - counters["allowed_missing_packets"]
    return (report["setup"]["output_commit"] != "all" and 0 < excess_count <= report["offered_pps"] * wait_s
            and counters["extra_packets"] <= counters["allowed_extra_packets"])


def is_loss_explained(report, waits):
    """A node refuses new connections while it works off a backlog."""
    refusal_count = report["nodes"]["drops"].get("overload", 0)
    return (0 < report["lost_packets"] == report["lost_first_packets"] <= refusal_count
            and sum_waits_s(waits, -MAX_OUTAGE_S, math.inf) >= MIN_BACKLOG_S)


EXPLANATIONS = {
    "ms to resume after": is_outage_explained,
    "counters on node": are_counters_explained,
    "outages, above": is_loss_explained,
}


def list_unexplained_failures(report, wall_time_waits):
    start_s = report["start_wall_time_ms"] / 1000
    waits = [(first_s - start_s, last_s - start_s, wait_s) for first_s, last_s, wait_s in wall_time_waits]
    return [failure for failure in report["failures"]
            if not any(text in failure and is_explained(report, waits)
                       for text, is_explained in EXPLANATIONS.items())]
