# What runs on the link thread, or while the workers are paused

## The problem

The link thread sends the heartbeats, so a few milliseconds of its time cause an election. Paused workers delay every packet. Both did work that grew with the policy or a table:
[65,000 static mappings](bugs/many-mappings-make-changes-depose-primary.md) made every change depose its primary, and [raising `max_hosts`](bugs/raising-nat64-limit-pauses-all-nodes.md) stalled all nodes for 0.9 s.

## The options

| Option | Result |
| --- | --- |
| Only build the mappings' batches before the pause | Leaves 1.5 to 5.3 ms of installation on the link thread, about one election timeout. Done, but not enough |
| The operator thread installs before the append, under the seal mutex | Not built. No batch commits meanwhile, which replicas also take for a failure, and a full log would need an undo |
| **The link thread appends, and the operator thread installs** | Chosen. The workers stay paused until then, so no record or packet sees the gap. A snapshot's cut is refused in it, and a demotion installs the policy itself, since the operator thread may be the stalled one |
| Size the host index for the largest limit | Not built: 745 MB on every node with NAT64 |
| A second index for the added slots | Not built: two cache misses for each look-up, and the vector path predicts from one bucket |
| **Build the larger index beside the workers** | Chosen. It copies 64 slots at a time under the bindings' lock, after prefetching their buckets outside it. That takes 126 ms for 5M hosts |

The simulator took the primary's digest for a batch when it was sealed, so 41 of its tests failed at first. It now takes the digest of a policy batch once the policy is installed.

## The times

Milliseconds of the thread's CPU time, from one run of `microbenchmarks --benchmark_filter='add_static|raise_max'` on a 32-core virtual machine with a load average of about 50. The tables have no connections.

| Change | Operator thread, workers running | Link thread | Workers paused: conflicts | Workers paused: installation |
| --- | --- | --- | --- | --- |
| The 65,536th mapping, 1,024 addresses | 47 | 0.75 | 0.01 | 1.5 |
| The same, 262,144 addresses | 53 | 0.85 | 0.65 | 5.3 |
| 65,536 mappings at once, 1,024 addresses | 29 | 1.6 | 9.0 | 0.9 |
| The same, 262,144 addresses | 31 | 1.5 | 8.2 | 4.3 |
| `max_hosts`, with 5M hosts | 126 | 0.02 | 0.01 | 0.44 |
| `max_hosts`, with 64M hosts | 2,249 | 0.02 | 0.01 | 4.0 |

## The whole list

This is from reading `group::StateHost`, `node::LinkTask` and every `log::WorkerPause`.

| Where | Work | Grows with | State |
| --- | --- | --- | --- |
| Link | Sealing, storing and sending batches; relaying requests and answers | The traffic since the last step | Not measured here |
| Link | Copying a policy batch into the log, and its checksum | The encoded policy, without its rules | Up to 1.6 ms, above. Its transfer and a replica's copy were not timed |
| Link | Installing an epoch's first policy: a new group, a recovery or a lower capacity | Mappings and addresses. Also the blocks, if a recovery reuses a generation | **Remains.** The installation above; the pass over the blocks was not timed |
| Link | Installing an appended policy at a demotion | Mappings and addresses | **Remains.** The installation above, when the node is already deposed |
| Link | Truncation, reset and promotion | Nothing: it sets a position, and the replay thread does the work | |
| Pause | Releasing spare blocks and checking conflicts, on the primary; the check also on a replica | Added and removed mappings, and addresses | **Remains.** Up to 9 ms, above. Wide port ranges of subscribers that have connections cost a look-up for each port, which was not timed |
| Pause | `PortPool::install_policy` | Mappings and addresses | **Remains.** Up to 5.3 ms, above |
| Pause | Freeing the replaced host index | Its size | **Remains.** 4 ms for 64M hosts |
| Pause | Indexing the mappings that a change closes | Added and removed mappings | **Remains.** Not timed |
| Pause | Undoing a lost tail | The uncommitted changes, and one installation | Not timed |
| Pause | Loading a fetched snapshot | The state | The node does not forward then |

So the rule "nothing grows" is not met to the letter. The measured remainder is at most 13 ms of pause and 1.6 ms of the link thread at the largest policy.
Removing it would need the pool to apply only a policy's differences.

A replica builds the larger host index on its replay thread. With 64M hosts it would have no read lease for about 2 s, while the primary forwards.

## The real system

One run of each script, on a host with a load average of 50 to 600.

| Script | Before | After |
| --- | --- | --- |
| `many_mappings_make_changes_depose_primary` | `mapping add` never ended, and the epoch rose by 170 in 25 s | It took 0.8 and 1.0 s with no election and no lost packet. The epoch rose by 7 during one of the two reloads. It rose by 9 in the control with 500 mappings, so the host is the likely cause |
| `raising_nat64_limit_pauses_all_nodes`, 4.7M hosts | 44 to 311 packets lost, and delays of up to 1.3 s | None lost in three reloads, and openings waited at most 21 ms |
