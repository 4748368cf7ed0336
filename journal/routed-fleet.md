# Routed shards in a fleet

## Problem

A fleet refused the routed attachment. The outside needs nothing new, since each shard announces its own pool. But every shard announces a default route on the inside, and a spare machine
may get any shard. So an inside router must learn which shard a route belongs to, with no change of a router or a daemon at a repair.

## Options

| Option | For | Against |
| --- | --- | --- |
| A VLAN for each shard | As on a segment | Every machine needs BGP and BFD sessions on every shard's VLAN |
| The agent rewrites the daemon's configuration | Any daemon | The agent needs the daemon's privileges, and a reconfiguration can reset the sessions that are the fence |
| Each shard also announces a /32, and routers resolve a policy route through it | No change on the nodes | The default route must stay for the fence. From memory, BIRD resolves a recursive route through the best route only, so there would be no ECMP. Not tried |
| The shard in the high bits of the metric | Any daemon | Routers would match on ranges of the MED, and FRR reads the top byte as a distance |
| `group_id` as the route's realm, and from there a large community (chosen) | One line in `node.conf`. Importing by community is how routers fill a VRF | 255 shards. Not built for FRR |

A machine has one slot, because its daemon has one pair of kernel tables and the fence works by interface.

## Result

`tests/real_clients/test_routed_fleet.py` runs two shards on seven machines behind four routers. Each shard loses its primary's machine in turn, during downloads. The first lost machine returns as the spare and then
serves the other shard. The planner, the agent and the fence needed no change. The interruption was not measured here.

## Monitoring and etcd

A slot's metrics address outlasts its member, so the node adds the label `shard` itself. A shard whose three nodes are gone has no series at all, so its alert compares with the last 15 minutes.
That also fires for a removed shard.

A range is read in pages of 128 keys, all at the first page's revision. Without the revision, `ReadsTheRangeOfSeveralPagesAtOneRevision` sees half of a transaction.
