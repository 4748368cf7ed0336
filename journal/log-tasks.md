# The tasks that follow and write the log

## Problem

One class owned the rows, replayed, folded counters and delivered commits, on a thread of its own and with the machine's
clock. A reload slept and spun on the admin thread while it held two mutexes and the workers' locks. The simulator could run
neither. In a connection storm the one follower thread did replay, folding and delivery in series.

## Replay and dispatch

| Option | Result |
| --- | --- |
| One task with three stages | Not built. Keeps the series, and two special cases: the later stages must scale with the size of a replay round ([hot standby](hot-standby.md)), and a cold replica's update must deliver commits from its own callback |
| Two tasks; replay wakes dispatch | Not built. A system call for each step, and the disk log still waits for a long replay step |
| Two tasks that poll the log independently | Chosen. Both special cases go, and a takeover no longer waits for delivery |

Delivery can now precede replay. The audit trail learns its group from the policy, which replay installs, so the dispatcher
looks for the policy in every step and not only with new batches. It does so only once a batch has committed: selecting a group
archives the trail of any other.

The second thread first cost wake-ups on a replica: 1,000 a second under any load and 100 when idle. On a primary the replay task
sleeps. `connection-storm.toml --scale 0.001 --workers 2 --no-pin`, three alternated pairs on a machine that was also compiling;
CPU time is from `schedstat` over 4 s, summed over the three nodes:

| Version | `follower` + `dispatch` (% of one core) | Outage (ms) |
| --- | --- | --- |
| f00ffe8 | 8.7, 6.4, 6.1 | 185, 177, 201 |
| Two tasks | 15.8, 9.8, 8.3 | 206, 187, 187 |

This scale shows only the cost. The gain in a full storm was not measured apart from other changes.

Replay now polls every 10 ms while the log grows by under 6.5 MB/s, which leaves at most 64 KiB to a switchover. The test is on
the rate and not on a step's size: in a storm, the step after a backlog is small too. Dispatch keeps 1 ms, since packets can wait
for the disk log behind it. The same command with `--duration 7`, measured from second 3:

| Version | `follower` (% of one core) | `dispatch` (% of one core) |
| --- | --- | --- |
| f00ffe8 | 15.2, 15.2, 14.2 | |
| Both poll every 1 ms | 9.3, 9.3, 9.9 | 14.0, 14.2, 14.4 |
| Replay polls by the rate | 2.5, 2.5, 2.6 | 13.6, 13.7, 13.3 |

## The role

The role was packed into one word with the log's last batch, so that a promotion that had been cancelled and requested again
could not complete on its earlier replay. A separate state, `kPromotionRequested`, does that without the batch: a new request
makes the compare-and-swap from `kPromoting` fail. It also covers a second request at the same batch for another epoch, where
the packed word was equal and the first barrier had been prepared for the earlier epoch.

## Threads for a hot replica

Three tiers (one thread; all background threads from 16,000 records of lag; the workers' CPUs from 120,000) became one rule and
one exception: a thread for each 5,000 records, which gives all four from 15,000, and the workers' CPUs as before. The exception
stays because [without it](hot-standby.md#longer-rounds-for-a-large-debt) the storm's outage was over 400 ms.

## The operator's changes

Each change is a state machine, and one task runs them in order. Running them concurrently is wrong: a barrier discards the
unsealed records, so a termination between the link task's check for records and its barrier would change rows without being
logged. A mutex held across the wait excluded that before; a task holds no lock between steps, so the queue does. Waits for a
commit leave the queue, so a change that gets no commit delays no other. The cost is that `ftnat connections --end` waits for a
running reload. A query polls for its commit on its own thread: in the task, it waited for the compilation of a policy.

Without that mutex the epoch can end, and another begin, between any two steps. So each call into `LogWriter` names its epoch,
a barrier is withdrawn only if it is the change's own, and "applied" is read from the policy's batch and not from the current
policy. `OperatorTaskTest.ResultIsTrueIfTheEpochChangesAfterAnyStepOfAReload` tries every step.
