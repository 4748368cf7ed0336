# Which disks a recovery may trust

## Problem

A stale disk and a disk that stopped earlier have the same bytes. Three bugs came from guessing between them, in both directions:
[a replaced machine](bugs/replaced-machine-loses-committed-flows.md) and [a truncated log](bugs/truncated-log-binds-port-twice.md) were trusted,
and [three good disks](bugs/power-loss-after-election-needs-operator.md) were not. The evidence must come from outside the disk.

## A replaced machine

| Option | Result |
| --- | --- |
| A superseded node records that on its disk | Needed, or two machines displace each other every second. It was the first plan, and does not fix seed 500088091: there the old machine was paused before it had a number, so it is the successor that is superseded |
| Put a directory's ID into the nonce | A nonce of 0.5.0 is random, so every upgrade would look like a replacement. Not built |
| Peers remember each node's last synced and committed batch | Chosen. It needs no new field, and also exposes a rolled-back volume after a reboot |
| The peer also tells the node, which keeps that in its run record | Chosen. In the seed, the only peer that knew restarts before the recovery |

Any change of the simulated node shifts a seed's schedule, so the seed's pass on the current code shows nothing. Instead, the two chosen rules alone were patched into 0.5.0. The seed then has the same 47 faults,
refuses the recovery from batch 440, and later recovers from the successor's batch 889.

A fleet's member writes no marker. Its agent runs it only while the placement names it, and a marker on the right machine would need an operator.

That left an old machine that was off during the replacement, if every peer that saw the successor had restarted before they met.

| Option | Result |
| --- | --- |
| No automatic recovery from two unverified disks and an empty one | Not built. It takes a documented recovery away, and `ftnat recover` would lose the same batches |
| Log each replacement | Not built. It needs a policy batch and a format level, and a lagging disk may lack exactly that batch |
| Add the positions to `owner.json` | Not built. Only a snapshot replaces that, minutes later |
| **Each node keeps its peers' positions in `state/peer-disks.json`** | Chosen. A thread of its own writes it, so no heartbeat or sync waits. 0.5.0 ignores the file |

The run record keeps the same positions, by the hash of each name, so a peer whose disk fails forgets them only at a reboot.

What remains needs the surviving peer to reboot with a disk that has recorded nothing since the successor's first sync: it failed, or lost power within about 50 ms. Then the three disks equal those of a run without any replacement, in which
the later batches reached only the disk that is now empty, and that run must recover. Counting the successor's disk only once both peers have recorded it would close that, but one failed disk would then keep a repaired group from opening connections.
Beside an empty disk and a lagging one, the recovery then loses the later batches, and uses the quarantine for unknown ports.

No rule at the recovery can tell those two runs apart. Call the nodes a, b and c, and b's successor b2. The batches after b's stop are durable on a and b2, and the recovery reads b and c. The two pairs share no disk,
and b and c have written nothing since before b2 existed, so their bytes are the same whether or not it did. Only a rule at the replacement could help, as in Raft's joint consensus: two of the *old* three disks must record the change before b2 counts.
With b off and c failed, only one can. So the choice is between this loss, which takes five faults (b replaced and kept, c's disk failed, c rebooted, a's disk lost, b started instead of b2),
and refusing all new connections after two (c's disk failed, b emptied), although two disks work. A node cannot tell an emptied directory from a new machine either. The fence is no witness: it knows only epochs, and a replacement begins none.
`ReplacedMachineLimitTest.ExpectedFailureItPassesForIntactAfterARebootOfAPeerWithAFailedDisk` shows the loss.

## Two disks

Each durable reservation is on two disks, so three intact states tolerate one stale disk, and two tolerate none. Assuming unknown ports in every recovery on two nodes would also
charge a mere crash of two processes. So a state is *verified* if its process has committed or fetched it, or its run record says that an earlier process of this boot had.
A record alone is not enough: the first start after a reboot would write one from the truncated log, and the second would trust it. The flag in the summary is the negative one, so
a peer of 0.5.0 counts as verified, as it did.

## The fence's epoch

| Option | Result |
| --- | --- |
| A takeover waits for a sync | Every takeover would depend on two disks. Not built |
| Tolerate a fence that is an election ahead | Two rolled-back volumes beside a crashed primary would resume by themselves |
| The fence records the epoch of a batch that two disks have | Chosen. What a power loss can erase is then never evidence |

The ring, the gateway and the bench's DPDK switch keep both epochs, since they also steer by the higher one. The switch filter only stores a number, so the probes now give it the durable one, and an installed filter needs no change.

`model/recovery.pml` has neither the fence, the command nor second machines, and these rules only make fewer states intact, so it is unchanged.

9,550 new seeds passed: 6,000 of schedule 1, 1,000 each of the histories and the recoveries, and the rest of the other four schedules. A third ran at format level 0.
