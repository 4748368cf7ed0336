# One log of batches over many streams

## Reading

| Source | What was opened | What it gave |
| --- | --- | --- |
| Sherry et al., "Rollback-Recovery for Middleboxes", SIGCOMM 2015 | The abstract and the talk's slides | Log the order of shared-state accesses, not the state. Check output commit per worker against a vector of positions ("parallel release"). It adds 30 us and costs 5-30% |
| Liskov and Cowling, "Viewstamped Replication Revisited", 2012 | The abstract and introduction | A view change over one log; recovery without a disk |

Raft's election rule, Silo's epochs and CALC's copy-on-write checkpoints were used from memory; none of those papers
was opened.

## Problem

Sixteen workers each write a stream. A record is committed only when all that it depends on is stored. With a vector of
positions on each batch, commit needs a transitive closure, a takeover must merge two vectors and find the largest closed
cut, and truncation is per stream. Four of the rules whose absence loses records come from that.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Dependency vectors on each stream's batches | The costs above. A row would need a stream and a position |
| Read all stream heads until they are stable | Does not converge at a million records a second |
| A global batch number, and wait for each worker to leave its critical section | One preempted worker stops every commit |
| A global batch number without waiting | A record can land in a later batch than it read, so rows need positions again, and a snapshot's cut is not a batch boundary |
| A batch number in each stream's head word | Chosen |

An append is one fetch-and-add that returns the record's batch. The sealer exchanges each head word in turn. A writer
whose dependency is already in the next batch waits until its own stream is sealed too. That needs the transaction in
two phases, `plan()` before the append and `apply()` after it, since a row is stamped with the batch.

So the replicated log is a single sequence, commit is one number, and the takeover is an ordinary leader election.

## Cost

All log I/O goes through the link thread. It carried 157 MB/s to each of two replicas on average in
`connection-storm.toml`, and 220 MB/s at 31 Mpps. [log-transport.md](log-transport.md) compares it with
log I/O on the workers, UDP and io_uring.

A writer does wait if the link thread is preempted in the middle of a seal, a window of about a microsecond.

## Traffic counts

A packet that only reads logs 6 bytes, and each node's follower adds them up. [traffic-counters.md](traffic-counters.md)
compares that with counting in place.
