# The takeover protocol

## The problem

Three nodes must agree on one primary and one log, take over within a 25 ms lease, and stay safe when a node comes
back with no memory and any disk. The starting point was Viewstamped Replication's view change with a merge of N
streams. Once the log became one sequence of batches, the merge reduced to Raft's rule: vote only for a log at least
as new. What remained was the set of messages, and how many special cases they bring.

## One heartbeat instead of request and reply messages

The first sketch had a request and a reply each for lease, pre-vote, vote, recovery and handover. Each pair needs a
retry timer and a rule for late replies. It was not built. Instead one 168-byte datagram carries the sender's whole
state, and is sent on every change and every eighth of a lease. Decisions read the latest heartbeats only.

Several mechanisms then became one:

| Separate in the sketch | As built |
| --- | --- |
| Pre-vote | The activity "electing" in the periodic heartbeat, plus a fresh echo |
| Vote, then a first lease request | The vote is the first lease, which saves a round trip |
| Handover, clean stop, a failed candidate, a stranded voter | A holder that no longer claims its epoch has released the lease; an ordinary election follows |
| Bootstrap and recovery | One forced election; a bootstrap is the case in which every log is empty |
| A special election for a cleanly stopped group | None: a clean disk that passes the incarnation check makes an ordinary voter |

A candidate promises its epoch only when it wins. In the sketch it promised first, so every failed candidacy forced
the primary into a new epoch. Now that happens only if a vote was cast and then lost.

## Stale clean disks

The plan was to resume a cleanly stopped group when all three answer, with the best log winning. That is unsafe
with one restored backup and one empty node. Incarnation numbers already detect it: both peers accept a run's number
before that run can vote, so a disk from any earlier run is exposed by either peer. The number must be taken only
after both peers have answered. An earlier idea, taking the saved number plus one at once, lets a stale disk that is
started and stopped twice offline overtake the real number.

## Pauses

Each step reads the clock before and after its poll. Expiry is judged by the first reading, so all that had arrived
has been read. Grants start at the second. A node that finds a gap of over half a lease between two steps waits half
a lease more, once for each grant: otherwise a pause of the whole host deposes a healthy primary, and without the
"once" a starved replica never suspects a dead one.

## Group commit

When to seal the next batch while earlier ones are unacknowledged. Measured in the simulator, with a throw-away
program: 50,000 packets/s for one second, each packet waiting for its own batch. The simulator charges no CPU time,
so the number of batches stands for the cost: each takes two sends of about 7 us and up to two Acks.

| Rule | Round trip 20 us: median, p99, batches | Round trip 1.3 ms: median, p99, batches |
| --- | --- | --- |
| Seal at every step | 19 us, 23 us, 50,144 | 1,279 us, 1,368 us, 49,933 |
| Wait for the last batch's Ack | 23 us, 40 us, 42,867 | 1,866 us, 2,605 us, 804 |
| Wait for the Ack or 50 us, plus 50 us for every 8 batches in flight | 23 us, 40 us, 42,867 | 1,310 us, 1,465 us, 9,950 |

The third was chosen: it is within 8% of the best latency between machines at a fifth of the batches, and it slows
down by itself to one batch in 10 ms when nobody acknowledges. A hard cap on unacknowledged batches was rejected,
because a replica that is fetching needs the primary to seal its snapshot's cut before anything can commit.

The same comparison on real processes, three alternating runs of each, gave medians from 0.2 to 9 ms for every
rule. The host had a load average of 47 on 32 cores, so it shows nothing.

## What the simulator and the model found

