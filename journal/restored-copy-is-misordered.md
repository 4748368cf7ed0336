# An overloaded node's UDP packet is overtaken on the ring (open)

- **Found by** the project's bench, in `workloads/connection-storm.toml`.
- **Symptom.** `misordered_packets` was 40, 6 and 1 in three of nine runs. It was 0 in three runs of 9639e88 and four of 99a5114.
- **Cause,** from reading. [K13's fix](k13-deposed-primary-drops-open-flow.md) emits a held copy from one of the node's own buffers. The ring returns that on any of its links, while the flow's other frames return on their own.
  The tunnel and AF_XDP have one order for each queue.
- **Fix to try.** Give the buffer the link of the original frame, after checking that one link's ring has room for all of a node's buffers. K13's fix stays, since that bug lost packets.
- **Test.** That workload.
