# K125: a move just after a crash retires a second member

**Found by** an independent tester (a model), area `fleet`.

**Symptom.** A drain or the automatic rebalance within 0.5 s of a crash stopped the shard until `ftnat recover`.

**Cause.** The planner trusted reports that are only written on a change, and a crashed machine's last report stays for `machine_timeout_s`.

**Fix.** A move starts as a proposal with a new `poll_id`. An agent echoes that only in a report whose status it has read afterwards. The move goes on when the three members and the target have
answered, and the shard can still spare the member. A crash after the answer is [K134](k134-crash-during-move.md).

**Tests.** `FleetReportsTest.NoMemberMovesOnTheOldReportOfACrashedMachine`. The models of `tests/fleet` now answer polls, and accept a proposal's ID and a rollback as changes of a member.

**Cost.** A move takes one more round trip through etcd.

**A wrong guess.** Polls first took their IDs from the members' counter, which orders placements. Polls on a restored etcd could then outrank a member that it had lost.
`FleetAddresses.AreNeverInTwoGroupsWhateverEtcdReturns` showed that as more incomplete groups, and polls got their own counter.
