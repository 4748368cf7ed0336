"""Judges a report of `ftnat bench --fleet`."""

from report_checks import IS_QUIET_HOST, list_failed_invariants


def assert_report_passes(report, allowed_loss_count=0):
    """`report` has one or more shards. On a quiet host, each may lose allowed_loss_count outside outages."""
    assert list_failed_invariants(report) == [], report["failures"]
    if not IS_QUIET_HOST:
        return
    assert set(report["failed_checks"]) <= {"loss"}, report["failures"]
    for shard in report["shards"].values():
        outage_loss_count = sum(outage["lost_packets"] for outage in shard["unplanned_outages"])
        assert shard["lost_packets"] - outage_loss_count <= allowed_loss_count
