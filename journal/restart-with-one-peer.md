# A clean restart while one node is down

## The problem

A restarted node needed answers from both peers, so with one node down, a clean restart of another stopped service until
`ftnat recover`. A clean disk has the node's promise and log, and would be enough if it were certain to be the latest. It may
be a restored backup. Peers expose that because both learn of each run before it can vote.

## Options

| Option | Result |
| --- | --- |
| Either peer may admit a clean disk | Loses committed records. X restarts and commits with Y while Z is cut off. X's backup is restored, Y is cut off, and Z confirms the backup. It is the mutant `accept_any_witness`; Spin finds it in 13 steps |
| Stamp the file with its inode and change time, to recognize a copy | Not built. It misses the rollback of a volume or a virtual machine |
| Force a new epoch, and compare with the fence | Not built. Not every port can read the fence at any time |
| The stopping node names the one peer that may admit it | Built |

The next run after a disk's stop starts either from that disk, with its witness, or from no usable disk, with both peers. So
the witness knows of it in both cases. No witness is named while both peers are up: either might fail next, and a wrong guess
would turn one crash during a restart into a recovery. That leaves one order uncovered: X stops, and then Z fails. To X and Y
it looks exactly like the counterexample above.

A peer that crashed a moment before the stop still looks alive for most of a lease. So a stop first waits until each peer has
answered a new heartbeat or timed out.

## A witness that has lost its memory

If the third node kept running, it may have missed a whole run, and the disk is not trusted. The same rule for a third node
that stopped cleanly would break an ordinary stop of the group with one disk replaced, since the last two nodes to stop name
each other. So that case is trusted unless the fence shows an epoch that neither node knows. It is a documented limit: it takes
one stale disk, one lost one, and a third node that missed a whole run.

## A witness that has stopped too

At first a witness's clean disk was enough, and two stale disks with the third node down looked like three failures. They are two.
The last two nodes of any group stop name each other, and an operator starts nodes seconds apart, so the last to start is always down for
longer than 4 L. With both backups restored, the simulator lost committed batches although the third disk was current.

| Option | Result |
| --- | --- |
| Only an admitted witness counts | Not built. With one node down, a restart of both others would need `ftnat recover` on every port |
| Refuse if the fence is above both nodes' epochs | Not enough where the fence reads 0: on Linux interfaces at a start, and on a new gateway |
| A witness that is not admitted counts only if the fence is above 0 and not above both nodes' epochs | Built. Both nodes had stopped, so every later emission had a newer epoch and raised the fence |

## A start that is refused

The clean-stop file was deleted before the state was loaded, so a file with another layout cost a recovery. It is now taken
just before the protocol starts, and an error after that stops the node cleanly. Deleting it only when the node leaves
`kAsking` would also survive a crash while it waits for its peers, but puts a disk write into the admission.

## A recovery that two nodes forget

Seed 192073: two nodes lost their memory and recovered without the third, with incarnation numbers below those that it
remembered for them. Each side refused the other for ever. The third now gives way once both peers have told it for 500 ms
that it is retired, and no other process has spoken for either. One peer is not enough: it could be a replaced machine.

## A stop during a fetch

Two replicas that were stopped while they fetched saved nothing, and could not admit each other again. A clean-stop file without a state would need another format and
another admission rule, and would still elect nobody if the primary stopped too. Instead a stop waits, up to 20 s, while a fetch would give the group its second voter.

## Equal positions of different histories

A recovery's winner may have loaded a backup, and a replica with a clean disk could end at the same epoch and batch of another history. Comparing branch IDs would
be exact, but snapshots do not store them. So every replica fetches after a recovery, as nearly all did anyway. Two clean disks of different histories that confirm
each other and end at the same position are still taken for one log.
