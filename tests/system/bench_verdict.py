"""Separates the failures of a bench run that its measured waits for CPUs explain from the others."""

import math

from cpu_waits import get_undisturbed_s, sum_waits_s

MAX_OUTAGE_S = 1
HOLD_LIMIT_MS = 750
IN_FLIGHT_MS = 50  # The bench attributes the losses of this time before a fault to it.
MIN_BACKLOG_S = 0.01  # After a shorter wait no node has a reason to refuse connections.
MAX_DEGRADATION_S = 1.5  # A late link or node is distrusted for up to 1 s after its recovery.
DETECTION_MARGIN_S = 0.1  # An election is logged when it ends.
LATE_COUNTS = "the counters lack more packets than a node with free CPUs may lose"


def has_election(report, start_s, end_s):
    return any(start_s <= election["at_s"] <= end_s for election in report["elections"])


def get_max_stall_ms(report, fault):
    """Scheduling gaps lengthen only outage_ms. A stall ends at most the hold limit after its last loss.

    A late election can lose packets that nothing held. The measured latency then replaces the hold limit.
    """
    series, start_ms = report["time_series"], fault["at_s"] * 1000
    stall_ms = min(fault["outage_ms"], fault["loss_ms"] + HOLD_LIMIT_MS)
    if not has_election(report, fault["at_s"] + MAX_OUTAGE_S - HOLD_LIMIT_MS / 1000,
                        fault["at_s"] + stall_ms / 1000):
        return stall_ms
    first_index, last_index = (int(time_ms / series["interval_ms"])
                               for time_ms in (start_ms, start_ms + fault["outage_ms"] + HOLD_LIMIT_MS))
    hold_ms = min(max(series["max_latency_us"][first_index:last_index + 1]) / 1000, HOLD_LIMIT_MS)
    return min(fault["outage_ms"], fault["loss_ms"] + hold_ms)


def count_unattributed_losses(report, fault):
    """The packets lost just before a fault without an outage, at nodes that it did not hit."""
    if fault["outage_ms"] > 0 or fault["lost_packets"] > 0:
        return 0
    series, end_ms = report["time_series"], fault["at_s"] * 1000
    outage_ends_ms = [other["at_s"] * 1000 + other["outage_ms"]
                      for other in report["faults"] if other["at_s"] < fault["at_s"]]
    start_ms = max(0, end_ms - IN_FLIGHT_MS, *outage_ends_ms)
    first_index, end_index = (round(time_ms / series["interval_ms"]) for time_ms in (start_ms, end_ms))
    return min(report["lost_packets"], sum(series["lost_packets"][first_index:end_index]))


def is_degradation_explained(report, waits, time_s):
    """Only after an election or a late thread may a group without a fault be unprotected at time_s.

    The same holds for a replica that gets traffic with "primary" steering.
    """
    start_s, end_s = time_s - MAX_DEGRADATION_S, time_s + DETECTION_MARGIN_S
    return has_election(report, start_s, end_s) or sum_waits_s(waits, start_s, end_s) >= MIN_BACKLOG_S


def is_outage_explained(report, waits):
    """Frequent short waits keep the latency high, but only their sum can delay a takeover."""
    for outage in report["faults"] + report["unplanned_outages"]:
        start_s, end_s = outage["at_s"], outage["at_s"] + outage["outage_ms"] / 1000
        loss_s = outage["loss_ms"] / 1000 - sum_waits_s(waits, start_s, end_s)
        if outage.get("is_single_failure", not report["is_overloaded_on_purpose"]) and max(
                loss_s, get_undisturbed_s(waits, start_s, end_s)) > MAX_OUTAGE_S:
            return False
    return True


def count_late_counts(report):
    """The missing counts beyond what a node with free CPUs may lose."""
    counters = report["counters"]
    return (counters["missing_packets"] - counters["allowed_missing_packets"]
            + counters["unpinned_allowance_packets"])


def are_late_counts_explained(report, waits):
    """A link thread that waits just before a crash leaves counts unsent. Nothing explains a double count."""
    counters = report["counters"]
    wait_s = sum(sum_waits_s(waits, fault["at_s"] - 0.5, fault["at_s"] + 0.1)
                 for fault in report["faults"] if fault["action"] in ("kill", "crash"))
    excess_count = count_late_counts(report)
    return (report["setup"]["output_commit"] != "all" and 0 < excess_count <= report["offered_pps"] * wait_s
            and counters["extra_packets"] <= counters["allowed_extra_packets"])


def are_counters_explained(report, waits):
    """Waits explain no failure that is only of the bytes."""
    counters = report["counters"]
    return (counters["missing_packets"] > counters["allowed_missing_packets"]
            and are_late_counts_explained(report, waits))


def is_loss_explained(report, waits):
    """A node refuses new connections while it works off a backlog."""
    refusal_count = report["nodes"]["drops"].get("overload", 0)
    return (0 < report["lost_packets"] == report["lost_first_packets"] <= refusal_count
            and sum_waits_s(waits, -MAX_OUTAGE_S, math.inf) >= MIN_BACKLOG_S)


EXPLANATIONS = {
    "ms to resume after": is_outage_explained,
    "counters on node": are_counters_explained,
    LATE_COUNTS: are_late_counts_explained,
    "outages, above": is_loss_explained,
}


def convert_to_period_time(report, wall_time_waits):
    start_s = report["start_wall_time_ms"] / 1000
    return [(first_s - start_s, last_s - start_s, wait_s) for first_s, last_s, wait_s in wall_time_waits]


def list_unexplained_failures(report, wall_time_waits):
    waits = convert_to_period_time(report, wall_time_waits)
    failures = list(report["failures"])
    # The bench does not measure waits, so it allows an unpinned node to lose more counts.
    if "counters" in report and "counters" not in report["failed_checks"] and count_late_counts(report) > 0:
        failures.append(LATE_COUNTS)
    return [failure for failure in failures
            if not any(text in failure and is_explained(report, waits)
                       for text, is_explained in EXPLANATIONS.items())]
