# Retired members' connection records

## The problem

A fleet's member copies its shard's connection records from its peers, and a removed one leaves its own in `retired/`, which nothing read. Two tests showed shards that had their history only there:
an [upgrade from 0.5.0 by drains](bugs/fleet-upgrade-strands-connection-records.md) kept 0 of 200 connections, and [drains on half-full disks](bugs/retired-copy-starves-new-member.md) kept 5 of 20 files.

## Options

Only the last three were built, so the others have no numbers.

| Option | Judgment |
| --- | --- |
| The controller does not drain the last member of 0.5.0 | During an upgrade the controller may itself be of 0.5.0 |
| Lookups read `retired/` | They reach only the members' machines. The others need a new channel to every agent |
| A new member hard-links the retired files | Its retention and budget would then free no space, and would go on removing files |
| A new member moves the retired files in | Built. It needs no space, and the node does it before it answers any peer's listing |
| The peers copy from a replaced member again | Built. Otherwise the adopted files are on one member, and its next drain retires them again |
| The controller moves a member to each machine with retired records from before `finalize` | Built |

The first guess was that moving the files in is enough, since it is in a fleet of four machines. With three spares, or with many shards, no member of the shard need ever return to one of its machines.

## Details

- A file whose batches the member has stays in `retired/`. A duplicate would take the budget of older records, and it may be the only intact copy.
- The agent writes `records-adopted` once a member has voted at format level 1. Without it, a duplicate or any later drain would cause another move. A cancelled move writes none.
- A copy that lacks space keeps its peer pending only if the machine's retired records would make up for it. A disk that is simply smaller would otherwise block every drain.
- A shard is known by its name, as in the audit trail's lookups. One that is removed and added again takes over its predecessor's records.
