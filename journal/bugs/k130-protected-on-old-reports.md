# K130: a stopped shard stays `protected`

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** For 8 s after every agent had exited, and indefinitely with etcd over its quota.

**Cause.** An agent wrote no last report. A full etcd refuses reports but renews their leases.

**Fix.** An agent reports that it has no members once they have stopped. One whose write fails after two successful renewals lets its lease expire.

**Tests.** `test_a_failed_withdrawal_is_repeated_and_a_stop_is_reported` in `tests/system/test_fleet_agent.py`. Only the tester's script covers the quota.

**After a crash** of all three machines their reports last for `machine_timeout_s`. The status now reads the age of each report's lease, and ignores a report whose agent has missed a renewal
(`FleetStoreTest.FindsAMachineThatStopsRenewingLongBeforeItsLeaseExpires`, `FleetReportsTest.TheReportsOfSilentMachinesProveNothing`). A shard of which no member forwards, as without its gateway,
is `not_serving` (`FleetReportsTest.AShardOfWhichNoMemberForwardsIsNotServing`).

**Cost.** `fleet status` makes one more request for each machine, and an agent renews its lease every second, not every two. A status is up to 2 s old. Moves and restarts poll the agents instead.
