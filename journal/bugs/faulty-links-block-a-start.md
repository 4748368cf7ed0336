# One node's faulty links kept a cleanly stopped group down

**Found by** an independent tester (a model), area core. 0.3.0 has both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rank 1. The links of the node that stopped last had an MTU of 1,200. In 5 of 7 starts there was no service, even after that node was killed | It had the longest log and won. Both peers discarded their states for fetches that could never end, and a fetching node is no candidate | A voter gives up a usable state only once a full packet of the primary has arrived in its session. Until then it still judges the primary by its commits, so the two elect each other |
| Rank 2. One node had a round trip of 200 ms, and the status asked for `ftnat recover` | An answer counted only within the peer timeout, which is [at most 160 ms by default](k73-distant-node.md) | While a node chooses its incarnation number, answers count within a read lease, as long as they keep arriving. That includes the comparison of the states |

**Test.** `FaultyLinkRestartTest`: one case fails without the first fix, and two without the second. The tester's scripts resumed in 6 of 6 and in 2 of 2 starts.

**Cost.** The primary also sends its full packet every 100 ms to a replica that has yet to start its fetch.

A link that is policed passes the full packet, and has [its own fix](throttled-node-blocks-a-start.md).

## An MTU of 576

**Symptom.** Such a node counted as unreachable at a start, so its peers waited for it.

**Cause.** During a start each heartbeat has a state summary, which made a packet of 588 bytes.

**Fix.** The summary is sent without its zero bytes. Even with eight recorded recoveries, the packet then fits.
A second datagram was not chosen, since a heartbeat that arrived without its summary would hide a newer state.

**Test.** Two of the three cases of `FaultyLinkRestartTest.AnMtuOf576DoesNotKeepTheGroupDown` failed without the fix. The simulator's MTU had not applied to datagrams.
`tiny_mtu_blocks_group_start` failed before, and passed in 3 of 3 runs.

**Cost.** Another encoding within protocol version 4, which no release has yet. A link that loses even the shorter packets is a cut one, and a start waits for that node.
