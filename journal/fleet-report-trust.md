# When a fleet's status trusts a report

## The problem

`fleet status` took a lease's remaining time as proof that its agent had renewed it. A new etcd leader renews every lease, so
after a restart of etcd a fleet whose agents had been dead for 13 s was `protected` for 3 s, and `status --wait 1` exited with 0.

## Options

Only the last was built; the others were reasoned.

| Option | Cost |
| --- | --- |
| Each renewal writes a key | 2,000 writes a second in the largest fleet, and a steady fleet should write nothing |
| The status writes a challenge, which the agents answer | One write for each machine and call, and the command needs write permission |
| The status watches each lease for over a second | Every call takes that long |
| A report names etcd's Raft term, and is rewritten in each new one | A restored etcd starts its terms again, so a backup's reports can have the current term |
| **A reference lease that nobody renews** | One lease for each etcd, and two more requests for each status |

The reference lease is renewed only by a new leader, together with all others. So a report's lease that is younger has been renewed
by its agent. While it is neither younger nor old enough to be silent, the command waits: at most 3 s with etcd's defaults. Calling
the report silent meanwhile would have been wrong for a running fleet.

The reproduction now gives 0.0 s of `protected`. Without the comparison, `FleetAgentTest.ANewLeaderOfEtcdDoesNotMakeADeadFleetProtected`
and `FleetStoreTest.FindsAMachineThatStopsRenewingAlsoAfterARestartOfEtcd` fail.

Two cases are from memory of etcd's source, and were not run. Its experimental lease checkpoints keep the reference lease's age through an
election, which gives the earlier behavior. And a leader with over 1,000 leases spreads their expiries by a few seconds, so a dead
machine of such a fleet can look renewed for that long.

The controller and `apply` need no such check. They act on answers to a poll, or on a file version that an old report cannot have.

## `rebalance_members`

It now defaults to `false`. A crash during a move stops the shard until the old member has caught up again, which takes seconds with
a large state. That risk is worth taking for a drain, but not only to even out the member counts. Lost members are replaced as before.

## The agent on injected time

The agent's deadlines were checked with real processes, less the host's measured stalls, so a slow agent could pass. `AgentEnvironment` now
supplies time, loops, node processes, hooks and etcd, and `tests/fleet/simulated_fleet.h` runs the real agents on one thread. Its nodes
are a model of 100 lines, since the agent only reads their status; `tests/simulation/member_move_test.cpp` has the real ones.

| Earlier check, with real processes | Replacement |
| --- | --- |
| A withdrawal takes over 0.5 s, stalls included | 1 s within one poll of 10 ms, after a switchover and at a stop. Fails with a delay of 0.5 s |
| etcd's read rate doubles during a move | A crash during a move stops the shard for 150 to 230 ms. Fails with polls of 50 ms |
| A returning machine causes no election, unless a stall explains it | It changes no placement. On a quiet host it causes no election |
| Losses and outages, less the stalls | No violation and a complete final probe. On a quiet host, the bench's raw limits, and no loss in a drain |
| None | The silence timeout, the replacement after `machine_timeout_s`, the restart rate and the hook's retries |
