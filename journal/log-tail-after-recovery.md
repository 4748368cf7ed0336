# Replicas keep their rows after a power loss

## Problem

After a power loss all three nodes loaded their disks, and then both replicas discarded those rows and fetched the winner's. New connections also waited until one
had that snapshot on its disk. At the reference load (20M entries) this took 10.4 s from the election to two synced disks on a shared 32-vCPU VM, although the three
logs differed by 24 to 101 batches, a few milliseconds of traffic.

Three things had made the fetch necessary.

1. A crashed node's log is not trusted. A group that starts from rolled-back disks uses its epochs again, so an equal position proves nothing.
2. The winner's log in memory starts at the loaded position, and the disk has the batches without their inputs.
3. Each disk leaves out other traffic counts, so equal rows still come with different counters. The row check would find that, and a takeover would show it to users.

## Options

| Option | Verdict |
| --- | --- |
| Put the disk's batches into the winner's log in memory, and stream them | Not built. Replay would have to tell them from batches with inputs, and so would the disk writer. The replica's audit trail would put them into the new branch, and the winner's has them in the old one. It does nothing for the counters |
| Fetch an increment since the replica's position, as a cold standby does | Not built. No chain on disk can have an increment after a log, so the replica would still write a snapshot first |
| Log the counters in the recovery's first batches | Not built. It is a new record, so it would need format level 1 |
| Keep the last batches in memory during the load | Not built. The load cannot know its last batch in advance, so it would copy the whole log |
| Send the tail from the log files and the counters on a bulk connection, and treat that as a fetch | Chosen |

The chosen design leaves the replica as if it had loaded the winner's files. Nothing new is stored, and 0.5.0 closes the unknown connection, so it works at level 0 and in a mixed group.
The group protocol sees an ordinary fetch, whose rules then hold: no vote with the new state before it is ready, no ready state without the recovery's batch, and no write to the disk before a commit.

The proof of a prefix is the header of the replica's last batch: position, branch ID, group time and wall time. The checksums differ with the counts. With the position alone,
`LogTailTest.ThePositionAloneWouldJoinTwoRuns` joins two runs of one epoch.

## What the tests found

| Mistake | Found by | Fix |
| --- | --- | --- |
| A replica waited for ever for the recovery's batch if the winner crashed after sending the tail, and the next automatic recovery waited for that replica | 2 of the first 240 seeds of the new schedule | A timeout of 3 s |
| If the winner crashed during the download, the replica fell back to a snapshot from the dead node, and so discarded rows that the next recovery could use | `AutomaticRecoveryTest.ThePrimaryCrashesWhileBothReplicasFetchItsRecoveredState` | The fetch waits for an answer to a later heartbeat |
| A kept disk would have reported its old position as synced, and the run record would have verified a rolled-back volume | Reasoning | It reports nothing until it has the recovery's batch |
| Two more idle threads in every node changed the schedule of every seed | Seven tests that depend on one schedule | They run only after a crash |

## Measurements

`workloads/power-loss.toml` with the fault at 5 to 10 s, one run each, on a shared VM with 32 vCPUs and one disk. The load before the election is not this page's subject.

| Build | Election to first commit | Election to `protected` | What followed the first commit |
| --- | --- | --- | --- |
| Fetch | 8.9 s | 11.8 s | 1.5 s without a second disk |
| Tail | 0.73 and 0.78 s | 3.0 and over 3 s | Replay stalled for 0.5 to 1 s. One run had six elections in 1.5 s |

A profile of the second build showed three costs, none of them the tail itself:

- The replicas' replay faulted in the tables of the recovery quarantine, each page twice and with a TLB shootdown, while the main thread committed the same pages. The link threads were delayed for up to 117 ms.
  A node that has crashed and sees no admitted peer now commits them while it waits for the recovery.
- The winner unpacked its whole last log file for each replica, 160 ms of CPU time on CPUs that three audit writers were using. It now skips to the unit with the replica's last batch, and encodes its counters in advance.
- All three nodes began a full snapshot with the first commit. Each now waits 5 s for each gigabyte.
