# An overloaded node's UDP packet is overtaken on the ring

- **Found by** the project's bench, in `workloads/connection-storm.toml`.
- **Symptom.** `misordered_packets` was 40, 6 and 1 in three of nine runs. It was 0 in three runs of 9639e88 and four of 99a5114.
- **Cause.** [K13's fix](k13-deposed-primary-drops-open-flow.md) emits a held copy from one of the node's own buffers. The ring returned that on any of its links, while the flow's other frames return on their own.
  Cached fragments, and those that the NAT makes, already had the same fault. The tunnel and AF_XDP have one order for each queue.
- **Fix.** Each copy keeps the handle of its original, and `PortQueue::inherit_path` gives its buffer that frame's link. Each completion ring already had room for all of a queue's own buffers.
- **Tests.** `RingOrderTest.CopiesThatAnOverloadHeldLeaveByTheLinkOfTheirFlow` and `FragmentsLeaveByTheLinkOfTheirPacket` fail without the fix.
- **Cost.** Eight more bytes for each cached fragment.
