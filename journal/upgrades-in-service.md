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
