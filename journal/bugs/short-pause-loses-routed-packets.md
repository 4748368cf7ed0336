# A routed node's pause within its lease loses packets (open)

- **Found by** an independent tester (a model), area: network. Script: `open-network/short_pause_loses_routed_packets`.
- **Symptom.** A pause of 300 to 500 ms loses the packets that reached the node before the survivors took its traffic: 4 to 28 at 4,000 a second.
- **Cause.** The routers must fence a paused node before its lease of 500 ms ends. BFD does that after 300 to 400 ms, so the node resumes with a valid lease behind a closed fence.

None of these was built:

| Option | Why not |
| --- | --- |
| Admit BFD for 180 ms of a pause instead of 100 | Only `fence.nft` closes at once, and only for IPv4. The fence would still close from 380 ms on |
| BFD at 20 ms with a multiplier of 15 | It needs a change of every router, and gains 80 ms. No timer closes at exactly the lease's end, so a range of pauses always remains |
| Hold the frames until the sessions return | That takes over a second, and no frame may leave after 750 ms |
| Pass the frames to a peer | It would close the gap, but needs a packet path between the nodes, with a fence of its own |
