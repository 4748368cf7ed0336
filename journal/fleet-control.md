# The fleet's control plane

## Problem

A lost machine must be replaced with nobody awake, and the automation must never turn one failure into two. A group has
three nodes, and a new incarnation needs both other nodes to join. So any action on a second member of a degraded group
stops that shard.

## Decisions

These were settled by reasoning and by the property tests, not by building each side.

| Question | Options | Choice |
| --- | --- | --- |
| Controller state | A workflow for each replacement, with steps stored in etcd; or a pure function of the file, the placement and the reports | The function. A new controller has nothing to resume, and a model drives it through 3,000 random histories in seconds. "Copying" is derived (the primary does not report the member as caught up), so a restarted node's catch-up counts against the copy limit too |
| What makes a member lost | Its agent's lease expired; or that, and its primary has lost it | Both. With the lease alone, a machine cut off from etcd would lose working members, and an etcd hiccup could start replacements everywhere |
| Who is the primary | Whoever says so; or the owner of the highest reported epoch | The epoch. A crashed primary's report says "serving, protected" until its lease expires |
| Placement in etcd | One key for each shard; or one key | One key: slots, failure domains and the copy limit span shards, and etcd allows 128 operations in a transaction. That limit also ended the first plan for bootstrap, a token key for each member written with the placement |
| Bootstrap | Pass the flag until the controller sees the shard serve; or claim it once | Claim once. With the first, three members that crash while etcd is down would serve an empty table. The price: if all three first processes die before they meet, the shard needs `ftnat recover` |
| Switchover requests | A preferred primary; or a request bound to an epoch | Bound to an epoch. It runs at most once, and a stale agent cannot repeat it |
| Spreading primaries | Move when two machines differ by 2; or chains of switchovers | Chains, by breadth-first search. Single moves stop at counts such as 2, 1, 0 when the outer two machines share no shard |
| Changes from etcd | A watch; or polling revisions | Polling. A watch through the JSON gateway is a stream that needs its own reconnect and compaction handling. The cost is in journal/figures-0.2.0.md |
| Copy rate | Bytes a second; or copies at a time | Copies at a time: one for each machine and 4 for the fleet. A slower copy only lengthens the time without redundancy, and the log must be retained meanwhile |

Placing each shard on the least loaded machines can fail on a file that fits: it can use up the small failure domains
first. The allocator takes the least loaded machine only if the remaining shards still fit. The capacity has a closed
form (a shard has at most k members in the k largest domains), which a property test compares with the greedy optimum.

An agent writes the placement to disk before it reloads its nodes. Otherwise it could reboot without etcd and give its
node the address of a peer whose replacement that node had already admitted.

## Wrong guesses

- Health first required a *serving* primary. A shard whose gateway was down would then never have been repaired.
- The bench first took external addresses beyond 198.18.0.0/16 from 240.0.0.0/4. The NAT rightly drops those
  destinations, so hairpin connections were refused: 76 in a run with 80,000 live connections.
- The system test first expected a replaced member to learn why it is refused. Only the peer that accepts the
  connection logs the address mismatch.