| Found by | Fault | Fix |
| --- | --- | --- |
| Simulator, first 100 seeds | A replaced machine that could still send kept its replacement out, because a node without a number never displaced one that had been heard recently | It displaces any that does not answer |
| Simulator | A node that was still asking had already merged its peers' incarnation numbers, and refused a live peer for ever without telling it | An asking node refuses nobody |
| Simulator, 2 in 3,000 | The primary's periodic renewal of the steering fell between the target's attraction and the drain, and a switchover lost packets | `StateHost::begin_switchover` |
| Simulator, 3 in 30,000 | A node started with `--bootstrap` never got a batch, both others were lost, and it started an empty group unasked | The flag is void once a node has heard of a log. Voiding it at the first promise would strand a bootstrap whose candidate gives up |
| Simulator, 1 in 30,000 | With both replicas fetching and the primary lost, `recover` refused without saying what to do | It says to restart them, so that they load their disks |
| Simulator, 1 in 60,000 | `recover` passed over the newest state because that node had a stalled worker | It waits for that node |
| Simulator, 1 in 60,000 | After two restarts beside a replaced machine, the nodes refused each other for ever | A refused sender can still raise a claimed number |
| Simulator, 1 in 50,000 | A second recovery chose an epoch below the first one's, because only the peers' latest heartbeats counted | A node remembers the highest epoch that it has heard of |
| Simulator, 1 in 50,000 | A late bootstrap request made the new primary step down before either replica could vote, and the group never started | A primary steps down for a recovery only if no peer could grant it a lease |
| Simulator, 1 in 150,000 | A late batch made the voter's log equal to the candidate's. The candidate gave way to it while its vote was in flight, which cost two more elections | A candidate gives way only to a newer log or to another candidate |
| Reading | A replica with a full log asked again every 3 ms, and the primary resent its backlog each time | The replica suspends the stream until it has space |
| Spin, 16 steps | A candidate that stands twice for one epoch can use a vote whose lease was released. The code already took a new epoch each time | Kept as the model's mutant `reuse_candidate_epoch` |

## On real processes

Ten primary crashes at 1% of the reference load, with a hot standby and a 25 ms lease, gave outages of 25 to 42 ms.
Three inbound cuts gave 37 to 57 ms, and five switchovers lost no packet. The host had a load average above 40 on 32
cores, so the spread is probably scheduling: in the simulator, a takeover follows the lease within 1 ms.

## A full log stopped the group for good

Found by reading. A node keeps a batch until it is committed, for the audit trail and the disk. A commit can itself need
a new batch: the cut of a snapshot, if no replica can extend the log, or the first batch of an epoch. A log full of
uncommitted batches refused both. An idle primary without replicas got there too: ten clock batches a second fill the
index of a 64 MiB log in 7.3 hours. The simulator's host released uncommitted batches, which hid it. With that corrected,
1,500 random seeds still passed, and only a scripted test failed.

| Option | Result |
| --- | --- |
| Evict uncommitted batches | Not built. It leaves holes in the audit trail, and a replica that was only paused needs a snapshot |
| Reserve space that only a cut may use | Not built. Each cut drains the streams, the workers refill them, and a few failed fetches use up the reserve |
| Stop the workers when uncommitted batches take half of the log | Built. A batch takes at most a third, so their last records fit. It halves the time for which established flows pass without any commit |

## What "protected" means

The primary called a replica protection as soon as it had stored the log. It now also needs the replica to be able to
stand, and to have at most 48 MiB of log for each replay thread: a million state records, under half a second. The debt
is counted in bytes because a cold replica has not parsed it, so traffic counts make the limit err on the safe side.

An unfinished audit backfill counts only if two nodes have one. The first idea, any one node, would call a group degraded
for the hours in which a new machine copies 180 days that two others hold. A gap that no peer can fill does not count, or
the status would never recover.

## A second takeover while the deposed primary fetches: no change

A deposed primary with unreplicated batches fetches a snapshot, 6 s at full scale. If its successor then fails, the third
node has no replica until a fetch ends. The status says degraded throughout, and the fetching node already delays its vote by
500 ms, so a shorter pause of the successor causes no takeover. These were considered, and none was built:

| Option | Why not |
| --- | --- |
| The fetching node does not vote at all | If the successor has crashed, nobody becomes a primary to fetch from, and the group needs `ftnat recover` |
| It delays its vote for a whole transfer | Helps a pause of 0.5 to 6 s, and doubles the outage after a crash, which looks the same |
| Its Acks commit before it has the state | The state would be on one machine, against P1 |
| The third node appends nothing until a replica is ready, so that a paused successor can be elected again | The fetch needs a sealed cut from it |
| An undo log, or a second copy of the state at a committed batch | Removes the cause, but costs a write for each change or twice the memory, and is no change to the election |

## A recovery below the fence

Seed 87889 of 100,000 failed once new datagrams had changed its random draws. Two nodes recovered into epoch 1007, and both
then lost their memory and disks. The third, cut off all along, won a second recovery with epoch 1005. Its voter had read
1007 from the fence at its start, but heartbeats carry only promises. The fence would have refused 1005, so no packet was
at risk where there is one. A node now promises the fence's epoch during a recovery, which tells the candidate.
