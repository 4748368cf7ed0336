# Upgrades, a larger table and a new key without a stop

## Problem

Each of the three stopped the group for 3 to 30 s, far longer than a crash. And a `max_connections` that waited in the file kept a crashed node out, because the hello compared it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The capacity's key | A second key; the value of `max_connections` at the start | The second. Files of 0.4.0 keep their meaning, and two numbers cannot contradict each other |
| A node that is too small | The hello refuses it; it starts again with what the state needs | The second. A refusal is exactly how a waiting change would keep a node out. It exits only if the memory is missing |
| What a state needs | Log the highest limit so far; derive it from the limit and the last used slot | Derive it. A logged value could fall only once the primary had proved the high slots empty |
| When a higher limit applies | Only by a reload; also once all three nodes were started with it | Both, since 0.4.0's procedure of stopping and starting must keep working. A node stops asking for its value once the limit has changed, so it undoes no later reload |
| Where `finalize` runs | In the group protocol; as admin requests | Admin requests around one function, which the simulator also calls. The protocol needed no new message |
| Rounds for a new key | Three, in which each end signs with one key; two, in which it offers all | Two. GnuTLS offers one external key for each handshake, so a dialer tries them in turn. A segment's control frames are broadcast, and carry a tag for each key: 24 more bytes |
| Where a client names its key | In the PSK identity; in the server name | The server name. 0.4.0 ignores it, and so still reaches the hello that explains the refusal |
| Other keys that wait in the file | Take them from the peers; keep a copy of the last working configuration | The copy, used only after a crash and only if the file fails. Peers cannot supply a key, a port or a valid file |
| A fleet's level | A key of its own in etcd; in the placement | The placement, which agents already store, and write back to an etcd that has lost it |
| The tests' next release | A second build of patched headers; a mutant | A mutant, which costs two links. It cannot add a member, so its table and its record have constant contents |

## Wrong guesses

- Lowering the limit seemed to need nothing but the new number. But each writer caches slots and a share of the old limit, and would have used slots that a smaller replica lacks. The policy batch now clears them.
- A node that had grown, logged a higher limit and crashed before its next snapshot would have loaded that log into the old size, and reported it as damaged. The loader now checks each limit in the log.
- One more lock in `append_policy` moved the simulator's preemption points, and `PeerLinkTest.ALossyLinkIsNoProtection` failed. The lock was not needed, but that test depends on its seed.
- With four tags a probe has 48 bytes, and the small one that is not IP relied on Ethernet's minimum of 46. A path test showed that its last two bytes were cut off.

## The last stop

`scripts/measure-migration` started three nodes from the 19.4M entries that 0.4.0 had saved, on a quiet 32-core machine on which they share one disk. The times are until a node is the primary.

| Start | Three runs |
| --- | --- |
| 0.4.0, from its own format | 11.7, 5.4 and 5.1 s |
| 0.5.0, with the migration | 9.9, 15.7 and 15.9 s |
| Of that: renumbering, writing the new snapshot and removing the old one, on node a | 4.5, 10.9 and 11.3 s |
| Of that: committing the tables and loading the new snapshot | 2.3, 2.2 and 1.7 s |

0.4.0's clean stop before it took 6.3 s, in one run. That missed the aim of 10 s. A migration after a clean stop no longer builds indexes, and uses huge pages and all of the node's CPUs; these were not measured apart.
The step that remains varies between runs of the same input, which suggests the disk: the new snapshot was written past the page cache, and then read back.

So a clean stop of 0.4.0 now migrates into the memory overlay that a read-only disk already used, and the node's first ordinary snapshot replaces the old files. Three runs took 5.8 s each: about 2.3 s to load the old state,
2.0 s to convert it, and 1.1 s to commit the tables and load the result. The stop before it took 5.5 s, which this release cannot shorten.

Treating the overlay's files as lost would have been simpler, but then no batch is durable, not even the old reservations, and every new connection waits for the snapshot. So the old files count as synced up to their batch.
