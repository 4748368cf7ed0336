# Which of a fleet's files wins

## The problem

A fleet's file exists in etcd, in each agent's copy, in each machine's local file, and in each shard's state. After etcd had lost data, three scripts made an outdated one win:
`returning_machine_restores_old_file` (0 of 20 flows kept), `removed_machines_bootstrap_shard_again` (0 of 2,000) and `spare_with_old_file_stops_fleet` (0 of 20).
Each time an agent gave authority to a text that no `apply` had given it: a raised version, or a local file as evidence of the fleet's identity.

## The choice

Only an `apply` or a placement confirms a file, and a version never changes. [Fleet control](../docs/internals/fleet-control.md#which-file-is-in-force) has the resulting tables.
No key in etcd and no field of the copy is new, so agents of 0.5.0 share the same etcd. Each of them keeps its own bugs until it is upgraded.

An agent with an empty etcd and a local file that differs from its copy cannot know whether the file is outdated or a new fleet's. 0.5.0 guessed the second. Now it waits, with its members running.

## Other options

None was built, so they have no figures.

| Option | Why not |
|---|---|
| Always write the copy back | A machine that was moved to a new fleet would bring its old fleet's shards into that etcd |
| Archive the copy, but do not store the local file | After a restart the agent has no copy, and stores the file |
| Identify the fleet by `[fleet]`'s name and endpoints | A new fleet often reuses both, and a restored etcd may have new endpoints |
| Keep the digest of the local file in the copy | It recognizes only a file that has not changed since the agent's start, and copies of 0.5.0 lack it. It would save the `apply` after a loss of etcd in which every local file is outdated |
| Keep a discarded file in etcd, for an agent with a newer placement to judge again | It saves only a file that was applied while the agents were down, whose `apply` cannot have reported it in force |

## What remains

Machines that have neither a copy nor a current file, and are a majority of that file, begin a new fleet in an emptied etcd. Nothing that they can read differs from a first start:
their disks and etcd are empty, and their file need not name any machine of the running fleet. An agent is a function of those inputs, so it either begins a fleet in both cases or in neither.
Neither would mean that every new fleet needs an `apply`, as a group needs `--bootstrap`. That would close the case, but the released manual starts a fleet with its agents alone, so it was not built.
Asking the hosts of the file does not help either: it names only machines that were erased too. A delay only moves the race.
So it is a limit in the manual, like `--bootstrap` after the loss of three disks. `OutdatedFileTest.RemovedMachinesWithErasedDisksBeginANewFleetOnlyIfNoCopyArrivesFirst` shows it, and that one earlier agent with a copy prevents it.
