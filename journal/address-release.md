# An address leaves a group only with logged releases

## Problem

A removed shard stopped with its state intact, so neither its trail nor its collectors had the end of its holdings ([the find](bugs/removed-shard-exports-no-release.md)). A shard that recovered from a backup kept
the blocks of an address that had moved for its whole recovery quarantine, by default 8,370 s, and lookups named their former subscribers ([the find](bugs/recovered-shard-answers-for-moved-address.md)).
A new group gave the previous group's blocks to other subscribers at once.

## Options for a removal

| Option | For | Against |
| --- | --- | --- |
| The agents derive the releases from their trails | Works without a primary | The three trails end at different batches, so a holding would end at up to three times. Agreeing needs new keys in etcd |
| Drain the shard like a moved address | Honors the quarantine | A removal would take over 120 s, or hours after a recovery, and `apply` waits 30 s |
| Empty the pool, end the connections, revoke the blocks (chosen) | Ordinary records, so the trail, lookups and the export need nothing. The recovered shard uses the same request | Needs a quorum. The next shard may use a port within seconds |

A revocation is a block release that arrives with its pool access, on an address that is not active. Replay sees every release that way, so no format changed. A time in the future would also have passed the
quarantine's check, but the same record then takes the subscriber's quarantined ports in other blocks for free.

The request runs one pass and returns the count of the remaining blocks. One that waited for the sweeper would block the operator's queue and the agent's loop, which also runs the route hook.
Meanwhile the agent keeps reporting the member, so the ledger keeps the addresses.

## Options for the previous group's quarantine

| Option | For | Against |
| --- | --- | --- |
| Wait before the bootstrap | Exact | Two more minutes of outage |
| Prefer the upper half of each address, as after a recovery from one state | Exists | Right only under 40% fill, and not for two new groups in a row |
| The previous holdings in the first policy | Every node knows them | A format change, and a policy as large as the pool |
| Each node reads them from its trail, and the choice of a block is an input for the first quarantine period (chosen) | Exact, with any block size | Replay does not check that choice in this period. A node that restarts in it forgets them |

Refusing a connection while inherited blocks are free would leave over half the subscribers of a pool that was 70% full without service for two minutes, so those blocks are the last resort.
Taking one as soon as no other block is free is not enough: the idle reserver makes spares of the other blocks within seconds, so the spares have to give way first.

## The next shard

The shard that gets a removed shard's address does not know its blocks. At first the ledger did not delay the grant; [now it does](bugs/removed-shard-ports-skip-quarantine.md).

Tests: `BlockHandover.*`, `FleetShardRemoval.*`, `FleetAgentTest.ARestoredAddressOfAnotherShardIsReleasedAtOnce` and `OperationsSyslog.AGroupGivesUpItsAddressesWithAReleaseOfEveryHolding`.

## Inherited blocks and the spare limit

`EachHoldingBeginsOnceAndEndsOnceThroughARestartAndANewGroup` got a `POOL_EXHAUSTED` event in 5 of 180 runs on a loaded host, with 400 blocks in no mapping's use. The spare limit
keeps a tenth of an address free, but the inherited blocks had made up that tenth. So spares took every other block, and each mapping had to reclaim one, presumably in a race
with the reservations. Inherited blocks now count as used for that limit. Doing so only where a spare is taken left 2 failures in 262 runs: a mapping must restore the margin too.
