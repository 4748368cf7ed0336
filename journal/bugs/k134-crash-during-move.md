# K134: one crash during a planned move stops the shard

**Found by** the project's manual, which stated both limits.

**Symptom.** A crash while a moved member caught up needed `ftnat recover`, and moves are automatic. A gateway without etcd refused a newer member, so a takeover by it stopped the shard.

**Cause.** The old member was retired at once, which left two voters. The gateway took the nodes' addresses only from etcd.

**Options.**

| Option | Verdict |
| --- | --- |
| Restart the old member from its clean disk | Fails once a peer has accepted the new incarnation: the disk is then stale by the protocol's rule |
| Run `ftnat recover` automatically | Starts the recovery quarantine, and rests on old reports |
| Copy to a fourth, non-voting node first | No outage, but every message and table has three nodes. Not tried |
| Keep the old process running, and give it its vote back | Chosen |

**Fix.** The old process withdraws, and stays a voter without peers. If the other two lose their quorum, the new member's agent has its node abandon its incarnation. The node refuses if it may ever have voted, and otherwise
names the incarnation before it. If that is the old process, it takes the next incarnation number and remains a voter. So safety rests on the two nodes, not on etcd. Any agent of the shard
writes these steps, since the crashed machine may be the controller. A member whose peer fails before the new one has answered keeps the old address meanwhile.

A wrong guess: at first both peers had to report the same predecessor. A primary that crashed and restarted within the move reports none, and the shard stopped in 1 of 32 random crashes. One admitted peer is enough.

A node tells the gateway the epoch of the primary that answers it, and the gateway then adopts its address.

**Tests.** `MemberMoveTest` and `MemberMoveCrashTest` in the simulator, `FleetReportsTest.ACrashDuringAMoveBringsTheOldMemberBack`, `TunnelTest.LearnsTheAddressOfANodeThatTheCurrentPrimaryAnswers`,
and `test_a_shard_outlives_its_primary_machine_during_a_move` in `tests/system/test_fleet_reports.py`.

**Cost.** In 42 crashes of a random member or machine within 1.8 s of a drain, with small tables, `lease_ms = 200` and a shared host, no connection was lost and none needed an operator. 18 of them stopped new connections for
1.1 to 1.9 s, which is still over the promised second; the others for at most 0.32 s. The rollback needs etcd. A move holds two slots. The tunnel's hello has 8 more bytes.

**A member that answers heartbeats but gets no log,** found by an independent tester (a model) of this fix, did not cancel the move. The primary now also requires that it is caught up.

**A drain lost 121 packets** once in `System.Fleet`. From the logs, the old member had traffic when the gateway ended its session, which can happen on a busy host. The gateway now keeps that session until the
new member takes it, and the peers keep their links until 100 ms after the old member has withdrawn, or for at most 1 s.

16 runs of that test on shared CPUs then lost no packet in a drain that was checked, but 6 failed earlier. In 5, `merge-reports` failed, and the packet counts show that the two generators' periods began 1.3 to 2 s apart; they now share a `--start-at`.
In one, a killed agent still held its directory's lock, so the tests now wait for a process's last thread.
12 of 12 runs then passed.

**Faster polls.** The rollback took about eight polls of 200 ms. The four agents now poll every 10 ms from a move's proposal until 2 s after its end. With one seed, 16 crashes each, on a busy host:
4 stopped new connections for over a second (at most 1.82 s) before, and none (at most 0.98 s) after. An old member that must fetch a large state still takes longer.

**Still open: the old member's catch-up** (`tests/known_bugs/fleet_rollback_waits_for_fetch`). It gets no log while the new member copies, and the shard has no quorum until it has caught up.
Keeping the log for it, so that it needs no fetch, was tried through the setting and does not help. With 40,000 new connections and links of 8 Mbit/s, new connections stopped for 4.04 s with `log_buffer_mb = 1`,
for 4.48 and 4.45 s with 256, and for 0.21 s without a move. Only a fourth node that keeps receiving the log avoids that transfer, and that changes the group protocol, so it was not tried.
