# The simulator and the Spin model

## Blocking inside a function, without threads

A lease bug needs a pause between two statements, such as a clock reading and a send.

| Option | Result |
| --- | --- |
| A fault point runs the event loop recursively for the length of the pause | The first design. Only one pause can be open at a time. It sufficed while a stand-in of 550 lines replaced the node's threads |
| Whole steps only | Cannot express a hanging disk: `DiskStore` holds its mutex during a write, and the other disk task then blocks on it |
| Real threads, one running at a time | Not built. A switch costs microseconds, and a seed has some hundred thousand |
| A fiber for each task | Chosen. The switch itself is 2-4% of the run time |

The linker's `--wrap` redirects the pthread lock functions, so the product keeps `std::mutex` and a contended lock suspends one
fiber. Locks and unlocks are also fault points, at no measurable cost. A crashed process is not unwound, since a forced unwind
cannot pass a destructor: each fiber finishes its step, and its effects are discarded. A fiber can suspend inside a `catch`, so each has
its own exception state.

A seed takes about 55 ms instead of 20 ms. The kernel has 28% of that, mostly to commit the counter tables of each new process.
Polling every idle task's `Event` under its mutex took 18%, and 4% once the flag was atomic.

## Judging frames

A frame does not say which batch it depends on.

| Option | Problem |
| --- | --- |
| Read the connection's batch at the transmit | A later packet may have changed the row |
| Replay the stored log into a reference state | Shows that the packet is justified, but not by which batch, so it cannot show that this batch survives |
| Read the batch when the frame's TTL is first seen decremented, before another thread runs | Chosen. If a burst has two frames of one flow, the batch at their receipt is the lower bound |

With blocks of 10,752 ports, two subscribers almost never draw the same port, so P3 is also checked for whole blocks.
`use_unsynced_port` then fails in 12 of 80 seeds.

## What the stand-in had wrong

- Its workers took every batch before their epoch for committed, so `emit_before_epoch_commit` and `commit_earlier_epoch` broke P1. Real
  workers hold those packets. The first mutant really breaks P5, and the second P2, which needed Raft's figure 8 as a script.
- Its switchover had no quiet time of 3 ms and no packets that wait for a port reservation. Its stalled worker was detected at once.
- It had no dispatcher, no bulk channels and no disk errors, and the first sweeps of the real classes found a bug in each. None broke safety:

| Finding | Seeds | Fix |
| --- | --- | --- |
| A primary whose dispatcher stalls fills its log and stops serving, but keeps its lease | 1 in 4,000 | It reports itself unhealthy |
| A cold replica waits up to 5 s for an increment from a deposed primary | 8 in 10,000 | It abandons the fetch when the primary changes |
| After a disk error, the snapshot that covers the gap is 200 ms late if replay is behind the dispatcher | 1 in 12,000 | The delay applies only to the next resume |
| Each abandoned request of a crashed peer delays its next fetch by 2 s | 1 in 40,000 | A request replaces the one that waits |
| A disk error stays in the status for a whole snapshot interval if a periodic snapshot begins just as the log resumes | 1 in 10,000 | Another snapshot follows |

## Stalls that outlast every timeout

Random single faults last at most 300 ms and never hit the next primary. So each seed of that schedule ends with a stall of 1.5 s, and
36 consecutive seeds cover each task on the primary, on a switchover's target and on its winner. A winner whose `port-control` was
stalled held the lease without a fence for the whole stall, in 10 of 10 seeds.

| Option | Result |
| --- | --- |
| Any node with a stalled `port-control` is unhealthy | Not built. It would depose a primary that is serving |
| The same, except for a primary whose fence is confirmed | Chosen |
| The dispatcher is stalled if delivery lags the commit by the timeout | The first design. With `wait_for_disk`, a primary whose steps each took 0.9 timeouts reported itself unhealthy |
| The dispatcher is stalled if it begins no step within the timeout | Chosen. `StallDetector` does this for the workers and `port-control` too |

## Random faults alone miss the important rules

Each safety rule has a mutant, and the rate at which a schedule catches mutants was the measure of the schedule.

| Schedules | Result |
| --- | --- |
| Single faults and overlapping random faults, 400 seeds | 6 of 24 mutants survived, nearly all of them rules for restarted nodes. A seventh made the nodes send without end, which led to a limit on events |
| Plus rounds that set every link for a few leases, 600 seeds | One more was caught, once |
| Plus an egress fence that nodes cannot always read | Two more, twice each. The first simulator let every node read the fence at any time, so a deposed primary stepped down before the missing rule mattered |
| Plus nine scripted sequences with seeded timing | All 24, each within about a second |

Two mutants were at first caught only for side effects, such as a failed switchover. The test now names the promise
that each must break, and checks that the same seed passes without the mutation.

## The model's size

| Model | States |
| --- | --- |
| Votes and Acks in flight, leases and logs together, 3 epochs | Over 18 million after a minute; stopped |
| An Ack commits at once, which can only break more; standing merged into the vote; 4 epochs | Not finished in 45 s |
| Leases and logs checked separately, and leases of epochs that nobody claims cleared; 5 epochs, 1 crash | 0.2 million and 1.5 million |

The split is sound because log safety does not depend on leases: without them a node may vote at any time. The
lease half keeps one batch for each epoch.
