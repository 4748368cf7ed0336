"""Separates the failures of a bench run that its measured waits for CPUs explain from the others."""

import functools
import math

from cpu_waits import get_undisturbed_s, sum_stalls_s, sum_waits_s

MAX_OUTAGE_S = 1
HOLD_LIMIT_MS = 750
IN_FLIGHT_MS = 50  # The bench attributes the losses of this time before a fault to it.
MIN_BACKLOG_S = 0.01  # After a shorter wait no node has a reason to refuse connections.
MAX_DEGRADATION_S = 1.5  # A late link or node is distrusted for up to 1 s after its recovery.
DETECTION_MARGIN_S = 0.1  # An election is logged when it ends.
MAX_FALSE_ALARM_S = 0.2
LOSSLESS_ACTIONS = ("switchover", "stop", "clock_jump", "force_election")
DISK_ACTIONS = ("full_disk", "slow_disk")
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


def list_losses_outside_outages(report):
    """The send time of each packet in lost_packets. The intervals at the ends of an outage may add a few."""
    series = report["time_series"]
    interval_s = series["interval_ms"] / 1000
    outages = [(fault["at_s"] - IN_FLIGHT_MS / 1000, fault["at_s"] + fault["outage_ms"] / 1000)
               for fault in report["faults"]]
    return [index * interval_s for index, count in enumerate(series["lost_packets"]) for _ in range(count)
            if not any(start_s <= index * interval_s <= end_s - interval_s for start_s, end_s in outages)]


def get_max_latency_s(report, start_s, end_s):
    """Of the delivered packets that were sent between the two."""
    series = report["time_series"]
    first_index, last_index = (max(0, int(time_s * 1000 / series["interval_ms"]))
                               for time_s in (start_s, end_s))
    return max(series["max_latency_us"][first_index:last_index + 1], default=0) / 1e6


def was_in_flight_at_failure(report, waits, sent_s):
    """Waits keep packets in flight for longer than the bench assumes. Packets that left before the failure,
    or a stall that lasts until it, show for how long.
    """
    for fault in report["faults"]:
        age_s = fault["at_s"] - sent_s
        if (fault["action"] in LOSSLESS_ACTIONS + DISK_ACTIONS or fault["target"] == "all"
                or not 0 < age_s <= HOLD_LIMIT_MS / 1000
                or fault["action"] not in ("kill", "crash") and fault["duration_s"] <= MAX_FALSE_ALARM_S):
            continue
        delay_s = max(get_max_latency_s(report, sent_s - MAX_OUTAGE_S, sent_s - age_s),
                      sum_stalls_s(waits, sent_s, fault["at_s"]))
        if min(delay_s, sum_waits_s(waits, sent_s, fault["at_s"])) >= max(age_s - IN_FLIGHT_MS / 1000,
                                                                          MIN_BACKLOG_S):
            return True
    return False


def may_fragment_report_be_late(report, waits, sent_s):
    """A report is void after 250 ms."""
    return (get_max_latency_s(report, sent_s - 0.5, sent_s + 0.5) >= MAX_FALSE_ALARM_S
            and sum_stalls_s(waits, sent_s, sent_s + 0.5) > 0)


def has_host_fault(waits, start_s, end_s):
    """Whether packets sent between the two could meet a single wait that is too long for a false alarm."""
    return sum_stalls_s(waits, start_s, end_s + HOLD_LIMIT_MS / 1000, MAX_FALSE_ALARM_S) > 0


def may_disk_wait_be_prolonged(report, waits, sent_s):
    """Stalls delay the disks' return, so a first packet from the end of their fault expires."""
    expiry_s = sent_s + HOLD_LIMIT_MS / 1000
    for fault in report["faults"]:
        if fault["target"] == "all" and fault["action"] in DISK_ACTIONS and report["nodes"]["disk_waits"] > 0:
            end_s = fault["at_s"] + fault["duration_s"]
            if (fault["at_s"] <= sent_s and expiry_s <= fault["at_s"] + (fault["redundancy_restored_s"] or 0)
                    and sum_stalls_s(waits, end_s, expiry_s) > 0):
                return True
    return False


def is_loss_explained(report, waits, has_split_datagrams=False):
    """Each lost packet needs a cause. A node refuses new connections while it works off a backlog."""
    if sum_waits_s(waits, -MAX_OUTAGE_S, math.inf) < MIN_BACKLOG_S:
        return False
    first_packet_count, other_count = report["nodes"]["drops"].get("overload", 0), 0
    for sent_s in list_losses_outside_outages(report):
        if was_in_flight_at_failure(report, waits, sent_s) or has_host_fault(waits, sent_s, sent_s) or (
                has_split_datagrams and may_fragment_report_be_late(report, waits, sent_s)):
            other_count += 1
        elif may_disk_wait_be_prolonged(report, waits, sent_s):
            first_packet_count += 1
    return 0 < report["lost_packets"] <= other_count + min(first_packet_count, report["lost_first_packets"])


def is_generator_lag_explained(report, waits):
    """Stalls must cover the lag within twice that time."""
    lag_s = report["max_generator_lag_ms"] / 1000
    return lag_s <= MAX_OUTAGE_S and any(sum_stalls_s(waits, start_s, start_s + 2 * lag_s) >= lag_s
                                         for start_s, _, _ in waits if start_s >= 0)


def convert_to_period_time(report, wall_time_waits):
    start_s = report["start_wall_time_ms"] / 1000
    return [(first_s - start_s, last_s - start_s, wait_s) for first_s, last_s, wait_s in wall_time_waits]


def list_unexplained_failures(report, wall_time_waits, has_split_datagrams=False):
    explanations = {
        "ms to resume after": is_outage_explained,
        "counters on node": are_counters_explained,
        "the generator fell": is_generator_lag_explained,
        LATE_COUNTS: are_late_counts_explained,
        "outages, above": functools.partial(is_loss_explained, has_split_datagrams=has_split_datagrams),
    }
    waits = convert_to_period_time(report, wall_time_waits)
    failures = list(report["failures"])
    # The bench does not measure waits, so it allows an unpinned node to lose more counts.
    if "counters" in report and "counters" not in report["failed_checks"] and count_late_counts(report) > 0:
        failures.append(LATE_COUNTS)
    return [failure for failure in failures
            if not any(text in failure and is_explained(report, waits)
                       for text, is_explained in explanations.items())]
