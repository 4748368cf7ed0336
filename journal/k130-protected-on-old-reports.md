# K130: a stopped shard stays `protected`

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** For 8 s after every agent had exited, and indefinitely with etcd over its quota.

**Cause.** An agent wrote no last report. A full etcd refuses reports but renews their leases.

**Fix.** An agent reports that it has no members once they have stopped. One whose write fails after two successful renewals lets its lease expire.

**Tests.** `test_a_failed_withdrawal_is_repeated_and_a_stop_is_reported` in `tests/system/test_fleet_agent.py`. Only the tester's script covers the quota.

**Cost.** If all three machines of a shard crash at once, their reports still last for `machine_timeout_s`. Moves and restarts poll the agents instead.
