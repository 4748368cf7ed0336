# Recovering without an operator

## Problem

After a power loss, service stopped until somebody typed `ftnat recover`, which then took 46 ms. One crash during a rolling restart did the same.
The design had five rules, checked by a model that read the absent node's true role. `model/recovery.pml` reads only what a node has heard or saved.
It passes with 11.0M states (three batches, three exits, any reboots, two emptied or rolled-back disks), and each of its ten mutants fails.

## All three nodes

This case needed no new knowledge: with every state in reach, the result is the operator's. Three details changed.

| First version | Why it changed |
| --- | --- |
| Fewer than two voters | Two voters that both fetch from a crashed primary can elect nobody. The rule now asks whether a voter with a state would get a vote. Two clean disks count as voters: if a third disk contradicts them, one of them is stale, which is for the operator |
| The newest state must be intact | 3 of 150 seeds stopped for a copy that had a few more batches than two intact disks. It contains both, so it is as good |
| Two intact states of one history | A second power loss during the fetch leaves one disk in the new history. Its ancestors count too, unless it ran without replication |

There is no request and no relay, as there is for the command. Each node judges all rules and sets a flag, so a node that sees less than the others vetoes.

## Two nodes

| Rule of the design | Counterexample |
| --- | --- |
| The third has announced a clean stop | It may have committed batches with the crashed primary that the voter lacks. Waiting for it would lose nothing, so the voter must have its whole log |
| No voter is needed if both disks record that stop. A node that runs alone tells its peers | Behind a cut it tells nobody, and two groups serve. Now one of the two must have kept running, which the procedure for running alone excludes |
| A node syncs a peer's new incarnation before it admits that peer | A rolled-back volume forgets that, and "one stale disk is detected" would no longer hold. It also puts a disk write into the admission |

The last problem is inherent. If the stopped node may rejoin through either peer, and two peers may go on without it, the two quorums share only the crashed node's memory.
So the evidence must survive a crash and be immune to a rollback: the run record, a mapped page of a tmpfs. A store to it can neither block nor fail, so the link thread writes it in each control step.
After a reboot the two nodes wait for the third, which a rolling restart brings back anyway.

The design had `/run`. That is the root file system in most containers, where it would roll back with the volume, and systemd removes a unit's runtime directory at each stop. `/dev/shm` is a tmpfs everywhere.

## Rejoining through either peer

A stop at which both peers were up used to need both, so both knew of every later run. With the run record, either may be the only one that knows. Spin found in 11 steps that a rolled-back
volume then votes beside a peer that has lost its disk. So without the record, such a stop needs the memory of both peers, and otherwise ends in a recovery. With `automatic_recovery = false`
that would need an operator where 0.4.0 needed none, so that setting keeps the old rule.

## Rolled-back volumes

An operator who has rolled back a volume can empty it before the command. The nodes cannot know, so they assume that one may be: with only two intact states they use the quarantine for unknown ports.
Until a reboot, the run record's synced batch exposes a rollback outright.

After a reboot such a volume passes for intact, but not the check of the nonce: the record is gone, and a run that was never admitted writes no nonce. So it needs both peers, and either one's memory refuses it.
In a recovery of three it is merely the oldest state, since each durable batch is on a second disk. `RebootedRollbackTest` and `ARolledBackVolumeGainsNoNonceByARebootAndACleanRestart` show both.

## What still needs the operator

A power loss between an election and its first sync leaves an epoch that only the fence knows. Two volumes that were rolled back look the same, and the manual promises that the fence stops those.
The run record's epoch resolves it after mere crashes. A fence that reported when it last saw traffic, or the highest synced epoch, would resolve it always. That changes every port's heartbeat, and was not built.
Tolerating a fence that is one or two elections ahead of three intact disks is unsafe: two rolled-back volumes beside a node that was down look the same.

The simulator also found that two recoveries can use one epoch, if the power fails before any disk or the fence has seen the first. Nothing is left of that first one, so the checker now forgets it.

## Backoff

The count must survive a crash loop, so it is in the history. A heartbeat had no byte left for it, and it shares one with `compared_mask`.

## Time

At the reference load, with 20.7M rows and 4.1 GB of log on each node, one run each. The three nodes share 22 CPUs and one disk.

| Step | First version | Now |
| --- | --- | --- |
| From the crash until the tables are allocated. It read every file whole, for its version | 4.2 s | It reads one chunk; not timed |
| Commit the memory | 2.0 to 6.6 s | Included below |
| Load the log | 5.0 to 8.0 s, of which the checksums 0.6 to 0.9 and the audit records 0.8 to 1.3 | 7.0 s, which now includes reading 12 GB from the disk |
| Decide | 0.3 s | 0.25 s |
| The replicas fetch and rebuild | 6.5 s | 6.4 s |
| From the allocation until a replica has the state | 21.9 s | 13.6 s |
| Then, until a second disk has it, and so new connections pass | 2.9 s | 2.4 s |

The second run touched the machine's memory beforehand, which the first did not, so part of the gain is the machine's. The changes were not measured apart.
The target of 15 s is met for established connections, and missed by 1 s for new ones. The next step is to skip the fetch, although the replicas' disks lack at most 116 batches.
Sending only those batches would leave the traffic counters different, since a disk that is behind omits counts. An increment since the replica's position has all counters, and needs no change of the protocol.

The packets that were still lost or slow 25 s after the crash have two causes, and neither is a fault. 20 to 45 a second were lost, as many as the lost tail's 90 broken connections would send.
And the quarantine takes every reserved port, so 1.3M first packets waited for a disk. The reserver needs 10 s for 2M subscribers, and the runs ended 9 s or less after service had resumed. No run has shown the end of that.
