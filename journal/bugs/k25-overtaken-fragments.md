# K25: fragments are overtaken on one node

**Found by** the project's [journal](../fragments-on-several-nodes.md).

**Symptom and cause.** Cached fragments, and those that the NAT creates, wait for buffers outside the hold queue, so later packets of their flow left first.

**Fix.** The frame whose output waits stays in the hold queue as a placeholder, and blocks only its own flow. The restored burst property also showed that a later fragment
could take the flow of another datagram, through a collision in the table of first fragments. That table's entries now name their datagram.

Order still holds only within a node. So nothing waits for fragments that a peer's report releases, nor for the frames of a flow that has moved, as in a switchover. Nor does a flow wait for an incomplete datagram.

**Test.** `FragmentExchangeTest.NoPacketOvertakesOneThatWaitsForBuffers` fails without the fix.

**Cost.** 64 KiB for each worker, and room in the hold queue while buffers are scarce.
