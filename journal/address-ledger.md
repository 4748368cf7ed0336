# The fleet's address ledger

## Problem

Agents took each shard's pool from the file in etcd. Two ways led to one external port in two shards:

- **A restore of etcd.** Only the placement was protected against going back. The agents adopted the older file, and the
  first shard activated an address that the second was still draining.
- **Two quick applies.** `apply` compared the new file with the stored one, not with what the groups still used.

`tests/system/test_fleet_changes.py` shows both on f00ffe8 with a real etcd. It also showed a third fault: a restored
etcd uses its revision numbers again, and an agent that compares only revisions can miss a new file altogether.

## Options

These were compared by counterexample. Only the last was built.

| Option | Why not |
| --- | --- |
| A version on the file, and `apply` refuses while a shard reports the address as draining | An `apply` that reaches the restored etcd before the agents do is checked against old data. The version was kept, since it stops a restore from undoing rule changes |
| Each agent remembers who last had an address | The agents of a new owner can all be cut off from etcd when it is restored. Nobody else knows of them |
| Consensus among the agents on the whole desired state, with etcd as the message bus | Safe, but two histories can split the vote, so it needs ballots and a recovery phase: Paxos on top of Raft |
| A configuration version in the group's log | Stops a stale agent from reloading, but says nothing about another group |
| **Claims that only shrink, merged by every agent, and granted by a majority of the machines** | Chosen. Histories merge, so there is no vote to split. Reports name the ledger by its digest, so a stale report is still a true statement |

## Rules, and what the model finds without each

`FleetAddresses.AreNeverInTwoGroupsWhateverEtcdReturns` runs the real controller, merge and pool functions with restores,
wipes, stale reads, stale reports, partitions, moves and takeovers. It then heals everything and requires the file's pools.

| Rule | Without it |
| --- | --- |
| Agents merge etcd's ledger into their own | Seed 1 failed |
| A grant needs no conflicting claim in the same ledger | Seed 20 failed |
| A grant needs a majority | Seed 32 failed, and seed 16 if one vote is enough |
| A release needs all three members on the current ledger | Seed 2 failed |
| A removed group must be absent from every machine | Seed 2 failed |
| A release needs one epoch in all three reports | The model finds nothing; reasoned, with a directed test |
| A member that is newer than a claim may not add its addresses | The same |

A group has a random id besides its name, because a removed shard can still run on machines that are cut off while a
shard of the same name is placed again.

## Cost

A new fleet starts about 1 s later at `poll_interval_ms = 100`: the voter set, the placement and the claims each wait for
a round of reports. Each agent makes two more reads at each lease renewal, since a backup can hold its lease with an old
report. A replacement writes nothing to the ledger. A closed claim leaves its 64-bit id for ever.

## Wrong guesses

- Claims were first whole pools, each replacing the last. Releasing an old claim then depended on a newer one covering the
  addresses still in use, and two histories could each release one of the two. Claims that hold only additions need no cover.
- A release first required the members to be caught up. A shard whose gateway had stopped then never gave an address up,
  though only the reports' epoch, generation and digest matter.
- The model first passed without the majority rule. Its partitions were random, so some connected agent nearly always knew
  the lost claim. It now also swaps the two sides of a partition together with etcd's contents.
- The system test first drained an address under traffic. A busy subscriber keeps opening connections in the block that it
  has, so the address stayed for over 30 s.
