# A fleet's identity, full disks and restarts

## A machine from another fleet

An agent writes its copy back when etcd seems to have lost data. A drained staging machine that joined production had the higher
member ID, so it replaced production's file and placement.

| Option | Result |
| --- | --- |
| A random fleet ID in etcd | `apply` to an emptied etcd draws a new ID, and every agent then refuses its own fleet. Copies of 0.2.0 have no ID |
| The name and etcd's endpoints | Both fleets have the default name, host names such as `etcd1` repeat, and moving etcd becomes a change of fleet |
| The key's fingerprint | A new key becomes a change of fleet, and two fleets may share one |
| The ledger's random entry IDs (chosen) | They are never forgotten, and 0.2.0 already stores them. No format changes |

An etcd without a grant is new or emptied, and IDs cannot tell which. A shared external address alone decided at first, so a copy was still
written over a file that had no shards, or the same addresses. Now most of the smaller file's hosts must be in the other too: one shared host would not do, since
the moved machine is in both. That leaves an empty etcd with a local file that lists only this machine, which is also how a fleet restores itself. A foreign copy that has members on the machine stops the agent, since a mistyped endpoint must not retire them.

## A full disk

The agent stored the desired state before acting on it, and passed settings to its node in a file. So a full disk stopped the
controller's rounds, reloads and the admission of replacements. The first idea, a reserve file, fails because the node's own writes take
the freed space. The second, renaming a copy that cannot be replaced, fails on a read-only disk.

Only the ledger needs the disk first, and its digest already reports that. A stale placement after a restart is what any machine
has that was off during a change. So the agent acts from memory, sends the configuration in the admin request, and reports no
digest until the copy is stored. A failing disk now ends `protected`, which would have blocked the drain that repairs it, so
that one member may move.

## A replaced program

`/proc/self/exe` resolves to `ftnat (deleted)` after an upgrade. Removing the suffix would start a node of the new release,
which migrates its state and is refused by its peers. The agent executes `/proc/self/exe` itself.

## Changing `max_connections` and `tunnel.encrypt_frames`

Nodes with different values refuse each other or the gateway, so a rolling restart cannot work. Each agent stops its node cleanly when it
sees the change, and the group resumes as after any clean stop. That needs no coordination, but interrupts traffic, hence `--restart`.

## etcd's refusals

Every refusal appeared as "Read error": etcd ends it with an HTTP trailer, which cpp-httplib 0.11 cannot parse. The status and
the body have been read by then, so the client uses them.
