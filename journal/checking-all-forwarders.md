# Checking a group whose nodes all forward

**Problem.** The checker tested P6 by the epoch in each frame, took the primary from statuses that were up to 50 ms old, and failed on an
election without a fault. With read leases a frame has no epoch, and elections are normal: an 8 s run on a busy host had 7, for 3 crashes.

## P6

| Option | Result |
| --- | --- |
| Fail a frame that leaves H + R after it was sent | Wrong. A frame that waits in a paused node's receive ring is judged afresh, and may leave |
| Read the node's own lease, or the fence's token | The product would judge itself |
| Stamp each frame when a worker receives it | Not built: a shared write for each packet |
| A frame had arrived once a later frame of its node and queue left | Chosen for `late_packets`: a maximum and a comparison for each frame |
| The injector knows when a node cannot have a lease, and the network decorator knows when it next hears a peer | Chosen for `stale_epoch_packets` |

After a long pause the node finds old datagrams in its socket at once, which would end the silence before the checker saw anything. So the
injector cuts its incoming links for 30 ms. The check uses a lower bound of the emission time, since the generator can be descheduled too.

## Order

A `Connection` fills its cache line. TCP's sequence number would have been free, but a sender that is 2 MiB ahead retransmits, which looks like
reordering. A table of recent flows forgets a flow during a 200 ms pause. The connection now keeps 16 bits of the last emitted packet's number, in
a field that only an opening connection needed, and that packet's record confirms a suspicion.

One generator thread with `generator_benchmark --workers 2 --threads 1`, alternated on a busy host: 4.34, 4.38, 5.39 and 4.57 Mpps before;
4.81, 5.00, 4.20 and 4.93 after.

## Aiming a fault

Each node's steering decorator writes its role changes to shared memory. The injector reads them just before it acts, and the report replays them
to say which role it hit. SIGSTOP goes to the link thread first, since a process stops only once the thread that took the signal gets a CPU.

## Counts

A wrong guess: 2 ms of a crashed node's counts would do everywhere. Unpinned, at a load average near 60, a correct build lost 78 where that allowed 49,
presumably because its link thread waited for a CPU. Unpinned runs keep the 10 ms of 0.2.0.

## Confirming the highest rate

Lowering the rate in growing steps until it held for 20 s found 34.7 Mpps in a model whose capacity was 40. The search now bisects again afterwards.
